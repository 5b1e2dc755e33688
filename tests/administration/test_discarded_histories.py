"""The return to a history that a recovery has discarded, and the commands at a kept version."""

import re
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.administration.authority.record import lock_authority
from secagg.administration.backups.directory import Backup
from secagg.administration.backups.history import list_manifests
from secagg.administration.directories import FederationDirectory
from secagg.administration.recovery import restore
from secagg.administration.recovery.sources import Survey
from secagg.cluster.peers import PeerClient
from secagg.cluster.rebuild_rules import LedgerSummary
from secagg.cluster.replica_disk import summarize_ledger
from secagg.errors import ConfigurationError
from secagg.protocol.operations import AuditRecord
from secagg.protocol.privacy.spending import SPENDING_KEY_PREFIX
from secagg.protocol.rounds.state import get_audit_key, get_version_key
from secagg.protocol.signed_base import sign_base
from secagg.protocol.tags import Tag
from secagg.protocol.wire import FORMAT_VERSION, BlobRef, encode
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob
from secagg.storage.ledger.chain import list_superseded, trace_chain
from secagg.storage.ledger.directory import LedgerDirectory, open_node_ledger
from tests.administration.test_backup_update import MockClient, run_backup
from tests.administration.test_ledger_damage import (
    run_recover,
    run_restore,
    split_into_commits,
    write_settings_command,
)
from tests.administration.test_source_comparison import (
    publish_other_version,
    read_version,
    roll_back_ledger,
)
from tests.support.directories import hash_files
from tests.support.ledger_files import (
    destroy_files,
    find_entry_paths,
    read_all_records,
    read_head,
    read_stored_state,
    write_records,
)
from tests.upgrade.released import HEAD_VERSION

EARLIER_VERSION = 19


@pytest.fixture
def client(tmp_path):
    split_into_commits((client := MockClient(tmp_path)).node)
    return client


@pytest.fixture
def node(client):
    return client.node


@pytest.fixture
def earlier_backup(client, tmp_path):
    saved_path = shutil.copytree(client.node.ledger_directory, tmp_path / "saved-ledger")
    roll_back_ledger(client.node)
    client.items = client.items[: EARLIER_VERSION + 1]
    run_backup(client, backup := Backup(tmp_path / "earlier-backup"))
    shutil.copytree(saved_path, client.node.ledger_directory, dirs_exist_ok=True)
    return backup


def use_recovery(node, records=None):
    """Do what a core does with its first release."""
    write_records(node, records or {})
    ledger, head = open_node_ledger(node), read_head(node).header
    headers = ledger.read_headers()
    chain = {head, *trace_chain(head, headers).headers}
    obsolete_ids, forked_ids = list_superseded(head, set(headers.values()) - chain)
    ledger.delete_entries(obsolete_ids)
    ledger.move_to_forks(forked_ids)


def get_forks_path(node):
    return open_node_ledger(node).forks.path


def read_refusal(node, *arguments, **options):
    expected_files = hash_files(node.ledger_directory)
    with pytest.raises(ConfigurationError, match="nothing was changed") as error:
        run_recover(node, *arguments, **options)
    assert hash_files(node.ledger_directory) == expected_files
    return str(error.value)


@pytest.mark.parametrize("option", ["forks", "version"])
@pytest.mark.parametrize("is_used", [False, True])
@pytest.mark.parametrize("command", ["recover", "restore"])
def test_recover_returns_to_the_discarded_versions(node, earlier_backup, command, is_used, option):
    write_settings_command(node, 50, round_seconds=45.0)
    expected_records = read_all_records(node)
    if command == "recover":
        run_recover(node, EARLIER_VERSION, accepts_disclosure=True)
    else:
        run_restore(earlier_backup, node, accepts_disclosure=True)
    if is_used:
        use_recovery(node)
    assert read_version(node) == EARLIER_VERSION

    arguments = (None, [get_forks_path(node)]) if option == "forks" else (HEAD_VERSION,)
    assert not run_recover(node, *arguments)

    assert read_all_records(node) == expected_records
    assert read_stored_state(node).settings.round_seconds == 45.0


def test_ledger_that_was_moved_away_supplies_its_discarded_versions(node, tmp_path):
    run_recover(node, EARLIER_VERSION, accepts_disclosure=True)
    moved_path = shutil.move(node.ledger_directory, tmp_path / "moved")

    run_recover(node, HEAD_VERSION, [moved_path])

    assert read_version(node) == HEAD_VERSION


