"""Draws each job's sample so that no site's link gets more jobs at once than it can carry.

No job waits for another's draw, and nothing is stored: each draw is conditional on the samples that
the other jobs have opened or announced for the same time, which a new leader finds in their states.
`link_sharing` gives those probabilities. They keep every sample uniform while a site's capacity
covers the sum of its jobs' probabilities, and are reduced proportionally beyond that.

Samples of consecutive periods do not constrain each other. Otherwise four jobs that each sample a
quarter of the sites would keep their first sites for ever.

Dependent samples have less entropy than `protocol.differencing` assumes: if four of them partition
the sites in every period, two periods' totals differ only by the dropouts. So a draw treats as many
of the fastest sites independently as that bound needs, even if their links are overbooked.
"""

import functools
import math
import random
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple

from secagg.protocol.differencing import are_samples_random_enough
from secagg.protocol.membership import Roster
from secagg.protocol.messages import Report
from secagg.protocol.rounds.link_sharing import (
    Contention,
    Rates,
    compute_conditional_probability,
    compute_load,
    find_contention,
)
from secagg.protocol.rounds.pacing import Pacing

_MAX_OVERLAP_FRACTION = 0.2
"""Of the shorter of two windows. One attempt's last uploads fit beside the other's training."""
_MAX_STAGGER_FRACTION = 0.15
"""Of the period: from the first job's opening to the last one's."""
_STAGGER_FRACTION = 0.05
"""Of the period: between two jobs' openings, which spreads their publications."""
_UNALIGNED_UTILIZATION = 0.8
"""Of a capacity. Without a common period, only spare capacity lets a site change its job."""
_SCALING_STEP_COUNT = 8
_RELEASE_STEP_COUNT = 16
_MAX_PROBABILITY = 1 - 1e-9
"""Keeps the odds finite."""
_MAX_LOG_ODDS_FACTOR = 60.0
_UNMEASURED_RATES = Rates()


class Window(NamedTuple):
    starts_at: float
    seconds: float

    def conflicts_with(self, other: "Window") -> bool:
        ends_at = min(self.starts_at + self.seconds, other.starts_at + other.seconds)
        overlap_seconds = ends_at - max(self.starts_at, other.starts_at)
        return overlap_seconds > _MAX_OVERLAP_FRACTION * min(self.seconds, other.seconds)


class Reservation(NamedTuple):
    """Sites, by roster index, whose links one attempt uses."""

    sites: Collection[int]
    window: Window


@dataclass(frozen=True, kw_only=True)
class JobDemand:
    """What one job asks of the sites' links now."""

    pacing: Pacing
    sample_size: int
    candidates: Collection[int]
    """The sites that the job can draw."""
    is_active: bool
    """False if the job is paused, archived or stalled. It then claims no share of any link."""
    period_seconds: float | None
    """None if its rounds run back to back, or it is archived."""
    slot_at: float | None
    samples: tuple[Reservation, ...]
    """The open and the announced sample, each with its expected window."""
    pending_samples: tuple[Reservation, ...]
    """The same, but the open one lasts until its last upload, and omits the sites that are done."""


class Allocation:
    """Every site's capacity and every job's probabilities, before any sample is considered."""

    def __init__(
        self, demands: Mapping[str, JobDemand], rates_by_site: Mapping[int, Rates]
    ) -> None:
        self._demands, self._rates_by_site = demands, rates_by_site
        self.uniform_probabilities = {
            job: min(1.0, demand.sample_size / max(len(demand.candidates), 1))
            for job, demand in demands.items()
        }
        periods = {demand.period_seconds for demand in demands.values() if demand.is_active}
        is_aligned = len(periods) == 1 and None not in periods
        self._utilization = 1.0 if is_aligned else _UNALIGNED_UTILIZATION
        jobs_by_site: dict[int, list[str]] = {}
        for job, demand in demands.items():
            sites = set(demand.candidates if demand.is_active else ())
            for index in sites.union(*(item.sites for item in demand.samples)):
                jobs_by_site.setdefault(index, []).append(job)
        self.contentions = {
            index: contention
            for index, jobs in jobs_by_site.items()
            if (contention := self._find_contention(index, jobs))
        }
        self.probabilities = self.uniform_probabilities
        """By job, for a site with enough capacity. Those make up for the others' reduced shares."""
        site_counts = Counter(self.contentions.values())
        for _ in range(_SCALING_STEP_COUNT):
            self.probabilities = self._raise_probabilities(site_counts)

    def _find_contention(self, index: int, jobs: list[str]) -> Contention | None:
        """An unmeasured link may be slow, so it gets the least capacity that reduces no share."""
        if (rates := self._rates_by_site.get(index, _UNMEASURED_RATES)).upload:
            return find_contention(
                {job: compute_load(self._demands[job].pacing, rates) for job in jobs}
            )
        total = sum(self.uniform_probabilities[job] for job in jobs)
        capacity = max(1, math.ceil(round(total / self._utilization, 2)))
        return Contention(tuple(sorted(jobs)), capacity) if capacity < len(jobs) else None

    def _raise_probabilities(self, site_counts: Mapping[Contention, int]) -> dict[str, float]:
        weights = {job: float(len(demand.candidates)) for job, demand in self._demands.items()}
        for contention, site_count in site_counts.items():
            lost_weight = site_count * (1 - self.get_scale(contention))
            for job in contention.jobs:
                weights[job] -= lost_weight
        return {
            job: min(1.0, demand.sample_size / max(weights[job], 1.0))
            for job, demand in self._demands.items()
        }

    def get_scale(self, contention: Contention) -> float:
        """Return the factor of `probabilities` that fits a site's jobs into its capacity."""
        jobs = [job for job in contention.jobs if self._demands[job].is_active]
        if len(jobs) <= contention.capacity:
            return 1.0
        total = sum(self.probabilities[job] for job in jobs)
        return min(1.0, self._utilization * contention.capacity / total)

    def list_reduced_shares(self, job: str) -> dict[int, float]:
        """By site: its probability, divided by that of a uniform sample, if that is below 99%."""
        if not self._demands[job].is_active:
            return {}
        factor = self.probabilities[job] / self.uniform_probabilities[job]
        return {
            index: share
            for index, contention in self.contentions.items()
            if job in contention.jobs
            and index in self._demands[job].candidates
            and (share := factor * self.get_scale(contention)) < 0.99
        }


