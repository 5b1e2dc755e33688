import asyncio
from types import SimpleNamespace

import pytest

from secagg.coordinator.ingest.bandwidth import BandwidthBudget
from secagg.coordinator.ingest.transfer_queue import TransferQueue, TransferRequest
from secagg.transport.errors import ErrorCode, RequestError

SIZE = 80_000_000
FAST_RATE = 125_000_000


def create_request(key, rate=FAST_RATE, **options):
    return TransferRequest(
        **{"key": key, "size": SIZE, "rate": rate, "seconds_left": 500} | options
    )


def create_full_budget():
    budget = BandwidthBudget()
    for key in range(3):
        budget.start_transfer(key, 0, 0.0, is_exempt=False)
    return budget


async def enqueue_requests(queue, requests):
    tasks = [asyncio.create_task(queue.acquire_transfer_slot(item, 120)) for item in requests]
    await asyncio.sleep(0)
    return tasks


def list_started_keys(requests):
    return [item.key for item in requests if item.has_started.is_set()]


@pytest.mark.parametrize(
    ("count", "options", "max_wait_seconds", "is_late"),
    [
        pytest.param(2, {}, 0, False, id="short_wait"),
        pytest.param(20, {}, 0, True, id="long_wait"),
        pytest.param(20, {}, 100, False, id="before_the_target"),
        pytest.param(20, {"is_prefetch": True}, 0, False, id="prefetches"),
        pytest.param(20, {"is_background": True}, 0, False, id="background"),
    ],
)
def test_only_a_wait_that_delays_the_attempt_is_late(count, options, max_wait_seconds, is_late):
    async def check():
        pacer = SimpleNamespace(max_wait_seconds=max_wait_seconds, can_start=lambda *_: True)
        queue = TransferQueue(create_full_budget(), pacer=pacer)
        await enqueue_requests(queue, [create_request(key, **options) for key in range(count)])
        assert queue.is_waiting_for_bandwidth
        assert queue.is_late(5) == is_late

    asyncio.run(check())


def test_least_slack_starts_first():
    async def check():
        budget = create_full_budget()
        queue = TransferQueue(budget)
        rates = {"fast": FAST_RATE, "medium": 20_000_000, "unmeasured": 0}
        requests = [create_request(key, rate) for key, rate in rates.items()]
        tasks = await enqueue_requests(queue, requests)
        for key in range(3):
            assert list_started_keys(requests) == list(rates)[3 - key :]
            budget.end_transfer(key)
            queue.start_transfers()
        await asyncio.gather(*tasks)

    asyncio.run(check())


@pytest.mark.parametrize("obstacle", ["bandwidth", "backlog"])
@pytest.mark.parametrize(
    ("options", "is_urgent"),
    [
        pytest.param({}, False, id="fast"),
        pytest.param({"rate": 250_000}, True, id="slow_link"),
        pytest.param({"rate": 625_000}, False, id="medium_link"),
        pytest.param({"rate": 625_000, "seconds_left": 300}, True, id="late_medium_link"),
        pytest.param({"rate": 2_500_000}, False, id="20_mbps"),
        pytest.param({"seconds_left": 1}, True, id="near_the_deadline"),
        pytest.param({"is_resumed": True}, True, id="resumed"),
        pytest.param({"size": 100_000}, True, id="small"),
    ],
)
def test_only_urgent_transfers_pass_a_waiting_one(obstacle, options, is_urgent):
    async def check():
        budget = create_full_budget() if obstacle == "bandwidth" else BandwidthBudget()
        queue = TransferQueue(budget, lambda: obstacle == "backlog")
        requests = [create_request("first", 0), create_request("second", **options)]
        await enqueue_requests(queue, requests)
        return list_started_keys(requests)

    assert asyncio.run(check()) == ["second"] * is_urgent


def test_fast_transfer_passes_slow_ones_that_wait_for_disk_space():
    async def check():
        queue = TransferQueue(BandwidthBudget())
        requests = [create_request(key, 250_000, reserve_disk=lambda: False) for key in range(2)]
        requests.append(create_request("fast"))
        await enqueue_requests(queue, requests)
        assert list_started_keys(requests) == ["fast"]
        assert queue.is_waiting_for_disk

    asyncio.run(check())


def test_refused_request_leaves_the_queue():
    queue = TransferQueue(create_full_budget())

    with pytest.raises(RequestError) as refusal:
        asyncio.run(queue.acquire_transfer_slot(create_request("fast"), 0.01))

    assert refusal.value.code is ErrorCode.BUSY
    assert not queue.is_waiting_for_bandwidth


def test_background_transfer_starts_last_and_leaves_capacity():
    async def check():
        budget = create_full_budget()
        queue = TransferQueue(budget)
        requests = [create_request("frozen", 250_000, is_background=True), create_request("model")]
        tasks = await enqueue_requests(queue, requests)
        assert list_started_keys(requests) == []
        for key, expected_keys in enumerate([["model"], ["model"], ["frozen", "model"]]):
            budget.end_transfer(key)
            queue.start_transfers()
            assert list_started_keys(requests) == expected_keys
        await asyncio.gather(*tasks)

    asyncio.run(check())
