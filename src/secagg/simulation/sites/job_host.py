"""One job in a site process: its run plans, its trainer, and each site's caches and probe."""

import asyncio
import functools
import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from secagg.concurrency import Notifier
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Manifest
from secagg.protocol.parameters import Parameters
from secagg.protocol.topology import Topology
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import compute_digest, decode, unpack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import Channel, Progress, TrafficCounted
from secagg.simulation.sites.shared_models import SharedModels, SimulatedModelCache
from secagg.simulation.sites.site_probe import AgentState, RunPlan, SiteProbe
from secagg.simulation.workload.frozen_part import SimulatedFrozenCache, must_download_frozen_part
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import FaultPhase, Scenario
from secagg.simulation.workload.update_sources import create_update_source
from secagg.site.job_agent import SiteJob
from secagg.site.training import TrainContext

_TRAFFIC_REPORT_SECONDS = 0.1


class HostResources:
    """What all jobs and sites of one process share."""

    def __init__(self, channel: Channel, work_directory: Path) -> None:
        self.channel = channel
        self.work_directory = work_directory
        self.shared_models = SharedModels(work_directory / "models")
        self.training_pool = ThreadPoolExecutor(2)
        """A real site's protocol steps never wait for another site's training."""
        self.roster_paths: dict[bytes, Path] = {}
        self.downloaded_bytes = self.uploaded_bytes = 0
        self._permits: dict[int, asyncio.Event] = {}
        self._request_ids = itertools.count(1)

    async def request_permit(self, progress: Progress) -> None:
        request_id = next(self._request_ids)
        self._permits[request_id] = permit = asyncio.Event()
        self.channel.send_message(replace(progress, request_id=request_id))
        await permit.wait()

    def grant_permit(self, request_id: int) -> None:
        self._permits.pop(request_id).set()

    async def report_traffic(self) -> None:
        while True:
            await asyncio.sleep(_TRAFFIC_REPORT_SECONDS)
            self.channel.send_message(TrafficCounted(self.downloaded_bytes, self.uploaded_bytes))


class JobHost:
    """Provides what the simulated sites of one job share within a site process.

    It implements `site_probe.Host`, and labels every message to the director with its job.
    """

    def __init__(
        self, resources: HostResources, scenario: Scenario, parameters: Parameters
    ) -> None:
        self.job = scenario.selected_job
        self.ended_attempt = 0
        self._resources = resources
        self._scenario = scenario
        self._parameters = parameters
        self._population = Population(scenario)
        self._source = create_update_source(scenario, resources.work_directory)
        self._caches: dict[int, tuple[SimulatedModelCache, SimulatedFrozenCache]] = {}
        """By site. They outlive its agents, as a disk does."""
        self._probes: dict[int, SiteProbe] = {}
        self._plans: dict[bytes, RunPlan] = {}
        self._manifest_digests: set[bytes] = set()
        self._attempt_ended = Notifier()

    def has_subscriber(self, site: int) -> bool:
        return bool(self._population.is_subscriber[site])

    def create_site_job(self, agent: AgentState) -> SiteJob:
        site = agent.site
        if site not in self._caches:
            is_preloaded = not must_download_frozen_part(self._scenario, site)
            self._caches[site] = (
                SimulatedModelCache(self._resources.shared_models),
                SimulatedFrozenCache(is_preloaded=is_preloaded),
            )
        self._probes[site] = probe = SiteProbe(self, agent)
        produce_update = functools.partial(self._produce_update, site)
        return SiteJob(self.job, produce_update, probe, *self._caches[site])

    def flush_transfers(self, site: int) -> None:
        if probe := self._probes.get(site):
            probe.flush_transfers()

    def end_attempt(self, attempt: int) -> None:
        if attempt > self.ended_attempt:
            self.ended_attempt = attempt
            self._attempt_ended.notify()

    async def wait_for_attempt_end(self, attempt: int) -> None:
        await self._attempt_ended.wait_until(lambda: self.ended_attempt >= attempt)

    def disarm_phase(self, attempt: int, phase: FaultPhase) -> None:
        for plan in self._plans.values():
            if plan.attempt == attempt:
                plan.armed_phases.discard(phase)

    def get_plan(self, descriptor: bytes) -> RunPlan:
        run = compute_digest(descriptor)
        if run not in self._plans:
            self.record_event(events.RunStarted(descriptor))
            self._plans[run] = plan = self._create_plan(run, decode(descriptor, Descriptor))
            self.end_attempt(plan.attempt - 1)
        return self._plans[run]

    def record_event(self, event: events.Event | Progress) -> None:
        self._resources.channel.send_message(replace(event, job=self.job))

    def count_traffic(self, downloaded_bytes: int, uploaded_bytes: int) -> None:
        self._resources.downloaded_bytes += downloaded_bytes
        self._resources.uploaded_bytes += uploaded_bytes

    def record_manifest(self, manifest: Manifest, manifest_digest: bytes) -> None:
        if manifest_digest not in self._manifest_digests:
            self._manifest_digests.add(manifest_digest)
            self.record_event(events.ManifestSeen(manifest_digest, manifest))

    def share_roster(self, path: Path, digest: bytes) -> None:
        """Keep one copy on disk, as 24,000 sites would store 38 GB. Each verifies it on loading."""
        if (first_path := self._resources.roster_paths.setdefault(digest, path)) != path:
            path.unlink()
            path.hardlink_to(first_path)

    async def request_permit(self, progress: Progress) -> None:
        await self._resources.request_permit(replace(progress, job=self.job))

    def _create_plan(self, run: bytes, descriptor: Descriptor) -> RunPlan:
        attempt, base_version = descriptor.attempt, descriptor.base_version
        sample = unpack_indexes(descriptor.sample)
        positions = Topology(run, self._parameters).committee
        return RunPlan(
            run,
            attempt,
            base_version,
            sample,
            bugs=self._population.draw_bugs(base_version, sample),
            committee=frozenset(sample[position] for position in positions),
            pending_dropouts=self._population.draw_dropouts(attempt, sample),
            armed_phases={
                fault.phase
                for fault in self._scenario.faults
                if (fault.job, fault.attempt) == (self.job, attempt) and fault.phase != "peak"
            },
        )

    async def _produce_update(self, site: int, model: Model, context: TrainContext) -> Update:
        def create_update() -> Update:
            sample_count = int(self._population.sample_counts[site])
            update = self._source.create_update(model, context.version, site, sample_count)
            _ = update.magnitudes  # Computed on first use, which must not be on the event loop.
            return update

        self._probes[site].record_step(events.StepStarted, "training")
        update, _ = await asyncio.gather(
            asyncio.get_running_loop().run_in_executor(
                self._resources.training_pool, create_update
            ),
            asyncio.sleep(self._population.get_train_seconds(site)),
        )
        self._probes[site].record_step(events.StepFinished, "training")
        return self._probes[site].apply_bug(update)
