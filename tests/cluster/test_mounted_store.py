"""Overrides while `data/consensus` is a mount point, which must keep its inode."""

import shutil
from types import SimpleNamespace

import psutil
import pytest

from secagg.cluster.data_replacement import (
    commit_replacement,
    finish_replacement,
    list_archives,
    stage_replacement,
)
from secagg.cluster.guarded_disk import GuardedDisk
from tests.support.replica_group import (
    SHORT_ABSENCE_PREAMBLE,
    assert_all_are_voters,
    create_replicas,
    start_replicas,
    wait_until_removed,
)

MOUNT_PREAMBLE = """
import psutil, types
psutil.disk_partitions = lambda all: [types.SimpleNamespace(mountpoint={path!r})]
"""
FILE_NAMES = ("anchor", "etcd/member", "guard.json")


def test_last_voter_forms_a_new_cluster_on_a_mount_point(tmp_path):
    with create_replicas(tmp_path) as replicas:
        removed, survivor, wiped = replicas
        path = GuardedDisk(survivor.directory).path.resolve()
        inode = path.stat().st_ino
        preamble = SHORT_ABSENCE_PREAMBLE + MOUNT_PREAMBLE.format(path=str(path))
        start_replicas(*replicas, preamble=preamble)
        removed.kill()
        wait_until_removed(removed, survivor, wiped)
        wiped.write_value("key", b"acknowledged")
        wiped.kill()
        wiped.wipe_disk()

        start_replicas(removed, wiped)

        assert_all_are_voters(replicas, {"key": b"acknowledged"})
        assert path.stat().st_ino == inode
        assert survivor.log_path.read_text().count("forming a new cluster") == 1


def write_files(directory, content):
    (directory / "etcd").mkdir(parents=True)
    for name in FILE_NAMES:
        (directory / name).write_text(content)
    (directory / "etcd" / content).touch()


def assert_files(directory, content):
    assert {(directory / name).read_text() for name in FILE_NAMES} == {content}
    assert {path.name for path in (directory / "etcd").iterdir()} == {"member", content}


@pytest.mark.parametrize(
    ("copy_count", "expected_content"), [(1, "old"), (2, "old"), (3, "new"), (4, "new")]
)
def test_interrupted_copy_takes_full_effect_or_none(
    tmp_path, monkeypatch, copy_count, expected_content
):
    copy_file, targets = shutil.copy2, []

    def copy_until_interrupted(source, target):
        targets.append(target)
        if len(targets) == copy_count:
            target.write_text("truncated")
            raise InterruptedError
        copy_file(source, target)

    with create_replicas(tmp_path) as replicas:
        node = replicas[0].directory
        path = GuardedDisk(node).path.resolve()
        mounts = [SimpleNamespace(mountpoint=str(path))]
        monkeypatch.setattr(psutil, "disk_partitions", lambda all: mounts)
        monkeypatch.setattr(shutil, "copy2", copy_until_interrupted)
        write_files(path, "old")
        (path / "lost+found").mkdir()
        with pytest.raises(InterruptedError), stage_replacement(node) as staged:
            write_files(staged.data_directory / path.name, "new")
            commit_replacement(node, [path.name])

        finish_replacement(node)

        assert_files(path, expected_content)
        assert (path / "lost+found").exists()
        assert len(list_archives(node)) == (expected_content == "new")
        for archive in list_archives(node):
            assert_files(archive / path.name, "old")
