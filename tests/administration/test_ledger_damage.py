"""Damage to a ledger costs nothing while any offered disk or backup has one intact copy.

Otherwise `recover` and `restore` name what is lost, and ask.
"""

import asyncio
import shutil
import subprocess

import pytest
from msgspec.structs import replace

from secagg.administration.authority.record import lock_authority
from secagg.administration.backups.directory import Backup
from secagg.administration.backups.history import list_manifests
from secagg.administration.directories import FederationDirectory
from secagg.administration.recovery.recover import recover_from_disk
from secagg.administration.recovery.restore import restore_backup
from secagg.cluster.single_replica import find_ledger_damage
from secagg.errors import ConfigurationError, ProtocolError
from secagg.identity.revocations import load_revocations
from secagg.protocol.credentials import Revocation, sign_revocation
from secagg.protocol.operations import AuditRecord
from secagg.protocol.rounds.state import get_attempt_key, get_audit_key, get_version_key
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import encode
from secagg.storage.blobs import BlobStore
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import Entry, create_successor
from tests.administration.test_backup_update import MockClient, run_backup
from tests.support.commands import COMMAND, run_command
from tests.support.corruption import flip_bit
from tests.support.directories import copy_directory, hash_files
from tests.support.ledger_files import (
    find_entry_paths,
    read_all_records,
    read_head,
    read_stored_state,
    write_records,
)
from tests.upgrade.released import HEAD_VERSION

COMMAND_NUMBER = 10**6
COMMAND_KEY = get_audit_key(COMMAND_NUMBER)


def write_settings_command(node, sequence_number, **values):
    command = AuditRecord(
        sequence_number=sequence_number,
        time=0.0,
        operator="operator",
        key_fingerprint="",
        command="ChangeSettings",
        values=values,
    )
    state = read_stored_state(node)
    state = replace(
        state, settings=replace(state.settings, **values), sequence_number=sequence_number + 1
    )
    write_records(node, {get_audit_key(sequence_number): encode(command)}, state)


def split_into_commits(node):
    """Replace the migrated chain with one that has an entry for each version, as a core writes."""
    records, state, ledger = read_all_records(node), read_stored_state(node), open_node_ledger(node)
    shutil.rmtree(ledger.path)
    entry = Entry(generation=0, offset=0, members=(node.config.name,))
    rosters = {key: value for key, value in records.items() if "/rosters/" in key}
    for version, item in enumerate(list_manifests(records)):
        keys = {get_version_key(version), get_attempt_key(version)} & records.keys()
        state = replace(
            state, head=item.data, attempt_count=version, sequence_number=version, last_attempt=None
        )
        items = {key: records[key] for key in keys} | (rosters if version == 0 else {})
        ledger.write_entries([entry := create_successor(entry, encode(state), items)])
    ledger.write_released(entry.id)


@pytest.fixture
def client(tmp_path):
    """After version 40 come a command, a further command, and a pending base."""
    node = (client := MockClient(tmp_path)).node
    split_into_commits(node)
    write_settings_command(node, COMMAND_NUMBER, round_seconds=123.0)
    write_settings_command(node, COMMAND_NUMBER + 1, max_versions=77)
    state = read_stored_state(node)
    model = BlobStore(node.blob_directory).write_blob(0, b"model")
    with lock_authority(FederationDirectory(tmp_path)) as authority:
        signed_base = sign_base(authority.signing_key, state.head_digest, model, None)
    write_records(node, {}, replace(state, signed_base=signed_base))
    return client


@pytest.fixture
def node(client):
    return client.node


@pytest.fixture
def backup(client, tmp_path):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    return backup


def read_content(node):
    """Return what no recovery may lose."""
    state = read_stored_state(node)
    fields = (state.head, state.roster, state.signed_policy, state.signed_base)
    # A record that is derived from a state has the current format version.
    records = {key: value[1:] for key, value in read_all_records(node).items()}
    return records, replace(state.settings, paused=True), fields


