"""How fixed groups are formed, and that no sequence of enrollments and revocations changes one."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.protocol.membership import Roster, RosterEntry
from secagg.protocol.tasks.groups import (
    extend_groups,
    list_enrolled_sites,
    list_usable_groups,
    regroup_sites,
)

ORGANIZATIONS = st.lists(st.integers(0, 6), max_size=25)
PROPERTY_SETTINGS = settings(max_examples=300, deadline=None, derandomize=True)


def enroll_sites(roster, organizations):
    entries = (
        RosterEntry(f"site-{index}", f"organization-{organization}", b"")
        for index, organization in enumerate(organizations, len(roster.sites))
    )
    roster = replace(roster, sites=(*roster.sites, *entries))
    return replace(roster, groups=extend_groups(roster))


def create_roster(organizations):
    return enroll_sites(Roster("federation", 0, ()), organizations)


def revoke_sites(roster, indexes):
    sites = (
        replace(site, is_revoked=True) if index in indexes else site
        for index, site in enumerate(roster.sites)
    )
    return replace(roster, sites=tuple(sites))


def assert_valid_groups(roster, groups):
    members = [index for group in groups for index in group]
    assert len(members) == len(set(members))
    for group in groups:
        assert 3 <= len(group) <= 5
        assert len({roster.sites[index].organization for index in group}) >= 3


@pytest.mark.parametrize(
    ("site_count", "expected_sizes"),
    [(2, []), (3, [3]), (4, [4]), (5, [5]), (6, [3, 3]), (8, [4, 4]), (10, [3, 3, 4])],
)
def test_distinct_organizations_leave_no_site_over(site_count, expected_sizes):
    assert sorted(map(len, create_roster(range(site_count)).groups)) == expected_sizes


def test_sites_that_enrolled_together_share_their_groups():
    assert create_roster(range(9)).groups == ((0, 1, 2), (3, 4, 5), (6, 7, 8))


def test_roster_in_the_order_of_organizations_gets_groups_of_three():
    roster = create_roster(np.sort(np.random.default_rng(0).integers(0, 380, 2400)))

    assert_valid_groups(roster, roster.groups)
    assert Counter(map(len, roster.groups)) == {3: 800}


@PROPERTY_SETTINGS
@given(ORGANIZATIONS)
def test_groups_are_as_many_as_possible(organizations):
    roster = create_roster(organizations)

    assert_valid_groups(roster, roster.groups)
    counts, group_count = sorted(Counter(organizations).values(), reverse=True), 0
    while len(counts) >= 3 and counts[2]:  # Taking from the three largest is optimal.
        counts = sorted([*(count - 1 for count in counts[:3]), *counts[3:]], reverse=True)
        group_count += 1
    assert len(roster.groups) == group_count
    assert sum(map(len, roster.groups)) == min(len(organizations), 5 * group_count)


@PROPERTY_SETTINGS
@given(st.lists(st.tuples(ORGANIZATIONS, st.sets(st.integers(0, 40), max_size=3)), max_size=5))
def test_no_site_is_ever_in_two_different_usable_groups(changes):
    roster, seen_groups = create_roster([]), set()
    for organizations, revoked in changes:
        previous = roster
        roster = enroll_sites(revoke_sites(roster, revoked), organizations)

        assert roster.groups[: len(previous.groups)] == previous.groups
        seen_groups.update(usable := list_usable_groups(roster))
        assert_valid_groups(roster, seen_groups)
        assert all(roster.is_enrolled(index) for group in usable for index in group)


@PROPERTY_SETTINGS
@given(
    ORGANIZATIONS, st.sets(st.integers(0, 24), max_size=3), st.sets(st.integers(0, 24), max_size=2)
)
def test_regrouping_only_adds_to_intact_groups_and_wastes_no_room(organizations, revoked, excluded):
    roster = revoke_sites(create_roster(organizations), revoked)
    excluded &= set(range(len(organizations)))

    regrouped = replace(roster, groups=regroup_sites(roster, excluded))

    assert_valid_groups(regrouped, usable := list_usable_groups(regrouped))
    assert set(regrouped.groups) - set(usable) == {(index,) for index in excluded}
    assert all(map(excluded.isdisjoint, list_usable_groups(enroll_sites(regrouped, [7, 8]))))
    for group in filter(excluded.isdisjoint, list_usable_groups(roster)):
        assert any(set(group) <= set(other) for other in regrouped.groups)
    if set(list_enrolled_sites(regrouped, regrouped.groups)) - excluded:
        assert all(len(group) == 5 for group in usable)