def test_return_that_loses_a_version_needs_the_name_of_the_branch(node):
    expected_head, spending_key = read_stored_state(node).head, f"{SPENDING_KEY_PREFIX}1"
    run_recover(node, EARLIER_VERSION, accepts_disclosure=True)
    use_recovery(node, {spending_key: b"spending"})
    publish_other_version(node)

    refusal = read_refusal(node, None, [get_forks_path(node)])
    assert f"lacks the current version {EARLIER_VERSION + 1}" in refusal
    assert "no source has branch='00'" in read_refusal(node, branch_name="00")
    [name] = re.findall(rf"--branch (\w+) continues from version {HEAD_VERSION}", refusal)
    with pytest.raises(ConfigurationError, match="--accept-disclosure"):
        run_recover(node, branch_name=name)
    losses = run_recover(node, branch_name=name, accepts_disclosure=True)

    assert f"This disk has versions up to version {EARLIER_VERSION + 1} of a branch" in losses
    assert read_stored_state(node).head == expected_head
    assert read_all_records(node)[spending_key] == b"spending"
    use_recovery(node)
    run_recover(node, branch_name=re.search(r"--branch (\w+)", losses)[1], accepts_disclosure=True)
    assert read_version(node) == EARLIER_VERSION + 1


def test_return_is_refused_without_a_single_discarded_history(node):
    assert "no source has a discarded history" in read_refusal(node, None, [get_forks_path(node)])
    run_recover(node, EARLIER_VERSION, accepts_disclosure=True)
    publish_other_version(node)
    run_recover(node, EARLIER_VERSION, accepts_disclosure=True)

    refusal = read_refusal(node, None, [get_forks_path(node)])

    assert "2 discarded histories" in refusal and refusal.count("--branch") == 2


def test_return_restores_the_commands_that_a_restore_has_undone(client, node, tmp_path):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    write_settings_command(node, 50, round_seconds=45.0)
    run_restore(backup, node)
    use_recovery(node)
    assert read_stored_state(node).settings.round_seconds != 45.0

    run_recover(node, None, [get_forks_path(node)])

    assert read_stored_state(node).settings.round_seconds == 45.0


def write_command(node, **changes):
    """Commit `changes` of the state together with a record, as a command does."""
    state = replace(read_stored_state(node), **changes)
    write_records(node, {f"secagg/other/{read_head(node).offset}": b""}, state)


def write_base(node, tmp_path, source_version):
    state, store = read_stored_state(node), BlobStore(node.blob_directory)
    if source_version is None:
        model = store.write_blob(0, b"replacement")
    else:  # Its file is absent, and has to be rebuilt.
        blob = list_manifests(read_all_records(node))[source_version].manifest.model
        model = BlobRef(0, blob.digest, blob.size)
    with lock_authority(FederationDirectory(tmp_path)) as authority:
        base = sign_base(authority.signing_key, state.head_digest, model, source_version)
    write_command(node, signed_base=base)
    return base


def publish_from_base(node):
    state = read_stored_state(node)
    manifest = replace(
        state.head_manifest,
        version=state.head_manifest.version + 1,
        previous_digest=state.head_digest,
        signed_base=state.signed_base,
    )
    state = replace(state, head=encode(manifest), signed_base=None)
    write_records(node, {get_version_key(manifest.version): state.head}, state)


@pytest.mark.parametrize("is_successor_lost", [False, True])
@pytest.mark.parametrize("source_version", [2, None], ids=["revert", "replacement"])
def test_discard_keeps_the_base_of_the_kept_version(
    node, tmp_path, source_version, is_successor_lost
):
    base = write_base(node, tmp_path, source_version)
    publish_from_base(node)
    publish_from_base(node)
    if is_successor_lost:
        destroy_files(find_entry_paths(node, get_version_key(HEAD_VERSION + 1)))

    run_recover(node, HEAD_VERSION, accepts_disclosure=True)

    assert read_stored_state(node).signed_base == base
    assert read_intact_blob(BlobStore(node.blob_directory), base.model) is not None


def test_discard_names_each_base_that_it_cannot_keep(node, tmp_path):
    base = write_base(node, tmp_path, None)
    BlobStore(node.blob_directory).delete_blob(base.model)
    for source_version in (3, 4):
        publish_from_base(node)
        write_base(node, tmp_path, source_version)

    losses = run_recover(node, HEAD_VERSION, accepts_disclosure=True)

    assert f"No source has the files of the {base.description}" in losses
    assert all(f"The revert to version {item} followed a discarded" in losses for item in (3, 4))
    assert read_stored_state(node).signed_base is None