class JointDraw:
    """Computes the probabilities with which each job samples each site, given the other jobs.

    All jobs share one object during a leader's term. Each registers with `add_job`, and its
    `Scheduler` calls `compute_probabilities` before a draw.
    """

    def __init__(self) -> None:
        self._demand_getters: dict[str, Callable[[float], JobDemand]] = {}
        self._rates_by_site: dict[int, Rates] = {}

    def add_job(self, job: str, get_demand: Callable[[float], JobDemand]) -> None:
        """`get_demand` takes the time."""
        self._demand_getters[job] = get_demand

    def record_rates(self, index: int, report: Report) -> None:
        """`report` is of any job. A rate that the site has let expire is still the best guess."""
        if report.download_rate or report.upload_rate:
            known = self.get_rates(index)
            self._rates_by_site[index] = Rates(
                report.download_rate or known.download, report.upload_rate or known.upload
            )

    def get_rates(self, index: int) -> Rates:
        return self._rates_by_site.get(index, _UNMEASURED_RATES)

    def _list_demands(self, now: float) -> dict[str, JobDemand]:
        """Omit the jobs whose transfers are too small to occupy a link."""
        demands = {job: get_demand(now) for job, get_demand in self._demand_getters.items()}
        return {job: demand for job, demand in demands.items() if demand.pacing.is_measurable}

    def _list_competing_demands(self, job: str, now: float) -> dict[str, JobDemand]:
        """Return those of `job` and the others, or none if `job` has the links to itself."""
        demands = self._list_demands(now) if len(self._demand_getters) > 1 else {}
        demands = {
            name: demand
            for name, demand in demands.items()
            if name == job or demand.is_active or demand.samples
        }
        return demands if job in demands and len(demands) > 1 else {}

    def has_competing_job(self, job: str, now: float) -> bool:
        return bool(self._list_competing_demands(job, now))

    def list_reduced_shares(self, job: str, now: float) -> dict[int, float]:
        demands = self._list_competing_demands(job, now)
        return Allocation(demands, self._rates_by_site).list_reduced_shares(job) if demands else {}

    def list_overbooked_sites(
        self, job: str, sites: Collection[int], window: Window, now: float
    ) -> set[int]:
        """Return those of `sites` whose measured links cannot carry `job` beside the other jobs."""
        demands = self._list_competing_demands(job, now)
        jobs_by_site: dict[int, set[str]] = {}
        for name, demand in demands.items():
            for reservation in demand.pending_samples:
                if name != job and reservation.window.conflicts_with(window):
                    for index in set(sites).intersection(reservation.sites):
                        jobs_by_site.setdefault(index, {job}).add(name)

        def is_overbooked(index: int) -> bool:
            rates = self.get_rates(index)
            loads = {
                item: compute_load(demands[item].pacing, rates) for item in jobs_by_site[index]
            }
            contention = find_contention(loads)
            return contention is not None and job in contention.jobs

        return set(filter(is_overbooked, jobs_by_site))

    def compute_probabilities(
        self, job: str, candidates: Collection[int], window: Window, roster: Roster, now: float
    ) -> dict[int, float] | None:
        """Return each candidate's probability for `window`, or None if no link is contended."""
        if not (demands := self._list_competing_demands(job, now)):
            return None
        own_demand = replace(demands[job], candidates=candidates, is_active=True)
        allocation = Allocation(demands | {job: own_demand}, self._rates_by_site)
        contended_sites = [
            index
            for index in sorted(candidates)
            if index in allocation.contentions and job in allocation.contentions[index].jobs
        ]
        if not contended_sites:
            return None
        probabilities = dict.fromkeys(candidates, allocation.probabilities[job])
        probabilities |= _condition_on_samples(job, contended_sites, window, demands, allocation)
        if window.starts_at <= now:  # Another job's attempt may outlast its expected window.
            overbooked_sites = self.list_overbooked_sites(job, contended_sites, window, now)
            probabilities |= dict.fromkeys(overbooked_sites, 0.0)

        uniform = allocation.uniform_probabilities[job]
        if are_samples_random_enough([uniform] * len(candidates), roster):
            contended_sites.sort(
                key=lambda item: compute_load(own_demand.pacing, self.get_rates(item))
            )
            batch_size = math.ceil(len(contended_sites) / _RELEASE_STEP_COUNT)
            for start in range(0, len(contended_sites), batch_size):
                values = fit_to_sample_size(probabilities.values(), own_demand.sample_size)
                if are_samples_random_enough(values, roster):
                    break
                probabilities |= dict.fromkeys(contended_sites[start : start + batch_size], uniform)
        return probabilities

    def align_slot(self, job: str, job_names: tuple[str, ...], slot_at: float, now: float) -> float:
        """Move the slot of the opening attempt to its job's phase, by at most half a period.

        Jobs with one period open shortly after one another, in the order of `job_names`. Each
        follows the first of them, except that a job's first slot follows any job that has one.
        """
        demands = self._list_demands(now) if len(self._demand_getters) > 1 else {}
        if job not in demands or (period := demands[job].period_seconds) is None:
            return slot_at
        jobs = [
            name for name in job_names if name in demands and demands[name].period_seconds == period
        ]
        rank = jobs.index(job)
        stagger_fraction = min(_STAGGER_FRACTION, _MAX_STAGGER_FRACTION / max(len(jobs) - 1, 1))
        for other_rank, name in enumerate(jobs if demands[job].slot_at is None else jobs[:rank]):
            if (other_slot_at := demands[name].slot_at) is not None:
                phase = other_slot_at + (rank - other_rank) * stagger_fraction * period
                return slot_at + math.remainder(phase - slot_at, period)
        return slot_at


