"""The leader's choice of a permitted survivor set, against a search of all subsets."""

import itertools
import random
from types import SimpleNamespace

import pytest

from secagg.protocol.membership import RosterEntry
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.survivor_search import select_deferred_sites, select_survivors
from secagg.protocol.wire import pack_indexes
from secagg.simulation.records.retry_search import find_permitted_set

MIN_ORGANIZATIONS = 3


def create_rule(organizations, revealed_sets, trailer_sets=(), possible_sets=(), **policy_changes):
    sites = [RosterEntry(f"site-{index}", name, b"") for index, name in enumerate(organizations)]
    policy = {"min_organizations": MIN_ORGANIZATIONS, "sample_size": len(sites), **policy_changes}
    context = SimpleNamespace(roster=SimpleNamespace(sites=sites), policy=SimpleNamespace(**policy))
    sums = KnownSums(
        *(
            tuple(pack_indexes(sorted(item)) for item in items)
            for items in (revealed_sets, trailer_sets)
        )
    )
    packed_sets = [pack_indexes(sorted(item)) for item in possible_sets]
    return RetryRule(context, KnownSums().merge_sums(sums), packed_sets)


def choose_survivors(rule, generator, participants, live, min_survivors):
    def is_admissible(sites):
        organization_count = len(rule.get_organizations(sites))
        return len(sites) >= min_survivors and organization_count >= rule.min_organizations

    deferred = select_deferred_sites(rule, participants, generator, is_admissible)
    return select_survivors(rule, live - deferred, live & deferred, is_admissible)


def is_permitted(organizations, revealed_sets, survivors):
    differences = ({organizations[index] for index in item ^ survivors} for item in revealed_sets)
    return all(not names or len(names) >= MIN_ORGANIZATIONS for names in differences)


