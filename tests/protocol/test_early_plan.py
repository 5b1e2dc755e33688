"""Attempts whose plan precedes the last report. The cluster checks every version's mean."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from secagg.protocol.messages import Withdrawal, WithdrawalReason
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds.state import Phase, RetryState
from secagg.protocol.rounds.transitions import (
    CheckpointRejectedError,
    Proposal,
    commit_checkpoint,
)
from secagg.protocol.vector.outliers import Size
from secagg.protocol.wire import list_positions, pack_positions
from secagg.site.training import TrainResult
from tests.protocol.membership_fixtures import seed_urandom
from tests.protocol.memory_cluster import get_exclusions
from tests.protocol.test_attempts import create_cluster, list_reasons, scale_changes

LONG_TRAINER = 2
MISMATCH = AbortReason.EARLY_PLAN_MISMATCH
EARLY_PHASES = [phase for phase in Phase if Phase.SHARES.precedes(phase)]


@pytest.fixture(autouse=True)
def seed_secrets():
    with seed_urandom(0):
        yield


def change_state(cluster, **changes):
    cluster.commit(Proposal(replace(cluster.view.state, **changes)))


def create_early_cluster(sample_size=6, min_survivors=4, seed=0):
    """The first round has left a forecast. The model is too small for a link to matter."""
    cluster = create_cluster(sample_size, min_survivors, seed)
    cluster.run_round()
    cluster.forces_early_plan = True
    cluster.training_seconds = {LONG_TRAINER: 500}
    return cluster


def run_until(cluster, condition):
    while cluster.view.run is None or not condition(cluster.view.run):
        cluster.run_step()
    return cluster.view.run


def test_other_sites_upload_while_one_trains_and_both_sums_hold_all_sites():
    cluster = create_early_cluster()

    run = run_until(cluster, lambda run: run.committed.sum() == 5)
    assert (run.state.phase, run.state.sum_statement) == (Phase.REPORT, None)
    assert cluster.now - run.attempt.opened_at < 20
    for phase in (Phase.SIZE_REVEAL, Phase.BOUND_REVEAL):
        run = run_until(cluster, lambda run, phase=phase: run.state.phase is phase)
        assert run.context.unpack(run.sum_statement.reporters).all()
    [record] = cluster.run_round()

    assert (record.has_early_plan, record.survivor_count) == (True, 6)


def test_early_plan_needs_no_admissible_set_of_early_reporters():
    cluster = create_early_cluster()
    cluster.training_seconds = dict.fromkeys(range(1, 6), 500)

    assert run_until(cluster, lambda run: run.committed.any()).state.phase is Phase.REPORT
    assert [record.survivor_count for record in cluster.run_round()] == [6]


def test_trainer_beyond_the_report_deadline_is_counted_under_a_measured_plan():
    cluster = create_early_cluster()
    cluster.forces_early_plan = False
    cluster.training_seconds = {LONG_TRAINER: 568}

    [record] = cluster.run_round()

    assert (record.has_early_plan, record.survivor_count) == (False, 6)


def test_plan_is_measured_if_waiting_delays_no_upload():
    cluster = create_early_cluster()
    assert cluster.run_attempt().has_early_plan
    cluster.forces_early_plan = False

    record = cluster.run_attempt()

    assert (record.has_early_plan, record.survivor_count) == (False, 6)


def test_hung_trainer_is_unmasked_as_a_dropout():
    cluster = create_early_cluster()
    cluster.training_seconds = {LONG_TRAINER: 10**4}

    [record] = cluster.run_round()

    assert (record.survivor_count, list(get_exclusions(record))) == (5, [LONG_TRAINER])


@pytest.mark.parametrize("phase", EARLY_PHASES)
def test_site_that_vanishes_after_its_early_upload_is_counted_despite_a_failover(phase):
    cluster = create_early_cluster()
    cluster.train = scale_changes({5: 10**6})  # An outlier, so that the limits phase runs.
    run_until(cluster, lambda run: run.committed[0])
    cluster.disconnect_site(0)

    run_until(cluster, lambda run: run.state.phase is phase)
    cluster.replace_leader()
    [record] = cluster.run_round()

    assert record.has_early_plan
    assert get_exclusions(record) == {5: Exclusion.OUTLIER}


@pytest.mark.parametrize("outlier", [0, LONG_TRAINER])
@pytest.mark.parametrize("kind", ["norm", "count"])
def test_early_and_late_outliers_cost_no_attempt(outlier, kind):
    cluster = create_early_cluster()
    factors = {outlier: 10**6}
    cluster.train = scale_changes(factors) if kind == "norm" else scale_changes({}, factors)

    [record] = cluster.run_round()

    assert record.has_early_plan
    assert get_exclusions(record) == {outlier: Exclusion.OUTLIER}


@pytest.mark.parametrize(
    ("factors", "expected_cause", "expected_outliers"),
    [
        pytest.param({LONG_TRAINER: 500}, "grown beyond its range", [], id="late_site_grows"),
        pytest.param(dict.fromkeys(range(6), 1e5), "grown beyond its range", [], id="common_jump"),
        pytest.param(dict.fromkeys(range(1, 6), 1e-5), "other outliers", [0], id="median_falls"),
    ],
)
def test_mismatch_opens_no_trailer_and_the_retry_measures_its_plan(
    factors, expected_cause, expected_outliers
):
    cluster = create_early_cluster()
    cluster.train = scale_changes(factors)

    first, second = cluster.run_round()

    assert first.abort_reason is MISMATCH
    assert expected_cause in first.abort_message
    assert Phase.CONFIRM not in first.phase_seconds
    assert not second.has_early_plan
    assert get_exclusions(second) == dict.fromkeys(expected_outliers, Exclusion.OUTLIER)


@pytest.mark.parametrize("factor", [100, 1 / 30])
def test_plan_that_delays_no_upload_has_margins_for_a_jump(factor):
    cluster = create_cluster(6, 4)
    cluster.train = scale_changes(dict.fromkeys(range(6), -1))
    for _ in range(12):
        cluster.run_round()
    cluster.training_seconds, cluster.forces_early_plan = {LONG_TRAINER: 500}, True
    cluster.train = scale_changes(dict.fromkeys(range(6), -factor))
    run_until(cluster, lambda run: run.committed[0])
    cluster.disconnect_site(0)

    [record] = cluster.run_round()

    assert (record.has_early_plan, record.survivor_count) == (True, 6)


@pytest.mark.xfail(strict=True, reason="LOSS-92: an upload of fixed width serves a bounded range")
def test_site_that_leaves_after_its_early_upload_is_counted_despite_any_jump():
    cluster = create_early_cluster()
    cluster.train = scale_changes(dict.fromkeys(range(6), 1000))
    run_until(cluster, lambda run: run.committed[0])
    cluster.disconnect_site(0)

    assert cluster.run_round()[-1].survivor_count == 6


@pytest.mark.parametrize("is_forced", [False, True], ids=["measured", "early"])
def test_hung_trainer_with_most_of_the_weighted_update_costs_no_attempt(is_forced):
    cluster = create_cluster(8, 6, value_count=40_000)

    def train(index, version, base_values):
        changes = np.linspace(0, 10 if index == 0 else 1, len(base_values), dtype=np.float32)
        return TrainResult({"weight": base_values - changes}, 10**6 if index == 0 else 5000)

    cluster.train = train
    cluster.run_round()
    cluster.training_seconds, cluster.forces_early_plan = {0: 10**4}, is_forced

    [record] = cluster.run_round()

    assert (record.has_early_plan, record.survivor_count) == (is_forced, 7)


def test_site_beyond_only_the_previous_limits_uploads_after_the_size_sum():
    """The typical norm is in the bin up to 4, and then in that up to 64."""
    cluster, norms = create_cluster(6, 4), [3] * 6

    def train(index, version, base_values):
        model = {"weight": base_values - np.float32(norms[index] / len(base_values) ** 0.5)}
        return TrainResult(model, 10**4 if index else 1)

    cluster.train = train
    for _ in range(12):
        cluster.run_round()
    assert cluster.view.state.forecast.sizes.limits[Size.FLOAT_NORM] == 10_000
    norms = [11_000, *[20] * 5]
    cluster.training_seconds, cluster.forces_early_plan = {LONG_TRAINER: 500}, True
    run = run_until(cluster, lambda run: run.state.phase is Phase.SIZE_CONFIRM)
    assert list_positions(~run.committed) == [0, LONG_TRAINER]

    [record] = cluster.run_round()

    assert (record.has_early_plan, record.survivor_count) == (True, 6)


@pytest.mark.xfail(strict=True, reason="PROM-90: a site answers one list of limits in an attempt")
def test_outlier_beside_a_site_beyond_only_the_previous_limits_costs_no_attempt():
    cluster, norms = create_cluster(8, 6), [3] * 8

    def train(index, version, base_values):
        model = {"weight": base_values - np.float32(norms[index] / len(base_values) ** 0.5)}
        return TrainResult(model, 10**4 if index else 1)

    cluster.train = train
    for _ in range(12):
        cluster.run_round()
    norms = [11_000, *[20] * 6, 1e9]
    cluster.training_seconds, cluster.forces_early_plan = {LONG_TRAINER: 500}, True

    assert list_reasons(cluster.run_round()) == [None]


def test_no_site_withdraws_from_a_common_jump():
    cluster, answers = create_early_cluster(), []
    cluster.train = scale_changes(dict.fromkeys(range(6), 1e5))
    cluster.alter_answer = lambda _, answer: answers.append(answer) or answer

    assert cluster.run_round()[-1].survivor_count == 6
    assert not [item for item in answers if isinstance(item, Withdrawal)]


def test_forecast_is_not_used_until_it_has_been_right_again():
    cluster = create_cluster(6, 4)
    cluster.training_seconds = {LONG_TRAINER: 500}
    is_early = []
    for factor in (1, 100, 10**4, 10**4, 10**4):
        cluster.train = scale_changes(dict.fromkeys(range(6), factor))
        cluster.forces_early_plan = factor > 100
        [record] = cluster.run_round()
        is_early.append(record.has_early_plan)

    assert is_early == [False, False, False, False, True]


def test_updates_that_jump_in_every_round_cost_one_mismatch():
    cluster, reasons = create_early_cluster(), []
    for factor in (30, 30**2, 30**3, 30**4):
        cluster.train = scale_changes(dict.fromkeys(range(6), factor))
        reasons += list_reasons(cluster.run_round())

    assert reasons == [MISMATCH, None, None, None, None]


def test_retry_rule_chooses_its_set_before_any_upload():
    cluster = create_early_cluster(12, 7)
    cluster.failed_publication_count = 1
    assert cluster.run_attempt().has_early_plan
    cluster.vanishes_at = {0: Phase.REPORT}

    [record] = cluster.run_round()

    assert not record.has_early_plan
    assert Exclusion.RETRY_RULE in record.exclusions


def test_site_that_a_retry_omits_gets_no_early_plan():
    cluster = create_early_cluster()
    change_state(cluster, retry=RetryState(omitted_sites={0: Exclusion.BAD_SHARES}))

    [record] = cluster.run_round()

    assert record.has_early_plan
    assert get_exclusions(record) == {0: Exclusion.BAD_SHARES}


def test_too_few_reports_abort_an_early_retry_after_a_missed_floor():
    cluster = create_early_cluster()
    change_state(cluster, retry=RetryState(missed_floor_count=1))
    cluster.training_seconds = dict.fromkeys(range(3), 10**4)

    assert cluster.run_attempt().abort_reason is AbortReason.TOO_FEW_SURVIVORS
    assert cluster.view.state.retry.missed_floor_count == 1


def test_restart_during_the_limits_phase_does_not_revoke_a_committed_upload():
    cluster = create_early_cluster(10, 6)
    cluster.train = scale_changes({5: 10**6})
    cluster.training_seconds = {LONG_TRAINER: 500, 3: 500}
    cluster.hung_from = dict.fromkeys([LONG_TRAINER, 3], Phase.SIZE_CONFIRM)
    run_until(cluster, lambda run: run.state.phase is Phase.LIMITS)
    del cluster.hung_from[LONG_TRAINER]
    run = run_until(cluster, lambda run: run.committed[LONG_TRAINER])
    assert run.state.phase is Phase.LIMITS

    withdrawal = Withdrawal(run.state.digest, WithdrawalReason.RESTARTED)
    cluster.leader.receive_message(LONG_TRAINER, withdrawal)
    [record] = cluster.run_round()

    assert sorted(get_exclusions(record)) == [3, 5]


def test_upload_without_a_committed_report_is_refused():
    cluster = create_early_cluster()
    run = run_until(cluster, lambda run: run.committed.any())
    members = pack_positions([LONG_TRAINER], run.context.size)
    checkpoint = replace(run.state.checkpoints[0], source="other", members=members)

    with pytest.raises(CheckpointRejectedError):
        commit_checkpoint(cluster.view, checkpoint)


def test_reports_are_committed_in_batches():
    cluster = create_early_cluster(30, 20)
    cluster.training_seconds = {index: 100 + index for index in range(30)}

    run = run_until(cluster, lambda run: run.state.phase is Phase.SIZE_CONFIRM)

    assert len(run.state.report_tables) == 3
    assert list_positions(run.reporters) == list(range(30))
    assert list_reasons(cluster.run_round()) == [None]


@pytest.mark.parametrize("seed", range(12))
def test_random_rounds_count_every_site_within_two_attempts(seed):
    generator = random.Random(seed)
    cluster = create_early_cluster(generator.randint(5, 7), 4, seed)
    sites = range(cluster.view.policy.sample_size)
    scale = 1.0
    for _ in range(4):
        scale *= generator.choice([1, 1, 0.3, 3, 0.01, 100])
        cluster.train = scale_changes({item: scale * generator.uniform(0.2, 5) for item in sites})
        cluster.training_seconds = {item: generator.uniform(0, 100) for item in sites}

        records = cluster.run_round()

        assert list_reasons(records) in ([None], [MISMATCH, None])
        assert records[-1].survivor_count == len(sites)
