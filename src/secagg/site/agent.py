"""A running site: one connection and one link estimate, and an agent for each of its jobs."""

import contextlib
import functools
from concurrent.futures import Executor

from secagg.concurrency import run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.site.job_agent import JobAgent, SharedServices, SiteJob
from secagg.site.models.frozen_cache import FrozenCache
from secagg.site.models.model_cache import ModelCache
from secagg.site.models.verification import VerificationCache
from secagg.site.network.certified_hosts import EndpointFilter
from secagg.site.network.connection import Connection
from secagg.site.network.credentials import CredentialUpdater
from secagg.site.network.link import LinkState
from secagg.site.network.sockets import create_socket
from secagg.site.observer import SiteObserver
from secagg.site.options import SiteOptions
from secagg.site.rounds.guard import open_guard
from secagg.site.training import UpdateProducer
from secagg.site.window_clock import WindowClock
from secagg.transport.client import NodeClient, SocketFactory


class SiteAgent:
    def __init__(
        self,
        directory: ClientDirectory,
        produce_update: UpdateProducer,
        *,
        job: str = DEFAULT_JOB,
        models: ModelCache | None = None,
        frozen_cache: FrozenCache | None = None,
        observer: SiteObserver | None = None,
        proxy: str | None = None,
        socket_factory: SocketFactory | None = None,
        verification_cache: VerificationCache | None = None,
        executor: Executor | None = None,
        options: SiteOptions | None = None,
    ) -> None:
        """`executor` runs the signature checks and key agreements; the default is the loop's.

        `produce_update`, both caches and `observer` belong to the site's first job, `job`.
        """
        self._directory = directory
        self._jobs = [
            SiteJob(job, produce_update, observer or SiteObserver(), models, frozen_cache)
        ]
        self._proxy, self._socket_factory = proxy, socket_factory
        self._verification_cache = verification_cache or VerificationCache()
        self._executor = executor
        self._options = options or SiteOptions()

    def add_job(self, job: SiteJob) -> None:
        """Call this before `run`. A site takes part in no job that was not added."""
        self._jobs.append(job)

    async def run(self, until_version: int | None = None) -> None:
        """Return once every job has published `until_version`."""
        directory, options = self._directory, self._options
        clock = WindowClock(options.availability)
        socket_factory = functools.partial(create_socket, socket_factory=self._socket_factory)
        pending_names = {job.name for job in self._jobs}

        def record_arrival(name: str) -> bool:
            pending_names.remove(name)
            return not pending_names

        async with contextlib.AsyncExitStack() as stack:
            guards = {
                job.name: stack.enter_context(open_guard(directory.data_directory, job.name))
                for job in self._jobs
            }
            client = await stack.enter_async_context(
                NodeClient(
                    directory,
                    proxy=self._proxy,
                    socket_factory=socket_factory,
                    max_rate=options.max_rate,
                )
            )
            connection = Connection(
                directory.config.name, client, EndpointFilter(directory).select_endpoints
            )
            shared = SharedServices(
                directory,
                connection,
                CredentialUpdater(directory, connection),
                LinkState(options.max_rate, clock),
                self._verification_cache,
                self._executor,
                options.trainer_versions,
            )
            agents = {job.name: JobAgent(shared, job, guards[job.name]) for job in self._jobs}
            await run_until_first_returns(
                connection.run(),
                shared.credentials.run(),
                clock.run(connection.changed.notify),
                *(
                    agent.run(until_version, functools.partial(record_arrival, name))
                    for name, agent in agents.items()
                ),
            )
