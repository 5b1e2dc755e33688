"""Two jobs on the same replicas and sites: each keeps every promise, whatever the other does."""

import asyncio
import contextlib
import functools
import gc
import math
import random
import shutil

import pytest
from msgspec.structs import replace

from secagg.administration.authority.membership import revoke_sites
from secagg.administration.control.base_change import change_base
from secagg.administration.control.synchronization import commit_decision
from secagg.administration.privacy.accounting import compute_epsilon
from secagg.administration.privacy.report import build_privacy_report
from secagg.concurrency import get_core_count
from secagg.errors import UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import AbortReason, ArchiveJob
from secagg.protocol.vector.model import Model
from secagg.protocol.verdict import ProblemCode
from secagg.protocol.wire import decode, encode
from secagg.site.rounds.guard import GuardState
from secagg.site.rounds.privacy_budget import Spending
from secagg.storage.files import read_state_file, write_state_file
from tests.deterministic import faults
from tests.deterministic.checker import ViolationError
from tests.deterministic.federation import Layout
from tests.deterministic.job_world import SECOND_JOB, JobWorld
from tests.deterministic.schedules import NODE_FAULTS, FaultInjector
from tests.deterministic.world import open_world

LAYOUT = Layout(round_seconds=20)
SEEDS = range(math.ceil(3 * min(1.0, get_core_count() / 32)))


@contextlib.contextmanager
def open_job_world(seed=0, layout=LAYOUT, **settings):
    with open_world(seed, layout, world_type=JobWorld) as world:
        world.create_second_job(**settings)
        yield world
        world.checkers[SECOND_JOB].check_retention()


def allow_aborts(checker):
    checker.is_abort_allowed = checker.is_exclusion_allowed = True


def run_faults(seed, *, is_minority_only):
    generator = random.Random(seed)
    layout = Layout(
        replica_count=generator.choice([3, 3, 5]),
        worker_count=generator.choice([1, 1, 2]),
        site_count=generator.choice([4, 5]),
    )
    with open_job_world(seed, layout) as world:
        world.is_refusal_allowed = False
        for job, checker in world.checkers.items():
            world.workloads[job].max_training_seconds = generator.choice([0.05, 0.5, 4.0])
            if not is_minority_only:
                allow_aborts(checker)
        world.wait_for_more_versions(1, layout.round_seconds)
        injector = FaultInjector(world, NODE_FAULTS, is_minority_only=is_minority_only)
        last_version = sum(item.head_version for item in world.checkers.values()) + 3
        world.run_for(
            12, lambda: sum(item.head_version for item in world.checkers.values()) >= last_version
        )
        world.wait_for_more_versions(1, injector.stop() + layout.round_seconds)


@pytest.mark.parametrize("seed", SEEDS)
def test_minority_faults_cost_neither_job_an_attempt_or_a_site(seed):
    run_faults(seed, is_minority_only=True)


@pytest.mark.parametrize("seed", SEEDS)
def test_lost_majorities_and_site_faults_break_no_promise_of_either_job(seed):
    run_faults(seed, is_minority_only=False)


def test_loss_of_two_of_five_replicas_costs_neither_job_an_attempt_or_a_site():
    with open_job_world(layout=Layout(replica_count=5, round_seconds=60)) as world:
        world.wait_for_more_versions(1, 60)
        assert world.run_for(60, lambda: world.phase == "upload")
        leader = world.leader

        faults.replace_disk(world, leader, 10.0)
        faults.lose_power(world, next(node for node in world.nodes if node is not leader), 10.0)

        world.wait_for_more_versions(3, 60)


def test_both_jobs_have_uploads_open_at_the_same_time():
    with open_job_world() as world:

        def are_both_uploading():
            attempts = [checker.state.attempt for checker in world.checkers.values()]
            return all(attempt and attempt.run.phase == "upload" for attempt in attempts)

        assert world.run_for(60, are_both_uploading)
        world.wait_for_more_versions(3, 6)


