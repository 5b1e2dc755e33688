"""Named scenarios of `liveness.py`, and a sample of the others."""

import pytest

from tests.deterministic.supervised.liveness import (
    SHORT_GAP_SECONDS,
    Scenario,
    is_progress_required,
    list_links,
    list_scenarios,
    run_scenario,
)

SCENARIOS = {
    "leader_fails_in_two_steps": Scenario(3, ((1, 0),), ((2, 0),), 2 * SHORT_GAP_SECONDS),
    "leader_fails_in_two_distant_steps": Scenario(3, ((2, 0),), ((1, 0),)),
    "leader_restarts_with_a_link_down": Scenario(3, list_links((0, 2)), restarted=(0,)),
    "middle_replica_restarts": Scenario(3, list_links((1, 2)), restarted=(0,)),
    "distant_middle_replica_restarts_first": Scenario(
        3, list_links((1, 2)), restarted=(0,), restarts_first=True, distant=0
    ),
    "both_ends_restart": Scenario(3, (), list_links((1, 2)), SHORT_GAP_SECONDS, (1, 2)),
    "restarted_replica_copies_past_a_link_that_is_down": Scenario(
        3, (), ((1, 2),), restarted=(0, 2), distant=2
    ),
    "member_restarts_beside_a_lossy_replica": Scenario(3, restarted=(1,), lossy=2),
    "five_restart_and_none_reaches_all": Scenario(
        5, list_links((0, 3), (1, 4), (2, 3)), restarted=(0, 1, 2, 3, 4)
    ),
    "majority_of_five_restarts_and_none_reaches_all": Scenario(
        5, list_links((0, 3), (1, 4), (2, 3)), restarted=(0, 1, 3)
    ),
    "end_restarts_and_the_other_end_fails": Scenario(
        3, list_links((1, 2)), list_links((0, 2)), restarted=(1,), restarts_first=True
    ),
}


@pytest.mark.parametrize("name", SCENARIOS)
def test_connected_majority_publishes(name):
    assert is_progress_required(SCENARIOS[name])

    run_scenario(SCENARIOS[name])


@pytest.mark.parametrize(("replica_count", "index"), [(3, 0), (3, 1), (3, 2), (3, 3), (5, 0)])
def test_connected_majority_publishes_in_a_sampled_scenario(replica_count, index):
    run_scenario(list_scenarios(replica_count)[index])
