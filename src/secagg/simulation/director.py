"""Follows a running federation: records its history, triggers faults and decides when to stop."""

import asyncio
import contextlib
import random
import time
from collections import deque
from collections.abc import Callable, Coroutine, Mapping
from pathlib import Path
from typing import Any

import msgspec

from secagg.administration.provisioning.federation import Federation
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import request_first
from secagg.configuration import Genesis
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import Policy, verify_roster
from secagg.protocol.operations import ChangeSettings
from secagg.protocol.settings import Settings
from secagg.protocol.wire import compute_digest, decode
from secagg.simulation.fault_injector import FaultInjector
from secagg.simulation.job_director import Absences, DirectorServices, JobDirector
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.provisioning import provision_job
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import (
    Channel,
    Message,
    Permit,
    Progress,
    SetLostRegions,
)
from secagg.simulation.records.history import History
from secagg.simulation.site_fleet import SiteFleet
from secagg.simulation.usage_monitor import UsageMonitor
from secagg.simulation.workload.scenario import Scenario

_POLL_SECONDS = 0.2
_SAMPLE_INTERVAL_FRACTION, _MAX_SAMPLE_INTERVAL_SECONDS = 0.02, 1.0
"""Of the attempt's age. A usage sample scans the machine, and a status costs the leader CPU."""
_MAX_POLLED_SITES_PER_SECOND = 3000
"""A status request makes the leader classify every sampled site."""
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
    """Runs one scenario on a local cluster, and records everything that the checker needs.

    `run_scenario` starts the nodes and the sites, and passes each job's events to its `JobDirector`
    until every job has finished.
    """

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
        node = federation.node_directories[0]
        genesis = decode(node.genesis_path.read_bytes(), Genesis)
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
            self._wait_for_vote,
            self._set_lost_regions,
        )
        self._absences = Absences({})
        self._services = DirectorServices(
            verify_roster(node.config.authority_key, genesis.signed_roster),
            history,
            self._fleet,
            self._injector,
            self._tasks,
            self._absences,
            self._record_event,
            self._record_usage,
        )
        self._leader = node.config.name
        self._jobs: dict[str, JobDirector] = {}
        self._job_clients = {DEFAULT_JOB: self._client}
        self._add_job(scenario, federation.policy, federation.settings, genesis.manifest)

    @property
    def jobs(self) -> Mapping[str, JobDirector]:
        """The jobs that exist, which are fewer than the scenario's if the start failed."""
        return self._jobs

    async def run_scenario(
        self,
        gate_path: Path,
        *,
        shares_signatures: bool,
        idle_seconds: float,
        script: Script | None = None,
    ) -> None:
        """Every expected failure is recorded in the history instead of being raised."""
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
        """Every job starts paused, so that attempt 1 excludes the first TLS handshakes."""
        self._cluster.start_all_nodes()
        self._tasks.create_task(self._sample_usage())
        self._tasks.create_task(self._sample_activities())
        timeout_seconds = _START_TIMEOUT_SECONDS + self._scenario.federation.sites / 20
        try:
            async with asyncio.timeout(timeout_seconds):
                await self._wait_for_cluster(DEFAULT_JOB, 0)
                await self._create_further_jobs()
                await self._fleet.start_sites(
                    self._scenario,
                    {job.name: job.policy.parameters for job in self._jobs.values()},
                    self._tasks,
                    shares_signatures=shares_signatures,
                )
                for job in self._jobs.values():
                    await self._wait_for_cluster(job.name, job.population.count_stable_sites())
                    await self._injector.take_snapshots(job.name, 0)
        except TimeoutError:
            raise SecaggError(
                f"the replicas and sites did not all connect within {timeout_seconds:.0f} s"
            ) from None
        self._record_event(events.SitesReady())
        for job in self._jobs.values():
            job.last_change_time = time.time()

    async def _create_further_jobs(self) -> None:
        federation = self._federation
        async with ClusterClient(federation.path, timeout_seconds=_START_TIMEOUT_SECONDS) as client:
            for scenario in self._scenario.list_job_scenarios()[1:]:
                policy = await provision_job(client, federation, scenario)
                job_client = client.select_job(scenario.selected_job)
                settings = (await job_client.get_status()).settings
                self._add_job(scenario, policy, settings, (await job_client.get_head()).data)

    def _add_job(
        self, scenario: Scenario, policy: Policy, settings: Settings, genesis_manifest: bytes
    ) -> None:
        job = JobDirector(self._services, scenario, policy, settings)
        self._jobs[job.name] = job
        manifest = decode(genesis_manifest, Manifest)
        job.record_event(events.ManifestSeen(compute_digest(genesis_manifest), manifest))

    async def _resume_training(self) -> None:
        async with ClusterClient(self._federation.path) as client:
            for job in self._jobs.values():
                settings = msgspec.structs.replace(job.settings, paused=False)
                await client.select_job(job.name).send_command(ChangeSettings(settings))

    async def _wait_for_cluster(self, job: str, site_count: int) -> None:
        while True:
            with contextlib.suppress(UnavailableError):
                status = await self._get_client(job).get_status()
                node_count = sum(node.is_connected for node in status.nodes)
                if (
                    node_count >= len(self._cluster.nodes)
                    and status.connected_site_count >= site_count
                ):
                    return
            await asyncio.sleep(_POLL_SECONDS)

    async def _follow_attempts(self) -> None:
        """Poll one job at a time, so that the leader's CPU time does not grow with their count."""
        faults = self._scenario.faults
        longest_fault = max((fault.duration_seconds or 0 for fault in faults), default=0)
        round_seconds = max(job.settings.round_seconds for job in self._jobs.values())
        stall_seconds = 2 * round_seconds + longest_fault + _RECOVERY_TIMEOUT_SECONDS
        reasons: dict[str, str | None] = {}
        pending_jobs = deque(self._jobs.values())
        while pending_jobs:
            job = pending_jobs.popleft()
            if self._injector.is_majority_lost_permanently:
                await asyncio.sleep(_OUTAGE_OBSERVATION_SECONDS)
                self._record_event(
                    events.RunFailed("a majority of the replicas is down permanently")
                )
                return
            if time.time() - job.last_change_time > stall_seconds:
                self._record_event(
                    events.RunFailed(
                        f"no attempt{format_job_suffix(job.name)} ended for {stall_seconds:.0f} s; "
                        f"last status: {reasons.get(job.name)}"
                    )
                )
                return
            min_poll_seconds = job.policy.sample_size / _MAX_POLLED_SITES_PER_SECOND
            await asyncio.sleep(max(min_poll_seconds, self._get_sample_interval()))
            try:
                reasons[job.name] = await self._poll_status(job)
            except UnavailableError as error:
                reasons[job.name] = str(error)
            if not job.is_finished:
                pending_jobs.append(job)

    def _get_client(self, job: str) -> ClusterClient:
        """Each client remembers the replica that answered last, so it is kept."""
        if job not in self._job_clients:
            self._job_clients[job] = self._client.select_job(job)
        return self._job_clients[job]

    async def _poll_status(self, job: JobDirector) -> str | None:
        client = self._get_client(job.name)
        status = await client.get_status()
        self._leader = status.leader
        if status.last_attempt and status.last_attempt.attempt > job.last_attempt:
            records = [status.last_attempt]
            if status.last_attempt.attempt > job.last_attempt + 1:
                records = await client.list_attempts(job.last_attempt + 1)
            for record in records:
                job.end_attempt(record)
        return status.waiting_reason or repr(status.attempt)

    async def _finish_run(self, idle_seconds: float) -> None:
        """Wait until a site has read each head, stop the sites and list the version chains."""
        deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
        for job in self._jobs.values():
            while job.read_version < job.head_version:
                if time.monotonic() > deadline:
                    message = f"no site read version {job.head_version}"
                    self._record_event(events.RunFailed(message + format_job_suffix(job.name)))
                    break
                await asyncio.sleep(_POLL_SECONDS)
        if idle_seconds:
            await asyncio.sleep(idle_seconds / 2)  # Dropped sites reconnect, and nodes prune.
            start_time = time.time()
            await asyncio.sleep(idle_seconds / 2)
            self._record_event(events.IdlePeriodEnded(start_time))
        await self._record_usage()
        await self._fleet.stop_sites()
        if self._injector.has_majority:
            self._client.timeout_seconds = _RECOVERY_TIMEOUT_SECONDS
            for job in self._jobs.values():
                await self._record_chain(job)

    async def _record_chain(self, job: JobDirector) -> None:
        client = self._client.select_job(job.name)
        try:
            await client.get_status()
            chain = await client.list_manifests()
        except (UnavailableError, ProtocolError) as error:
            message = f"cannot list the version chain{format_job_suffix(job.name)}: {error}"
            self._record_event(events.RunFailed(message))
            return
        job.record_event(events.ChainListed(tuple(item.digest for item in chain)))
        for item in chain:
            job.record_event(events.ManifestSeen(item.digest, item.manifest))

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

    async def _wait_for_vote(self, name: str) -> None:
        [endpoint] = (item for item in self._client.directory.config.endpoints if item.name == name)
        try:
            await request_first([endpoint], self._client.confirm_vote, _RECOVERY_TIMEOUT_SECONDS)
        except UnavailableError as error:
            raise SecaggError(f"{name} did not vote again after its fault: {error}") from None

    async def _sample_usage(self) -> None:
        while True:
            await self._record_usage()
            if names := self._cluster.list_exited_nodes():
                raise SecaggError(f"replicas={names} exited although no fault stopped them")
            await asyncio.sleep(self._get_sample_interval())

    async def _sample_activities(self) -> None:
        """The intervals are random, so that no periodic work is always met or always missed."""
        while True:
            await asyncio.sleep(random.uniform(0.5, 1.5) * _MAX_SAMPLE_INTERVAL_SECONDS)
            for event in await asyncio.to_thread(self._usage_monitor.sample_activities):
                self._record_event(event)

    def _get_sample_interval(self) -> float:
        last_change_time = max(job.last_change_time for job in self._jobs.values())
        seconds = _SAMPLE_INTERVAL_FRACTION * (time.time() - last_change_time)
        return min(max(seconds, _POLL_SECONDS), _MAX_SAMPLE_INTERVAL_SECONDS)

    async def _record_usage(self) -> None:
        self._record_event(await self._usage_monitor.take_sample())

    def _record_event(self, event: events.Event) -> None:
        self._history.append_event(event)
        self._observe_event(event)

    def _handle_message(self, channel: Channel, message: Message) -> None:
        if isinstance(message, Progress):
            self._jobs[message.job].submit_progress(
                message, lambda: channel.send_message(Permit(message.request_id))
            )
        elif isinstance(message, events.Event):
            self._jobs[message.job].handle_event(message)
        if isinstance(message, events.SiteReturned):
            self._absences.dropped_sites.pop(message.site, None)
        elif isinstance(message, events.SiteDropped):
            self._absences.dropped_sites[message.site] = message.job
            for job in self._jobs.values():
                if job.name != message.job:
                    job.record_absent_sites([message.site])

    def _set_lost_regions(self, names: frozenset[str]) -> None:
        absences = self._absences
        if names == absences.lost_regions:
            return
        self._fleet.broadcast_message(SetLostRegions(names))
        if names - absences.lost_regions:
            absences.region_lost_at = time.monotonic()
        absences.lost_regions = names
        for job in self._jobs.values():
            job.record_lost_regions()

    def _accept_publish_step(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._tasks.create_task(self._hold_publish_step(reader, writer))

    async def _hold_publish_step(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            if line := await reader.readline():
                job, *numbers = line.decode().split()
                await self._jobs[job].hold_publish_step(*map(int, numbers))
