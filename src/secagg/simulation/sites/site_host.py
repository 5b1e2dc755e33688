"""A worker process that runs many production site agents on one event loop."""

import asyncio
import contextlib
import functools
import itertools
import logging
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from secagg.administration.directories import FederationDirectory
from secagg.concurrency import Notifier
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Manifest
from secagg.protocol.topology import Topology
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import compute_digest, decode, unpack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import (
    Channel,
    DisarmPhase,
    EndAttempt,
    Permit,
    Progress,
    SetLostRegions,
    SitesConnected,
    StartSites,
    TrafficCounted,
)
from secagg.simulation.sites.loop_executor import LoopExecutor
from secagg.simulation.sites.shaping_proxy import format_proxy_url
from secagg.simulation.sites.shared_models import SharedModels, SimulatedModelCache
from secagg.simulation.sites.site_probe import RunPlan, SiteProbe
from secagg.simulation.workload.frozen_part import SimulatedFrozenCache, must_download_frozen_part
from secagg.simulation.workload.population import Population, format_site_id
from secagg.simulation.workload.update_sources import create_update_source
from secagg.site.agent import SiteAgent
from secagg.site.models.verification import VerificationCache
from secagg.site.training import TrainContext

logger = logging.getLogger(__name__)

RESTART_SECONDS = 2.0
_FINAL_READER_COUNT = 4
_TRAFFIC_REPORT_SECONDS = 0.1
_MAX_STARTING_SITE_COUNT = 16
"""Real sites do not start at one instant, so a process starts its own as the nodes accept them."""


