"""Tasks beside training, with dropouts and failovers. Each result is compared with plaintext."""

import contextlib
import math
import random

import pytest
from msgspec.structs import replace

from secagg.administration.authority.groups import change_groups, form_groups
from secagg.administration.authority.membership import Decision, revoke_sites
from secagg.administration.control.synchronization import commit_decision
from secagg.administration.queries.tasks import list_task_records
from secagg.concurrency import get_core_count
from secagg.protocol.membership import sign_document
from secagg.protocol.messages import Confirmation, KeysAnswer, RevealAnswer, SharesAnswer
from secagg.protocol.tasks.messages import LayoutAnswer, PartAnswer, TaskAcceptance, TaskInvitation
from secagg.protocol.tasks.participant import TaskParticipant
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.wire import unpack_indexes
from tests.deterministic import faults
from tests.deterministic.checker import ViolationError
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS, NODE_FAULTS, FaultInjector, select_node
from tests.deterministic.task_world import open_task_world
from tests.protocol.memory_task import create_arrays

LAYOUT = Layout(site_count=9, sample_size=4, round_seconds=20, back_to_back=False)
ALL_SITES = set(range(LAYOUT.site_count))
ANSWER_TYPES = [
    TaskAcceptance,
    LayoutAnswer,
    KeysAnswer,
    SharesAnswer,
    PartAnswer,
    Confirmation,
    RevealAnswer,
]
SEEDS = range(math.ceil(8 * min(1.0, get_core_count() / 32)))


@contextlib.contextmanager
def open_running_world(seed=0, layout=LAYOUT):
    with open_task_world(seed, layout) as world:
        world.wait_for_version(1, 2 * layout.round_seconds)
        yield world


def allow_round_failures(world):
    world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True


def inject_once(world, answer_type, inject_fault, site=None):
    def observe_answer(index, answer):
        if isinstance(answer, answer_type) and site in (None, index):
            world.on_answer = lambda index, answer: None
            world.scheduler.call_later(0.0, inject_fault)

    world.on_answer = observe_answer


def commit(world, decide):
    return world.call_client(lambda client: commit_decision(world.federation, decide, 60))


def list_excluded(record, reason):
    return set(unpack_indexes(record.exclusions.get(reason, b"")))


def test_small_task_takes_under_two_seconds_and_costs_no_round_anything():
    with open_running_world(layout=Layout(site_count=9, sample_size=9, min_survivors=6)) as world:
        record = world.wait_for_record(world.submit_task())

        assert world.check_result(record) == ALL_SITES
        assert record.ended_at - record.opened_at < 2
        assert world.checker.shares.revealed_shares
        world.wait_for_version(world.checker.head_version + 1, 5)


@pytest.mark.parametrize("fault", [faults.crash, faults.lose_power])
@pytest.mark.parametrize("answer_type", ANSWER_TYPES)
def test_task_survives_the_loss_of_its_leader_with_every_site(answer_type, fault):
    with open_running_world() as world:
        epoch = world.checker.state.epoch
        inject_once(world, answer_type, lambda: fault(world, world.leader, FOREVER_SECONDS))

        assert world.run_task() == ALL_SITES
        assert world.checker.state.epoch > epoch


@pytest.mark.parametrize("fault", [faults.crash, faults.pause])
@pytest.mark.parametrize("answer_type", [LayoutAnswer, SharesAnswer, Confirmation])
def test_site_that_vanishes_is_counted_only_after_its_upload(answer_type, fault):
    with open_running_world() as world:
        allow_round_failures(world)
        inject_once(world, answer_type, lambda: fault(world, world.sites[4], FOREVER_SECONDS), 4)

        survivors = world.run_task()

        has_uploaded = answer_type is Confirmation
        assert survivors == ALL_SITES - (set() if has_uploaded else world.find_group(4))


