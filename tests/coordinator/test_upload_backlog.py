"""Complete uploads on disk stay bounded when they arrive faster than a node commits them."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from secagg.coordinator import staging
from secagg.coordinator.core import accumulator
from secagg.coordinator.link_messages import Hints
from secagg.coordinator.worker import transfer_queue
from secagg.coordinator.worker.uploads import UploadHandlers
from secagg.protocol.rounds.pacing import MIN_QUEUED_BYTES
from secagg.transport.errors import ErrorCode, RequestError
from tests.protocol.membership_fixtures import Membership
from tests.protocol.memory_run import MemoryCoordinator

MAX_UNCOMMITTED_COUNT = 2
NOW = 1000.0


@pytest.fixture
def node(tmp_path, monkeypatch):
    """A node's services in an upload phase, with every site's complete upload on disk."""
    monkeypatch.setattr(staging, "_MIN_UNCOMMITTED_COUNT", MAX_UNCOMMITTED_COUNT)
    monkeypatch.setattr(staging, "_MIN_UNCOMMITTED_BYTES", 0)
    monkeypatch.setattr(staging, "time", SimpleNamespace(time=lambda: NOW))
    rounds, area = MemoryCoordinator(Membership(5, 3)), staging.Staging(tmp_path)
    rounds.close_keys()
    rounds.close_shares()
    for position, data in rounds.create_uploads().items():
        upload = area.get_upload(rounds.run, position)
        with os.fdopen(upload.open_partial(), "wb") as file:
            file.write(data)
        upload.partial_path.replace(upload.complete_path)
    clock = SimpleNamespace(get_time=lambda: rounds.run.attempt.opened_at)
    return SimpleNamespace(
        run=rounds.run,
        staging=area,
        config=SimpleNamespace(name="replica-1"),
        follower=SimpleNamespace(hints=Hints(), clock=clock),
    )


def test_backlog_does_not_postpone_a_checkpoint(node, monkeypatch):
    monkeypatch.setattr(accumulator, "_MAX_BATCH_COUNT", 1)
    running_sum = accumulator._RunningSum(node, node.run)

    assert running_sum.add_staged_uploads()
    assert not running_sum.add_staged_uploads()
    assert running_sum.get_delay() == 0


def test_backlog_delays_new_uploads_unless_they_are_urgent(node, monkeypatch):
    monkeypatch.setattr(transfer_queue, "_MIN_REFUSAL_SECONDS", 0.05)
    monkeypatch.setattr(transfer_queue, "_REFUSAL_HEARTBEATS", 0)

    def reserve_space(*, is_urgent):
        handlers = UploadHandlers(node, None, None)
        asyncio.run(handlers._reserve_space(node.run, MIN_QUEUED_BYTES, is_urgent=is_urgent))

    with pytest.raises(RequestError) as refusal:
        reserve_space(is_urgent=False)
    assert refusal.value.code is ErrorCode.BUSY
    reserve_space(is_urgent=True)

    for position in list(node.staging.list_uploads(node.run))[MAX_UNCOMMITTED_COUNT:]:
        node.staging.get_upload(node.run, position).delete()
    reserve_space(is_urgent=False)


def test_node_that_commits_nothing_stops_delaying_uploads(node):
    assert node.staging.has_backlog(node.run)

    completed_at = NOW - node.run.attempt.settings.silence_seconds - 1
    os.utime(node.staging.get_upload(node.run, 0).complete_path, (completed_at, completed_at))

    assert not node.staging.has_backlog(node.run)
