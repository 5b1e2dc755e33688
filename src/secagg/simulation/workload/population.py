"""Seeded draws: each site's organization, sample count, link and region, and the dropouts.

Every process derives the same values from the scenario. A site's index is its roster index.
"""

from collections.abc import Collection, Sequence
from enum import IntEnum
from statistics import fmean

import numpy as np
from numpy.typing import NDArray

from secagg.simulation.workload.scenario import Bug, Dropout, RecordsTable, Scenario, round_to_count

_ZIPF_EXPONENT = 0.6
_PARETO_SHAPE = 1.1


class Stream(IntEnum):
    """Independent random streams, so that a change to one table leaves the other draws intact."""

    ORGANIZATIONS = 1
    RECORDS = 2
    LINKS = 3
    DROPOUTS = 4
    RESETS = 5
    MODEL = 6
    POOL = 7
    COMMON_UPDATE = 8
    SITE_UPDATE = 9
    FAULT_TARGETS = 10
    UPDATE_SCALES = 11
    RATES = 12
    BUGS = 13
    REGIONS = 14
    SUBSCRIBERS = 15


def create_generator(seed: int, stream: Stream, *keys: int) -> np.random.Generator:
    return np.random.default_rng([seed, stream, *keys])


def apportion_total(total: int, weights: NDArray[np.float64]) -> NDArray[np.int64]:
    """Split `total` in proportion to `weights` by the largest remainder method."""
    quotas = total * weights / weights.sum()
    counts: NDArray[np.int64] = np.floor(quotas).astype(np.int64)
    counts[np.argsort(counts - quotas, kind="stable")[: total - counts.sum()]] += 1
    return counts


def format_site_id(site_index: int) -> str:
    return f"site-{site_index:06d}"


