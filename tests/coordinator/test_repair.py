"""Repair and scrub on real files, with a mock catalog and one mock peer."""

import asyncio
import errno
import gc
import io
import os
import shutil
import tracemalloc
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.administration.control.remaining_copies import list_unconfirmed_files
from secagg.concurrency import run_until_first_returns, wait_until_cancelled
from secagg.coordinator.core import repair, scrub
from secagg.coordinator.core.compaction import ModelCompactor
from secagg.coordinator.worker.main import list_blob_routes
from secagg.errors import UnavailableError
from secagg.protocol.manifest import Manifest
from secagg.protocol.storage_status import RepairStatus
from secagg.protocol.wire import decode, encode
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob
from secagg.transport.errors import RequestError
from tests.coordinator.test_compaction_rules import create_services
from tests.support.corruption import flip_bit
from tests.support.polling import wait_until
from tests.upgrade.released import extract_archive, read_backup_manifests


class Replica:
    """Has versions 0 to 3, two rosters, renewals and a pending base, as does its peer."""

    def __init__(self, path):
        self.manifests = read_backup_manifests(extract_archive(path, 1))[:4]
        self.store, self.peer_store = BlobStore(path / "backup/blobs"), BlobStore(path / "peer")
        self.services = create_services(self.store, self.manifests)
        self.state_blobs = [self.store.write_blob(0, bytes([index]) * 9) for index in range(4)]
        state = self.services.follower.state
        _, state.roster, state.renewals, base = self.state_blobs
        state.signed_base, state.attempt = SimpleNamespace(model=base, frozen=None), None
        state.open_tasks, self.services.is_read_only = (), False
        state.base_manifest, self.services.follower.view = state.signed_base, None
        self.services.catalog.list_rosters = mock.AsyncMock(return_value=self.state_blobs[:2])
        self.services.blobs._fetch = self._fetch_blob
        self.services.blobs.fetch_batch = mock.AsyncMock(side_effect=lambda blobs: blobs)
        self.stalled_blobs, self.requested_blobs = set(), set()
        shutil.copytree(self.store.directory, self.peer_store.directory)

    async def _fetch_blob(self, node, blob, has_response, is_urgent):
        self.requested_blobs.add(blob)
        await wait_until(lambda: blob not in self.stalled_blobs)
        if (data := read_intact_blob(self.peer_store, blob)) is None:
            raise UnavailableError("the peer lacks the blob")
        self.store.write_known_blob(blob, data)

    def get_path(self, blob):
        return self.store.get_path(blob.attempt, blob.digest)

    async def list_unconfirmed_files(self):
        """Return what `coordinator replace` would refuse to give up."""
        status = decode((await self._send_status(None)).body, RepairStatus)
        return list_unconfirmed_files(3, [status])

    def run_script(self, script):
        async def run():
            repairer = repair.BlobRepairer(self.services)
            self.get_status, self._send_status = repairer.get_repair_status, repairer.send_status
            await run_until_first_returns(script(), repairer.run())

        asyncio.run(run())


