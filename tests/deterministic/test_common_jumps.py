"""The limits follow a rise of all norms, and an outlier does not raise them."""

import contextlib
import dataclasses
import random

import numpy as np
import pytest

from secagg.protocol.operations import AbortReason
from tests.deterministic.federation import Layout
from tests.deterministic.test_base_changes import list_abort_reasons, set_base
from tests.deterministic.world import open_world


@contextlib.contextmanager
def open_world_with_norms(norms_by_version, seed=0):
    """Each row has all sites' update norms on one base version. The last row repeats."""
    site_count = len(norms_by_version[0])
    layout = Layout(
        replica_count=1,
        site_count=site_count,
        sample_size=site_count,
        min_survivors=site_count - site_count // 3,
        back_to_back=False,
    )
    with open_world(seed, layout) as world:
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


async def raise_error(result):
    raise RuntimeError("the trainer failed")


def test_revert_after_an_outlier_accepts_the_earlier_norms():
    norms = [[rate, rate, rate, 6 * rate] for rate in (1, 0.1, 0.01, 0.001, 1)]
    norms[3][0] = 1e5
    with open_world_with_norms(norms) as world:
        world.wait_for_version(4, 900)
        set_base(world, 0)

        world.wait_for_version(5, 600)

        assert world.checker.survivor_sets[3:] == [{1, 2, 3}, {0, 1, 2, 3}]


@pytest.mark.parametrize(("ratio", "jump"), [(5, 1000), (500, 100), (1500, 60)])
def test_common_jump_is_published_without_an_absent_site(ratio, jump):
    norms = [[rate, rate, rate, ratio * rate] for rate in (0.001, 0.001, 0.001 * jump)]
    with open_world_with_norms(norms) as world:
        world.workload.bugs_by_site[0] = raise_error
        world.wait_for_version(2, 600)

        world.wait_for_version(3, 900)

        assert world.checker.survivor_sets[-1] == {1, 2, 3}
        assert list_abort_reasons(world) == []


@pytest.mark.parametrize(("ratio", "jump"), [(100, 100), (500, 20), (500, 0.001)])
def test_common_jump_counts_a_very_large_site(ratio, jump):
    norms = [[rate] * 5 + [ratio * rate] for rate in (0.01, 0.01, 0.01 * jump)]
    with open_world_with_norms(norms) as world:
        world.wait_for_version(4, 900)

        assert world.checker.survivor_sets == [set(range(6))] * 4
        assert list_abort_reasons(world) == []


@pytest.mark.parametrize("seed", range(15))
def test_healthy_sites_publish_in_the_first_attempt_without_an_outlier(seed):
    """Outliers and failing sites are a third of the sample, so a version needs every other site."""
    generator, site_count = random.Random(seed), 4 + seed % 5
    spare_count = site_count // 3
    outlier_count = generator.randint(0, spare_count)
    ratios = [generator.uniform(1, 2) for _ in range(site_count - 1)]
    ratios.append(generator.choice([5, 50, 500]))
    jump = generator.choice([100, 300, 1000])
    norms = [[1e-3 * rate * ratio for ratio in ratios] for rate in (1, 1, jump)]
    for row in norms[1:]:
        row[:outlier_count] = [1e6 * norm for norm in row[:outlier_count]]
    with open_world_with_norms(norms, seed) as world:
        world.wait_for_version(1, 600)
        world.workload.bugs_by_site = dict.fromkeys(range(outlier_count, spare_count), raise_error)
        for version, source_version in enumerate([None, None, 1, 2], 2):
            if source_version:
                set_base(world, source_version)

            world.wait_for_version(version, 600)

            assert list_abort_reasons(world) == []
            assert world.checker.survivor_sets[-1] == set(range(spare_count, site_count))


def test_absent_small_site_does_not_admit_an_outlier_beside_a_large_site():
    with open_world_with_norms([[1, 1, 1, 500, 1], [1, 1, 1, 500, 27_000]]) as world:
        world.wait_for_version(2, 600)
        world.workload.bugs_by_site[0] = raise_error
        assert world.run_for(600, lambda: world.checker.state.abort_count == 3)
        world.workload.bugs_by_site.clear()

        world.wait_for_version(3, 600)

        assert world.checker.survivor_sets[1:] == [{0, 1, 2, 3}] * 2


def test_federation_waits_for_an_outlier_in_every_attempt_and_then_resumes():
    with open_world_with_norms([[1, 1, 1, 1], [1e5, 1, 1, 1]]) as world:
        world.wait_for_version(1, 600)
        world.workload.bugs_by_site[1] = raise_error
        assert world.run_for(3000, lambda: world.checker.state.abort_count == 20)
        world.workload.bugs_by_site.clear()

        world.wait_for_version(2, 600)

        assert list_abort_reasons(world) == [AbortReason.OUTLIERS] * 20
        assert world.checker.survivor_sets[-1] == {1, 2, 3}
