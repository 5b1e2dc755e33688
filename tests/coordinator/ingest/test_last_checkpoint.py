"""The last checkpoint replaces one that is still on its way to a distant replica."""

import asyncio
import contextlib

import pytest

from secagg.coordinator.link_messages import Hints
from secagg.protocol.rounds.state import Checkpoint
from secagg.protocol.wire import decode
from tests.coordinator.ingest.test_run_ingest import Node
from tests.coordinator.ingest.test_state import add_uploads
from tests.coordinator.ingest.views import SIZE, create_state
from tests.support.polling import wait_until


class DistantNode(Node):
    """The first checkpoint blocks in `blocked_step` until `may_continue` is set."""

    is_peer_distant = True

    def __init__(self, path, blocked_step):
        super().__init__(path)
        self.blocked_step, self.is_blocked = blocked_step, False
        self.may_continue = asyncio.Event()
        self.submitted_slots = []

    async def block_first_checkpoint(self, step):
        if step == self.blocked_step and not self.is_blocked:
            self.is_blocked = True
            await self.may_continue.wait()

    async def store_on_majority(self, blob, data, *, copy_to_all):
        if not copy_to_all:
            await self.block_first_checkpoint("replication")
        await super().store_on_majority(blob, data, copy_to_all=copy_to_all)

    async def store_sum_on_majority(self, blob, data, patch, *, is_last):
        await self.store_on_majority(blob, data, copy_to_all=False)

    async def request(self, endpoint, method, path, body):
        members = decode(body, Checkpoint).members
        self.submitted_slots.append(self.rounds.run.context.list_positions(members))
        await self.block_first_checkpoint("submission")
        await super().request(endpoint, method, path, body)

    @contextlib.asynccontextmanager
    async def start_periodic_checkpoint(self):
        async with self.start_core():
            await self.send_uploads(0)
            self.follower.clock.now += 1.0
            self.ingest.changed.notify()
            await wait_until(lambda: self.is_blocked)
            yield


def test_last_checkpoint_does_not_wait_for_a_periodic_one(tmp_path):
    async def check():
        async with (node := DistantNode(tmp_path, "replication")).start_periodic_checkpoint():
            await node.send_uploads(1)
            await node.commit_slots(0, 1)

            node.assert_exact_sum([0, 1])
            assert node.submitted_slots == [[0, 1]]

    asyncio.run(check())


@pytest.mark.parametrize(
    ("blocked_step", "is_peer_distant"), [("submission", True), ("replication", False)]
)
def test_submitted_or_near_checkpoint_is_not_replaced(tmp_path, blocked_step, is_peer_distant):
    async def check():
        node = DistantNode(tmp_path, blocked_step)
        node.is_peer_distant = is_peer_distant
        async with node.start_periodic_checkpoint():
            node.follower.hints = Hints(run=node.rounds.run.state.digest, should_flush=True)
            await node.send_uploads(1, 2)
            assert node.ingest.state.pending_slots == {0}

            node.may_continue.set()
            await node.commit_slots(0, 1, 2)

            node.assert_exact_sum([0, 1, 2])
            assert node.submitted_slots == [[0], [0, 1, 2]]

    asyncio.run(check())


def create_state_with_periodic_checkpoint():
    state = create_state()
    add_uploads(state, [0])
    state.begin_checkpoint(is_replaceable=True)
    return state


def test_abandoned_checkpoint_is_never_submitted_and_its_replacement_is_kept():
    state = create_state_with_periodic_checkpoint()
    add_uploads(state, [1])

    state.abandon_incomplete_checkpoint(0.0)
    assert not state.begin_submission(1)

    state.begin_checkpoint()
    add_uploads(state, [2])
    state.abandon_incomplete_checkpoint(0.0)
    assert not state.begin_submission(1)
    assert state.begin_submission(2)
    assert state.pending_slots == {0, 1}


@pytest.mark.parametrize("cause", ["no_new_upload", "pending_addition", "near_deadline"])
def test_checkpoint_is_kept_unless_a_replacement_starts_at_once_and_in_time(cause):
    state = create_state_with_periodic_checkpoint()
    if cause != "no_new_upload":
        add_uploads(state, [1])
    if cause == "pending_addition":
        state.record_file_size(2, SIZE, 0.0)

    state.abandon_incomplete_checkpoint(550.0 if cause == "near_deadline" else 0.0)

    assert state.pending_slots == {0}
