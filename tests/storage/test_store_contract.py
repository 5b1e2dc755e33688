"""The contract of `Store`, against SQLite and against a real three-member etcd cluster."""

import asyncio
import contextlib
import sqlite3
import uuid

import pytest

from secagg.cluster.local_store import open_local_store
from secagg.errors import ConfigurationError, UnavailableError
from secagg.storage.sqlite_store import SqliteStore
from secagg.storage.store import ConflictError, Record
from tests.support.replica_group import close_on_exit, create_replicas, start_replicas


@pytest.fixture(scope="module", params=[1, 3], ids=["sqlite", "etcd"])
def replicas(request, tmp_path_factory):
    with create_replicas(tmp_path_factory.mktemp("store"), request.param) as replicas:
        start_replicas(*replicas)
        yield replicas


@pytest.fixture
def run_with_stores(replicas):
    """Call `test(store, other_store, prefix)`. The stores use different members or connections."""

    async def run_test(test):
        async with (
            close_on_exit(open_local_store(replicas[0].directory)) as store,
            close_on_exit(open_local_store(replicas[-1].directory)) as other_store,
        ):
            await test(store, other_store, uuid.uuid4().hex)

    return lambda test: asyncio.run(run_test(test))


@pytest.mark.parametrize("value", [b"", b"\0\xff", bytes(range(256)) * 4000], ids=len)
def test_committed_value_is_visible_through_another_store(run_with_stores, value):
    async def check_stores(store, other_store, prefix):
        key = f"{prefix}/é"
        assert await store.get(key) is None
        revision = await store.commit({key: 0}, {key: value})
        assert await other_store.get(key) == Record(key, value, revision)
        assert await store.get(key, linearizable=False) == Record(key, value, revision)

    run_with_stores(check_stores)


def test_failed_comparison_changes_nothing(run_with_stores):
    async def check_stores(store, _, prefix):
        first, second = f"{prefix}/first", f"{prefix}/second"
        revision = await store.commit({}, {first: b"1"})
        for expected in ({first: 0}, {first: revision + 1}, {first: revision, second: revision}):
            with pytest.raises(ConflictError):
                await store.commit(expected, {second: b"2"}, [first])
        assert await store.list_range(prefix, prefix + "~", limit=9) == [
            Record(first, b"1", revision)
        ]

    run_with_stores(check_stores)


def test_recreated_key_has_a_higher_revision(run_with_stores):
    async def check_stores(store, _, key):
        revision = await store.commit({key: 0}, {key: b"1"})
        await store.commit({key: revision}, {}, [key, key + "/absent"])
        assert await store.get(key) is None
        assert await store.commit({key: 0}, {key: b"1"}) > revision

    run_with_stores(check_stores)


def test_exactly_one_concurrent_compare_and_swap_is_applied(run_with_stores):
    async def check_stores(store, other_store, prefix):
        results = await asyncio.gather(
            *(
                client.commit({prefix: 0}, {prefix: b"", f"{prefix}/{index}": b""})
                for index, client in enumerate([store, other_store] * 8)
            ),
            return_exceptions=True,
        )
        assert sum(isinstance(result, ConflictError) for result in results) >= 15
        assert len(await store.list_range(prefix + "/", prefix + "~", limit=99)) == 1

    run_with_stores(check_stores)


def test_list_range_respects_order_bounds_and_limit(run_with_stores):
    async def check_stores(store, other_store, prefix):
        keys = [f"{prefix}/{index:03}" for index in range(120)]
        await store.commit({}, dict.fromkeys(reversed(keys), b"x"))
        for start, end, limit in [(0, 119, 999), (5, 90, 40), (7, 7, 9), (9, 3, 9), (0, 9, 0)]:
            records = await other_store.list_range(keys[start], keys[end], limit=limit)
            assert [record.key for record in records] == keys[start:end][:limit]

    run_with_stores(check_stores)


def test_list_range_returns_more_than_one_reply_can_hold(run_with_stores):
    async def check_stores(store, _, prefix):
        values = [bytes([index]) * 500_000 for index in range(20)]
        for index, value in enumerate(values):
            await store.commit({}, {f"{prefix}/{index:02}": value})
        records = await store.list_range(prefix, prefix + "~", limit=99)
        assert [record.value for record in records] == values

    run_with_stores(check_stores)


@pytest.mark.parametrize(
    ("puts", "deletes", "expected_message"),
    [
        ({"key": bytes(2 << 20)}, [], "byte_count"),
        (dict.fromkeys(map(str, range(129)), b""), [], "operation_count=129"),
        ({"key": b""}, ["key"], "both puts and deletes"),
    ],
    ids=["bytes", "operations", "overlap"],
)
def test_invalid_transaction_is_refused(run_with_stores, puts, deletes, expected_message):
    async def check_stores(store, *_):
        with pytest.raises(ValueError, match=expected_message):
            await store.commit({}, puts, deletes)

    run_with_stores(check_stores)


def read_sqlite_key(path):
    async def read_key():
        async with close_on_exit(SqliteStore(path)) as store:
            return await store.get("key")

    return asyncio.run(read_key())


def test_corrupt_sqlite_file_is_reported(tmp_path):
    (tmp_path / "store").write_bytes(b"x" * 8192)
    with pytest.raises(UnavailableError, match="not a database"):
        read_sqlite_key(tmp_path / "store")


def test_newer_sqlite_schema_is_refused(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "store")) as connection:
        connection.execute("PRAGMA user_version = 4")
    with pytest.raises(ConfigurationError, match="schema_version=4"):
        read_sqlite_key(tmp_path / "store")


def test_sqlite_refuses_a_value_with_a_flipped_bit(tmp_path):
    path = tmp_path / "store"

    async def write_key():
        store = SqliteStore(path)
        await store.commit({}, {"key": b"original value"})
        await store.close()

    asyncio.run(write_key())
    path.write_bytes(path.read_bytes().replace(b"original value", b"original valud"))
    with pytest.raises(UnavailableError, match="does not match its checksum"):
        read_sqlite_key(path)
