"""`recover` keeps every version of a single replica whose state record is damaged."""

import asyncio
import contextlib
import sqlite3

import pytest
from msgspec.structs import replace

from secagg.administration.authority import lock_authority
from secagg.administration.restore import recover_from_disk, restore_backup
from secagg.cluster.sqlite_scrub import repair_damaged_store
from secagg.errors import ConfigurationError
from secagg.identity.revocations import load_revocations
from secagg.protocol.credentials import Revocation, sign_revocation
from secagg.protocol.operations import AuditRecord
from secagg.protocol.rounds.state import (
    STATE_KEY,
    get_attempt_key,
    get_audit_key,
    get_revealed_set_key,
    get_version_key,
)
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import encode
from secagg.storage.blobs import BlobStore
from secagg.storage.sqlite_repair import is_database_damaged
from secagg.storage.sqlite_store import open_database
from secagg.storage.store import ChecksumError
from tests.administration.test_interruptions import read_stored_state, write_record
from tests.support.commands import run_command
from tests.upgrade.released import HEAD_VERSION, extract_archive, read_backup_manifests

CORRUPT_STATE = "UPDATE records SET value = zeroblob(9) WHERE key = ?"
DELETE_STATE = "DELETE FROM records WHERE key = ?"


def execute_query(node, query):
    with contextlib.closing(sqlite3.connect(node.sqlite_path)) as connection, connection:
        return connection.execute(query, (STATE_KEY,)).fetchall()


def damage_state_and_copy(node, query=CORRUPT_STATE):
    with contextlib.closing(open_database(node.sqlite_path)) as connection:
        for table in ("records", "record_copies"):
            connection.execute(query.replace("records", table), (STATE_KEY,))


def write_settings_command(node, sequence_number, **values):
    command = AuditRecord(
        sequence_number=sequence_number,
        time=0.0,
        operator="operator",
        key_fingerprint="",
        command="ChangeSettings",
        values=values,
    )
    write_record(node, get_audit_key(sequence_number), encode(command))


