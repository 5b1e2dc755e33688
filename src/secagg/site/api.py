"""The public entry point of a site."""

import asyncio
import atexit
import os
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path

from secagg.concurrency import run_in_thread_to_completion
from secagg.configuration import ClientDirectory
from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB, validate_job_name
from secagg.site.options import SiteOptions
from secagg.site.processes.agent_child import AgentChild
from secagg.site.processes.function_commands import Function, create_function_commands
from secagg.site.processes.lifetime import STOP_TIMEOUT_SECONDS
from secagg.site.processes.ranks import connect_as_rank, mark_run_finished
from secagg.site.processes.trainer_host import announce_and_serve_calls
from secagg.site.processes.trainer_options import TrainerCommand
from secagg.site.training import Trainer


class Site:
    """One enrolled site. `proxy` is an HTTP proxy URL; the default is HTTPS_PROXY.

    `max_mbps` limits each direction of all traffic. `available` is a window of local time, such as
    "22:00-06:00", or a list of them.

    The trainer runs in this process. A child process runs the protocol and holds the keys.
    """

    def __init__(
        self,
        directory: str | os.PathLike[str],
        *,
        proxy: str | None = None,
        max_mbps: float | None = None,
        available: str | Sequence[str] | None = None,
    ) -> None:
        self._options = SiteOptions.parse(max_mbps, available)
        self._path, self._proxy = Path(directory).absolute(), proxy
        self.site_id = ClientDirectory(Path(directory)).config.name

    def run(
        self,
        trainer: Trainer | None = None,
        until_version: int | None = None,
        *,
        job: str = DEFAULT_JOB,
        tasks: Mapping[str, Function] | None = None,
        evaluator: Function | None = None,
        trainer_version: str | None = None,
    ) -> None:
        """Take part in the rounds of `job` until `until_version` is published, or forever.

        The calling thread runs `trainer`. Each of `tasks`, and the job's `evaluator`, is
        MODULE:FUNCTION or a module's top-level function, and gets a process that imports it.
        A job that requires a `trainer_version` samples only the sites that state it.
        """
        if trainer is not None and (channel := connect_as_rank(self._path)):
            return announce_and_serve_calls(channel, trainer)
        agent = self._start_agent(trainer, until_version, job, tasks, evaluator, trainer_version)
        agent.serve_calls()
        mark_run_finished(self._path)
        agent.outcome.result()

    async def run_async(
        self,
        trainer: Trainer | None = None,
        until_version: int | None = None,
        *,
        job: str = DEFAULT_JOB,
        tasks: Mapping[str, Function] | None = None,
        evaluator: Function | None = None,
        trainer_version: str | None = None,
    ) -> None:
        """Like `run`, but one background thread runs `trainer`."""
        if trainer is not None and (channel := connect_as_rank(self._path)):
            return await asyncio.to_thread(announce_and_serve_calls, channel, trainer)
        agent = self._start_agent(trainer, until_version, job, tasks, evaluator, trainer_version)
        errors: list[BaseException] = []
        thread = threading.Thread(
            target=agent.serve_calls, args=[errors.append], name="secagg-trainer", daemon=True
        )
        thread.start()
        try:
            await asyncio.wrap_future(agent.outcome)
        finally:
            await run_in_thread_to_completion(agent.stop)
            mark_run_finished(self._path)
            if thread.is_alive():
                # Native code, such as PyTorch's, aborts if the interpreter exits under it.
                atexit.register(thread.join, STOP_TIMEOUT_SECONDS)
        if errors:
            raise errors[0]

    def run_jobs(
        self,
        trainers: Mapping[str, str],
        until_version: int | None = None,
        *,
        tasks: Mapping[str, Function] | None = None,
        evaluators: Mapping[str, Function] | None = None,
        trainer_versions: Mapping[str, str] | None = None,
    ) -> None:
        """Take part in several jobs, until each has published `until_version`, or forever.

        `trainers` maps each job's name to MODULE:FUNCTION. As under `secagg site run`, this process
        runs the protocol, and each trainer gets a process of its own. Call it on the main thread.
        `tasks` is as in `run`, and `evaluators` and `trainer_versions` are by job.
        """
        # The process of a trainer that `run` calls needs none of the protocol's modules.
        from secagg.site.processes.agent_loop import run_with_trainer_children

        functions = create_function_commands(tasks or {}, evaluators or {}, list(trainers))
        if not (trainers or functions) or not all(
            isinstance(item, str) for item in trainers.values()
        ):
            raise ConfigurationError("trainers must map at least one job to 'MODULE:FUNCTION'")
        commands = [
            TrainerCommand(item, job=validate_job_name(job)) for job, item in trainers.items()
        ] + functions
        options = self._options.add_trainer_versions(trainer_versions or {}, trainers)
        run_with_trainer_children(
            ClientDirectory(self._path), commands, self._proxy, until_version, options
        )

    def _start_agent(
        self,
        trainer: Trainer | None,
        until_version: int | None,
        job: str,
        tasks: Mapping[str, Function] | None,
        evaluator: Function | None,
        trainer_version: str | None,
    ) -> AgentChild:
        evaluators = {} if evaluator is None else {job: evaluator}
        functions = create_function_commands(tasks or {}, evaluators, [validate_job_name(job)])
        if not (callable(trainer) or (trainer is None and functions)):
            raise ConfigurationError(
                f"trainer has type {type(trainer).__name__}, expected a function"
            )
        until_version = None if until_version is None else int(until_version)
        versions = {} if trainer_version is None else {job: trainer_version}
        options = self._options.add_trainer_versions(versions, [job])
        return AgentChild(self._path, trainer, self._proxy, until_version, job, functions, options)
