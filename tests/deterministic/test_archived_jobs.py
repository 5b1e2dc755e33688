"""An archived job uses no capacity, and a job's period follows its settings."""

import pytest

from secagg.administration.control.jobs import create_job
from secagg.protocol.operations import ArchiveJob, ChangeSettings
from secagg.protocol.rounds import job_list
from secagg.protocol.settings import Settings
from secagg.transport.errors import RequestError
from tests.deterministic.checker import Checker
from tests.deterministic.federation import Layout
from tests.deterministic.job_world import SECOND_JOB
from tests.deterministic.test_jobs import open_job_world


def send_command(world, command, job):
    """Return the refusal, or None."""

    async def send_or_describe(client):
        try:
            return await client.send_command(command)
        except RequestError as error:
            return str(error)

    return world.call_client(send_or_describe, job)


def create_paused_job(world, job):
    async def create_or_describe(client):
        path, settings = world.federation.path / "second.safetensors", {"paused": True}
        try:
            await create_job(client, world.federation, job, path, settings, accepts_disclosure=True)
        except RequestError as error:
            return str(error)

    world.checkers[job] = Checker(world.nodes, world.workload, world.layout.min_survivors, job)
    return world.call_client(create_or_describe)


def test_only_training_jobs_count_toward_the_limit(monkeypatch):
    monkeypatch.setattr(job_list, "MAX_JOB_COUNT", 2)
    monkeypatch.setattr(job_list, "MAX_TOTAL_JOB_COUNT", 3)
    with open_job_world(paused=True) as world:
        assert "trains the maximum of 2" in create_paused_job(world, "third")

        assert send_command(world, ArchiveJob(), SECOND_JOB) is None
        assert create_paused_job(world, "third") is None

        assert "trains the maximum of 2" in send_command(world, ArchiveJob(False), SECOND_JOB)
        assert send_command(world, ArchiveJob(), "third") is None
        assert "maximum of 3 jobs, with the archived" in create_paused_job(world, "fourth")


def test_archived_job_sets_no_timeout():
    with open_job_world(layout=Layout(round_seconds=600), paused=True, round_seconds=8) as world:
        send_command(world, ArchiveJob(), SECOND_JOB)
        world.run_for(5)

        for links in world.links_by_process.values():
            assert links.settings.round_seconds == links.workload.round_seconds == 600


@pytest.mark.parametrize("offset_seconds", [20, 100, 140])
def test_shorter_period_applies_at_once(offset_seconds):
    layout = Layout(round_seconds=160, back_to_back=False, parameter_count=40_000)
    with open_job_world(layout=layout, paused=True) as world:
        world.run_for(offset_seconds)
        send_command(world, ChangeSettings(Settings(), ("paused",)), SECOND_JOB)
        world.wait_for_more_versions(1, 160, [SECOND_JOB])

        send_command(
            world, ChangeSettings(Settings(round_seconds=10), ("round_seconds",)), SECOND_JOB
        )

        world.wait_for_more_versions(1, 20, [SECOND_JOB])
