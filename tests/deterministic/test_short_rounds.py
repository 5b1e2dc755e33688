"""A round of 8 s has an upload window of 4.8 s, and a failover may take 4 s."""

import pytest

from tests.deterministic import faults
from tests.deterministic.checker import ViolationError
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import run_degraded_replica
from tests.deterministic.world import open_world


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="PROM-21: the failover outlasts a phase"
)
def test_fault_of_the_leader_costs_no_site_in_a_short_round():
    """A violation of any promise other than P6 fails this test."""
    for seed in range(20):
        for fault in (faults.pause_process, faults.cut_off_sites):
            try:
                with open_world(seed, Layout(parameter_count=2**16, round_seconds=8)) as world:
                    run_degraded_replica(world, fault, is_leader=True)
            except ViolationError as error:
                if not str(error).startswith("P6:"):
                    raise
                pytest.fail(str(error))