@pytest.mark.parametrize("job", [DEFAULT_JOB, SECOND_JOB])
def test_hung_trainers_of_one_job_do_not_delay_the_other(job):
    async def hang(result):
        await asyncio.sleep(1e6)

    with open_job_world() as world:
        (other_job,) = world.checkers.keys() - {job}
        checker = world.checkers[job]
        world.wait_for_more_versions(1, 20)
        allow_aborts(checker)
        world.workloads[other_job].max_training_seconds = 3.0
        world.workloads[job].bugs_by_site = dict.fromkeys(range(4), hang)

        assert world.run_for(40, lambda: checker.attempts[-1].abort_reason)

        assert world.checkers[other_job].head_version >= checker.head_version + 2
        world.wait_for_more_versions(1, 5, [other_job])


def test_revert_aborts_only_its_own_jobs_attempt():
    with open_job_world() as world:
        checker = world.checkers[SECOND_JOB]
        world.wait_for_more_versions(2, 20)
        checker.is_abort_allowed = True
        world.workloads[SECOND_JOB].max_training_seconds = 4.0

        version = world.call_client(
            lambda client: change_base(client, world.federation, 1, accepts_disclosure=True),
            SECOND_JOB,
        )
        world.wait_for_more_versions(2, 40)

        assert decode(checker.manifests[version], Manifest).signed_base.source_version == 1
        assert AbortReason.BASE_CHANGED in [record.abort_reason for record in checker.attempts]


def test_site_takes_part_only_in_the_jobs_that_it_names():
    with open_world(0, Layout(site_count=5, round_seconds=20), world_type=JobWorld) as world:
        world.jobs_by_site = {0: [DEFAULT_JOB], 4: [SECOND_JOB]}
        world.create_second_job()

        world.wait_for_more_versions(3, 40)

        for job, expected_sites in ((DEFAULT_JOB, {0, 1, 2, 3}), (SECOND_JOB, {1, 2, 3, 4})):
            assert all(item == expected_sites for item in world.checkers[job].survivor_sets)
        assert not world.sites[0].directory.get_job_directory(SECOND_JOB).exists()


def test_revocation_applies_to_every_job():
    with open_job_world(layout=Layout(site_count=5, round_seconds=20)) as world:
        world.wait_for_more_versions(1, 20)
        for checker in world.checkers.values():
            checker.faulty_sites = {0}
        world.tolerated_errors += (Exception,)  # The revoked site exits.
        decide = functools.partial(revoke_sites, site_ids=["site-1"], policy_changes={})

        world.call_client(lambda _: commit_decision(world.federation, decide, 60))
        world.wait_for_more_versions(3, 60)

        for checker in world.checkers.values():
            assert checker.survivor_sets[-1] == {1, 2, 3, 4}
            assert checker.state.roster == world.checker.state.roster


def test_new_leader_continues_a_job_that_has_not_committed_for_long():
    with open_job_world() as world:
        checker = world.checkers[SECOND_JOB]
        world.wait_for_more_versions(1, 20)
        world.call_client(lambda client: client.send_command(ArchiveJob()), SECOND_JOB)
        world.wait_for_more_versions(3, 20, [DEFAULT_JOB])
        archived_version = checker.head_version

        faults.replace_disk(world, world.leader, 3.0)
        world.wait_for_more_versions(3, 40, [DEFAULT_JOB])
        assert checker.head_version == archived_version
        world.call_client(lambda client: client.send_command(ArchiveJob(False)), SECOND_JOB)

        world.wait_for_more_versions(1, 20)


def test_archived_job_frees_its_model_on_every_node():
    with open_job_world(layout=Layout(round_seconds=20, parameter_count=1000)) as world:
        world.wait_for_more_versions(1, 20)

        def count_held_models():
            """Count the parsed copies of any version, wherever a process refers to them."""
            gc.collect()
            models = (item for item in gc.get_objects() if isinstance(item, Model))
            return sum(item.parameter_count == 1001 and len(item.data) > 4000 for item in models)

        assert count_held_models() >= len(world.nodes)
        world.call_client(lambda client: client.send_command(ArchiveJob()), SECOND_JOB)
        world.wait_for_more_versions(3, 20, [DEFAULT_JOB])
        assert count_held_models() <= len(world.sites)
        for links in world.links_by_process.values():
            view = links.views[SECOND_JOB]
            assert len(view.blobs[view.state.base_manifest.model.digest]) < 4000

        world.call_client(lambda client: client.send_command(ArchiveJob(False)), SECOND_JOB)
        world.wait_for_more_versions(2, 20)


