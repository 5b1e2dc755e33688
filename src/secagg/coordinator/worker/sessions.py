"""One job's sessions in one worker: requests go out, answers go to the leader."""

import asyncio
import contextlib
import logging
from collections.abc import Collection, Iterable, Iterator
from typing import NoReturn, cast

import numpy as np
from aiohttp import web
from msgspec import UNSET
from msgspec.structs import replace

from secagg.cluster.receipts import HeadReceipts
from secagg.concurrency import run_until_first_raises, sleep_aligned
from secagg.coordinator.credentials import CredentialCache
from secagg.coordinator.follower import Follower
from secagg.coordinator.link_messages import Hints, SiteEvent
from secagg.coordinator.worker.admission import find_site_index, get_connection
from secagg.coordinator.worker.head_documents import HeadDocumentLoader
from secagg.errors import UnavailableError
from secagg.protocol.messages import (
    Answer,
    Credentials,
    Endpoints,
    MemberKeys,
    NodeMessage,
    Report,
    ReportAnswer,
    SiteMessage,
    Status,
    UploadState,
    wrap_message,
)
from secagg.protocol.rounds.eligibility import anchor_closing_time, has_other_eligibility
from secagg.protocol.rounds.pacing import get_transfer_seconds
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.requests import accept_answer, build_requests
from secagg.protocol.rounds.site_heartbeats import IDLE_FACTOR, Outlook, get_task_delay
from secagg.protocol.rounds.site_processes import ProcessConflict, SiteProcess
from secagg.protocol.rounds.state import ClusterState, Phase
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.wire import encode
from secagg.transport.read_batches import ReadBatcher
from secagg.transport.tls_server import TlsTransport
from secagg.transport.websocket import Watchdog

logger = logging.getLogger(__name__)

_MAX_MISSED_HEARTBEATS = 5
_NOTICE_SECONDS = 0.5
"""How long the sites of a degraded node have to close their sessions themselves."""
_MIN_READ_DELAY_FRACTION = 1 / 8
"""Of the heartbeat interval, for the sessions whose messages no phase awaits."""
_NETWORK_SECONDS = 2.0
"""A site expects a reply within one heartbeat interval. A longer delay leaves this much of it."""
_MIN_DOWNLOAD_HEARTBEATS = 2
"""A site whose download lasts this many more heartbeats does not report before the next one."""
_NO_CONFLICT = ProcessConflict()


def _omit_checkpoints(state: ClusterState) -> ClusterState:
    """Return what the status of every site depends on. A checkpoint concerns only its members."""
    attempt = state.attempt
    if attempt is not None:
        attempt = replace(attempt, run=replace(attempt.run, checkpoints=()))
    return replace(state, attempt=attempt, sequence_number=0, updated_at=0.0)


class Session:
    """One job on a site's control connection."""

    def __init__(
        self,
        request: web.Request,
        websocket: web.WebSocketResponse,
        index: int,
        process: SiteProcess,
        siblings: Collection["Session"],
    ) -> None:
        self.siblings = siblings
        """The sessions of all jobs on this connection, including this one."""
        self.sender: asyncio.Task[None] | None = None
        self.can_wait = False
        """The last result of `can_delay_messages`."""
        self.connection, self.websocket, self.index = get_connection(request), websocket, index
        self.process = process
        self.transport = cast(TlsTransport, request.transport)
        self.watchdog = Watchdog(self.connection.identity.name)
        self.should_send = asyncio.Event()
        self.departure: Departure | None = None
        self.report: Report | None = None
        self.is_active = True
        self.interval_factor = 1
        """The site's reporting interval, in heartbeat intervals of a sampled site."""
        self.quiet_seconds = 0.0
        """By how much that exceeds the interval on which the site's lease is based."""
        self.is_reporting = True
        """Whether the leader needs this site's reports."""
        self.received_at = asyncio.get_running_loop().time()
        # What this connection has carried.
        self.status: Status | None = None
        self.endpoints: Endpoints | None = None
        self.credentials = Credentials()
        self.step: tuple[bytes, Phase, bool] | None = None
        self.member_keys_run = b""
        self.has_reported = False
        """Whether the site has answered the report request of `step`."""
        self.documents_version: int | None = None
        """The last version of `HeadDocuments`, or the head when the session opened."""
        self.cached_reply: tuple[int, bytes] | None = None
        """The hub's revision and the encoded `status`, which answers heartbeats until the next."""

    def record_message(self) -> None:
        """A message of any job shows that the connection is alive."""
        self.watchdog.reset()
        self.received_at = asyncio.get_running_loop().time()

    def can_delay_messages(self, run: RunView | None) -> bool:
        """Whether no phase awaits the site's next message, so that a batch may read it."""
        if run is None:
            return not self.is_active
        # The nodes, not the sites, tell the leader that an upload is complete.
        if self.index not in run.context.position_by_index or run.state.phase is Phase.UPLOAD:
            return True
        is_requested = self.step is not None and self.step[:2] == run.step
        if run.state.phase is not Phase.REPORT or not is_requested or self.report is None:
            return False
        download = (self.report.download_bytes_left, self.report.download_rate)
        min_seconds = _MIN_DOWNLOAD_HEARTBEATS * run.attempt.settings.heartbeat_seconds
        return self.has_reported or get_transfer_seconds(download) > min_seconds

    def abort(self, departure: Departure = Departure.LOST) -> None:
        for session in self.siblings:
            session.departure = departure
        self.transport.abort()

    def abort_after_failure(self, sender: asyncio.Task[None]) -> None:
        """Without its sender, a session would stay open and get no requests."""
        if not sender.cancelled() and (error := sender.exception()):
            logger.error("cannot send to %s: %r", self.connection.identity.name, error)
            self.abort()

    def create_departure_event(self) -> SiteEvent:
        departure = Departure.ABANDONED
        if self.report is not None:
            departure = Departure.CLOSED if self.transport.has_received_eof else Departure.RESET
        silent_seconds = asyncio.get_running_loop().time() - self.received_at
        return SiteEvent(
            self.index,
            departure=self.departure or departure,
            silent_seconds=max(0.0, silent_seconds - self.quiet_seconds),
        )


