"""A round of 8 s has an upload window of 4.8 s, in which a fault must be found and outlasted."""

import pytest

from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import DEGRADATIONS, run_degraded_replica
from tests.deterministic.world import open_world


def run_short_rounds(seed, fault, is_leader):
    """The checker raises on an abort, and on a live site that is left out."""
    with open_world(seed, Layout(parameter_count=2**16, round_seconds=8)) as world:
        run_degraded_replica(world, fault, is_leader)
    assert world.checker.head_version >= 3


@pytest.mark.parametrize("fault", [faults.pause_process, faults.cut_off_sites])
def test_fault_of_the_leader_costs_no_site_in_a_short_round(fault):
    for seed in range(20):
        run_short_rounds(seed, fault, is_leader=True)


@pytest.mark.parametrize("fault", DEGRADATIONS)
@pytest.mark.parametrize(("seed", "is_leader"), [(2, True), (3, False), (4, False)])
def test_degradation_costs_no_site_in_a_short_round(fault, seed, is_leader):
    run_short_rounds(seed, fault, is_leader)