class SiteHost:
    def __init__(self, channel: Channel, task: StartSites) -> None:
        self._channel, self._task, self._scenario = channel, task, task.scenario
        work_directory = Path(task.work_directory)
        self._federation = FederationDirectory(work_directory / "federation")
        self._population = Population(task.scenario)
        self._source = create_update_source(task.scenario, work_directory)
        self._shared_models = SharedModels(work_directory / "models")
        self._verification_cache = VerificationCache(share_signatures=task.shares_signatures)
        self._unconnected_sites = set(task.site_indexes)
        self._start_semaphore = asyncio.Semaphore(_MAX_STARTING_SITE_COUNT)
        self._probes: dict[int, SiteProbe] = {}
        self._plans: dict[bytes, RunPlan] = {}
        self._manifest_digests: set[bytes] = set()
        self._roster_paths: dict[bytes, Path] = {}
        self._permits: dict[int, asyncio.Event] = {}
        self._request_ids = itertools.count(1)
        self._attempt_end = asyncio.Event()
        self.ended_attempt = 0
        self._lost_sites: set[int] = set()
        self._lost_sites_changed = Notifier()
        self._downloaded_bytes = self._uploaded_bytes = 0
        # A real site's protocol steps never wait for another site's training.
        self._training_pool = ThreadPoolExecutor(2)
        self._protocol_executor = LoopExecutor()

    async def run_sites(self) -> None:
        """Return at `StopSites`, with the sites still running; the runner kills the process."""
        self._site_tasks = [
            asyncio.create_task(self._run_site(site)) for site in self._task.site_indexes
        ]
        self._traffic_task = asyncio.create_task(self._report_traffic())
        async for message in self._channel.iterate_messages():
            if isinstance(message, Permit):
                self._permits.pop(message.request_id).set()
            elif isinstance(message, EndAttempt):
                self._end_attempt(message.attempt)
            elif isinstance(message, SetLostRegions):
                self._set_lost_regions(message.names)
            elif isinstance(message, DisarmPhase):
                for plan in self._plans.values():
                    if plan.attempt == message.attempt:
                        plan.armed_phases.discard(message.phase)
            else:
                break
        for probe in self._probes.values():
            probe.flush_transfers()

    def get_plan(self, descriptor: bytes) -> RunPlan:
        run = compute_digest(descriptor)
        if run not in self._plans:
            self.record_event(events.RunStarted(descriptor))
            self._plans[run] = plan = self._create_plan(run, decode(descriptor, Descriptor))
            self._end_attempt(plan.attempt - 1)
        return self._plans[run]

    def record_event(self, event: events.Event | Progress) -> None:
        self._channel.send_message(event)

    def count_traffic(self, downloaded_bytes: int, uploaded_bytes: int) -> None:
        self._downloaded_bytes += downloaded_bytes
        self._uploaded_bytes += uploaded_bytes

    def record_connection(self, site: int) -> None:
        if site in self._unconnected_sites:
            self._unconnected_sites.remove(site)
            self._start_semaphore.release()
            if not self._unconnected_sites:
                self._channel.send_message(SitesConnected())

    def record_manifest(self, manifest: Manifest, manifest_digest: bytes) -> None:
        if manifest_digest not in self._manifest_digests:
            self._manifest_digests.add(manifest_digest)
            self.record_event(events.ManifestSeen(manifest_digest, manifest))

    def share_roster(self, path: Path, digest: bytes) -> None:
        """Keep one copy on disk, as 24,000 sites would store 38 GB. Each verifies it on loading."""
        if (first_path := self._roster_paths.setdefault(digest, path)) != path:
            path.unlink()
            path.hardlink_to(first_path)

    async def request_permit(self, progress: Progress) -> None:
        request_id = next(self._request_ids)
        self._permits[request_id] = permit = asyncio.Event()
        self._channel.send_message(msgspec.structs.replace(progress, request_id=request_id))
        await permit.wait()

    async def _report_traffic(self) -> None:
        while True:
            await asyncio.sleep(_TRAFFIC_REPORT_SECONDS)
            self._channel.send_message(TrafficCounted(self._downloaded_bytes, self._uploaded_bytes))

    def _create_plan(self, run: bytes, descriptor: Descriptor) -> RunPlan:
        attempt, base_version = descriptor.attempt, descriptor.base_version
        sample = unpack_indexes(descriptor.sample)
        positions = Topology(run, self._task.parameters).committee
        return RunPlan(
            run,
            attempt,
            base_version,
            sample,
            bugs=self._population.draw_bugs(base_version, sample),
            committee=frozenset(sample[position] for position in positions),
            pending_dropouts=self._population.draw_dropouts(attempt, sample),
            armed_phases={item.phase for item in self._scenario.faults if item.attempt == attempt},
        )

    def _end_attempt(self, attempt: int) -> None:
        if attempt > self.ended_attempt:
            self.ended_attempt = attempt
            self._attempt_end.set()
            self._attempt_end = asyncio.Event()

    def _set_lost_regions(self, names: frozenset[str]) -> None:
        self._lost_sites = self._population.select_sites(self._task.site_indexes, names)
        for site in self._lost_sites:
            self._probes[site].lose_region()
        self._lost_sites_changed.notify()

    async def _run_site(self, site: int) -> None:
        await self._start_semaphore.acquire()
        models = SimulatedModelCache(self._shared_models)
        is_preloaded = not must_download_frozen_part(self._scenario, site)
        frozen_cache = SimulatedFrozenCache(is_preloaded=is_preloaded)
        try:
            while True:
                await self._run_until_return(site, models, frozen_cache)
        except Exception as error:
            logger.exception("site %d crashed", site)
            self.record_event(events.RunFailed(f"site {site} crashed: {error!r}"))

    async def _run_until_return(
        self, site: int, models: SimulatedModelCache, frozen_cache: SimulatedFrozenCache
    ) -> None:
        """Run one agent until it drops out, and wait until the site is due to return."""
        proxy_ports, link_index = self._task.proxy_ports, self._population.link_indexes[site]
        link = self._scenario.proxy_links[link_index] if proxy_ports else None
        self._probes[site] = probe = SiteProbe(self, site, link)
        agent = SiteAgent(
            self._federation.get_site_directory(format_site_id(site)),
            functools.partial(self._produce_update, site),
            models=models,
            frozen_cache=frozen_cache,
            observer=probe,
            proxy=format_proxy_url(proxy_ports[link_index], site) if proxy_ports else None,
            socket_factory=probe.sockets.create_socket,
            verification_cache=self._verification_cache,
            executor=self._protocol_executor,
        )
        # Unsampled sites verify no version, so a few are told to read the last one.
        is_reader = site in self._task.site_indexes[:_FINAL_READER_COUNT]
        agent_task = asyncio.create_task(agent.run(self._scenario.versions if is_reader else None))
        probe.dropped.add_done_callback(lambda _: agent_task.cancel())
        with contextlib.suppress(asyncio.CancelledError):
            await agent_task
        cause = await probe.dropped
        probe.flush_transfers()
        if cause is not None:
            attempt, dropout = cause
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RESTART_SECONDS if dropout.mode == "restart" else None):
                    while self.ended_attempt < attempt:
                        await self._attempt_end.wait()
        await self._lost_sites_changed.wait_until(lambda: site not in self._lost_sites)
        probe.sockets.close_duplicates()

    async def _produce_update(self, site: int, model: Model, context: TrainContext) -> Update:
        def create_update() -> Update:
            sample_count = int(self._population.sample_counts[site])
            update = self._source.create_update(model, context.version, site, sample_count)
            _ = update.magnitudes  # Computed on first use, which must not be on the event loop.
            return update

        update, _ = await asyncio.gather(
            asyncio.get_running_loop().run_in_executor(self._training_pool, create_update),
            asyncio.sleep(self._population.get_train_seconds(site)),
        )
        return self._probes[site].apply_bug(update)
