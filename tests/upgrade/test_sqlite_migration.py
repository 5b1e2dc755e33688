"""The migration of a single replica keeps every record, or refuses and changes nothing."""

import contextlib
import json
import shutil
import sqlite3

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.cluster.data_replacement import finish_replacement
from secagg.cluster.migration.export import DamagedStoreError, StoreCopy, merge_copies
from secagg.cluster.migration.files import get_sqlite_path, has_released_store
from secagg.cluster.migration.single_replica import migrate_single_replica
from secagg.cluster.single_replica import find_ledger_damage
from secagg.cluster.status import read_supervisor_status
from secagg.protocol.rounds.state import get_attempt_key, get_audit_key, get_version_key
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.ledger.entry import create_successor
from tests.support.commands import run_command
from tests.support.directories import copy_directory, hash_files
from tests.support.killed_programs import kill_at_each_step
from tests.support.ledger_files import read_all_records, read_head, read_stored_state, write_records
from tests.support.replica_group import wait_until
from tests.upgrade.released import BACKUP_VERSION, HEAD_VERSION, extract_archive

STATE_KEY = "secagg/state"
PAGE_BYTES = 4096
MIGRATION_PROGRAM = """
import pathlib
from secagg.cluster.migration.single_replica import migrate_single_replica
from secagg.configuration import NodeDirectory
sys.addaudithook(count_step)
migrate_single_replica(NodeDirectory(pathlib.Path(sys.argv[1])))
"""


def extract_replica(path, format_version=3):
    return extract_archive(path / "federation", 1, format_version).node_directories[0]


def execute_query(node, query, *parameters):
    with contextlib.closing(sqlite3.connect(get_sqlite_path(node))) as connection, connection:
        return connection.execute(query, parameters).fetchall()


def read_expected_content(tmp_path, format_version=3):
    """Return the state and the records, from another copy of the archive."""
    node = extract_replica(tmp_path / "expected", format_version)
    records = dict(execute_query(node, "SELECT key, value FROM records"))
    upgrade = upgrade_state(records.pop(STATE_KEY))
    return upgrade.state, records | upgrade.records


def read_content(node):
    assert not has_released_store(node) and find_ledger_damage(node) is None
    return read_stored_state(node), read_all_records(node)


def corrupt_rows(node, key, *tables):
    for table in tables:
        execute_query(node, f"UPDATE {table} SET value = zeroblob(9) WHERE key = ?", key)


@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_killed_migration_is_completed_by_the_next_start(tmp_path, format_version):
    """The stores of formats 1 and 2 have their last commits only in SQLite's log."""
    node = extract_replica(tmp_path, format_version)
    expected_content = read_expected_content(tmp_path, format_version)
    copy_directory(node.data_directory, tmp_path / "original")
    original_files = hash_files(node.data_directory)
    is_committed = []

    def assert_migrated():
        assert read_content(node) == expected_content
        [archive] = node.data_directory.glob("before-ledger-*")
        kept_files = hash_files(node.data_directory) | hash_files(archive)
        assert original_files.items() <= kept_files.items()

    for _ in kill_at_each_step(node.path, program=MIGRATION_PROGRAM):
        is_committed.append(any(node.data_directory.glob("ledger*")))
        if not is_committed[-1]:
            assert original_files.items() <= hash_files(node.data_directory).items()
        migrate_single_replica(node)
        assert_migrated()
        copy_directory(tmp_path / "original", node.data_directory)

    assert_migrated()
    assert is_committed == sorted(is_committed) and set(is_committed) == {False, True}


@pytest.mark.parametrize("table", ["records", "record_copies"])
def test_record_that_is_intact_in_one_table_is_kept(tmp_path, table):
    node = extract_replica(tmp_path)
    for key in (STATE_KEY, get_version_key(20), get_audit_key(2)):
        corrupt_rows(node, key, table)
    execute_query(node, f"UPDATE {table} SET key = 'x' WHERE key = ?", get_version_key(21))
    execute_query(node, f"DELETE FROM {table} WHERE key = ?", get_version_key(22))

    migrate_single_replica(node)

    assert read_content(node) == read_expected_content(tmp_path)


@pytest.mark.parametrize("key", [STATE_KEY, get_version_key(20), get_audit_key(2)])
def test_record_that_is_corrupt_in_both_tables_is_refused(tmp_path, key):
    node = extract_replica(tmp_path)
    corrupt_rows(node, key, "records", "record_copies")
    files = hash_files(node.path)

    with pytest.raises(DamagedStoreError, match=key):
        migrate_single_replica(node)

    assert hash_files(node.path) == files


def test_migrated_state_stays_in_the_chain_after_a_commit_of_another_job(tmp_path):
    """A backup copies only the chain, and an idle job may never commit again."""
    migrate_single_replica(node := extract_replica(tmp_path))
    head = read_head(node)

    successor = create_successor(head, b"state of the other job", job="other")

    assert successor.previous == head.id == successor.state_entry_ids["default"]


def test_corrupt_attempt_record_costs_no_other_record(tmp_path, caplog):
    node, (state, records) = extract_replica(tmp_path), read_expected_content(tmp_path)
    corrupt_rows(node, key := get_attempt_key(3), "records")
    del records[key]

    migrate_single_replica(node)

    assert read_content(node) == (state, records) and key in caplog.text