class Population:
    """The properties of a scenario's sites, and the dropouts and bugs of each attempt.

    All are derived from the scenario's seed, so the director, the site processes and the oracle
    each create an equal object.
    """

    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        seed, site_count = scenario.seed, scenario.federation.sites
        self.organizations = _assign_groups(
            create_generator(seed, Stream.ORGANIZATIONS),
            _compute_zipf_sizes(site_count, scenario.federation.organizations or site_count),
        )
        self.sample_counts = _draw_sample_counts(
            create_generator(seed, Stream.RECORDS), scenario.records, site_count
        )
        fractions = np.array([link.fraction for link in scenario.links] or [1.0])
        self.link_indexes = _assign_groups(
            create_generator(seed, Stream.LINKS), apportion_total(site_count, fractions)
        )
        self._region_indexes = _assign_groups(
            create_generator(seed, Stream.REGIONS),
            apportion_total(site_count, np.array(scenario.site_fractions or [1.0])),
        )
        order = create_generator(scenario.job_seed, Stream.SUBSCRIBERS).permutation(site_count)
        self.is_subscriber = order < scenario.subscriber_count
        """For each site, whether it runs the scenario's selected job."""

    def get_region_name(self, site_index: int) -> str | None:
        regions = self._scenario.regions
        return regions[self._region_indexes[site_index]].name if regions else None

    def select_sites(self, sites: Sequence[int], region_names: Collection[str]) -> set[int]:
        """Return those of `sites` that are in one of the regions."""
        return {site for site in sites if self.get_region_name(site) in region_names}

    def get_distance_seconds(self, site_index: int, replica_name: str) -> float:
        """Return the round-trip time from the site's region to that of the replica."""
        scenario, region_name = self._scenario, self.get_region_name(site_index)
        match = scenario.find_replica_link(region_name, replica_name) if region_name else None
        return match[0].rtt_ms / 1000 if match else 0.0

    def count_stable_sites(self) -> int:
        """Omit the sites whose links reset: of thousands, some are reconnecting at any instant."""
        links, indexes = self._scenario.links, self.link_indexes[self.is_subscriber]
        return sum(not (links and links[index].reset_seconds) for index in indexes)

    def get_train_seconds(self, site_index: int) -> float:
        """Interpolate `train_seconds` linearly between the smallest and the largest count."""
        records = self._scenario.records
        bounds = (records.lower_bound, records.max)
        count = self.sample_counts[site_index]
        return float(np.interp(count, bounds, self._scenario.timing.train_seconds))

    def get_link_rates(self, site_index: int) -> tuple[float, float] | None:
        """Return the mean download and upload rates in bytes a second, or None without links."""
        if not self._scenario.links:
            return None
        link = self._scenario.links[self.link_indexes[site_index]]
        factor = 1e6 / 8 * fmean(link.rate_range or (1.0,))
        return factor * link.down_mbps, factor * link.up_mbps

    def compute_min_round_seconds(self, site_index: int, down_bytes: int, up_bytes: int) -> float:
        """Return the time that the site needs to download, train and upload."""
        seconds = self.get_train_seconds(site_index)
        if rates := self.get_link_rates(site_index):
            seconds += down_bytes / rates[0] + up_bytes / rates[1]
        return seconds

    def draw_dropouts(self, attempt: int, sample: Sequence[int]) -> dict[int, Dropout]:
        """Return the dropout of each site that drops out. Earlier table entries choose first."""
        generator = create_generator(self._scenario.seed, Stream.DROPOUTS, attempt)
        remaining = np.sort(np.array(sample))
        dropouts: dict[int, Dropout] = {}
        for dropout in self._scenario.dropouts:
            if dropout.applies_to(attempt):
                candidates = self._shuffle_sites(remaining, generator)
                priorities = self._get_priorities(dropout, generator)[candidates]
                candidates = candidates[np.argsort(priorities, kind="stable")]
                count = round_to_count(dropout.fraction, len(sample))
                dropouts.update(dict.fromkeys(candidates[:count].tolist(), dropout))
                remaining = np.sort(candidates[count:])
        return dropouts

    def draw_bugs(self, base_version: int, sample: Sequence[int]) -> dict[int, Bug]:
        """Return the bug of each buggy site. A retry with the same sample gets the same sites."""
        generator = create_generator(self._scenario.job_seed, Stream.BUGS, base_version)
        bugs = [
            bug
            for bug in self._scenario.bugs
            if bug.versions is None or base_version + 1 in bug.versions
            for _ in range(bug.count)
        ]
        return dict(zip(generator.permutation(sorted(sample)).tolist(), bugs, strict=False))

    def _shuffle_sites(
        self, sites: NDArray[np.int64], generator: np.random.Generator
    ) -> NDArray[np.int64]:
        """With several jobs, all of them use one order of the whole roster for an attempt number.

        A site that vanishes leaves all its jobs. With independent orders, each job would lose its
        own `fraction` and, in addition, the sites that the other jobs have drawn.
        """
        if not self._scenario.jobs:
            return generator.permutation(sites)
        order = generator.permutation(len(self.sample_counts))
        return order[np.isin(order, sites)]

    def _get_priorities(
        self, dropout: Dropout, generator: np.random.Generator
    ) -> NDArray[np.float64] | NDArray[np.int64]:
        """Return a sort key for each site; sites with the lowest keys drop out."""
        if dropout.select == "largest":
            return -self.sample_counts
        if dropout.select == "organization":
            return generator.permutation(int(self.organizations.max()) + 1)[self.organizations]
        if dropout.select == "slowest" and self._scenario.links:
            times = [1 / link.down_mbps + 1 / link.up_mbps for link in self._scenario.links]
            return -np.array(times)[self.link_indexes]
        return np.zeros(len(self.sample_counts))


def _compute_zipf_sizes(site_count: int, organization_count: int) -> NDArray[np.int64]:
    """Organizations whose quota is below one site get one; the others share the rest."""
    weights = np.arange(1.0, organization_count + 1) ** -_ZIPF_EXPONENT
    shared_totals = site_count - organization_count + np.arange(1, organization_count + 1)
    head_count = np.count_nonzero(shared_totals * weights >= np.cumsum(weights))
    sizes = np.ones(organization_count, dtype=np.int64)
    sizes[:head_count] = apportion_total(shared_totals[head_count - 1], weights[:head_count])
    return sizes


def _assign_groups(generator: np.random.Generator, sizes: NDArray[np.int64]) -> NDArray[np.int64]:
    return generator.permutation(np.repeat(np.arange(len(sizes)), sizes))


def _draw_sample_counts(
    generator: np.random.Generator, records: RecordsTable, site_count: int
) -> NDArray[np.int64]:
    if records.distribution == "constant":
        return np.full(site_count, records.max)
    uniform, ratio = generator.random(site_count), records.max / records.lower_bound
    if records.distribution == "loguniform":
        factors = ratio**uniform
    else:
        factors = (1 - uniform * (1 - ratio**-_PARETO_SHAPE)) ** (-1 / _PARETO_SHAPE)
    return np.rint(records.lower_bound * factors).astype(np.int64)
