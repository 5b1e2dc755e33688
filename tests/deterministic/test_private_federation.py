"""What the authority and the leader permit while one job is private."""

import contextlib

import pytest

from secagg.administration.authority.membership import change_policy, revoke_sites
from secagg.administration.control import jobs, tasks
from secagg.administration.control.jobs import commit_job_decision
from secagg.administration.control.synchronization import commit_decision, synchronize_cluster
from secagg.administration.control.tasks import TaskOptions, ensure_groups, submit_task
from secagg.administration.privacy.report import build_privacy_report
from secagg.administration.queries.tasks import list_task_records
from secagg.errors import ConfigurationError
from tests.deterministic.federation import Layout
from tests.deterministic.task_world import TASK, open_task_world
from tests.deterministic.test_tasks import allow_round_failures

PRIVATE_JOB = "private"
PRIVACY = {"dp_clip_norm": 1.0, "dp_noise_multiplier": 4.0, "dp_max_epsilon": 2.0}
LARGER_BUDGET = {"dp_clip_norms": "counts[3]=1", "dp_noise_multiplier": 1, "dp_max_epsilon": 50}


@contextlib.contextmanager
def open_grouped_world():
    with open_task_world(0, Layout(site_count=6, back_to_back=False)) as world:
        world.wait_for_version(1, 120)
        allow_round_failures(world)
        world.call_client(lambda client: ensure_groups(world.federation, 60))
        yield world


def create_job(world, client, job, **settings):
    async def download_and_create():
        await client.download_model(path := world.federation.path / "copy.safetensors", 0)
        return await jobs.create_job(
            client,
            world.federation,
            job,
            path,
            settings | {"paused": True},
            accepts_disclosure=True,
        )

    return download_and_create()


def create_private_job(world):
    return world.call_client(lambda client: create_job(world, client, PRIVATE_JOB, **PRIVACY))


def set_policy(world, job="default", **values):
    def decide(authority, state):
        return change_policy(authority, state, values)

    if job == "default":
        return commit_decision(world.federation, decide, 60)
    return commit_job_decision(world.federation, job, decide, 60)


def assert_refused(world, operation, message):
    async def expect_error(client):
        with pytest.raises(ConfigurationError, match=message):
            await operation(client)

    world.call_client(expect_error)


def test_no_command_schedules_exact_evaluations_beside_a_private_job():
    with open_grouped_world() as world:
        create_private_job(world)
        world.call_client(lambda client: create_job(world, client, "plain"))

        for operation in (
            lambda client: set_policy(world, evaluate_every=1),
            lambda client: set_policy(world, "plain", evaluate_every=1),
            lambda client: create_job(world, client, "further", evaluate_every=1),
        ):
            assert_refused(world, operation, "evaluation_is_exact=true")

        world.call_client(lambda _: set_policy(world, evaluate_every=1, evaluation_is_exact=True))
        assert world.run_for(30, lambda: world.call_counts)


def test_leader_runs_no_exact_evaluation_that_was_scheduled_before_a_job_became_private():
    with open_grouped_world() as world:
        world.call_client(lambda client: set_policy(world, evaluate_every=2))

        notes = create_private_job(world).notes
        world.wait_for_version(3, 200)

        assert any("evaluations of the job default now fail" in note for note in notes)
        [record] = world.call_client(list_task_records)
        assert "the job private has differential privacy" in record.failure
        assert not world.call_counts
        assert world.call_client(build_privacy_report).exact_task_count == 0
        assert "evaluate_every=never" in record.failure


def test_restored_authority_decides_nothing_that_depends_on_an_unrecorded_job(monkeypatch):
    with open_grouped_world() as world:
        path = world.federation.authority_path / "state.bin"
        backup = path.read_bytes()
        create_private_job(world)
        path.write_bytes(backup)
        options = TaskOptions(**LARGER_BUDGET)

        for operation in (
            lambda client: submit_task(client, world.federation, TASK, options=options),
            lambda client: set_policy(world, evaluate_every=1),
            lambda client: create_job(world, client, "further"),
        ):
            assert_refused(world, operation, "lacks the policy of job='private'")

        async def skip_check(*arguments):
            pass

        with monkeypatch.context() as patch:  # As if a node had hidden the job from the command.
            patch.setattr(tasks, "require_recorded_jobs", skip_check)
            record = world.wait_for_record(world.submit_task(**LARGER_BUDGET))
        assert "exceeds the budget of the job private" in record.failure
        world.call_client(lambda client: synchronize_cluster(world.federation, 60))
        assert_refused(
            world,
            lambda client: submit_task(client, world.federation, TASK, options=options),
            "exceeds the budget of the job private",
        )


def test_unrecorded_job_delays_no_revocation():
    with open_grouped_world() as world:
        world.tolerated_errors = (Exception,)  # The revoked site exits.
        path = world.federation.authority_path / "state.bin"
        backup = path.read_bytes()
        create_private_job(world)
        path.write_bytes(backup)

        def decide(authority, state):
            return revoke_sites(authority, state, ["site-1"], {"sample_size": 5})

        decision = world.call_client(lambda client: commit_decision(world.federation, decide, 60))

        assert decision.state.roster.sites[0].is_revoked
