"""Two jobs on slow links that carry only one. The checkers fail if a live site is left out."""

import contextlib
import dataclasses

import msgspec
import pytest

from secagg.administration.monitoring.report import collect_report
from secagg.cli.status import _print_summary
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.rounds.joint_draw import JointDraw
from secagg.site.network import link_queue
from tests.deterministic import faults
from tests.deterministic.checker import ViolationError
from tests.deterministic.federation import Layout
from tests.deterministic.job_world import SECOND_JOB, JobWorld
from tests.deterministic.world import open_world

LAYOUT = Layout(
    replica_count=1, site_count=8, parameter_count=2**18, round_seconds=60, back_to_back=False
)
SLOW_RATE = 4 * LAYOUT.parameter_count / 32
"""As 2 Mbps are for 20M parameters: the whole model takes more than half of a round."""
SLOW_SITES = {0, 1, 2}


@pytest.fixture(autouse=True)
def scale_queued_size(monkeypatch):
    """A site sends only large transfers one at a time, and this model is 76 times smaller."""
    monkeypatch.setattr(link_queue, "MIN_QUEUED_BYTES", link_queue.MIN_QUEUED_BYTES // 76)


@contextlib.contextmanager
def open_slow_world(seed=0, **changes):
    with open_world(seed, dataclasses.replace(LAYOUT, **changes), world_type=JobWorld) as world:
        for index in SLOW_SITES:
            world.sites[index].set_link_rate(SLOW_RATE)
        for job, checker in world.checkers.items():
            checker.max_error = 6e-4
            world.workloads[job].max_training_seconds = 6.0
        world.create_second_job()
        yield world


def list_counted_sites(world, job):
    return set().union(*world.checkers[job].survivor_sets)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("back_to_back", [False, True])
def test_two_jobs_cut_off_no_slow_site(seed, back_to_back):
    with open_slow_world(seed, back_to_back=back_to_back) as world:
        world.wait_for_more_versions(6, 8 * LAYOUT.round_seconds)

        for job in world.checkers:
            assert list_counted_sites(world, job) & SLOW_SITES


@pytest.mark.parametrize("seed", [1, 2])
def test_back_to_back_job_awaits_a_prefetch_that_another_job_has_delayed(seed, monkeypatch):
    """Both jobs announce one site, whose downlink needs 36 s for each model."""
    monkeypatch.setattr(link_queue, "MIN_QUEUED_BYTES", link_queue.MIN_QUEUED_BYTES // 2)
    with open_slow_world(seed, back_to_back=True, parameter_count=2**17) as world:
        for index in SLOW_SITES:
            world.sites[index].set_link_rate(4 * 2**17 / 36)

        world.wait_for_more_versions(2, 4 * LAYOUT.round_seconds)

        assert list_counted_sites(world, SECOND_JOB) & SLOW_SITES


def test_independent_draws_cut_off_a_slow_site(monkeypatch):
    monkeypatch.setattr(JointDraw, "_list_competing_demands", lambda *_: {})

    with pytest.raises(ViolationError, match="P6"), open_slow_world() as world:
        world.wait_for_more_versions(6, 8 * LAYOUT.round_seconds)


def test_new_leader_respects_the_samples_of_its_predecessor():
    with open_slow_world(replica_count=3) as world:
        for seconds in (5, 30, 50):
            world.wait_for_more_versions(1, 3 * LAYOUT.round_seconds)
            world.run_for(seconds)
            faults.crash(world, world.leader, 5.0)
        world.wait_for_more_versions(2, 3 * LAYOUT.round_seconds)

        assert (
            list_counted_sites(world, DEFAULT_JOB) | list_counted_sites(world, SECOND_JOB)
            >= SLOW_SITES
        )


def test_status_reports_the_shares_of_links_that_cannot_carry_both_jobs(capsys):
    with open_slow_world(site_count=7) as world:
        world.wait_for_more_versions(2, 4 * LAYOUT.round_seconds)

        report = world.call_client(
            lambda client: collect_report(client, world.federation.path), SECOND_JOB
        )

    # Each of two jobs gets half of a slow link, instead of four sevenths.
    assert msgspec.to_builtins(report)["reduced_shares"] == {
        "site_count": 3,
        "min_share": 0.875,
        "mean_share": 0.875,
        "site_ids": ("site-1", "site-2", "site-3"),
    }
    _print_summary(report)
    assert "3 site(s) are sampled at 88% of the uniform" in " ".join(
        capsys.readouterr().out.split()
    )
