"""A site's capacity, and the probabilities with which its jobs draw it one after another."""

import itertools
import random

import pytest

from secagg.protocol.rounds.joint_draw import rank_sites
from secagg.protocol.rounds.link_sharing import (
    Contention,
    compute_conditional_probability,
    find_contention,
)


@pytest.mark.parametrize(
    ("loads", "expected"),
    [
        pytest.param([0.2, 0.3, 0.5], None, id="all_fit"),
        pytest.param([3.0], None, id="single_job"),
        pytest.param([1.2, 1.2], Contention(("a", "b"), 1), id="always_one"),
        pytest.param([0.4] * 4, Contention(("a", "b", "c", "d"), 2), id="two_of_four"),
        pytest.param([0.2, 0.7, 0.4], Contention(("a", "b", "c"), 1), id="largest_decide"),
        pytest.param([0.99, 0.05], None, id="small_job_is_exempt"),
        pytest.param([1, 1, 0.05], Contention(("a", "b"), 1), id="small_job_beside_two"),
        pytest.param([1, 0.07, 0.06], Contention(("a", "b"), 1), id="exemption_is_limited"),
    ],
)
def test_capacity_is_the_number_of_the_largest_jobs_that_fit(loads, expected):
    assert find_contention(dict(zip("abcd", loads, strict=False))) == expected


def compute_set_probabilities(probabilities, capacity):
    """Return the exact distribution of the sets of jobs, if they draw in the dictionary's order."""
    distribution = {}
    for outcomes in itertools.product((False, True), repeat=len(probabilities)):
        is_sampled, total = {}, 1.0
        for job, outcome in zip(probabilities, outcomes, strict=True):
            value = compute_conditional_probability(job, probabilities, capacity, is_sampled)
            total *= value if outcome else 1 - value
            is_sampled[job] = outcome
        distribution[frozenset(filter(is_sampled.get, is_sampled))] = total
    return distribution


@pytest.mark.parametrize("seed", range(40))
def test_every_job_keeps_its_probability_within_the_capacity(seed):
    generator = random.Random(seed)
    values = [generator.uniform(0.05, 1) for _ in range(generator.randint(2, 6))]
    capacity = generator.randrange(1, len(values))
    scale = min(1, generator.choice([1, 1, 0.7]) * capacity / sum(values))
    probabilities = {f"job-{number}": scale * value for number, value in enumerate(values)}

    distribution = compute_set_probabilities(probabilities, capacity)

    assert not any(value for jobs, value in distribution.items() if len(jobs) > capacity)
    for job, expected in probabilities.items():
        total = sum(value for jobs, value in distribution.items() if job in jobs)
        assert total == pytest.approx(expected, abs=1e-6)


def test_no_two_jobs_are_tied_to_each_other():
    distribution = compute_set_probabilities(dict.fromkeys("abcd", 0.5), 2)

    pairs = [value for jobs, value in distribution.items() if len(jobs) == 2]
    assert pairs == pytest.approx([1 / 6] * 6)


def test_ranking_gives_each_site_its_probability():
    values, generator = [0.0, 0.1, 0.25, 0.65, 1.0], random.Random(0)
    probabilities = dict(enumerate(values * 40))

    samples = [rank_sites(probabilities, generator)[:80] for _ in range(500)]

    counts = [sum(index % 5 == kind for item in samples for index in item) for kind in range(5)]
    assert [count / (40 * 500) for count in counts] == pytest.approx(values, abs=0.01)
