"""Follows a running federation: records its history, triggers faults and decides when to stop."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import msgspec

from secagg.administration.provisioning.federation import Federation
from secagg.administration.queries.client import ClusterClient
from secagg.configuration import Genesis
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.descriptor import RunContext
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_roster
from secagg.protocol.operations import AttemptRecord, ChangeSettings
from secagg.protocol.wire import compute_digest, decode
from secagg.simulation.attempt_plan import AttemptPlan
from secagg.simulation.fault_gates import PendingFaults, SiteGate
from secagg.simulation.fault_injector import FaultInjector
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import (
    Channel,
    DisarmPhase,
    EndAttempt,
    Message,
    Permit,
    Progress,
    SetLostRegions,
)
from secagg.simulation.records.history import History
from secagg.simulation.site_fleet import SiteFleet
from secagg.simulation.usage_monitor import UsageMonitor
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import FaultPhase, Scenario

_POLL_SECONDS = 0.2
_SAMPLE_INTERVAL_FRACTION, _MAX_SAMPLE_INTERVAL_SECONDS = 0.02, 1.0
"""Of the attempt's age. A usage sample scans the machine, and a status costs the leader CPU."""
_MAX_POLLED_SITES_PER_SECOND = 3000
"""A status request makes the leader classify every sampled site."""
_DECODE_STEP_INDEX = 2
"""The leader's earlier steps unmask the trailer, before the vector's reveal."""
_START_TIMEOUT_SECONDS = 120.0
_RECOVERY_TIMEOUT_SECONDS = 60.0
_OUTAGE_OBSERVATION_SECONDS = 5.0
"""How long a cluster that has lost its majority for good is watched for a publication."""

Script = Callable[[LocalCluster, History], Coroutine[Any, Any, None]]
"""Injects faults that a scenario cannot express. It starts with the federation paused and all
sites connected, resumes training itself, and leaves a majority running."""


class _FinishedError(Exception):
    """Cancels the background tasks at the end of a run."""