def list_entry_paths(node, part):
    if part == "state":
        return open_node_ledger(node).list_paths(read_head(node).id)
    return find_entry_paths(node, part)


def list_backup_paths(node, backup, part):
    return [
        backup.ledger.path / path.relative_to(node.ledger_directory)
        for path in list_entry_paths(node, part)
    ]


def zero_sector(path):
    with path.open("r+b") as file:
        file.write(bytes(512))


def destroy_files(paths):
    for path in paths:
        zero_sector(path)


def run_recover(node, *arguments, **options):
    """Return the losses that the command has asked about."""
    findings = []
    asyncio.run(recover_from_disk(node, *arguments, confirm=findings.append, **options))
    assert find_ledger_damage(node) is None
    return " ".join(findings[0].losses)


def run_restore(backup, node, **options):
    plans = []
    asyncio.run(restore_backup(backup.path, node, confirm_plan=plans.append, **options))
    assert find_ledger_damage(node) is None
    return plans[0]


PARTS = ["state", get_version_key(0), get_version_key(20), get_version_key(40), COMMAND_KEY]


@pytest.mark.parametrize("copy_index", [0, 1])
@pytest.mark.parametrize(
    "damage",
    [lambda path: flip_bit(path, 0), zero_sector, lambda path: path.unlink()],
    ids=["bit", "sector", "deleted"],
)
@pytest.mark.parametrize("command", ["recover", "restore"])
def test_damage_to_one_copy_of_every_file_costs_nothing(node, backup, command, damage, copy_index):
    expected = read_content(node)
    ledger_path = node.ledger_directory if command == "recover" else backup.ledger.path
    for path in list((ledger_path, ledger_path / "copies")[copy_index].iterdir()):
        if path.is_file():
            damage(path)

    if command == "recover":
        assert find_ledger_damage(node) is None and run_recover(node) == ""
    else:
        shutil.rmtree(node.data_directory)
        [sentence] = run_restore(backup, node).backup_damage
        assert "corrupt, but correctable" in sentence

    assert read_content(node) == expected


@pytest.mark.parametrize("part", PARTS)
@pytest.mark.parametrize("command", ["recover", "copy-files"])
def test_backup_supplies_an_entry_that_the_disk_has_lost(node, backup, part, command):
    expected = read_content(node)
    destroy_files(list_entry_paths(node, part))
    assert "has no intact copy" in find_ledger_damage(node)

    if command == "recover":
        assert run_recover(node, None, [backup.path]) == ""
    else:
        assert "Copied 1 file" in run_command("coordinator", command, backup.path, node.path).stdout

    assert read_content(node) == expected and find_ledger_damage(node) is None


