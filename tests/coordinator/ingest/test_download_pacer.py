"""All sites of the main job download when the attempt opens.

A fluid model drives the production pacers of three nodes. Each download runs at its link's rate.
"""

import math
import random
from dataclasses import dataclass
from types import SimpleNamespace

import pytest

from secagg.coordinator.ingest.download_pacer import DownloadPacer
from secagg.coordinator.ingest.messages import ModelDownload
from tests.coordinator.ingest.views import SETTINGS

MODEL_SIZE, DELTA_SIZE = 80_000_000, 30_000_000
STEP_SECONDS = 0.5
SLOW_RATE = 250_000
SITE_COUNTS = {125_000_000: 90, 12_500_000: 270, 2_500_000: 180, SLOW_RATE: 60}
"""By download rate."""


@dataclass
class Site:
    index: int
    rate: int
    training_seconds: float
    has_trained: bool
    upload_rate: int | None = None
    stalls_at: float = math.inf
    stated_rate: int | None = None
    holds_model: bool = True
    """A site that has never trained fetches one while it is announced, if the round has time."""
    started_at: float | None = None

    @property
    def size(self):
        return DELTA_SIZE if self.holds_model else MODEL_SIZE

    @property
    def requested_at(self):
        return 3.0 if self.rate <= SLOW_RATE else 0.5

    @property
    def reported_at(self):
        return self.started_at + self.size / self.rate + self.training_seconds

    def get_sent_size(self, now):
        return int(min(max(0, min(now, self.stalls_at) - self.started_at) * self.rate, self.size))

    def create_request(self, *, is_sampled=True):
        return ModelDownload(
            site_index=self.index,
            size=self.size,
            bytes_left=self.size,
            is_sampled=is_sampled,
            training_seconds=self.training_seconds * self.has_trained,
            upload_rate=self.upload_rate or max(SLOW_RATE, self.rate // 4),
        )


def create_sites(seed=0, trained_fraction=0.25, site_counts=SITE_COUNTS):
    generator = random.Random(seed)
    rates = [rate for rate, count in site_counts.items() for _ in range(count)]
    return [
        Site(
            index,
            rate,
            10 + 50 * 500 ** (generator.random() - 1),
            generator.random() < trained_fraction,
        )
        for index, rate in enumerate(rates)
    ]


def create_view(sites):
    attempt = SimpleNamespace(
        number=2, settings=SETTINGS, opened_at=0.0, report_deadline=300.0, upload_deadline=570.0
    )
    context = SimpleNamespace(position_by_index={site.index: 0 for site in sites})
    return SimpleNamespace(
        state=SimpleNamespace(attempt=attempt, current_settings=SETTINGS),
        run=SimpleNamespace(attempt=attempt, context=context),
        expected_pacing=SimpleNamespace(narrow_upload_size=50_000_000, upload_size=61_000_000),
    )


def run_downloads(sites, *, has_prefetch=True, earlier_training_seconds=0.0, loaded_at=0.0):
    """Until `loaded_at`, the nodes' views are those of the previous attempt."""
    view, stale_view = create_view(sites), create_view([])
    vars(stale_view.state.attempt).update(opened_at=-390, report_deadline=-90, upload_deadline=180)
    for node_index in range(3):
        pacer, node_sites = DownloadPacer(), {site.index: site for site in sites[node_index::3]}
        if has_prefetch:
            request = Site(-1, SLOW_RATE, earlier_training_seconds, True).create_request(
                is_sampled=False
            )
            assert not pacer.add_request(-1, request, SLOW_RATE, view, -60.0)
        now = 0.0
        while any(site.started_at is None for site in node_sites.values()):
            now += STEP_SECONDS
            assert now < view.run.attempt.report_deadline
            inputs = (view if now >= loaded_at else stale_view, now, view.state)
            for key, site in node_sites.items():
                if now == site.requested_at:
                    rate = site.stated_rate or site.rate
                    if not pacer.add_request(key, site.create_request(), rate, *inputs):
                        site.started_at = now
                elif site.started_at is not None and site.rate <= SLOW_RATE:
                    size = site.get_sent_size(now)
                    if size > site.get_sent_size(now - STEP_SECONDS):
                        pacer.record_progress(key, size, now, has_ended=size == site.size)
            for key in pacer.select_downloads(*inputs):
                node_sites[key].started_at = now
    return sites


def get_peak_gbps(sites):
    sizes = [sum(site.get_sent_size(second) for site in sites) for second in range(200)]
    return max(end - start for start, end in zip(sizes, sizes[10:], strict=False)) * 8 / 10 / 1e9


def get_added_seconds(sites):
    unpaced_end = max(site.reported_at - site.started_at + site.requested_at for site in sites)
    return max(site.reported_at for site in sites) - unpaced_end


def get_longest_wait(sites):
    return max(site.started_at - site.requested_at for site in sites)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("trained_fraction", "max_gbps"), [(0.25, 2.5), (0.5, 2.5), (1.0, 1.5)])
def test_main_job_has_a_low_peak_and_no_later_report(seed, trained_fraction, max_gbps):
    sites = run_downloads(create_sites(seed, trained_fraction))

    assert get_peak_gbps(sites) < max_gbps
    assert get_added_seconds(sites) < 1e-6
    assert get_longest_wait([site for site in sites if site.rate == SLOW_RATE]) == 0


