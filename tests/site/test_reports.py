"""The production site from its report to its upload, against a mock coordinator."""

import asyncio
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from secagg.protocol.membership import sign_document
from secagg.protocol.messages import (
    KeysRequest,
    LimitsAnswer,
    LimitsRequest,
    ReportAnswer,
    ReportRequest,
    SharesRequest,
    UploadRequest,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.requests import build_requests
from secagg.protocol.rounds.state import Phase
from secagg.protocol.vector.encoding import MAX_STEP, MIN_STEP, Encoding
from secagg.protocol.vector.outliers import Size
from secagg.protocol.wire import decode, encode, pack_positions
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.memory_run import compute_mean, create_update
from tests.site.mock_coordinator import OTHER_SITES
from tests.support.polling import wait_until


def pack(*positions):
    return pack_positions(positions, 4)


def set_result(scenario, value, sample_count=100):
    result = TrainResult({"weight": np.full(4, value, np.float32)}, sample_count)
    scenario.create_update = lambda model, context: TrainedUpdate(model, result)


def open_retry(scenario):
    rounds = scenario.rounds
    rounds.commit(transitions.abort_for_deadline(rounds.state, rounds.run, 1.0))
    rounds.open_attempt()


def test_training_starts_with_the_first_request(scenario):
    async def script():
        await scenario.exchange(scenario.get_request(KeysRequest))
        await wait_until(lambda: scenario.trained_models)

    scenario.run_script(script)
    assert scenario.list_audit_events() == ["keys"]


@pytest.mark.parametrize(
    ("report_seconds", "min_seconds", "max_seconds"),
    [(300.0, 200, 293), (100.0, 50, 93), (0.0, 400, 563)],
    ids=["typical", "early", "passed"],
)
def test_report_deadline_caps_the_trainers_deadline(
    scenario, report_seconds, min_seconds, max_seconds
):
    """After the report deadline, a site counts only if the leader extends it."""

    async def script():
        request = replace(scenario.get_request(KeysRequest), report_seconds_left=report_seconds)
        await scenario.exchange(request)
        await wait_until(lambda: scenario.training_seconds_left)

    scenario.run_script(script)
    assert min_seconds < scenario.training_seconds_left[0] < max_seconds


def test_repeated_request_gets_the_same_shares_and_another_one_none(scenario):
    """New shares under the same keys would reuse the nonce."""

    async def script():
        await scenario.close_shares()
        request = scenario.get_request(ReportRequest)
        answer = await scenario.exchange(request)
        assert isinstance(answer, ReportAnswer) and await scenario.exchange(request) == answer
        for changes in ({"participants": pack(0, 1, 2)}, {"requires_same_result": True}):
            await scenario.assert_refused(replace(request, **changes), "differs from the accepted")

    scenario.run_script(script)
    assert len(scenario.trained_models) == 1


@pytest.mark.parametrize(
    ("phase", "request_type", "expected_log"),
    [
        (Phase.SHARES, ReportRequest, "has not shared its mask key"),
        (Phase.REPORT, LimitsRequest, "has not reported"),
        (Phase.REPORT, UploadRequest, "has not reported"),
    ],
)
def test_request_that_skips_a_phase_is_refused(scenario, phase, request_type, expected_log):
    async def script():
        await scenario.advance_to_phase(phase)
        run, sites = scenario.rounds.run.state.digest, pack(0, 1, 2, 3)
        arguments = {ReportRequest: [sites], LimitsRequest: [{}], UploadRequest: [sites, b""]}
        await scenario.assert_refused(request_type(run, *arguments[request_type]), expected_log)

    scenario.run_script(script)
    assert scenario.uploads == []


@pytest.mark.parametrize(
    ("value", "sample_count", "expected_size"),
    [(1e8, 100, Size.FLOAT_NORM), (1.0, 10**9, Size.SAMPLE_COUNT)],
)
def test_outlier_withdraws_logs_its_limit_and_serves_as_a_member(
    scenario, caplog, value, sample_count, expected_size
):
    rounds = scenario.rounds

    async def script():
        await scenario.advance_to_phase(Phase.LIMITS)
        request = scenario.get_request(LimitsRequest)
        withdrawal = await scenario.exchange(request)
        assert withdrawal == Withdrawal(request.run, WithdrawalReason.OUTLIER, expected_size)
        limit = request.limits[expected_size]
        assert f"its {expected_size} exceeds the limit of {limit:.3g}" in caplog.text
        rounds.close_limits(OTHER_SITES, extra_answers={0: withdrawal})
        while rounds.run.state.phase is not Phase.UPLOAD:
            rounds.close_phase([1, 2], extra_answers={0: await scenario.exchange_phase()})

        plan = replace(rounds.get_request(1, UploadRequest), participants=pack(0, 1, 2, 3))
        for later_request in (plan, replace(request, limits={})):
            assert await scenario.exchange(later_request) == withdrawal
        rounds.complete_round(OTHER_SITES)

    set_result(scenario, value, sample_count)
    scenario.run_script(script)

    expected = compute_mean(OTHER_SITES, 0, np.zeros(4, np.float32))
    assert rounds.view.base_model.get_values(0) == pytest.approx(expected, abs=2e-5)
    assert scenario.uploads == []


def test_outlier_trains_again_for_the_retry(scenario):
    async def script():
        await scenario.advance_to_phase(Phase.LIMITS)
        await scenario.exchange(scenario.get_request(LimitsRequest))
        open_retry(scenario)
        set_result(scenario, 1.0)
        await scenario.close_upload()

    set_result(scenario, 1e8)
    scenario.run_script(script)
    assert (len(scenario.trained_models), len(scenario.uploads)) == (2, 1)


@pytest.mark.parametrize(("opens_vector", "expected_call_count"), [(False, 2), (True, 1)])
def test_unchanged_result_is_trained_again_unless_a_vector_holds_it(
    scenario, opens_vector, expected_call_count
):
    async def script():
        await scenario.close_upload()
        scenario.rounds.close_confirm(OTHER_SITES)
        if opens_vector:
            scenario.rounds.open_vector()
        await scenario.exchange_phase()
        open_retry(scenario)
        set_result(scenario, 1.0)
        await scenario.close_upload()

    set_result(scenario, 0.0)
    scenario.run_script(script)
    assert len(scenario.trained_models) == expected_call_count


def test_unchanged_result_is_repeated_for_a_vector_that_other_members_opened(scenario):
    """Another result would withdraw, and four sites can only repeat their opened set."""

    async def script():
        await scenario.close_upload()
        scenario.rounds.close_confirm(OTHER_SITES)
        scenario.rounds.open_vector()
        open_retry(scenario)
        set_result(scenario, 1.0)
        await scenario.close_upload()

    set_result(scenario, 0.0)
    scenario.run_script(script)
    assert len(scenario.trained_models) == 1


def test_outlier_that_replaced_a_sent_unchanged_result_is_trained_again(scenario):
    async def script():
        await scenario.close_upload()
        open_retry(scenario)
        set_result(scenario, 1e8)
        await scenario.advance_to_phase(Phase.LIMITS)
        await scenario.exchange(scenario.get_request(LimitsRequest))
        open_retry(scenario)
        set_result(scenario, 1.0)
        await scenario.close_shares()
        await scenario.exchange_phase()

    set_result(scenario, 0.0)
    scenario.run_script(script)
    assert len(scenario.trained_models) == 3


def test_false_limits_cannot_make_a_site_replace_its_sent_result(scenario):
    """Two vectors over one set would show the difference of its results."""

    async def script():
        await scenario.close_upload()
        open_retry(scenario)
        await scenario.advance_to_phase(Phase.SIZE_REVEAL)
        request = LimitsRequest(scenario.rounds.run.state.digest, {Size.SAMPLE_COUNT: 1.0})
        assert (await scenario.exchange(request)).reason is WithdrawalReason.OUTLIER
        open_retry(scenario)
        await scenario.close_upload()

    scenario.run_script(script)
    assert len(scenario.trained_models) == 1


def test_result_beyond_provisional_limits_is_kept_and_not_called_an_outlier(scenario, caplog):
    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        plan = scenario.get_request(UploadRequest)
        limits = LimitsRequest(plan.run, {Size.SAMPLE_COUNT: 1.0}, is_provisional=True)
        answer = await scenario.exchange(limits, plan, LimitsRequest(plan.run, {}))
        assert answer == LimitsAnswer(plan.run)
        assert "upload" not in scenario.list_audit_events()
        open_retry(scenario)
        await scenario.close_upload()

    scenario.run_script(script)
    assert len(scenario.trained_models) == 1
    assert "as an outlier" not in caplog.text and not scenario.list_withdrawals()


@pytest.mark.parametrize(("limit", "expected_count"), [(1.0, 1), (2.0**30, 0)])
def test_exceeded_provisional_limit_is_logged_once_without_a_plan(
    scenario, caplog, limit, expected_count
):
    async def script():
        await scenario.advance_to_phase(Phase.SIZE_REVEAL)
        run = scenario.rounds.run.state.digest
        limits = LimitsRequest(run, {Size.SAMPLE_COUNT: limit}, is_provisional=True)
        await scenario.exchange(limits, limits, LimitsRequest(run, {}))

    scenario.run_script(script)
    errors = [record.getMessage() for record in caplog.records if record.levelname == "ERROR"]
    assert len(errors) == expected_count
    assert all("provisional limit sample_count=1;" in message for message in errors)


def test_site_above_a_signed_maximum_shares_no_report(scenario, caplog):
    rounds, membership = scenario.rounds, scenario.membership

    async def script():
        await scenario.close_shares()
        answer = await scenario.exchange(scenario.get_request(ReportRequest))
        assert (answer.reason, answer.size_name) == (WithdrawalReason.OUTLIER, Size.SAMPLE_COUNT)

    policy = replace(membership.policy, serial=1, max_sample_count=500)
    signed_policy = sign_document(membership.signing_key, policy)
    rounds.commit(transitions.Proposal(replace(rounds.state, signed_policy=signed_policy)))
    open_retry(scenario)
    set_result(scenario, 1.0, 501)
    scenario.run_script(script)

    assert "max_sample_count=500" in caplog.text
    assert scenario.list_audit_events() == ["keys"]


def test_site_answers_one_list_of_limits(scenario):
    """Answers to further lists would give its sizes by bisection."""

    async def script():
        await scenario.advance_to_phase(Phase.SIZE_REVEAL)
        request = LimitsRequest(scenario.rounds.run.state.digest, {Size.SAMPLE_COUNT: 128.0})
        for _ in range(2):
            assert await scenario.exchange(request) == LimitsAnswer(request.run)
        for limit in (64.0, 112.0):
            probe = replace(request, limits={Size.SAMPLE_COUNT: limit})
            await scenario.assert_refused(probe, "limits differ")

    scenario.run_script(script)


def test_limits_after_the_plan_are_refused(scenario):
    async def script():
        await scenario.close_upload()
        request = LimitsRequest(scenario.rounds.run.state.digest, {Size.SAMPLE_COUNT: 1.0})
        await scenario.assert_refused(request, "they follow the plan")

    scenario.run_script(script)


def test_site_outside_the_bound_set_does_not_upload(scenario):
    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        request = replace(scenario.get_request(UploadRequest), participants=pack(*OTHER_SITES))
        await scenario.assert_refused(request, "not in the bound set")

    scenario.run_script(script)
    assert scenario.uploads == []


def test_bound_set_beyond_the_participants_is_refused(scenario):
    """The site has no pairwise seed for site 3, so the set would overstate its masks."""

    async def script():
        await scenario.close_shares()
        request = replace(scenario.get_request(ReportRequest), participants=pack(0, 1, 2))
        await scenario.exchange(request)
        plan = UploadRequest(request.run, pack(0, 1, 3), b"")
        await scenario.assert_refused(plan, "not within the participant list")

    scenario.run_script(script)


def test_second_plan_is_refused(scenario):
    """Two encodings of one update under the same masks would disclose it."""

    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        request = scenario.get_request(UploadRequest)
        await scenario.close_upload()
        encoding = encode(replace(decode(request.encoding, Encoding), steps=(1.0,)))
        await scenario.assert_refused(replace(request, encoding=encoding), "differs from the")

    scenario.run_script(script)
    assert len(set(map(bytes, scenario.uploads))) == 1


@pytest.mark.parametrize(
    "changes",
    [{"steps": (MIN_STEP,)}, {"steps": (MAX_STEP,)}, {"widths": b"\x01"}, {"segments": b"\0"}],
    ids=["fine", "coarse", "narrow", "omitted"],
)
def test_plan_that_does_not_fit_the_update_causes_no_withdrawal(scenario, changes):
    """A withdrawal would tell the coordinator on which side of the plan the update lies."""

    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        request = scenario.get_request(UploadRequest)
        encoding = encode(replace(decode(request.encoding, Encoding), **changes))
        await scenario.send_requests(replace(request, encoding=encoding))
        await wait_until(lambda: scenario.report.upload_bytes_left == 0)

    scenario.run_script(script)
    assert scenario.uploads and not scenario.list_withdrawals()


def test_result_that_is_modified_after_the_report_is_not_uploaded(scenario, caplog):
    result = TrainResult({"weight": np.ones(4, np.float32)}, 100)

    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        result.model["weight"][0] = 3
        answer = await scenario.exchange(scenario.get_request(UploadRequest))
        assert answer.reason is WithdrawalReason.TRAINING_FAILED

    scenario.create_update = lambda model, context: TrainedUpdate(model, result)
    scenario.run_script(script)
    assert "was modified after the trainer returned" in caplog.text
    assert not any(scenario.uploads)


@pytest.mark.parametrize("phase", [Phase.SIZE_CONFIRM, Phase.UPLOAD])
def test_site_that_restarts_after_its_report_neither_reports_nor_uploads(scenario, phase):
    async def script():
        requests = [scenario.get_request(KeysRequest)]
        await scenario.close_keys()
        requests.append(scenario.get_request(SharesRequest))
        await scenario.close_shares()
        requests.append(scenario.get_request(ReportRequest))
        await scenario.advance_to_phase(phase)
        await scenario.restart_site()
        for request in (*requests, *build_requests(scenario.rounds.run, 0, 0.0)):
            assert (await scenario.exchange(request)).reason is WithdrawalReason.RESTARTED

    scenario.run_script(script)
    assert len(scenario.trained_models) == 1 and scenario.uploads == []


@pytest.mark.parametrize("has_changed", [False, True])
@pytest.mark.parametrize("requires_same_result", [False, True])
def test_changed_result_withdraws_before_the_report(scenario, has_changed, requires_same_result):
    async def script():
        await scenario.close_upload()
        open_retry(scenario)
        scenario.create_update = lambda model, context: create_update(0, int(has_changed), model)
        await scenario.restart_site()
        await scenario.close_shares()
        request = scenario.get_request(ReportRequest)
        answer = await scenario.exchange(
            replace(request, requires_same_result=requires_same_result)
        )
        if has_changed and requires_same_result:
            assert answer.reason is WithdrawalReason.RESULT_CHANGED
        else:
            assert isinstance(answer, ReportAnswer)

    scenario.run_script(script)


def test_retry_reuses_the_update_but_no_mask(scenario):
    async def script():
        await scenario.close_upload()
        open_retry(scenario)
        await scenario.close_upload()

    scenario.run_script(script)

    first, second = (np.frombuffer(item, np.uint8)[:200] for item in scenario.uploads)
    assert len(scenario.trained_models) == 1
    assert (first == second).mean() < 0.1


def test_upload_uses_a_connection_that_was_opened_before_the_plan(scenario):
    async def script():
        await scenario.advance_to_phase(Phase.SIZE_CONFIRM)
        await wait_until(lambda: "/v1/head" in dict(scenario.client_ports))
        await scenario.close_upload()

    async def close_after_download(request, data):
        (response := await handle_download(request, data)).force_close()
        return response

    handle_download, scenario.handle_download = scenario.handle_download, close_after_download
    scenario.run_script(script)

    upload_ports = {port for path, port in scenario.client_ports if "uploads" in path}
    assert upload_ports == {dict(scenario.client_ports)["/v1/head"]}


def record_verdicts(scenario, magnitude):
    """Return the verdicts on the trainer's calls. An acceptance has the number of uploads."""
    events, verdicts = [], mock.Mock()

    async def accept_call():
        await asyncio.sleep(0.05)
        events.append(("accept", len(scenario.uploads)))

    def create_observed_update(model, context):
        update = TrainedUpdate(model, TrainResult({"weight": np.full(4, 1.0, np.float32)}, 100))
        update.magnitudes, update.verdicts = [magnitude], verdicts
        return update

    verdicts.accept_call = accept_call
    verdicts.reject_call = lambda is_retained: events.append(("reject", is_retained))
    scenario.create_update = create_observed_update
    return events


def test_state_is_committed_before_each_upload_and_retained_with_a_sent_update(scenario):
    async def script():
        await scenario.close_upload()
        open_retry(scenario)
        await scenario.advance_to_phase(Phase.SIZE_REVEAL)
        digest = scenario.rounds.run.state.digest
        await scenario.exchange(LimitsRequest(digest, {Size.SAMPLE_COUNT: 1.0}))
        open_retry(scenario)
        await scenario.close_upload()

    events = record_verdicts(scenario, 1.0)
    scenario.run_script(script)
    assert events == [("accept", 0), ("reject", True), ("accept", 1)]


def test_unencodable_update_fails_its_call_and_is_trained_again(scenario):
    async def script():
        await scenario.close_shares()
        answer = await scenario.exchange(scenario.get_request(ReportRequest))
        assert answer.reason is WithdrawalReason.TRAINING_FAILED
        open_retry(scenario)
        set_result(scenario, 1.0)
        await scenario.close_upload()

    events = record_verdicts(scenario, 1e300)
    scenario.run_script(script)
    assert (events, len(scenario.trained_models)) == ([("reject", False)], 2)