def test_archived_job_whose_model_is_lost_stays_archived_and_serves_commands():
    async def continue_job(client):
        client.timeout_seconds = 5
        with pytest.raises(UnavailableError):
            await client.send_command(ArchiveJob(False))
        await client.send_command(ArchiveJob())

    with open_job_world(paused=True, layout=Layout(round_seconds=20, back_to_back=False)) as world:
        world.call_client(lambda client: client.send_command(ArchiveJob()), SECOND_JOB)
        world.run_for(2)
        for node in world.nodes:
            shutil.rmtree(node.directory.get_job_directory(SECOND_JOB) / "blobs/0")

        world.call_client(continue_job, SECOND_JOB)

        assert world.checkers[SECOND_JOB].state.is_archived


def test_lost_model_of_one_job_stops_only_that_job():
    with open_job_world(paused=True) as world:
        world.wait_for_more_versions(1, 20, [DEFAULT_JOB])
        allow_aborts(world.checker)
        for node in world.nodes:
            shutil.rmtree(node.directory.get_job_directory(SECOND_JOB))
            faults.crash(world, node, 1.0)

        world.wait_for_more_versions(3, 60, [DEFAULT_JOB])


@pytest.mark.parametrize("job", [DEFAULT_JOB, SECOND_JOB])
def test_commands_work_while_a_jobs_model_is_lost(job):
    with open_job_world(layout=Layout(site_count=5, round_seconds=20)) as world:
        (other_job,) = world.checkers.keys() - {job}
        checker, contents = world.checkers[job], {}
        world.wait_for_more_versions(1, 20)
        world.call_client(lambda client: client.send_command(ArchiveJob()), job)
        assert world.run_for(20, lambda: checker.state.attempt is None)
        world.run_for(2)
        for item in world.checkers.values():
            allow_aborts(item)
        world.tolerated_errors += (Exception,)  # The revoked site exits.
        model = checker.state.head_manifest.model
        for node in world.nodes:
            faults.crash(world, node, 1.0)
            directory = node.directory.get_job_directory(job) / "blobs" / str(model.attempt)
            contents |= {path: path.read_bytes() for path in directory.iterdir()}
            shutil.rmtree(directory)
        decide = functools.partial(revoke_sites, site_ids=["site-1"], policy_changes={})

        world.call_client(lambda _: commit_decision(world.federation, decide, 60))
        world.wait_for_more_versions(3, 60, [other_job])

        assert world.checkers[other_job].survivor_sets[-1] == {1, 2, 3, 4}
        status = world.call_client(lambda client: client.get_status(), job)
        assert status.is_archived and "no reachable replica has" in status.problems[0].cause
        for path, data in contents.items():
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(data)
        for node in world.nodes:
            node.disk.sync_all_files()
        world.call_client(lambda client: client.send_command(ArchiveJob(False)), job)
        world.wait_for_more_versions(2, 60)
        assert checker.survivor_sets[-1] == {1, 2, 3, 4}


@pytest.mark.parametrize("version", [0, 1000], ids=["other_branch", "later_version"])
def test_sites_that_refuse_one_jobs_history_keep_training_the_other(version):
    """As after a recovery that has discarded versions, before the sites accept the loss."""
    with open_job_world() as world:
        world.wait_for_more_versions(2, 40)
        checker = world.checkers[SECOND_JOB]
        allow_aborts(checker)
        world.is_refusal_allowed = True
        for site in world.sites:
            faults.crash(world, site, 1.0)
            path = site.directory.get_job_directory(SECOND_JOB) / "guard.bin"
            state = decode(read_state_file(path), GuardState)
            state = replace(state, version=version or state.version, version_digest=bytes(32))
            write_state_file(path, encode(state))
        allow_aborts(world.checker)
        world.wait_for_more_versions(2, 60, [DEFAULT_JOB])
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = False
        stalled_version = checker.head_version

        world.wait_for_more_versions(5, 100, [DEFAULT_JOB])

        assert checker.head_version == stalled_version