class SessionHub:
    """Relays between the leader and the sites of one job that are connected to this worker.

    A session is one site's control connection. The hub derives each site's status and requests from
    the committed state, so it can repeat them after a reconnection or a change of leader.
    """

    def __init__(
        self,
        follower: Follower,
        credentials: CredentialCache,
        documents: HeadDocumentLoader,
        receipts: HeadReceipts | None = None,
    ) -> None:
        self._credentials, self._receipts = credentials, receipts
        self._follower, self._documents = follower, documents
        self._sessions: dict[int, dict[int, Session]] = {}
        """By roster index and process ID, the newest last."""
        self._endpoints = Endpoints(())
        self._is_ready = True
        """As announced to the sites. A loss counts only at a tick, and a recovery at once."""
        self._is_link_full = False
        self._revision = 0
        """It rises with every change that can affect the messages of an open session."""
        self._shared_inputs: tuple[Outlook, int] | None = None
        self._batcher = ReadBatcher(self._get_read_delay)
        follower.on_attached = self._resend_sessions

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            self._documents.run(),
            self.push_changes_forever(),
            self.push_documents_forever(),
            self.expire_sessions_forever(),
        )

    def open_session(self, session: Session) -> None:
        self._add_session(session)
        session.sender = asyncio.create_task(self._send_messages(session))
        session.sender.add_done_callback(session.abort_after_failure)

    def close_session(self, session: Session) -> None:
        if session.sender is not None:
            session.sender.cancel()
        self._remove_session(session)

    async def receive_message(self, session: Session, message: SiteMessage) -> None:
        if isinstance(message, Report):
            self._receive_report(session, message)
            await self._answer_heartbeat(session)
        else:
            self._receive_answer(session, message)

    def _add_session(self, session: Session) -> None:
        """Sessions of different processes coexist, or two live ones would displace each other."""
        sessions = self._sessions.setdefault(session.index, {})
        if (previous := sessions.pop(session.process.process_id, None)) is not None:
            previous.abort()
        sessions[session.process.process_id] = session
        self._send_processes(session.index)

    def _remove_session(self, session: Session) -> None:
        sessions = self._sessions.get(session.index, {})
        if sessions.get(session.process.process_id) is not session:
            return
        del sessions[session.process.process_id]
        if sessions:
            self._send_processes(session.index)
        else:
            del self._sessions[session.index]
            self._follower.send_event(session.create_departure_event())

    def _send_processes(self, index: int) -> None:
        processes = tuple(session.process for session in self._sessions[index].values())
        self._follower.send_event(SiteEvent(index, processes=processes))

    def _iterate_sessions(self) -> Iterator[Session]:
        return (session for sessions in self._sessions.values() for session in sessions.values())

    def _receive_report(self, session: Session, report: Report) -> None:
        if self._receipts and report.head_receipt:
            head_version = self._follower.get_loaded_state().head_manifest.version
            self._receipts.store_receipt(report.head_receipt, head_version)
        if report.open_seconds is not None:
            report = anchor_closing_time(report, session.report, self._follower.clock.get_time())
        if report == session.report:
            return
        previous, session.report = session.report, report
        expires_at = previous.certificate_expires_at if previous else None
        # A first report also clears the expiry of a certificate that was replaced offline.
        has_new_expiry = previous is None or report.certificate_expires_at != expires_at
        is_eligibility_new = has_other_eligibility(report, previous)
        if (
            has_new_expiry
            or is_eligibility_new
            or session.is_reporting
            or report.signed_incarnation
        ):
            # The reports of one batch of reads already share a message.
            is_urgent = is_eligibility_new or session.can_wait
            self._follower.send_event(SiteEvent(session.index, report), is_urgent=is_urgent)
        if is_eligibility_new:
            session.cached_reply = None
        if report.process_ids != session.process.echoed_ids and not session.departure:
            session.process = replace(session.process, echoed_ids=report.process_ids)
            self._send_processes(session.index)
        self._update_read_batching(session)

    async def _answer_heartbeat(self, session: Session) -> None:
        """A cached reply needs no other task. It never waits, because the write buffer is empty."""
        cached = session.cached_reply
        if cached and cached[0] == self._revision and not session.transport.get_write_buffer_size():
            with contextlib.suppress(ConnectionError):  # A close frame may still be unread.
                await session.websocket.send_bytes(cached[1])
        else:
            session.status = None
            session.should_send.set()

    def _receive_answer(self, session: Session, answer: Answer) -> None:
        run = self._follower.view.run if self._follower.view else None
        position = run.context.position_by_index.get(session.index) if run else None
        if run and position is not None and accept_answer(run, position, answer):
            self._follower.send_event(SiteEvent(session.index, answer))
            if isinstance(answer, ReportAnswer):
                session.has_reported = True
                self._update_read_batching(session)

    def _create_outlook(self, view: StateView) -> Outlook:
        hints, run = self._follower.hints, view.run
        is_end_distant = hints.is_end_distant and run is not None and hints.run == run.state.digest
        return Outlook.create(view, self._follower.clock.get_time(), is_end_distant=is_end_distant)

    def _get_interval_factor(self, session: Session, view: StateView, outlook: Outlook) -> int:
        """The leader awaits the report that ends a frozen download or a conflict of processes."""
        if view.state.open_tasks:  # A task may need any site, so each must notice a failed node.
            return 1
        frozen = view.state.base_manifest.frozen
        held_digest = session.report.frozen_digest if session.report else None
        is_report_awaited = (frozen is not None and frozen.digest != held_digest) or (
            session.index in self._follower.hints.process_conflicts
        )
        if is_report_awaited:
            return 1 if session.is_active else IDLE_FACTOR
        return outlook.get_interval_factor(view, session.index)

    def _update_shared_inputs(self) -> None:
        """These change without a new view. A site's next heartbeat may be too late for them."""
        if (view := self._follower.view) is not None:
            inputs = (self._create_outlook(view), self._credentials.revision)
            if inputs != self._shared_inputs:
                self._shared_inputs = inputs
                self._revision += 1
                self._wake_senders()

    def _wake_senders(self) -> None:
        for session in self._iterate_sessions():
            session.should_send.set()

    def _update_read_batching(self, session: Session) -> None:
        if (view := self._follower.view) is not None:
            session.can_wait = session.can_delay_messages(view.run) and not self._is_degraded
            can_wait = all(item.can_wait for item in session.siblings)
            session.transport.set_read_batcher(self._batcher if can_wait else None)

    @property
    def _is_degraded(self) -> bool:
        return self._endpoints.is_sender_degraded

    def _abort_sessions_if_degraded(self) -> None:
        """On a slow link, the notice may wait behind a session's other messages."""
        if self._is_degraded:
            for session in self._iterate_sessions():
                session.abort()

    def _get_read_delay(self) -> float:
        seconds = self._follower.links.settings.heartbeat_seconds
        return max(_MIN_READ_DELAY_FRACTION * seconds, seconds - _NETWORK_SECONDS)

    def _resend_sessions(self) -> None:
        for index in self._sessions:
            self._send_processes(index)
        for session in self._iterate_sessions():
            if session.report is not None:
                self._follower.send_event(SiteEvent(session.index, session.report))
            if session.step is not None:
                session.step = None
                session.should_send.set()

    async def _send_messages(self, session: Session) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                session.should_send.clear()
                if (view := self._follower.view) is not None:
                    for message in self._collect_messages(session, view):
                        await session.websocket.send_bytes(self._encode_message(message))
                await session.should_send.wait()

    def _encode_message(self, message: NodeMessage) -> bytes:
        is_shared = isinstance(message, Endpoints | Credentials)
        return encode(message if is_shared else wrap_message(self._follower.job, message))

    def _collect_messages(self, session: Session, view: StateView) -> list[NodeMessage]:
        run, state = view.run, view.state
        position = run.context.position_by_index.get(session.index) if run else None
        is_in_next_sample = session.index in view.next_sample
        # Until a sample is announced, any site may be needed at a moment's notice.
        is_candidate = is_in_next_sample or not (run or view.next_sample)
        settings = state.current_settings
        outlook = self._create_outlook(view)
        is_active = position is not None or (is_candidate and outlook.is_opening_near)
        if (is_candidate or is_active) != session.is_reporting:
            session.is_reporting = not session.is_reporting
            if session.is_reporting and session.report is not None:
                self._follower.send_event(SiteEvent(session.index, session.report), is_urgent=False)
        session.is_active = is_active  # A task has its own session, so a batch may read this one.
        is_active = is_active or bool(state.open_tasks)
        if (factor := self._get_interval_factor(session, view, outlook)) != session.interval_factor:
            session.watchdog.discount_ticks(2 * session.interval_factor)
            session.interval_factor = factor
        heartbeat_seconds = settings.heartbeat_seconds * (1 if is_active else IDLE_FACTOR)
        session.quiet_seconds = factor * settings.heartbeat_seconds - heartbeat_seconds
        conflict = self._follower.hints.process_conflicts.get(session.index, _NO_CONFLICT)
        status = Status(
            head_version=state.head_manifest.version,
            head_digest=state.head_digest,
            signed_base=state.signed_base,
            round_seconds=settings.round_seconds,
            heartbeat_seconds=heartbeat_seconds,
            quiet_seconds=factor * settings.heartbeat_seconds,
            run=run.state.digest if run and position is not None else None,
            ended_attempt=state.ended_attempt,
            recovery_nonce=state.recovery_nonce,
            upload_state=self._get_upload_state(view, position),
            exclusion=run.state.exclusions.get(position) if run and position is not None else None,
            slice_limit=run.get_slice_limit(position) if run else None,
            is_in_next_sample=is_in_next_sample,
            prefetch_delay_seconds=view.get_prefetch_delay(
                session.index, self._follower.hints.prefetch_seconds
            ),
            is_node_ready=self._is_ready,
            is_node_link_full=self._is_link_full or UNSET,
            open_task_ids=state.open_task_ids,
            task_delay_seconds=get_task_delay(view) if state.open_tasks else UNSET,
            prefetch_roster_digest=view.prefetch_roster_digest or UNSET,
            model_bytes=view.pacing.model_size,
            upload_bytes=view.pacing.upload_size,
            queue_seconds=state.last_upload.seconds if state.last_upload else None,
            process_ids=conflict.process_ids,
            is_duplicated=conflict.is_duplicated,
            head_receipt=self._receipts.create_receipt(state.head_manifest.version)
            if self._receipts
            else b"",
        )
        messages: list[NodeMessage] = []
        if session.documents_version is None:
            session.documents_version = status.head_version
        elif self._documents.message and self._documents.version > session.documents_version:
            session.documents_version = self._documents.version
            messages.append(self._documents.message)
        if status != session.status:
            messages.append(status)
        if self._endpoints is not session.endpoints and self._endpoints.endpoints:
            messages.append(self._endpoints)
        credentials = self._credentials.create_message("site", session.connection.identity.name)
        if credentials != session.credentials:
            session.credentials = credentials
            messages.append(credentials)
        session.cached_reply = (self._revision, self._encode_message(status))
        session.status, session.endpoints = status, self._endpoints
        if run and position is not None and session.step != run.get_site_step(position):
            session.step = run.get_site_step(position)
            session.has_reported = bool(run.reporters[position])
            requests = build_requests(
                run,
                position,
                self._follower.clock.get_time(),
                has_member_keys=session.member_keys_run == run.state.digest,
            )
            if any(isinstance(request, MemberKeys) for request in requests):
                session.member_keys_run = run.state.digest
            messages += requests
        self._update_read_batching(session)
        return messages

    def _get_upload_state(self, view: StateView, position: int | None) -> UploadState:
        run, hints = view.run, self._follower.hints
        if run is None or position is None:
            return UploadState.PENDING
        if run.committed[position]:
            is_plan_verified = not run.state.phase.precedes(Phase.UPLOAD)
            return UploadState.COMMITTED if is_plan_verified else UploadState.STORED
        is_cut_off = hints.run == run.state.digest and position in hints.cut_off
        return UploadState.CLOSED if is_cut_off or run.is_closed(position) else UploadState.PENDING

    async def push_changes_forever(self) -> NoReturn:
        follower, view, hints = self._follower, None, Hints()
        while True:
            self._update_endpoints()
            self._announce_link_load()
            self._announce_readiness(self._is_ready or follower.links.is_ready)
            if follower.view is view and follower.hints is hints:
                await follower.changed.wait()
                continue
            if view is not None and follower.view is not None and self._sessions:
                await self._documents.wait_for_version(follower.view.state.head_manifest.version)
            previous_view, previous_hints = view, hints
            previous_site_hints = (
                hints.run,
                hints.cut_off,
                hints.process_conflicts,
                hints.prefetch_seconds,
            )
            view, hints = follower.view, follower.hints
            site_hints = (hints.run, hints.cut_off, hints.process_conflicts, hints.prefetch_seconds)
            if view is None:
                continue
            is_common_state_new = view is not previous_view and (
                previous_view is None
                or _omit_checkpoints(view.state) != _omit_checkpoints(previous_view.state)
            )
            if is_common_state_new or site_hints != previous_site_hints:
                self._revision += 1
            if previous_view is not None and view.roster is not previous_view.roster:
                for session in self._iterate_sessions():
                    if find_site_index(view.roster, session.connection.identity) is None:
                        session.abort(Departure.STOPPED)
            cut_off = hints.cut_off - previous_hints.cut_off
            conflicts = hints.process_conflicts.items() ^ previous_hints.process_conflicts.items()
            for index in (
                *self._list_affected_sites(previous_view, view, cut_off),
                *sorted(index for index, _ in conflicts),
            ):
                for session in self._sessions.get(index, {}).values():
                    session.should_send.set()
            self._update_shared_inputs()

    async def push_documents_forever(self) -> NoReturn:
        """For those that were loaded too late to precede the new head's status."""
        while True:
            await self._documents.changed.wait()
            version = self._documents.version
            for session in self._iterate_sessions():
                if session.status is not None and session.status.head_version == version:
                    session.should_send.set()

    def _update_endpoints(self) -> None:
        """Sites learn of a change with their next status; those of a failing node, at once."""
        endpoints = self._follower.links.create_endpoints_message()
        if endpoints != self._endpoints:
            name, previous = self._follower.links.config.name, self._endpoints
            if endpoints.weights.get(name, 1.0) < previous.weights.get(name, 1.0):
                self._wake_senders()
            self._endpoints = endpoints
            self._revision += 1
            if endpoints.is_sender_degraded:
                loop = asyncio.get_running_loop()
                loop.call_later(_NOTICE_SECONDS, self._abort_sessions_if_degraded)
                self._wake_senders()

    def _announce_link_load(self) -> None:
        """Sites learn of a full link at once, and of its end with their next status."""
        if (is_full := self._follower.links.health.is_node_link_full) != self._is_link_full:
            self._is_link_full = is_full
            self._revision += 1
            if is_full:
                self._wake_senders()

    def _announce_readiness(self, is_ready: bool) -> None:
        """Sessions stay open, so that a slow election does not cost every site a handshake."""
        if is_ready != self._is_ready:
            self._is_ready = is_ready
            self._revision += 1
            self._wake_senders()

    def _list_affected_sites(
        self, previous: StateView | None, view: StateView, cut_off: Iterable[int]
    ) -> Iterable[int]:
        old_run, run = previous.run if previous else None, view.run
        sample = run.context.sample if run else []
        if (
            previous is None
            or (old_run is None) != (run is None)
            or previous.state.head != view.state.head
            or previous.state.open_task_ids != view.state.open_task_ids
        ):
            return [*sample, *self._sessions]
        announced = view.next_sample ^ previous.next_sample
        if old_run is None or run is None:
            return announced
        if old_run.step != run.step or old_run.state.slice_limits != run.state.slice_limits:
            return [*sample, *old_run.context.sample, *announced]
        has_changed = (run.committed != old_run.committed) | (run.reporters != old_run.reporters)
        positions = [*np.flatnonzero(has_changed).tolist(), *cut_off]
        return [sample[position] for position in positions if position < len(sample)]

    async def expire_sessions_forever(self) -> NoReturn:
        while True:
            view = self._follower.view
            await sleep_aligned(view.state.current_settings.heartbeat_seconds if view else 0.5)
            self._announce_readiness(self._follower.links.is_ready)
            self._update_shared_inputs()
            for session in self._iterate_sessions():
                factor = min(session.interval_factor, IDLE_FACTOR)
                try:
                    session.watchdog.tick(_MAX_MISSED_HEARTBEATS * factor)
                except UnavailableError:
                    session.abort()
            self._abort_sessions_if_degraded()
