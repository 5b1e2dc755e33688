import pytest

from secagg.coordinator.ingest.bandwidth import SAMPLE_SECONDS, BandwidthBudget


def create_budget(worker_count):
    budget = BandwidthBudget()
    budget.worker_count = worker_count
    return budget


@pytest.mark.parametrize(
    ("rates", "is_urgent", "has_capacity"),
    [
        pytest.param([10**9] * 2, False, True, id="two_very_fast"),
        pytest.param([20 * 10**6] * 3, False, False, id="three_fast"),
        pytest.param([5 * 10**6] * 12, False, False, id="many_on_a_saturated_link"),
        pytest.param([250_000] * 100, False, True, id="slow_links"),
        pytest.param([0] * 100, False, True, id="stalled"),
        pytest.param([250_000] * 1000, True, True, id="urgent_ones_leave_half"),
    ],
)
def test_capacity_depends_on_the_measured_rates(rates, is_urgent, has_capacity):
    budget = create_budget(1)
    for key, rate in enumerate(rates):
        budget.start_transfer(key, 0, 0.0, is_urgent=is_urgent)
        budget.record_progress(key, rate, 1.0)

    assert budget.request_capacity(0.0, 0) == has_capacity


def test_transfer_that_never_starts_releases_its_capacity():
    budget = create_budget(1)
    for key in range(3):
        budget.start_transfer(key, 0, 0.0, is_urgent=False)
    assert not budget.request_capacity(0.0, 0)

    budget.advance_time(10.0)

    assert budget.request_capacity(10.0, 0)


def run_transfers(budget, node_rate, site_rate, stated_rate, seconds=300):
    """Return the last third's utilization and peak concurrency, with a queue that never ends."""
    bytes_left, next_key, byte_count, peak_count = {}, 0, 0, 0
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
        budget.advance_time(now)
        while budget.request_capacity(now, 0):
            budget.start_transfer(next_key, stated_rate, now, is_urgent=False)
            bytes_left[next_key], next_key = 80e6, next_key + 1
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
    ],
)
def test_budget_follows_the_link(worker_count, node_rate, site_rate, stated_rate):
    budget = create_budget(worker_count)

    utilization, peak_count = run_transfers(budget, node_rate, site_rate, stated_rate)

    assert utilization > 0.9
    assert peak_count <= 5 * max(node_rate / site_rate, 3 * worker_count)
