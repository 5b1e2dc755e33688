"""The observer of a simulated site: it records history, waits at faults and applies dropouts."""

import asyncio
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, Protocol

from secagg.concurrency import get_monotonic_time, wait_until_cancelled
from secagg.protocol import messages
from secagg.protocol.manifest import Manifest, Statement
from secagg.protocol.sharing.reports import SumKind
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import list_positions, unpack_flags
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import Progress
from secagg.simulation.sites.site_sockets import SiteSockets
from secagg.simulation.workload.buggy_updates import BuggyUpdate
from secagg.simulation.workload.scenario import Bug, Dropout, DropoutPhase, FaultPhase, Link
from secagg.site.observer import RequestTiming, SiteObserver
from secagg.transport.client import CHUNK_BYTES

_PERMITS_PER_UPLOAD = 100
_PATH_PARAMETER = re.compile(r"(?<=/)([0-9]+|[0-9a-f]{16,})(?=/|$)")
_PHASE_BY_MESSAGE: dict[type, FaultPhase] = {
    messages.KeysRequest: "keys",
    messages.SharesRequest: "shares",
    messages.ReportRequest: "report",
    messages.UploadRequest: "upload",
    messages.ConfirmRequest: "confirm",
    messages.RevealRequest: "reveal",
    messages.KeysAnswer: "keys",
    messages.SharesAnswer: "shares",
    messages.ReportAnswer: "report",
    messages.Confirmation: "confirm",
    messages.RevealAnswer: "reveal",
}
_DROPOUT_BY_PHASE: dict[FaultPhase | None, DropoutPhase] = {
    "keys": "before_keys",
    "shares": "before_shares",
    "report": "before_report",
}


def _is_size_sum(message: Any) -> bool:
    return getattr(message, "statement", message).kind is SumKind.SIZE


def _get_phase(message: messages.Message) -> FaultPhase | None:
    if getattr(message, "opens_vector", False):
        return "vector_reveal"
    if isinstance(message, messages.SumConfirmRequest | messages.SumConfirmation):
        return "size_confirm" if _is_size_sum(message) else "bound_confirm"
    if isinstance(message, messages.SumRevealRequest | messages.SumAnswer):
        return "size_reveal" if _is_size_sum(message) else "bound_reveal"
    return _PHASE_BY_MESSAGE.get(type(message))


@dataclass
class RunPlan:
    """What the scenario prescribes for one run. All sites of a process share it."""

    run: bytes
    attempt: int
    base_version: int
    sample: list[int]
    bugs: dict[int, Bug]
    committee: frozenset[int]
    pending_dropouts: dict[int, Dropout]
    armed_phases: set[FaultPhase]
    started_phases: set[FaultPhase] = field(default_factory=set)


class Host(Protocol):
    """One job in a site process."""

    job: str
    ended_attempt: int

    def get_plan(self, descriptor: bytes) -> RunPlan: ...
    def record_event(self, event: events.Event | Progress) -> None: ...
    def count_traffic(self, downloaded_bytes: int, uploaded_bytes: int) -> None: ...
    def record_manifest(self, manifest: Manifest, manifest_digest: bytes) -> None: ...
    def share_roster(self, path: Path, digest: bytes) -> None: ...
    async def request_permit(self, progress: Progress) -> None: ...


class AgentState:
    """What the jobs of one agent share. A site that returns gets a new agent and a new state."""

    def __init__(self, site: int, link: Link | None) -> None:
        self.site = site
        self.sockets = SiteSockets(link)
        self.connected = asyncio.Event()
        self.dropped: asyncio.Future[tuple[str, int, Dropout] | None] = asyncio.Future()
        """The job, its attempt and the dropout, or None if the site was lost with its region."""
        self._sampling_jobs: set[str] = set()

    def record_sampling(self, job: str, *, is_sampled: bool) -> None:
        if is_sampled:
            self._sampling_jobs.add(job)
        else:
            self._sampling_jobs.discard(job)
        self.sockets.is_urgent = bool(self._sampling_jobs)

    def lose_region(self) -> None:
        if not self.dropped.done():
            self.sockets.drop_connections(is_silent=True)
            self.dropped.set_result(None)


