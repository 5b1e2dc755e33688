"""One collector for each job that a page has selected. Other jobs cost the cluster nothing."""

import asyncio
import contextlib
from pathlib import Path
from typing import Any, NoReturn, Self

from secagg.concurrency import Notifier
from secagg.dashboard.collector import Collector
from secagg.errors import ConfigurationError
from secagg.protocol.jobs import describe_unknown_job


class JobCollectors:
    def __init__(self, directory: Path, initial_job: str) -> None:
        """A page without a selection shows `initial_job`."""
        self._directory = directory
        self._initial = Collector(directory, initial_job)
        self._collectors = {initial_job: self._initial}
        self._stack = contextlib.AsyncExitStack()
        self._added = Notifier()

    async def __aenter__(self) -> Self:
        await self._stack.enter_async_context(self._initial.client)
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self._stack.aclose()

    async def validate_initial_job(self) -> None:
        await self._initial.fetch_job_names()
        job, job_names = self._initial.client.job, self._initial.job_names
        if job_names and job not in job_names:
            raise ConfigurationError(describe_unknown_job(job, job_names))

    def list_job_names(self) -> tuple[str, ...]:
        """They stay known while no leader answers."""
        lists = (collector.job_names for collector in self._collectors.values())
        return max(lists, key=len)

    async def get_collector(self, job: str | None) -> Collector:
        """Raise ConfigurationError unless a leader has named `job`, which bounds the collectors."""
        job = job or self._initial.client.job
        if job not in self._collectors:
            if not (job_names := self.list_job_names()):
                raise ConfigurationError("the jobs are unknown until a leader answers")
            if job not in job_names:
                raise ConfigurationError(describe_unknown_job(job[:100], job_names))
            collector = Collector(self._directory, job)
            await self._stack.enter_async_context(collector.client)
            self._collectors.setdefault(job, collector)
            self._added.notify()
        return self._collectors[job]

    async def build_overview(self, job: str | None) -> dict[str, Any]:
        try:
            overview = (await self.get_collector(job)).build_overview()
        except ConfigurationError as error:
            overview = Collector(self._directory).build_overview()
            overview |= {"job": job, "errors": [str(error)]}
        return overview | {"job_names": self.list_job_names()}

    async def run(self) -> NoReturn:
        started_jobs: set[str] = set()
        async with asyncio.TaskGroup() as tasks:
            while True:
                for job in self._collectors.keys() - started_jobs:
                    started_jobs.add(job)
                    tasks.create_task(self._collectors[job].run())
                await self._added.wait()
