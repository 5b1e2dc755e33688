"""Follows the attempts of one job, and triggers the faults that name that job."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Coroutine
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from secagg.concurrency import wait_for_event
from secagg.protocol.descriptor import RunContext
from secagg.protocol.membership import Policy, Roster
from secagg.protocol.operations import AttemptRecord
from secagg.protocol.settings import Settings
from secagg.simulation.attempt_plan import AttemptPlan
from secagg.simulation.fault_gates import PendingFaults, SiteGate
from secagg.simulation.fault_injector import FaultInjector
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import DisarmPhase, EndAttempt, Progress
from secagg.simulation.records.history import History
from secagg.simulation.records.usage_report import UsageReporter, get_peak_window_seconds
from secagg.simulation.site_fleet import SiteFleet
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import FaultPhase, Scenario

_DECODE_STEP_INDEX = 2
"""The leader's earlier steps unmask the trailer, before the vector's reveal."""


@dataclass
class Absences:
    """The sites that are away from all their jobs."""

    dropped_sites: dict[int, str]
    """For each site that has not reconnected: the job whose dropout it follows."""
    lost_regions: frozenset[str] = frozenset()
    region_lost_at: float = -math.inf


@dataclass(frozen=True)
class DirectorServices:
    """What the directors of all jobs share."""

    roster: Roster
    history: History
    fleet: SiteFleet
    injector: FaultInjector
    tasks: asyncio.TaskGroup
    absences: Absences
    record_event: Callable[[events.Event], None]
    record_usage: Callable[[], Coroutine[Any, Any, None]]


class JobDirector:
    """Tracks the progress of one job's attempts from the events of the site processes.

    Sites ask for a permit before a step at which a fault may be due. Holding those permits makes
    each fault occur at its prescribed progress, on a machine of any speed.
    """

    def __init__(
        self, shared: DirectorServices, scenario: Scenario, policy: Policy, settings: Settings
    ) -> None:
        self.name = scenario.selected_job
        self.policy = policy
        self.settings = settings
        self.population = Population(scenario)
        self.last_attempt = self.head_version = self.read_version = 0
        self.last_change_time = time.time()
        self._shared = shared
        self._scenario = scenario
        self._plans: dict[int, AttemptPlan] = {}
        self._opening_times: dict[int, float] = {}
        self._gates: dict[tuple[int, FaultPhase], SiteGate] = {}
        self._publish_faults: dict[int, PendingFaults] = {}
        self._published_attempts: set[int] = set()
        self._committed_sites: dict[bytes, set[int]] = defaultdict(set)
        self._upload_ends: dict[int, asyncio.Event] = defaultdict(asyncio.Event)

    @property
    def is_finished(self) -> bool:
        scenario = self._scenario
        return self.head_version >= scenario.versions or self.last_attempt >= scenario.attempt_limit

    def record_event(self, event: events.Event) -> None:
        self._shared.record_event(replace(event, job=self.name))

    def submit_progress(self, progress: Progress, permit: Callable[[], None]) -> None:
        self._gates[progress.attempt, progress.phase].submit_report(progress, permit)

    def handle_event(self, event: events.Event) -> None:
        """Take an event that a site process has sent."""
        if isinstance(event, events.RunStarted):
            self._plan_attempt(event)
            return
        self._shared.record_event(event)
        if isinstance(event, events.ManifestSeen):
            self.read_version = max(self.read_version, event.manifest.version)
            if event.manifest.evidence:
                self._observe_publication(event.manifest.evidence.attempt)
        elif isinstance(event, events.UploadCommitted):
            self._committed_sites[event.run].add(event.site)
        elif isinstance(event, events.PhaseStarted) and event.phase == "confirm":
            self._upload_ends[event.attempt].set()

    def end_attempt(self, record: AttemptRecord) -> None:
        if not self.last_attempt < record.attempt <= self._scenario.attempt_limit:
            return
        self.last_attempt, self.last_change_time = record.attempt, time.time()
        if record.version:
            self.head_version = record.version
            self._observe_publication(record.attempt)
        self._shared.fleet.broadcast_message(EndAttempt(record.attempt, self.name))
        self.record_event(events.AttemptEnded(record))

    def record_lost_regions(self) -> None:
        """Lost sites excuse an abort only if the leader drew them before it could notice."""
        absences = self._shared.absences
        if (attempt := self._get_open_attempt()) is None:
            return
        sites = self.population.select_sites(self._plans[attempt].sample, absences.lost_regions)
        notice_seconds = 2 * self.settings.liveness_timeout_seconds
        is_unnoticed = time.monotonic() < absences.region_lost_at + notice_seconds
        if self._record_lost_sites(attempt, sites) and is_unnoticed:
            self._record_feasibility(attempt)

    def record_absent_sites(self, sites: Collection[int]) -> None:
        """Count `sites` as vanished from the open attempt, although it drew no dropout for them."""
        if (attempt := self._get_open_attempt()) is None:
            return
        lost_sites = self._record_lost_sites(attempt, set(self._plans[attempt].sample) & set(sites))
        for (gate_attempt, _), gate in self._gates.items():
            for site in lost_sites if gate_attempt == attempt else ():
                gate.remove_site(site)
        if lost_sites:
            self._record_feasibility(attempt)

    async def hold_publish_step(self, attempt: int, step_index: int, step_count: int) -> None:
        if step_index == _DECODE_STEP_INDEX:
            self.record_event(events.PhaseStarted(attempt, "publish"))
        if step_index == step_count:
            self._observe_publication(attempt)
        faults = self._publish_faults.get(attempt, PendingFaults({}))
        while (progress := faults.next_progress) is not None:
            if step_index < math.floor(progress * step_count + 1e-9):
                break
            await self._inject_faults(attempt, faults.pop_next_indexes(), step_index / step_count)

    def _get_open_attempt(self) -> int | None:
        attempt = max(self._plans, default=0)
        is_open = attempt > self.last_attempt and attempt not in self._published_attempts
        return attempt if is_open else None

    def _plan_attempt(self, event: events.RunStarted) -> None:
        context = RunContext(event.descriptor, self.policy, self._shared.roster)
        attempt = context.descriptor.attempt
        if attempt in self._plans:
            return
        plan = AttemptPlan(context, self.population, self.settings, self._scenario.model.parameters)
        self._plans[attempt] = plan
        self._opening_times[attempt] = event.time
        self._shared.injector.newest_attempts[self.name] = attempt
        has_frozen_part = self._scenario.model.frozen_parameters > 0
        self.record_event(plan.create_event(has_frozen_part=has_frozen_part))
        self.record_lost_regions()
        dropped_sites = self._shared.absences.dropped_sites
        self.record_absent_sites(
            [
                site
                for site in plan.sample
                if dropped_sites.get(site, self.name) != self.name
                or not self.population.is_subscriber[site]
            ]
        )
        self._arm_faults(attempt)

    def _arm_faults(self, attempt: int) -> None:
        faults = {
            index: fault
            for index, fault in enumerate(self._scenario.faults)
            if (fault.job, fault.attempt) == (self.name, attempt)
        }
        for phase in {fault.phase for fault in faults.values()}:
            progress_by_index = {
                index: fault.progress for index, fault in faults.items() if fault.phase == phase
            }
            if phase == "peak":
                self._shared.tasks.create_task(
                    self._inject_at_peak(attempt, PendingFaults(progress_by_index))
                )
            elif phase == "publish":
                self._publish_faults[attempt] = PendingFaults(progress_by_index)
            else:
                progress = self._plans[attempt].create_progress(phase)
                self._gates[attempt, phase] = SiteGate(progress, PendingFaults(progress_by_index))
                self._shared.tasks.create_task(self._run_gate(attempt, phase))

    def _record_lost_sites(self, attempt: int, sites: set[int]) -> set[int]:
        """Return those of `sites` that `attempt` had not lost before."""
        plan = self._plans[attempt]
        new_sites = sites - plan.lost_sites
        plan.lost_sites |= new_sites
        for site in sorted(new_sites):
            self.record_event(events.SiteDropped(attempt, site))
        return new_sites

    def _record_feasibility(self, attempt: int) -> None:
        plan = self._plans[attempt]
        if not plan.is_feasible(self._committed_sites[plan.run]):
            self.record_event(events.AttemptPlanned(attempt, tuple(plan.sample), is_feasible=False))

    async def _inject_faults(self, attempt: int, indexes: list[int], progress: float) -> None:
        base_version = self._plans[attempt].base_version
        await self._shared.injector.inject_faults(indexes, progress, base_version)

    async def _run_gate(self, attempt: int, phase: FaultPhase) -> None:
        await self._gates[attempt, phase].inject_faults(
            lambda indexes, progress: self._inject_faults(attempt, indexes, progress)
        )
        self._shared.fleet.broadcast_message(DisarmPhase(attempt, phase, self.name))

    async def _inject_at_peak(self, attempt: int, faults: PendingFaults) -> None:
        """The progress is the rate of all jobs' uploads, divided by its peak in the last period.

        A fault whose progress is not reached is injected when this attempt's uploads end.
        """
        history, opened_at = self._shared.history, self._opening_times[attempt]
        window_seconds = get_peak_window_seconds(self.settings.round_seconds)
        peak_rate = UsageReporter(history).measure_peak_rate(
            "bytes_from_sites",
            self._opening_times.get(attempt - 1, opened_at),
            opened_at,
            window_seconds,
        )
        while (target := faults.next_progress) is not None:
            await wait_for_event(self._upload_ends[attempt], window_seconds / 5)
            rate = UsageReporter(history).measure_last_rate("bytes_from_sites", window_seconds)
            progress = rate / peak_rate if peak_rate else 0.0
            if progress >= target or self._upload_ends[attempt].is_set():
                await self._inject_faults(attempt, faults.pop_next_indexes(), progress)

    def _observe_publication(self, attempt: int) -> None:
        if attempt in self._published_attempts or attempt not in self._plans:
            return
        shared, version = self._shared, self._plans[attempt].base_version + 1
        self._published_attempts.add(attempt)
        shared.injector.record_blobs(self.name, attempt)
        self.record_event(events.PublicationObserved(attempt))
        shared.fleet.broadcast_message(EndAttempt(attempt, self.name))
        shared.tasks.create_task(shared.record_usage())
        shared.tasks.create_task(shared.injector.take_snapshots(self.name, version))
