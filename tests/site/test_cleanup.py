"""A site releases a run's keys when the run ends, and deletes the files of interrupted writes."""

import gc
import weakref

import pytest

from secagg.protocol.messages import KeysRequest
from secagg.protocol.participant import Participant
from secagg.site.rounds import runs
from secagg.site.rounds.guard import Guard
from tests.support.polling import wait_until


@pytest.fixture
def participants(monkeypatch):
    instances = weakref.WeakSet()

    def create_participant(*arguments):
        instances.add(participant := Participant(*arguments))
        return participant

    monkeypatch.setattr(runs, "Participant", create_participant)
    gc.disable()
    yield instances
    gc.enable()


async def change_status(scenario, **changes):
    """Return once the site has applied the status, and has reported on it."""
    scenario.status_changes = changes
    expected_run = changes.get("run", scenario.rounds.run.state.digest)
    await scenario.send_status()
    await wait_until(lambda: scenario.report and scenario.report.run == expected_run)


@pytest.mark.parametrize("phase", ["close_keys", "close_shares", "close_upload"])
def test_keys_outlive_a_lagging_status_but_not_their_attempt(scenario, participants, phase):
    scenario.heartbeat_seconds, attempt = 0.5, scenario.rounds.state.attempt.number

    async def script():
        await getattr(scenario, phase)()
        await change_status(scenario)
        await change_status(scenario, run=None, ended_attempt=attempt - 1)
        assert len(participants) == 1

        await change_status(scenario, run=None, ended_attempt=attempt)
        await wait_until(lambda: not participants)

    scenario.run_script(script)


def test_keys_are_released_if_the_attempt_ends_while_the_site_joins(
    scenario, participants, monkeypatch
):
    scenario.heartbeat_seconds, join_run = 0.5, Guard.join_run

    async def end_attempt_and_join(guard, context, *arguments):
        await change_status(scenario, run=None, ended_attempt=context.descriptor.attempt)
        await join_run(guard, context, *arguments)

    monkeypatch.setattr(Guard, "join_run", end_attempt_and_join)

    async def script():
        await change_status(scenario)
        await scenario.exchange(scenario.get_request(KeysRequest))
        assert not participants

    scenario.run_script(script)


def test_start_deletes_temporary_files_and_no_others(scenario):
    (directory := scenario.data_directory / "trainer").mkdir(parents=True)
    kept_paths = [directory / "state.bin", directory / "checkpoint.tmp"]
    deleted_paths = [directory / ".a1b2c3d4.tmp", scenario.data_directory / ".a1b2c3d4.tmp"]
    for path in (*kept_paths, *deleted_paths):
        path.write_bytes(b"data")

    scenario.run_script(scenario.exchange_phase)

    assert [path for path in (*kept_paths, *deleted_paths) if path.exists()] == kept_paths
