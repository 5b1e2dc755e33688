"""A rejected remedy for HANG-149: a rebuild counts a revoked member as storing the start entry.

That rule is safe only if the revoked replica's disk never takes part in a rebuild again. It does
after `authority approve --replace-key` for its directory, and after a snapshot of a peer's whole
directory has undone the revocation there.
"""

import functools
from unittest import mock

import pytest

from secagg.cluster import rebuild_rules as rules
from tests.cluster import test_rebuild_model
from tests.cluster.rebuild_model import (
    NAMES,
    STOPPED,
    Bounds,
    InvariantError,
    Model,
    update_replica,
)
from tests.cluster.test_rebuild_model import PLAIN, find_schedule, skip_failed_generations

BOUNDS = Bounds(3, 3, **PLAIN, has_all_members=False)


def list_revoked_indexes(state):
    return tuple(i for i, replica in enumerate(state.replicas) if replica.is_revoked)


class RevocationModel(Model):
    """Any intact replica may be revoked before the first commit. It then takes no step."""

    def __init__(self, bounds, *, can_disk_return):
        super().__init__(bounds)
        self._can_disk_return = can_disk_return
        self._all_majorities = self._majorities
        self._get_relaxed_plans = functools.lru_cache(1 << 18)(self._list_relaxed_plans)

    def _list_relaxed_plans(self, revoked_indexes, headers, offers):
        def is_visible_to_groups(members, groups, majority_size):
            names = {*members, *(NAMES[i] for i in revoked_indexes)}
            return len(members) >= majority_size and is_visible(names, groups, majority_size)

        is_visible = rules.is_visible_to_groups
        with mock.patch.object(rules, "is_visible_to_groups", is_visible_to_groups):
            return self._list_plans(headers, offers)

    def _exclude_revoked_replicas(self, state):
        indexes = list_revoked_indexes(state)
        self._majorities = [item for item in self._all_majorities if not {*indexes} & {*item}]
        self._get_plans = functools.partial(self._get_relaxed_plans, indexes)

    def _check_plans(self, state):
        self._exclude_revoked_replicas(state)
        super()._check_plans(state)

    def _check_members_suffice(self, state):
        """A revoked member never answers."""

    def _begin_rebuilds(self, state):
        self._exclude_revoked_replicas(state)
        return super()._begin_rebuilds(state)

    def _join_generations(self, state):
        for action, successor in super()._join_generations(state):
            if all(successor.replicas[i].running == STOPPED for i in list_revoked_indexes(state)):
                yield action, successor

    def _change_keys(self, state):
        for i, replica in enumerate(state.replicas):
            if replica.is_revoked and self._can_disk_return:
                yield f"the disk of replica {i} returns", update_replica(state, i, is_revoked=False)
            elif len(state.entries) == 1 and not (replica.is_faulty or list_revoked_indexes(state)):
                revoked = update_replica(state, i, is_revoked=True, running=STOPPED)
                yield f"replica {i} is revoked", revoked

    def list_step_kinds(self, state):
        return [*super().list_step_kinds(state), self._change_keys]


def test_stand_in_loses_a_write_only_if_the_revoked_disk_returns(monkeypatch):
    """The schedule is the shortest counterexample of the exhaustive search."""
    patterns = [
        "replica . is repaired$",
        "replica . is revoked",
        "rebuild 1 by",
        *["replica . confirms start 1"] * 2,
        "replica . becomes faulty",
        "commit 2",
        *["replica . stores 2"] * 2,
    ]
    skip_failed_generations(monkeypatch)

    def find_states(can_disk_return, patterns):
        model = functools.partial(RevocationModel, can_disk_return=can_disk_return)
        monkeypatch.setattr(test_rebuild_model, "Model", model)
        return find_schedule(BOUNDS, patterns)

    assert any(state.released == 2 for state in find_states(False, patterns))
    with pytest.raises(InvariantError, match="omits the released entry 2"):
        find_states(True, [*patterns, "the disk of replica . returns"])
