"""The leader's choice of a permitted survivor set, against a search of all subsets."""

import itertools
import random
from types import SimpleNamespace

import pytest

from secagg.protocol.membership import RosterEntry
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.wire import pack_indexes

MIN_ORGANIZATIONS = 3


def create_rule(organizations, revealed_sets):
    sites = [RosterEntry(f"site-{index}", name, b"") for index, name in enumerate(organizations)]
    view = SimpleNamespace(
        roster=SimpleNamespace(sites=sites),
        policy=SimpleNamespace(min_organizations=MIN_ORGANIZATIONS),
        state=SimpleNamespace(revealed_sets=[pack_indexes(item) for item in revealed_sets]),
    )
    return RetryRule(view)


def is_permitted(organizations, revealed_sets, survivors):
    differences = ({organizations[index] for index in item ^ survivors} for item in revealed_sets)
    return all(not names or len(names) >= MIN_ORGANIZATIONS for names in differences)


def run_retry(generator, organizations, revealed_sets, min_survivors):
    """Sites are absent from the start or drop out later. Return the live and the chosen ones."""
    participants = {index for index in range(len(organizations)) if generator.random() < 0.93}
    live = {index for index in sorted(participants) if generator.random() < 0.93}
    rule = create_rule(organizations, revealed_sets)
    deferred = rule.select_deferred_sites(participants, generator)
    survivors = rule.select_survivors(
        live - deferred, live & deferred, lambda sites: len(sites) >= min_survivors
    )
    assert survivors is None or live - deferred <= survivors <= live
    return live, survivors


@pytest.mark.parametrize("seed", range(20))
def test_retry_counts_as_many_sites_as_the_rule_permits(seed):
    generator = random.Random(seed)
    for _ in range(30):
        size = generator.randint(3, 10)
        min_survivors = max(3, -(-2 * size // 3))
        organizations = [str(generator.randrange(2 * size)) for _ in range(size)]
        revealed = set(generator.sample(range(size), generator.randint(min_survivors, size)))

        live, survivors = run_retry(generator, organizations, [revealed], min_survivors)

        permitted_sizes = [
            count
            for count in range(min_survivors, len(live) + 1)
            for subset in itertools.combinations(live, count)
            if is_permitted(organizations, [revealed], set(subset))
        ]
        assert (survivors and len(survivors)) == max(permitted_sizes, default=None)
        assert survivors is None or is_permitted(organizations, [revealed], survivors)


@pytest.mark.parametrize("seed", range(20))
def test_each_of_many_retries_has_a_permitted_set(seed):
    generator, organizations = random.Random(seed), [str(index) for index in range(40)]
    revealed_sets = [set(range(40))]
    for _ in range(8):
        _, survivors = run_retry(generator, organizations, revealed_sets, 21)

        assert is_permitted(organizations, revealed_sets, survivors)
        revealed_sets.append(set(survivors))


def test_another_sample_defers_nobody():
    rule = create_rule([str(index) for index in range(20)], [range(10)])

    assert rule.select_deferred_sites(set(range(3, 13)), random.Random(0)) == set()


def test_sums_that_combine_to_one_site_are_refused_although_each_pair_is_permitted():
    organizations, sites = [str(index) for index in range(20)], set(range(20))
    revealed_sets = [sites, sites - {0, 1, 2}, sites - {3, 4, 5}]
    survivors = sites - set(range(7))
    assert is_permitted(organizations, revealed_sets, survivors)

    assert create_rule(organizations, revealed_sets).list_exposed_sites(survivors) == ["site-6"]
