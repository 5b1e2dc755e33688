"""The leader's account of privacy spending, and the limit on aborts that cost budget."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from secagg.administration.privacy.report import sum_spending
from secagg.coordinator.leader.diagnosis import list_evaluation_problems, list_training_problems
from secagg.protocol.membership import Roster, RosterEntry
from secagg.protocol.messages import Report
from secagg.protocol.operations import AllowRetry, Exclusion
from secagg.protocol.privacy.account import MAX_OWN_COUNTS_PER_SITE, SpendingAccount
from secagg.protocol.privacy.spending import SpendingRecord
from secagg.protocol.rounds.commands import apply_command
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.waivers import create_waiver, sign_waiver
from secagg.protocol.tasks.records import TaskRecord
from secagg.protocol.tasks.request import AuthorizedTask, create_scheduled_template
from secagg.protocol.tasks.transitions import can_schedule_evaluation, close_task
from secagg.protocol.verdict import Verdict
from secagg.protocol.wire import decode, encode, pack_indexes, unpack_indexes
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_cluster import MemoryCluster, get_exclusions

UPLOAD_RHO = 0.5
MEMBERSHIP = get_membership(4, 3, dp_clip_norm=1.0, dp_noise_multiplier=1.0, dp_max_rho=5.0)
POLICY = MEMBERSHIP.policy


def create_record(indexes, rho=UPLOAD_RHO):
    return SpendingRecord(job="default", attempt=1, rho=rho, sites=pack_indexes(sorted(indexes)))


def run_steps(cluster, step_count=400):
    for _ in range(step_count):
        cluster.run_step()


@given(
    st.lists(
        st.sets(st.integers(0, 3), min_size=1)
        | st.tuples(st.integers(0, 3), st.floats(0, 6))
        | st.none(),
        max_size=40,
    )
)
def test_next_leader_derives_the_same_account_from_the_records_in_key_order(operations):
    account, records, epoch = SpendingAccount(epoch=1), [], 1
    for operation in operations:
        if isinstance(operation, set):
            records.append(record := account.charge_attempt(create_record(operation), POLICY))
            assert not record or max(map(account.get_rho, operation)) <= POLICY.dp_max_rho
        elif operation is not None:
            account.add_own_count(*operation)
            assert account.get_rho(operation[0]) >= operation[1] * (1 - 1e-8)
        else:
            records = [item for item in (*records, account.take_own_counts()) if item]
            stored = {item.key: encode(item) for item in records}
            assert len(stored) == len(records)
            previous, epoch = account, epoch + 1
            account = SpendingAccount(
                (decode(stored[key], SpendingRecord) for key in sorted(stored)[::-1]), epoch
            )
            assert [account.get_rho(item) for item in range(4)] == [
                previous.get_rho(item) for item in range(4)
            ]


def test_records_of_a_lost_history_and_the_own_count_that_replaced_them_count_once():
    lost, restored = SpendingAccount(epoch=1), SpendingAccount(epoch=2)
    records = [lost.charge_attempt(create_record([0]), POLICY) for _ in range(3)]
    restored.add_own_count(0, 3 * UPLOAD_RHO)
    records += (restored.take_own_counts(), restored.charge_attempt(create_record([0]), POLICY))

    assert SpendingAccount(records).get_rho(0) == 4 * UPLOAD_RHO


def test_faulty_site_adds_a_bounded_number_of_records():
    account, records = SpendingAccount(), []
    for rho in range(1, 100):
        account.add_own_count(0, rho)
        records.append(account.take_own_counts())

    assert len(list(filter(None, records))) == MAX_OWN_COUNTS_PER_SITE
    assert account.get_rho(0) == 99


def test_organization_pays_for_lost_attempts_as_if_its_sites_had_shared_them():
    entries = (RosterEntry(str(index), name, b"") for index, name in enumerate("aab"))
    account = SpendingAccount()
    records = [account.charge_attempt(create_record([0, 1, 2, 9]), POLICY)]
    for index in range(3):
        account.add_own_count(index, 3 * UPLOAD_RHO)

    rhos = sum_spending([*records, account.take_own_counts()], Roster("", 0, tuple(entries)))

    assert rhos == ([1.5, 1.5, 1.5], {"a": 3 * 4 * UPLOAD_RHO, "b": 3 * UPLOAD_RHO})


@pytest.mark.parametrize("phase", [Phase.KEYS, Phase.REPORT])
def test_site_whose_budget_another_job_spends_is_asked_for_no_upload(phase):
    """The site itself reports, like one with a new directory."""
    cluster = MemoryCluster(MEMBERSHIP)
    cluster.failed_publication_count = 1
    cluster.on_phase = lambda current_phase: (
        current_phase is phase
        and cluster.spending.charge_attempt(create_record([0], POLICY.dp_max_rho), POLICY)
    )

    record = cluster.run_attempt()

    assert get_exclusions(record) == {0: Exclusion.PRIVACY_BUDGET}
    assert unpack_indexes(cluster.spending_records[0].sites) == [1, 2, 3]


def test_lower_own_count_does_not_make_a_site_eligible():
    cluster = MemoryCluster(MEMBERSHIP)
    cluster.spending_records.append(create_record([0], POLICY.dp_max_rho))
    cluster.replace_leader()
    for index, rho in ((0, 0.0), (1, POLICY.dp_max_rho), (1, 0.0)):
        cluster.leader.receive_message(index, Report(spent_rho=rho))

    run_steps(cluster, 3)

    assert "2 of 4 connected sites have privacy budget" in cluster.leader.scheduler.waiting_reason


def test_report_stays_within_the_budget_after_a_dropout_before_the_upload():
    """The site has not counted the requested upload, so its own count would permit another."""
    cluster, own_rho = MemoryCluster(MEMBERSHIP), POLICY.dp_max_rho - UPLOAD_RHO
    cluster.spending_records.append(create_record([0], own_rho))
    cluster.replace_leader()
    cluster.failed_publication_count = 1
    cluster.vanishes_at = {0: Phase.UPLOAD}
    cluster.run_attempt()
    cluster.vanishes_at = {}
    cluster.replace_leader()
    cluster.leader.receive_message(0, Report(spent_rho=own_rho))
    cluster.failed_publication_count = 1

    record = cluster.run_attempt()

    assert get_exclusions(record) == {0: Exclusion.PRIVACY_BUDGET}
    site_rhos, _ = sum_spending(cluster.spending_records, MEMBERSHIP.roster)
    assert site_rhos[0] == POLICY.dp_max_rho


def test_job_waits_for_the_operator_after_two_charged_aborts_under_any_leaders():
    cluster = MemoryCluster(MEMBERSHIP)
    cluster.vanishes_at = dict.fromkeys((0, 1), Phase.UPLOAD)
    for _ in range(2):
        cluster.run_attempt()
        cluster.replace_leader()

    run_steps(cluster)

    view = cluster.view
    assert len(cluster.spending_records) == len(cluster.records) == 2
    [problem] = list_training_problems(view.state, POLICY, view.roster, range(4), {}, cluster.now)
    assert problem.severity is Verdict.STALLED and "secagg retry allow" in problem.remedy
    waiver = create_waiver(view.state.base_id, view.state.known_sums)
    cluster.commit(apply_command(view, AllowRetry(sign_waiver(MEMBERSHIP.signing_key, waiver))))
    run_steps(cluster)
    assert len(cluster.spending_records) == 4


def test_abort_before_the_uploads_needs_no_operator():
    cluster = MemoryCluster(MEMBERSHIP)
    cluster.vanishes_at = dict.fromkeys((0, 1), Phase.REPORT)

    assert len(cluster.run_round(4)) == 4
    assert cluster.spending_records == []


def test_scheduled_evaluations_wait_after_two_charged_aborts():
    membership = get_membership(4, 3, evaluate_every=1)
    cluster = MemoryCluster(membership)
    request = encode(create_scheduled_template(membership.policy))
    task = AuthorizedTask(request, signed_policy=membership.signed_policy)

    def end_evaluation(failure, charged_attempt_count):
        record = TaskRecord(task=task, opened_at=0.0, ended_at=0.0, failure=failure)
        cluster.commit(close_task(cluster.view.state, record, {}, charged_attempt_count))
        return can_schedule_evaluation(cluster.view.state)

    outcomes = [("abort", 1), (None, 2), ("abort", 1), ("no sites", 0), ("abort", 1)]
    assert [end_evaluation(*item) for item in outcomes] == [True] * 4 + [False]
    view = cluster.view
    assert "secagg retry allow" in list_evaluation_problems(view)[0].remedy
    waiver = create_waiver(view.state.base_id, view.state.known_sums)
    cluster.commit(apply_command(view, AllowRetry(sign_waiver(membership.signing_key, waiver))))
    assert can_schedule_evaluation(cluster.view.state)