def test_discard_keeps_the_base_and_the_tags_of_the_kept_version(client, node, tmp_path):
    tags = {version: Tag(version, client.items[version].digest) for version in (1, 2)}
    write_command(node, tags={"moved": tags[1], "kept": tags[1], "deleted": tags[1]})
    base = write_base(node, tmp_path, None)
    publish_from_base(node)
    later = Tag(HEAD_VERSION + 1, read_stored_state(node).head_digest)
    write_command(node, tags={"moved": later, "kept": tags[2], "new": later})

    run_recover(node, HEAD_VERSION, accepts_disclosure=True)

    state = read_stored_state(node)
    assert (state.signed_base, state.tags) == (base, {"moved": tags[1], "kept": tags[2]})


def write_logged_command(node, command, values, format_version=FORMAT_VERSION, **changes):
    state = read_stored_state(node)
    record = AuditRecord(
        sequence_number=state.sequence_number + 1,
        time=0.0,
        operator="operator",
        key_fingerprint="",
        command=command,
        values=values,
    )
    state = replace(state, sequence_number=record.sequence_number, **changes)
    key = get_audit_key(record.sequence_number)
    write_records(node, {key: encode(record, format_version)}, state)


def write_tag_command(client, name, version, format_version=FORMAT_VERSION):
    tags = read_stored_state(client.node).tags
    previous_version = tags[name].version if name in tags else None
    values = {"tag": name, "version": version, "previous_version": previous_version}
    tags[name] = Tag(version, client.items[version].digest)
    write_logged_command(client.node, "ChangeTag", values, format_version, tags=tags)


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_discard_after_a_restore_finds_earlier_tags_in_the_log(client, node, tmp_path, command):
    for version in (1, 2, HEAD_VERSION - 1, HEAD_VERSION):
        write_tag_command(client, "moved", version)
    write_tag_command(client, "new", HEAD_VERSION)
    values = {"job": "other", "tag": "new", "version": HEAD_VERSION, "previous_version": 3}
    write_logged_command(node, "ChangeTag", values)
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    shutil.rmtree(node.ledger_directory)
    run_restore(backup, node)

    if command == "recover":
        run_recover(node, EARLIER_VERSION, accepts_disclosure=True)
    else:
        run_backup(client, backup := Backup(tmp_path / "second-backup"))
        run_restore(backup, node, version=EARLIER_VERSION, accepts_disclosure=True)

    assert read_stored_state(node).tags == {"moved": Tag(2, client.items[2].digest)}


@pytest.mark.parametrize("restore_count", [1, 2])
def test_discard_guesses_no_tag_from_commands_that_a_restore_has_undone(
    client, node, tmp_path, restore_count
):
    for version in (2, HEAD_VERSION):
        write_tag_command(client, "moved", version)
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    for version in (1, HEAD_VERSION):
        write_tag_command(client, "moved", version)
    run_restore(backup, node)
    if restore_count == 2:
        run_backup(client, backup)
        shutil.rmtree(node.ledger_directory)
        run_restore(backup, node)

    run_recover(node, EARLIER_VERSION, accepts_disclosure=True)

    assert read_stored_state(node).tags == {"moved": Tag(2, client.items[2].digest)}


@pytest.mark.parametrize(
    ("format_version", "may_be_deleted"),
    [
        (5, False),
        (4, True),
        pytest.param(4, False, marks=pytest.mark.xfail(strict=True, reason="LOSS-108: ambiguous")),
    ],
)
def test_tag_that_named_a_version_twice_returns_to_its_latest_kept_one(
    client, node, tmp_path, format_version, may_be_deleted
):
    """A restore by a release with format 4 leaves the same log if it undoes two of the commands."""
    for version in (2, HEAD_VERSION, 1, HEAD_VERSION):
        write_tag_command(client, "moved", version, format_version)
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    shutil.rmtree(node.ledger_directory)
    run_restore(backup, node)

    losses = run_recover(node, EARLIER_VERSION, accepts_disclosure=True)

    expected_tags = {} if may_be_deleted else {"moved": Tag(1, client.items[1].digest)}
    assert read_stored_state(node).tags == expected_tags
    assert ("The tag moved is deleted" in losses) == (not expected_tags)


