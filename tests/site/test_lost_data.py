"""A site whose cluster loses versions, or whose own disk loses or refuses files."""

import errno
import shutil

from secagg.protocol.messages import Withdrawal, WithdrawalReason
from secagg.protocol.rounds.requests import build_requests
from secagg.site.models.model_cache import DiskModelCache
from secagg.site.rounds.guard import read_guard_state
from tests.support.polling import wait_until


def test_idle_site_pins_each_head(scenario):
    async def script():
        await wait_until(lambda: read_guard_state(scenario.data_directory).version == 1)
        scenario.status_changes["head_version"] = 0
        await scenario.send_status()
        await scenario.wait_for_log("accept-loss")

    scenario.rounds.complete_round()
    scenario.status_changes = {"run": None}
    scenario.run_script(script)


def test_deleted_model_directory_is_created_again(scenario):
    async def script():
        await wait_until(lambda: scenario.report)
        shutil.rmtree(scenario.data_directory / "model")
        shutil.rmtree(scenario.data_directory / "trainer")
        scenario.status_changes = {}
        await scenario.close_upload()
        assert len(scenario.trained_models) == 1
        assert (scenario.data_directory / "trainer").is_dir()

    scenario.status_changes = None
    scenario.run_script(script)


def test_site_that_cannot_store_the_model_withdraws(scenario, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def script():
        await scenario.close_shares()
        answer = await scenario.exchange(*build_requests(scenario.rounds.run, 0, 0.0))
        assert answer.reason is WithdrawalReason.REFUSED_REQUEST

    monkeypatch.setattr(DiskModelCache, "append_download", fail_write)
    scenario.run_script(script)


def test_join_of_an_ended_attempt_does_not_wait_for_its_version(scenario):
    async def script():
        await scenario.send_requests(scenario.create_keys_request(attempt=5, base_version=12))
        await wait_until((scenario.data_directory / "roster.bin").exists)
        scenario.status_changes = {"ended_attempt": 5}
        answer = await scenario.exchange(scenario.create_keys_request(attempt=6))
        assert not isinstance(answer, Withdrawal)

    scenario.run_script(script)


def test_roster_cache_that_cannot_be_read_or_written_is_not_needed(scenario):
    (scenario.data_directory / "roster.bin").mkdir(parents=True)
    scenario.run_script(scenario.close_upload)
    assert len(scenario.uploads) == 1