@pytest.mark.parametrize("seed", range(3))
def test_downloads_are_paced_while_the_node_still_loads_the_new_version(seed):
    sites = run_downloads(create_sites(seed), loaded_at=3.0)

    assert get_peak_gbps(sites) < 2.5
    assert get_added_seconds(sites) < 1e-6


@pytest.mark.parametrize("seed", range(3))
def test_whole_models_without_a_prefetch_delay_no_report(seed):
    """Their wait is bounded, so the peak is far above that with a prefetch."""
    sites = create_sites(seed)
    for site in sites:
        site.holds_model = site.has_trained or site.rate <= SLOW_RATE

    run_downloads(sites)

    assert get_peak_gbps(sites) < 7
    assert get_added_seconds(sites) < 1e-6
    assert get_longest_wait([site for site in sites if site.rate == SLOW_RATE]) == 0


@pytest.mark.xfail(strict=True, reason="TEST-9: the wait of a site that never trained is bounded")
@pytest.mark.parametrize("seed", range(3))
def test_whole_models_without_a_prefetch_have_a_low_peak(seed):
    sites = create_sites(seed)
    for site in sites:
        site.holds_model = site.has_trained or site.rate <= SLOW_RATE

    assert get_peak_gbps(run_downloads(sites)) < 3


@pytest.mark.parametrize(("has_prefetch", "max_seconds"), [(False, 0), (True, 5)])
def test_fast_links_alone_wait_only_while_a_slow_one_is_expected(has_prefetch, max_seconds):
    sites = create_sites(site_counts={12_500_000: 300, 2_500_000: 100})

    assert get_longest_wait(run_downloads(sites, has_prefetch=has_prefetch)) <= max_seconds


def test_site_with_a_slow_uplink_never_waits():
    sites = create_sites()
    for site in sites[:30]:
        site.upload_rate = SLOW_RATE

    assert get_longest_wait(run_downloads(sites)[:30]) == 0


def test_nothing_waits_before_any_site_has_trained():
    assert get_longest_wait(run_downloads(create_sites(trained_fraction=0.0))) <= 5


@pytest.mark.parametrize("holds_model", [False, True])
@pytest.mark.parametrize(("divisor", "max_seconds"), [(1, 48), (30, 3)])
def test_site_that_has_never_trained_waits_only_for_a_busy_node(holds_model, divisor, max_seconds):
    """Unpaced, the main job's 38 GB of models and deltas queue for bandwidth for up to 60 s."""
    sites = create_sites(site_counts={rate: n // divisor for rate, n in SITE_COUNTS.items()})
    for site in sites:
        site.holds_model = holds_model or site.has_trained or site.rate <= SLOW_RATE

    run_downloads(sites)

    untrained = [site for site in sites if not site.has_trained and site.rate > SLOW_RATE]
    assert get_longest_wait(untrained) <= max_seconds
    for site in untrained:  # A delta on a slower link ends before an unpaced model would.
        end_time = site.started_at + site.size / site.rate
        arrival_seconds = 0 if holds_model else 5
        assert end_time <= (MODEL_SIZE / site.rate + arrival_seconds if site.rate < 5e6 else 49)


def test_long_trainers_and_sites_that_may_be_like_them_start_at_once():
    sites = create_sites()
    for site in sites[:3]:
        site.training_seconds, site.has_trained = 250.0, True

    run_downloads(sites)

    assert get_longest_wait(sites[:3]) <= STEP_SECONDS
    assert get_longest_wait([site for site in sites if not site.has_trained]) <= 5
    assert get_longest_wait(sites) > 20


def test_long_trainer_outside_the_sample_protects_the_sites_that_have_never_trained():
    sites = run_downloads(create_sites(), earlier_training_seconds=250.0)

    assert get_longest_wait([site for site in sites if not site.has_trained]) <= 5


@pytest.mark.parametrize(
    ("changes", "max_seconds"),
    [
        pytest.param({"rate": 100_000}, 5, id="misses_the_report_deadline"),
        pytest.param({"upload_rate": 100_000}, 5, id="misses_the_upload_deadline"),
        pytest.param({"stalls_at": 10.0}, 41, id="vanishes"),
    ],
)
def test_nothing_waits_for_slow_sites_that_cannot_be_counted(changes, max_seconds):
    sites = create_sites()
    for site in sites:
        if site.rate == SLOW_RATE:
            vars(site).update(changes)

    assert get_longest_wait(run_downloads(sites)) <= max_seconds


def get_slack_seconds(sites):
    """Return the time from the last report of a paced site to that of a slow one that remains."""
    slow_sites = [site for site in sites if site.rate == SLOW_RATE and site.stalls_at == math.inf]
    paced_sites = [site for site in sites if site.rate > SLOW_RATE]
    return max(site.reported_at for site in slow_sites) - max(
        site.reported_at for site in paced_sites
    )


@pytest.mark.parametrize(("stated_rate", "min_seconds"), [(SLOW_RATE, 22.5), (150_000, 10)])
def test_paced_sites_report_well_before_the_slow_ones(stated_rate, min_seconds):
    """Whole models need more than the lowest rate. A slow node has lowered `stated_rate`."""
    sites = create_sites(trained_fraction=1.0)
    for site in sites:
        site.holds_model = site.rate == SLOW_RATE
        site.stated_rate = stated_rate if site.rate == SLOW_RATE else None

    assert get_slack_seconds(run_downloads(sites)) > min_seconds
