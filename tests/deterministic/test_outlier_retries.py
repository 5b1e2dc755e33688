"""A listed outlier affects neither the retry of a failed attempt nor a later version."""

import dataclasses

import pytest

from secagg.protocol.operations import AbortReason
from tests.deterministic.test_base_changes import list_abort_reasons, set_policy
from tests.deterministic.test_common_jumps import open_world_with_norms, raise_error


def set_sample_counts(world, ratios_by_version):
    """Each row has all sites' multiples of 2,000 on one base version. The last row repeats."""
    create_result = world.workload.create_result

    def create_weighted_result(site_index, version, base_values):
        ratio = ratios_by_version[min(version, len(ratios_by_version) - 1)][site_index]
        result = create_result(site_index, version, base_values)
        return dataclasses.replace(result, sample_count=2000 * ratio)

    world.workload.create_result = create_weighted_result


def fail_one_attempt(world):
    world.workload.bugs_by_site = dict.fromkeys(range(len(world.sites)), raise_error)
    assert world.run_for(600, lambda: world.checker.state.abort_count == 1)
    world.workload.bugs_by_site.clear()


@pytest.mark.parametrize(
    ("healthy_ratios", "outlier_ratios"),
    [
        ([1] * 5 + [500], [20_000] * 3),
        ([1] * 5 + [500] * 3, [20_000] * 2),
        ([1] * 5 + [3000], [20_000] * 3),
        ([1] * 3 + [3000] * 2, [12_000]),
    ],
)
def test_retry_excludes_listed_outliers_beside_large_sites(healthy_ratios, outlier_ratios):
    ratios = [healthy_ratios + [1] * len(outlier_ratios)] * 2 + [healthy_ratios + outlier_ratios]
    with open_world_with_norms([[1] * len(ratios[0])], seed=2) as world:
        set_sample_counts(world, ratios)
        world.wait_for_version(3, 900)
        fail_one_attempt(world)

        world.wait_for_version(5, 900)

        assert set().union(*world.checker.survivor_sets[2:]) == set(range(len(healthy_ratios)))


@pytest.mark.parametrize("large_ratio", [500, 3000])
@pytest.mark.parametrize("max_sample_count", [None, 10_000_000])
def test_only_a_signed_limit_excludes_counts_near_a_large_median(large_ratio, max_sample_count):
    """With the large sites, the largest are a majority, and at most 40 times the median."""
    with open_world_with_norms([[1] * 9]) as world:
        set_sample_counts(world, [[1] * 9] * 2 + [[1] * 4 + [large_ratio] * 2 + [20_000] * 3])
        world.wait_for_version(1, 600)
        if max_sample_count is not None:
            set_policy(world, max_sample_count=max_sample_count)

        world.wait_for_version(3, 600)

        assert world.checker.survivor_sets[-1] == set(range(6 if max_sample_count else 9))


def test_medians_are_those_of_the_reporters():
    """Without three small sites, the largest ones are only 40 times the median, and count."""
    with open_world_with_norms([[1] * 10]) as world:
        set_sample_counts(world, [[1] * 5 + [500] * 3 + [20_000] * 2])
        world.wait_for_version(1, 600)
        world.workload.bugs_by_site = dict.fromkeys(range(3), raise_error)

        world.wait_for_version(2, 600)

        assert world.checker.survivor_sets == [set(range(8)), set(range(3, 10))]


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
    ("large_norm", "outlier_norm", "max_update_norm", "expected_count"),
    [
        pytest.param(0.5, 5000, None, 6, id="10000_times_the_median"),
        pytest.param(2, 20_000, None, 6, id="10000_times_a_higher_median"),
        pytest.param(0.5, 20, None, 9, id="40_times_the_median"),
        pytest.param(2, 12, None, 9, id="6_times_the_median"),
        pytest.param(0.5, 20, 10, 6, id="40_times_with_a_signed_limit"),
        pytest.param(2, 12, 10, 6, id="6_times_with_a_signed_limit"),
    ],
)
def test_large_sites_and_outliers_that_are_a_majority_set_the_median(
    large_norm, outlier_norm, max_update_norm, expected_count
):
    """Such norms also fit five healthy sites beside four idle ones, so only a policy can tell."""
    norms = [[0.001] * 4 + [large_norm] * 2 + [norm] * 3 for norm in (0.001, 0.001, outlier_norm)]
    with open_world_with_norms(norms) as world:
        if max_update_norm is not None:
            world.wait_for_version(1, 900)
            set_policy(world, max_update_norm=max_update_norm)

        world.wait_for_version(4, 900)

        assert world.checker.survivor_sets[2:] == [set(range(expected_count))] * 2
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
