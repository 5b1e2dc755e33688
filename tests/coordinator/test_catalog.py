"""The newest manifests are read from the store once for each worker, not once for each site."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest
from aiohttp.test_utils import make_mocked_request

from secagg.concurrency import wait_until_cancelled
from secagg.coordinator.catalog import Catalog
from secagg.coordinator.core.records import RecordServer
from secagg.coordinator.worker.catch_ups import CatchUpCache
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.rounds.state import ClusterState, get_version_key
from secagg.protocol.settings import Settings
from secagg.protocol.wire import create_blob_ref, encode
from secagg.transport.errors import RequestError


class RecordingCatalog(Catalog):
    def __init__(self, head_version):
        self.head = SimpleNamespace(version=head_version)
        self.state = SimpleNamespace(head_manifest=self.head, head_digest=b"first")
        super().__init__(None, SimpleNamespace(state=self.state))
        self.stored_version, self.read_count = head_version, 0

    async def list_records(self, start_key, end_key, limit):
        self.read_count += 1
        await asyncio.sleep(0)
        if self.stored_version is None:
            raise UnavailableError("no replica answers")
        return [
            bytes([version])
            for version in range(self.stored_version + 1)
            if start_key <= get_version_key(version) < end_key
        ]

    def read_page(self, start, limit):
        return b"".join(asyncio.run(self.list_manifests(start, limit)))


def test_page_that_ends_at_the_head_is_read_once():
    catalog = RecordingCatalog(5)

    async def read_concurrently():
        return await asyncio.gather(*(catalog.list_manifests(3, 3) for _ in range(3)))

    assert asyncio.run(read_concurrently()) == [[b"\3", b"\4", b"\5"]] * 3
    assert catalog.read_page(3, 3) == b"\3\4\5"
    assert catalog.read_count == 1
    assert catalog.read_page(3, 2) == b"\3\4"
    catalog.head.version = catalog.stored_version = 6
    catalog.state.head_digest = b"second"
    assert catalog.read_page(3, 4) == b"\3\4\5\6"


def test_page_is_read_again_if_a_recovery_has_replaced_the_head():
    catalog = RecordingCatalog(5)
    catalog.read_page(3, 3)

    catalog.state.head_digest = b"another version 5"
    catalog.read_page(3, 3)

    assert catalog.read_count == 2


def test_ledger_from_before_a_recovery_serves_no_record():
    async def read_records(stored_recovery):
        state = ClusterState(
            head=b"",
            signed_policy=b"",
            roster=create_blob_ref(0, b""),
            settings=Settings(),
            recovery_nonce=stored_recovery,
        )
        ledger = SimpleNamespace(
            released=SimpleNamespace(state=encode(state)),
            list_records=mock.AsyncMock(return_value=[("a", b"record")]),
        )
        request = make_mocked_request("GET", "/v1/records?start=a&end=b&limit=1&recovery=09")
        return (await RecordServer(ledger, 3).send_records(request)).body

    with pytest.raises(UnavailableError, match="another recovery"):
        asyncio.run(read_records(b""))
    assert asyncio.run(read_records(b"\x09")) == encode([b"record"])


@pytest.mark.parametrize(
    ("error", "is_retried"),
    [(UnavailableError("no replica"), True), (OSError(), True), (ProtocolError("no delta"), False)],
)
def test_catch_up_is_computed_again_after_a_transient_failure(tmp_path, error, is_retried):
    settings = SimpleNamespace(heartbeat_seconds=60, liveness_timeout_seconds=0.01)
    state = SimpleNamespace(
        head_manifest=SimpleNamespace(version=5),
        current_settings=settings,
    )
    cache = CatchUpCache(None, None, SimpleNamespace(state=state), tmp_path, tmp_path)
    entry = ("delta", SimpleNamespace(path=tmp_path))
    cache._load_or_compute = mock.AsyncMock(side_effect=[error, entry])

    async def open_catch_up_twice():
        with pytest.raises(RequestError, match="cannot compute"):
            await cache.open_catch_up(2, 5)
        await asyncio.sleep(5 * settings.liveness_timeout_seconds)
        with contextlib.suppress(RequestError):
            return await cache.open_catch_up(2, 5)

    assert asyncio.run(open_catch_up_twice()) == (entry if is_retried else None)


@pytest.mark.parametrize(("model_size", "expected_peak"), [(10**6, 6), (2 * 10**8, 2), (10**9, 1)])
def test_catch_ups_of_all_workers_and_jobs_share_a_memory_budget(
    tmp_path, model_size, expected_peak
):
    active_versions, active_counts = set(), []

    async def iterate_manifest_pages(*versions):
        models = [SimpleNamespace(digest=bytes([item]), size=model_size) for item in versions]
        yield [SimpleNamespace(version=item.digest[0], model=item) for item in models]

    async def compute_entry(index_path, base, target, headers):
        active_versions.add(base.version)
        active_counts.append(len(active_versions))
        while len(active_counts) < expected_peak:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.05)
        active_versions.remove(base.version)

    async def compute_in_separate_caches():
        catalog = SimpleNamespace(iterate_manifest_pages=iterate_manifest_pages)
        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            for base_version in range(6):
                cache = CatchUpCache(None, catalog, None, tmp_path / str(base_version), tmp_path)
                cache._load_delta_header, cache._compute_entry = mock.AsyncMock(), compute_entry
                group.create_task(cache._load_or_compute(base_version, 8))

    asyncio.run(compute_in_separate_caches())

    assert (len(active_counts), max(active_counts)) == (6, expected_peak)


def test_page_from_an_unavailable_or_lagging_store_is_read_again():
    catalog = RecordingCatalog(5)
    catalog.stored_version = None
    with pytest.raises(UnavailableError):
        catalog.read_page(3, 3)
    catalog.stored_version = 4
    assert catalog.read_page(3, 3) == b"\3\4"
    catalog.stored_version = 5
    assert catalog.read_page(3, 3) == b"\3\4\5"


@pytest.mark.parametrize(
    ("replies", "expected_records", "expected_requests"),
    [
        pytest.param([[b"1"], [b"2"], [b"3"]], [b"1"], "a", id="first_answers"),
        pytest.param(["hangs", [b"2"], [b"3"]], [b"2"], "ab", id="first_hangs"),
        pytest.param(["fails", [], [b"3"]], [b"3"], "abc", id="second_lags"),
        pytest.param([[], "fails", []], [], "abc", id="no_record"),
    ],
)
def test_read_moves_on_from_a_replica_that_hangs_fails_or_lags(
    replies, expected_records, expected_requests
):
    requested_names = []

    async def request(name, *arguments, **options):
        requested_names.append(name)
        reply = replies["abc".index(name)]
        if reply == "hangs":
            await wait_until_cancelled()
        if reply == "fails":
            raise UnavailableError(f"{name} is unavailable")
        return encode(reply)

    peers = SimpleNamespace(
        list_replicas=lambda: list("abc"),
        connected_nodes=list("abc"),
        get_core_endpoint=lambda name: name,
        client=SimpleNamespace(request=request),
    )
    read = Catalog(peers, SimpleNamespace(state=None)).list_records("start", "end", 1)

    assert asyncio.run(asyncio.wait_for(read, 30)) == expected_records
    assert "".join(requested_names) == expected_requests
