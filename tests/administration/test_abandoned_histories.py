"""A recovery gives up only what its operator has accepted, in any history that it abandons."""

import re
import shutil
from unittest import mock

import pytest

from secagg.administration.backups.directory import Backup
from secagg.administration.recovery import continuation
from secagg.administration.recovery.discarded_versions import complete_discards
from secagg.administration.recovery.source_history import index_commands
from secagg.errors import ConfigurationError
from secagg.protocol.archive import ArchiveMode, ArchivePolicy
from secagg.protocol.operations import AuditRecord
from secagg.storage.archive.buckets import BucketLoader, LostBlobError
from secagg.storage.archive.destination import DestinationError
from secagg.storage.blobs import BlobStore
from tests.administration.test_backup_update import MockClient, run_backup
from tests.administration.test_discarded_histories import (
    EARLIER_VERSION,
    get_forks_path,
    read_refusal,
    use_recovery,
    write_logged_command,
    write_tag_command,
)
from tests.administration.test_ledger_damage import run_recover, run_restore, split_into_commits
from tests.administration.test_source_comparison import (
    publish_other_version,
    read_version,
    roll_back_ledger,
)
from tests.support.ledger_files import read_all_records, read_stored_state, write_records
from tests.upgrade.released import HEAD_VERSION


@pytest.fixture
def client(tmp_path):
    split_into_commits((client := MockClient(tmp_path)).node)
    return client


@pytest.fixture
def node(client):
    return client.node


def discard_versions(node):
    run_recover(node, EARLIER_VERSION, accepts_disclosure=True)
    use_recovery(node)


def read_branch_name(node):
    return re.search(r"--branch (\w+)", read_refusal(node, None, [get_forks_path(node)]))[1]


def list_discarded_ranges(node):
    records = index_commands(read_all_records(node)).values()
    values = (item.values for item in records if item.command == "DiscardVersions")
    return [(item["version"], item["newest_version"]) for item in values]


@pytest.mark.parametrize("expected_text", ["1 command(s) (the tag production)", "1 task result(s)"])
def test_return_that_loses_a_record_needs_the_name_of_the_branch(client, node, expected_text):
    discard_versions(node)
    if "tag" in expected_text:
        write_tag_command(client, "production", 1)
    else:
        write_records(node, {"secagg/tasks/1": b""})

    assert expected_text in read_refusal(node, None, [get_forks_path(node)])
    assert expected_text in read_refusal(node, HEAD_VERSION)
    assert expected_text in run_recover(node, branch_name=read_branch_name(node))
    assert read_version(node) == HEAD_VERSION


def test_commands_of_the_restart_do_not_prevent_a_return(node):
    discard_versions(node)
    write_logged_command(node, "ChangeMembership", {"incarnation": 1, "roster_serial": 2})
    write_logged_command(node, "ChangeMembership", {"job": "other", "policy_serial": 2})
    write_logged_command(node, "ChangeSettings", {"paused": False})

    assert not run_recover(node, None, [get_forks_path(node)])

    assert read_version(node) == HEAD_VERSION


@pytest.mark.parametrize("has_other_version", [False, True])
def test_return_keeps_the_archive_of_the_common_versions(node, monkeypatch, has_other_version):
    recalled_versions = []

    async def recall_blobs(node, job, store, manifests):
        recalled_versions.extend(item.version for item in manifests)

    discard_versions(node)
    policy = ArchivePolicy(serial=1, mode=ArchiveMode.MOVE)
    groups = ((0, 1 + has_other_version),)
    write_logged_command(node, "ChangeArchive", {}, archive_policy=policy, archived_groups=groups)
    monkeypatch.setattr(continuation, "recall_blobs", recall_blobs)

    if has_other_version:
        publish_other_version(node)
        run_recover(node, branch_name=read_branch_name(node), accepts_disclosure=True)
    else:
        run_recover(node, None, [get_forks_path(node)])

    state = read_stored_state(node)
    assert (state.archive_policy, state.archived_groups) == (policy, ((0, 1),))
    assert recalled_versions == (list(range(16, EARLIER_VERSION + 1)) if has_other_version else [])


def test_return_to_a_prefix_needs_the_acceptance_and_records_it(client, node, tmp_path):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    write_tag_command(client, "production", 1)
    run_restore(backup, node)
    use_recovery(node)
    publish_other_version(node)
    name = read_branch_name(node)

    with pytest.raises(ConfigurationError, match=f"after version {HEAD_VERSION} can disclose"):
        run_recover(node, branch_name=name)
    run_recover(node, branch_name=name, accepts_disclosure=True)

    assert list_discarded_ranges(node) == [(HEAD_VERSION, HEAD_VERSION + 1)]
    assert read_stored_state(node).retry.accepts_unknown_results