def test_rebuilt_state_omits_the_settings_that_a_restore_discarded(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    write_settings_command(node, 10**6, round_seconds=123.0)
    asyncio.run(restore_backup(tmp_path / "backup", node))
    restored = read_stored_state(node)
    write_settings_command(node, restored.sequence_number + 1, max_versions=77)
    damage_state_and_copy(node)

    asyncio.run(recover_from_disk(node))

    assert read_stored_state(node).settings == replace(restored.settings, max_versions=77)


@pytest.mark.parametrize("query", [CORRUPT_STATE, DELETE_STATE], ids=["corrupt", "missing"])
def test_recover_rebuilds_the_state_record(tmp_path, query):
    federation = extract_archive(tmp_path, 1)
    [node] = federation.node_directories
    original = read_stored_state(node)
    write_settings_command(node, 2**60, round_seconds=123.0)
    BlobStore(node.blob_directory).write_blob(10**11, b"of the open attempt")
    with lock_authority(federation) as authority:
        revoked_key = Revocation("operator", "former", bytes(32))
        revocation = sign_revocation(authority.signing_key, revoked_key)
    asyncio.run(load_revocations(node).add_entries([revocation]))
    damage_state_and_copy(node, query)

    result = run_command("coordinator", "recover", node.path, "--yes")

    state = read_stored_state(node)
    assert "was rebuilt" in result.stdout + result.stderr
    assert state.head == original.head and state.head_manifest.version == HEAD_VERSION
    assert (state.roster, state.signed_policy) == (original.roster, original.signed_policy)
    assert (state.settings.round_seconds, state.settings.paused) == (123.0, True)
    assert state.attempt_count > 10**11 and state.sequence_number > 2**60
    assert state.needs_known_sums and revocation in state.signed_revocations


def test_recover_reads_a_state_record_that_the_index_hides(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    write_record(node, STATE_KEY, encode(replace(read_stored_state(node), abort_count=7)))
    original = node.sqlite_path.read_bytes()
    key = STATE_KEY.encode()
    [(value,)] = execute_query(node, "SELECT value FROM records WHERE key = ?")
    damaged = original.replace(key, b"secagg/stbte")
    node.sqlite_path.write_bytes(damaged.replace(b"secagg/stbte" + value[:8], key + value[:8]))
    assert not execute_query(node, "SELECT value FROM records WHERE key = ?")

    assert not asyncio.run(recover_from_disk(node)).is_state_rebuilt
    assert read_stored_state(node).abort_count == 7


def read_row_ids(node):
    with contextlib.closing(sqlite3.connect(node.sqlite_path)) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return dict(connection.execute("SELECT key, rowid FROM records NOT INDEXED"))


def set_row_id(node, key, row_id):
    with contextlib.closing(sqlite3.connect(node.sqlite_path)) as connection, connection:
        connection.execute("UPDATE records SET rowid = ? WHERE key = ?", (row_id, key))


def replace_bytes(node, original, damaged):
    content = node.sqlite_path.read_bytes()
    assert original in content
    node.sqlite_path.write_bytes(content.replace(original, damaged))


@pytest.mark.parametrize("damaged_row_id", [0x7001, 0x7002], ids=["of_a_version", "unused"])
def test_wrong_row_id_in_the_index_costs_no_record(tmp_path, damaged_row_id):
    [node] = extract_archive(tmp_path, 1).node_directories
    read_stored_state(node)
    set_row_id(node, STATE_KEY, 0x7000)
    set_row_id(node, get_version_key(HEAD_VERSION), 0x7001)
    with contextlib.closing(open_database(node.sqlite_path)) as connection:
        connection.execute(CORRUPT_STATE.replace("records", "record_copies"), (STATE_KEY,))
    expected_keys, key = read_row_ids(node).keys(), STATE_KEY.encode()
    replace_bytes(node, key + b"\x70\x00", key + damaged_row_id.to_bytes(2))

    assert not asyncio.run(recover_from_disk(node)).is_state_rebuilt

    assert read_row_ids(node).keys() == expected_keys


@pytest.mark.parametrize("key", [get_audit_key(10**6), get_attempt_key(10**6)])
def test_corrupt_log_record_does_not_prevent_the_rebuild(tmp_path, key):
    [node] = extract_archive(tmp_path, 1).node_directories
    write_record(node, key, b"original value")
    damage_state_and_copy(node)
    replace_bytes(node, b"original value", b"original valud")

    assert asyncio.run(recover_from_disk(node)).head.manifest.version == HEAD_VERSION


def test_repair_does_not_hide_a_corrupt_newest_version(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    write_record(node, key := get_version_key(HEAD_VERSION), b"original value")
    damage_state_and_copy(node)
    set_row_id(node, STATE_KEY, 0x7000)
    replace_bytes(node, b"state\x70\x00", b"state\x70\x02")
    replace_bytes(node, b"original value", b"original valud")

    with pytest.raises(ChecksumError, match=key):
        asyncio.run(recover_from_disk(node))


def corrupt_record(node, key):
    with contextlib.closing(open_database(node.sqlite_path)) as connection:
        connection.execute(CORRUPT_STATE, (key,))


def corrupt_copy(node, key):
    with contextlib.closing(open_database(node.sqlite_path)) as connection:
        connection.execute("UPDATE record_copies SET value = zeroblob(8) WHERE key = ?", (key,))


def corrupt_record_and_copy(node, key):
    corrupt_record(node, key)
    corrupt_copy(node, key)


def test_recover_rewrites_the_newest_version_from_the_state(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    corrupt_record_and_copy(node, get_version_key(HEAD_VERSION))

    head = asyncio.run(recover_from_disk(node)).head

    assert head.manifest.version == HEAD_VERSION
    damage_state_and_copy(node)
    assert asyncio.run(recover_from_disk(node)).head == head


def test_recover_keeps_the_versions_before_a_corrupt_one(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    corrupt_record_and_copy(node, get_version_key(20))

    with pytest.raises(ConfigurationError, match="pass --version 19"):
        asyncio.run(recover_from_disk(node))

    assert asyncio.run(recover_from_disk(node, 19)).head.manifest.version == 19
    assert max(read_row_ids(node)) == get_version_key(19)


def test_recover_keeps_the_versions_after_a_corrupt_one(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    corrupt_record(node, get_version_key(20))

    assert asyncio.run(recover_from_disk(node)).head.manifest.version == HEAD_VERSION


def read_chain_records(node):
    query = "SELECT key, value FROM records WHERE key GLOB '*/versions/*' OR key GLOB '*/rosters/*'"
    with contextlib.closing(sqlite3.connect(node.sqlite_path)) as connection:
        return dict(connection.execute(query))


def test_scrub_repairs_each_copy_from_the_other(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    expected_records = read_chain_records(node)

    for corrupt_row in (corrupt_copy, corrupt_record):
        for key in expected_records:
            corrupt_row(node, key)
        repair_damaged_store(node)

    assert read_chain_records(node) == expected_records


def test_scrub_does_not_repeat_an_impossible_repair(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    corrupt_record_and_copy(node, get_version_key(20))

    repair_damaged_store(node)

    assert not is_database_damaged(node.sqlite_path)


def test_scrub_restores_no_discarded_version(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    asyncio.run(recover_from_disk(node, 19))
    expected_records = read_chain_records(node)
    corrupt_record(node, get_version_key(5))

    repair_damaged_store(node)

    assert read_chain_records(node) == expected_records


def test_no_zeroed_page_after_the_schema_costs_a_version(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    open_database(node.sqlite_path).close()
    expected_records, content = read_chain_records(node), node.sqlite_path.read_bytes()

    for offset in range(4096, len(content), 4096):
        node.sqlite_path.write_bytes(content[:offset] + bytes(4096) + content[offset + 4096 :])
        assert asyncio.run(recover_from_disk(node)).head.manifest.version == HEAD_VERSION
        assert read_chain_records(node) == expected_records


@pytest.mark.parametrize(
    ("marker", "offset"),
    [
        *((b"SQLite format", offset) for offset in (0, 16, 18, 20, 47, 60, 63, 100)),
        (b"sqlite_autoindex_records_1", 8),
        (b"CREATE TABLE records", 1),
        (b"value BLOB NOT NULL", 0),
        (b"store (revision", 8),
    ],
)
def test_flipped_bit_in_the_schema_page_costs_no_record(tmp_path, marker, offset):
    [node] = extract_archive(tmp_path, 1).node_directories
    open_database(node.sqlite_path).close()
    expected_keys, content = read_row_ids(node).keys(), bytearray(node.sqlite_path.read_bytes())
    content[content.index(marker) + offset] ^= 1
    node.sqlite_path.write_bytes(content)

    report = asyncio.run(recover_from_disk(node))

    assert report.head.manifest.version == HEAD_VERSION and not report.is_state_rebuilt
    assert read_row_ids(node).keys() == expected_keys


def test_only_recover_rebuilds_a_store_from_the_copies_alone(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    open_database(node.sqlite_path).close()
    expected_records, content = read_chain_records(node), node.sqlite_path.read_bytes()
    node.sqlite_path.write_bytes(content[:4096] + bytes(8192) + content[12288:])

    repair_damaged_store(node)
    assert is_database_damaged(node.sqlite_path)

    assert asyncio.run(recover_from_disk(node)).head.manifest.version == HEAD_VERSION
    assert read_chain_records(node) == expected_records


@pytest.mark.parametrize("is_state_copy_corrupt", [False, True])
def test_rebuild_from_the_copies_keeps_the_settings(tmp_path, is_state_copy_corrupt):
    [node] = extract_archive(tmp_path, 1).node_directories
    write_settings_command(node, 10**6, round_seconds=123.0)
    state = read_stored_state(node)  # A command changes the state in the same transaction.
    settings = replace(state.settings, round_seconds=123.0)
    write_record(node, STATE_KEY, encode(replace(state, settings=settings)))
    if is_state_copy_corrupt:
        corrupt_copy(node, STATE_KEY)
    content = node.sqlite_path.read_bytes()
    node.sqlite_path.write_bytes(content[:4096] + bytes(8192) + content[12288:])

    asyncio.run(recover_from_disk(node))

    assert read_stored_state(node).settings.round_seconds == 123.0


def write_pending_base(federation):
    """Return the new state. No other record has its `signed_base`."""
    [node] = federation.node_directories
    state, model = read_stored_state(node), BlobStore(node.blob_directory).write_blob(0, b"model")
    with lock_authority(federation) as authority:
        signed_base = sign_base(authority.signing_key, state.head_digest, model, None)
    write_record(node, STATE_KEY, encode(state := replace(state, signed_base=signed_base)))
    return state


def test_rebuild_from_the_copies_keeps_the_pending_base_and_the_command_log(tmp_path):
    [node] = (federation := extract_archive(tmp_path, 1)).node_directories
    expected_state = write_pending_base(federation)
    corrupt_copy(node, get_version_key(HEAD_VERSION))
    write_settings_command(node, 10**6, round_seconds=123.0)
    content = node.sqlite_path.read_bytes()
    node.sqlite_path.write_bytes(content[:4096] + bytes(8192) + content[12288:])

    asyncio.run(recover_from_disk(node))

    assert read_stored_state(node).signed_base == expected_state.signed_base
    assert get_audit_key(10**6) in read_row_ids(node)


@pytest.mark.parametrize("query", [CORRUPT_STATE, DELETE_STATE], ids=["corrupt", "missing"])
def test_scrub_repairs_the_state_from_its_copy(tmp_path, query):
    [node] = (federation := extract_archive(tmp_path, 1)).node_directories
    expected_value = encode(write_pending_base(federation))
    execute_query(node, query)

    repair_damaged_store(node)

    assert execute_query(node, "SELECT value FROM records WHERE key = ?") == [(expected_value,)]


def test_rebuild_from_the_copies_does_not_hide_a_corrupt_newest_version(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    corrupt_copy(node, key := get_version_key(HEAD_VERSION))
    corrupt_copy(node, STATE_KEY)  # It contains the same manifest.
    content = node.sqlite_path.read_bytes()
    node.sqlite_path.write_bytes(content[:4096] + bytes(8192) + content[12288:])

    with pytest.raises(ChecksumError, match=key):
        asyncio.run(recover_from_disk(node))


def test_recover_corrects_a_bit_that_flipped_before_the_upgrade(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    expected_records = read_chain_records(node)
    value = expected_records[get_version_key(20)]
    replace_bytes(node, value, bytes([value[0] ^ 0x40]) + value[1:])

    assert asyncio.run(recover_from_disk(node)).head.manifest.version == HEAD_VERSION

    assert read_chain_records(node) == expected_records


def test_return_to_an_earlier_version_leaves_a_corrupt_sum_record_to_the_leader(tmp_path):
    [node] = (federation := extract_archive(tmp_path, 1)).node_directories
    key = get_revealed_set_key(read_backup_manifests(federation)[19].model.digest, 1)
    write_record(node, key, b"value")
    corrupt_record_and_copy(node, key)

    assert asyncio.run(recover_from_disk(node, 19)).head.manifest.version == 19

    assert read_stored_state(node).needs_known_sums and key in read_row_ids(node)
