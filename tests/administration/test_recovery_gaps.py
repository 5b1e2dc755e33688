"""Operator commands on directories that are damaged, outdated or incomplete."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from secagg.administration.backup import Backup
from secagg.administration.operators import create_operator
from secagg.administration.restore import _create_aggregator_records, recover_from_disk
from secagg.cluster.etcd_database import get_database_path
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.override import StoreSummary, check_override
from secagg.cluster.receipts import HeadReceipts
from secagg.errors import ConfigurationError
from secagg.protocol.rounds.state import get_version_key
from tests.cluster.test_etcd_wal import flush_database
from tests.support.commands import run_command
from tests.support.replica_group import create_replicas, kill_replicas, start_replicas, wait_until
from tests.upgrade.released import extract_archive


def test_operator_is_added_although_the_first_one_has_an_invalid_config(tmp_path):
    federation = extract_archive(tmp_path, 1)
    expected_endpoints = create_operator(federation, "first").config.endpoints
    federation.operator_directory.config_path.write_text("")

    assert create_operator(federation, "second").config.endpoints == expected_endpoints


def test_successor_with_earlier_data_waits_for_recover(tmp_path):
    federation = extract_archive(tmp_path, 1)
    [node] = federation.node_directories
    name, data_path = node.config.name, node.data_directory.rename(tmp_path / "earlier")
    shutil.rmtree(node.path)
    run_command("coordinator", "replace", federation.path, name, "--offline")
    data_path.rename(node.data_directory)

    assert asyncio.run(HeadReceipts(node).find_rollback())
    asyncio.run(recover_from_disk(node))
    assert not asyncio.run(HeadReceipts(node).find_rollback())


def test_restored_successor_serves_despite_a_flipped_bit_in_its_tag(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    node.successor_marker_path.touch()
    asyncio.run(recover_from_disk(node))
    path = node.data_directory / "store.sqlite.successor"
    content = bytearray(path.read_bytes())
    content[0] ^= 1
    path.write_bytes(content)

    assert not asyncio.run(HeadReceipts(node).find_rollback())


def test_recover_refuses_beside_a_later_database_without_a_log(tmp_path):
    with create_replicas(tmp_path) as replicas:
        newer, older, _ = replicas
        start_replicas(*replicas)
        older.write_value(get_version_key(0), b"0")
        older.kill()
        newer.write_value(get_version_key(1), b"1")
        wait_until(lambda: newer.read_guard_state().version_count == 2, "the version is counted")
        flush_database(newer)
        kill_replicas(newer, replicas[2])
        next(GuardedDisk(newer.directory).etcd_directory.glob("member/wal/*.wal")).unlink()
        newer.start()
        newer.wait_for_supervisor()
        newer.wait_for_reason("unreachable")

        with pytest.raises(ConfigurationError):
            asyncio.run(check_override(older.directory, None, StoreSummary(0, False)))


def test_override_survives_a_zeroed_sector_of_the_database(tmp_path):
    with create_replicas(tmp_path) as replicas:
        chosen = replicas[0]
        start_replicas(*replicas)
        chosen.write_value("key", b"acknowledged")
        flush_database(chosen)
        kill_replicas(*replicas)
        path = get_database_path(GuardedDisk(chosen.directory).etcd_directory)
        content = bytearray(path.read_bytes())
        for offset in range(0, len(content), 4096):
            if b"acknowledged" in content[offset : offset + 4096]:
                content[offset : offset + 512] = bytes(512)
        path.write_bytes(content)

        chosen.override_cluster()

        start_replicas(*replicas)
        assert chosen.read_value("key") == b"acknowledged"


def test_restore_keeps_an_aggregator_without_a_synchronized_certificate(tmp_path):
    extract_archive(tmp_path, 1)
    index = replace(Backup(tmp_path / "backup").read_index(), aggregator_names=("aggregator-9",))

    assert _create_aggregator_records(index, None)


def test_unreadable_successor_tag_does_not_skip_the_receipt_check(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    node.successor_marker_path.touch()
    head_version = asyncio.run(recover_from_disk(node)).head.manifest.version
    (path := node.data_directory / "store.sqlite.successor").unlink()
    path.mkdir()
    receipts = HeadReceipts(node)
    assert not asyncio.run(receipts.find_rollback())

    receipts.store_receipt(receipts.create_receipt(head_version + 1), head_version)

    assert "a site has shown" in (asyncio.run(HeadReceipts(node).find_rollback()) or "")
