"""How the jobs of one site share its link: its capacity, and the probability of each sample.

A job's *load* is the fraction of a link that one of its attempts needs. A site's *capacity* is the
number of its jobs that may sample it for the same time. If their probabilities add up to at most
that, Sampford's design gives a distribution over the sets of at most that many jobs, in which every
job has exactly its own probability. Jobs draw at different times, so each takes its conditional
probability under that design, given the samples that exist already.

Systematic sampling has the same marginals, but would give two jobs the same sites.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from secagg.protocol.rounds.pacing import Pacing, get_transfer_seconds

MAX_EXEMPT_LOAD = 0.1
"""A site's smallest jobs need no capacity while their loads add up to at most this."""
_UPLOAD_WINDOW_FRACTION = 0.4
"""Uploads start after the last report, which leaves half of the window, and rates vary."""
_MIN_PROBABILITY = 1e-9
"""Keeps the odds finite, and leaves every set of jobs within the capacity a positive weight."""


class Rates(NamedTuple):
    """In bytes a second; 0 means not measured."""

    download: int = 0
    upload: int = 0


class Contention(NamedTuple):
    """At most `capacity` of `jobs` may sample the site for the same time."""

    jobs: tuple[str, ...]
    capacity: int


def compute_load(pacing: Pacing, rates: Rates) -> float:
    """Count the whole model, because a site that a job seldom samples has no recent version."""
    download_seconds = get_transfer_seconds((pacing.model_size, rates.download))
    upload_seconds = get_transfer_seconds((pacing.upload_size, rates.upload))
    seconds = max(download_seconds + upload_seconds, upload_seconds / _UPLOAD_WINDOW_FRACTION)
    return seconds / pacing.window_seconds


def find_contention(load_by_job: Mapping[str, float]) -> Contention | None:
    """Return None if the link carries all these jobs at once. It always carries one."""
    if sum(load_by_job.values()) <= 1:
        return None
    jobs = sorted(load_by_job, key=load_by_job.__getitem__, reverse=True)
    exempt_load = 0.0
    while exempt_load + load_by_job[jobs[-1]] <= MAX_EXEMPT_LOAD:
        exempt_load += load_by_job[jobs.pop()]
    capacity, total_load = 1, load_by_job[jobs[0]]
    while capacity < len(jobs) and (total_load := total_load + load_by_job[jobs[capacity]]) <= 1:
        capacity += 1
    return Contention(tuple(sorted(jobs)), capacity) if capacity < len(jobs) else None


def compute_conditional_probability(
    job: str, probability_by_job: Mapping[str, float], capacity: int, is_sampled: Mapping[str, bool]
) -> float:
    """`is_sampled` has an item for each other job whose sample for that time is known.

    The weight of a set S is the product of its jobs' odds, times `(sum(1 - p for S) + m)`, times
    `slack**m / m!`, where `m = capacity - len(S)` and `slack = capacity - sum(p)`.
    """
    probabilities = {
        name: min(max(value, _MIN_PROBABILITY), 1 - _MIN_PROBABILITY)
        for name, value in probability_by_job.items()
    }
    sampled = [value for name, value in probabilities.items() if is_sampled.get(name)]
    if (free_count := capacity - len(sampled)) <= 0:
        return 0.0
    slack = max(capacity - sum(probabilities.values()), _MIN_PROBABILITY)
    # By size, over the subsets of the undecided jobs: the sum of the products of their odds, and
    # the sum of those products times `sum(1 - p)`.
    products = [1.0] + [0.0] * free_count
    weighted_products = [0.0] * (free_count + 1)
    for name, value in probabilities.items():
        if name != job and name not in is_sampled:
            odds = value / (1 - value)
            for size in range(free_count, 0, -1):
                weighted_products[size] += odds * weighted_products[size - 1]
                weighted_products[size] += value * products[size - 1]
                products[size] += odds * products[size - 1]

    def sum_weights(max_size: int, complement_sum: float) -> float:
        return sum(
            slack**spare_count
            / math.factorial(spare_count)
            * (weighted_products[size] + products[size] * (complement_sum + spare_count))
            for size, spare_count in enumerate(range(max_size, -1, -1))
        )

    value, complement_sum = probabilities[job], sum(1 - item for item in sampled)
    weight = value / (1 - value) * sum_weights(free_count - 1, complement_sum + 1 - value)
    return weight / (weight + sum_weights(free_count, complement_sum))
