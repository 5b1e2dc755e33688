"""Election. A replica that hears no healthy leader claims the next epoch with a compare-and-swap.

No lease or clock is involved: the claim changes the revision that every commit of the previous
leader compares, so that leader can never write again. A state read from the store may be
unreleased, so it decides only who claims, and is never broadcast.
"""

import asyncio
import contextlib
import dataclasses
import logging
import math
from collections.abc import Iterable
from typing import NoReturn

from aiohttp import web
from msgspec.structs import replace

from secagg.concurrency import (
    get_monotonic_time,
    repeat_forever,
    retry_until_available,
    run_until_first_raises,
    run_until_first_returns,
    sleep_aligned,
    wait_until_cancelled,
)
from secagg.coordinator.archive.votes import VOTE_PATH
from secagg.coordinator.http import create_response, parse_command_id, parse_integer, read_body
from secagg.coordinator.job_routes import add_job_paths, parse_job_name
from secagg.coordinator.job_tasks import run_for_each_job
from secagg.coordinator.leader.aggregators import AggregatorRegistry
from secagg.coordinator.leader.diagnosis import list_organization_problems
from secagg.coordinator.leader.driver import Driver
from secagg.coordinator.leader.links import LinkHub
from secagg.coordinator.leader.lost_tables import load_view_or_abort
from secagg.coordinator.leader.reduced_shares import ReducedShareCache
from secagg.coordinator.leader.spending import load_spending_account, record_own_counts
from secagg.coordinator.leader.standby import StandbyDriver
from secagg.coordinator.leader.state_store import StateRecord, StateStore
from secagg.coordinator.leader.status import build_status
from secagg.coordinator.leader.term_confirmation import TermConfirmation
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.ledger.tail import SupersededError, Tail, read_tail
from secagg.coordinator.ledger.writer import LedgerWriter
from secagg.coordinator.link_heartbeats import MAX_MISSED_TICKS
from secagg.coordinator.link_messages import LINK_PATH, Hints
from secagg.coordinator.services import ProcessServices
from secagg.coordinator.tasks.service import TaskService, list_leader_task_routes
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.archive import ArchiveVote
from secagg.protocol.health import Degradations, Judge, NodeSample
from secagg.protocol.jobs import DEFAULT_JOB, describe_unknown_job
from secagg.protocol.operations import (
    MAX_COMMAND_BYTES,
    AuditPage,
    AuditRecord,
    ClusterStatus,
    OperatorCommand,
)
from secagg.protocol.placement import WeightController
from secagg.protocol.reads import READ_INDEX_PATH, Quorum, create_read_index
from secagg.protocol.rounds.joint_draw import JointDraw
from secagg.protocol.rounds.state import Checkpoint, ClusterState, get_audit_key
from secagg.protocol.rounds.transitions import Proposal, claim_leadership
from secagg.protocol.rounds.view import StateView, describe_missing_model
from secagg.protocol.verdict import Verdict, create_stalled_job_problem
from secagg.protocol.wire import decode
from secagg.storage.store import Store
from secagg.transport.websocket import Watchdog

logger = logging.getLogger(__name__)

_AUDIT_PAGE_SIZE = 100
_FAILED_CLAIM_DELAY_SECONDS = 1.0
_STEP_DOWN_INTERVAL_SECONDS = 20.0
_MAX_SEQUENCE_NUMBER = 2**62
_CATCH_UP_WAIT_SECONDS = 1.0
_READS_PER_TIMEOUT = 4
_ANNOUNCEMENT_TICKS = 2
_DEFERRED_CLAIM_SECONDS = 5.0
"""It exceeds the time for which another replica awaits a leader that it has not heard yet."""
_STANDBY_DELAY_SECONDS = 2.0


