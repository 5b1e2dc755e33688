"""Replication to distant replicas, over real TLS connections: pulls, ranges and rebuilt models."""

import asyncio
import itertools
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy
from aiohttp import web

from secagg.coordinator import replication
from secagg.coordinator.blob_pull import PULL_PATH, announce_pull
from secagg.coordinator.blob_stream import BlobStream
from secagg.coordinator.distances import MAX_PULL_STREAM_COUNT, MAX_STREAM_COUNT, Distances
from secagg.coordinator.peers import Peers
from secagg.coordinator.range_download import RANGE_BYTES, plan_ranges
from secagg.protocol.vector.delta import create_delta, encode_block, encode_delta_header
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import create_blob_ref
from secagg.storage.blobs import BlobStore, BlobWriter
from tests.coordinator.test_blob_streams import (
    ATTEMPT,
    refuse_requests,
    start_replicas,
)
from tests.support.corruption import CORRUPTIONS
from tests.support.polling import wait_until

BASE_VALUES = np.random.default_rng(0).integers(2**30, size=2**19, dtype=np.int32)
CHANGES = np.random.default_rng(1).integers(-100, 100, size=2**19, dtype=np.int32)
BASE, MODEL, OTHER_MODEL = (
    safetensors.numpy.save({"weight": BASE_VALUES + factor * CHANGES}) for factor in range(3)
)
DELTA = create_delta(Model(BASE), Model(MODEL), [])
BASE_BLOB, MODEL_BLOB = create_blob_ref(0, BASE), create_blob_ref(ATTEMPT, MODEL)
DELTA_BLOB = create_blob_ref(ATTEMPT, DELTA)


def create_distances(seconds_by_name):
    distances = Distances()
    for name, seconds in seconds_by_name.items():
        distances.set_round_trip_seconds(name, seconds)
    return distances


DISTANCES = create_distances({"1": 0.03, "2": 0.08})


def create_request_counter(counts):
    @web.middleware
    async def count_requests(request, handler):
        counts[request.method, request.match_info.get("digest", request.path)] += 1
        return await handler(request)

    return count_requests


def split_delta(target):
    base, grids = Model(BASE), ((),)
    blocks = (encode_block(base, Model(target), grids, *item) for item in base.block_ranges)
    return [encode_delta_header(grids, len(base.block_ranges)), *blocks]


async def store_model(replicator, delta_chunks=None):
    header, *blocks = delta_chunks or split_delta(MODEL)
    streams = [BlobStream(ATTEMPT, data) for data in (MODEL, header)]
    for block in blocks:
        streams[1].append_chunk(block)
    for stream in streams:
        stream.mark_complete()
    return await replicator.store_model_on_majority(*streams, BASE_BLOB)


def has_version(store):
    return all(store.read_blob(ATTEMPT, blob.digest) for blob in (MODEL_BLOB, DELTA_BLOB))


def create_response_recorder(sizes):
    @web.middleware
    async def record_size(request, handler):
        response = await handler(request)
        sizes.append(len(response.body))
        return response

    return record_size


def test_distant_replicas_download_only_the_delta_in_ranges(tmp_path):
    async def check():
        counts, sizes = Counter(), []
        middlewares = {index: [create_request_counter(counts)] for index in (1, 2)}
        middlewares[0] = [create_response_recorder(sizes)]
        async with start_replicas(tmp_path, middlewares, DISTANCES) as (replicator, stores):
            for store in stores:
                store.write_blob(0, BASE)
            assert await store_model(replicator) == (MODEL_BLOB, DELTA_BLOB)
            assert sum(map(has_version, stores)) >= 2
            await wait_until(lambda: all(map(has_version, stores)))
            assert stores[1].read_blob(0, BASE_BLOB.digest) == BASE
        assert counts == {("POST", PULL_PATH): 2}
        assert max(sizes) <= RANGE_BYTES < len(DELTA)
        assert 2 * len(DELTA) < sum(sizes) < 2 * len(DELTA) + 1000

    asyncio.run(check())


