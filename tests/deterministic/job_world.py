"""A world whose sites train a second job, with its own data and its own checker of the promises."""

import functools

import numpy as np
from safetensors.numpy import save_file

from secagg.administration.control.jobs import create_job
from secagg.administration.queries.client import ClusterClient
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.site.agent import SiteAgent
from secagg.site.job_agent import SiteJob
from secagg.storage.ledger.entry import decode_entry
from tests.deterministic.checker import Checker, require
from tests.deterministic.environment import get_process_loop
from tests.deterministic.workload import Workload
from tests.deterministic.world import SiteMonitor, World

SECOND_JOB = "demand"


class JobWorld(World):
    """`checker` and `workload` are those of the default job."""

    other_jobs = (SECOND_JOB,)

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.workloads = {DEFAULT_JOB: self.workload}
        for job in self.other_jobs:
            self.workloads[job] = workload = Workload(self.generator)
            workload.scales_by_site = dict.fromkeys(range(len(self.sites)), 3.0)
            checker = Checker(self.nodes, workload, self.layout.min_survivors, job)
            # These two recognize a run by its digest, and the hooks that feed them know no job.
            checker.shares, checker.sums = self.checker.shares, self.checker.sums
            self.checkers[job] = checker
        self.jobs_by_site = {}
        """By roster index, for the sites that do not run both jobs."""
        self.links_by_process = {}
        """Of the latest process of each name."""
        self._leader_name = ""

    @property
    def leader(self):
        return self.get_node(self._leader_name)

    def _handle_commit(self, node, value):
        entry = decode_entry(value)
        checker = self.checkers[entry.job_id]
        self.run_check(self.ledger.check_commit, entry)
        self.run_check(checker.check_commit, entry.state, entry.records)
        self._leader_name = checker.state.leader
        self.log(f"{node} commits job={entry.job_id} version={checker.head_version}")
        self.on_progress(node)

    async def _watch_state(self, links):
        self.links_by_process[get_process_loop().name] = links
        await super()._watch_state(links)

    async def _run_site(self, machine, index):
        first, *others = (
            SiteJob(
                job,
                functools.partial(self.workloads[job].produce_update, index),
                SiteMonitor(self, machine, self.checkers[job]),
            )
            for job in self.jobs_by_site.get(index, self.checkers)
        )
        agent = SiteAgent(
            machine.directory,
            first.produce_update,
            job=first.name,
            observer=first.observer,
            verification_cache=self._verification_cache,
        )
        for job in others:
            agent.add_job(job)
        await agent.run()

    def call_client(self, operation, job=DEFAULT_JOB):
        results = []

        async def run_program():
            async with ClusterClient(self.federation.path, timeout_seconds=60, job=job) as client:
                results.append(await operation(client))

        self.reader.start_program(f"command {next(self.scheduler.serial_numbers)}", run_program)
        require(self.run_for(200, lambda: results), "liveness: a command has not returned")
        return results[0]

    def create_second_job(self, job=SECOND_JOB, **settings):
        """It has another model, and by default the layout's settings."""
        layout, path = self.layout, self.federation.path / "second.safetensors"
        save_file({"weight": np.ones(layout.parameter_count + 1, np.float32)}, path)
        keys = ("sample_size", "min_survivors", "round_seconds", "back_to_back")
        settings = {key: getattr(layout, key) for key in keys} | settings
        self.call_client(
            lambda client: create_job(
                client, self.federation, job, path, settings, accepts_disclosure=True
            )
        )

    def wait_for_more_versions(self, count, timeout_seconds, jobs=(DEFAULT_JOB, SECOND_JOB)):
        versions = {job: self.checkers[job].head_version + count for job in jobs}

        def list_late_jobs():
            return [job for job in jobs if self.checkers[job].head_version < versions[job]]

        self.run_for(timeout_seconds, lambda: not list_late_jobs())
        require(not list_late_jobs(), f"liveness: {list_late_jobs()} lack the versions {versions}")
