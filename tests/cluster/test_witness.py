"""Which replicas a barrier records as active."""

import asyncio

import pytest

from secagg.cluster.admission import DiskCondition, GuardState, Report
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.witness import Witness
from tests.support.replica_group import create_replicas


def create_reports(*indexes):
    names = [f"replica-{index}" for index in indexes]
    return {n: Report(name=n, state=GuardState(), condition=DiskCondition.PRESENT) for n in names}


class BarrierGateway:
    has_applied_barrier = False

    async def call_with_resend(self, path, body):
        self.has_applied_barrier = True
        return {"header": {"revision": "7"}}


@pytest.mark.parametrize(
    ("before", "after", "expected"),
    [
        pytest.param((1,), (1, 2), (0, 1, 2), id="stale_poll"),
        pytest.param((1, 2), (1,), (0, 1, 2), id="one_missed_poll"),
        pytest.param((1,), (1,), (0, 1), id="absent"),
        pytest.param((), (), (0, 1, 2), id="no_quorum_answers_the_polls"),
    ],
)
def test_barrier_omits_only_a_replica_that_misses_both_polls(tmp_path, before, after, expected):
    gateway = BarrierGateway()

    async def fetch_peer_reports():
        return create_reports(*(after if gateway.has_applied_barrier else before))

    with create_replicas(tmp_path) as (replica, *_):
        directory = replica.directory
        witness = Witness(directory.config, GuardedDisk(directory), gateway, fetch_peer_reports)
        witness.observe_reports(create_reports(*before))
        asyncio.run(witness.run_barrier())
        assert replica.read_guard_state().active_names == create_reports(*expected).keys()