def test_backup_of_a_recovered_cluster_continues_after_the_return(client, node, tmp_path):
    expected_items = client.items
    run_recover(node, EARLIER_VERSION, accepts_disclosure=True)
    use_recovery(node)
    client.items = expected_items[: EARLIER_VERSION + 1]
    write_tag_command(client, "undone", 1)
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))

    [name] = re.findall(r"--branch (\w+)", read_refusal(node, None, [get_forks_path(node)]))
    assert "1 command(s)" in run_recover(node, branch_name=name)

    client.items = expected_items
    assert run_backup(client, backup).head_version == HEAD_VERSION
    assert read_stored_state(node).tags == {}


@pytest.mark.parametrize("accepts_disclosure", [False, True])
def test_accepted_disclosure_of_a_restore_outlasts_a_second_recovery(
    client, node, tmp_path, accepts_disclosure
):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    shutil.rmtree(node.ledger_directory)

    run_restore(backup, node, accepts_disclosure=accepts_disclosure)
    run_recover(node)

    assert read_stored_state(node).retry.accepts_unknown_results is accepts_disclosure


def test_restore_names_the_later_commands_of_its_own_disk(client, node, tmp_path):
    write_tag_command(client, "earlier", 1)
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    assert run_restore(backup, node).later_data is None
    write_tag_command(client, "production", 2)
    write_logged_command(node, "ChangeBase", {"base": "revert to version 1", "job": "other"})
    write_records(node, {"secagg/tasks/1": b""})

    assert (
        "2 command(s) that the backup lacks (the tag production, the revert to version 1 of job "
        "other) and 1 task result(s)"
    ) in run_restore(backup, node).later_data


def test_restore_names_a_peers_commands_and_keeps_its_spending(client, node, tmp_path, monkeypatch):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    write_logged_command(node, "ChangeBase", {"base": "revert to version 1"})
    write_records(node, {f"{SPENDING_KEY_PREFIX}1": b"spending"})
    expected_records = read_all_records(node)
    peer_ledger = LedgerDirectory(node.ledger_directory.rename(tmp_path / "peer-ledger"))
    summary = summarize_ledger(peer_ledger, peer_ledger.read_headers().values())
    survey = Survey(LedgerSummary(), {"replica-2": summary})

    async def fetch_chain_page(peers, names, entry_id):
        return [peer_ledger.read_entry(entry_id)]

    monkeypatch.setattr(restore, "survey_replicas", mock.AsyncMock(return_value=survey))
    monkeypatch.setattr(PeerClient, "fetch_chain_page", fetch_chain_page)

    plan = run_restore(backup, node)

    assert "replica-2 has 1 command(s) that the backup lacks (the revert to" in plan.later_data
    assert expected_records.items() <= read_all_records(node).items()


@pytest.mark.parametrize("successor", ["incarnation", "command", "version"])
def test_refusal_names_the_branch_with_the_discarded_commands(client, node, tmp_path, successor):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    write_tag_command(client, "production", 1)
    run_restore(backup, node)
    use_recovery(node)
    if successor == "incarnation":  # The restart's `authority sync` alone causes no refusal.
        write_logged_command(node, "ChangeMembership", {"incarnation": 1})
        assert not run_recover(node, None, [get_forks_path(node)])
        assert "production" in read_stored_state(node).tags
        return
    if successor == "command":
        write_logged_command(node, "ChangeMembership", {"sample_size": 3})
    else:
        publish_from_base(node)

    refusal = read_refusal(node, None, [get_forks_path(node)])
    [name] = re.findall(r"--branch (\w+) continues", refusal)
    losses = run_recover(node, branch_name=name, accepts_disclosure=successor == "version")

    assert "of a branch that this recovery does not continue" in losses
    assert "production" in read_stored_state(node).tags


def test_history_with_only_a_restart_hides_none_with_commands(client, node, tmp_path):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    write_tag_command(client, "production", 1)
    for incarnation in (1, 2):
        run_restore(backup, node)
        use_recovery(node)
        write_logged_command(node, "ChangeMembership", {"incarnation": incarnation})

    refusal = read_refusal(node, None, [get_forks_path(node)])

    assert len(re.findall(r"--branch \w+ continues", refusal)) == 2


def test_refused_return_names_a_pending_recovery_of_another_replica(node):
    assert "run this command there" in read_refusal(node, None, [get_forks_path(node)])
