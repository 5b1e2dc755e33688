"""Every directory on the path of a durable file is fsynced after it has got its entry."""

import asyncio
import os
from pathlib import Path

import pytest

from secagg.administration.backups.directory import Backup
from secagg.administration.directories import create_directory_atomically
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.configuration import NodeDirectory
from secagg.protocol.wire import create_blob_ref
from secagg.site.models.model_cache import DiskModelCache
from secagg.storage.blobs import BlobStore
from secagg.storage.ledger.directory import LedgerDirectory

DATA = b"content"
BLOB = create_blob_ref(3, DATA)


@pytest.fixture
def list_unsynced_directories(tmp_path, monkeypatch):
    synced_paths, fsync = set(), os.fsync

    def record_fsync(descriptor):
        fsync(descriptor)
        if (path := Path(f"/proc/self/fd/{descriptor}").readlink()).is_dir():
            synced_paths.update(path.iterdir())

    monkeypatch.setattr(os, "fsync", record_fsync)
    return lambda: [
        path for path in tmp_path.rglob("*") if path.is_dir() and path not in synced_paths
    ]


def write_in_pieces(store):
    with store.create_writer(BLOB.attempt, BLOB.digest) as writer:
        writer.write_chunks([DATA])
        writer.commit()


async def write_under_lock(store):
    async with store.lock_blob(BLOB):
        store.write_known_blob(BLOB, DATA)


@pytest.mark.parametrize("is_created", [False, True], ids=["new", "created_by_killed_process"])
@pytest.mark.parametrize(
    "write_blob",
    [
        pytest.param(lambda store: store.write_known_blob(BLOB, DATA), id="whole"),
        pytest.param(write_in_pieces, id="pieces"),
        pytest.param(lambda store: store.write_matching_blobs({BLOB: DATA}), id="batch"),
        pytest.param(lambda store: asyncio.run(write_under_lock(store)), id="lock"),
        pytest.param(lambda store: store.mark_published(3, [BLOB.digest]), id="marker"),
    ],
)
def test_first_blob_of_a_job_has_a_durable_path(
    tmp_path, list_unsynced_directories, write_blob, is_created
):
    store = BlobStore(tmp_path / "data/jobs/demand/blobs")
    if is_created:
        store.directory.mkdir(parents=True)

    write_blob(store)

    assert store.list_attempts() == [BLOB.attempt]
    assert list_unsynced_directories() == []


def lock_backup(path):
    with Backup(path).lock_for_writing():
        pass


def create_atomically(path):
    with create_directory_atomically(path):
        pass


@pytest.mark.parametrize(
    "create",
    [
        pytest.param(lock_backup, id="backup"),
        pytest.param(create_atomically, id="federation"),
        pytest.param(lambda path: LedgerDirectory(path).write_entries([]), id="ledger"),
        pytest.param(DiskModelCache, id="site_data"),
        pytest.param(
            lambda path: StatusWriter(NodeDirectory(path)).set_status(SupervisorState.STARTING),
            id="node_data",
        ),
    ],
)
def test_missing_parents_are_durable(tmp_path, list_unsynced_directories, create):
    create(path := tmp_path / "first/second/third/fourth")

    assert path.is_dir()
    assert list_unsynced_directories() == []
