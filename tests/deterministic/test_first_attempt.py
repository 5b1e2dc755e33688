"""The first attempt, which nothing has measured before, has the deadline of any other."""

import pytest

from tests.deterministic.checker import parse_indexes
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world


@pytest.mark.parametrize("seed", range(8))
def test_first_attempt_ends_within_round_seconds(seed):
    layout = Layout(parameter_count=2**19, round_seconds=60)
    with open_world(seed, layout) as world:
        world.checker.max_error, world.checker.is_exclusion_allowed = 2e-4, True
        world.workload.max_training_seconds = 45
        world.sites[0].uplink.bytes_per_second = 4 * layout.parameter_count / 40
        world.wait_for_version(1, 3 * layout.round_seconds)

    [record] = world.checker.attempts
    assert record.ended_at - record.opened_at <= layout.round_seconds
    assert all(parse_indexes(indexes) == [0] for indexes in record.exclusions.values())