@pytest.mark.parametrize("is_completed", [True, False], ids=["completed", "cancelled"])
def test_replica_rebuilds_during_the_decoding_but_names_only_a_complete_version(
    tmp_path, is_completed
):
    def list_temporary_sizes(store):
        return [path.stat().st_size for path in store.directory.glob(f"{ATTEMPT}/.*")]

    async def check():
        async with start_replicas(tmp_path, distances=DISTANCES) as (replicator, stores):
            for store in stores:
                store.write_blob(0, BASE)
            header, *blocks = split_delta(MODEL)
            model, delta = BlobStream(ATTEMPT, MODEL), BlobStream(ATTEMPT, header)
            task = asyncio.create_task(replicator.store_model_on_majority(model, delta, BASE_BLOB))
            for block in blocks:
                delta.append_chunk(block)
            await wait_until(lambda: max(list_temporary_sizes(stores[1]), default=0) > len(DELTA))
            assert not any(store.list_digests(ATTEMPT) for store in stores)
            if is_completed:
                model.mark_complete()
                delta.mark_complete()
                assert await task == (MODEL_BLOB, DELTA_BLOB)
                await wait_until(lambda: all(map(has_version, stores)))
            else:
                task.cancel()
                await wait_until(lambda: not list(tmp_path.glob(f"[0-2]/{ATTEMPT}/*")))

    asyncio.run(check())