@pytest.mark.parametrize("is_leader", [False, True])
def test_idle_sites_leave_a_silent_node_in_time_despite_long_rounds(is_leader):
    with open_running_world(
        layout=Layout(site_count=9, round_seconds=600, back_to_back=False)
    ) as world:
        world.run_for(60)
        node = select_node(world, is_leader)
        inject_once(world, KeysAnswer, lambda: faults.lose_power(world, node, FOREVER_SECONDS))

        assert world.run_task() == ALL_SITES


def test_function_that_outlasts_a_failover_is_still_counted():
    with open_running_world() as world:
        world.seconds_by_site[3] = 25.0
        inject_once(world, LayoutAnswer, lambda: faults.crash(world, world.leader, 2.0))

        assert world.run_task() == ALL_SITES


def test_restarted_site_does_not_run_its_function_again():
    with open_running_world() as world:
        allow_round_failures(world)
        world.seconds_by_site[0] = 5.0
        inject_once(world, LayoutAnswer, lambda: world.sites[4].kill_process("main"), 4)

        record = world.wait_for_record(world.submit_task(accepts_disclosure=True))

        assert world.check_result(record) == ALL_SITES - {4}
        assert list_excluded(record, TaskExclusion.RESTARTED) == {4}
        assert world.run_task(accepts_disclosure=True) == ALL_SITES


def test_hung_function_delays_neither_a_round_nor_another_task():
    with open_running_world(layout=Layout(site_count=9, sample_size=9, min_survivors=6)) as world:
        world.seconds_by_site[2] = FOREVER_SECONDS
        slow_request = world.submit_task(timeout_seconds=8)
        assert world.run_for(5, lambda: len(world.call_counts) == 9)
        del world.seconds_by_site[2]
        status = world.call_client(lambda client: client.get_status())

        assert world.run_task() == ALL_SITES
        world.wait_for_version(world.checker.head_version + 2, 5)
        assert [item.task_id for item in status.open_tasks] == [slow_request.task_id.hex()]
        assert world.checker.state.open_tasks
        record = world.wait_for_record(slow_request)
        assert world.check_result(record) == ALL_SITES - world.find_group(2)
        assert list_excluded(record, TaskExclusion.TIMED_OUT) == {2}


def test_largest_task_yields_slow_uplinks_to_a_round_and_is_stored_in_several_commits():
    """The upload phase takes over 20 s if the round shares the uplinks with the task."""
    layout = Layout(parameter_count=2**21, round_seconds=600, back_to_back=False)
    with open_task_world(0, layout) as world:
        world.arrays = [create_arrays(index, 99_998) for index in range(4)]
        for site in world.sites:
            site.uplink.bytes_per_second = 5e5
        assert world.run_for(100, lambda: world.phase == "upload")

        record = world.wait_for_record(world.submit_task())

        world.wait_for_version(1, 60)
        assert world.checker.attempts[0].phase_seconds["upload"] < 17
        assert world.check_result(record) == set(range(4))
        assert len(record.part_digests) > 1


def test_site_without_a_trainer_takes_part_in_tasks_but_not_in_rounds():
    with open_task_world(0, LAYOUT) as world:
        world.sites_without_trainer = {0, 1}
        world.wait_for_version(2, 60)

        assert world.run_task() == ALL_SITES
        assert all(item.isdisjoint({0, 1}) for item in map(set, world.checker.survivor_sets))


def test_revocation_retires_a_group_until_a_regrouping_is_accepted():
    with open_running_world() as world:
        allow_round_failures(world)
        world.tolerated_errors = (Exception,)  # The revoked site exits.
        world.declining_sites = {8}
        assert world.run_task() == ALL_SITES - world.find_group(8)
        world.declining_sites = set()
        site_id = world.sites[0].name
        commit(world, lambda authority, state: revoke_sites(authority, state, [site_id], {}))
        assert world.run_task() == ALL_SITES - world.find_group(0)

        commit(world, lambda *arguments: change_groups(*arguments, [], accepts_disclosure=True))

        assert world.run_task() == ALL_SITES - {0}


