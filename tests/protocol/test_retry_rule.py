"""The retry check against linear algebra, and the leader's choice against all subsets."""

import itertools
import random
from types import SimpleNamespace

import numpy as np
import pytest

from secagg.protocol.membership import RosterEntry
from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.reporter_selection import ReporterSelection
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.state import RetryState
from secagg.protocol.wire import pack_indexes


def create_context(organizations, min_survivors=3, min_organizations=3):
    """The sample is the whole roster."""
    sites = [RosterEntry(f"site-{index}", name, b"") for index, name in enumerate(organizations)]

    def find_set_error(positions):
        names = [organizations[position] for position in positions]
        is_admissible = len(names) >= min_survivors and len(set(names)) >= min_organizations
        return None if is_admissible else "too few"

    return SimpleNamespace(
        roster=SimpleNamespace(sites=sites),
        policy=SimpleNamespace(
            sample_size=len(sites), min_survivors=min_survivors, min_organizations=min_organizations
        ),
        position_by_index=range(len(sites)),
        find_set_error=find_set_error,
    )


def create_sums(revealed_sets):
    packed_sets = tuple(pack_indexes(sorted(item)) for item in revealed_sets)
    return KnownSums().merge_sums(KnownSums(packed_sets))


def create_rule(organizations, revealed_sets, **options):
    return RetryRule(create_context(organizations, **options), create_sums(revealed_sets))


def select_reporters(context, revealed_sets, available, seed=0, omitted_sites=()):
    state = SimpleNamespace(
        known_sums=create_sums(revealed_sets),
        retry=RetryState(omitted_sites=dict.fromkeys(omitted_sites, Exclusion.BAD_SHARES)),
        abort_count=0,
    )
    exclusions = ReporterSelection(context, state, random.Random(seed)).select_exclusions(available)
    return None if exclusions is None else available - exclusions.keys()


def can_isolate(site_sets, site_count, isolated_sites):
    """Whether a nonzero combination of the sums holds only `isolated_sites`."""
    matrix = np.array([[index in item for index in range(site_count)] for item in site_sets], float)
    others = [index for index in range(site_count) if index not in isolated_sites]
    return np.linalg.matrix_rank(matrix[:, others]) < np.linalg.matrix_rank(matrix)


@pytest.mark.parametrize("seed", range(10))
def test_no_combination_of_permitted_sums_isolates_two_organizations(seed):
    generator, set_counts = random.Random(seed), []
    for _ in range(10):
        organizations, revealed_sets = generator.choices("abcdefgh", k=14), []
        context = create_context(organizations)
        for _ in range(30):
            survivors = set(generator.sample(range(14), generator.randint(8, 14)))
            rule = RetryRule(context, create_sums(revealed_sets))
            if not context.find_set_error(survivors) and rule.is_permitted(survivors):
                revealed_sets.append(survivors)

        for pair in itertools.combinations("abcdefgh", 2):
            sites = {index for index, name in enumerate(organizations) if name in pair}
            assert not can_isolate(revealed_sets, 14, sites)
        set_counts.append(len(revealed_sets))
    assert max(set_counts) >= 3


@pytest.mark.parametrize(
    "isolated_sites", [{6}, {6, 7}, {17, 18, 19}], ids=["site", "pair", "organization"]
)
def test_sums_that_combine_to_few_sites_are_refused_although_each_pair_differs(isolated_sites):
    sites = set(range(20))
    revealed_sets = [sites, sites - {0, 1, 2}, sites - {3, 4, 5}]
    survivors = sites - set(range(6)) - isolated_sites
    rule = create_rule("abcdefghijklmnopzzzz", revealed_sets)

    assert can_isolate([*revealed_sets, survivors], 20, isolated_sites)
    assert not rule.is_permitted(survivors)
    assert rule.list_exposed_sites(survivors) == [f"site-{item}" for item in sorted(isolated_sites)]


@pytest.mark.parametrize("min_organizations", [1, 2])
def test_sums_differ_by_three_sites_under_any_policy(min_organizations):
    sites, context = set(range(9)), create_context("aaabbbccc", 6, min_organizations)
    rule = RetryRule(context, create_sums([sites]))

    assert rule.list_exposed_sites(sites - {4}) == ["site-4"]
    assert rule.list_exposed_sites(sites - {0, 4}) == ["site-0", "site-4"]
    assert len(select_reporters(context, [sites], sites - {4})) == 6


def test_site_beyond_the_roster_adds_no_organization():
    rule = create_rule("abcdef", [{0, 1, 2, 3, 4, 5, 99}])

    assert not rule.is_permitted({2, 3, 4, 5})
    assert rule.list_exposed_sites({2, 3, 4, 5}) == ["site-0", "site-1", "(not in the roster)"]


