"""A running site: one connection and one link estimate, an agent for each job and one for tasks."""

import contextlib
import functools
from collections.abc import Callable, Collection
from concurrent.futures import Executor

from secagg.concurrency import run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.identity.certificates import load_identity_key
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
from secagg.site.observing_job import ObservingJob
from secagg.site.options import SiteOptions
from secagg.site.rounds.audit import AuditLog
from secagg.site.rounds.guard import open_guard
from secagg.site.tasks.agent import TaskAgent
from secagg.site.tasks.duty import TaskServices
from secagg.site.tasks.guard import TaskGuard
from secagg.site.tasks.interface import JobAccess, TaskFunctions
from secagg.site.training import UpdateProducer
from secagg.site.window_clock import WindowClock
from secagg.transport.client import NodeClient, SocketFactory


class SiteAgent:
    """Takes part in a federation's rounds and tasks for one site directory.

    The caller supplies the function that produces each job's updates, and then calls `run`. The
    agent handles the network and the protocol. `Site` is the public interface to it.
    """

    def __init__(
        self,
        directory: ClientDirectory,
        produce_update: UpdateProducer | None,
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
        functions: TaskFunctions | None = None,
    ) -> None:
        """`executor` runs the signature checks and key agreements; the default is the loop's.

        `produce_update`, both caches and `observer` belong to the site's first job, `job`.
        Without `produce_update`, the site does not train that job. Without `functions`, it
        declines every task.
        """
        self._directory = directory
        self._functions = functions
        self._jobs: list[SiteJob] = []
        if produce_update is not None:
            observer = observer or SiteObserver()
            self.add_job(SiteJob(job, produce_update, observer, models, frozen_cache))
        self._proxy, self._socket_factory = proxy, socket_factory
        self._verification_cache = verification_cache or VerificationCache()
        self._executor = executor
        self._options = options or SiteOptions()

    def add_job(self, job: SiteJob) -> None:
        """Call this before `run`. A site takes part in no job that was not added."""
        self._jobs.append(job)

    def _list_observed_jobs(self) -> list[str]:
        """Return the jobs that the site follows without training. A session needs one job."""
        trained = {job.name for job in self._jobs}
        names = sorted(set(self._functions.evaluator_jobs if self._functions else ()) - trained)
        return names if names or trained else [DEFAULT_JOB]

    def _create_task_agent(self, shared: SharedServices, jobs: dict[str, JobAccess]) -> TaskAgent:
        directory = self._directory
        services = TaskServices(
            directory,
            load_identity_key(directory),
            jobs,
            self._functions,
            TaskGuard(directory.data_directory),
            AuditLog(directory.get_job_directory(next(iter(jobs))) / "task-audit.jsonl"),
            self._executor,
        )
        return TaskAgent(services, shared.connection)

    async def run(
        self,
        until_version: int | None = None,
        open_states: Callable[
            [Collection[str]], contextlib.AbstractAsyncContextManager[object]
        ] = contextlib.nullcontext,
    ) -> None:
        """Return once every job that the site trains has published `until_version`.

        `open_states` gets the names of the locked jobs, and its context ends before their locks.
        """
        directory, options = self._directory, self._options
        clock = WindowClock(options.availability)
        socket_factory = functools.partial(create_socket, socket_factory=self._socket_factory)
        pending_names = {job.name for job in self._jobs}
        observed_names = self._list_observed_jobs()

        def record_arrival(name: str) -> bool:
            pending_names.discard(name)
            return not pending_names

        async with contextlib.AsyncExitStack() as stack:
            guards = {
                name: stack.enter_context(open_guard(directory.data_directory, name))
                for name in (*(job.name for job in self._jobs), *observed_names)
            }
            await stack.enter_async_context(open_states(guards.keys()))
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
            observed = {name: ObservingJob(shared, name, guards[name]) for name in observed_names}
            accesses = {name: item.access for name, item in (agents | observed).items()}
            await run_until_first_returns(
                connection.run(),
                shared.credentials.run(),
                self._create_task_agent(shared, accesses).run(),
                *(job.run() for job in observed.values()),
                clock.run(connection.changed.notify),
                *(
                    agent.run(until_version, functools.partial(record_arrival, name))
                    for name, agent in agents.items()
                ),
            )