@pytest.mark.parametrize(
    "corrupt_file", [*CORRUPTIONS, pytest.param(lambda path, _: path.unlink(), id="missing")]
)
def test_replica_without_an_intact_base_counts_only_with_the_whole_model(tmp_path, corrupt_file):
    async def check():
        middlewares = {2: [refuse_requests]}
        async with start_replicas(tmp_path, middlewares, DISTANCES) as (replicator, stores):
            stores[1].write_blob(0, BASE)
            corrupt_file(stores[1].get_path(0, BASE_BLOB.digest), len(BASE) // 2)
            await store_model(replicator)
            assert list(map(has_version, stores)) == [True, True, False]

    asyncio.run(check())


@pytest.mark.parametrize(
    "delta",
    [
        pytest.param(split_delta(OTHER_MODEL), id="other_result"),
        pytest.param([b"\0" * 1000], id="malformed"),
        pytest.param([*split_delta(MODEL)[:2], b"\0" * 1000], id="malformed_block"),
        pytest.param(split_delta(MODEL)[:-1], id="missing_block"),
        pytest.param([*split_delta(MODEL), split_delta(MODEL)[-1]], id="extra_block"),
    ],
)
def test_delta_that_does_not_yield_the_model_is_not_trusted(tmp_path, delta):
    async def check():
        middlewares = {2: [refuse_requests]}
        async with start_replicas(tmp_path, middlewares, DISTANCES) as (replicator, stores):
            stores[1].write_blob(0, BASE)
            await store_model(replicator, delta)
            assert stores[1].read_blob(ATTEMPT, MODEL_BLOB.digest) == MODEL
            assert len(stores[1].list_digests(ATTEMPT)) == 2

    asyncio.run(check())


def test_stored_delta_alone_does_not_count(tmp_path, monkeypatch):
    async def check():
        counts = Counter()
        middlewares = {1: [create_request_counter(counts), refuse_puts], 2: [refuse_requests]}
        async with start_replicas(tmp_path, middlewares, DISTANCES) as (replicator, stores):
            stores[1].write_blob(0, BASE)
            task = asyncio.create_task(store_model(replicator))
            await wait_until(lambda: counts["POST", PULL_PATH] >= 3 or task.done())
            assert stores[1].has_blob(DELTA_BLOB)
            assert not task.done()
            task.cancel()

    @web.middleware
    async def refuse_puts(request, handler):
        return web.Response(status=503) if request.method == "PUT" else await handler(request)

    def commit_unless_on_follower(writer, commit=BlobWriter.commit):
        if writer._directory.parent.name == "1":
            raise OSError("disk is full")
        return commit(writer)

    monkeypatch.setattr(BlobWriter, "commit", commit_unless_on_follower)
    asyncio.run(check())


@pytest.mark.parametrize("fault", ["failed_disk", "refusing_core"])
def test_sender_that_cannot_serve_a_pull_sends_from_memory(tmp_path, fault):
    async def check():
        middlewares = {0: [refuse_requests]} if fault == "refusing_core" else {}
        async with start_replicas(tmp_path, middlewares, DISTANCES) as (replicator, stores):
            if fault == "failed_disk":
                stores[0].directory.touch()
            await store_model(replicator)
            assert sum(map(has_version, stores)) >= 2
            blob = create_blob_ref(ATTEMPT, OTHER_MODEL)
            await replicator.store_on_majority(blob, OTHER_MODEL, copy_to_all=False)
            assert sum(store.has_blob(blob) for store in stores) >= 2

    asyncio.run(check())


@pytest.mark.parametrize("has_disk", [True, False])
def test_fetch_from_a_distant_replica_uses_concurrent_ranges(tmp_path, has_disk):
    async def check():
        barrier = asyncio.Event()
        waiting_requests = []

        @web.middleware
        async def wait_for_eight_requests(request, handler):
            waiting_requests.append(request)
            if len(waiting_requests) == 8:
                barrier.set()
            await barrier.wait()
            return await handler(request)

        middlewares = {1: [wait_for_eight_requests]}
        async with start_replicas(tmp_path, middlewares, DISTANCES) as (replicator, stores):
            stores[1].write_blob(ATTEMPT, MODEL)
            if not has_disk:
                stores[0].directory.touch()
            assert await replicator.load_despite_disk_errors(MODEL_BLOB) == MODEL
            assert all("Range" in request.headers for request in waiting_requests)

    asyncio.run(check())


def test_checkpoint_reaches_only_the_nearest_replica_by_a_pull(tmp_path):
    async def check():
        counts = Counter()
        middlewares = {1: [create_request_counter(counts)], 2: [refuse_requests]}
        async with start_replicas(tmp_path, middlewares, DISTANCES) as (replicator, stores):
            await replicator.store_on_majority(MODEL_BLOB, MODEL, copy_to_all=False)
            assert stores[1].read_blob(ATTEMPT, MODEL_BLOB.digest) == MODEL
        assert counts == {("POST", PULL_PATH): 1}

    asyncio.run(check())


@pytest.mark.parametrize(
    ("leader_name", "bytes_per_second", "has_slow_disk", "is_hedged"),
    [
        pytest.param("1", 1e5, False, False, id="slow_copy_to_the_leader"),
        pytest.param("1", 0, False, True, id="stalled_leader"),
        pytest.param("1", 1e9, True, True, id="slow_disk"),
        pytest.param("0", 1e9, False, False, id="fast_follower"),
        pytest.param("0", 6e6, False, True, id="slow_follower"),
    ],
)
def test_last_sum_is_hedged_only_if_that_helps(
    tmp_path, monkeypatch, leader_name, bytes_per_second, has_slow_disk, is_hedged
):
    """Each read of the clock advances it, and the copy, by one second."""
    now, target_names = 0, []

    async def request_pull(replica, stream, **options):
        target_names.append(replica.name)
        await wait_until(lambda: now > 5 or len(target_names) > 1)
        return True

    async def check():
        def advance_clock():
            nonlocal now
            now += 1
            replicator._pulled_sizes["1"] += bytes_per_second
            return now

        async with start_replicas(tmp_path, None, DISTANCES, leader_name) as (replicator, _):
            monkeypatch.setattr(replication, "get_monotonic_time", advance_clock)
            replicator._request_pull = request_pull
            replicator._start_once(
                MODEL_BLOB, lambda: asyncio.sleep(3600 if has_slow_disk else 1e-3)
            )
            await replicator.store_sum_on_majority(
                MODEL_BLOB, memoryview(MODEL), None, is_last=True
            )

    monkeypatch.setattr(replication, "_HEDGE_SECONDS", 0.0)
    asyncio.run(check())

    assert target_names == (["1", "2"] if is_hedged else ["1"])


def test_distant_replica_mirrors_to_the_target_of_its_checkpoints():
    replicas = [SimpleNamespace(name=name) for name in "abc"]
    peers = Peers(SimpleNamespace(name="a", replicas=replicas, is_replica=True), None)
    peers.linked_nodes, peers.leader_name = replicas, "c"
    assert [node.name for node in peers.list_other_nodes()] == ["b", "c"]

    peers.distances = create_distances({"b": 0.08, "c": 0.07})
    for name in "abc":
        peers.leader_name = name
        assert peers.list_other_nodes() == peers.list_replicas()[1:]


@pytest.mark.parametrize(
    ("names", "distant_names", "leader_name", "expected_name"),
    [
        pytest.param("abcde", "cde", "a", "c", id="leader"),
        pytest.param("abcde", "cde", "b", "c", id="leader_in_the_region"),
        pytest.param("abcde", "cde", "e", "c", id="distant_leader"),
        pytest.param("abc", "c", "a", "b", id="region_that_every_majority_needs"),
    ],
)
def test_mirrors_leave_a_region_whose_loss_the_cluster_survives(
    names, distant_names, leader_name, expected_name
):
    replicas = [SimpleNamespace(name=name) for name in names]
    peers = Peers(SimpleNamespace(name="a", replicas=replicas, is_replica=True), None)
    peers.linked_nodes, peers.leader_name = replicas, leader_name
    peers.distances = create_distances(dict.fromkeys(distant_names, 0.03))

    assert peers.list_other_nodes()[0].name == expected_name


@pytest.mark.parametrize(
    ("aggregator_names", "distant_names", "expected_names"),
    [
        pytest.param("a", "yz", "y", id="next_replica_in_the_region"),
        pytest.param("a", "xz", "x", id="distant_next_replica"),
        pytest.param("a", "z", "x", id="region_that_every_majority_needs"),
        pytest.param("a", "", "x", id="one_region"),
        pytest.param(
            "ab",
            "yz",
            "yz",
            id="next_aggregator_in_the_region",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="PROM-139: no node measures its distance to an aggregator",
            ),
        ),
    ],
)
def test_mirrors_of_an_aggregator_leave_its_region(aggregator_names, distant_names, expected_names):
    replicas = [SimpleNamespace(name=name) for name in "xyz"]
    peers = Peers(SimpleNamespace(name="a", replicas=replicas, is_replica=False), None)
    peers.linked_nodes = [*(SimpleNamespace(name=name) for name in aggregator_names), *replicas]
    peers.leader_name, peers.distances = "z", create_distances(dict.fromkeys(distant_names, 0.03))

    assert peers.list_other_nodes()[0].name in expected_names