@pytest.mark.parametrize("version", [0, 20, HEAD_VERSION])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_changed_manifest_without_a_checksum_is_refused(tmp_path, version, is_deleted):
    node, key = extract_replica(tmp_path, 1), get_version_key(version)
    [(value,)] = execute_query(node, "SELECT value FROM records WHERE key = ?", key)
    if is_deleted:
        execute_query(node, "DELETE FROM records WHERE key = ?", key)
    else:
        damaged_value = value.replace(b"error_bound", b"error_boune") + b"\0"
        execute_query(node, "UPDATE records SET value = ? WHERE key = ?", damaged_value, key)

    with pytest.raises(DamagedStoreError):
        migrate_single_replica(node)


def test_no_zeroed_page_costs_more_than_attempt_records(tmp_path):
    def omit_attempts(records):
        return {key: value for key, value in records.items() if "/attempts/" not in key}

    node, (state, records) = extract_replica(tmp_path), read_expected_content(tmp_path)
    shutil.rmtree(node.blob_directory)
    content = get_sqlite_path(node).read_bytes()

    for offset in range(0, len(content), PAGE_BYTES):
        shutil.rmtree(node.data_directory)
        node.data_directory.mkdir()
        damaged = content[:offset] + bytes(PAGE_BYTES) + content[offset + PAGE_BYTES :]
        get_sqlite_path(node).write_bytes(damaged)
        if offset == 0:
            with pytest.raises(DamagedStoreError, match="sqlite3 cannot open"):
                migrate_single_replica(node)
        else:
            migrate_single_replica(node)
            assert read_stored_state(node) == state
            assert omit_attempts(read_all_records(node)) == omit_attempts(records)


def test_replica_with_a_damaged_store_waits_until_a_restore(extract_federation):
    deployment = extract_federation(1, 3)
    [(name, node)] = deployment.cluster.nodes.items()
    corrupt_rows(node, get_version_key(20), "records", "record_copies")
    expected_content = get_sqlite_path(node).read_bytes()

    with deployment:
        wait_until(
            lambda: (status := read_supervisor_status(node)) and "are corrupt" in status.reason,
            "the replica names the record",
        )
        deployment.cluster.stop_nodes(name)
        output = run_command(
            "restore", deployment.path / "backup", node.path, "--yes", "--accept-disclosure"
        ).stdout

    assert "has a store of the previous release" in output
    assert read_content(node)[0].head_manifest.version == BACKUP_VERSION
    [path] = node.data_directory.glob("before-ledger-*/store.sqlite")
    assert path.read_bytes() == expected_content


@pytest.mark.parametrize("has_versions", [False, True])
def test_only_a_replica_that_never_ran_starts_from_its_genesis(tmp_path, has_versions):
    node = extract_replica(tmp_path)
    for path in node.data_directory.glob("store.sqlite*"):
        path.unlink()
    for path in node.blob_directory.glob("[1-9]*") if not has_versions else ():
        shutil.rmtree(path)

    migrate_single_replica(node)

    if has_versions:
        assert "holds no complete ledger" in find_ledger_damage(node)
    else:
        assert read_content(node)[0].head_manifest.version == 0


def test_second_upgrade_after_a_return_to_the_previous_release_replaces_the_ledger(tmp_path):
    node = extract_replica(tmp_path)
    migrate_single_replica(node)
    write_records(node, {"secagg/later": b"value"})
    [archive] = node.data_directory.glob("before-ledger-*")
    for path in archive.iterdir():
        path.rename(node.data_directory / path.name)

    migrate_single_replica(node)

    assert read_content(node) == read_expected_content(tmp_path)
    assert list(node.data_directory.glob("before-ledger-*/ledger/released"))


def test_interrupted_restore_of_the_previous_release_is_finished(tmp_path):
    node = extract_replica(tmp_path)
    (staged_path := node.data_directory / "replacement/data").mkdir(parents=True)
    get_sqlite_path(node).rename(staged_path / "store.sqlite")
    get_sqlite_path(node).write_bytes(b"replaced")
    plan = {"archive_name": "replaced-1", "replaced_names": ["store.sqlite", "staging"]}
    (staged_path.parent / "plan.json").write_text(json.dumps(plan))

    finish_replacement(node)
    migrate_single_replica(node)

    assert read_content(node) == read_expected_content(tmp_path)
    assert list(hash_files(node.data_directory / "replaced-1")) == ["store.sqlite"]


@settings(derandomize=True, max_examples=200, deadline=None)
@given(st.lists(st.lists(st.booleans(), min_size=4, max_size=4), min_size=1, max_size=3))
def test_merge_returns_every_record_or_refuses(intact_flags):
    copies = [
        StoreCopy(
            {str(index): (1, b"value") for index, is_intact in enumerate(flags) if is_intact},
            {str(index) for index, is_intact in enumerate(flags) if not is_intact},
        )
        for flags in intact_flags
    ]

    if all(map(any, zip(*intact_flags, strict=True))):
        assert merge_copies(copies) == dict.fromkeys("0123", b"value")
    else:
        with pytest.raises(DamagedStoreError):
            merge_copies(copies)
