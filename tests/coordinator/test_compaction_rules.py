"""The compactor on real files, with a mock catalog and peers that hold every blob."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.concurrency import Notifier, run_until_first_returns
from secagg.coordinator.core import compaction
from secagg.coordinator.core.compaction import ModelCompactor
from secagg.coordinator.models import ModelReader
from secagg.coordinator.replication import BlobReplicator
from secagg.errors import UnavailableError
from secagg.protocol.wire import compute_digest
from secagg.storage.blobs import BlobStore
from secagg.storage.history import RECENT_VERSION_COUNT
from secagg.transport.errors import RequestError
from tests.upgrade.released import BACKUP_VERSION, extract_archive, read_backup_manifests

LAST_DELETED_VERSION = BACKUP_VERSION - RECENT_VERSION_COUNT


@pytest.fixture
def history(tmp_path):
    federation = extract_archive(tmp_path, 1)
    return BlobStore(tmp_path / "backup/blobs"), read_backup_manifests(federation)


def create_services(store, manifests):
    async def get_manifest(version):
        return manifests[version]

    async def iterate_manifest_pages(start, last):
        for first in range(start, last + 1, 7):
            yield manifests[first : min(first + 7, last + 1)]

    replicas = [SimpleNamespace(name=name) for name in "abc"]
    config = SimpleNamespace(name="a", replicas=replicas)
    peers = mock.Mock(config=config, majority_size=2, list_replicas=lambda: replicas)
    peers.client.request = mock.AsyncMock()
    state = SimpleNamespace(
        job="default", head_manifest=manifests[-1], archived_groups=(), open_tasks=()
    )
    return SimpleNamespace(
        config=config,
        job_directory=store.directory.parent,
        peers=peers,
        blobs=BlobReplicator(store, peers),
        catalog=SimpleNamespace(
            get_manifest=get_manifest, iterate_manifest_pages=iterate_manifest_pages
        ),
        follower=SimpleNamespace(
            state=state,
            view=True,
            has_leader=True,
            get_loaded_state=lambda: state,
            changed=Notifier(),
        ),
    )


def compact_history(store, manifests):
    """Run one pass. Return the digest of each model afterwards, and how many deltas it checked."""

    async def run_pass():
        services = create_services(store, manifests)
        models = ModelReader(services)
        compactor = ModelCompactor(services, models)

        async def wait_for_pass():
            while compactor._next_version == 1:
                await asyncio.sleep(0.01)

        await run_until_first_returns(compactor.run(), wait_for_pass())
        return [compute_digest(await models.load_model(manifest)) for manifest in manifests]

    with mock.patch.object(compaction, "rebuild_model", wraps=compaction.rebuild_model) as rebuild:
        return asyncio.run(run_pass()), rebuild.call_count


def list_old_whole_versions(store, manifests):
    old_manifests = manifests[: LAST_DELETED_VERSION + 1]
    return [manifest.version for manifest in old_manifests if store.has_blob(manifest.model)]


@pytest.mark.parametrize("corruption", ["malformed", "other_model"])
def test_model_that_its_delta_does_not_rebuild_stays_whole(history, corruption):
    store, manifests = history
    if corruption == "malformed":
        manifests[5] = replace(manifests[5], delta=store.write_blob(5, b"not a delta"))
        expected_versions = [0, 5, 16]
    else:
        manifests[5] = replace(manifests[5], model=manifests[30].model)
        expected_versions = [0, 5, 6, 16]

    for _ in range(2):  # The second compactor knows the exceptions only from its file.
        digests, check_count = compact_history(store, manifests)

        assert digests == [manifest.model.digest for manifest in manifests]
        assert list_old_whole_versions(store, manifests) == expected_versions
    assert check_count == 0


def test_corrupt_progress_file_deletes_no_model_that_must_stay_whole(history):
    store, manifests = history
    manifests[5] = replace(manifests[5], delta=store.write_blob(5, b"not a delta"))
    compact_history(store, manifests)
    path = store.directory.parent / "compaction.bin"
    assert path.read_bytes().endswith(b"whole_versions\x91\x05")

    path.write_bytes(path.read_bytes()[:-1] + b"\x04")
    compact_history(store, manifests)

    assert store.has_blob(manifests[5].model)


def test_chain_that_a_restore_replaced_is_checked_again(history):
    store, manifests = history
    _, first_count = compact_history(store, manifests)
    model = manifests[-2].model
    data = store.read_blob(model.attempt, model.digest)
    manifests[-2] = replace(manifests[-2], model=store.write_blob(10**6, data))

    assert compact_history(store, manifests)[1] == first_count > 0


def test_disk_error_of_a_slow_rebuild_reaches_later_requests_until_it_expires(history, monkeypatch):
    store, manifests = history

    async def send_requests():
        models, may_fail = ModelReader(create_services(store, manifests)), asyncio.Event()

        async def fail_rebuild(manifest):
            await may_fail.wait()
            may_fail.clear()
            raise OSError("No space left on device")

        models.is_kept_whole, models._open_file = lambda _: False, lambda _: None
        models.load_model = fail_rebuild
        with pytest.raises(RequestError, match="rebuilding"):
            await models.open_model(manifests[1])
        may_fail.set()
        await asyncio.wait([models._rebuild[1]])
        for _ in range(4):
            with pytest.raises((OSError, UnavailableError), match="No space"):
                await models.open_model(manifests[1])
        monkeypatch.setattr("secagg.coordinator.models._DISK_ERROR_SECONDS", 0)
        with pytest.raises(RequestError, match="rebuilding"):
            await models.open_model(manifests[1])

    asyncio.run(send_requests())


def test_models_of_an_open_evaluation_are_rebuilt_once(history, monkeypatch):
    store, manifests = history
    compact_history(store, manifests)
    monkeypatch.setattr("secagg.coordinator.models._REBUILD_WAIT_SECONDS", 3600)
    services, evaluated = create_services(store, manifests), manifests[1:9]
    task = SimpleNamespace(request=SimpleNamespace(models=evaluated))
    services.follower.state.open_tasks = [SimpleNamespace(task=task)]

    async def read_models():
        models = ModelReader(services)
        models.load_model = mock.AsyncMock(wraps=models.load_model)
        for manifest in evaluated * 2:
            await models.open_model(manifest)
        assert models.load_model.await_count == len(evaluated)
        services.follower.state.open_tasks = []
        await models.open_model(manifests[9])
        assert len(models._cache.list_digests(0)) == 4

    asyncio.run(read_models())


@pytest.mark.parametrize("failing_method", ["lock_blob", "write_known_blob"])
def test_compacted_models_are_served_from_memory_on_a_full_disk(
    history, monkeypatch, failing_method
):
    store, manifests = history
    compact_history(store, manifests)
    monkeypatch.setattr("secagg.coordinator.models._REBUILD_WAIT_SECONDS", 3600)

    async def read_models():
        models = ModelReader(create_services(store, manifests))
        setattr(models._cache, failing_method, mock.Mock(side_effect=OSError("No space")))
        for manifest in manifests[1:5]:
            assert compute_digest(await models.open_model(manifest)) == manifest.model.digest
        assert len(models._in_memory_models) == 2

    asyncio.run(read_models())