@pytest.mark.parametrize("part", PARTS)
@pytest.mark.parametrize("source", ["own disk", "offered disk", "offered backup"])
def test_another_source_supplies_an_entry_that_the_backup_has_lost(
    node, backup, tmp_path, part, source
):
    expected = read_content(node)
    source_path = tmp_path / "source"
    copy_directory(backup.path if source == "offered backup" else node.path, source_path)
    destroy_files(list_backup_paths(node, backup, part))
    if source != "own disk":
        shutil.rmtree(node.data_directory)

    plan = run_restore(backup, node, sources=[source_path] * (source != "own disk"))

    assert "Lost" not in " ".join(plan.backup_damage)
    assert read_content(node) == expected


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_lost_command_is_named_and_costs_no_other_record_nor_its_effect(node, backup, command):
    records, *expected = read_content(node)
    del records[COMMAND_KEY]
    paths = list_entry_paths(node, COMMAND_KEY)
    destroy_files([*list_backup_paths(node, backup, COMMAND_KEY), *paths])
    arguments = ("coordinator", command) if command == "recover" else (command, backup.path)
    files = hash_files(node.path)

    result = subprocess.run(
        [*COMMAND, *arguments, node.path], input="n\n", capture_output=True, text=True, timeout=180
    )

    output = " ".join(result.stdout.split())
    assert f"{paths[0].name}. Lost: any other record, such as that of a command" in output
    assert result.returncode == 1 and hash_files(node.path) == files
    run_command(*arguments, node.path, "--yes")
    assert read_content(node) == (records, *expected)
    assert run_recover(node) == ""  # The accepted loss is not reported again.


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_lost_newest_entry_is_named_and_costs_no_version(node, backup, command):
    records, settings, _ = read_content(node)
    paths = list_entry_paths(node, "state")
    destroy_files([*list_backup_paths(node, backup, "state"), *paths])
    BlobStore(node.blob_directory).write_blob(10**11, b"of the open attempt")
    with lock_authority(FederationDirectory(node.path.parents[1])) as authority:
        revocation = sign_revocation(authority.signing_key, Revocation("operator", "a", bytes(32)))
    asyncio.run(load_revocations(node).add_entries([revocation]))

    losses = run_recover(node) if command == "recover" else run_restore(backup, node).backup_damage

    assert f"{paths[0].name}, which is later than every intact one" in str(losses)
    assert read_content(node)[:2] == (records, settings)
    state = read_stored_state(node)
    assert state.attempt_count > 10**11 and state.sequence_number > COMMAND_NUMBER + 2
    assert revocation in state.signed_revocations and state.settings.paused


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_later_state_supplies_the_record_of_the_newest_version(node, backup, command):
    key = get_version_key(HEAD_VERSION)
    records, *expected = read_content(node)
    del records[get_attempt_key(HEAD_VERSION)]
    destroy_files([*list_backup_paths(node, backup, key), *list_entry_paths(node, key)])

    losses = run_recover(node) if command == "recover" else run_restore(backup, node).backup_damage

    assert f"the log of attempt(s) {HEAD_VERSION}" in str(losses)
    assert read_content(node) == (records, *expected)


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_lost_version_keeps_the_earlier_ones(node, backup, command):
    def run_chosen_command(version):
        if command == "recover":
            return run_recover(node, version, accepts_disclosure=True)
        return run_restore(backup, node, version=version, accepts_disclosure=True)

    key = get_version_key(20)
    destroy_files([*list_backup_paths(node, backup, key), *list_entry_paths(node, key)])

    with pytest.raises((ConfigurationError, ProtocolError), match="pass --version 19") as error:
        run_chosen_command(None)
    run_chosen_command(19)

    assert "the record of version(s) 20;" in str(error.value)
    assert max(read_all_records(node)) == get_version_key(19)
    assert read_stored_state(node).head_manifest.version == 19


def test_recover_after_a_restore_omits_the_settings_that_it_discarded(node, backup):
    write_settings_command(node, COMMAND_NUMBER + 5, round_seconds=45.0)
    run_restore(backup, node)
    write_records(node, {})
    destroy_files(list_entry_paths(node, "state"))

    run_recover(node)

    assert read_stored_state(node).settings.round_seconds == 123.0
    assert get_audit_key(COMMAND_NUMBER + 5) in read_all_records(node)


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_lost_entry_of_a_recovery_restores_no_discarded_version(client, node, tmp_path, command):
    run_recover(node, 19, accepts_disclosure=True)
    recovery_id = read_head(node).id
    write_records(node, {})
    expected_keys = {key for key in read_all_records(node) if "/audit/" not in key}
    del client.items[20:]
    run_backup(client, backup := Backup(tmp_path / "later-backup"))
    for ledger in (open_node_ledger(node), backup.ledger):
        destroy_files(ledger.list_paths(recovery_id))

    run_recover(node) if command == "recover" else run_restore(backup, node)

    assert {key for key in read_all_records(node) if "/audit/" not in key} == expected_keys


def test_repair_from_a_backup_restores_no_discarded_version(node, backup):
    run_recover(node, 19, accepts_disclosure=True)
    expected = read_content(node)
    destroy_files(list_entry_paths(node, get_version_key(5)))

    run_recover(node, None, [backup.path])

    assert read_content(node) == expected
