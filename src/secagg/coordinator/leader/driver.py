"""Runs the round state machine on the leader: replicate blobs, commit, and only then broadcast."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import random
import time
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from secagg.concurrency import get_aligned_delay, retry_until_available, wait_for_event
from secagg.coordinator.archive.votes import count_votes
from secagg.coordinator.leader.base_change import prepare_base
from secagg.coordinator.leader.failing_organizations import FailingOrganizations
from secagg.coordinator.leader.job_creation import prepare_job
from secagg.coordinator.leader.links import LinkHub
from secagg.coordinator.leader.lost_tables import load_view_or_abort
from secagg.coordinator.leader.masked_sum import SumPrefetcher
from secagg.coordinator.leader.publication import Publication
from secagg.coordinator.leader.state_store import StateStore
from secagg.coordinator.ledger.tail import SupersededError
from secagg.coordinator.link_messages import Hints
from secagg.coordinator.replication import BlobReplicator
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.protocol.archive import ArchiveVote
from secagg.protocol.operations import (
    AbortReason,
    ArchiveJob,
    ChangeBase,
    CreateJob,
    OperatorCommand,
)
from secagg.protocol.rounds.audit import add_audit_record, add_command_id, get_command_key
from secagg.protocol.rounds.commands import apply_command, change_base, require_unrevoked_key
from secagg.protocol.rounds.job_list import create_job, require_job_capacity
from secagg.protocol.rounds.joint_draw import JointDraw
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.phases.planner import UnmaskJob
from secagg.protocol.rounds.scheduling import get_idle_seconds
from secagg.protocol.rounds.site_heartbeats import is_end_distant
from secagg.protocol.rounds.state import SUM_REVEAL_PHASES, Checkpoint, ClusterState, Phase
from secagg.protocol.rounds.state_size import describe_oversized_change, describe_oversized_opening
from secagg.protocol.rounds.transitions import CheckpointRejectedError, Proposal, abort_attempt
from secagg.protocol.rounds.view import StateView
from secagg.protocol.wire import encode
from secagg.storage.store import StoreDamageError

logger = logging.getLogger(__name__)

_PLAN_INTERVAL_SECONDS = 0.05
_PLAN_AGE_FRACTION = 0.01
_MIN_BATCHING_AGE_SECONDS = _PLAN_INTERVAL_SECONDS / _PLAN_AGE_FRACTION
"""From this age on, the timer delays a heartbeat by at most `_PLAN_AGE_FRACTION` of the age."""
_MIN_THREADED_SAMPLE_SIZE = 1000
_MIN_THREADED_TABLE_BYTES = 4 * 2**20
_MISSING_MODEL_TIMEOUT_SECONDS = 20.0
_REPLICA_ERRORS = (SupersededError, UnavailableError, StoreDamageError, OSError, MemoryError)
Change = Callable[[StateView], Proposal | None]


class _Submission(NamedTuple):
    change: Change | Checkpoint
    future: asyncio.Future[None]
    is_command: bool


class Driver:
    """Executes the steps that one job's `Leader` state machine plans, during one leader's term.

    Commands, checkpoints and votes are passed to the single task of `run`. It makes every commit of
    the job, so each proposal derives from the latest state.
    """

    def __init__(
        self,
        services: NodeServices,
        store: StateStore,
        hub: LinkHub,
        view: StateView,
        previous_hints: Hints,
        joint_draw: JointDraw | None = None,
    ) -> None:
        self._services, self._store, self._hub = services, store, hub
        self._job = services.job
        self._inbox = hub.inboxes[services.job]
        self._get_time = services.follower.clock.get_time
        self.leader = Leader(view, random.Random(), self._get_time(), joint_draw, store.spending)
        if view.run is not None and view.run.state.digest == previous_hints.run:
            self.leader.presence.adopt_leases(previous_hints.lease_ends, self._get_time())
        if hub.has_unlinked_node:
            self.leader.presence.expect_unreported_sites(self._get_time())
        self._lease_ends: dict[int, float] = {}
        self._leases_read_at = -math.inf
        self._has_presence_changed = False
        self._view_adopted_at = self._get_time()
        self._is_end_distant = False
        self._changes: deque[_Submission] = deque()
        self._publication: Publication | None = None
        self._sum_prefetcher = SumPrefetcher(services)
        self._has_stopped = False
        self._archive_votes: dict[str, ArchiveVote] = {}
        """The latest of each replica."""
        self.failing_organizations = FailingOrganizations()

    async def execute_command(
        self, command: OperatorCommand, command_id: bytes, operator: str, key_fingerprint: str
    ) -> None:
        """A repeated command succeeds without an effect, because its first reply may be lost."""
        if self._store.ledger.has_record(command_key := get_command_key(command_id)):
            return
        self._require_job_capacity(command)  # Before a model is copied.
        if isinstance(command, ChangeBase):
            await prepare_base(
                self._services, self._store.ledger, self.leader.view.state, command.signed_base
            )
        elif isinstance(command, CreateJob):
            await prepare_job(self._services, self.leader.view, command)
        elif isinstance(command, ArchiveJob) and not command.is_archived:
            # The next view needs the whole model, and no command is served until it has loaded.
            await self._services.blobs.verify_blob(self.leader.view.state.base_manifest.model)

        def propose_command(view: StateView) -> Proposal | None:
            if self._store.ledger.has_record(command_key):
                return None
            require_unrevoked_key(view, key_fingerprint)
            if command.token != self._store.command_token:
                raise UnavailableError("another command or a new leader preceded this command")
            self._store.replace_command_token()
            self._require_job_capacity(command)
            now = self._get_time()
            match command:
                case ChangeBase():
                    proposal = change_base(view, command.signed_base, now)
                case CreateJob():
                    proposal = create_job(view, command)
                case _:
                    proposal = apply_command(view, command)
            if proposal is None:
                return None
            return add_audit_record(
                add_command_id(proposal, command_id),
                view,
                command,
                operator,
                key_fingerprint,
                time.time(),
                self._store.federation.sequence_number,
            )

        await self._submit(propose_command, is_command=True)
        logger.info("executed command %s of operator %s", type(command).__name__, operator)

    def _require_job_capacity(self, command: OperatorCommand) -> None:
        if isinstance(command, CreateJob):
            require_job_capacity(self._store.states, command.job)
        elif isinstance(command, ArchiveJob) and not command.is_archived:
            require_job_capacity(self._store.states, self._job)

    async def commit_checkpoint(self, checkpoint: Checkpoint) -> None:
        """The sender learns from the committed state whether the checkpoint was refused."""
        try:
            await self._submit(checkpoint)
        except (CheckpointRejectedError, ConfigurationError) as error:
            # A deposed leader's refusal may be out of date, and must not stop the sender.
            raise UnavailableError(str(error)) from None

    async def receive_archive_vote(self, vote: ArchiveVote) -> None:
        def propose_change(view: StateView) -> Proposal | None:
            votes = self._archive_votes.values()
            return count_votes(view.state, votes, self._services.peers.majority_size)

        if any(replica.name == vote.replica for replica in self._services.config.replicas):
            self._archive_votes[vote.replica] = vote
        if propose_change(self.leader.view):
            await self._submit(propose_change)

    async def _submit(self, change: Change | Checkpoint, *, is_command: bool = False) -> None:
        if self._has_stopped:
            raise UnavailableError("this replica is no longer the leader")
        future = asyncio.get_running_loop().create_future()
        self._changes.append(_Submission(change, future, is_command))
        self._inbox.should_wake.set()
        await future

    async def run(self) -> NoReturn:
        try:
            while True:
                self._inbox.should_wake.clear()
                await self._load_committed_view()
                try:
                    await self._run_iteration()
                except Exception as error:
                    if self._must_end_term(error):
                        raise
                    await self._survive_error(error)
        finally:
            self._has_stopped = True
            self._sum_prefetcher.update_run(None)
            if self._publication is not None:
                self._publication.cancel()
            for _, future, _ in self._changes:
                if not future.done():
                    future.set_exception(UnavailableError("this replica is no longer the leader"))

    async def _run_iteration(self) -> None:
        self._process_link_events()
        has_changed = await self._apply_next_change() or await self._plan_step()
        self._broadcast_hints()
        if not has_changed:
            age_seconds = self._get_age_seconds()
            self._inbox.batches_reports = age_seconds >= _MIN_BATCHING_AGE_SECONDS
            await wait_for_event(self._inbox.should_wake, self._get_plan_interval())

    def _must_end_term(self, error: Exception) -> bool:
        """Whether another replica may do better. Any other error would end each leader in turn."""
        return self._store.has_failed_commit or isinstance(error, _REPLICA_ERRORS)

    async def _survive_error(self, error: Exception) -> None:
        """Serve commands until the next try. An attempt still ends at its deadline."""
        errors = self._services.health.get_loop_errors(self._job, "driver")
        next_try_at = self._get_time() + errors.record_error(error)
        await self._load_committed_view()
        view, now = self.leader.view, self._get_time()
        if view.run is not None and now >= view.run.attempt.deadline:
            message = f"the leader failed with {type(error).__name__}; read its log"
            reason = AbortReason.DEADLINE_PASSED
            await self._store.commit_proposal(
                abort_attempt(view.state, view.run, reason, message, now), now
            )
        elif view.run is not None:
            next_try_at = min(next_try_at, view.run.attempt.deadline)
        while (seconds := next_try_at - self._get_time()) > 0:
            self._inbox.should_wake.clear()
            await self._load_committed_view()
            if not await self._apply_next_change():
                await wait_for_event(self._inbox.should_wake, seconds)

    def _get_age_seconds(self) -> float:
        """Return the age of the open phase, or of the wait before the next attempt."""
        state, now = self.leader.view.state, self._get_time()
        if state.attempt is not None:
            return now - state.attempt.run.phase_started_at
        # Before the opening time, no heartbeat can change the plan.
        idle_seconds = get_idle_seconds(state, now)
        return min(now - self._view_adopted_at, -idle_seconds if idle_seconds <= 0 else math.inf)

    def _get_plan_interval(self) -> float:
        """Answers wake the driver at once. A timeout in a long phase may end slightly late."""
        state, now = self.leader.view.state, self._get_time()
        seconds = _PLAN_AGE_FRACTION * self._get_age_seconds()
        if (attempt := state.attempt) is None:
            if (idle_seconds := get_idle_seconds(state, now)) > 0:
                seconds = idle_seconds
        else:
            deadlines = (attempt.report_deadline, attempt.upload_deadline, attempt.deadline)
            seconds = min([seconds, *(end - now for end in deadlines if end > now)])
        if seconds >= (tick_seconds := self._services.links.tick_seconds):
            return get_aligned_delay(tick_seconds)
        return max(_PLAN_INTERVAL_SECONDS, seconds)

    def _process_link_events(self) -> None:
        hub, presence, now = self._hub, self.leader.presence, self._get_time()
        tick_seconds = self._services.links.tick_seconds
        for link in (*self._inbox.closed_links, *hub.links):
            for event in link.events.pop(self._job, ()):
                if event.message is not None:
                    self.leader.receive_message(event.index, event.message)
                elif event.staged_run is not None:
                    self.leader.set_staged(link.name, event.index, event.staged_run)
                elif event.departure is not None:
                    logger.debug("site index=%d departed: %s", event.index, event.departure)
                    self._has_presence_changed = True
                    presence.disconnect_site(
                        link.name, event.index, event.departure, now, event.silent_seconds
                    )
                    self.leader.processes.set_processes(link.name, event.index, ())
                else:
                    self._has_presence_changed = True
                    is_degraded = link.hello.address.name in self._services.peers.degradations
                    presence.connect_site(link.name, event.index, now, is_degraded=is_degraded)
                    self.leader.processes.set_processes(link.name, event.index, event.processes)
            is_suspected = link.hello.address.name in hub.suspected_names
            if is_suspected or now > link.heartbeat.expected_at + tick_seconds:
                presence.suspend_link(
                    link.name, min(now, link.heartbeat.expected_at - tick_seconds)
                )
        if hub.is_handover_complete:
            presence.complete_handover(now)
        while self._inbox.closed_links:
            self.leader.disconnect_link(self._inbox.closed_links.pop().name, now)
        has_worker = any(link.hello.is_worker for link in hub.links)
        is_interrupted = self.leader.view.run is not None and not has_worker
        # Without a majority, the workers refuse all sites.
        if is_interrupted or not self._services.links.reaches_majority:
            presence.suspend_all_links(now)

    async def _apply_next_change(self) -> bool:
        if not self._changes:
            return False
        change, _, is_command = self._changes[0]
        async with self._store.command_lock if is_command else contextlib.nullcontext():
            if self._has_outdated_view():  # Another job's command has changed the federation.
                return True
            try:
                if isinstance(change, Checkpoint):
                    failures = await self._commit_checkpoints()
                else:
                    failures = [await self._commit_change(change, is_command)]
            except Exception as error:
                if self._must_end_term(error):
                    raise
                self._services.health.get_loop_errors(self._job, "driver").record_error(error)
                message = f"the leader failed with {type(error).__name__}; read its log"
                failures = [ConfigurationError(message)]
        await self._load_committed_view()
        for failure in failures:
            if not (future := self._changes.popleft().future).done():
                future.set_exception(failure) if failure else future.set_result(None)
        return True

    async def _commit_checkpoints(self) -> list[SecaggError | None]:
        """Commit the checkpoints at the head of the queue as one entry. Return their refusals."""
        checkpoints: list[Checkpoint] = []
        for change, _, _ in self._changes:
            if not isinstance(change, Checkpoint):
                break
            checkpoints.append(change)
        previous, now = self.leader.view.state, self._get_time()
        proposal, refusals = self.leader.plan_checkpoints(checkpoints, now)
        if proposal is not None:
            await self._store.commit_proposal(proposal, now)
            await self._load_committed_view()
            _log_transition(previous, self.leader.view)
        return refusals

    async def _commit_change(self, change: Change, is_command: bool) -> SecaggError | None:
        """Return why the change was refused. An error of the commit itself ends the term."""
        try:
            proposal = change(view := self.leader.view)
            if proposal and (refusal := describe_oversized_change(view.state, proposal.state)):
                raise ConfigurationError(refusal)
            # A command's blobs are rosters and renewals, which belong to the federation.
            await _replicate_blobs(self._services.blobs.federation_blobs, proposal)
        except SecaggError as error:
            return error
        if proposal is not None:
            now = self._get_time()
            await self._store.commit_proposal(proposal, now, changes_federation=is_command)
            if is_command:
                self._hub.wake_drivers()
        return None

    async def _plan_step(self) -> bool:
        step = await self._run_planner()
        publication = self._get_publication()
        self._sum_prefetcher.update_run(None if publication else self.leader.view.run)
        if isinstance(step, UnmaskJob) and publication is not None:
            publication.start(step)
        elif step is None and publication is not None and (outcome := publication.take_outcome()):
            step = outcome(self.leader, self._get_time())
        if not isinstance(step, Proposal):
            return False
        if reason := describe_oversized_opening(self.leader.view.state, step.state):
            self.leader.scheduler.waiting_reason = reason
            return False
        try:
            async with asyncio.timeout(self._get_replication_timeout()):
                await _replicate_blobs(self._services.blobs, step)
        except (UnavailableError, TimeoutError) as error:
            logger.warning("cannot close the phase yet: %s", str(error) or "its deadline passed")
            return False
        previous = self.leader.view
        if step.spending is not None and previous.run is not None:
            policy = previous.run.context.policy
            if (spending := self._store.spending.charge_attempt(step.spending, policy)) is None:
                return True  # Another job or a task took a site's last upload, so plan again.
            step = dataclasses.replace(
                step, records={**step.records, spending.key: encode(spending)}
            )
        await self._store.commit_proposal(step, self._get_time())
        await self._load_committed_view()
        _log_transition(previous.state, self.leader.view)
        if previous.run is not None and step.state.head != previous.state.head:
            if record := step.state.last_attempt:
                self.failing_organizations.record_attempt(
                    record, previous.run.context.sample, previous.roster
                )
            await self._services.on_publication_step(previous.run, "published")
        return True

    def _get_replication_timeout(self) -> float | None:
        """The planner must run again to abort an attempt whose deadline has passed."""
        if (attempt := self.leader.view.state.attempt) is None:
            return None
        seconds_left = attempt.deadline - self._get_time()
        return seconds_left if seconds_left > 0 else None

    def _get_majority_round_trip_seconds(self) -> float:
        """A commit awaits only the nearest replicas that complete a majority with this one."""
        peers = self._services.peers
        names = {node.name for node in peers.connected_nodes} - {peers.config.name}
        names &= {node.name for node in peers.config.replicas}
        durations = sorted(map(peers.distances.get_round_trip_seconds, names))
        return max(durations[: len(peers.config.replicas) // 2], default=0.0)

    async def _run_planner(self) -> Proposal | UnmaskJob | None:
        self.leader.presence.round_trip_seconds = self._get_majority_round_trip_seconds()
        if self._may_compute_long():
            # Only this task modifies the leader, and it waits for the thread.
            return await asyncio.to_thread(self.leader.plan_step, self._get_time())
        return self.leader.plan_step(self._get_time())

    def _may_compute_long(self) -> bool:
        """Whether the next step may build a large table, or open a small sum and plan from it.

        On the event loop, that would delay the leader's heartbeats.
        """
        if (collection := self.leader.collection) is None:
            return False
        run = collection.view
        if run.state.phase is Phase.SHARES:
            return run.context.size >= _MIN_THREADED_SAMPLE_SIZE
        if run.state.phase is Phase.REPORT:
            table_bytes = len(collection.answers) * run.report_layout.bundle_bytes
            return table_bytes >= _MIN_THREADED_TABLE_BYTES
        has_quorum = len(collection.answers) >= run.context.parameters.threshold
        return run.state.phase in SUM_REVEAL_PHASES.values() and has_quorum

    def _get_publication(self) -> Publication | None:
        """A publication lasts from the freeze of the survivor set to the end of its run."""
        run = self.leader.view.run
        statement = run.state.statement if run else None
        if self._publication is not None and self._publication.statement != statement:
            self._publication.cancel()
            self._publication = None
        if self._publication is None and run is not None and statement is not None:
            self._publication = Publication(
                self._services, run, statement, self._inbox.should_wake.set
            )
        if self._publication is not None and run is not None:
            self._publication.run = run
        return self._publication

    def _has_outdated_view(self) -> bool:
        return self.leader.view.state is not self._store.states[self._job]

    async def _load_committed_view(self) -> None:
        if self._has_outdated_view():
            timeout_at = self._get_time() + _MISSING_MODEL_TIMEOUT_SECONDS

            async def load_view() -> StateView:
                try:
                    return await load_view_or_abort(self._services, self._store, self.leader.view)
                except UnavailableError as error:
                    if self._get_time() > timeout_at:  # The next term serves commands without it.
                        raise SupersededError(str(error)) from None
                    raise

            view = await retry_until_available(load_view, 0.1)
            self._view_adopted_at = self._get_time()
            self.leader.adopt_view(view, self._view_adopted_at)

    def _broadcast_hints(self) -> None:
        collection, now = self.leader.collection, self._get_time()
        # A successor awaits each site whose departure it has not heard of for a whole failover.
        seconds = (
            _PLAN_INTERVAL_SECONDS
            if self._has_presence_changed
            else self._services.links.tick_seconds
        )
        if collection and now >= self._leases_read_at + seconds:
            self._has_presence_changed = False
            sample = collection.view.context.sample
            self._lease_ends = self.leader.presence.get_lease_ends(sample, now)
            self._leases_read_at = now
        self._is_end_distant = collection is not None and is_end_distant(
            self.leader.view, collection, now, was_distant=self._is_end_distant
        )
        self._hub.set_hints(
            self._job,
            Hints(
                run=collection.view.state.digest if collection else b"",
                should_flush=self.leader.should_flush,
                expected_upload_end=collection.expected_upload_end if collection else 0.0,
                earliest_upload_end=collection.earliest_upload_end if collection else 0.0,
                is_end_distant=self._is_end_distant,
                prefetch_seconds=0.0 if collection else self.leader.scheduler.prefetch_seconds,
                cut_off=frozenset(collection.cut_off if collection else ()),
                lease_ends=self._lease_ends,
                process_conflicts=dict(self.leader.processes.conflicts),
            ),
        )


async def _replicate_blobs(blobs: BlobReplicator, proposal: Proposal | None) -> None:
    for blob, data in proposal.blobs if proposal else ():
        await blobs.store_on_majority(blob, data, copy_to_all=True)


def _log_transition(previous: ClusterState, view: StateView) -> None:
    record = view.state.last_attempt
    if view.run is not None:
        attempt, phase = view.run.attempt.number, view.run.state.phase
        extra: dict[str, object] = {"attempt": attempt, "phase": phase}
        if previous.attempt is None or previous.attempt.run.phase is not phase:
            logger.info("attempt %d is in phase %s", attempt, phase, extra=extra)
        elif not previous.attempt.run.encoding:
            logger.info("attempt %d starts its uploads under an early plan", attempt, extra=extra)
    elif record is not None and record != previous.last_attempt:
        extra = {"attempt": record.attempt, "version": record.version}
        if record.version is None:
            logger.warning(
                "attempt %d aborted: %s", record.attempt, record.abort_message, extra=extra
            )
        else:
            message = "attempt %d published version %d with %d of %d sites"
            counts = (record.survivor_count, record.sampled_count)
            logger.info(message, record.attempt, record.version, *counts, extra=extra)
