"""A mock lying coordinator against the noise and the budget of a site in private tasks."""

import asyncio
import itertools
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.sharing.key_table import create_shares_request, encode_key_table
from secagg.protocol.task_values import encode_values
from secagg.protocol.tasks import participant
from secagg.protocol.tasks.messages import LayoutAnswer, PartAnswer, PartRequest, TaskWithdrawal
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.tasks.request import TaskModel
from secagg.protocol.wire import create_blob_ref, encode
from secagg.site.rounds.privacy_budget import PrivacyBudget, Spending
from secagg.site.tasks import functions
from secagg.site.tasks.interface import TaskCall
from secagg.site.trainers.state_store import StateStore
from secagg.site.training import TrainerError
from tests.protocol.memory_task import create_privacy, create_request, disable_mask_checks
from tests.site.test_privacy_budget import TWO_UPLOADS
from tests.site.test_task_duty import EVERY_SITE, REFUSAL, SITE_COUNT, MockSite
from tests.support.corruption import flip_bit

PRIVACY = create_privacy("counts[3]=10")
"""Its budget allows two uploads."""
SPENT = TaskWithdrawal(TaskExclusion.PRIVACY_BUDGET)
FAILURE = TrainerError(WithdrawalReason.TRAINING_FAILED, "a record is invalid")


class PrivateSite(MockSite):
    def __init__(self, path):
        super().__init__(path)
        self._issue_times = itertools.count(int(time.time()))

    def start_task(self, **changes):
        return self.start_duty(self.sign_task(next(self._issue_times), **changes))

    def share_keys(self, attempt=1):
        """Return the request for the upload, or the site's withdrawal."""
        if isinstance(answer := self.join_attempt(attempt=attempt), TaskWithdrawal):
            return answer
        context, keys = self.duty._participant.context, {0: answer}
        for index in range(1, SITE_COUNT):
            keys[index] = self.memory.create_participant(context, index).answer_keys()
        table = encode_key_table(context, keys)
        self.ask(create_shares_request(context, table, context.unpack(EVERY_SITE), 0))
        return PartRequest(context.digest, EVERY_SITE, 0)

    def charge_round(self):
        policy = replace(self.memory.membership.policy, **TWO_UPLOADS)
        PrivacyBudget(self.path).charge_upload(policy)

    def read_spending(self):
        return PrivacyBudget(self.path).spending


@pytest.fixture
def site(tmp_path):
    yield (site := PrivateSite(tmp_path))
    site.duty._services.guard.release_task_names()


def test_each_attempt_has_new_noise_and_its_own_charge(site, monkeypatch):
    monkeypatch.setattr(participant, "mask_data", lambda data, seeds: data)
    disable_mask_checks(monkeypatch)
    site.start_task(privacy=PRIVACY)

    request = site.share_keys()
    assert site.read_spending() == Spending()
    first = site.ask(request)
    assert (site.ask(request), site.read_spending()) == (first, Spending(0.5, 1))
    assert site.ask(site.share_keys(attempt=2)).data != first.data
    assert site.share_keys(attempt=3) == SPENT
    assert site.start_task(privacy=PRIVACY) == SPENT
    assert (site.read_spending(), site.call_count) == (Spending(1.0, 2), 1)


def test_coordinator_gets_at_most_two_uploads_for_one_task(site):
    site.start_task(privacy=replace(PRIVACY, max_rho=100.0))

    answers = [site.ask(site.share_keys(attempt)) for attempt in (1, 2, 3)]

    assert [type(item) for item in answers] == [PartAnswer, PartAnswer, TaskWithdrawal]
    assert site.read_spending() == Spending(1.0, 2)


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_restart_gives_the_coordinator_no_further_upload(site, is_scheduled):
    task = site.sign_task(privacy=replace(PRIVACY, max_rho=100.0))
    if is_scheduled:
        changes = {"dp_evaluation_clip_norms": "counts[3]=10", "dp_max_rho": 100.0}
        task = site.schedule_task(2, TWO_UPLOADS | changes)
    assert isinstance(site.start_duty(task), LayoutAnswer)

    assert site.start_duty(task) == site.share_keys() == TaskWithdrawal(TaskExclusion.RESTARTED)


def test_site_whose_upload_is_corrupt_withdraws_without_a_charge(site, monkeypatch):
    site.start_task(privacy=PRIVACY)
    request = site.share_keys()
    monkeypatch.setattr(participant, "mask_data", lambda data, seeds: bytes(len(data) + 28))

    assert site.ask(request) == TaskWithdrawal(TaskExclusion.MASKING_FAILED)
    assert site.read_spending() == Spending()