class SiteProbe(SiteObserver):
    """Records the events of one job at one simulated site, and makes the site drop out on schedule.

    The production agent calls it as its observer. A dropout in that job ends the whole agent.
    """

    def __init__(self, host: Host, agent: AgentState) -> None:
        self._host = host
        self._agent = agent
        self._site = agent.site
        self._plan: RunPlan | None = None
        self._statement: Statement | None = None
        self._upload_state = messages.UploadState.PENDING
        self._upload_size = self._upload_offset = 0
        self._permitted_range = range(0)
        self._is_buggy = False
        self._recorded_steps: set[tuple[type, events.Step]] = set()
        self._bytes_left_by_direction: dict[str, int] = {}
        self._last_report = messages.Report()
        self._charged_attempt: int | None = None
        self._downloaded_bytes = self._uploaded_bytes = 0

    def on_connected(self, node_name: str) -> None:
        self._agent.connected.set()

    def on_received(self, message: messages.NodeMessage) -> None:
        if self._agent.dropped.done():
            return
        if isinstance(message, messages.KeysRequest):
            self._enter_run(self._host.get_plan(message.descriptor))
        elif isinstance(message, messages.Status):
            self._observe_status(message)
        plan, phase = self._plan, _get_phase(message)
        if not (plan and phase and getattr(message, "run", plan.run) == plan.run):
            return
        self.record_step(events.StepStarted, phase)
        if phase not in plan.started_phases:
            plan.started_phases.add(phase)
            self._host.record_event(events.PhaseStarted(plan.attempt, phase))
            if isinstance(message, messages.ConfirmRequest | messages.RevealRequest):
                flags = unpack_flags(message.statement.survivors, len(plan.sample))
                survivors = frozenset(plan.sample[item] for item in list_positions(flags))
                self._host.record_event(
                    events.SurvivorsProposed(plan.run, plan.base_version, survivors)
                )
        if isinstance(message, messages.RevealRequest):
            self._statement = message.statement
            self._drop_out_at("before_reveal")

    async def before_send(self, message: messages.SiteMessage) -> None:
        phase = _get_phase(message) if self._is_current(message.run) else None
        if phase in _DROPOUT_BY_PHASE:
            self._drop_out_at(_DROPOUT_BY_PHASE[phase])
        await self._block_if_dropped()
        if phase and (progress := self._create_progress(phase, size=1, done=0, requested=1)):
            await self._host.request_permit(progress)

    def on_sent(self, message: messages.SiteMessage) -> None:
        if isinstance(message, messages.Report):
            self._observe_report(message)
        if not self._is_current(message.run):
            return
        if phase := _get_phase(message):
            self._report_progress(phase, size=1, done=1)
            self.record_step(events.StepFinished, phase)
        if isinstance(message, messages.Withdrawal):
            self._report_progress("upload", size=self._upload_offset, done=self._upload_offset)
        if isinstance(message, messages.RevealAnswer) and (statement := self._statement):
            self._host.record_event(
                events.SharesRevealed(
                    message.run,
                    self._site,
                    statement.participants,
                    statement.survivors,
                    message.opens_vector,
                )
            )

    async def before_upload_chunk(self, run: bytes, offset: int, size: int) -> None:
        if not self._is_current(run):
            return
        self._drop_out_at("before_upload")
        if offset >= size // 2 or offset >= max(1, size - CHUNK_BYTES):  # At most the last chunk.
            self._drop_out_at("mid_upload")
        await self._block_if_dropped()
        if not self._upload_size:
            self._host.record_event(events.UploadStarted(run, self._site, self._is_buggy))
        if offset + CHUNK_BYTES >= size:
            self._host.record_event(events.UploadEnding(run, self._site))
        self._upload_size, self._upload_offset = size, offset
        if offset not in self._permitted_range:
            stop = min(offset + max(CHUNK_BYTES, size // _PERMITS_PER_UPLOAD), size)
            self._permitted_range = range(offset, stop)
            if progress := self._create_progress("upload", size=size, done=offset, requested=stop):
                await self._host.request_permit(progress)

    def on_upload_received(self, run: bytes, upload_digest: bytes, node_name: str) -> None:
        self._host.record_event(events.UploadReceived(run, self._site, upload_digest))
        if self._is_current(run):
            self._upload_offset = self._upload_size
            self._report_progress("upload", size=self._upload_size, done=self._upload_size)

    def on_transferred(self, *, downloaded_bytes: int = 0, uploaded_bytes: int = 0) -> None:
        self._downloaded_bytes += downloaded_bytes
        self._uploaded_bytes += uploaded_bytes
        self._host.count_traffic(downloaded_bytes, uploaded_bytes)

    def on_request_ended(self, timing: RequestTiming) -> None:
        now = get_monotonic_time()
        self._host.record_event(
            events.RequestEnded(
                self._site,
                timing.node_name,
                f"{timing.method} {_PATH_PARAMETER.sub('*', timing.path)}",
                now - timing.started_at,
                None if timing.answered_at is None else now - timing.answered_at,
                timing.is_complete,
            )
        )

    def record_step(
        self, event_type: type[events.StepStarted | events.StepFinished], step: events.Step
    ) -> None:
        """Record the event once in the current run."""
        if self._plan and (event_type, step) not in self._recorded_steps:
            self._recorded_steps.add((event_type, step))
            self._host.record_event(event_type(self._plan.attempt, self._site, step))

    def on_roster_stored(self, path: Path, digest: bytes) -> None:
        self._host.share_roster(path, digest)

    def on_version_verified(self, manifest: Manifest, manifest_digest: bytes) -> None:
        self._host.record_event(events.VersionRead(self._site, manifest.version, manifest_digest))
        self._host.record_manifest(manifest, manifest_digest)

    def apply_bug(self, update: Update) -> Update:
        """Return what the site's trainer returns in the current run instead of `update`."""
        plan = self._plan
        bug = plan.bugs.get(self._site) if plan else None
        self._is_buggy = bug is not None
        if plan is None or bug is None:
            return update
        self._host.record_event(events.BuggyUpdateProduced(plan.attempt, self._site))
        return BuggyUpdate(update, bug)

    def flush_transfers(self) -> None:
        """Charge the counted bytes to their attempt. Later bytes count towards the next one."""
        if self._charged_attempt is not None:
            counts = (self._downloaded_bytes, self._uploaded_bytes)
            self._host.record_event(
                events.BytesTransferred(self._charged_attempt, self._site, *counts)
            )
            self._charged_attempt, self._downloaded_bytes, self._uploaded_bytes = None, 0, 0

    def _is_current(self, run: bytes | None) -> bool:
        return self._plan is not None and self._plan.run == run

    def _enter_run(self, plan: RunPlan) -> None:
        if self._charged_attempt != plan.attempt:
            self.flush_transfers()
        self._charged_attempt = plan.attempt
        if plan is not self._plan:
            self._plan, self._statement = plan, None
            self._recorded_steps.clear()
            self._bytes_left_by_direction.clear()
            self._upload_state = messages.UploadState.PENDING
            self._upload_size = self._upload_offset = 0
            self._permitted_range = range(0)
            self._observe_report(self._last_report)  # The leader may exclude the site at once.

    def _observe_report(self, report: messages.Report) -> None:
        if report.frozen_digest and not self._last_report.frozen_digest:
            self._host.record_event(events.FrozenPartReported(self._site))
        plan, self._last_report = self._plan, report
        if not plan or self._upload_state is not messages.UploadState.PENDING:
            return
        if report.target_version == plan.base_version:
            self._record_transfer(plan.attempt, "download", report.download_bytes_left)
        if report.run == plan.run and report.upload_bytes_left:
            self._record_transfer(plan.attempt, "upload", report.upload_bytes_left)

    def _record_transfer(
        self, attempt: int, direction: Literal["download", "upload"], bytes_left: int
    ) -> None:
        if bytes_left != self._bytes_left_by_direction.get(direction, 0):
            self._bytes_left_by_direction[direction] = bytes_left
            self._host.record_event(
                events.TransferMeasured(attempt, self._site, direction, bytes_left)
            )

    def _observe_status(self, status: messages.Status) -> None:
        plan = self._plan
        self._agent.record_sampling(self._host.job, is_sampled=status.run is not None)
        if plan and status.head_version > plan.base_version:
            self.flush_transfers()
        if self._charged_attempt is None and status.run is None and not status.is_in_next_sample:
            self._downloaded_bytes = self._uploaded_bytes = 0
        upload_state = status.upload_state
        if upload_state is messages.UploadState.STORED:  # It must be counted all the same.
            upload_state = messages.UploadState.COMMITTED
        if not plan or status.run != plan.run or upload_state == self._upload_state:
            return
        self._upload_state = upload_state
        if upload_state is messages.UploadState.CLOSED:
            self._report_progress("upload", size=self._upload_offset, done=self._upload_offset)
        elif upload_state is messages.UploadState.COMMITTED:
            self._host.record_event(events.UploadCommitted(plan.run, self._site))
            self._report_progress("upload", size=self._upload_size, done=self._upload_size)
            self._drop_out_at("after_upload")
            if self._site not in plan.committee:  # It gets no further request.
                self._drop_out_at("before_reveal")

    def _create_progress(
        self, phase: FaultPhase, *, size: int, done: int, requested: int = 0
    ) -> Progress | None:
        if self._plan is None or phase not in self._plan.armed_phases:
            return None
        return Progress(self._plan.attempt, phase, self._site, size, done, requested)

    def _report_progress(self, phase: FaultPhase, *, size: int, done: int) -> None:
        if progress := self._create_progress(phase, size=size, done=done):
            self._host.record_event(progress)

    def _drop_out_at(self, phase: DropoutPhase) -> None:
        plan = self._plan
        is_running = not self._agent.dropped.done()
        dropout = plan.pending_dropouts.get(self._site) if plan and is_running else None
        if plan and dropout and dropout.phase == phase and plan.attempt > self._host.ended_attempt:
            del plan.pending_dropouts[self._site]
            self._agent.sockets.drop_connections(is_silent=dropout.mode == "silent")
            self._host.record_event(events.SiteDropped(plan.attempt, self._site))
            self._agent.dropped.set_result((self._host.job, plan.attempt, dropout))

    async def _block_if_dropped(self) -> None:
        if self._agent.dropped.done():
            await wait_until_cancelled()  # The host cancels the agent.
