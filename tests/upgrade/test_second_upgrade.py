"""A single replica on which the previous release has run again after the migration."""

import contextlib
import shutil
import sqlite3

import pytest
from msgspec.structs import replace

from secagg.cluster.migration.files import get_sqlite_path
from secagg.cluster.migration.single_replica import migrate_single_replica
from secagg.configuration import Genesis
from secagg.errors import ConfigurationError
from secagg.protocol.rounds.state import (
    ClusterState,
    get_audit_key,
    get_roster_key,
    get_version_key,
)
from secagg.protocol.wire import create_blob_ref, decode, encode
from secagg.storage.ledger.chain import select_head
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import create_successor
from tests.integration.base_case import ALL_SITES
from tests.support.commands import read_json_output, run_command
from tests.support.directories import hash_files
from tests.support.killed_programs import kill_at_each_step
from tests.support.ledger_files import read_stored_state, write_records
from tests.support.replica_group import Replica
from tests.upgrade.released import HEAD_VERSION
from tests.upgrade.test_sqlite_migration import (
    MIGRATION_PROGRAM,
    STATE_KEY,
    copy_directory,
    execute_query,
    extract_replica,
    read_content,
)


def create_initial_store(node, has_records):
    """The previous release does this if it starts on a directory without `store.sqlite`."""
    genesis = decode(node.genesis_path.read_bytes(), Genesis)
    roster = create_blob_ref(0, genesis.signed_roster)
    state = ClusterState(
        head=genesis.manifest,
        signed_policy=genesis.signed_policy,
        roster=roster,
        settings=genesis.settings,
    )
    records = {
        STATE_KEY: encode(state),
        get_version_key(0): genesis.manifest,
        get_roster_key(roster.digest): encode(roster),
    }
    with contextlib.closing(sqlite3.connect(get_sqlite_path(node))) as connection, connection:
        connection.execute("PRAGMA user_version = 1")
        connection.execute("CREATE TABLE records (key, value, revision)")
        for record in records.items() if has_records else ():
            connection.execute("INSERT INTO records VALUES (?, ?, 1)", record)


def restore_archived_store(node):
    for path in list(node.data_directory.glob("before-ledger-*/store.sqlite*")):
        path.rename(node.data_directory / path.name)


@pytest.mark.parametrize("has_records", [False, True])
def test_initial_store_does_not_replace_the_ledger(tmp_path, has_records):
    node = extract_replica(tmp_path)
    migrate_single_replica(node)
    expected_content = read_content(node)
    create_initial_store(node, has_records)

    for _ in kill_at_each_step(node.path, program=MIGRATION_PROGRAM):
        assert read_stored_state(node) == expected_content[0]

    assert read_content(node) == expected_content


def test_store_does_not_replace_a_ledger_with_further_jobs(tmp_path):
    node = extract_replica(tmp_path)
    migrate_single_replica(node)
    ledger, state = open_node_ledger(node), read_stored_state(node)
    head = ledger.read_entry(select_head(ledger.read_headers().values()).id)
    state = replace(state, job_names=("default", "second"))
    ledger.write_entries([create_successor(head, encode(state))])
    restore_archived_store(node)

    with pytest.raises(ConfigurationError, match=r"lacks the job\(s\) second"):
        migrate_single_replica(node)


def train_one_version(deployment):
    [name] = deployment.cluster.nodes
    deployment.cluster.start_nodes(name)
    deployment.change_settings(max_versions=HEAD_VERSION + 1)
    deployment.start_training()
    deployment.wait_for_version(HEAD_VERSION + 1)
    deployment.stop_sites(*ALL_SITES)
    deployment.cluster.stop_nodes(name)


def test_store_that_lacks_a_version_of_the_ledger_is_not_converted(extract_federation):
    deployment = extract_federation(1, 3)
    [(name, node)] = deployment.cluster.nodes.items()
    train_one_version(deployment)
    restore_archived_store(node)
    expected_files = hash_files(node.ledger_directory)

    deployment.cluster.start_nodes(name)

    Replica(node.path).wait_for_reason(f"lacks version {HEAD_VERSION + 1}")
    deployment.cluster.stop_nodes(name)
    assert hash_files(node.ledger_directory) == expected_files
    get_sqlite_path(node).unlink()
    with deployment:
        assert read_json_output("model", "verify", deployment.path)["model_count"] == 42


def test_backup_from_before_the_return_discards_no_version(extract_federation, tmp_path):
    """Both migrations start at generation 0, and the first one has the higher offsets."""
    deployment, backup_path = extract_federation(1, 3), tmp_path / "first-upgrade"
    [(name, node)] = deployment.cluster.nodes.items()
    migrate_single_replica(node)
    for _ in range(100):
        write_records(node, {})
    deployment.cluster.start_nodes(name)
    run_command("backup", deployment.path, backup_path, "--timeout", 90)
    deployment.cluster.stop_nodes(name)
    shutil.rmtree(node.ledger_directory)
    restore_archived_store(node)
    train_one_version(deployment)
    expected_head = read_stored_state(node).head

    run_command("coordinator", "recover", node.path, "--from", backup_path, "--yes")

    assert read_stored_state(node).head == expected_head
    assert read_stored_state(node).head_manifest.version == HEAD_VERSION + 1


def test_interrupted_migration_does_not_replace_later_versions(tmp_path):
    """The previous release runs again after each kill, if its store is still in place."""
    node, rerun_count = extract_replica(tmp_path, format_version=1), 0
    copy_directory(node.data_directory, tmp_path / "original")
    later_key = get_audit_key(10**6)

    for _ in kill_at_each_step(node.path, program=MIGRATION_PROGRAM):
        if get_sqlite_path(node).exists() and (node.data_directory / "ledger.migrated").exists():
            rerun_count += 1
            execute_query(node, "INSERT INTO records VALUES (?, ?, 1)", later_key, b"later")
            migrate_single_replica(node)
            assert later_key in read_content(node)[1]
        copy_directory(tmp_path / "original", node.data_directory)

    assert rerun_count


def test_initial_store_does_not_replace_an_interrupted_migration(tmp_path):
    node = extract_replica(tmp_path)
    migrate_single_replica(node)
    expected_content = read_content(node)
    node.ledger_directory.rename(node.data_directory / "ledger.migrated")
    create_initial_store(node, has_records=True)

    migrate_single_replica(node)

    assert read_content(node) == expected_content
    assert len(list(node.data_directory.glob("before-ledger-*/store.sqlite"))) == 2
