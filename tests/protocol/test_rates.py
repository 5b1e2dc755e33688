"""The rate estimator, on a simulated clock."""

import random

import pytest

from secagg.protocol.rounds.rates import RateEstimator

SLOW_RATE = 250_000
STEP_SECONDS = 0.25


class Link:
    def __init__(self):
        self.estimator, self.now = RateEstimator(), 0.0

    def start(self, **options):
        self.estimator.start_transfer(self.now, **options)

    def carry(self, rate, seconds, **options):
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            self.estimator.add_bytes(int(rate * STEP_SECONDS), self.now, **options)
        return self.estimator.rate

    def transfer(self, byte_count, seconds):
        self.start()
        self.now += seconds
        self.estimator.add_bytes(byte_count, self.now)
        self.estimator.finish_transfer(self.now)
        return self.estimator.rate


@pytest.fixture
def link():
    return Link()


def test_stalled_small_transfer_measures_nothing(link):
    assert link.transfer(80_000, 6) == 0


@pytest.mark.parametrize("seconds", [1.6, 0.001], ids=["stalled", "already_buffered"])
def test_resumed_tail_does_not_change_the_rate(link, seconds):
    assert link.transfer(65_000_000, 260) == SLOW_RATE
    assert link.transfer(200_000, seconds) == SLOW_RATE


def test_long_transfer_follows_a_link_that_became_slower(link):
    assert link.transfer(80_000_000, 1) == 80_000_000
    assert link.transfer(80_000_000, 320) == SLOW_RATE


def test_unfinished_transfer_raises_the_rate_at_once_and_lowers_it_after_a_stall(link):
    link.transfer(900_000, 10)
    link.start()
    assert link.carry(1_000_000, 1) == 1_000_000

    link.start()
    assert link.carry(SLOW_RATE, 4) == 1_000_000
    assert link.carry(SLOW_RATE, 1) == SLOW_RATE


def test_bytes_that_fill_the_send_buffers_do_not_count(link):
    link.start(is_buffered=True)
    link.estimator.add_bytes(8_000_000, link.now)

    assert link.carry(SLOW_RATE, 10) == SLOW_RATE
    assert link.estimator.peak_rate == SLOW_RATE


def test_acknowledged_transfer_counts_its_buffered_bytes(link):
    link.start(is_buffered=True)
    link.estimator.add_bytes(1_000_000, link.now)
    link.estimator.finish_transfer(4.0)

    assert link.estimator.rate == SLOW_RATE


def test_old_samples_leave_the_window(link):
    link.start()
    link.carry(4 * SLOW_RATE, 100)

    assert link.carry(SLOW_RATE, 310) == link.estimator.peak_rate == SLOW_RATE


def test_discarded_transfer_does_not_lower_the_rate(link):
    link.transfer(10_000_000, 10)
    link.start()
    link.carry(SLOW_RATE, 6)
    link.estimator.discard_transfer()

    assert link.estimator.rate == 1_000_000


def test_stall_lowers_the_rate_but_not_its_upper_bound(link):
    link.estimator.set_upper_bound(10**8)
    link.start(sustained_seconds=10)
    link.carry(SLOW_RATE, 2)
    link.now += 60

    assert link.carry(SLOW_RATE, 1) < SLOW_RATE / 10
    assert link.estimator.max_rate == 10**8


def test_sustained_transfer_replaces_the_upper_bound_unless_it_is_discarded(link):
    link.estimator.set_upper_bound(SLOW_RATE)
    link.transfer(10_000_000, 10)
    link.start(sustained_seconds=10)
    link.carry(SLOW_RATE, 9)
    assert link.estimator.max_rate == 1_000_000

    link.carry(SLOW_RATE, 1)
    assert link.estimator.max_rate == SLOW_RATE

    link.estimator.discard_transfer()
    assert link.estimator.max_rate == 1_000_000


def test_lower_bound_never_lowers_the_rate(link):
    link.estimator.add_lower_bound(SLOW_RATE, 0.0)
    link.estimator.add_lower_bound(SLOW_RATE / 3, 1.0)

    assert link.estimator.rate == SLOW_RATE


@pytest.mark.parametrize("seed", range(20))
def test_varying_link_gives_its_mean_and_its_peak(link, seed):
    generator = random.Random(seed)
    rates = [generator.randrange(150_000, SLOW_RATE, 4) for _ in range(6)]
    link.start()
    for rate in rates:
        link.carry(rate, 40)

    assert link.estimator.rate == pytest.approx(sum(rates) / len(rates), abs=1)
    assert link.estimator.peak_rate == max(rates)
    assert link.estimator.observed_seconds == 240


@pytest.mark.parametrize(
    ("fraction", "expected_fraction"), [(0.6, 1.0), (0.1, 0.2), (1.0, 1.0), (3.0, 3.0)]
)
def test_full_node_link_lowers_a_rate_only_to_twice_the_transfer(link, fraction, expected_fraction):
    link.transfer(10 * SLOW_RATE, 10)
    link.start()

    rate = link.carry(fraction * SLOW_RATE, 30, is_node_link_full=True)
    link.estimator.finish_transfer(link.now)

    assert rate == link.estimator.rate == pytest.approx(expected_fraction * SLOW_RATE, rel=0.01)


def test_briefly_full_node_link_hides_no_slower_site_link(link):
    link.transfer(10 * SLOW_RATE, 10)
    link.start()
    link.carry(SLOW_RATE / 2, 4, is_node_link_full=True)

    assert link.carry(SLOW_RATE / 2, 60) == pytest.approx(SLOW_RATE / 2, rel=0.05)


def test_full_node_link_raises_no_first_rate(link):
    link.start()

    assert link.carry(SLOW_RATE, 30, is_node_link_full=True) == SLOW_RATE