@pytest.mark.parametrize("leader_name", "abcde")
def test_no_two_of_five_replicas_mirror_to_each_other(leader_name):
    replicas = [SimpleNamespace(name=name) for name in "abcde"]
    for regions in itertools.product(range(3), repeat=len(replicas)):
        region_by_name, targets = dict(zip("abcde", regions, strict=True)), {}
        for name, region in region_by_name.items():
            peers = Peers(SimpleNamespace(name=name, replicas=replicas, is_replica=True), None)
            peers.linked_nodes, peers.leader_name = replicas, leader_name
            peers.distances = create_distances(
                {other: 0.03 * abs(value - region) for other, value in region_by_name.items()}
            )
            targets[name] = peers.list_other_nodes()[0].name

        assert all(targets[target] != name for name, target in targets.items()), regions


def test_finished_copy_of_the_last_sum_causes_no_hedge(tmp_path, monkeypatch):
    """Each read of the clock advances it, and the fast copy to the leader, by one second."""
    now, target_names = 0, []
    replicas = [SimpleNamespace(name=name) for name in "abcde"]
    peers = Peers(SimpleNamespace(name="a", replicas=replicas), None)
    peers.leader_name, peers.distances = "c", create_distances(dict.fromkeys("cde", 0.03))
    replicator = replication.BlobReplicator(BlobStore(tmp_path), peers)

    def advance_clock():
        nonlocal now
        now += 1
        replicator._pulled_sizes["c"] += 1e9
        return now

    async def store_copy(replica, *arguments):
        target_names.append(replica.name)
        await wait_until(lambda: replica.name != "c" or now > 5)

    monkeypatch.setattr(replication, "get_monotonic_time", advance_clock)
    monkeypatch.setattr(replication, "_HEDGE_SECONDS", 0.0)
    replicator._store = store_copy
    asyncio.run(replicator.store_sum_on_majority(MODEL_BLOB, memoryview(MODEL), None, is_last=True))

    assert target_names == ["a", "c", "b"]


@pytest.mark.parametrize(
    ("seconds", "expected_count"), [(0.0002, 1), (0.004, 1), (0.03, 17), (0.15, MAX_STREAM_COUNT)]
)
def test_stream_count_follows_the_round_trip(seconds, expected_count):
    assert create_distances({"peer": seconds}).get_stream_count("peer") == expected_count


@pytest.mark.parametrize(
    ("seconds", "descriptor_count", "expected_count"),
    [(0.004, 2**16, 1), (0.03, 2**16, 25), (0.4, 2**16, MAX_PULL_STREAM_COUNT), (0.4, 1024, 32)],
)
def test_pull_stream_count_follows_the_round_trip_and_the_descriptor_limit(
    monkeypatch, seconds, descriptor_count, expected_count
):
    monkeypatch.setattr("resource.getrlimit", lambda kind: (descriptor_count, descriptor_count))

    assert create_distances({"peer": seconds}).get_pull_stream_count("peer") == expected_count


