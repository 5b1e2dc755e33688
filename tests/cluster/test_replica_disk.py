"""What a supervisor concludes from the files of its replica."""

import errno
import os
import shutil
import time

import pytest

from secagg.cluster.disk_evidence import DiskEvidence
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.storage.files import read_birth_time_ns
from tests.deterministic.federation import Layout, write_federation
from tests.support.corruption import corrupt_directory

TIMESTAMP_STEP_SECONDS = 0.02
"""Longer than a tick of the clock from which the kernel takes a file's times."""


@pytest.fixture
def node(tmp_path):
    return write_federation(Layout(), tmp_path)[0].node_directories[0]


@pytest.mark.parametrize("is_from_earlier_release", [False, True])
def test_change_of_owner_or_mode_is_no_copy(node, monkeypatch, is_from_earlier_release):
    if read_birth_time_ns(node.data_directory) is None:
        pytest.skip("the file system has no birth times")
    with monkeypatch.context() as patch:
        if is_from_earlier_release:  # It recorded the ctime.
            patch.setattr("secagg.cluster.disk_evidence.read_birth_time_ns", lambda path: None)
        DiskEvidence(node).adopt_files()
    time.sleep(TIMESTAMP_STEP_SECONDS)

    for path in node.data_directory.rglob("*"):
        os.chown(path, os.getuid(), os.getgid())
        path.chmod(0o750)

    assert not ReplicaDisk(node).create_summary().is_copy


def test_restored_files_are_a_copy_even_with_their_inode_numbers(node, tmp_path, monkeypatch):
    DiskEvidence(node).adopt_files()
    inode = (node.data_directory / "anchor").stat().st_ino
    shutil.copytree(node.data_directory, tmp_path / "copy")
    shutil.rmtree(node.data_directory)
    time.sleep(TIMESTAMP_STEP_SECONDS)
    shutil.copytree(tmp_path / "copy", node.data_directory)
    read_identity = DiskEvidence._read_anchor_identity
    monkeypatch.setattr(
        DiskEvidence, "_read_anchor_identity", lambda self: (inode, read_identity(self)[1])
    )

    assert ReplicaDisk(node).create_summary().is_copy


@pytest.mark.parametrize("error_number", [errno.EBADMSG, errno.EUCLEAN])
def test_corrupt_ledger_counts_as_lost_and_is_moved_aside(node, monkeypatch, error_number):
    disk = ReplicaDisk(node)
    corrupt_directory(monkeypatch, node.ledger_directory / "copies", error_number)
    disk.discard_corrupt_ledger()
    assert disk.create_summary().has_ledger

    corrupt_directory(monkeypatch, node.ledger_directory, error_number)

    assert not disk.create_summary().is_readable
    disk.discard_corrupt_ledger()
    assert not node.ledger_directory.exists()
