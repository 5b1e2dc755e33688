"""Operator commands on directories that are damaged, outdated or incomplete."""

import asyncio
import shutil

from msgspec.structs import replace

from secagg.administration.authority.operators import create_operator
from secagg.administration.backups.directory import Backup
from secagg.administration.backups.history import create_aggregator_records
from secagg.administration.recovery.recover import recover_from_disk
from secagg.cluster.receipts import HeadReceipts
from tests.support.commands import run_command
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


def test_restore_keeps_an_aggregator_without_a_synchronized_certificate(tmp_path):
    extract_archive(tmp_path, 1)
    index = replace(Backup(tmp_path / "backup").read_index(), aggregator_names=("aggregator-9",))

    assert create_aggregator_records(index, None)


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
