"""What a supervisor concludes from the files of its replica."""

import errno
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from secagg.cluster.copied_entries import record_copied_entries, undo_uncommitted_copy
from secagg.cluster.disk_evidence import DiskEvidence
from secagg.cluster.rebuild_rules import LedgerSummary
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.storage.files import read_birth_time_ns, sync_directory
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import Entry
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


@pytest.mark.parametrize(
    ("histories", "is_rolled_back"),
    [
        ([()], True),
        ([(), (b"a",)], True),
        ([], False),
        ([(b"a",), (b"a", b"b")], False),
        ([(b"a",), (b"a", b"b", b"c")], False),
        ([(b"a",), (b"a", b"c")], False),
        ([(b"c",)], False),
    ],
)
def test_mark_reveals_only_a_disk_from_before_its_recovery(node, histories, is_rolled_back):
    """The recovery `c` stands for a later `recover`, `restore` or downgrade."""
    evidence = DiskEvidence(node)
    entry_id = Entry(generation=5, offset=3).id
    evidence.record_acknowledgements((b"a", b"b"), {node.config.name: entry_id})
    headers = tuple(Entry(generation=1, offset=2, recovery_ids=ids).header for ids in histories)

    assert evidence.add_findings(LedgerSummary(headers=headers), None).is_copy == is_rolled_back


RESTORE_COMMANDS = [
    "cp -a backup/. $DATA",
    "cp -r backup/. $DATA",
    "rm -r $DATA/ledger && cp -a backup/. $DATA",
    "rsync -a --ignore-times --inplace backup/ $DATA",
    "rsync -a --ignore-times --inplace --delete backup/ $DATA",
    "rsync -a --modify-window=-1 backup/ $DATA",
    "rsync -a --modify-window=-1 --inplace --delete backup/ $DATA",
    "tar -cC backup . | tar -xC $DATA",
    "tar -cC backup --format=posix . | tar -xC $DATA --overwrite",
]


@pytest.mark.parametrize("command", RESTORE_COMMANDS)
@pytest.mark.parametrize("event", ["start", "acknowledgement", "release"])
def test_restore_in_place_is_a_copy_until_the_replica_has_caught_up(node, tmp_path, command, event):
    if command.startswith("rsync") and not shutil.which("rsync"):
        pytest.skip("rsync is not installed")
    if "--modify-window" in command and read_birth_time_ns(node.data_directory) is None:
        pytest.skip("the file system has no birth times")
    evidence, ledger = DiskEvidence(node), open_node_ledger(node)
    entry_id = ledger.read_released()
    evidence.adopt_files()
    subprocess.run(["cp", "-a", node.data_directory, tmp_path / "backup"], check=True)
    time.sleep(TIMESTAMP_STEP_SECONDS)
    {
        "start": evidence.adopt_files,
        "acknowledgement": lambda: evidence.record_acknowledgements((), {"a": entry_id}),
        "release": lambda: ledger.write_released(entry_id),
    }[event]()
    assert not ReplicaDisk(node).create_summary().is_copy
    time.sleep(TIMESTAMP_STEP_SECONDS)

    environment = os.environ | {"DATA": str(node.data_directory)}
    subprocess.run(command, shell=True, check=True, cwd=tmp_path, env=environment)

    assert ReplicaDisk(node).create_summary().is_copy
    evidence.record_acknowledgements((), {"b": entry_id})
    assert ReplicaDisk(node).create_summary().is_copy
    evidence.adopt_files()
    assert not ReplicaDisk(node).create_summary().is_copy
    time.sleep(TIMESTAMP_STEP_SECONDS)
    subprocess.run(["chmod", "-R", "g+r", node.data_directory], check=True)
    has_birth_times = read_birth_time_ns(node.data_directory) is not None
    assert ReplicaDisk(node).create_summary().is_copy != has_birth_times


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


@pytest.mark.parametrize("failing_call", ["unlink", "fsync"])
def test_undo_of_a_copy_keeps_its_record_after_an_io_error(node, monkeypatch, failing_call):
    ledger = open_node_ledger(node)
    record_copied_entries(node, ledger.list_ids())
    target, function = {
        "unlink": ("pathlib.Path.unlink", os.unlink),
        "fsync": ("secagg.storage.files.sync_directory", sync_directory),
    }[failing_call]

    def fail_in_copies(path, **options):
        if ledger.path / "copies" in (path, path.parent):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        function(path)

    with monkeypatch.context() as patch:
        patch.setattr(target, fail_in_copies)
        with pytest.raises(OSError, match="Errno 5"):
            undo_uncommitted_copy(node)

    assert (node.data_directory / "copied-entries").exists()
    undo_uncommitted_copy(node)
    assert ledger.list_ids() == []


def test_later_mark_does_not_replace_the_stored_evidence_against_peers(node):
    evidence, entry_id = DiskEvidence(node), Entry(generation=5, offset=3).id
    evidence.record_acknowledgements((b"a",), {node.config.name: entry_id, "peer": entry_id})
    earlier_record = (path := node.data_directory / "disk-evidence").read_bytes()
    evidence.record_acknowledgements((b"a", b"b"), {node.config.name: entry_id})
    path.write_bytes(earlier_record)

    summary = DiskEvidence(node).add_findings(LedgerSummary(), None)

    assert "peer" in dict(summary.acknowledgements.entry_ids)
    assert summary.later_mark.recovery_ids == (b"a", b"b")


def test_summaries_that_waited_for_one_read_share_the_next(node, monkeypatch):
    """HANG-150. The running read may have missed their entry, so they cannot share that one."""
    disk, entry = ReplicaDisk(node), Entry(generation=1, offset=1, state=b"state")
    lock, arrivals, resumed = threading.Lock(), threading.Semaphore(0), threading.Event()
    has_started, read_headers, read_calls = threading.Event(), disk._update_headers, []

    class ObservedLock:
        def __enter__(self):
            arrivals.release()
            lock.acquire()

        def __exit__(self, *error):
            lock.release()

    def read_and_wait(known_headers):
        read_calls.append(read_headers(known_headers))
        has_started.set()
        assert resumed.wait(60)

    monkeypatch.setattr(disk, "_lock", ObservedLock())
    monkeypatch.setattr(disk, "_update_headers", read_and_wait)
    with ThreadPoolExecutor(4) as executor:
        first = executor.submit(disk.create_summary)
        assert has_started.wait(60)
        disk.ledger.write_entries([entry])
        waiting = [executor.submit(disk.create_summary) for _ in range(3)]
        assert all(arrivals.acquire(timeout=60) for _ in range(4))
        resumed.set()

    assert entry.header not in first.result().headers
    assert all(entry.header in future.result().headers for future in waiting)
    assert (len(read_calls), disk.entry_count) == (2, len(disk.ledger.list_ids()))