class Director:
    def __init__(
        self,
        scenario: Scenario,
        federation: Federation,
        cluster: LocalCluster,
        groups: ProcessGroups,
        history: History,
        observe_event: Callable[[events.Event], None],
    ) -> None:
        self._scenario, self._federation, self._cluster = scenario, federation, cluster
        self._history, self._observe_event = history, observe_event
        self._population = Population(scenario)
        node = federation.node_directories[0]
        self._genesis = decode(node.genesis_path.read_bytes(), Genesis)
        self._roster = verify_roster(node.config.authority_key, self._genesis.signed_roster)
        self._tasks = asyncio.TaskGroup()
        self._client = ClusterClient(federation.path, timeout_seconds=2.0)
        self._fleet = SiteFleet(groups, cluster, self._handle_message)
        self._usage_monitor = UsageMonitor(cluster, self._fleet)
        self._injector = FaultInjector(
            scenario,
            cluster,
            self._tasks,
            self._record_event,
            self._find_leader,
            self._set_lost_regions,
        )
        self._lost_regions: frozenset[str] = frozenset()
        self._region_lost_at = -math.inf
        self._plans: dict[int, AttemptPlan] = {}
        self._gates: dict[tuple[int, FaultPhase], SiteGate] = {}
        self._publish_faults: dict[int, PendingFaults] = {}
        self._published_attempts: set[int] = set()
        self._leader = node.config.name
        self._last_attempt = self._head_version = 0
        self._last_change_time = time.time()

    async def run_scenario(
        self,
        gate_path: Path,
        *,
        shares_signatures: bool,
        idle_seconds: float,
        script: Script | None = None,
    ) -> None:
        """Every expected failure is recorded in the history instead of being raised."""
        manifest = self._genesis.manifest
        self._record_event(
            events.ManifestSeen(compute_digest(manifest), decode(manifest, Manifest))
        )
        gate_server = await asyncio.start_unix_server(self._accept_publish_step, gate_path)
        try:
            async with self._client, self._tasks:
                await self._start_federation(shares_signatures)
                control = (
                    script(self._cluster, self._history) if script else self._resume_training()
                )
                control_task = self._tasks.create_task(control)
                await self._follow_attempts()
                await asyncio.wait([control_task])
                await self._finish_run(idle_seconds)
                raise _FinishedError
        except* _FinishedError:
            pass
        except* SecaggError as errors:
            for error in errors.exceptions:
                self._record_event(events.RunFailed(str(error)))
        finally:
            gate_server.close()
            self._fleet.close_channels()
        for index in sorted(self._injector.pending_indexes):
            self._record_event(events.RunFailed(f"faults[{index}] was never injected"))

    async def _start_federation(self, shares_signatures: bool) -> None:
        """The federation starts paused, so that attempt 1 excludes the first TLS handshakes."""
        self._cluster.start_all_nodes()
        self._tasks.create_task(self._sample_usage())
        timeout_seconds = _START_TIMEOUT_SECONDS + self._scenario.federation.sites / 20
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._wait_for_cluster(0)
                await self._fleet.start_sites(
                    self._scenario,
                    self._federation,
                    self._tasks,
                    shares_signatures=shares_signatures,
                )
                await self._wait_for_cluster(self._population.count_stable_sites())
                await self._injector.take_snapshots(0)
        except TimeoutError:
            raise SecaggError(
                f"the replicas and sites did not all connect within {timeout_seconds:.0f} s"
            ) from None
        self._record_event(events.SitesReady())
        self._last_change_time = time.time()

    async def _resume_training(self) -> None:
        settings = msgspec.structs.replace(self._federation.settings, paused=False)
        async with ClusterClient(self._federation.path) as client:
            await client.send_command(ChangeSettings(settings))

    async def _wait_for_cluster(self, site_count: int) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                status = await self._client.get_status()
                node_count = sum(node.is_connected for node in status.nodes)
                if (
                    node_count >= len(self._cluster.nodes)
                    and status.connected_site_count >= site_count
                ):
                    return
            await asyncio.sleep(_POLL_SECONDS)

    async def _follow_attempts(self) -> None:
        scenario, round_seconds = self._scenario, self._federation.settings.round_seconds
        longest_fault = max((fault.duration_seconds or 0 for fault in scenario.faults), default=0)
        stall_seconds = 2 * round_seconds + longest_fault + _RECOVERY_TIMEOUT_SECONDS
        sample_size = self._federation.policy.sample_size
        min_poll_seconds = sample_size / _MAX_POLLED_SITES_PER_SECOND
        reason = None
        while (
            self._head_version < scenario.versions and self._last_attempt < scenario.attempt_limit
        ):
            if self._injector.is_majority_lost_permanently:
                await asyncio.sleep(_OUTAGE_OBSERVATION_SECONDS)
                self._record_event(
                    events.RunFailed("a majority of the replicas is down permanently")
                )
                return
            if time.time() - self._last_change_time > stall_seconds:
                message = f"no attempt ended for {stall_seconds:.0f} s; last status: {reason}"
                self._record_event(events.RunFailed(message))
                return
            await asyncio.sleep(max(min_poll_seconds, self._get_sample_interval()))
            try:
                reason = await self._poll_status()
            except UnavailableError as error:
                reason = str(error)

    async def _poll_status(self) -> str | None:
        status = await self._client.get_status()
        self._leader = status.leader
        if status.last_attempt and status.last_attempt.attempt > self._last_attempt:
            records = [status.last_attempt]
            if status.last_attempt.attempt > self._last_attempt + 1:
                records = await self._client.list_attempts(self._last_attempt + 1)
            for record in records:
                self._end_attempt(record)
        return status.waiting_reason or repr(status.attempt)

    async def _finish_run(self, idle_seconds: float) -> None:
        """Wait until a site has read the head, stop the sites and list the version chain."""
        deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
        while max([0, *self._history.get_manifests()]) < self._head_version:
            if time.monotonic() > deadline:
                self._record_event(events.RunFailed(f"no site read version {self._head_version}"))
                break
            await asyncio.sleep(_POLL_SECONDS)
        if idle_seconds:
            await asyncio.sleep(idle_seconds / 2)  # Dropped sites reconnect, and nodes prune.
            start_time = time.time()
            await asyncio.sleep(idle_seconds / 2)
            self._record_event(events.IdlePeriodEnded(start_time))
        await self._record_usage()
        await self._fleet.stop_sites()
        if not self._injector.has_majority:
            return
        self._client.timeout_seconds = _RECOVERY_TIMEOUT_SECONDS
        try:
            await self._client.get_status()
            chain = await self._client.list_manifests()
        except (UnavailableError, ProtocolError) as error:
            self._record_event(events.RunFailed(f"cannot list the version chain: {error}"))
            return
        self._record_event(events.ChainListed(tuple(item.digest for item in chain)))
        for item in chain:
            self._record_event(events.ManifestSeen(item.digest, item.manifest))

    async def _find_leader(self) -> str:
        """Wait for an election if an earlier fault caused one. Without a majority none can end."""
        deadline = time.monotonic() + self._federation.settings.round_seconds
        while self._injector.has_majority and time.monotonic() < deadline:
            with contextlib.suppress(UnavailableError):
                self._leader = (await self._client.get_status()).leader
                if not self._injector.is_unavailable(self._leader):
                    break
            await asyncio.sleep(0.05)
        return self._leader

    async def _sample_usage(self) -> None:
        while True:
            await self._record_usage()
            if names := self._cluster.list_exited_nodes():
                raise SecaggError(f"replicas={names} exited although no fault stopped them")
            await asyncio.sleep(self._get_sample_interval())

    def _get_sample_interval(self) -> float:
        seconds = _SAMPLE_INTERVAL_FRACTION * (time.time() - self._last_change_time)
        return min(max(seconds, _POLL_SECONDS), _MAX_SAMPLE_INTERVAL_SECONDS)

    async def _record_usage(self) -> None:
        self._record_event(await self._usage_monitor.take_sample())

    def _record_event(self, event: events.Event) -> None:
        self._history.append_event(event)
        self._observe_event(event)

    def _handle_message(self, channel: Channel, message: Message) -> None:
        if isinstance(message, Progress):
            self._gates[message.attempt, message.phase].submit_report(
                message, lambda: channel.send_message(Permit(message.request_id))
            )
        elif isinstance(message, events.RunStarted):
            self._plan_attempt(message)
        elif isinstance(message, events.Event):
            self._record_event(message)
            if isinstance(message, events.ManifestSeen) and message.manifest.evidence:
                self._observe_publication(message.manifest.evidence.attempt)

    def _plan_attempt(self, event: events.RunStarted) -> None:
        context = RunContext(event.descriptor, self._federation.policy, self._roster)
        attempt = context.descriptor.attempt
        if attempt in self._plans:
            return
        parameter_count = self._scenario.model.parameters
        plan = AttemptPlan(context, self._population, self._federation.settings, parameter_count)
        self._record_event(
            events.AttemptPlanned(attempt, tuple(context.sample), plan.is_feasible())
        )
        self._plans[attempt] = plan
        self._record_lost_sites(attempt)
        for phase in {fault.phase for fault in self._scenario.faults if fault.attempt == attempt}:
            faults = PendingFaults(
                {
                    index: fault.progress
                    for index, fault in enumerate(self._scenario.faults)
                    if (fault.attempt, fault.phase) == (attempt, phase)
                }
            )
            if phase == "publish":
                self._publish_faults[attempt] = faults
            else:
                gate = SiteGate(plan.create_progress(phase), faults)
                self._gates[attempt, phase] = gate
                self._tasks.create_task(self._run_gate(attempt, phase, gate))

    def _set_lost_regions(self, names: frozenset[str]) -> None:
        if names == self._lost_regions:
            return
        self._fleet.broadcast_message(SetLostRegions(names))
        if names - self._lost_regions:
            self._region_lost_at = time.monotonic()
        self._lost_regions = names
        if (attempt := max(self._plans, default=0)) not in self._published_attempts:
            self._record_lost_sites(attempt)

    def _record_lost_sites(self, attempt: int) -> None:
        """Lost sites excuse an abort only if the leader drew them before it could notice."""
        plan = self._plans[attempt]
        sites = self._population.select_sites(plan.sample, self._lost_regions) - plan.lost_sites
        plan.lost_sites |= sites
        for site in sorted(sites):
            self._record_event(events.SiteDropped(attempt, site))
        notice_seconds = 2 * self._federation.settings.liveness_timeout_seconds
        if sites and time.monotonic() < self._region_lost_at + notice_seconds:
            uploads = self._history.list_events(events.UploadCommitted)
            is_feasible = plan.is_feasible({item.site for item in uploads if item.run == plan.run})
            self._record_event(events.AttemptPlanned(attempt, tuple(plan.sample), is_feasible))

    async def _run_gate(self, attempt: int, phase: FaultPhase, gate: SiteGate) -> None:
        async def inject(indexes: list[int], progress: float) -> None:
            await self._injector.inject_faults(indexes, progress, self._plans[attempt].base_version)

        await gate.inject_faults(inject)
        self._fleet.broadcast_message(DisarmPhase(attempt, phase))

    def _accept_publish_step(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._tasks.create_task(self._hold_publish_step(reader, writer))

    async def _hold_publish_step(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            if not (line := await reader.readline()):
                return
            attempt, step_index, step_count = map(int, line.split())
            if step_index == _DECODE_STEP_INDEX:
                self._record_event(events.PhaseStarted(attempt, "publish"))
            if step_index == step_count:
                self._observe_publication(attempt)
            faults = self._publish_faults.get(attempt, PendingFaults({}))
            while (progress := faults.next_progress) is not None:
                if step_index < math.floor(progress * step_count + 1e-9):
                    break
                await self._injector.inject_faults(
                    faults.pop_next_indexes(),
                    step_index / step_count,
                    self._plans[attempt].base_version,
                )

    def _observe_publication(self, attempt: int) -> None:
        if attempt in self._published_attempts or attempt not in self._plans:
            return
        self._published_attempts.add(attempt)
        self._injector.record_blobs(attempt)
        self._record_event(events.PublicationObserved(attempt))
        self._fleet.broadcast_message(EndAttempt(attempt))
        self._tasks.create_task(self._record_usage())
        self._tasks.create_task(
            self._injector.take_snapshots(self._plans[attempt].base_version + 1)
        )

    def _end_attempt(self, record: AttemptRecord) -> None:
        if not self._last_attempt < record.attempt <= self._scenario.attempt_limit:
            return
        self._last_attempt, self._last_change_time = record.attempt, time.time()
        if record.version:
            self._head_version = record.version
            self._observe_publication(record.attempt)
        self._fleet.broadcast_message(EndAttempt(record.attempt))
        self._record_event(events.AttemptEnded(record))
