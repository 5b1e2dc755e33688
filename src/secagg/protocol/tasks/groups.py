"""Fixed groups: the sites that are in a task's sum together or not at all.

A task's inputs hardly change, so two sums that differ by one site would give that site's values.
If every sum is a union of complete groups, the members of a group have equal coefficients in each
linear combination of sums, and no combination isolates one of them.

That holds only while no group changes. So the signed roster lists the groups, new sites form new
groups, and a group with a revoked site is never complete again. Only `regroup_sites` changes an
existing group, and the authority must accept the disclosure that this permits.
"""

import heapq
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from secagg.protocol.membership import Roster

MIN_GROUP_SIZE = 3
"""Also the least number of organizations in a group."""
MAX_GROUP_SIZE = 5

Group = tuple[int, ...]
"""Ascending roster indexes."""


def list_usable_groups(roster: Roster) -> list[Group]:
    """Return the groups without a revoked site, which still span enough organizations."""
    return [
        group
        for group in roster.groups
        if all(map(roster.is_enrolled, group))
        and len({roster.sites[index].organization for index in group}) >= MIN_GROUP_SIZE
    ]


def list_enrolled_sites(roster: Roster, excluded_groups: Iterable[Group] = ()) -> list[int]:
    excluded = {index for group in excluded_groups for index in group}
    return [
        index
        for index, site in enumerate(roster.sites)
        if not site.is_revoked and index not in excluded
    ]


def find_group(roster: Roster, index: int) -> Group:
    """Return the group of the site at `index`, or an empty one."""
    return next((group for group in roster.groups if index in group), ())


def extend_groups(roster: Roster) -> tuple[Group, ...]:
    """Return the roster's groups, followed by new ones of the sites that are in none."""
    new_groups, remaining = _form_smallest_groups(
        roster, list_enrolled_sites(roster, roster.groups)
    )
    return (*roster.groups, *_add_sites(new_groups, remaining))


def list_excluded_sites(roster: Roster) -> set[int]:
    """Each has a group of its own, which is never usable, so that no new group takes it."""
    return {group[0] for group in roster.groups if len(group) == 1}


def regroup_sites(roster: Roster, excluded: Collection[int] = ()) -> tuple[Group, ...]:
    """Dissolve each group that is unusable or holds an `excluded` site, and assign its other sites.

    Sites that fill no group of their own join existing ones. The remaining groups are unchanged.
    """
    kept = [group for group in list_usable_groups(roster) if set(group).isdisjoint(excluded)]
    sites = [index for index in list_enrolled_sites(roster, kept) if index not in excluded]
    new_groups, remaining = _form_smallest_groups(roster, sites)
    capacity = (MAX_GROUP_SIZE - MIN_GROUP_SIZE) * len(new_groups)
    return (
        *_add_sites(kept, remaining[capacity:]),
        *_add_sites(new_groups, remaining[:capacity]),
        *((index,) for index in sorted(excluded)),
    )


def _form_smallest_groups(roster: Roster, sites: Sequence[int]) -> tuple[list[Group], list[int]]:
    """Return as many groups of `MIN_GROUP_SIZE` organizations as possible, and the other sites."""
    organizations = _list_by_organization(roster, sites)
    group_count = len(sites) // MIN_GROUP_SIZE
    while (
        eligible_count := sum(min(len(item), group_count) for item in organizations)
    ) < MIN_GROUP_SIZE * group_count:
        group_count = eligible_count // MIN_GROUP_SIZE
    eligible = [index for item in organizations for index in item[:group_count]]
    assigned = eligible[: MIN_GROUP_SIZE * group_count]
    return _group_neighbors(roster, assigned), sorted(set(sites).difference(assigned))


def _group_neighbors(roster: Roster, sites: Sequence[int]) -> list[Group]:
    """Split `sites`, of which no organization has more than there are groups.

    Sites that enrolled together tend to miss the same tasks, and then break the fewest groups.
    """
    queues = _list_by_organization(roster, sites)
    max_length = max(map(len, queues), default=0)
    groups = []
    for group_count in range(len(sites) // MIN_GROUP_SIZE, 0, -1):
        if group_count <= max_length:  # Some organizations may need each remaining group.
            queues.sort(key=lambda queue: len(queue) < group_count)
        groups.append(tuple(queue.pop(0) for queue in queues[:MIN_GROUP_SIZE]))
        queues[:MIN_GROUP_SIZE] = filter(None, queues[:MIN_GROUP_SIZE])
    return groups


def _list_by_organization(roster: Roster, sites: Iterable[int]) -> list[list[int]]:
    by_organization: dict[str, list[int]] = defaultdict(list)
    for index in sites:
        by_organization[roster.sites[index].organization].append(index)
    return list(by_organization.values())


def _add_sites(groups: Sequence[Group], sites: Iterable[int]) -> list[Group]:
    """Add each site to the smallest group, because a larger one is complete less often."""
    members = [list(group) for group in groups]
    heap = sorted((len(group), group_index) for group_index, group in enumerate(groups))
    for index in sites:
        if not heap or heap[0][0] >= MAX_GROUP_SIZE:
            break
        size, group_index = heap[0]
        members[group_index].append(index)
        heapq.heapreplace(heap, (size + 1, group_index))
    return [tuple(sorted(group)) for group in members]
