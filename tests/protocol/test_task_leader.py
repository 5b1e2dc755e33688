"""The leader's state machine for a task, with real sites' cryptography in memory."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.protocol.messages import (
    Confirmation,
    KeysAnswer,
    RevealAnswer,
    SharesAnswer,
)
from secagg.protocol.tasks import participant, uploads
from secagg.protocol.tasks.masking import PART_BYTES
from secagg.protocol.tasks.messages import LayoutAnswer, PartAnswer, TaskWithdrawal
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.wire import unpack_indexes
from tests.protocol.memory_task import ANSWER_TIMEOUT_SECONDS, MemoryTask, disable_mask_checks

ANSWER_TYPES = [LayoutAnswer, KeysAnswer, SharesAnswer, PartAnswer, Confirmation, RevealAnswer]
THREE_PART_VALUE_COUNT = 2 * PART_BYTES // 48 + 1


def list_excluded(outcome, reason):
    return set(unpack_indexes(outcome.exclusions.get(reason, b"")))


def replace_answers(task, site, answer_type, change):
    task.intercept_answer = lambda index, request, answer: (
        change(answer) if index == site and isinstance(answer, answer_type) else answer
    )


@pytest.mark.parametrize("site_count", [3, 4, 5, 8, 40, 100])
def test_sum_of_all_sites_equals_the_plaintext_sum(site_count):
    task = MemoryTask(site_count)

    assert task.check_outcome(task.run()) == set(range(site_count))
    assert not task.leader.aborts


@pytest.mark.parametrize("accepts_disclosure", [False, True])
@pytest.mark.parametrize("is_hung", [False, True])
@pytest.mark.parametrize("answer_type", ANSWER_TYPES)
def test_lost_site_costs_only_its_group_and_nothing_after_its_upload(
    answer_type, is_hung, accepts_disclosure
):
    task = MemoryTask(12, accepts_disclosure=accepts_disclosure)
    replace_answers(
        task, 5, answer_type, lambda _: None if is_hung else task.present_sites.remove(5)
    )

    survivors = task.check_outcome(outcome := task.run())

    lost = {5} if accepts_disclosure else task.find_group(5)
    has_uploaded = answer_type in (Confirmation, RevealAnswer)
    assert survivors == set(range(12)) - (set() if has_uploaded else lost)
    assert not task.leader.aborts
    if not has_uploaded:
        reason = TaskExclusion.TIMED_OUT if is_hung else TaskExclusion.NOT_CONNECTED
        assert list_excluded(outcome, reason) == {5}
        assert list_excluded(outcome, TaskExclusion.INCOMPLETE_GROUP) == lost - {5}


def test_attempt_below_its_threshold_is_repeated_with_the_remaining_group():
    task = MemoryTask(6)
    replace_answers(task, 0, PartAnswer, lambda _: task.present_sites.remove(0))

    assert task.check_outcome(task.run()) == set(range(6)) - task.find_group(0)
    assert len(task.leader.aborts) == 1
    assert len(task.statements_by_run) == 1


def test_group_is_omitted_whole_if_a_site_vanishes_within_a_large_upload(monkeypatch):
    monkeypatch.setattr(uploads, "WINDOW_BYTES", 5 * PART_BYTES)
    task = MemoryTask(15, value_count=THREE_PART_VALUE_COUNT)
    transfer_counts = []

    def vanish_at_second_part(index, request, answer):
        if isinstance(answer, PartAnswer):
            transfer_counts.append(len(task.leader.attempt.list_awaited()))
            if (index, answer.part_index) == (7, 1):
                return task.present_sites.remove(7)
        return answer

    task.intercept_answer = vanish_at_second_part

    assert task.check_outcome(task.run()) == set(range(15)) - task.find_group(7)
    assert max(transfer_counts) == 6


def flip_bit(data, offset=0):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


@pytest.mark.parametrize(
    ("answer_type", "change"),
    [
        pytest.param(LayoutAnswer, lambda item: LayoutAnswer(b"\x04\x90"), id="empty_layout"),
        pytest.param(KeysAnswer, lambda item: replace(item, mask_key=bytes(32)), id="keys"),
        pytest.param(SharesAnswer, lambda item: replace(item, bundle=b""), id="bundle"),
        pytest.param(PartAnswer, lambda item: replace(item, data=item.data[1:]), id="part_size"),
        pytest.param(PartAnswer, lambda item: replace(item, data=flip_bit(item.data)), id="part"),
        pytest.param(PartAnswer, lambda item: replace(item, ending=b""), id="no_ending"),
        pytest.param(
            PartAnswer, lambda item: replace(item, ending=flip_bit(item.ending)), id="ending"
        ),
    ],
)
def test_invalid_answer_names_its_site_and_leaves_the_sum_correct(answer_type, change):
    task = MemoryTask(12)
    replace_answers(task, 4, answer_type, change)

    survivors = task.check_outcome(outcome := task.run())

    assert survivors == set(range(12)) - task.find_group(4)
    assert list_excluded(outcome, TaskExclusion.INVALID_ANSWER) == {4}


def test_successor_does_not_resume_an_attempt_that_the_sites_have_left():
    task = MemoryTask(6)
    replace_answers(task, 0, PartAnswer, lambda _: task.present_sites.remove(0))
    while not task.leader.aborts:
        task.run_step()

    task.replace_leader()

    assert task.leader.attempt is None
    assert len(task.leader.aborts) == 1
    assert task.check_outcome(task.run()) == set(range(6)) - task.find_group(0)


def test_resumed_attempt_that_aborts_late_is_repeated_with_the_kept_values():
    task = MemoryTask(6, timeout_seconds=1.0)
    replace_answers(task, 0, PartAnswer, lambda _: None)
    while not task.encoded_checkpoint:
        task.run_step()
    task.replace_leader()
    task.now += 100

    assert task.check_outcome(task.run()) == set(range(6)) - task.find_group(0)


def test_wrong_shares_of_a_member_are_skipped():
    task = MemoryTask(12)
    replace_answers(task, 4, RevealAnswer, lambda item: replace(item, shares=flip_bit(item.shares)))

    assert task.check_outcome(task.run()) == set(range(12))


@pytest.mark.parametrize("faulty_site", [0, 3, 6, 9])
def test_site_that_always_masks_wrongly_is_isolated_and_never_published(monkeypatch, faulty_site):
    task = MemoryTask(12)
    faulty_data, mask_data = [], participant.mask_data

    def mask_wrongly(data, seeds):
        masked = mask_data(data, seeds)
        return flip_bit(masked, 40) if data in faulty_data else masked

    faulty_data.append(
        task.create_participant(task.create_context(range(12)), faulty_site)._values.data
    )
    monkeypatch.setattr(participant, "mask_data", mask_wrongly)
    disable_mask_checks(monkeypatch)

    survivors = task.check_outcome(outcome := task.run())

    assert faulty_site in list_excluded(outcome, TaskExclusion.FAULT_ISOLATION)
    assert len(survivors) == 9


def test_site_with_another_layout_is_told_the_common_one():
    task = MemoryTask(9)
    task.arrays[0] = {"counts": np.zeros(7, np.int64)}

    assert task.check_outcome(task.run()) == set(range(9)) - task.find_group(0)
    assert task.dismissals[0].reason is TaskExclusion.OTHER_LAYOUT
    assert b"sales" in task.dismissals[0].encoded_layout


def test_two_equally_common_layouts_fail_the_task():
    task = MemoryTask(6, accepts_disclosure=True)
    task.arrays[:3] = [{"other": 1}] * 3

    assert "none are the most common" in task.run().failure


@pytest.mark.parametrize("hung_sites", [set(), {0}], ids=["all_fail", "one_hangs"])
def test_function_that_fails_everywhere_is_reported_for_every_site(hung_sites):
    task = MemoryTask(9)
    task.intercept_answer = lambda index, request, answer: None
    while len(task.computing_sites) < 9:
        task.run_step()
    pending_sites, outcome = sorted(task.computing_sites - hung_sites), None
    withdrawal = TaskWithdrawal(TaskExclusion.FUNCTION_FAILED)

    while pending_sites and not outcome:
        task.leader.receive_answer(pending_sites.pop(), withdrawal, task.now)
        outcome = task.leader.plan_step(task.present_sites, task.now)
    failed_at = task.now
    outcome = outcome or task.run()

    assert list_excluded(outcome, TaskExclusion.FUNCTION_FAILED) == set(range(9)) - hung_sites
    assert task.now <= failed_at + ANSWER_TIMEOUT_SECONDS


def test_only_the_sample_and_its_replacements_run_their_functions():
    task = MemoryTask(30, sample_size=9)
    failed_sites = []

    def fail_first_site(index, request, answer):
        if failed_sites:
            return answer
        failed_sites.append(index)
        return TaskWithdrawal(TaskExclusion.FUNCTION_FAILED)

    task.intercept_answer = fail_first_site

    survivors = task.check_outcome(task.run())

    assert len(survivors) == 9
    assert task.computing_sites == survivors | task.find_group(failed_sites[0])


@pytest.mark.parametrize("is_every_site_hung", [False, True])
def test_timeouts_do_not_make_every_spare_group_run_its_function(is_every_site_hung):
    task = MemoryTask(100, sample_size=9)
    hung_sites = set()

    def hang_functions(index, request, answer):
        if is_every_site_hung or not hung_sites:
            hung_sites.add(index)
        return None if index in hung_sites else answer

    task.intercept_answer = hang_functions

    outcome = task.run()

    assert list_excluded(outcome, TaskExclusion.TIMED_OUT) == hung_sites
    if is_every_site_hung:
        assert outcome.failure
        assert len(task.computing_sites) <= 20
    else:
        assert task.check_outcome(outcome) == task.computing_sites - task.find_group(*hung_sites)
        assert len(task.computing_sites) <= 10
        assert task.now < 90


def test_one_process_of_a_site_may_decline_before_another_accepts():
    task = MemoryTask(4)
    task.leader.decline_site(2, TaskExclusion.NOT_OFFERED, task.now)

    assert task.leader.plan_step(task.present_sites, task.now) is None
    assert task.check_outcome(task.run()) == set(range(4))


def test_failure_names_the_sites_and_the_remedies():
    task = MemoryTask(4)
    task.leader.decline_site(2, TaskExclusion.NOT_OFFERED, task.now)
    task._answers.remove(next(item for item in task._answers if item[0] == 2))

    failure = task.run().failure

    assert "0 site(s) can be counted, expected at least 3" in failure
    assert "1 site(s) not running the task: site-2" in failure
    assert "--task statistics=MODULE:FUNCTION" in failure
    assert "--accept-disclosure" in failure
    assert not task.computing_sites


def test_no_sum_opens_below_the_signed_minimum():
    task = MemoryTask(12, min_site_count=10)
    replace_answers(task, 0, PartAnswer, lambda _: task.present_sites.remove(0))

    assert "9 site(s) can be counted, expected at least 10" in task.run().failure
    assert not task.statements_by_run


EVENTS = st.sampled_from(["step", "step", "step", "leave", "return", "repeat", "failover"])


@settings(max_examples=150, deadline=None, derandomize=True)
@given(
    site_count=st.integers(3, 13),
    accepts_disclosure=st.booleans(),
    events=st.lists(st.tuples(EVENTS, st.integers(0, 12)), max_size=40),
    seed=st.integers(0, 2**16),
)
def test_any_schedule_opens_one_permitted_set_a_run_and_ends_correctly(
    site_count, accepts_disclosure, events, seed
):
    task = MemoryTask(site_count, accepts_disclosure=accepts_disclosure, seed=seed)
    outcome, has_site_left = None, False
    for event, number in events:
        if event == "leave":
            task.present_sites.discard(number % site_count)
            has_site_left = True
        elif event == "return" or (event == "repeat" and number % site_count in task.present_sites):
            task.reconnect_site(number % site_count)
        elif event == "failover":
            task.replace_leader()
        if outcome := task.run_step():
            break
    outcome = outcome or task.run()

    assert all(len(statements) == 1 for statements in task.statements_by_run.values())
    groups = [(index,) for index in range(site_count)] if accepts_disclosure else task.roster.groups
    if outcome.failure is None:
        survivors = task.check_outcome(outcome)
        assert all(survivors.isdisjoint(group) or survivors >= set(group) for group in groups)
        assert has_site_left or len(survivors) == site_count
    else:
        assert outcome.evidence is None
        assert sum(len(item) for item in groups if task.present_sites >= set(item)) < 3
