"""The rebuild's rules hold in every small schedule, and none of them can be removed."""

import re

import pytest
from msgspec.structs import replace

from secagg.cluster import rebuild_rules as rules
from secagg.storage.ledger.entry import EntryHeader, Position
from tests.cluster.rebuild_model import (
    Bounds,
    InvariantError,
    Model,
    Safeguard,
    create_initial_state,
    normalize_state,
    search_exhaustively,
    search_randomly,
)

PLAIN = {"has_stale_offers": False, "has_full_disks": False}


@pytest.mark.parametrize("bounds", [Bounds(3, 2, 1), Bounds(5, 1, 1)], ids=["three", "five"])
def test_no_short_schedule_loses_a_released_entry_or_waits_in_vain(bounds):
    assert search_exhaustively(bounds)[1] == []


@pytest.mark.parametrize(("replica_count", "walk_count"), [(3, 500), (5, 100)])
def test_no_long_random_schedule_does_either(replica_count, walk_count):
    assert search_randomly(Bounds(replica_count, 7, 2), walk_count)[1] == []


def skip_failed_generations(monkeypatch):
    """Every participant becomes a member, as after more failed rebuilds than the bounds allow."""
    monkeypatch.setattr(rules, "_MAX_FAILED_GENERATION_COUNT", 0)


def test_rules_also_hold_after_failed_rebuilds(monkeypatch):
    skip_failed_generations(monkeypatch)
    monkeypatch.setattr(Model, "_check_members_suffice", lambda *_: None)

    assert search_randomly(Bounds(3, 7, 2), 300)[1] == []


def find_counterexample(bounds, first_seed):
    """`first_seed` is that of a known counterexample. It only shortens the search."""
    trace = search_randomly(bounds, 50_000, first_seed)[1]
    print(*trace[:1], *trace[-1:])
    return trace


@pytest.mark.parametrize(
    ("safeguard", "bounds", "first_seed"),
    [
        (Safeguard.CONFIRM_NONCE, Bounds(3, 4, **PLAIN), 226),
        (Safeguard.CONFIRM_ALL, Bounds(3, 4), 7581),
        (Safeguard.STORE_CHAIN, Bounds(3, 4, **PLAIN), 2320),
        (Safeguard.FENCE_GENERATION, Bounds(3, 4, **PLAIN), 36),
        (Safeguard.COUNT_VOTERS, Bounds(3, 4, **PLAIN), 1619),
        (Safeguard.REMOVE_IN_TWO_STEPS, Bounds(3, 4, **PLAIN), 45),
        (Safeguard.POLL_FOR_JOIN, Bounds(3, 4, **PLAIN), 338),
        (Safeguard.MARK_WHOLE_CHAIN, Bounds(3, 3, 1, **PLAIN), 13737),
    ],
    ids=lambda value: getattr(value, "name", ""),
)
def test_search_fails_without_a_step_of_the_protocol(safeguard, bounds, first_seed):
    assert find_counterexample(bounds._replace(removed=safeguard), first_seed)


def replay_actions(bounds, actions):
    """Return the states that `actions` can reach, after checking the rebuilds from each."""
    model, states = Model(bounds), {create_initial_state(bounds)}
    for expected_action in (*actions, None):
        reached_states, states = states, set()
        for state in reached_states:
            steps = (step for kind in model.list_step_kinds(state) for step in kind(state))
            states.update(normalize_state(item) for name, item in steps if name == expected_action)
    return reached_states


def test_search_fails_if_a_token_names_a_second_majority():
    """Random walks miss this schedule, and the exhaustive search needs minutes to find it."""
    bounds = Bounds(3, 3, 1, **PLAIN)
    actions = [
        "recover 1 on replica 0 from 0",
        "replica 1 names the quorum (0, 1)",
        "rebuild 2 by (0, 1) from 1 (stale=None, full=None)",
        "replica 0 confirms start 2",
        "start 2 is launched, and replica 0 is faulty",
        "replica 2 names the quorum (0, 2)",
        "commit 3 toward the members [1, 2]",
        "replica 1 stores 3",
        "replica 2 stores 3",
    ]

    assert not replay_actions(bounds, actions)
    with pytest.raises(InvariantError, match="omits the released entry 3"):
        replay_actions(bounds._replace(removed=Safeguard.FIX_QUORUM_ONCE), actions)


def find_schedule(bounds, patterns):
    """Like `replay_actions`, for regular expressions, because each step renumbers the replicas."""
    model, states = Model(bounds), {create_initial_state(bounds)}
    for pattern in (*patterns, "no action"):
        reached_states, states = states, set()
        for state in reached_states:
            steps = (step for kind in model.list_step_kinds(state) for step in kind(state))
            states.update(normalize_state(item) for name, item in steps if re.match(pattern, name))
    return reached_states


ABANDONED_RECOVERY = [
    "recover 1 on replica ., the last disk, from 0$",
    "replica . names the quorum",
    "recover 2 on replica ., the last disk, from 0$",
    "replica . names the quorum",
    r"rebuild 3 by \(., .\) from 2",
    "replica . confirms start 3",
    "start 3 is launched, and replica . reads as empty",
]
"""Two recoveries each count on one empty disk, which serves the second and is emptied again."""