def test_no_set_is_forgotten_when_the_state_is_full():
    generator, sites = random.Random(0), range(2400)
    site_sets = [set(generator.sample(sites, 500)) for _ in range(201)]
    organizations = list(map(str, sites))
    rule, full_rule = (create_rule(organizations, site_sets[:count]) for count in (20, 200))

    assert rule.is_permitted(site_sets[200]) and not full_rule.is_permitted(site_sets[200])
    assert not rule.is_permitted(site_sets[0] - {min(site_sets[0])})
    assert not full_rule.is_permitted(site_sets[199] - {min(site_sets[199])})
    assert full_rule.is_permitted(site_sets[0]) and len(full_rule.revealed_sets) < 140


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="TEST-9: opened vectors use up the common sites"
)
def test_each_of_many_retries_has_a_permitted_set():
    """In each retry, 7% of the sites are absent from the start and 7% drop out later."""
    context = create_context([str(index) for index in range(40)], min_survivors=21)
    for seed in range(20):
        generator, revealed_sets = random.Random(seed), [set(range(40))]
        for _ in range(8):
            participants = {index for index in range(40) if generator.random() < 0.93}
            live = {index for index in sorted(participants) if generator.random() < 0.93}

            survivors = select_reporters(context, revealed_sets, live, seed)

            assert survivors is not None, f"{seed=}, opened_count={len(revealed_sets)}"
            assert RetryRule(context, create_sums(revealed_sets)).is_permitted(survivors)
            revealed_sets.append(survivors)


@pytest.mark.parametrize("seed", range(20))
def test_leader_finds_a_set_whenever_the_rule_permits_one(seed):
    generator, feasible_count = random.Random(seed), 0
    for _ in range(60):
        size = generator.randint(3, 11)
        min_survivors = generator.randint(max(3, size // 2 + 1), size)
        organizations = [str(generator.randrange(2 * size)) for _ in range(size)]
        context, revealed_sets = create_context(organizations, min_survivors), []
        for _ in range(3):
            live = {index for index in range(size) if generator.random() < 0.9}
            rule = RetryRule(context, create_sums(revealed_sets))
            is_feasible = any(
                rule.is_permitted(set(subset)) and not context.find_set_error(subset)
                for count in range(min_survivors, len(live) + 1)
                for subset in itertools.combinations(live, count)
            )

            reporters = select_reporters(context, revealed_sets, live, seed)

            assert (reporters is not None) == is_feasible, (organizations, revealed_sets, live)
            if reporters is not None:
                assert rule.is_permitted(reporters) and not context.find_set_error(reporters)
                feasible_count += bool(revealed_sets)
                revealed_sets.append(reporters)
    assert feasible_count > 20


def test_another_sample_leaves_out_nobody():
    context = create_context(list(map(str, range(20))), 7)
    context.policy.sample_size = 10

    assert select_reporters(context, [range(10)], set(range(3, 13))) == set(range(3, 13))


@pytest.mark.parametrize(
    ("site_count", "min_survivors", "expected_difference"),
    [(40, 21, 10), (40, 27, 7), (40, 37, 3), (600, 400, 60), (600, 580, 10)],
)
def test_vectors_differ_by_a_quarter_of_the_sample_or_half_of_the_spare_sites(
    site_count, min_survivors, expected_difference
):
    sites = set(range(site_count))
    context = create_context(list(map(str, sites)), min_survivors)

    assert len(sites - select_reporters(context, [sites], sites - {7})) == expected_difference


@pytest.mark.parametrize("seed", range(10))
def test_difference_cannot_take_the_only_site_of_a_required_organization(seed):
    sites, context = set(range(21)), create_context("a" * 10 + "b" * 10 + "c", 14)

    # Either organization could subtract its own sites from a difference of only "a" and "b".
    assert select_reporters(context, [sites], sites - {0}, seed) is None
    assert select_reporters(context, [sites], sites, seed) == sites


def test_omitted_site_is_counted_if_no_version_is_possible_without_it():
    sites, context = set(range(5)), create_context("abcde", 4)

    assert select_reporters(context, [], sites, omitted_sites=[3, 1]) == sites - {3}
    assert select_reporters(context, [sites], sites, omitted_sites=[3]) == sites


@pytest.mark.xfail(strict=True, reason="SEC-9: the leader picks the cover without the weights")
def test_large_site_always_has_a_large_cover():
    sites, large_sites = set(range(40)), set(range(4, 40, 5))
    context = create_context(list(map(str, sites)), 27)

    for seed in range(40):
        assert len(large_sites - select_reporters(context, [sites], sites - {19}, seed)) > 1