class Leadership:
    """Makes this replica the leader when there is no healthy one, and serves the leader's routes.

    Each replica's core calls `run`. During a term it runs a `Driver` for each job, and passes
    commands and checkpoints to them.
    """

    def __init__(self, services: ProcessServices, store: Store, ledger: LedgerReplica) -> None:
        self._ledger = ledger
        self._services, self._store, self._links = services, store, services.links
        self._hub = LinkHub(self._links, services.config.name if services.is_read_only else None)
        self._weights = WeightController()
        self._judge = Judge([replica.name for replica in services.config.replicas])
        self._aggregators = AggregatorRegistry(services, self._hub)
        self._confirmation = TermConfirmation(ledger, services.peers)
        self._term: StateStore | None = None
        """Set while this replica leads."""
        self._reduced_shares = ReducedShareCache()
        self._drivers: dict[str, Driver] = {}
        """By job. One whose model is lost, or is still being downloaded, has a `StandbyDriver`."""
        self._joint_draw = JointDraw()
        self._tasks: TaskService | None = None
        self._unloadable_jobs: set[str] = set()
        self._stepped_down_at = -math.inf
        """When this replica last stepped down because it could load no job."""
        self._suspected_epoch = 0
        self._deferred_epoch: int | None = None
        """The epoch after which no other replica has claimed, although this one has waited."""

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(LINK_PATH, self._hub.handle_link),
            web.post("/v1/checkpoints", self.commit_checkpoint),
            self._confirmation.create_route(),
            *list_leader_task_routes(self._get_tasks),
            *add_job_paths(
                [
                    web.get("/v1/status", self.send_status),
                    web.get(READ_INDEX_PATH, self.send_read_index),
                    web.get("/v1/vote", self.confirm_vote),
                    web.get("/v1/audit", self.send_audit_records),
                    web.post("/v1/commands", self.execute_command),
                    web.post(VOTE_PATH, self.receive_archive_vote),
                ]
            ),
        ]

    async def send_audit_records(self, request: web.Request) -> web.Response:
        """No later leader exists after the read, so a page omits no confirmed command."""
        start = parse_integer(request, "start", default=0, maximum=_MAX_SEQUENCE_NUMBER)
        await self._confirm_term()
        lost_keys: list[str] = []
        records = await self._ledger.list_records(
            get_audit_key(start),
            get_audit_key(_MAX_SEQUENCE_NUMBER),
            _AUDIT_PAGE_SIZE,
            lost_keys=lost_keys,
        )
        commands = tuple(decode(value, AuditRecord) for _, value in records)
        return create_response(AuditPage(commands, tuple(lost_keys)))

    async def send_read_index(self, request: web.Request) -> web.Response:
        job, term = parse_job_name(request), await self._confirm_term()
        if job not in term.states:
            raise ConfigurationError(describe_unknown_job(job, term.federation.job_names))
        return create_response(create_read_index(term.states[job], Quorum.CONFIRMED))

    async def _confirm_term(self) -> StateStore:
        """The store is read too, because a ledger may have come back with an old disk."""
        term = self._get_term()
        tail, _ = await asyncio.gather(
            self._read_tail(), self._confirmation.confirm_term(term.federation)
        )
        if (state := StateRecord(tail.entry.state).state).epoch > term.federation.epoch:
            raise UnavailableError(f"{state.leader} leads in epoch {state.epoch}")
        return term

    async def _read_tail(self) -> Tail:
        if self._services.is_read_only:
            raise UnavailableError("this replica waits for a quorum")
        return await read_tail(self._store, self._ledger)

    async def confirm_vote(self, request: web.Request) -> web.Response:
        """A learner, a stopped member and a member without a quorum serve no linearizable read."""
        if self._services.config.name not in (await self._read_tail()).entry.voters:
            raise UnavailableError("this replica is not a member of the ledger yet")
        return create_response(None)

    def _get_term(self) -> StateStore:
        if self._term is None:
            raise UnavailableError("this replica is not the leader")
        return self._term

    def _get_tasks(self) -> TaskService:
        if self._tasks is None:
            raise UnavailableError("this replica is not the leader")
        return self._tasks

    def _list_present_sites(self) -> set[int]:
        """Return the sites that any job would await."""
        now, view = self._links.clock.get_time(), self._links.view
        presences = [driver.leader.presence for driver in self._drivers.values()]
        connected = {index for presence in presences for index in presence.connected}
        absent = set(range(len(view.roster.sites) if view else 0)) - connected
        return connected.union(
            index for index in absent if any(item.is_awaited(index, now) for item in presences)
        )

    def _get_driver(self, job: str) -> Driver:
        job_names = self._get_term().federation.job_names
        if job not in job_names:
            raise ConfigurationError(describe_unknown_job(job, job_names))
        if job not in self._drivers:
            raise UnavailableError(describe_missing_model(job))
        return self._drivers[job]

    async def send_status(self, request: web.Request) -> web.Response:
        """A deposed leader would report old settings. A slow store must not hide the status."""
        await self._confirmation.confirm_term(self._get_term().federation)
        status = self._build_status(job := parse_job_name(request))
        other_jobs = status.job_names[1:] if job == DEFAULT_JOB else ()
        problems = (
            create_stalled_job_problem(name, cause)
            for name in other_jobs
            if (cause := self._describe_stall(name))
        )
        leader = self._drivers[job].leader
        shares = self._reduced_shares.get_shares(leader, status.command_token, status.time)
        status = replace(status, problems=(*status.problems, *problems), reduced_shares=shares)
        return create_response(status)

    def _describe_stall(self, job: str) -> str | None:
        if job not in self._drivers:
            return "the leader has not loaded its model"
        problems = self._build_status(job).problems
        return next((item.cause for item in problems if item.severity is Verdict.STALLED), None)

    def _build_status(self, job: str) -> ClusterStatus:
        driver, now = self._get_driver(job), self._links.clock.get_time()
        voter_names, aggregator_names = self._get_term().voter_names, self._aggregators.list_names()
        online = set[int]().union(
            *(item.leader.presence.connected for item in self._drivers.values())
        )
        status = build_status(
            driver.leader,
            self._hub,
            self._services.peers,
            voter_names,
            aggregator_names,
            now,
            online,
        )
        problems = (
            *status.problems,
            *list_organization_problems(driver.leader.view.roster, driver.failing_organizations),
        )
        if isinstance(driver, StandbyDriver):
            problems = driver.list_problems(problems, is_lost=job in self._unloadable_jobs)
        return replace(
            status,
            problems=problems,
            command_token=self._get_term().command_token,
            open_tasks=self._get_tasks().list_statuses(),
        )

    async def execute_command(self, request: web.Request) -> web.Response:
        command = decode(await read_body(request, MAX_COMMAND_BYTES), OperatorCommand)
        await self._get_driver(parse_job_name(request)).execute_command(
            command, parse_command_id(request), request.query["operator"], request.query["key"]
        )
        return create_response(None)

    async def receive_archive_vote(self, request: web.Request) -> web.Response:
        vote = decode(await read_body(request, MAX_COMMAND_BYTES), ArchiveVote)
        await self._get_driver(parse_job_name(request)).receive_archive_vote(vote)
        return create_response(None)

    async def commit_checkpoint(self, request: web.Request) -> web.Response:
        checkpoint = decode(await read_body(request, MAX_COMMAND_BYTES), Checkpoint)
        for job, state in self._get_term().states.items():
            if state.attempt and state.attempt.run.digest == checkpoint.run:
                await self._get_driver(job).commit_checkpoint(checkpoint)
                return create_response(None)
        raise UnavailableError("no job has the checkpoint's run open")

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            self._tick_forever(),
            self._announce_followed_epoch(),
            self._log_degradations(),
            repeat_forever(self._claim_and_lead, 0.02),
        )

    async def _tick_forever(self) -> NoReturn:
        """The judge's time counts ticks, so that a stall of this process confirms nothing."""
        links, hub, judge_time = self._links, self._hub, 0.0
        while True:
            await sleep_aligned(links.tick_seconds)
            judge_time += links.tick_seconds
            # An aggregator that has no link to this replica is known only from the leader.
            absent = {node.name: NodeSample() for node in self._services.peers.linked_nodes}
            self._judge.update(absent | hub.collect_samples(), links.workload, judge_time)
            if hub.suspected_names != (names := self._judge.suspected_names):
                hub.suspected_names = links.health.suspected_names = names
                links.changed.notify()
            hub.set_verdicts(self._judge.verdicts)
            progress = self._services.blobs.progress
            hub.set_slow_names(progress.list_slow_names(links.workload.round_seconds))
            self._adjust_weights(judge_time)
            hub.tick()

    def _adjust_weights(self, now: float) -> None:
        hub, peers = self._hub, self._services.peers
        linked_names, workload = {node.name for node in hub.list_nodes()}, self._links.workload
        names = linked_names.difference(peers.degradations)
        samples = {name: item for name, item in hub.collect_samples().items() if name in names}
        is_leader = peers.leader_name == peers.config.name
        published = hub.weights if is_leader else peers.weights
        weights = self._weights.reset_absent_nodes(published, linked_names, workload, now)
        weights = self._weights.adjust_weights(weights, samples, workload, now)
        if is_leader and weights != published:
            text = ", ".join(f"{name}={weights.get(name, 1):.2f}" for name in sorted(names))
            logger.info("the weights of the nodes are now %s", text)
        hub.set_weights(weights if is_leader else published)

    async def _log_degradations(self) -> NoReturn:
        peers = self._services.peers
        logged: Degradations = {}
        while True:
            for name in sorted(logged.keys() - peers.degradations.keys()):
                logger.info("%s no longer counts as lost", name)
            for name, cause in peers.degradations.items():
                if cause != logged.get(name):
                    logger.warning("%s counts as lost, because %s", name, cause)
            logged = peers.degradations
            await self._links.changed.wait()

    def _has_healthy_leader(self) -> bool:
        peers = self._services.peers
        return self._links.has_leader and not peers.is_unfit_leader(peers.leader_name)

    async def _announce_followed_epoch(self) -> NoReturn:
        while True:
            self._hub.set_followed_epoch(self._links.epoch if self._links.has_leader else 0)
            self._hub.set_silent_names(frozenset(self._links.silent_names))
            await self._links.changed.wait()

    async def _claim_and_lead(self) -> None:
        links, name = self._links, self._services.config.name
        await links.changed.wait_until(lambda: not self._has_healthy_leader())
        released = {} if links.encoded_states else await self._load_released_states()
        for job, encoded_state in (links.encoded_states or released).items():
            self._hub.set_state(job, encoded_state)
        if self._services.is_read_only:
            await wait_until_cancelled()
        if links.degradation:
            return
        tail = await self._read_tail()
        record = StateRecord(tail.entry.state)
        # No leader links to a revoked replica, so it learns that here.
        await self._services.credentials.revocations.add_entries(record.state.signed_revocations)
        if not await self._wait_for_chain(tail) or self._has_healthy_leader():
            return
        if links.degradation:
            return
        if not links.reaches_majority:
            return  # After a pause, the links that report a live leader must first reconnect.
        state = record.state
        is_unfit = self._services.peers.is_unfit_leader(state.leader)
        if not is_unfit and links.is_followed_by_majority(state.leader, state.epoch):
            return  # Only this replica's link failed. A claim would make the two alternate.
        is_unheard = state.epoch > max(links.epoch, self._suspected_epoch)
        is_unheard &= tail.revision > 0  # Otherwise that leader ended with its generation.
        if is_unheard and not is_unfit and state.leader not in ("", name):
            # No message has arrived from that leader yet, so it gets one full timeout.
            timeout_seconds = MAX_MISSED_TICKS * links.tick_seconds
            if not await links.changed.wait_until(self._has_healthy_leader, timeout_seconds):
                self._suspected_epoch = state.epoch
            return
        links.clock.advance_to(state.updated_at)
        writer = LedgerWriter(self._ledger, self._store, self._services.peers, tail)
        try:
            await run_until_first_returns(
                self._lead(tail, writer),
                writer.run(),
                self._watch_quorum(),
                self._raise_on_later_epoch(state.epoch + 1),
            )
        except (SupersededError, UnavailableError) as error:
            logger.log(logging.INFO if self._term else logging.DEBUG, "not leading: %s", error)
        finally:
            self._term = self._tasks = None
            self._drivers.clear()
            self._joint_draw = JointDraw()
            self._unloadable_jobs.clear()
            self._hub.set_epoch(0)

    async def _load_released_states(self) -> dict[str, bytes]:
        """These states let the node's workers serve published versions without a quorum."""
        if (entry := self._ledger.released) and self._ledger.can_serve_released():
            states = entry.states
            with contextlib.suppress(UnavailableError):  # The other jobs then wait for a leader.
                states = await self._ledger.load_states(entry)
            return {job: StateRecord(data).encoded for job, data in states.items()}
        return {}

    async def _wait_for_chain(self, tail: Tail) -> bool:
        """A replica that is still copying the ledger leaves the claim to the others."""
        self._ledger.offer_entry(tail.entry)
        return await self._ledger.changed.wait_until(
            lambda: self._ledger.has_chain(tail.entry), _CATCH_UP_WAIT_SECONDS
        )

    async def _lead(self, tail: Tail, writer: LedgerWriter) -> None:
        await writer.complete_tail()
        if StateRecord(tail.entry.state).state.epoch == self._suspected_epoch > self._links.epoch:
            # That claim may have waited for the same slow disk, and can be announced only now.
            timeout_seconds = _ANNOUNCEMENT_TICKS * self._links.tick_seconds
            await self._links.changed.wait_until(self._has_healthy_leader, timeout_seconds)
        states = await self._ledger.load_states(tail.entry)
        if self._has_healthy_leader():
            return  # The tail was that leader's claim.
        records = {job: StateRecord(data) for job, data in states.items()}
        epoch = records[tail.entry.job_id].state.epoch
        job_states = (item.state for item in records.values())
        if epoch != self._deferred_epoch and self._is_catching_up(job_states):
            changed = self._links.changed
            if not await changed.wait_until(self._has_healthy_leader, _DEFERRED_CLAIM_SECONDS):
                self._deferred_epoch = epoch
            return
        term = StateStore(writer, records, self._hub.set_state)
        record = records.pop(tail.entry.job_id)
        proposal = claim_leadership(record.state, self._services.config.name)
        proposal = dataclasses.replace(proposal, records=record.upgrade_records)
        await term.commit_proposal(proposal, self._links.clock.get_time(), changes_federation=True)
        logger.info("leading in epoch %d", term.federation.epoch)
        previous_hints = dict(self._links.hints)
        for job, other_record in records.items():
            self._hub.set_state(job, other_record.encoded)
        self._hub.set_epoch(term.federation.epoch)
        self._hub.begin_takeover(self._services.peers)
        for other_record in records.values():
            if other_record.upgrade_records:
                upgrade = Proposal(other_record.state, records=other_record.upgrade_records)
                await term.commit_proposal(upgrade, self._links.clock.get_time())
        await self._aggregators.load_records(writer)
        term.spending = await load_spending_account(term)
        self._term = term
        self._tasks = TaskService(self._services, term, self._list_present_sites)
        await run_until_first_raises(
            run_for_each_job(
                lambda: term.states.keys(),
                term.changed,
                lambda job: self._drive_job(term, job, previous_hints.get(job, Hints())),
            ),
            self._aggregators.run(writer),
            self._tasks.run(),
            record_own_counts(term, self._hub.spent_rhos),
        )

    def _is_catching_up(self, states: Iterable[ClusterState]) -> bool:
        """Whether this replica would have to download a model that the others probably have.

        Any follower may lag by one version, so that delays no failover, and reads no disk.
        """
        if len(self._services.config.replicas) == 1:
            return False
        for state in (item for item in states if item.attempt or not item.is_archived):
            view, version = self._links.views.get(state.job), state.head_manifest.version
            is_behind = view is None or view.state.head_manifest.version < version - 1
            if is_behind and not self._has_base_model(state):
                return True
        return False

    def _has_base_model(self, state: ClusterState) -> bool:
        blobs = self._services.get_job(state.job).blobs.local
        return blobs.has_blob(state.base_manifest.model)

    async def _drive_job(self, term: StateStore, job: str, previous_hints: Hints) -> NoReturn:
        services = self._services.get_job(job)
        async with contextlib.AsyncExitStack() as stack:

            async def load_first_view() -> StateView:
                view = await self._load_first_view(term, job)
                if job in self._drivers:
                    await stack.enter_async_context(term.command_lock)
                return view

            # No variable keeps the first view, whose model would stay in memory for the epoch.
            self._drivers[job] = Driver(
                services,
                term,
                self._hub,
                await run_until_first_returns(load_first_view(), self._run_standby(term, job)),
                previous_hints,
                self._joint_draw,
            )
        await self._drivers[job].run()

    async def _run_standby(self, term: StateStore, job: str) -> NoReturn:
        services = self._services.get_job(job)
        while not await term.changed.wait_until(
            lambda: job in self._unloadable_jobs, _STANDBY_DELAY_SECONDS
        ):
            if not self._has_base_model(term.states[job]):
                break  # The download may take minutes.
        view = await retry_until_available(
            lambda: services.blobs.load_view_without_model(term.states[job], None),
            _FAILED_CLAIM_DELAY_SECONDS,
        )
        self._drivers[job] = StandbyDriver(services, term, self._hub, view, Hints())
        await self._drivers[job].run()

    async def _load_first_view(self, term: StateStore, job: str) -> StateView:
        """Step down if no job's view loads, because another replica may have the files.

        A replica that has just done so stays for a while, so that commands have a leader.
        """
        services = self._services.get_job(job)
        while True:
            try:
                view = await load_view_or_abort(services, term, services.links.view)
                self._unloadable_jobs.discard(job)
                return view
            except UnavailableError as error:
                if job not in self._unloadable_jobs:
                    logger.warning("cannot lead without the roster and the base model: %s", error)
                self._unloadable_jobs.add(job)
                term.changed.notify()
                if should_step_down := self._should_step_down(term):
                    self._stepped_down_at = get_monotonic_time()
                    self._hub.set_epoch(0)
                await asyncio.sleep(_FAILED_CLAIM_DELAY_SECONDS)
                if should_step_down:
                    raise

    def _should_step_down(self, term: StateStore) -> bool:
        is_due = get_monotonic_time() > self._stepped_down_at + _STEP_DOWN_INTERVAL_SECONDS
        has_peer = len(self._services.config.replicas) > 1
        return is_due and has_peer and self._unloadable_jobs >= term.states.keys()

    async def _raise_on_later_epoch(self, epoch: int) -> None:
        """A deposed leader that did not step down would keep its sites from the new one."""
        links = self._links
        await links.changed.wait_until(lambda: links.newest_epoch > epoch)
        raise SupersededError(f"another replica leads in epoch {links.newest_epoch}")

    async def _watch_quorum(self) -> None:
        """Step down when cut off or superseded, so that sites move to the real leader."""
        links = self._links
        watchdog = Watchdog("the consensus store")

        async def read_epoch() -> None:
            epoch = self._term.federation.epoch if self._term else None
            state = StateRecord((await self._read_tail()).entry.state).state
            watchdog.reset(get_interval_seconds())
            if epoch is not None and state.epoch > epoch:
                raise SupersededError(f"{state.leader} leads in epoch {state.epoch}")

        def get_timeout_seconds() -> float:
            # A saturated machine or network delays reads by seconds; a long round can wait.
            min_seconds = 2 * MAX_MISSED_TICKS * links.tick_seconds
            return max(min_seconds, links.settings.liveness_timeout_seconds if links.states else 0)

        def get_interval_ticks() -> int:
            return round(get_timeout_seconds() / _READS_PER_TIMEOUT / links.tick_seconds)

        def get_interval_seconds() -> float:
            return get_interval_ticks() * links.tick_seconds

        def get_max_missed_ticks() -> int:
            return int(get_timeout_seconds() / links.tick_seconds) - get_interval_ticks() + 1

        async def read_epoch_forever() -> NoReturn:
            while True:
                await retry_until_available(read_epoch, 2 * links.tick_seconds)
                await sleep_aligned(get_interval_seconds())

        await run_until_first_returns(
            read_epoch_forever(),
            watchdog.run(lambda: self._links.tick_seconds, get_max_missed_ticks),
        )
