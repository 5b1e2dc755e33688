"""Whole attempts of the state machine: the barrier, both small sums, faulty sites and retries.

A round has 600 s. Without measured links, the report deadline is at 555 s.
"""

import itertools
import random

import numpy as np
import pytest
from msgspec.structs import replace

from secagg.protocol.messages import (
    Report,
    RevealAnswer,
    SharesAnswer,
    SumAnswer,
    SumRefusal,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.operations import AbortReason, AllowRetry, Exclusion
from secagg.protocol.rounds.commands import apply_command, change_base
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.waivers import create_waiver, sign_waiver
from secagg.protocol.sharing import reports
from secagg.protocol.sharing.reports import SumKind
from secagg.protocol.sharing.shares import COMMITMENT_BYTES
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import pack_positions, unpack_indexes
from secagg.site.training import TrainResult
from tests.protocol.membership_fixtures import get_membership, seed_urandom
from tests.protocol.memory_cluster import STEP_SECONDS, MemoryCluster, get_exclusions
from tests.protocol.memory_run import create_result

REPORT_DEADLINE = 555
LIVENESS_TIMEOUT = 15
SMALL_SIZES = [(4, 3), (5, 4), (6, 4), (8, 6)]


@pytest.fixture(autouse=True)
def seed_secrets():
    with seed_urandom(0):
        yield


def create_cluster(sample_size=5, min_survivors=4, seed=0, **policy_changes):
    return MemoryCluster(get_membership(sample_size, min_survivors, **policy_changes), seed=seed)


def scale_changes(factors, count_factors=()):
    """Return a trainer whose change and count are multiplied by the factors for each site."""

    def train(index, version, base_values):
        result = create_result(index, version, base_values)
        change = (result.model["weight"] - base_values) * factors.get(index, 1)
        count = result.sample_count * dict(count_factors).get(index, 1)
        return TrainResult({"weight": (base_values + change).astype(np.float32)}, count)

    return train


def list_reasons(records):
    return [record.abort_reason for record in records]


def get_duration(record):
    return record.ended_at - record.opened_at


def corrupt_report_shares(monkeypatch, sender, *, is_decryptable, is_self_checked=False):
    """The site's bundle keeps a correct digest. By default its own check misses the fault."""
    if not is_self_checked:
        monkeypatch.setattr("secagg.protocol.participant.verify_own_shares", lambda *_: None)

    class BadCipher(reports.ShareCipher):
        def __init__(self, secret, run, kind, position, recipient):
            super().__init__(secret, run, kind, position, recipient)
            self._is_bad = position == sender

        def encrypt_share(self, share):
            ciphertext = super().encrypt_share(share[::-1] if self._is_bad else share)
            return bytes(len(ciphertext)) if self._is_bad and not is_decryptable else ciphertext

    monkeypatch.setattr(reports, "ShareCipher", BadCipher)


class TestHealthySites:
    @pytest.mark.parametrize("sizes", [(3, 3), *SMALL_SIZES, (40, 27)])
    def test_first_attempt_counts_every_site_without_waiting(self, sizes):
        [record] = create_cluster(*sizes).run_round()

        assert (record.survivor_count, record.changed_site_count) == (sizes[0], sizes[0])
        assert get_duration(record) == 0
        assert list(record.phase_seconds) == [item for item in Phase if item is not Phase.LIMITS]
        assert record.upload_bytes == record.narrow_upload_bytes > 0
        assert record.size_limits["sample_count"] > 7000 * 100

    def test_thousandfold_jump_and_fall_cost_no_attempt(self):
        cluster = create_cluster()
        for factor in (1e-3, 1, 1000, 1):
            cluster.train = scale_changes(dict.fromkeys(range(5), factor))

            assert list_reasons(cluster.run_round()) == [None]

    @pytest.mark.parametrize("has_answers", [False, True])
    @pytest.mark.parametrize("phase", list(Phase))
    def test_failover_in_any_phase_costs_no_attempt_and_no_site(self, phase, has_answers):
        cluster = create_cluster(6, 4)
        cluster.train = scale_changes({5: 1e6})
        while cluster.view.run is None or cluster.view.run.state.phase is not phase:
            cluster.run_step()
        if has_answers:
            cluster.deliver_requests()

        cluster.replace_leader()

        [record] = cluster.run_round()
        assert get_exclusions(record) == {5: Exclusion.OUTLIER}
        assert record.outlier_sizes.keys() <= record.size_limits.keys()

    @pytest.mark.parametrize("phase", list(Phase))
    @pytest.mark.parametrize("sizes", SMALL_SIZES)
    def test_dropout_in_any_phase_costs_no_attempt_and_no_time(self, sizes, phase):
        cluster = create_cluster(*sizes)
        cluster.vanishes_at = {1: phase}

        [record] = cluster.run_round()

        assert record.survivor_count == sizes[0] - (not Phase.UPLOAD.precedes(phase))
        assert get_duration(record) == 0


class TestReportBarrier:
    def test_trainer_is_awaited_until_the_report_deadline(self):
        cluster = create_cluster()
        cluster.training_seconds = {2: REPORT_DEADLINE - 1}

        [record] = cluster.run_round()

        assert record.survivor_count == 5
        assert record.phase_seconds[Phase.REPORT] == REPORT_DEADLINE - 1

    def test_late_trainer_is_left_out_and_still_serves_on_the_committee(self):
        cluster = create_cluster()
        cluster.training_seconds = {2: 10**4}
        cluster.vanishes_at = {0: Phase.CONFIRM}

        [record] = cluster.run_round()

        assert get_exclusions(record) == {2: Exclusion.MISSED_DEADLINE}
        assert get_duration(record) == REPORT_DEADLINE

    def test_deadline_is_extended_only_while_the_reporters_are_too_few(self):
        cluster = create_cluster(6, 4)
        cluster.training_seconds = {3: REPORT_DEADLINE + 4, 4: REPORT_DEADLINE + 5, 5: 10**4}

        [record] = cluster.run_round()

        assert list(get_exclusions(record)) == [5]
        assert get_duration(record) == REPORT_DEADLINE + 4 + 3  # One heartbeat interval later.

    def test_one_hung_upload_does_not_shorten_the_next_training(self):
        cluster = create_cluster()
        cluster.hung_from = {0: Phase.UPLOAD}
        assert cluster.run_attempt().phase_seconds[Phase.UPLOAD] >= 570

        cluster.hung_from = {}
        cluster.training_seconds = {2: REPORT_DEADLINE - 1}

        assert cluster.run_attempt().survivor_count == 5

    def test_too_few_reports_abort_at_the_upload_deadline(self):
        cluster = create_cluster()
        cluster.training_seconds = dict.fromkeys([0, 1], 10**4)

        record = cluster.run_attempt()

        assert record.abort_reason is AbortReason.TOO_FEW_SURVIVORS
        assert (get_duration(record), set(get_exclusions(record))) == (570, {0, 1})

    def test_new_leader_waits_beyond_the_deadline_for_the_reports_that_it_has_lost(self):
        cluster = create_cluster(6, 4)
        cluster.training_seconds = {5: 10**4}
        while (
            cluster.view.run is None or cluster.now < cluster.view.run.attempt.report_deadline - 1
        ):
            cluster.run_step()
        cluster.training_seconds[4] = REPORT_DEADLINE + 6  # It reconnects late.

        cluster.replace_leader()

        assert list(get_exclusions(cluster.run_attempt())) == [5]

    @pytest.mark.parametrize("has_restarted", [False, True])
    def test_site_that_leaves_after_its_report_is_in_neither_sum(self, has_restarted):
        cluster = create_cluster()
        cluster.training_seconds = {0: 100}
        while cluster.now < 50:
            cluster.run_step()
        if has_restarted:
            withdrawal = Withdrawal(cluster.view.run.state.digest, WithdrawalReason.RESTARTED)
            cluster.leader.receive_message(3, withdrawal)
        else:
            cluster.disconnect_site(3, Departure.LOST)
        while cluster.view.run.state.phase is Phase.REPORT:
            cluster.run_step()

        assert not cluster.view.run.reporters[3]
        expected = Exclusion.RESTARTED if has_restarted else Exclusion.DISCONNECTED
        assert get_exclusions(cluster.run_attempt()) == {3: expected}


class TestOutliers:
    @pytest.mark.parametrize("sizes", SMALL_SIZES)
    def test_outlier_costs_no_attempt_and_its_size_is_recorded(self, sizes):
        cluster = create_cluster(*sizes)
        cluster.train = scale_changes({}, {2: 10**5})

        [record] = cluster.run_round()

        assert get_exclusions(record) == {2: Exclusion.OUTLIER}
        assert unpack_indexes(record.outlier_sizes["sample_count"]) == [2]
        assert get_duration(record) == 0

    def test_one_diverged_call_among_diverse_sites_does_not_stop_training(self):
        cluster = create_cluster(8, 6)
        for diverged_factor, survivor_count in ((1, 8), (1e6, 7), (1, 8)):
            cluster.train = scale_changes({0: 300, 1: 500, 7: diverged_factor})

            assert [item.survivor_count for item in cluster.run_round()] == [survivor_count]

    def test_silent_outlier_does_not_enter_the_bound_sum(self):
        cluster = create_cluster()
        cluster.train = scale_changes({2: 1e8})
        cluster.hung_from = {2: Phase.LIMITS}

        [record] = cluster.run_round()

        assert get_exclusions(record) == {2: Exclusion.MISSED_DEADLINE}
        assert get_duration(record) <= LIVENESS_TIMEOUT

    @pytest.mark.parametrize(
        ("policy_changes", "expected_limit", "expected_setting"),
        [
            ({}, "exceeds limit=", "admitted_sample_count"),
            ({"max_sample_count": 1000}, "exceeds the policy's", "higher max_sample_count"),
        ],
    )
    def test_federation_without_a_spare_site_says_that_it_waits_for_an_outlier(
        self, policy_changes, expected_limit, expected_setting
    ):
        cluster = create_cluster(3, 3, **policy_changes)
        cluster.train = scale_changes({}, {2: 10**5})

        record = cluster.run_attempt()

        assert record.abort_reason is AbortReason.OUTLIERS
        for text in ("sample_count of site_ids=['site-2']", expected_limit, expected_setting):
            assert text in record.abort_message

    def test_signed_limit_admits_the_outlier(self):
        cluster = create_cluster(3, 3, admitted_sample_count=10**8)
        cluster.train = scale_changes({}, {2: 10**5})

        assert list_reasons(cluster.run_round()) == [None]


class TestOneFaultySite:
    @pytest.mark.parametrize("phase", list(Phase))
    def test_site_that_hangs_in_any_phase_costs_no_attempt(self, phase):
        cluster = create_cluster(4, 3)
        cluster.hung_from = {0: phase}

        assert list_reasons(cluster.run_round()) == [None]

    @pytest.mark.parametrize("phase", list(Phase))
    def test_site_that_refuses_requests_costs_no_attempt_and_no_time(self, phase):
        cluster = create_cluster(4, 3)

        def refuse_request(index, answer):
            run = cluster.view.run.state
            if index == 0 and not run.phase.precedes(phase):
                return Withdrawal(run.digest, WithdrawalReason.REFUSED_REQUEST)
            return answer

        cluster.alter_answer = refuse_request

        [record] = cluster.run_round()
        assert (record.version, get_duration(record)) == (1, 0)

    @pytest.mark.parametrize("sizes", [(4, 3), (8, 6), (40, 27)])
    @pytest.mark.parametrize("is_decryptable", [False, True])
    def test_site_that_finds_its_shares_corrupt_costs_no_attempt(
        self, monkeypatch, sizes, is_decryptable
    ):
        corrupt_report_shares(monkeypatch, 1, is_decryptable=is_decryptable, is_self_checked=True)
        cluster = create_cluster(*sizes)

        for _ in range(2):
            [record] = cluster.run_round()

            assert get_exclusions(record) == {1: Exclusion.SELF_CHECK_FAILED}
            assert get_duration(record) == 0

    @pytest.mark.parametrize("member_index", range(8))
    def test_site_finds_one_incorrect_share(self, monkeypatch, member_index):
        split_elements, call_indexes = reports.split_elements, itertools.count()

        def split_incorrectly(*arguments):
            shares = split_elements(*arguments)
            shares[member_index, -1] ^= next(call_indexes) == 1  # The first bound report.
            return shares

        monkeypatch.setattr(reports, "split_elements", split_incorrectly)

        [record] = create_cluster(8, 6).run_round()

        assert list(get_exclusions(record).values()) == [Exclusion.SELF_CHECK_FAILED]

    @pytest.mark.xfail(strict=True, reason="PROM-95: the reported set is final before decryption")
    def test_sender_of_undecryptable_shares_costs_no_attempt(self, monkeypatch):
        corrupt_report_shares(monkeypatch, 1, is_decryptable=False)

        assert [record.version for record in create_cluster(8, 6).run_round()] == [1]

    @pytest.mark.parametrize("sizes", SMALL_SIZES)
    def test_sender_of_undecryptable_shares_is_named_and_omitted(self, monkeypatch, sizes):
        corrupt_report_shares(monkeypatch, 1, is_decryptable=False)
        cluster = create_cluster(*sizes)

        for _ in range(2):
            aborted, published = cluster.run_round()

            assert aborted.abort_reason is AbortReason.BAD_SHARES
            assert "site_ids=['site-1']" in aborted.abort_message
            assert get_duration(aborted) == 0
            assert get_exclusions(published) == {1: Exclusion.BAD_SHARES}

    @pytest.mark.parametrize("kind", list(SumKind))
    @pytest.mark.parametrize("member", range(4))
    @pytest.mark.parametrize("is_refusal", [False, True])
    def test_wrong_sum_or_false_accusation_costs_nothing(self, kind, member, is_refusal):
        def corrupt_answer(index, answer):
            if index != member or not isinstance(answer, SumAnswer) or answer.kind is not kind:
                return answer
            if is_refusal:
                return SumRefusal(answer.run, kind, pack_positions([2], 4))
            return replace(answer, share=answer.share[::-1])

        cluster = create_cluster(4, 3)
        cluster.alter_answer = corrupt_answer

        [record] = cluster.run_round()
        assert (record.survivor_count, get_duration(record)) == (4, 0)

    @pytest.mark.parametrize("is_hung", [False, True])
    @pytest.mark.parametrize(("sizes", "sender"), [((4, 3), 0), ((4, 3), 3), ((8, 6), 7)])
    def test_retries_isolate_a_site_whose_shares_are_inconsistent(
        self, monkeypatch, sizes, sender, is_hung
    ):
        corrupt_report_shares(monkeypatch, sender, is_decryptable=True)
        cluster = create_cluster(*sizes)
        cluster.hung_from = {sender: Phase.SIZE_CONFIRM} if is_hung else {}

        *aborted, published = cluster.run_round(6)

        assert set(list_reasons(aborted)) == {AbortReason.CHECKSUM_MISMATCH}
        assert max(map(get_duration, aborted)) <= LIVENESS_TIMEOUT + STEP_SECONDS
        assert get_exclusions(published)[sender] is Exclusion.FAULT_ISOLATION

    def test_retries_isolate_a_dropout_whose_mask_key_cannot_be_restored(self):
        def corrupt_answer(index, answer):
            if index == 1 and isinstance(answer, SharesAnswer):
                commitment = answer.bundle[:COMMITMENT_BYTES]
                return replace(answer, bundle=commitment.ljust(len(answer.bundle), b"\0"))
            return answer

        cluster = create_cluster(4, 3)
        cluster.alter_answer = corrupt_answer
        cluster.vanishes_at = {1: Phase.UPLOAD}

        records = cluster.run_round(6)

        assert (records[0].abort_reason, records[-1].version) == (AbortReason.BAD_SHARES, 1)

    def test_member_with_wrong_revealed_shares_costs_no_attempt(self):
        def corrupt_answer(index, answer):
            is_corrupt = index == 0 and isinstance(answer, RevealAnswer)
            return replace(answer, shares=bytes(len(answer.shares))) if is_corrupt else answer

        cluster = create_cluster(4, 3)
        cluster.alter_answer = corrupt_answer

        assert list_reasons(cluster.run_round()) == [None]


class TestTrailerChecks:
    def test_missed_floor_opens_no_vector_and_its_retry_omits_the_vanished_site(self):
        cluster = create_cluster(10, 7)
        cluster.train = scale_changes({4: 2000}, {4: 500})
        cluster.vanishes_at = {4: Phase.UPLOAD}

        aborted = cluster.run_attempt()

        assert aborted.abort_reason is AbortReason.MISSED_FLOOR
        assert Phase.PUBLISH not in aborted.phase_seconds
        assert not cluster.view.state.revealed_sets
        published = cluster.run_attempt()
        assert (published.version, get_exclusions(published)) == (1, {4: Exclusion.MISSED_FLOOR})
        cluster.vanishes_at = {}
        assert cluster.run_attempt().survivor_count == 10

    @pytest.mark.parametrize(
        ("changed_count", "min_changed_sites", "is_published"),
        [(0, 3, True), (1, 3, False), (2, 3, False), (3, 3, True), (1, 1, True)],
    )
    def test_updates_of_too_few_sites_stay_masked(
        self, changed_count, min_changed_sites, is_published
    ):
        cluster = create_cluster(min_changed_sites=min_changed_sites)
        cluster.train = scale_changes(dict.fromkeys(range(changed_count, 5), 0))

        record = cluster.run_attempt()

        if is_published:
            assert (record.version, record.changed_site_count) == (1, changed_count)
        else:
            assert record.abort_reason is AbortReason.TOO_FEW_CHANGED
            assert "min_changed_sites" in record.abort_message
            assert Phase.PUBLISH not in record.phase_seconds

    def test_changed_sites_are_counted_among_the_survivors(self):
        cluster = create_cluster()
        cluster.train = scale_changes({3: 0, 4: 0})
        cluster.vanishes_at = {0: Phase.UPLOAD}

        assert cluster.run_attempt().abort_reason is AbortReason.TOO_FEW_CHANGED


class TestFloorMargin:
    @staticmethod
    def set_dominant_dropout(cluster, has_dropout):
        """One value stays 0, so the precision of the dtype never limits a step.

        Site 4 dominates the largest change but hardly the norm, so no histogram shows it.
        """

        def train(index, version, base_values):
            changes = np.linspace(0, 1, len(base_values))
            changes[-1] = 200 if has_dropout and index == 4 else 1
            return TrainResult({"weight": base_values - changes}, 100)

        cluster.train = train
        cluster.vanishes_at = {4: Phase.UPLOAD} if has_dropout else {}

    def test_floor_that_dropouts_miss_in_every_round_costs_few_attempts(self):
        cluster = create_cluster(10, 7, value_count=40_000)
        self.set_dominant_dropout(cluster, True)

        attempt_counts = [len(cluster.run_round()) for _ in range(12)]

        assert attempt_counts == [2, 2] + [1] * 10

    @pytest.mark.parametrize(
        ("miss_count", "unsent_fraction", "healthy_round_count", "keeps_extra_bits"),
        [
            pytest.param(1, 0, 0, False, id="single"),
            pytest.param(2, 0, 0, True, id="repeated"),
            pytest.param(2, 0, 32, False, id="expired"),
            pytest.param(2, 0.1, 1, False, id="upload_late_by_the_extra_bits"),
            pytest.param(2, 0.9, 1, True, id="upload_late_at_every_width"),
        ],
    )
    def test_extra_bits_outlast_only_repeated_misses_while_they_make_no_upload_late(
        self, miss_count, unsent_fraction, healthy_round_count, keeps_extra_bits
    ):
        cluster = create_cluster(10, 7, value_count=40_000)
        self.set_dominant_dropout(cluster, False)
        expected_size = cluster.run_attempt().upload_bytes
        self.set_dominant_dropout(cluster, True)
        for _ in range(miss_count):
            cluster.run_round()
        self.set_dominant_dropout(cluster, False)

        def stall_upload(phase):
            if phase is Phase.UPLOAD and cluster.hung_from:
                run = cluster.view.run
                bytes_left = int(unsent_fraction * run.upload_sizes[0])
                report = Report(run=run.state.digest, upload_bytes_left=bytes_left)
                cluster.leader.receive_message(0, report)

        cluster.on_phase = stall_upload
        cluster.hung_from = {0: Phase.UPLOAD} if unsent_fraction else {}
        for _ in range(healthy_round_count):
            cluster.run_round()
        cluster.hung_from = {}

        extra_bits = round(8 * (cluster.run_attempt().upload_bytes - expected_size) / 40_000)
        assert extra_bits >= 7 if keeps_extra_bits else abs(extra_bits) <= 1

    def test_extra_bits_that_the_links_cannot_carry_do_not_stop_training(self):
        cluster = create_cluster(10, 7, value_count=40_000)
        self.set_dominant_dropout(cluster, True)
        aborted = cluster.run_attempt()
        assert aborted.abort_reason is AbortReason.MISSED_FLOOR
        max_upload_size = 1.1 * aborted.upload_bytes

        def delay_large_uploads(phase):
            is_late = phase is Phase.UPLOAD and cluster.view.run.upload_sizes[0] > max_upload_size
            cluster.hung_from = dict.fromkeys(range(10) if is_late else (), Phase.UPLOAD)

        cluster.on_phase = delay_large_uploads

        assert list_reasons(cluster.run_round(4)) == [AbortReason.TOO_FEW_SURVIVORS, None]


class TestRetryAfterAnOpenedVector:
    @staticmethod
    def open_vector(*sizes):
        cluster = create_cluster(*sizes)
        cluster.failed_publication_count = 1
        cluster.run_attempt()
        return cluster

    @pytest.mark.parametrize("sizes", [(3, 3), *SMALL_SIZES, (12, 8)])
    def test_same_sites_repeat_their_set(self, sizes):
        [record] = self.open_vector(*sizes).run_round()

        assert record.survivor_count == sizes[0]

    @pytest.mark.parametrize("sizes", [*SMALL_SIZES, (12, 8)])
    def test_site_that_missed_the_opened_vector_is_not_added_alone(self, sizes):
        cluster = create_cluster(*sizes)
        cluster.failed_publication_count = 1
        cluster.vanishes_at = {1: Phase.KEYS}
        cluster.run_attempt()
        cluster.vanishes_at = {}

        [record] = cluster.run_round()

        assert get_exclusions(record) == {1: Exclusion.RETRY_RULE}
        assert cluster.run_attempt().survivor_count == sizes[0]

    def test_repeated_set_with_a_lower_median_has_no_new_outliers(self):
        """The median of all five reporters is a large update, and that of the survivors is not."""
        cluster = create_cluster()
        cluster.train = scale_changes({0: 1e-5, 1: 1e-5})
        cluster.failed_publication_count = 1
        cluster.vanishes_at = {4: Phase.UPLOAD}
        cluster.run_attempt()
        cluster.vanishes_at = {}

        assert list_reasons(cluster.run_round(3)) == [None]

    @pytest.mark.parametrize("seed", range(20))
    def test_eight_failed_publications_with_dropouts_leave_a_permitted_set(self, seed):
        cluster, generator = (
            create_cluster(40, 21, seed, max_colluding_sites=1),
            random.Random(seed),
        )
        cluster.failed_publication_count = 8
        for _ in range(8):
            absent_sites = (index for index in range(40) if generator.random() < 0.13)
            phases = [Phase.KEYS, Phase.UPLOAD]
            cluster.vanishes_at = {index: generator.choice(phases) for index in absent_sites}
            cluster.run_attempt()
        cluster.vanishes_at, cluster.failed_publication_count = {}, 0

        assert list_reasons(cluster.run_round()) == [None]

    @pytest.mark.parametrize("fault", ["dropout", "restart"])
    def test_spare_sites_cover_a_missing_one_before_the_size_sum(self, fault):
        cluster = self.open_vector(8, 5)
        if fault == "dropout":
            cluster.vanishes_at = {6: Phase.REPORT}
        else:
            cluster.changed_sites = {6}
        reporter_counts = []
        cluster.on_phase = lambda _: reporter_counts.append(cluster.view.run.reporters.sum())

        [record] = cluster.run_round()

        assert list(get_exclusions(record).values()).count(Exclusion.RETRY_RULE) == 2
        assert record.survivor_count == max(reporter_counts) == 5

    @pytest.mark.parametrize("fault", ["dropout", "outlier"])
    def test_site_that_fails_after_its_report_costs_one_attempt(self, fault):
        cluster = self.open_vector(8, 5)
        if fault == "dropout":
            cluster.vanishes_at = {6: Phase.UPLOAD}
        else:
            cluster.train = scale_changes({6: 1e6})

        assert list_reasons(cluster.run_round()) == [AbortReason.RETRY_RULE, None]

    @pytest.mark.parametrize(
        ("fault", "expected_remedy"),
        [("dropout", "bring back the missing sites"), ("restart", "have trained again")],
    )
    def test_federation_without_spare_sites_names_the_site_and_waits_for_a_waiver(
        self, fault, expected_remedy
    ):
        cluster = self.open_vector(4, 3)
        if fault == "dropout":
            cluster.vanishes_at = {2: Phase.KEYS}
        else:
            cluster.changed_sites = {2}

        for record in cluster.run_round(2):
            assert record.abort_reason is AbortReason.RETRY_RULE
            assert Phase.SIZE_CONFIRM not in record.phase_seconds
            for text in ("site_ids=['site-2']", expected_remedy, "secagg retry allow"):
                assert text in record.abort_message
        state = cluster.view.state
        waiver = create_waiver(state.base_id, state.known_sums)
        command = AllowRetry(sign_waiver(get_membership(4, 3).signing_key, waiver))
        cluster.commit(apply_command(cluster.view, command))
        assert cluster.run_attempt().version == 1

    def test_revert_with_accepted_disclosure_waits_for_no_site_of_an_earlier_sum(self):
        cluster = self.open_vector(4, 3)
        state, key = cluster.view.state, get_membership(4, 3).signing_key
        model = state.head_manifest.model
        base = sign_base(key, state.head_digest, model, 0, accepts_disclosure=True)
        cluster.commit(change_base(cluster.view, base, cluster.now))
        cluster.vanishes_at = {2: Phase.KEYS}

        assert list_reasons(cluster.run_round()) == [None]

    def test_results_are_accepted_once_enough_sites_have_trained_again(self):
        cluster = self.open_vector(4, 3)
        cluster.changed_sites = {0, 1, 2}

        assert list_reasons(cluster.run_round()) == [AbortReason.TOO_FEW_SURVIVORS, None]

    def test_abort_that_opened_only_the_trailer_restricts_no_set(self):
        cluster = create_cluster(4, 3)
        cluster.train = scale_changes({2: 0, 3: 0})
        assert cluster.run_attempt().abort_reason is AbortReason.TOO_FEW_CHANGED

        cluster.train = create_result
        cluster.changed_sites = {2}
        cluster.vanishes_at = {3: Phase.KEYS}

        assert cluster.run_attempt().version == 1


@pytest.mark.parametrize("seed", [*range(40), 68])
def test_random_faults_break_no_invariant_and_training_resumes_without_them(seed):
    """`MemoryCluster` checks each commit and each version."""
    generator = random.Random(seed)
    sample_size = generator.randint(3, 10)
    cluster = create_cluster(sample_size, max(3, sample_size // 2 + 1), seed)

    def draw_faults(probability, values):
        sites = (index for index in range(sample_size) if generator.random() < probability)
        return {index: generator.choice(values) for index in sites}

    def replace_leader_at_random(phase):
        if generator.random() < 0.2:
            cluster.replace_leader()

    cluster.on_phase = replace_leader_at_random
    for _ in range(6):
        cluster.vanishes_at = draw_faults(0.12, list(Phase))
        cluster.hung_from = draw_faults(0.04, list(Phase))
        cluster.training_seconds = draw_faults(0.1, [5, 100, 560])
        cluster.failed_publication_count = int(generator.random() < 0.4)
        if not cluster.opened_sets:
            cluster.train = scale_changes(draw_faults(0.15, [0, 1e-3, 100, 1e7]))

        record = cluster.run_attempt()

        assert get_duration(record) <= 600 + STEP_SECONDS
        if record.version is not None:
            assert record.survivor_count + len(get_exclusions(record)) == sample_size
        for earlier in cluster.opened_sets:
            assert len(earlier ^ cluster.opened_sets[-1]) not in (1, 2)
    cluster.vanishes_at, cluster.hung_from, cluster.training_seconds = {}, {}, {}
    cluster.failed_publication_count = 0
    if not cluster.opened_sets:
        cluster.train = create_result

    assert cluster.run_round(3)[-1].version is not None
