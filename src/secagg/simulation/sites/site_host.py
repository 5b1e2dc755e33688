"""A worker process that runs many production site agents on one event loop."""

import asyncio
import contextlib
import logging
from pathlib import Path

from secagg.administration.directories import FederationDirectory
from secagg.concurrency import Notifier
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import (
    Channel,
    DisarmPhase,
    EndAttempt,
    Permit,
    SetLostRegions,
    SitesConnected,
    StartSites,
)
from secagg.simulation.sites.job_host import HostResources, JobHost
from secagg.simulation.sites.loop_executor import LoopExecutor
from secagg.simulation.sites.shaping_proxy import format_proxy_url
from secagg.simulation.sites.site_probe import AgentState
from secagg.simulation.workload.population import Population, format_site_id
from secagg.site.agent import SiteAgent
from secagg.site.models.verification import VerificationCache

logger = logging.getLogger(__name__)

RESTART_SECONDS = 2.0
_FINAL_READER_COUNT = 4
_MAX_STARTING_SITE_COUNT = 16
"""Real sites do not start at one instant, so a process starts its own as the nodes accept them."""


class SiteHost:
    """Runs one process's part of the simulated sites, and restarts those that have dropped out.

    It receives the director's messages on `channel`, and has a `JobHost` for each job.
    """

    def __init__(self, channel: Channel, task: StartSites) -> None:
        self._channel, self._task, self._scenario = channel, task, task.scenario
        work_directory = Path(task.work_directory)
        self._federation = FederationDirectory(work_directory / "federation")
        self._population = Population(task.scenario)
        self._resources = HostResources(channel, work_directory)
        self._jobs = {
            scenario.selected_job: JobHost(
                self._resources, scenario, task.parameters_by_job[scenario.selected_job]
            )
            for scenario in task.scenario.list_job_scenarios()
        }
        self._verification_cache = VerificationCache(share_signatures=task.shares_signatures)
        self._unconnected_sites = set(task.site_indexes)
        self._start_semaphore = asyncio.Semaphore(_MAX_STARTING_SITE_COUNT)
        self._agents: dict[int, AgentState] = {}
        self._lost_sites: set[int] = set()
        self._lost_sites_changed = Notifier()
        self._protocol_executor = LoopExecutor()

    async def run_sites(self) -> None:
        """Return at `StopSites`, with the sites still running; the runner kills the process."""
        self._site_tasks = [
            asyncio.create_task(self._run_site(site)) for site in self._task.site_indexes
        ]
        self._traffic_task = asyncio.create_task(self._resources.report_traffic())
        async for message in self._channel.iterate_messages():
            if isinstance(message, Permit):
                self._resources.grant_permit(message.request_id)
            elif isinstance(message, EndAttempt):
                self._jobs[message.job].end_attempt(message.attempt)
            elif isinstance(message, SetLostRegions):
                self._set_lost_regions(message.names)
            elif isinstance(message, DisarmPhase):
                self._jobs[message.job].disarm_phase(message.attempt, message.phase)
            else:
                break
        for site in self._task.site_indexes:
            self._flush_transfers(site)

    def _flush_transfers(self, site: int) -> None:
        for job in self._jobs.values():
            job.flush_transfers(site)

    async def _record_connection(self, agent: AgentState) -> None:
        await agent.connected.wait()
        if agent.site in self._unconnected_sites:
            self._unconnected_sites.remove(agent.site)
            self._start_semaphore.release()
            if not self._unconnected_sites:
                self._channel.send_message(SitesConnected())
        else:
            self._channel.send_message(events.SiteReturned(agent.site))

    def _set_lost_regions(self, names: frozenset[str]) -> None:
        self._lost_sites = self._population.select_sites(self._task.site_indexes, names)
        for site in self._lost_sites:
            self._agents[site].lose_region()
        self._lost_sites_changed.notify()

    async def _run_site(self, site: int) -> None:
        await self._start_semaphore.acquire()
        try:
            while True:
                await self._run_until_return(site)
        except Exception as error:
            logger.exception("site %d crashed", site)
            self._channel.send_message(events.RunFailed(f"site {site} crashed: {error!r}"))

    async def _run_until_return(self, site: int) -> None:
        """Run one agent until it drops out, and wait until the site is due to return."""
        proxy_ports, link_index = self._task.proxy_ports, self._population.link_indexes[site]
        link = self._scenario.proxy_links[link_index] if proxy_ports else None
        self._agents[site] = state = AgentState(site, link)
        first_job, *other_jobs = (
            job.create_site_job(state) for job in self._jobs.values() if job.has_subscriber(site)
        )
        agent = SiteAgent(
            self._federation.get_site_directory(format_site_id(site)),
            first_job.produce_update,
            job=first_job.name,
            models=first_job.models,
            frozen_cache=first_job.frozen_cache,
            observer=first_job.observer,
            proxy=format_proxy_url(proxy_ports[link_index], site) if proxy_ports else None,
            socket_factory=state.sockets.create_socket,
            verification_cache=self._verification_cache,
            executor=self._protocol_executor,
        )
        for job in other_jobs:
            agent.add_job(job)
        # Unsampled sites verify no version, so a few are told to read the last one.
        is_reader = site in self._task.site_indexes[:_FINAL_READER_COUNT]
        connection_task = asyncio.create_task(self._record_connection(state))
        agent_task = asyncio.create_task(agent.run(self._scenario.versions if is_reader else None))
        state.dropped.add_done_callback(lambda _: agent_task.cancel())
        with contextlib.suppress(asyncio.CancelledError):
            await agent_task
        cause = await state.dropped
        connection_task.cancel()
        self._flush_transfers(site)
        if cause is not None:
            job_name, attempt, dropout = cause
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RESTART_SECONDS if dropout.mode == "restart" else None):
                    await self._jobs[job_name].wait_for_attempt_end(attempt)
        await self._lost_sites_changed.wait_until(lambda: site not in self._lost_sites)
        state.sockets.close_duplicates()
