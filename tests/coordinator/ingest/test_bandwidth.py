import random

import pytest

from secagg.coordinator.ingest.bandwidth import ADJUSTMENT_SECONDS, SAMPLE_SECONDS, BandwidthBudget
from secagg.coordinator.ingest.cpu_meter import get_available_fraction


def create_budget(worker_count):
    budget = BandwidthBudget()
    budget.worker_count = worker_count
    return budget


@pytest.mark.parametrize(
    ("count", "stated_rate", "rate", "has_capacity"),
    [
        pytest.param(2, 0, 10**9, True, id="two_very_fast"),
        pytest.param(3, 0, 20_000_000, False, id="three_fast"),
        pytest.param(12, 0, 5_000_000, False, id="unmeasured_sites_on_a_saturated_link"),
        pytest.param(20, 2_500_000, 1_000_000, False, id="slowed_by_the_node"),
        pytest.param(12, 250_000, 5_000_000, False, id="faster_than_stated"),
        pytest.param(100, 250_000, 250_000, True, id="slow_links"),
        pytest.param(100, 125_000_000, 0, True, id="stalled"),
    ],
)
def test_capacity_depends_on_the_demand(count, stated_rate, rate, has_capacity):
    budget = create_budget(1)
    for key in range(count):
        budget.start_transfer(key, stated_rate, 0.0, is_exempt=False)
        budget.record_progress(key, 30 * rate, 30.0)

    assert budget.request_capacity() == has_capacity


def test_exempt_transfers_leave_the_budget_to_the_others():
    budget = create_budget(1)
    for key in range(1000):
        budget.start_transfer(key, 250_000, 0.0, is_exempt=True)

    assert budget.request_capacity()


def test_transfer_that_never_starts_releases_its_capacity():
    budget = create_budget(1)
    for key in range(3):
        budget.start_transfer(key, 0, 0.0, is_exempt=False)
    assert not budget.request_capacity()

    budget.adjust_rate(10.0, 1.0, is_link_full=False)

    assert budget.request_capacity()


def run_transfers(budget, node_rate, site_rate, stated_rate, bottleneck, seconds=300, **options):
    """Return the last third's utilization and peak concurrency, with a queue that never ends."""
    bytes_left, next_key, byte_count, peak_count = {}, 0, 0, 0
    generator = random.Random(1)
    for step in range(int(seconds / SAMPLE_SECONDS)):
        now = step * SAMPLE_SECONDS
        size = int(min(site_rate, node_rate / max(1, len(bytes_left))) * SAMPLE_SECONDS)
        is_measured = now >= 2 * seconds / 3
        for key in list(bytes_left):
            budget.record_progress(key, size, now)
            bytes_left[key] -= size
            byte_count += size * is_measured
            if bytes_left[key] <= 0:
                del bytes_left[key]
                budget.end_transfer(key)
        if now % ADJUSTMENT_SECONDS == 0:
            load = min(1.0, len(bytes_left) * site_rate / node_rate)
            idle_fraction = {
                "cpu": get_available_fraction(1 - load, load, 0.001),
                "other_program": get_available_fraction(0.0, load, 0.001),
                "starvation": get_available_fraction(0.0, load, 0.1),
            }.get(bottleneck, 1.0)
            budget.adjust_rate(
                now, idle_fraction, is_link_full=bottleneck == "link" and load == 1, **options
            )
        while budget.request_capacity():
            budget.start_transfer(next_key, stated_rate, now, is_exempt=False)
            bytes_left[next_key], next_key = generator.uniform(50e6, 80e6), next_key + 1
        peak_count = max(peak_count, len(bytes_left) * is_measured)
    return byte_count / (node_rate * seconds / 3), peak_count


@pytest.mark.parametrize(
    ("worker_count", "node_rate", "site_rate", "stated_rate"),
    [
        pytest.param(8, 125e6, 12.5e6, 12_500_000, id="link_below_the_first_budget"),
        pytest.param(8, 125e6, 125e6, 125_000_000, id="sites_as_fast_as_the_node"),
        pytest.param(8, 125e6, 12.5e6, 0, id="unmeasured_sites"),
        pytest.param(2, 1250e6, 12.5e6, 12_500_000, id="link_above_the_first_budget"),
        pytest.param(2, 250e6, 2.5e6, 2_500_000, id="slow_sites"),
        pytest.param(2, 60e6, 2.5e6, 2_500_000, id="slow_sites_on_a_small_node"),
        pytest.param(2, 250e6, 2.5e6, 4_000_000, id="sites_slower_than_stated"),
    ],
)
@pytest.mark.parametrize("bottleneck", ["cpu", "link", None])
def test_budget_follows_the_node(worker_count, node_rate, site_rate, stated_rate, bottleneck):
    budget = create_budget(worker_count)

    utilization, peak_count = run_transfers(budget, node_rate, site_rate, stated_rate, bottleneck)

    assert utilization > 0.9
    min_count = max(node_rate / site_rate, 3 * worker_count)
    assert peak_count <= (1.5 if bottleneck else 5) * min_count


def test_starved_node_has_the_lowest_budget():
    utilization, _ = run_transfers(create_budget(2), 250e6, 2.5e6, 2_500_000, "starvation")

    assert utilization * 250e6 == pytest.approx(2 * 14e6, rel=0.1)


def test_each_burst_starts_with_at_most_the_first_budget():
    budget = create_budget(2)
    first_rate = budget.rate
    run_transfers(budget, 1250e6, 12.5e6, 12_500_000, "link")
    assert budget.rate > 10 * first_rate

    for now in (300.0, 302.0):
        budget.adjust_rate(now, 1.0, is_link_full=False)

    assert budget.rate == first_rate


@pytest.mark.parametrize(
    ("required_rate", "min_rate", "max_rate"), [(0, 0, 50e6), (112e6, 200e6, 260e6)]
)
def test_busy_machine_leaves_the_rate_that_the_rounds_require(required_rate, min_rate, max_rate):
    """Other programs fill the cores and delay the probe. 112 MB/s is a share of four main jobs."""
    utilization, _ = run_transfers(
        create_budget(3), 1e9, 2.5e6, 2_500_000, "starvation", required_rate=required_rate
    )

    assert min_rate < utilization * 1e9 < max_rate


@pytest.mark.parametrize(
    ("worker_count", "required_rate", "expected_rate"),
    [
        pytest.param(2, 28.1e6, 126e6, id="main_job_on_two_cores"),
        pytest.param(1, 1e6, 42e6, id="small_job"),
        pytest.param(2, 112e6, 126e6, id="four_jobs"),
        pytest.param(5, 28.1e6, 210e6, id="many_workers"),
    ],
)
def test_first_download_budget_covers_the_paced_rate(worker_count, required_rate, expected_rate):
    budget = BandwidthBudget()
    budget.worker_count = worker_count

    budget.allow_burst(required_rate)

    assert budget.rate == expected_rate
