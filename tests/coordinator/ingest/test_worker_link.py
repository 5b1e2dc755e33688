"""A worker's downloads against its core's budget, over a real TLS connection."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from secagg.coordinator.health_reporter import HealthReporter
from secagg.coordinator.ingest.client import IngestClient
from secagg.coordinator.ingest.messages import ModelDownload, ReserveDownload
from secagg.coordinator.ingest.owner import IngestOwner
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.identity.tls import create_client_context
from secagg.protocol.messages import Endpoint
from secagg.protocol.settings import Settings
from secagg.transport.client import HttpClient
from secagg.transport.errors import RequestError
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until
from tests.support.tls_servers import serve_tls

SIZE = 80_000_000
FAST_RATE = 125_000_000


def create_services(peers=None):
    state = SimpleNamespace(current_settings=Settings(), attempt=None)
    follower = SimpleNamespace(get_loaded_state=lambda: state, health=HealthReporter())
    links, job = ReplicaLinks(Mock(), is_worker=True), SimpleNamespace(follower=follower)
    return SimpleNamespace(links=links, follower=follower, get_job=lambda _: job, peers=peers)


@contextlib.asynccontextmanager
async def connect_worker(path):
    """The core's timers do not run, so only a worker's messages start a waiting transfer."""
    federation, owner = create_small_federation(path), IngestOwner(create_services())
    application = web.Application()
    application.add_routes(owner.list_routes())
    await (runner := web.AppRunner(application)).setup()
    context = create_client_context(federation.get_site_directory("site-1"))
    async with (
        serve_tls(federation.node_directories[0], runner.server) as port,
        HttpClient(context) as http_client,
    ):
        peers = SimpleNamespace(
            config=SimpleNamespace(address=None),
            client=http_client,
            get_core_endpoint=lambda address: Endpoint("core", "127.0.0.1", port),
        )
        client = IngestClient(create_services(peers))
        task = asyncio.create_task(client.run())
        await wait_until(lambda: client._outbox is not None)
        yield client, owner._download_queue
        task.cancel()


async def download_until_cancelled(client, started_transfers):
    async with client.reserve_download(SIZE, FAST_RATE) as transfer:
        started_transfers.append(transfer)
        while True:
            transfer.add_bytes(10**10)
            await asyncio.sleep(0.01)


def test_download_waits_for_a_running_one_and_a_cancelled_one_leaves_the_queue(tmp_path):
    async def check():
        async with connect_worker(tmp_path / "federation") as (client, queue):
            started = []

            def start_download():
                return asyncio.create_task(download_until_cancelled(client, started))

            running = [start_download() for _ in range(3)]
            await wait_until(lambda: len(started) == 3)
            abandoned = start_download()
            await wait_until(lambda: queue.is_waiting_for_bandwidth)
            abandoned.cancel()
            await wait_until(lambda: not queue.is_waiting_for_bandwidth)
            running.append(start_download())
            await wait_until(lambda: queue.is_waiting_for_bandwidth)
            assert len(started) == 3

            running[0].cancel()

            await wait_until(lambda: len(started) == 4)

    asyncio.run(check())


def test_worker_without_a_core_serves_downloads():
    async def download():
        async with IngestClient(create_services()).reserve_download(SIZE, FAST_RATE) as transfer:
            transfer.add_bytes(SIZE)
        return transfer.offset

    assert asyncio.run(download()) == SIZE


@pytest.mark.parametrize(
    ("rate", "is_sampled", "is_link_full", "has_open_uploads", "expected_outcome"),
    [
        pytest.param(FAST_RATE, False, True, True, "busy", id="fast_prefetch"),
        pytest.param(1_000_000, False, True, True, "busy", id="congested_prefetch"),
        pytest.param(250_000, False, True, True, "started", id="slow_prefetch"),
        pytest.param(0, False, True, True, "started", id="unmeasured_prefetch"),
        pytest.param(FAST_RATE, True, True, True, "started", id="sampled_site"),
        pytest.param(FAST_RATE, False, False, True, "started", id="link_with_capacity"),
        pytest.param(FAST_RATE, False, True, False, "started", id="no_open_uploads"),
    ],
)
def test_only_a_fast_prefetch_yields_to_uploads_on_a_full_link(
    monkeypatch, rate, is_sampled, is_link_full, has_open_uploads, expected_outcome
):
    monkeypatch.setattr(Settings, "liveness_timeout_seconds", 0.01)

    async def reserve_download():
        owner = IngestOwner(create_services())
        owner._ingests = {b"run": Mock()} if has_open_uploads else {}
        owner._pause_prefetches(is_link_full=is_link_full)
        model = ModelDownload(site_index=0, size=SIZE, bytes_left=SIZE, is_sampled=is_sampled)
        try:
            await owner._reserve_download("key", ReserveDownload(0, SIZE, rate, model=model))
        except RequestError as error:
            return error.code
        return "started"

    assert asyncio.run(reserve_download()) == expected_outcome


@pytest.mark.parametrize("has_opened", [False, True])
def test_download_at_a_publication_does_not_yield_to_the_ended_uploads(monkeypatch, has_opened):
    monkeypatch.setattr(Settings, "liveness_timeout_seconds", 0.01)

    async def reserve_download():
        services = create_services()
        run = SimpleNamespace(context=SimpleNamespace(position_by_index={0: 0}))
        services.links.views["default"] = SimpleNamespace(
            next_sample=set() if has_opened else {0}, run=run if has_opened else None
        )
        owner = IngestOwner(services)
        owner._wait_for_pacer = AsyncMock()
        owner._ingests = {b"run": Mock()}
        owner._pause_prefetches(is_link_full=True)
        owner._ingests.clear()
        model = ModelDownload(
            site_index=0, size=30_000_000, bytes_left=30_000_000, is_sampled=False
        )
        await owner._reserve_download("key", ReserveDownload(0, model.size, 250_000, model=model))
        return owner._download_budget.is_idle

    assert asyncio.run(reserve_download()) is False


@pytest.mark.parametrize("age_seconds", [100, 550])
def test_sampled_site_on_a_fast_link_precedes_a_prefetch_on_a_slower_one(age_seconds):
    async def list_started_keys():
        services = create_services()
        opened_at = services.links.clock.get_time() - age_seconds
        services.follower.get_loaded_state().attempt = SimpleNamespace(opened_at=opened_at)
        owner = IngestOwner(services)
        for key in range(3):
            owner._download_budget.start_transfer(key, 0, 0.0, is_exempt=False)
        tasks = {}
        for key, rate in (("prefetch", 2_500_000), ("sampled", FAST_RATE)):
            is_sampled = key == "sampled"
            model = ModelDownload(site_index=0, size=SIZE, bytes_left=SIZE, is_sampled=is_sampled)
            call = ReserveDownload(0, SIZE, rate, model=model)
            tasks[key] = asyncio.create_task(owner._reserve_download(key, call))
        await asyncio.sleep(0)

        owner._download_budget.end_transfer(0)
        owner._download_queue.start_transfers()

        await asyncio.wait(tasks.values(), return_when=asyncio.FIRST_COMPLETED)
        return [key for key, task in tasks.items() if task.done() and not task.exception()]

    assert asyncio.run(list_started_keys()) == ["sampled"]


async def list_start_order(downloads):
    """Each item is a job, the age of its attempt, and `rate` and `is_sampled` of site 0."""
    services, states, order = create_services(), {}, []
    services.get_job = lambda job: SimpleNamespace(
        follower=SimpleNamespace(get_loaded_state=lambda: states[job])
    )
    owner = IngestOwner(services)
    owner._wait_for_pacer = AsyncMock()
    owner._download_budget.start_transfer = lambda key, *_, **__: order.append(key)
    owner._download_budget.request_capacity = lambda fraction: False
    tasks = []
    for job, age_seconds, rate, is_sampled in downloads:
        attempt = SimpleNamespace(opened_at=services.links.clock.get_time() - age_seconds)
        states[job] = SimpleNamespace(current_settings=Settings(), attempt=attempt)
        services.links.views[job] = SimpleNamespace(
            next_sample=set() if job == "idle" else {0}, run=None
        )
        model = ModelDownload(site_index=0, size=SIZE, bytes_left=SIZE, is_sampled=is_sampled)
        call = ReserveDownload(0, SIZE, rate, model=model, job=job)
        tasks.append(asyncio.create_task(owner._reserve_download(job, call)))
    await asyncio.sleep(0)
    order.append("capacity is free")
    owner._download_budget.request_capacity = lambda fraction: True
    owner._download_queue.start_transfers()
    await asyncio.gather(*tasks)
    return order


def test_refresh_for_an_idle_job_waits_on_a_full_link_even_if_it_is_slow(monkeypatch):
    monkeypatch.setattr(Settings, "liveness_timeout_seconds", 0.01)

    async def reserve_download():
        owner = IngestOwner(services := create_services())
        services.links.views["idle"] = SimpleNamespace(next_sample=set(), run=None)
        owner._pause_prefetches(is_link_full=True)
        model = ModelDownload(site_index=0, size=SIZE, bytes_left=SIZE, is_sampled=False)
        call = ReserveDownload(0, SIZE, 250_000, model=model, job="idle")
        await owner._reserve_download("key", call)

    with pytest.raises(RequestError, match="more urgent transfers fill the link"):
        asyncio.run(reserve_download())


def test_downloads_of_several_jobs_start_in_the_order_of_their_latest_starts():
    downloads = [
        ("idle", 0, 250_000, False),
        ("prefetching", 500, 1_000_000, False),
        ("later", 0, 2_500_000, True),
        ("earlier", 60, FAST_RATE, True),
        ("slow prefetching", 0, 250_000, False),
    ]

    assert asyncio.run(list_start_order(downloads)) == [
        "slow prefetching",
        "capacity is free",
        "earlier",
        "later",
        "prefetching",
        "idle",
    ]
