"""`recover` and `restore` compare their sources by content, and not by position or number."""

import asyncio
import shutil

import pytest
from aiohttp import web
from msgspec.structs import replace

from secagg.administration.backups.directory import Backup
from secagg.administration.recovery.restore import restore_backup
from secagg.cluster.data_replacement import finish_replacement
from secagg.cluster.migration.replicated import MigrationRequest
from secagg.cluster.peers import serve_peers
from secagg.cluster.single_replica import find_ledger_damage
from secagg.errors import ConfigurationError
from secagg.identity.tls import create_peer_server_context
from secagg.protocol.rounds.state import get_version_key
from secagg.protocol.wire import encode
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import create_start_entry, create_successor
from tests.administration.test_backup_update import MockClient, run_backup
from tests.administration.test_ledger_damage import (
    run_recover,
    run_restore,
    split_into_commits,
    write_settings_command,
)
from tests.support.directories import copy_directory, hash_files
from tests.support.killed_programs import kill_at_each_step
from tests.support.ledger_files import (
    read_all_records,
    read_head,
    read_stored_state,
    write_records,
)
from tests.upgrade.released import HEAD_VERSION, extract_archive, lock_ports

EARLIER_VERSION = 19


@pytest.fixture
def client(tmp_path):
    split_into_commits((client := MockClient(tmp_path)).node)
    return client


@pytest.fixture
def node(client):
    return client.node


@pytest.fixture
def backup(client, tmp_path):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    return backup


def roll_back_ledger(node):
    ledger = open_node_ledger(node)
    entry_ids = ledger.list_ids()
    ledger.delete_entries(entry_ids[EARLIER_VERSION + 1 :])
    ledger.write_released(entry_ids[EARLIER_VERSION])


def start_next_generation(node):
    """Write what a rebuild and its first leader write."""
    head, ledger = read_head(node), open_node_ledger(node)
    start = create_start_entry(head, head.generation + 1, head.members, b"nonce")
    ledger.write_entries([start, claim := create_successor(start, head.state)])
    ledger.write_released(claim.id)


def publish_other_version(node):
    """Publish the head's files again as the next version, which no other source has."""
    state = read_stored_state(node)
    version = state.head_manifest.version + 1
    head = encode(replace(state.head_manifest, version=version, previous_digest=state.head_digest))
    write_records(node, {get_version_key(version): head}, replace(state, head=head))


def read_version(node):
    return read_stored_state(node).head_manifest.version


@pytest.mark.parametrize("source", ["backup", "disk"])
@pytest.mark.parametrize("has_command", [False, True])
def test_recover_keeps_the_versions_that_a_restarted_snapshot_lacks(
    node, backup, tmp_path, source, has_command
):
    expected_records = read_all_records(node)
    disk_path = shutil.copytree(node.data_directory, tmp_path / "disk")
    roll_back_ledger(node)
    start_next_generation(node)
    if has_command:
        write_settings_command(node, 50, round_seconds=45.0)

    losses = run_recover(node, None, [backup.path if source == "backup" else disk_path])

    assert read_all_records(node) == expected_records
    assert ("This disk has 1 command(s)" in losses) if has_command else not losses


def test_recover_keeps_the_commands_that_a_restarted_snapshot_lacks(node, tmp_path):
    snapshot_path = shutil.copytree(node.ledger_directory, tmp_path / "snapshot")
    write_settings_command(node, 50, round_seconds=45.0)
    later_path = shutil.move(node.ledger_directory, tmp_path / "later")
    shutil.copytree(snapshot_path, node.ledger_directory)
    start_next_generation(node)

    assert not run_recover(node, None, [later_path])

    assert read_stored_state(node).settings.round_seconds == 45.0


@pytest.mark.parametrize("cause", ["fork", "used_recovery"])
def test_recover_names_the_versions_that_it_cannot_keep(node, backup, cause):
    roll_back_ledger(node)
    if cause == "fork":
        start_next_generation(node)
    else:
        run_recover(node)
    publish_other_version(node)

    losses = run_recover(node, None, [backup.path])

    assert f"{backup.path} has versions up to version {HEAD_VERSION} " in losses
    assert read_version(node) == EARLIER_VERSION + 1