@pytest.mark.xfail(strict=True, reason="SEC-72: a timeout is visible, and costs no budget")
def test_coordinator_cannot_tell_a_timeout_from_a_result(site):
    timeout = TrainerError(WithdrawalReason.TRAINING_TIMED_OUT, "a record takes too long")
    site.compute_values = mock.AsyncMock(side_effect=[timeout])

    assert isinstance(site.start_task(privacy=PRIVACY), LayoutAnswer)


def test_budget_that_rounds_spend_during_the_task_stops_the_upload(site):
    site.start_task(privacy=PRIVACY)
    request = site.share_keys()
    site.charge_round()
    site.charge_round()

    assert site.ask(request) == SPENT


@pytest.mark.parametrize(
    "privacy",
    [
        pytest.param(None, id="no_noise"),
        pytest.param(replace(PRIVACY, noise_multiplier=0.1), id="less_noise"),
        pytest.param(replace(PRIVACY, max_rho=100.0), id="larger_budget"),
        pytest.param(create_privacy("counts[3]=1e-9"), id="other_norm"),
    ],
)
def test_coordinator_cannot_change_the_privacy_of_a_task(site, privacy):
    signed = site.sign_task(privacy=PRIVACY)
    scheduled = site.schedule_task(2, TWO_UPLOADS | {"dp_evaluation_clip_norms": "counts[3]=10"})

    for task in (signed, scheduled):
        request = replace(task.request, privacy=privacy, waives_privacy=privacy is None)
        assert site.start_duty(replace(task, encoded_request=encode(request))) == REFUSAL
    assert site.call_count == 0
    assert isinstance(site.start_duty(scheduled), LayoutAnswer)


def test_private_policy_without_clip_norms_authorizes_no_exact_evaluation(site):
    exact = site.schedule_task(2)
    private = site.schedule_task(2, TWO_UPLOADS | {"evaluation_is_exact": True})

    assert site.start_duty(replace(private, encoded_request=exact.encoded_request)) == REFUSAL


def test_site_with_a_budget_gives_exact_values_only_with_a_signed_waiver(site):
    site.charge_round()

    assert site.start_task().reason is TaskExclusion.REQUIRES_NOISE
    assert site.start_duty(site.schedule_task(2)).reason is TaskExclusion.REQUIRES_NOISE
    assert site.call_count == 0
    waived = site.schedule_task(2, {"evaluation_is_exact": True})
    assert isinstance(site.start_duty(waived), LayoutAnswer)
    site.start_task(waives_privacy=True)
    assert isinstance(site.ask(site.share_keys()), PartAnswer)
    assert site.read_spending() == Spending(0.5, 1)


def test_corrupt_count_is_never_taken_for_zero(site):
    site.charge_round()
    flip_bit(site.path / "privacy-budget.bin", 5)

    assert site.start_task(privacy=PRIVACY) == site.start_task() == REFUSAL


@pytest.mark.parametrize(
    "result",
    [
        pytest.param(encode_values({"counts": [1, 2, 3]}), id="valid"),
        pytest.param(encode_values({"counts": [1e50, -1e-50, 0.5]}), id="extreme"),
        pytest.param(encode_values({"counts": [1, 2]}), id="other_shape"),
        pytest.param(encode_values({"rare_disease": 1}), id="other_name"),
        pytest.param(FAILURE, id="failure"),
    ],
)
def test_coordinator_cannot_tell_results_apart(site, result):
    site.compute_values = mock.AsyncMock(side_effect=[result])
    layout, data = encode_values({"counts": [0, 0, 0]})

    assert site.start_task(privacy=PRIVACY) == LayoutAnswer(encode(layout))
    assert len(site.ask(site.share_keys()).data) == len(data) + 28
    assert site.read_spending() == Spending(0.5, 1)


def test_corrupt_download_makes_the_site_withdraw_instead_of_adding_zeros(site):
    site.compute_values = mock.AsyncMock(side_effect=ProtocolError("the digest differs"))

    assert site.start_task(privacy=PRIVACY).reason is TaskExclusion.FUNCTION_FAILED


def test_downloads_do_not_show_that_an_evaluator_has_failed(monkeypatch, tmp_path):
    models, evaluator = mock.AsyncMock(), mock.AsyncMock()
    evaluator.call_function.side_effect = [FAILURE, encode_values({"sum/counts": [1, 2, 3]})]
    monkeypatch.setattr(functions, "EvaluationModels", lambda *arguments: models)
    get_store = mock.Mock(return_value=StateStore(tmp_path))
    site_functions = mock.Mock(evaluators={"default": evaluator})
    items = (TaskModel("1", 1, create_blob_ref(1, b"")),) * 2
    call = TaskCall(create_request(privacy=PRIVACY, models=items), 0.0, mock.Mock())

    with pytest.raises(TrainerError, match="a record is invalid"):
        asyncio.run(
            functions.ProcessFunctions(mock.Mock(), site_functions, get_store).compute_values(call)
        )

    assert models.fetch_model.await_count == 2
