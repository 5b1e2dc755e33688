"""A listed outlier affects neither the retry of a failed attempt nor a later version."""

import dataclasses

import pytest

from secagg.protocol.operations import AbortReason
from tests.deterministic.test_base_changes import list_abort_reasons, set_policy
from tests.deterministic.test_common_jumps import open_world_with_norms, raise_error

LARGE_MEDIAN_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-48: large sites and outliers form the median"
)


def set_sample_counts(world, ratios_by_version):
    """Each row has all sites' multiples of 2,000 on one base version. The last row repeats."""
    create_result = world.workload.create_result

    def create_weighted_result(site_index, version, base_values):
        ratio = ratios_by_version[min(version, len(ratios_by_version) - 1)][site_index]
        result = create_result(site_index, version, base_values)
        return dataclasses.replace(result, sample_count=2000 * ratio)

    world.workload.create_result = create_weighted_result


def fail_one_attempt(world, failing_count=3):
    world.workload.bugs_by_site = dict.fromkeys(range(failing_count), raise_error)
    assert world.run_for(600, lambda: world.checker.state.abort_count == 1)
    world.workload.bugs_by_site.clear()


@pytest.mark.parametrize(
    ("healthy_ratios", "outlier_ratios", "failing_count"),
    [
        pytest.param([1] * 4 + [500] * 2, [20_000] * 3, 3, marks=LARGE_MEDIAN_XFAIL),
        pytest.param([1] * 5 + [500], [20_000] * 3, 3, marks=LARGE_MEDIAN_XFAIL),
        pytest.param([1] * 5 + [500] * 3, [20_000] * 2, 3, marks=LARGE_MEDIAN_XFAIL),
        pytest.param([1] * 4 + [3000] * 2, [20_000] * 3, 3, marks=LARGE_MEDIAN_XFAIL),
        pytest.param([1] * 5 + [3000], [20_000] * 3, 3, marks=LARGE_MEDIAN_XFAIL),
        ([1] * 3 + [3000] * 2, [12_000], 3),
        ([1] * 5 + [500], [20_000] * 3, 9),
        ([1] * 5 + [500] * 3, [20_000] * 2, 10),
        ([1] * 5 + [3000], [20_000] * 3, 9),
    ],
)
def test_retry_excludes_listed_outliers_beside_large_sites(
    healthy_ratios, outlier_ratios, failing_count
):
    ratios = [healthy_ratios + [1] * len(outlier_ratios)] * 2 + [healthy_ratios + outlier_ratios]
    with open_world_with_norms([[1] * len(ratios[0])], seed=2) as world:
        set_sample_counts(world, ratios)
        world.wait_for_version(3, 900)
        fail_one_attempt(world, failing_count)

        world.wait_for_version(5, 900)

        assert set().union(*world.checker.survivor_sets[2:]) == set(range(len(healthy_ratios)))


def test_signed_limit_excludes_counts_near_a_large_median_in_a_cold_start():
    with open_world_with_norms([[1] * 9]) as world:
        set_sample_counts(world, [[1] * 4 + [500] * 2 + [20_000] * 3])
        world.wait_for_version(1, 600)
        set_policy(world, max_sample_count=10_000_000)

        world.wait_for_version(3, 600)

        assert world.checker.survivor_sets[-1] == set(range(6))


def test_listed_outlier_does_not_abort_the_retry():
    with open_world_with_norms([[1] * 6, [1] * 5 + [1e8]]) as world:
        world.wait_for_version(2, 600)
        fail_one_attempt(world)

        world.wait_for_version(3, 600)

        assert list_abort_reasons(world) == [AbortReason.TOO_FEW_SURVIVORS]


@pytest.mark.parametrize("outlier_ratio", [2e4, 1e8])
def test_common_jump_beside_a_listed_outlier_costs_no_attempt(outlier_ratio):
    norms = [[1] * 6, *([rate] * 5 + [rate * outlier_ratio] for rate in (1, 1e5))]
    with open_world_with_norms(norms) as world:
        world.wait_for_version(3, 900)

        assert world.checker.survivor_sets[2] == set(range(5))
        assert list_abort_reasons(world) == []


@pytest.mark.parametrize(
    ("large_norm", "outlier_norm"),
    [
        pytest.param(0.5, 20, marks=LARGE_MEDIAN_XFAIL),
        pytest.param(2, 12, marks=LARGE_MEDIAN_XFAIL),
        (0.5, 5000),
        (2, 20_000),
    ],
)
def test_outliers_are_excluded_if_they_and_large_sites_are_a_majority(large_norm, outlier_norm):
    norms = [[0.001] * 4 + [large_norm] * 2 + [norm] * 3 for norm in (0.001, 0.001, outlier_norm)]
    with open_world_with_norms(norms) as world:
        world.wait_for_version(4, 900)

        assert world.checker.survivor_sets[2:] == [set(range(6))] * 2
        assert list_abort_reasons(world) == []


def test_training_continues_after_one_diverged_call_in_a_small_sample():
    healthy_norms = [0.001] * 4 + [0.4] * 2
    norms = [[*healthy_norms, norm] for norm in (0.001, 0.001, 20)]
    with open_world_with_norms(norms) as world:
        world.wait_for_version(3, 900)
        norms.pop()

        world.wait_for_version(4, 600)

        assert list_abort_reasons(world) == []
        assert world.checker.survivor_sets[2:] == [set(range(6)), set(range(7))]


@pytest.mark.parametrize("healthy_ratios", [[1] * 5 + [500], [1] * 4 + [400] * 2])
def test_common_jump_beside_a_listed_outlier_excludes_no_healthy_site(healthy_ratios):
    rates = ((0.001, 1), (0.001, 1), (0.001, 1e6), (0.001, 1e6), (0.008, 1e6))
    norms = [[rate * ratio for ratio in (*healthy_ratios, last)] for rate, last in rates]
    with open_world_with_norms(norms) as world:
        world.wait_for_version(5, 900)

        assert world.checker.survivor_sets[2:5] == [set(range(6))] * 3
        assert not list_abort_reasons(world)
