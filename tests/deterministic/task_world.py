"""A world whose sites also run a task, and a checker of what they release for it."""

import asyncio
import contextlib
import functools
from collections import Counter

import pytest

from secagg.administration.control.tasks import TaskOptions, submit_task, wait_for_record
from secagg.administration.queries.tasks import load_task_result
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.messages import KeysAnswer, RevealAnswer
from secagg.protocol.task_values import encode_values
from secagg.protocol.tasks.messages import PartAnswer
from secagg.site.agent import SiteAgent
from secagg.site.tasks.duty import TaskDuty
from secagg.storage.ledger.entry import decode_entry
from tests.deterministic.checker import require
from tests.deterministic.environment import get_process_loop
from tests.deterministic.job_world import JobWorld
from tests.deterministic.world import SiteMonitor, World, open_world
from tests.protocol.memory_task import assert_sums, create_arrays

TASK = "statistics"


class SiteFunctions:
    def __init__(self, world, index):
        self._world, self._index = world, index
        self.evaluator_jobs = ["default"]

    def has_function(self, request):
        return self._index not in self._world.declining_sites

    async def compute_values(self, call):
        world = self._world
        world.call_counts[call.request.task_id, self._index] += 1
        await asyncio.sleep(world.seconds_by_site.get(self._index, 0.05))
        return encode_values(world.arrays[self._index])


class TaskWorld(World):
    call_client = JobWorld.call_client

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.arrays = [create_arrays(index) for index in range(len(self.sites))]
        self.declining_sites, self.sites_without_trainer = set(), set()
        self.seconds_by_site = {}
        self.call_counts = Counter()
        self.on_answer = lambda index, answer: None
        """Called just before a site sends an answer of a task."""
        self._first_answers = {}

    async def _run_site(self, machine, index):
        produce_update = functools.partial(self.workload.produce_update, index)
        await SiteAgent(
            machine.directory,
            None if index in self.sites_without_trainer else produce_update,
            observer=SiteMonitor(self, machine),
            verification_cache=self._verification_cache,
            functions=SiteFunctions(self, index),
        ).run()

    def _handle_commit(self, node, value):
        """No further job trains in this world, so only the ledger checks its entries."""
        if (entry := decode_entry(value)).job_id == DEFAULT_JOB:
            super()._handle_commit(node, value)
        else:
            self.run_check(self.ledger.check_commit, entry)

    def check_read(self, job, reader, head_digest):
        if job == DEFAULT_JOB:
            super().check_read(job, reader, head_digest)

    def check_answer(self, machine, answer):
        self.checker.shares.record_message(machine, answer)
        if isinstance(answer, KeysAnswer | PartAnswer | RevealAnswer):
            key = (machine, type(answer), answer.run, getattr(answer, "part_index", 0))
            is_repeated = self._first_answers.setdefault(key, answer) == answer
            require(is_repeated, f"{machine} sent two different {key[1].__name__} in one run")
        if isinstance(answer, PartAnswer):
            is_new_mask = self._first_answers.setdefault(answer.data, key) == key
            require(is_new_mask, f"{machine} used one mask in two runs")
        require(max(self.call_counts.values(), default=0) <= 1, "a function ran twice for a task")

    def submit_task(self, **options):
        return self.call_client(
            lambda client: submit_task(
                client, self.federation, TASK, options=TaskOptions(**options)
            )
        )

    def wait_for_record(self, request):
        return self.call_client(lambda client: wait_for_record(client, request))

    def check_result(self, record):
        """Compare with the plaintext sum, and return the indexes of the counted sites."""
        result = self.call_client(lambda client: load_task_result(client, record))
        survivors = {self.site_indexes[site_id] for site_id in result.site_ids}
        assert_sums(result.sums, [self.arrays[index] for index in survivors])
        self.groups = [set(group) for group in result.roster.groups]
        if not record.request.accepts_disclosure:
            assert survivors == {
                index for item in self.groups if item <= survivors for index in item
            }
        return survivors

    def run_task(self, **options):
        return self.check_result(self.wait_for_record(self.submit_task(**options)))

    def find_group(self, index):
        return next(group for group in self.groups if index in group)


@contextlib.contextmanager
def open_task_world(seed, layout, **options):
    answer_request = TaskDuty.answer_request

    async def observe_answer(duty, request):
        if (answer := await answer_request(duty, request)) is not None:
            machine = get_process_loop().machine
            world.run_check(world.check_answer, machine, answer)
            world.on_answer(world.site_indexes[machine.name], answer)
        return answer

    with (
        pytest.MonkeyPatch.context() as patch,
        open_world(seed, layout, world_type=TaskWorld, **options) as world,
    ):
        patch.setattr(TaskDuty, "answer_request", observe_answer)
        yield world
