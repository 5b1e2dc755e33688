"""The production site under a private policy, against a mock coordinator that lies."""

import math

import pytest
from msgspec.structs import replace

from secagg.errors import ConfigurationError
from secagg.protocol.membership import sign_document
from secagg.protocol.messages import UploadRequest, WithdrawalReason
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.requests import build_requests
from secagg.protocol.rounds.state import Phase
from secagg.protocol.vector.encoding import Encoding
from secagg.protocol.wire import decode, encode
from secagg.site.rounds.privacy_budget import PrivacyBudget, Spending
from tests.protocol.memory_run import MemoryCoordinator
from tests.site.test_reports import set_result
from tests.support.corruption import flip_bit
from tests.support.polling import wait_until

TWO_UPLOADS = {
    "dp_clip_norm": 1.0,
    "dp_noise_multiplier": 1.0,
    "dp_max_epsilon": 8.0,
    "dp_max_rho": 1.0,
}


@pytest.fixture
def private_scenario(scenario):
    membership = scenario.membership
    membership.policy = replace(membership.policy, serial=1, **TWO_UPLOADS)
    membership.signed_policy = sign_document(membership.signing_key, membership.policy)
    scenario.rounds = MemoryCoordinator(membership)
    return scenario


def open_next_attempt(rounds):
    rounds.commit(transitions.Proposal(replace(rounds.state, attempt=None)))
    rounds.open_attempt()


def test_aborts_and_restarts_refund_nothing(private_scenario):
    scenario = private_scenario

    async def script():
        for _ in range(2):
            await scenario.close_upload()
            await scenario.restart_site()
            open_next_attempt(scenario.rounds)
        await scenario.advance_to_phase(Phase.REPORT)
        await scenario.send_requests(*build_requests(scenario.rounds.run, 0, 0.0))
        await wait_until(scenario.list_withdrawals)
        assert scenario.list_withdrawals()[0].reason is WithdrawalReason.PRIVACY_BUDGET

    scenario.run_script(script)

    assert len(scenario.uploads) == 2
    assert PrivacyBudget(scenario.data_directory).spending == Spending(1.0, 2)


def test_budget_that_another_job_spends_after_the_report_stops_the_upload(private_scenario):
    scenario = private_scenario

    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        for _ in range(2):
            PrivacyBudget(scenario.data_directory).charge_upload(scenario.membership.policy)
        await scenario.start_upload()
        await wait_until(scenario.list_withdrawals)

    scenario.run_script(script)

    assert scenario.uploads == []


def test_plan_with_a_finer_step_gets_no_upload(private_scenario):
    scenario = private_scenario

    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        request = scenario.get_request(UploadRequest)
        encoding = replace(decode(request.encoding, Encoding), steps=(1e-12,))
        await scenario.send_requests(replace(request, encoding=encode(encoding)))
        await scenario.wait_for_log("not the one that the signed privacy settings fix")

    scenario.run_script(script)

    assert scenario.uploads == []


def test_earlier_policy_without_noise_is_refused(private_scenario):
    scenario = private_scenario
    plain = {"serial": 0, "dp_clip_norm": None, "dp_noise_multiplier": None}
    request = scenario.create_keys_request(policy=plain, attempt=2)

    async def script():
        await scenario.close_keys()
        await scenario.assert_refused(request, "policy serial is 0, expected at least 1")

    scenario.run_script(script)


def test_corrupt_count_is_never_taken_for_zero(private_scenario, tmp_path):
    PrivacyBudget(tmp_path).charge_upload(private_scenario.membership.policy)
    flip_bit(tmp_path / "privacy-budget.bin", 5)

    with pytest.raises(ConfigurationError, match="Restore it from a backup"):
        PrivacyBudget(tmp_path)


@pytest.mark.parametrize("value", [0.0, 1.0, math.nan])
def test_coordinator_cannot_tell_results_apart_by_retries_or_withdrawals(private_scenario, value):
    scenario = private_scenario
    set_result(scenario, value)

    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        open_next_attempt(scenario.rounds)
        await scenario.close_upload()

    scenario.run_script(script)

    assert len(scenario.trained_models) == 1
    assert PrivacyBudget(scenario.data_directory).spending.upload_count == 1