@pytest.fixture
def replica(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "_MIN_VERSION_SECONDS", 0.01)
    monkeypatch.setattr(scrub, "_PASS_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(repair, "_RETRY_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(ModelCompactor, "run", lambda self: wait_until_cancelled())
    return Replica(tmp_path)


@pytest.fixture
def unreadable_inodes(monkeypatch):
    """Every read of these files fails with EIO. `np.fromfile` would get no bytes."""
    inodes, open_path = set(), Path.open

    class UnreadableFile(io.FileIO):
        def read(self, *arguments):
            raise OSError(errno.EIO, "Input/output error")

        readinto = read

    def open_with_errors(path, mode="r", *arguments, **options):
        if mode != "rb" or path.stat().st_ino not in inodes:
            return open_path(path, mode, *arguments, **options)
        file = UnreadableFile(path)
        file.seek(0, os.SEEK_END)
        return file

    monkeypatch.setattr(Path, "open", open_with_errors)
    return inodes


@pytest.mark.parametrize("part", ["delta", "roster"])
def test_short_history_is_pending_until_its_last_file_is_copied(replica, part):
    blob = replica.manifests[3].delta if part == "delta" else replica.state_blobs[0]
    replica.store.delete_blob(blob)
    replica.stalled_blobs.add(blob)

    async def script():
        assert replica.get_status().pending_version_count == 4
        await wait_until(lambda: blob in replica.requested_blobs)
        assert replica.get_status().pending_version_count == 4
        replica.stalled_blobs.clear()
        await wait_until(lambda: replica.get_status().pending_version_count == 0)
        assert replica.store.has_blob(blob) and replica.get_status().checked_version_count == 4

    replica.run_script(script)


def test_unreadable_file_is_reported_and_kept_until_a_peer_replaces_it(replica, unreadable_inodes):
    blob = replica.manifests[2].evidence
    data, inode = read_intact_blob(replica.store, blob), replica.get_path(blob).stat().st_ino
    replica.peer_store.delete_blob(blob)
    os.link(replica.get_path(blob), replica.store.directory / "prevents-reuse-of-the-inode")
    unreadable_inodes.add(inode)

    async def script():
        await wait_until(lambda: replica.get_status().incomplete_versions == (2,))
        assert replica.get_path(blob).stat().st_ino == inode
        replica.peer_store.write_known_blob(blob, data)
        await wait_until(lambda: replica.get_status().incomplete_versions == ())
        assert read_intact_blob(replica.store, blob) == data

    replica.run_script(script)


@pytest.mark.parametrize("method", ["read_blob", "verify_on_disk", "open_blob"])
def test_transient_read_error_leaves_the_file(tmp_path, unreadable_inodes, method):
    store = BlobStore(tmp_path)
    blob = store.write_blob(1, b"the only copy")
    unreadable_inodes.add(store.get_path(1, blob.digest).stat().st_ino)
    assert getattr(store, method)(1, blob.digest) is None

    unreadable_inodes.clear()

    assert store.read_blob(1, blob.digest) == b"the only copy"


def test_head_model_is_rebuilt_without_waiting_for_the_scrub(replica, monkeypatch):
    monkeypatch.setattr(scrub, "_MIN_VERSION_SECONDS", 3600)
    replica.peer_store.delete_blob(blob := replica.manifests[-1].model)

    async def script():
        await wait_until(lambda: replica.get_status().checked_version_count)
        replica.store.delete_blob(blob)
        await wait_until(lambda: replica.store.has_blob(blob))

    replica.run_script(script)
    assert read_intact_blob(replica.store, blob)


@pytest.mark.parametrize("is_quarantined", [True, False], ids=["quarantined", "deleted"])
@pytest.mark.parametrize(("version", "part"), [(0, "model"), (2, "evidence")])
def test_loss_that_another_process_detects_is_reported_before_the_scrub(
    replica, monkeypatch, version, part, is_quarantined
):
    monkeypatch.setattr(scrub, "_MIN_VERSION_SECONDS", 3600)
    data = read_intact_blob(replica.store, blob := getattr(replica.manifests[version], part))
    replica.peer_store.delete_blob(blob)
    worker_blobs = create_services(BlobStore(replica.store.directory), replica.manifests).blobs
    worker_blobs._fetch = replica.services.blobs._fetch

    async def script():
        await wait_until(lambda: replica.get_status().checked_version_count)
        worker_blobs.local.request_repair(999, bytes(32))  # No version has this attempt.
        if is_quarantined:
            flip_bit(replica.get_path(blob), 0)
            assert worker_blobs.local.open_blob(blob.attempt, blob.digest) is None
        else:
            replica.store.delete_blob(blob)
            with pytest.raises(UnavailableError):
                await worker_blobs.open_blob(blob)
        await wait_until(lambda: replica.get_status().incomplete_versions == (version,))
        replica.peer_store.write_known_blob(blob, data)
        await wait_until(lambda: replica.get_status().incomplete_versions == ())
        await wait_until(lambda: not replica.store.list_repair_requests())

    replica.run_script(script)
    assert read_intact_blob(replica.store, blob) == data


@pytest.mark.parametrize("part", ["delta", "roster"])
def test_status_request_does_not_confirm_a_deleted_file(replica, monkeypatch, part):
    monkeypatch.setattr(scrub, "_MIN_VERSION_SECONDS", 3600)
    monkeypatch.setattr(repair, "_RETRY_INTERVAL_SECONDS", 3600)
    monkeypatch.setattr(repair, "_REQUESTED_SCAN_CPU_FRACTION", 1e12, raising=False)
    monkeypatch.setattr(repair, "_SCAN_TIMEOUT_SECONDS", 3600, raising=False)
    blob = replica.manifests[2].delta if part == "delta" else replica.state_blobs[0]

    async def script():
        await wait_until(lambda: replica.get_status().checked_version_count)
        assert not await replica.list_unconfirmed_files()
        replica.stalled_blobs.add(blob)
        replica.store.delete_blob(blob)
        assert await replica.list_unconfirmed_files()
        assert replica.get_status().pending_version_count == 1

    replica.run_script(script)


def test_status_request_confirms_nothing_before_its_scan_ends(replica, monkeypatch):
    monkeypatch.setattr(repair, "_SCAN_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(repair.PresenceScanner, "scan_files", lambda *_: wait_until_cancelled())

    async def script():
        await wait_until(lambda: replica.get_status().checked_version_count)
        assert await replica.list_unconfirmed_files() == ["version(s) 0 to 3"]

    replica.run_script(script)


def test_deleted_directory_is_repaired_before_the_scrub(replica, monkeypatch, tmp_path):
    monkeypatch.setattr(scrub, "_MIN_VERSION_SECONDS", 3600)
    monkeypatch.setattr(repair, "_PERIODIC_SCAN_CPU_FRACTION", 1.0, raising=False)
    blobs = [blob for manifest in replica.manifests for blob in manifest.blobs]

    async def script():
        await wait_until(lambda: replica.get_status().checked_version_count)
        replica.store.directory.rename(tmp_path / "deleted")
        await wait_until(lambda: all(map(replica.store.has_blob, blobs + replica.state_blobs)))
        await wait_until(lambda: replica.get_status() == RepairStatus(checked_version_count=4))

    replica.run_script(script)


def test_intact_file_returns_from_quarantine(replica):
    path = replica.get_path(blob := replica.manifests[0].model)
    replica.peer_store.delete_blob(blob)
    path.rename(path.with_suffix(".corrupt"))

    assert asyncio.run(replica.services.blobs.load_blob(blob)) == path.read_bytes()


@pytest.mark.parametrize("index", range(4), ids=["earlier_roster", "roster", "renewals", "base"])
def test_scrub_covers_the_files_that_no_manifest_names(replica, index):
    data = read_intact_blob(replica.store, blob := replica.state_blobs[index])
    replica.peer_store.delete_blob(blob)
    flip_bit(replica.get_path(blob), 0)

    async def script():
        await wait_until(lambda: len(replica.get_status().missing_files) == 1)
        replica.peer_store.write_known_blob(blob, data)
        await wait_until(lambda: not replica.get_status().missing_files)
        assert read_intact_blob(replica.store, blob) == data

    replica.run_script(script)


def test_failed_local_write_is_not_blamed_on_the_peers(replica):
    replica.store.delete_blob(replica.manifests[1].evidence)
    replica.store.write_known_blob = mock.Mock(side_effect=OSError(errno.ENOSPC, "No space"))

    replica.run_script(lambda: wait_until(lambda: replica.get_status().incomplete_versions))

    assert replica.get_status().write_error == "No space"


def test_scrub_finds_damage_that_the_page_cache_hides(replica, monkeypatch):
    path = replica.get_path(blob := replica.manifests[0].model)
    hidden_inodes = {path.stat().st_ino}

    def expose_damage(descriptor, offset, size, advice):
        assert (offset, size, advice) == (0, 0, os.POSIX_FADV_DONTNEED)
        if os.fstat(descriptor).st_ino in hidden_inodes:
            hidden_inodes.clear()
            flip_bit(path, 0)

    monkeypatch.setattr(os, "posix_fadvise", expose_damage)

    replica.run_script(lambda: wait_until(lambda: replica.requested_blobs))

    assert replica.requested_blobs == {blob} and read_intact_blob(replica.store, blob)


def test_scrub_continues_after_a_restart(replica):
    versions = []

    async def record_version(blob, manifest):
        versions.append(manifest.version)
        if len(versions) % 3 == 0:
            raise EOFError

    for _ in range(2):
        scrubber = scrub.BlobScrubber(
            replica.services,
            mock.AsyncMock(return_value=[]),
            lambda manifest: [manifest.model],
            record_version,
        )
        with pytest.raises(EOFError):
            asyncio.run(scrubber.run())

    assert versions == [0, 1, 2, 2, 3, 0]


def test_peer_counts_for_compaction_only_after_it_has_read_the_whole_file(replica):
    blob = replica.store.write_blob(1, bytes(3 * 2**20))
    replica.peer_store.write_blob(1, bytes(3 * 2**20))
    replica.peer_store.open_blob(1, blob.digest)
    flip_bit(replica.peer_store.get_path(1, blob.digest), 2 * 2**20)
    send_blob = list_blob_routes(SimpleNamespace(local=replica.peer_store))[0].handler
    refusals = []

    async def request_blob(*arguments, params=(), **options):
        match_info = {"attempt": "1", "digest": blob.digest.hex()}
        with pytest.raises(RequestError) as refusal:
            await send_blob(SimpleNamespace(match_info=match_info, query=dict(params)))
        refusals.append(refusal.value)
        raise refusal.value

    replica.services.peers.client.request = request_blob

    with pytest.raises(UnavailableError, match="copy_count=1"):
        asyncio.run(ModelCompactor(replica.services, None)._require_majority(blob))
    assert len(refusals) == 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="HANG-34: the repairer retains the file names and the attempt of every version",
)
def test_repairer_memory_does_not_grow_with_the_version_count(replica, monkeypatch):
    def create_manifest(version):
        template = replica.manifests[3]
        blobs = {
            part: replace(getattr(template, part), attempt=version)
            for part in ("model", "delta", "evidence")
        }
        return decode(encode(replace(template, version=version, **blobs)), Manifest)

    async def iterate_manifest_pages(start, last):
        yield [create_manifest(version) for version in range(start, last + 1)]

    async def measure_retained_bytes(head_version):
        replica.services.follower.state.head_manifest = create_manifest(head_version)
        await repairer._run_repair_pass()
        gc.collect()
        return tracemalloc.get_traced_memory()[0]

    monkeypatch.setattr(replica.store, "has_blob", lambda blob: True)
    replica.services.catalog.iterate_manifest_pages = iterate_manifest_pages
    repairer = repair.BlobRepairer(replica.services)
    tracemalloc.start()
    try:
        initial_bytes = asyncio.run(measure_retained_bytes(1000))
        final_bytes = asyncio.run(measure_retained_bytes(2000))
    finally:
        tracemalloc.stop()

    assert final_bytes - initial_bytes < 64 * 1024