def _condition_on_samples(
    job: str,
    sites: Collection[int],
    window: Window,
    demands: Mapping[str, JobDemand],
    allocation: Allocation,
) -> dict[int, float]:
    """Return the probabilities of `sites`, given the other jobs' samples for `window`."""
    samples_by_job = {
        name: samples
        for name, demand in demands.items()
        if name != job
        and (
            samples := [item.sites for item in demand.samples if item.window.conflicts_with(window)]
        )
    }
    sites_by_job = {name: set[int]().union(*samples) for name, samples in samples_by_job.items()}

    @functools.cache
    def get_probability(contention: Contention, sampling_jobs: tuple[str, ...]) -> float:
        scale = allocation.get_scale(contention)
        # A window can overlap two samples of one job, and a site may be in either.
        probabilities = {
            name: 1 - (1 - scale * allocation.probabilities[name]) ** max(sample_count, 1)
            for name in contention.jobs
            if (sample_count := len(samples_by_job.get(name, ())))
            or name == job
            or demands[name].is_active
        }
        is_sampled = {name: name in sampling_jobs for name in sites_by_job}
        return compute_conditional_probability(job, probabilities, contention.capacity, is_sampled)

    return {
        index: get_probability(
            allocation.contentions[index],
            tuple(name for name, sampled_sites in sites_by_job.items() if index in sampled_sites),
        )
        for index in sites
    }


def fit_to_sample_size(probabilities: Collection[float], sample_size: int) -> list[float]:
    """Return the probabilities that the first `sample_size` sites of `rank_sites` really have.

    A fixed size multiplies all odds by one factor, up to certainty if no other site can be drawn.
    """
    counts = Counter(min(value, _MAX_PROBABILITY) for value in probabilities)

    def scale_odds(value: float, log_factor: float) -> float:
        weight = value * math.exp(log_factor)
        return weight / (weight + 1 - value)

    low, high = -_MAX_LOG_ODDS_FACTOR, _MAX_LOG_ODDS_FACTOR
    while high - low > 1e-6:
        middle = (low + high) / 2
        total = sum(count * scale_odds(value, middle) for value, count in counts.items())
        low, high = (middle, high) if total < sample_size else (low, middle)
    return [item for value, count in counts.items() for item in [scale_odds(value, high)] * count]


def rank_sites(probabilities: Mapping[int, float], generator: random.Random) -> list[int]:
    """Order the sites so that a sample of the first ones has these probabilities (Pareto sampling).

    Sites of probability 0 are omitted. Equal probabilities give a uniform permutation.
    """

    def draw_key(index: int) -> float:
        value, probability = generator.random(), min(probabilities[index], _MAX_PROBABILITY)
        return value / (1 - value) * (1 - probability) / probability

    return sorted((index for index in sorted(probabilities) if probabilities[index]), key=draw_key)