def test_recover_ignores_entries_of_a_branch_that_the_backup_has_left(node, backup):
    head = read_head(node)
    state = read_stored_state(node)
    state = replace(state, settings=replace(state.settings, round_seconds=45.0))
    backup.ledger.write_entries([create_successor(head, encode(state), {"secagg/other": b""})])

    run_recover(node, None, [backup.path])

    assert read_stored_state(node).settings.round_seconds != 45.0


def test_recover_reads_a_backup_that_was_killed_after_its_index(node, backup):
    roll_back_ledger(node)
    backup.ledger.write_released(read_head(node).id)

    run_recover(node, None, [backup.path])

    assert read_version(node) == HEAD_VERSION


def test_killed_copy_of_a_later_chain_has_full_effect_or_none(node, backup, tmp_path):
    ledger = open_node_ledger(node)
    entry_ids = ledger.list_ids()
    ledger.delete_entries(entry_ids[-2:])
    ledger.write_released(entry_ids[-3])
    copy_directory(node.data_directory, tmp_path / "original")
    outcomes = set()

    for _ in kill_at_each_step("coordinator", "recover", node.path, "--from", backup.path, "--yes"):
        finish_replacement(node)  # The first step of a start.
        assert find_ledger_damage(node) is None
        outcomes.add((read_version(node), read_stored_state(node).awaits_incarnation))
        copy_directory(tmp_path / "original", node.data_directory)

    assert outcomes == {(HEAD_VERSION - 2, False), (HEAD_VERSION, True)}


def test_repeated_recover_keeps_the_versions_that_a_killed_one_has_copied(node, backup):
    roll_back_ledger(node)
    run_recover(node)
    open_node_ledger(node).write_entries(backup.ledger.iterate_entries(backup.ledger.list_ids()))

    assert not run_recover(node, None, [backup.path])

    assert read_version(node) == HEAD_VERSION


def test_offered_versions_override_a_used_recovery_that_never_saw_them(node, backup):
    roll_back_ledger(node)
    run_recover(node)
    write_records(node, {})

    assert not run_recover(node, None, [backup.path])

    assert read_version(node) == HEAD_VERSION


@pytest.mark.parametrize("is_used", [False, True])
def test_later_recovery_restores_no_discarded_version(node, backup, is_used):
    run_recover(node, EARLIER_VERSION, accepts_disclosure=True)
    run_recover(node)
    if is_used:
        write_records(node, {})

    assert f"up to version {HEAD_VERSION} " in run_recover(node, None, [backup.path])

    assert read_version(node) == EARLIER_VERSION


def test_versions_that_follow_a_discarded_one_stay_discarded(node, backup):
    roll_back_ledger(node)
    run_recover(node, 10, accepts_disclosure=True)
    write_records(node, {})

    assert f"up to version {HEAD_VERSION} " in run_recover(node, None, [backup.path])

    assert read_version(node) == 10


def test_restore_treats_another_branch_as_discarded_versions(node, backup):
    roll_back_ledger(node)
    publish_other_version(node)

    with pytest.raises(ConfigurationError, match="--accept-disclosure"):
        run_restore(backup, node)
    plan = run_restore(backup, node, accepts_disclosure=True)

    assert f"has another version {EARLIER_VERSION + 1} than the backup" in plan.later_data
    assert any(b"DiscardVersions" in value for value in read_all_records(node).values())


@pytest.mark.parametrize("peer_kind", ["migrating", "earlier_release"])
def test_restore_is_refused_beside_a_running_unconverted_replica(tmp_path, monkeypatch, peer_kind):
    node, peer, _ = extract_archive(tmp_path, 3).node_directories
    expected_files = hash_files(node.blob_directory)
    if peer_kind == "earlier_release":  # It has other paths.
        monkeypatch.setattr(web.UrlDispatcher, "add_post", lambda *arguments: None)

    async def restore_beside_peer():
        context = create_peer_server_context(peer)
        async with serve_peers(peer.config, context, None, MigrationRequest):
            await restore_backup(tmp_path / "backup", node, accepts_disclosure=True)

    with lock_ports(3), pytest.raises(ConfigurationError, match=r"replica-2 run.* earlier release"):
        asyncio.run(restore_beside_peer())

    assert hash_files(node.blob_directory) == expected_files
    assert not node.ledger_directory.exists()