def run_retry(generator, organizations, revealed_sets, min_survivors):
    """Sites are absent from the start or drop out later. Return the live and the chosen ones."""
    participants = {index for index in range(len(organizations)) if generator.random() < 0.93}
    live = {index for index in sorted(participants) if generator.random() < 0.93}
    rule = create_rule(organizations, revealed_sets)
    deferred = select_deferred_sites(
        rule, participants, generator, lambda sites: len(sites) >= min_survivors
    )
    survivors = select_survivors(
        rule, live - deferred, live & deferred, lambda sites: len(sites) >= min_survivors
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
    rule = create_rule([str(index) for index in range(20)], [range(10)], sample_size=10)

    assert select_deferred_sites(rule, set(range(3, 13)), random.Random(0), bool) == set()


def test_sums_that_combine_to_one_site_are_refused_although_each_pair_is_permitted():
    organizations, sites = [str(index) for index in range(20)], set(range(20))
    revealed_sets = [sites, sites - {0, 1, 2}, sites - {3, 4, 5}]
    survivors = sites - set(range(7))
    assert is_permitted(organizations, revealed_sets, survivors)

    assert create_rule(organizations, revealed_sets).list_exposed_sites(survivors) == ["site-6"]


@pytest.mark.parametrize("min_organizations", [1, 2])
def test_sums_differ_by_three_sites_under_any_policy(min_organizations):
    sites = set(range(9))
    rule = create_rule("aaabbbccc", [sites], min_organizations=min_organizations)

    assert rule.list_exposed_sites(sites - {4}) == ["site-4"]
    assert rule.list_exposed_sites(sites - {0, 4}) == ["site-0", "site-4"]
    assert len(choose_survivors(rule, random.Random(0), sites, sites - {4}, 6)) == 6


def test_sums_of_one_organization_do_not_combine_to_one_site():
    sites = set(range(20))
    rule = create_rule("a" * 20, [sites, sites - {0, 1, 2}, sites - {3, 4, 5}], min_organizations=1)

    assert rule.list_exposed_sites(sites - set(range(7))) == ["site-6"]


@pytest.mark.parametrize("seed", range(20))
def test_search_avoids_a_second_revealed_set(seed):
    sites = set(range(10))
    rule = create_rule("abcdefghij", [sites - {0, 1, 2}, sites])

    assert len(choose_survivors(rule, random.Random(seed), sites - {5}, sites - {5}, 7)) == 7


@pytest.mark.parametrize("seed", range(4))
def test_retries_find_a_permitted_set_among_several_revealed_ones(seed):
    generator, feasible_count = random.Random(seed), 0
    for _ in range(50):
        size = generator.randint(8, 13)
        min_survivors, sites = -(-2 * size // 3), range(size)
        revealed_sets = [
            set(generator.sample(sites, generator.randint(min_survivors, size)))
            for _ in range(generator.randint(2, 3))
        ]
        live = {index for index in sites if generator.random() < 0.9}
        rule = create_rule(list(map(str, sites)), revealed_sets)
        is_feasible = any(
            rule.is_permitted(set(subset))
            for count in range(min_survivors, len(live) + 1)
            for subset in itertools.combinations(live, count)
        )

        survivors = choose_survivors(rule, generator, live, live, min_survivors)

        assert (survivors is not None) == is_feasible
        feasible_count += is_feasible
    assert feasible_count > 20


@pytest.mark.parametrize("seed", range(10))
def test_only_site_of_an_organization_stays_after_a_trailer(seed):
    organizations, sites = "a" * 10 + "b" * 10 + "c", set(range(21))
    arguments = (random.Random(seed), sites - {0}, sites - {0}, 14)

    survivors = choose_survivors(create_rule(organizations, [], [sites]), *arguments)

    assert len(survivors) == 18
    assert {organizations[index] for index in sites - survivors} == {"a", "b"}
    # Either organization could subtract its own sites from the difference of two vectors.
    assert choose_survivors(create_rule(organizations, [sites]), *arguments) is None


@pytest.mark.parametrize(
    ("site_count", "min_survivors", "expected_difference"),
    [(40, 27, 10), (40, 34, 6), (40, 37, 3), (600, 400, 60), (600, 580, 20)],
)
def test_vectors_differ_by_as_many_sites_as_can_be_spared(
    site_count, min_survivors, expected_difference
):
    sites = set(range(site_count))
    rule = create_rule(list(map(str, sites)), [sites])

    survivors = choose_survivors(rule, random.Random(0), sites, sites - {7}, min_survivors)

    assert len(sites - survivors) == expected_difference


def test_no_set_is_forgotten_when_the_state_is_full():
    generator, sites = random.Random(0), range(2400)
    site_sets = [set(generator.sample(sites, 500)) for _ in range(201)]
    organizations = list(map(str, sites))
    rule, full_rule = (create_rule(organizations, site_sets[:count]) for count in (20, 200))

    assert rule.is_permitted(site_sets[200]) and not full_rule.is_permitted(site_sets[200])
    assert not rule.is_permitted(site_sets[0] - {min(site_sets[0])})
    assert not full_rule.is_permitted(site_sets[199] - {min(site_sets[199])})
    assert full_rule.is_permitted(site_sets[0]) and len(full_rule.known_sets) < 140


@pytest.mark.parametrize("seed", range(3))
def test_rule_agrees_with_the_independent_check_of_the_simulator(seed):
    generator, outcomes = random.Random(seed), []
    while len(outcomes) < 120:
        organizations, revealed_sets = generator.choices(range(6), k=16), []
        for _ in range(6):
            survivors = frozenset(generator.sample(range(16), generator.randint(12, 16)))
            rule = create_rule(organizations, revealed_sets)
            expected = find_permitted_set(
                survivors, revealed_sets, organizations, 3, survivors.__eq__
            )

            outcomes.append(rule.is_permitted(survivors))

            assert outcomes[-1] == (expected is not None)
            revealed_sets += [survivors] * outcomes[-1]
    assert 20 < sum(outcomes) < 100


@pytest.mark.parametrize("isolated_sites", [{6, 7}, {17, 18, 19}], ids=["pair", "organization"])
def test_sums_do_not_combine_to_a_pair_or_an_organization(isolated_sites):
    sites = set(range(20))
    rule = create_rule("abcdefghijklmnopzzzz", [sites, sites - {0, 1, 2}, sites - {3, 4, 5}])

    assert not rule.is_permitted(sites - set(range(6)) - isolated_sites)


@pytest.mark.xfail(strict=True, reason="SEC-9: the leader picks the cover without the weights")
def test_large_site_always_has_a_large_cover():
    sites, large_sites = set(range(40)), set(range(4, 40, 5))
    rule, live = create_rule(list(map(str, sites)), [sites]), sites - {19}

    for seed in range(40):
        assert len(large_sites - choose_survivors(rule, random.Random(seed), live, live, 27)) > 1


def test_equal_set_is_refused_if_another_revealed_set_differs_by_one_site():
    survivors = set(range(5))

    assert create_rule("abcde", [survivors]).is_permitted(survivors)
    rule = create_rule("abcde", [survivors, survivors - {1}])
    assert rule.list_exposed_sites(survivors) == ["site-1"]


@pytest.mark.parametrize(
    ("organizations", "min_organizations", "expected_count"),
    [
        ("abcdefghijkl", 5, 5),
        ("aabbcc", 3, 3),
        ("aabbccde", 5, 3),
        ("aabbcde", 4, 3),
        ("aabc", 3, 2),
    ],
)
def test_trailers_differ_by_every_organization_that_can_lose_a_site(
    organizations, min_organizations, expected_count
):
    sites = set(range(len(organizations)))
    rule = create_rule(organizations, [], [sites], min_organizations=min_organizations)

    for absent in itertools.combinations(sites, max(3, expected_count)):
        is_covered = len({organizations[index] for index in absent}) >= expected_count
        assert rule.is_permitted(sites - set(absent)) == is_covered
    for absent in itertools.combinations(sites, expected_count - 1):
        assert not rule.is_permitted(sites - set(absent))


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(
    ("organizations", "absent_sets", "min_survivors"),
    [
        ("aaaabbbccd", [set(), {0, 4, 7}, {4, 8}], 7),
        ("abcdefghijklmno", [{4}, {0, 1}, {2, 3}, {0, 1, 2, 3, 5}], 9),
    ],
    ids=["only_site", "combination"],
)
def test_search_extends_beyond_the_covering_sites(organizations, absent_sets, min_survivors, seed):
    *revealed_sets, live = (set(range(len(organizations))) - item for item in absent_sets)
    rule = create_rule(organizations, revealed_sets)

    assert choose_survivors(rule, random.Random(seed), live, live, min_survivors)


def test_possible_sets_defer_few_uploads_of_a_large_sample():
    generator, sites = random.Random(0), set(range(600))
    possible_sets = [set(generator.sample(range(600), 540)) for _ in range(15)]
    rule = create_rule([str(index % 380) for index in sites], [], possible_sets=possible_sets)

    assert len(select_deferred_sites(rule, sites, generator, lambda item: len(item) >= 400)) < 100
    for item in possible_sets:
        for live in (item | {min(sites - item)}, item - {min(item)}):
            survivors = choose_survivors(rule, generator, sites, live, 400)
            assert len(survivors ^ item) not in (1, 2)


def test_possible_set_without_spare_sites_can_be_repeated():
    sites, possible_set = set(range(600)), set(range(400))
    rule = create_rule(list(map(str, sites)), [], possible_sets=[possible_set])

    assert choose_survivors(rule, random.Random(0), sites, set(range(401)), 400) == possible_set


@pytest.mark.parametrize("site_count", range(6, 10))
def test_deferred_sites_leave_no_avoidable_small_difference(site_count):
    def is_admissible(survivors):
        return len(survivors) >= min_survivors

    generator, sites = random.Random(site_count), set(range(site_count))
    min_survivors = round(2 * site_count / 3)
    for _ in range(150):
        absent_sets = [generator.sample(sorted(sites), generator.randint(0, 2)) for _ in range(5)]
        possible_sets = [sites - set(item) for item in absent_sets]
        rule = create_rule(list(map(str, sites)), [], possible_sets=possible_sets)

        survivors = choose_survivors(rule, generator, sites, sites, min_survivors)

        best = select_survivors(rule, set(), sites, is_admissible)
        assert rule.list_close_flags(survivors) == rule.list_close_flags(best)