@pytest.mark.parametrize("version", [0, 1000], ids=["other_branch", "later_version"])
def test_site_that_refuses_one_jobs_history_is_not_sampled_for_it(version):
    with open_job_world(layout=Layout(site_count=6, round_seconds=20)) as world:
        world.wait_for_more_versions(2, 40)
        checker, site = world.checkers[SECOND_JOB], world.sites[0]
        for item in world.checkers.values():
            item.faulty_sites = {0}
        faults.crash(world, site, 1.0)
        path = site.directory.get_job_directory(SECOND_JOB) / "guard.bin"
        state = decode(read_state_file(path), GuardState)
        state = replace(state, version=version or state.version, version_digest=bytes(32))
        write_state_file(path, encode(state))
        world.run_for(15)
        world.wait_for_more_versions(2, 40)
        checker.faulty_sites = set()
        first_version = world.checker.head_version

        world.wait_for_more_versions(8, 40)

        assert any(0 in sites for sites in world.checker.survivor_sets[first_version:])
        (problem,) = world.call_client(lambda client: client.get_status(), SECOND_JOB).problems
        assert (problem.code, problem.site_ids) == (ProblemCode.SITES_AHEAD, ("site-1",))


def test_checker_finds_the_stall_from_a_shared_blob_directory(monkeypatch):
    """With one directory, a job's pruner deletes what the other has stored under its attempts."""
    monkeypatch.setattr(
        "secagg.coordinator.replication.BlobReplicator.select_job", lambda self, *_: self
    )
    monkeypatch.setattr(
        "tests.deterministic.checker.Checker._get_path",
        lambda _, node, blob: node.directory.blob_directory / str(blob.attempt) / blob.digest.hex(),
    )

    # The checker reports a stall, unless a commit names a deleted blob first.
    expected_error = pytest.raises(ViolationError, match=r"liveness|no majority has stored")
    with expected_error, open_job_world() as world:
        # The default job's attempt numbers then overtake those of the other job.
        world.workloads[SECOND_JOB].max_training_seconds = 1.0
        world.wait_for_more_versions(3, 6)


def test_status_tells_absent_sites_from_those_that_run_other_jobs():
    with open_world(0, LAYOUT, world_type=JobWorld) as world:
        world.jobs_by_site = dict.fromkeys(range(3), (DEFAULT_JOB,))
        world.create_second_job()
        world.run_for(10)

        (problem,) = world.call_client(lambda client: client.get_status(), SECOND_JOB).problems

        assert "3 of them run only other jobs" in problem.cause
        assert "--job demand=MODULE:FUNCTION" in problem.remedy


def test_replica_that_joins_during_an_election_gets_the_state_of_an_idle_job():
    with open_job_world(layout=Layout(replica_count=5), paused=True) as world:
        allow_aborts(world.checker)
        world.wait_for_more_versions(1, 60, [DEFAULT_JOB])
        leader = world.leader
        joining = next(node for node in reversed(world.nodes) if node is not leader)
        world.network.block_path(joining, leader, 600)
        faults.replace_disk(world, joining, 0.5)
        world.run_for(3)

        leader.pause(600)

        world.wait_for_more_versions(2, 60, [DEFAULT_JOB])
        for process_name in joining.loops:
            links = world.links_by_process[f"{joining} {process_name}"]
            assert links.states.keys() == {DEFAULT_JOB, SECOND_JOB}


def test_leader_records_the_spending_of_a_site_whose_only_job_is_unknown():
    """As after a restore that has discarded the job."""
    with open_world(0, Layout(back_to_back=False), world_type=JobWorld) as world:
        world.jobs_by_site[0] = [SECOND_JOB]
        for checker in world.checkers.values():
            checker.is_exclusion_allowed = True
        (data_directory := world.sites[0].directory.data_directory).mkdir(exist_ok=True)
        write_state_file(data_directory / "privacy-budget.bin", encode(Spending(1.0, 2)))

        world.run_for(30)

        report = world.call_client(build_privacy_report)
        assert report.site_epsilons[world.sites[0].name] == compute_epsilon(1.0, report.delta)
