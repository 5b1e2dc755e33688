"""The contract of `Store`, for a single replica and against a real three-member etcd cluster."""

import asyncio
import uuid

import pytest

from secagg.cluster.local_store import open_local_store
from secagg.storage.store import ConflictError, MemoryStore, Record
from tests.support.replica_group import close_on_exit, create_replicas, start_replicas


@pytest.fixture(scope="module", params=["memory", "etcd"])
def create_stores(request, tmp_path_factory):
    if request.param == "memory":
        yield lambda: [MemoryStore()] * 2
        return
    with create_replicas(tmp_path_factory.mktemp("store")) as replicas:
        start_replicas(*replicas)
        yield lambda: [open_local_store(replica.directory) for replica in replicas[:2]]


@pytest.fixture
def run_with_stores(create_stores):
    """Call `test(store, other_store, key)`. The stores of a cluster use different members."""

    async def run_test(test):
        store, other_store = create_stores()
        async with close_on_exit(store), close_on_exit(other_store):
            await test(store, other_store, f"{uuid.uuid4().hex}/é")

    return lambda test: asyncio.run(run_test(test))


@pytest.mark.parametrize("value", [b"", b"\0\xff", bytes(range(256)) * 4000], ids=len)
def test_committed_value_is_visible_through_another_store(run_with_stores, value):
    async def check_stores(store, other_store, key):
        assert await store.get(key) is None
        revision = await store.compare_and_swap(key, 0, value)
        assert await other_store.get(key) == Record(value, revision)

    run_with_stores(check_stores)


def test_failed_comparison_changes_nothing(run_with_stores):
    async def check_stores(store, _, key):
        old_revision = await store.compare_and_swap(key, 0, b"1")
        revision = await store.compare_and_swap(key, old_revision, b"1")
        for expected_revision in (0, old_revision, revision + 1):
            with pytest.raises(ConflictError):
                await store.compare_and_swap(key, expected_revision, b"2")
        assert await store.get(key) == Record(b"1", revision)

    run_with_stores(check_stores)


def test_exactly_one_concurrent_compare_and_swap_is_applied(run_with_stores):
    async def check_stores(store, other_store, key):
        results = await asyncio.gather(
            *(
                client.compare_and_swap(key, 0, bytes([index]))
                for index, client in enumerate([store, other_store] * 8)
            ),
            return_exceptions=True,
        )
        [winner_index] = (await store.get(key)).value
        del results[winner_index]
        assert all(isinstance(result, ConflictError) for result in results)

    run_with_stores(check_stores)


def test_oversized_value_is_refused(run_with_stores):
    async def check_stores(store, _, key):
        with pytest.raises(ValueError, match="byte_count"):
            await store.compare_and_swap(key, 0, bytes(2 << 20))

    run_with_stores(check_stores)