def test_empty_disk_completes_a_majority_only_while_it_has_the_nonce_that_was_read():
    bounds = Bounds(3, 3, 2, **PLAIN, has_disk_nonces=True)

    assert find_schedule(bounds, ABANDONED_RECOVERY)
    assert not find_schedule(bounds._replace(has_disk_nonces=False), ABANDONED_RECOVERY)
    with pytest.raises(InvariantError, match="adopts the outdated recovery 1"):
        find_schedule(bounds._replace(removed=Safeguard.REPLACE_DISK_NONCE), ABANDONED_RECOVERY)


def test_search_fails_if_a_file_copy_completes_the_majority_of_a_recovery(monkeypatch):
    has_enough_witnesses = rules.has_enough_witnesses

    def count_copies_too(recovery, summaries, replica_count):
        summaries = {name: replace(item, is_copy=False) for name, item in summaries.items()}
        return has_enough_witnesses(recovery, summaries, replica_count)

    monkeypatch.setattr(rules, "has_enough_witnesses", count_copies_too)

    with pytest.raises(InvariantError, match=r"a copy on . adopts the outdated recovery 1"):
        find_schedule(Bounds(3, 3, 2, **PLAIN, has_disk_nonces=True), ABANDONED_RECOVERY)


def test_no_random_schedule_with_disk_nonces_loses_a_released_entry():
    assert search_randomly(Bounds(3, 5, 2, **PLAIN, has_disk_nonces=True), 500)[1] == []


def select_oldest_start(starts, replica_count):
    return min(starts, key=lambda start: start.id, default=None)


def select_fewest_ids(headers):
    return min((header.recovery_ids for header in headers), default=())


def accept_one_more_unverified_member(group, names, verified_names, majority_size):
    return group.issubset(names) or len(group.difference(verified_names)) <= majority_size


MUTATIONS = [
    ("is_group_covered", lambda *_: True, Bounds(3, 4, **PLAIN), 37),
    ("is_group_covered", lambda *_: True, Bounds(5, 4, **PLAIN), 35),
    ("list_later_start_members", lambda *_: [], Bounds(3, 5, **PLAIN), 26022),
    ("list_head_candidates", lambda summary: list(summary.headers), Bounds(3, 4), 341),
    (
        "is_visible_to_groups",
        lambda names, _, size: len(names) >= size,
        Bounds(3, 3, 0, False),
        7227,
    ),
    (
        "get_head_voters",
        rules.get_head_members,
        Bounds(3, 4, 0, False, has_all_members=False),
        12342,
    ),
    ("list_verified_names", lambda _, summaries: set(summaries), Bounds(3, 4, **PLAIN), 121),
    ("is_group_covered", accept_one_more_unverified_member, Bounds(5, 4, **PLAIN), 131),
    ("compute_next_generation", lambda _: 2, Bounds(3, 5, **PLAIN), 13219),
    ("find_running_generation", select_oldest_start, Bounds(3, 4, **PLAIN), 548),
    ("list_empty_names", lambda _: [], Bounds(3, 3, 1, **PLAIN), 4834),
    ("list_recoveries_to_reject", lambda *_: frozenset(), Bounds(3, 3, 1, **PLAIN), 21),
    ("has_enough_ledgers", lambda *_: True, Bounds(3, 4, 1, **PLAIN, has_all_members=False), 16061),
    ("list_forked_entries", lambda *_: [], Bounds(3, 5, 2, **PLAIN), 13),
    ("describe_unreviewed_records", lambda *_: None, Bounds(3, 3, 1, **PLAIN), 9),
    ("has_enough_witnesses", lambda *_: True, Bounds(3, 5, 2, **PLAIN), 22117),
    ("merge_recovery_ids", select_fewest_ids, Bounds(3, 5, 2, **PLAIN), 115),
]


@pytest.mark.parametrize(
    ("name", "replacement", "bounds", "first_seed"),
    MUTATIONS,
    ids=[f"{name}-{bounds.replica_count}" for name, _, bounds, _ in MUTATIONS],
)
def test_search_fails_without_a_rule(monkeypatch, name, replacement, bounds, first_seed):
    monkeypatch.setattr(rules, name, replacement)
    if name in ("list_later_start_members", "is_visible_to_groups"):
        skip_failed_generations(monkeypatch)

    assert find_counterexample(bounds, first_seed)


def test_search_fails_if_a_removed_replica_stands_in_for_an_absent_member(monkeypatch):
    """Even beside a verified disk. Two members with one rolled-back disk later miss the result."""
    skip_failed_generations(monkeypatch)
    monkeypatch.setattr(rules, "is_visible_to_groups", lambda names, _, size: len(names) >= size)
    monkeypatch.setattr(Model, "_check_members_suffice", lambda *_: None)

    assert find_counterexample(Bounds(3, 3, **PLAIN, has_all_members=False), 4863)


def test_search_fails_unless_a_recovery_outranks_later_generations(monkeypatch):
    position = property(lambda header: Position(0, header.id.generation, header.id.offset))
    monkeypatch.setattr(EntryHeader, "position", position)

    assert find_counterexample(Bounds(3, 5, 1, **PLAIN), 2229)
