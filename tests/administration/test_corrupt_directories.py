"""`recover` and `restore` on a disk whose file system reports a directory as corrupt."""

import asyncio
import errno
import os
import signal
from pathlib import Path

import pytest

from secagg.administration.backups.directory import Backup
from secagg.administration.recovery.recover import recover_from_disk
from secagg.errors import ConfigurationError
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob
from tests.administration.test_backup_update import MockClient, run_backup
from tests.administration.test_ledger_damage import run_recover, run_restore
from tests.deterministic.supervised.test_restarts import fail_lookups
from tests.support.directories import hash_files
from tests.support.ledger_files import read_stored_state


@pytest.fixture
def client(tmp_path):
    return MockClient(tmp_path)


@pytest.fixture
def backup(client, tmp_path):
    run_backup(client, backup := Backup(tmp_path / "ledger-backup"))
    return backup


@pytest.mark.parametrize("name", ["ledger", "blobs", "blobs/0"])
@pytest.mark.parametrize("command", ["recover", "restore"])
def test_command_replaces_a_corrupt_directory(client, backup, monkeypatch, command, name):
    node, head = client.node, client.items[-1]
    fail_lookups(monkeypatch, path := node.data_directory / name)

    if command == "recover":
        findings = run_recover(node, None, [backup.path])
    else:
        findings = run_restore(backup, node).later_data or ""

    assert ("e2fsck" in findings) == (name == "ledger" or command == "recover")
    assert read_stored_state(node).head == head.data
    assert read_intact_blob(BlobStore(node.blob_directory), head.manifest.model)
    assert len(list(path.parent.glob(f"corrupt-{path.name}-*"))) == 1


def test_corrupt_ledger_stays_until_the_operator_confirms(client, backup, monkeypatch):
    def refuse_findings(findings):
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        fail_lookups(patch, client.node.ledger_directory)
        asyncio.run(recover_from_disk(client.node, None, [backup.path], refuse_findings))

    assert read_stored_state(client.node).head == client.items[-1].data


@pytest.mark.parametrize("name", ["blobs", "blobs/0"])
@pytest.mark.parametrize("has_backup", [False, True])
def test_corrupt_blobs_stay_until_the_operator_confirms(
    client, backup, monkeypatch, name, has_backup
):
    path = client.node.data_directory / name
    expected_inode, expected_hashes = path.stat().st_ino, hash_files(path)

    def refuse_findings(findings):
        assert path.stat().st_ino == expected_inode  # The command may be killed at its prompt.
        raise ConfigurationError(" ".join(findings.losses))

    with monkeypatch.context() as patch, pytest.raises(ConfigurationError, match="e2fsck"):
        fail_lookups(patch, path)
        sources = [backup.path] * has_backup
        asyncio.run(recover_from_disk(client.node, None, sources, refuse_findings))

    assert path.stat().st_ino == expected_inode and hash_files(path) == expected_hashes
    assert not list(path.parent.glob("corrupt-*"))


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGTERM])
def test_signal_during_the_checks_returns_the_corrupt_blobs(client, monkeypatch, signal_number):
    path = client.node.blob_directory
    expected_inode = path.stat().st_ino

    async def receive_signal(*arguments):
        assert path.stat().st_ino != expected_inode
        assert callable(signal.getsignal(signal_number))
        signal.raise_signal(signal_number)

    previous_handler = signal.signal(signal_number, signal.SIG_DFL)
    try:
        with monkeypatch.context() as patch, pytest.raises(SystemExit):
            fail_lookups(patch, path)
            patch.setattr(
                "secagg.administration.recovery.recover.copy_offered_files", receive_signal
            )
            asyncio.run(recover_from_disk(client.node))
    finally:
        signal.signal(signal_number, previous_handler)

    assert path.stat().st_ino == expected_inode


def test_recover_keeps_the_blobs_of_a_directory_that_only_fails_to_list(client, monkeypatch):
    scandir, inode = os.scandir, client.node.blob_directory.stat().st_ino

    def scan_intact_directory(path):
        if isinstance(path, str | Path) and os.stat(path).st_ino == inode:
            raise OSError(errno.EBADMSG, os.strerror(errno.EBADMSG))
        return scandir(path)

    monkeypatch.setattr(os, "scandir", scan_intact_directory)

    report = asyncio.run(recover_from_disk(client.node))

    assert client.node.blob_directory.stat().st_ino != inode
    assert report.head.data == client.items[-1].data and not report.incomplete_versions
