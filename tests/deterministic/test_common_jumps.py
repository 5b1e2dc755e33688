"""A small sample's limits follow a rise of all norms."""

import contextlib
import dataclasses

import numpy as np
import pytest

from tests.deterministic.federation import Layout
from tests.deterministic.test_base_changes import set_base
from tests.deterministic.world import open_world


@contextlib.contextmanager
def open_world_with_norms(norms_by_version):
    """Each row has four sites' update norms on one base version. The last row repeats."""
    layout = Layout(
        replica_count=1, site_count=4, sample_size=4, min_survivors=3, back_to_back=False
    )
    with open_world(0, layout) as world:
        create_result = world.workload.create_result

        def create_scaled_result(site_index, version, base_values):
            result = create_result(site_index, version, base_values)
            norm = norms_by_version[min(version, len(norms_by_version) - 1)][site_index]
            update = result.model["weight"] - base_values
            weight = base_values + norm / np.linalg.norm(update) * update
            return dataclasses.replace(result, model={"weight": weight})

        world.workload.create_result = create_scaled_result
        world.checker.is_exclusion_allowed = world.checker.is_abort_allowed = True
        yield world


@pytest.mark.xfail(strict=True, reason="HANG-82: a revert keeps the limits of smaller updates")
def test_revert_after_an_outlier_accepts_the_earlier_norms():
    norms = [[rate, rate, rate, 6 * rate] for rate in (1, 0.1, 0.01, 0.001, 1)]
    norms[3][0] = 1e5
    with open_world_with_norms(norms) as world:
        world.wait_for_version(4, 900)
        set_base(world, 0)

        world.wait_for_version(5, 600)

        assert world.checker.survivor_sets[3:] == [{1, 2, 3}, {0, 1, 2, 3}]


@pytest.mark.xfail(strict=True, reason="HANG-83: an absent site prevents a calibration")
def test_common_jump_is_published_without_an_absent_site():
    async def raise_error(result):
        raise RuntimeError("the trainer failed")

    norms = [[rate, rate, rate, 5 * rate] for rate in (0.001, 0.001, 1)]
    with open_world_with_norms(norms) as world:
        world.workload.bugs_by_site[0] = raise_error
        world.wait_for_version(2, 600)

        world.wait_for_version(3, 900)

        assert world.checker.survivor_sets[-1] == {1, 2, 3}
