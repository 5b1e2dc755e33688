"""Samples that differ in their total count cost no attempt."""

import dataclasses

import pytest

from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world


@pytest.mark.parametrize("parameter_count", [2000, 40_000])
@pytest.mark.parametrize("large_count", [40_000, 600_000])
def test_total_count_may_differ_widely_between_samples(parameter_count, large_count):
    layout = Layout(site_count=8, sample_size=4, min_survivors=3, parameter_count=parameter_count)
    with open_world(0, layout) as world:
        create_result = world.workload.create_result

        def create_skewed_result(site_index, version, base_values):
            result = create_result(site_index, version, base_values)
            return dataclasses.replace(result, sample_count=100 if site_index else large_count)

        world.workload.create_result = create_skewed_result

        world.wait_for_version(20, 20 * layout.round_seconds)

        assert [record.abort_reason for record in world.checker.attempts] == [None] * 20
