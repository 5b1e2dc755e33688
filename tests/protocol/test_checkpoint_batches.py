"""Checkpoints that wait together share one commit, and the last one also freezes the survivors."""

import random

import pytest

from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import CheckpointRejectedError
from secagg.protocol.wire import list_positions
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_run import MemoryCoordinator, create_checkpoint

SITE_COUNT = 5


class UploadPhase:
    def __init__(self):
        self.coordinator = MemoryCoordinator(get_membership(SITE_COUNT, 3))
        self.coordinator.advance_to_phase(Phase.UPLOAD)
        self._uploads = self.coordinator.create_uploads()
        self.leader = Leader(self.coordinator.view, random.Random(0), 0.0)
        for index in range(SITE_COUNT):
            self.leader.presence.connect_site("link", index, 0.0)

    def create_checkpoint(self, source, positions):
        members = {position: self._uploads[position] for position in positions}
        return create_checkpoint(self.coordinator.run, self.coordinator.blobs, members, source)

    def stop_sites(self, indexes):
        for index in indexes:
            self.leader.presence.disconnect_site("link", index, Departure.STOPPED, 0.0)

    def commit_checkpoints(self, checkpoints, now=0.0):
        proposal, refusals = self.leader.plan_checkpoints(checkpoints, now)
        self.coordinator.commit(proposal)
        self.leader.adopt_view(self.coordinator.view, now)
        return refusals


@pytest.fixture
def phase():
    return UploadPhase()


def test_batch_refuses_only_the_checkpoint_that_repeats_a_site(phase):
    first, second = phase.create_checkpoint("a", [0, 1]), phase.create_checkpoint("c", [3])
    overlapping = phase.create_checkpoint("b", [1, 2])

    refusals = phase.commit_checkpoints([first, overlapping, first, second])

    assert [refusal is None for refusal in refusals] == [True, False, True, True]
    assert isinstance(refusals[1], CheckpointRejectedError)
    assert phase.coordinator.run.state.checkpoints == (first, second)
    assert phase.leader.plan_checkpoints([first], 0.0) == (None, [None])


def test_last_checkpoint_freezes_the_survivors_and_their_version_is_published(phase):
    phase.stop_sites([4])
    phase.commit_checkpoints([phase.create_checkpoint("a", [0, 1])])

    phase.commit_checkpoints([phase.create_checkpoint("b", [2]), phase.create_checkpoint("c", [3])])

    coordinator = phase.coordinator
    run = coordinator.run
    assert run.state.phase is Phase.CONFIRM
    assert list_positions(run.context.unpack(run.state.statement.survivors)) == [0, 1, 2, 3]
    assert run.state.exclusions == {4: Exclusion.DISCONNECTED}
    assert coordinator.state.last_upload is not None
    coordinator.close_confirm()
    coordinator.open_vector()
    coordinator.publish_version(coordinator.collect_reveals())


@pytest.mark.parametrize(
    ("member_count", "stopped_sites", "staged_sites", "now"),
    [
        pytest.param(4, [], [], 0.0, id="site_is_awaited"),
        pytest.param(4, [4], [4], 0.0, id="stopped_site_is_staged"),
        pytest.param(2, [2, 3, 4], [], 0.0, id="too_few_survivors"),
        pytest.param(4, [4], [], 60.0, id="leader_was_stalled"),
    ],
)
def test_checkpoint_does_not_freeze(phase, member_count, stopped_sites, staged_sites, now):
    phase.stop_sites(stopped_sites)
    for index in staged_sites:
        phase.leader.set_staged("link", index, phase.coordinator.run.state.digest)

    phase.commit_checkpoints([phase.create_checkpoint("a", range(member_count))], now)

    assert phase.coordinator.run.state.phase is Phase.UPLOAD
    assert phase.coordinator.run.committed.sum() == member_count


def test_nodes_flush_during_the_last_lease_and_its_site_can_still_return(phase):
    leader = phase.leader
    for index in range(4):
        leader.set_staged("link", index, phase.coordinator.run.state.digest)
    assert leader.plan_step(0.0) is None
    assert not leader.should_flush

    leader.presence.disconnect_site("link", 4, Departure.CLOSED, 0.0)
    assert leader.plan_step(0.1) is None
    assert leader.should_flush
    phase.commit_checkpoints([phase.create_checkpoint("a", range(4))], 0.2)
    assert phase.coordinator.run.state.phase is Phase.UPLOAD

    leader.presence.connect_site("link", 4, 0.3)
    assert leader.plan_step(0.3) is None
    assert not leader.should_flush
    phase.commit_checkpoints([phase.create_checkpoint("b", [4])], 1.0)
    assert phase.coordinator.run.state.phase is Phase.CONFIRM
    assert phase.coordinator.run.committed.all()