def test_pulls_of_four_distant_replicas_fit_the_handshake_limit(monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda kind: (4096, 4096))
    distances = create_distances(dict.fromkeys("abcd", 0.14))

    assert sum(map(distances.get_pull_stream_count, "abcd")) == 4096 // 16


@pytest.mark.parametrize("seed", range(20))
def test_ranges_cover_the_bytes_once_and_never_grow(seed):
    generator = np.random.default_rng(seed)
    offset, size = sorted(int(2**exponent) for exponent in generator.uniform(0, 28, 2))

    ranges = plan_ranges(offset, size, int(generator.integers(1, MAX_PULL_STREAM_COUNT + 1)))

    assert [offset, *(stop for _, stop in ranges)] == [*(start for start, _ in ranges), size]
    sizes = [stop - start for start, stop in ranges]
    assert sizes == sorted(sizes, reverse=True)
    assert all(0 < item <= RANGE_BYTES for item in sizes)


def test_last_range_of_every_connection_fits_into_one_congestion_window():
    sizes = [stop - start for start, stop in plan_ranges(0, 70_000_000, 32)]

    assert sizes[0] == RANGE_BYTES
    assert max(sizes[-32:]) < 56_000


def exchange_pings(monkeypatch, round_trips):
    """Return the measured round trip after each pong, and the time of the last one."""
    distances, clock, results = Distances(), SimpleNamespace(now=0.0), []
    monkeypatch.setattr("secagg.coordinator.distances.get_monotonic_time", lambda: clock.now)
    for seconds in round_trips:
        while (payload := distances.create_ping("peer")) is None:
            clock.now += 0.5
        clock.now += seconds
        distances.record_pong("peer", payload)
        distances.record_pong("peer", b"")
        results.append(distances.get_round_trip_seconds("peer"))
    return results, clock.now


def test_first_pings_follow_each_other_at_once(monkeypatch):
    results, seconds = exchange_pings(monkeypatch, [0.09, 0.08, 0.1, 0.2])

    assert results == pytest.approx([0, 0, 0, 0.08])
    assert seconds < 0.5


def test_minutes_of_load_make_no_replica_distant_but_a_longer_route_does(monkeypatch):
    results, seconds = exchange_pings(monkeypatch, [0.001] * 4 + [0.05] * 64)

    assert results == pytest.approx([0] * 67 + [0.05])
    assert 900 < seconds < 1800


def test_nearest_replica_precedes_the_other_followers():
    replicas = [SimpleNamespace(name=name) for name in "abc"]
    peers = Peers(SimpleNamespace(name="a", replicas=replicas), None)
    assert [node.name for node in peers.list_replicas()] == ["a", "b", "c"]

    peers.distances.set_round_trip_seconds("b", 0.15)

    assert [node.name for node in peers.list_replicas()] == ["a", "c", "b"]


def test_repair_pauses_while_the_node_pulls_a_blob(tmp_path):
    async def check():
        async with start_replicas(tmp_path, distances=DISTANCES) as (replicator, stores):
            stores[1].write_blob(0, BASE)
            stores[1].write_blob(ATTEMPT, MODEL)
            async with announce_pull(stores[0]):
                repair = asyncio.create_task(replicator.verify_blob(BASE_BLOB))
                assert await replicator.load_blob(MODEL_BLOB) == MODEL
                assert not (await asyncio.wait([repair], timeout=0.5))[0]
            await repair
            assert stores[0].read_blob(0, BASE_BLOB.digest) == BASE

    asyncio.run(check())


def test_replica_that_has_just_returned_follows_a_more_distant_one(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr("secagg.coordinator.peers.get_monotonic_time", lambda: clock.now)
    replicas = [SimpleNamespace(name=name) for name in "abc"]
    peers = Peers(SimpleNamespace(name="a", replicas=replicas), None)
    peers.distances.set_round_trip_seconds("c", 0.15)
    peers.unreachable_names.add("b")

    for name in "bc":
        peers.mark_reachable(name)

    assert [node.name for node in peers.list_replicas()] == ["a", "c", "b"]
    clock.now = 61.0
    assert [node.name for node in peers.list_replicas()] == ["a", "b", "c"]
