"""A small sample's outliers stay out after a failed call or a revert."""

import contextlib
import dataclasses

import pytest

from secagg.protocol.operations import AbortReason
from tests.deterministic.federation import Layout
from tests.deterministic.test_base_changes import list_abort_reasons, set_base, set_policy
from tests.deterministic.world import open_world

BUGS = [
    pytest.param(4, {0}, 1, 15_000, id="count_of_one_site"),
    pytest.param(6, {0, 1}, 20_000, 1, id="norms_of_two_sites"),
]


@contextlib.contextmanager
def open_scaled_world(site_count, scaled_sites, norm_factor, count_factor, head_version=3):
    """From base version 2 on, the results of `scaled_sites` have these factors."""
    layout = Layout(
        replica_count=1,
        site_count=site_count,
        sample_size=site_count,
        min_survivors=site_count - site_count // 3,
        back_to_back=False,
    )
    with open_world(0, layout) as world:
        create_result = world.workload.create_result

        def create_scaled_result(site_index, version, base_values):
            result = create_result(site_index, version, base_values)
            if version < 2 or site_index not in scaled_sites:
                return result
            weight = base_values + norm_factor * (result.model["weight"] - base_values)
            return dataclasses.replace(
                result, model={"weight": weight}, sample_count=count_factor * result.sample_count
            )

        world.workload.create_result = create_scaled_result
        world.checker.is_exclusion_allowed = world.checker.is_abort_allowed = True
        world.wait_for_version(head_version, 600)
        yield world


@pytest.mark.parametrize(("site_count", "buggy_sites", "norm_factor", "count_factor"), BUGS)
@pytest.mark.parametrize("is_revert", [False, True], ids=["failed_call", "revert"])
def test_outliers_stay_out(site_count, buggy_sites, norm_factor, count_factor, is_revert):
    async def raise_error(result):
        raise RuntimeError("the trainer failed")

    with open_scaled_world(site_count, buggy_sites, norm_factor, count_factor) as world:
        if is_revert:
            set_base(world, 2)
        else:
            world.workload.bugs_by_site[site_count - 1] = raise_error
            assert world.run_for(200, lambda: list_abort_reasons(world))
            world.workload.bugs_by_site.clear()

        world.wait_for_version(6, 900)

        assert world.checker.survivor_sets[2:] == [set(range(site_count)) - buggy_sites] * 4


def test_half_of_the_sites_may_grow_2000_fold():
    with open_scaled_world(4, {0, 1}, 2000, 1) as world:
        assert world.checker.survivor_sets[-1] == {0, 1, 2, 3}


@pytest.mark.xfail(strict=True, reason="PROM-32: a bin does not separate 5,000 from 10,000 times")
def test_limits_are_measured_again_if_they_alone_prevent_a_version():
    with open_scaled_world(4, {0, 1}, 5000, 1) as world:
        assert world.checker.survivor_sets[-1] == {0, 1, 2, 3}


def test_signed_limit_admits_half_of_the_sites_at_5000_fold():
    """Between 2,500 and 10,000 times the median, the rounding of the limit decides."""
    with open_scaled_world(4, {0, 1}, 5000, 1, head_version=2) as world:
        assert world.run_for(200, lambda: list_abort_reasons(world))
        assert list_abort_reasons(world) == [AbortReason.OUTLIERS]
        assert "admitted_update_norm" in world.checker.attempts[-1].abort_message

        set_policy(world, admitted_update_norm=1e5)
        world.wait_for_version(3, 200)

        assert world.checker.survivor_sets[-1] == {0, 1, 2, 3}