def test_discard_of_an_unrelated_history_needs_the_acceptance(node, tmp_path):
    snapshot_path = shutil.copytree(node.ledger_directory, tmp_path / "snapshot")
    run_recover(node)
    use_recovery(node)
    other_path = shutil.move(node.ledger_directory, tmp_path / "other")
    shutil.copytree(snapshot_path, node.ledger_directory)
    roll_back_ledger(node)
    run_recover(node)
    publish_other_version(node)

    with pytest.raises(ConfigurationError, match="--accept-disclosure"):
        run_recover(node, None, [other_path])
    assert "Another history" in run_recover(node, None, [other_path], accepts_disclosure=True)

    assert list_discarded_ranges(node) == [(EARLIER_VERSION, HEAD_VERSION)]
    assert not read_stored_state(node).retry.accepts_unknown_results


def test_acceptance_without_a_discard_is_recorded(node):
    run_recover(node, accepts_disclosure=True)

    assert list_discarded_ranges(node) == [(HEAD_VERSION, HEAD_VERSION)]


@pytest.mark.parametrize(
    ("requested", "commands", "expected_jobs"),
    [
        (None, [], ["default", "second"]),
        ({"second": 0}, [], ["second"]),
        (None, ["DiscardVersions"], ["second"]),
        ({"default": 3, "second": 0}, ["DiscardVersions"], ["second"]),
        (None, ["DiscardVersions", "ChangeMembership"], ["default", "second"]),
    ],
)
def test_repeated_acceptance_covers_no_further_job(requested, commands, expected_jobs):
    fields = {"time": 0.0, "operator": "", "key_fingerprint": ""}
    values = {"job": "second", "version": 0, "newest_version": 1}
    records = [
        AuditRecord(sequence_number=index, command=command, values=values, **fields)
        for index, command in enumerate(commands)
    ]

    discards = complete_discards([], {"default": 3, "second": 0}, requested, records, True)

    assert [item.job for item in discards] == expected_jobs


def test_group_leaves_the_archive_only_if_the_buckets_answer(client, node, monkeypatch):
    policy = ArchivePolicy(serial=1, mode=ArchiveMode.MOVE)
    write_logged_command(
        node, "ChangeArchive", {}, archive_policy=policy, archived_groups=((0, 1),)
    )
    BlobStore(node.blob_directory).delete_blob(client.items[5].manifest.delta)
    buckets = mock.AsyncMock()

    assert "archive.json" in read_refusal(node, EARLIER_VERSION, accepts_disclosure=True)
    monkeypatch.setattr(BucketLoader, "load_buckets", mock.AsyncMock(return_value=buckets))
    buckets.read_blob.side_effect = DestinationError("connection refused")
    assert "connection refused" in read_refusal(node, EARLIER_VERSION, accepts_disclosure=True)
    buckets.read_blob.side_effect = LostBlobError("no such object")
    assert "no such object" in run_recover(node, EARLIER_VERSION, accepts_disclosure=True)

    assert read_stored_state(node).archived_groups == ()


def restore_and_return(client, backup):
    """The history of the restore has one other version, and every command in its log."""
    run_restore(backup, node := client.node)
    use_recovery(node)
    publish_other_version(node)
    run_recover(node, branch_name=read_branch_name(node), accepts_disclosure=True)
    use_recovery(node)


@pytest.mark.parametrize("expected_text", ["the tag production", "ChangeSettings"])
def test_second_return_names_a_command_that_the_restore_undid(
    client, node, tmp_path, expected_text
):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    if "tag" in expected_text:
        write_tag_command(client, "production", 1)
    else:
        write_logged_command(node, "ChangeSettings", {"round_seconds": 61})
    restore_and_return(client, backup)

    assert f"1 command(s) ({expected_text})" in read_refusal(node, None, [get_forks_path(node)])


def test_second_return_keeps_an_archive_command_that_the_restore_undid(client, node, tmp_path):
    policy = ArchivePolicy(serial=1, mode=ArchiveMode.MOVE)
    write_logged_command(node, "ChangeArchive", {}, archive_policy=policy)
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    policy = ArchivePolicy(serial=2, mode=ArchiveMode.RECALL)
    write_logged_command(node, "ChangeArchive", {}, archive_policy=policy)
    restore_and_return(client, backup)

    run_recover(node, None, [get_forks_path(node)])

    assert (read_version(node), read_stored_state(node).archive_policy) == (
        HEAD_VERSION + 1,
        policy,
    )


def test_restore_names_a_command_that_its_backup_has_only_as_undone(client, node, tmp_path):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    write_tag_command(client, "production", 1)
    run_restore(backup, node)
    use_recovery(node)
    run_backup(client, backup := Backup(tmp_path / "second-backup"))
    run_recover(node, None, [get_forks_path(node)])

    assert "the tag production" in run_restore(backup, node).later_data