def test_policy_schedules_one_evaluation_of_every_second_version():
    def schedule_evaluations(authority, state):
        state = form_groups(authority, state).state
        policy = replace(state.policy, serial=state.policy.serial + 1, evaluate_every=2)
        return Decision(replace(state, signed_policy=sign_document(authority.signing_key, policy)))

    with open_running_world() as world:
        world.sites_without_trainer = {8}
        commit(world, schedule_evaluations)
        world.wait_for_version(3, 60)
        faults.crash(world, world.leader, 2.0)
        world.wait_for_version(5, 60)

        records = world.call_client(list_task_records)

        assert [record.request.models[0].version for record in records] == [2, 4]
        assert [len(world.check_result(record)) for record in records] == [6, 6]


def test_sites_repeat_an_open_evaluation_that_a_later_policy_reopens(monkeypatch):
    """After a recovery, the invitation has the same task ID and the new incarnation's policy."""
    later_policies = []

    def schedule_evaluations(authority, state):
        state = form_groups(authority, state).state
        policy = replace(state.policy, serial=state.policy.serial + 1, evaluate_every=2)
        later_policy = replace(policy, serial=policy.serial + 1)
        later_policies.append(sign_document(authority.signing_key, later_policy))
        return Decision(replace(state, signed_policy=sign_document(authority.signing_key, policy)))

    with open_running_world() as world:
        allow_round_failures(world)
        world.seconds_by_site = dict.fromkeys(ALL_SITES, 10.0)
        commit(world, schedule_evaluations)
        assert world.run_for(60, lambda: world.call_counts)
        world.run_for(1)
        [open_task] = world.checker.state.open_tasks
        world.call_counts.clear()
        monkeypatch.setattr(
            "secagg.coordinator.tasks.driver.TaskInvitation",
            lambda task: TaskInvitation(replace(task, signed_policy=later_policies[-1])),
        )

        faults.crash(world, world.leader, 2.0)

        assert len(world.check_result(world.wait_for_record(open_task.task.request))) == 6


def test_checker_detects_a_site_that_masks_its_values_twice(monkeypatch):
    answer_part = TaskParticipant._answer_part

    def mask_again(participant, request):
        participant._participants = None
        return answer_part(participant, request)

    def reset_session(index, answer):
        if isinstance(answer, PartAnswer):
            world.on_answer = lambda index, answer: None
            for transport in world.network.list_transports(world.sites[index]):
                transport.abort()

    monkeypatch.setattr(TaskParticipant, "_answer_part", mask_again)
    with (
        pytest.raises(ViolationError, match="two different PartAnswer"),
        open_running_world() as world,
    ):
        allow_round_failures(world)
        world.on_answer = reset_session
        world.run_task()


@pytest.mark.parametrize("seed", SEEDS)
def test_random_faults_never_give_a_wrong_result(seed):
    generator = random.Random(seed)
    is_minority_only = seed % 2 == 0
    layout = Layout(site_count=7, worker_count=generator.choice([1, 2]), round_seconds=20)
    with open_running_world(seed, layout) as world:
        allow_round_failures(world)
        commit(world, form_groups)
        injector = FaultInjector(world, NODE_FAULTS, is_minority_only=is_minority_only)
        world.on_answer = lambda index, answer: (
            generator.random() < 0.2 and world.on_progress(world.leader)
        )
        requests = [world.submit_task(accepts_disclosure=item) for item in (False, True)]
        world.run_for(10, lambda: not world.checker.state.open_tasks)
        world.run_for(injector.stop())

        for record in map(world.wait_for_record, requests):
            if is_minority_only:
                assert world.check_result(record) == set(range(7))
            elif record.failure is None:
                world.check_result(record)
        assert len(world.call_client(list_task_records)) == 2
