"""Several jobs' uploads on one link, in virtual time. The node and the link are in memory."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.concurrency import Notifier, get_monotonic_time, wait_until_cancelled
from secagg.errors import UnavailableError
from secagg.protocol.messages import UploadProgress
from secagg.protocol.rounds.pacing import MIN_QUEUED_BYTES
from secagg.protocol.wire import encode
from secagg.site.network.link import Link, LinkState
from secagg.site.network.link_queue import LinkQueue
from secagg.site.observer import SiteObserver
from secagg.site.rounds.uploads import UploadTransfer
from secagg.site.trainers.trainer_deadline import TrainerDeadline
from secagg.transport.client import CHUNK_BYTES
from secagg.transport.errors import ErrorCode, RequestError
from tests.coordinator.test_probe_schedule import VirtualTimeLoop
from tests.site.test_link import NODE, STATUS

RATE = 2**19
"""In bytes a second. All sizes below are given as seconds at this rate."""
NODE_STALL_SECONDS = 30
BLOCK = bytes(CHUNK_BYTES)


class InlineLoop(VirtualTimeLoop):
    async def run_in_executor_inline(self, function, *arguments):
        return function(*arguments)

    def run_in_executor(self, executor, function, *arguments):
        return self.create_task(self.run_in_executor_inline(function, *arguments))


class Site:
    def __init__(self):
        self.state, self.wire = LinkState(), asyncio.Lock()
        self.state.upload.estimator.add_lower_bound(RATE, 0.0)
        self.rates = []

    async def carry_bytes(self, size):
        async with self.wire:
            await asyncio.sleep(size / RATE)
        self.rates.append(self.state.upload.estimator.rate)


class Job(SiteObserver):
    """Stands in for one job's connection and for its node."""

    heartbeat_seconds, is_node_slow = 3.0, False

    def __init__(self, seconds, deadline, start=0.0, admitted_at=0.0, stall=(math.inf, math.inf)):
        self.size, self.deadline, self.start = int(seconds * RATE), deadline, start
        self.admitted_at, self.stall = admitted_at, stall
        self.client, self.changed = self, Notifier()
        self.status = replace(STATUS, run=bytes(32), upload_bytes=self.size)
        self.offset, self.ended_at, self.longest_gap_seconds = 0, math.inf, 0.0

    def join_site(self, site):
        self.site, self.link = site, Link(self, self, site.state)
        self.link.set_deadline(self.status.run, self.deadline)

    async def upload(self):
        await asyncio.sleep(self.start)
        upload = SimpleNamespace(
            size=self.size,
            digest=b"",
            planes=None,
            read_from=lambda offset: BLOCK[: self.size - offset],
        )
        await UploadTransfer(self, self, self.link.upload, b"run", upload).send_until_cancelled()

    async def call(self, operation):
        while True:
            with contextlib.suppress(UnavailableError):
                return await operation(NODE)

    async def request(self, endpoint, method, path, *, params, body=None, **options):
        if method == "POST":
            await asyncio.sleep(max(0.05, self.admitted_at - get_monotonic_time()))
            self.stated_rate = params["rate"]
            return encode(UploadProgress(self.offset, self.offset == self.size))
        assert params["offset"] == self.offset
        received_at = get_monotonic_time()
        async for chunk in body:
            if self.stall[0] <= get_monotonic_time() < self.stall[1]:
                await asyncio.sleep(min(NODE_STALL_SECONDS, self.stall[1] - get_monotonic_time()))
                raise UnavailableError("timeout")
            await self.site.carry_bytes(len(chunk))
            now = get_monotonic_time()
            self.longest_gap_seconds = max(self.longest_gap_seconds, now - received_at)
            self.offset, received_at = self.offset + len(chunk), now
        self.ended_at = get_monotonic_time()

    async def send_report(self):
        pass

    def move_to_next_node(self):
        pass


def run_virtually(coroutine):
    with asyncio.Runner(loop_factory=InlineLoop) as runner:
        return runner.run(coroutine)


def run_uploads(*jobs):
    """Return the site, and the time at which each upload ended."""

    async def run_site():
        site = Site()
        for job in jobs:
            job.join_site(site)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(600):
                await asyncio.gather(*(job.upload() for job in jobs))
        return site

    return run_virtually(run_site()), [job.ended_at for job in jobs]


@pytest.mark.parametrize(
    ("jobs", "expected_ends"),
    [
        pytest.param([(100, 400), (100, 120), (100, 250)], [300, 100, 200], id="deadline_order"),
        pytest.param([(100, 400), (50, 100, 30)], [150, 80], id="preemption"),
        pytest.param([(100, 300), (100, 300, 30)], [100, 200], id="equal_deadlines"),
        pytest.param([(100, 200), (4, 400, 30)], [104, 38], id="small_upload_is_exempt"),
        pytest.param([(100, math.inf), (7, 400, 30)], [107, 37], id="small_one_precedes_prefetch"),
        pytest.param([(50, 300, 0, 200), (100, 400)], [250, 100], id="not_admitted"),
        pytest.param([(50, 300, 0, 60), (100, 400)], [110, 150], id="admitted_later"),
        pytest.param([(200, 100), (100, 150)], [300, 100], id="late_upload_goes_last"),
    ],
)
def test_uploads_end_in_the_order_of_their_deadlines(jobs, expected_ends):
    jobs = [Job(*arguments) for arguments in jobs]

    site, ends = run_uploads(*jobs)

    assert ends == pytest.approx(expected_ends, abs=2)
    assert max(job.longest_gap_seconds for job in jobs) < 2, "a waiting request stayed open"
    assert 0.9 * RATE < min(site.rates) <= max(site.rates) < 1.1 * RATE


def test_prefetch_for_an_announced_attempt_preempts_the_refresh_of_an_idle_job():
    """Neither has a deadline. Both directions have the same queue, so uploads stand in."""
    refresh, prefetch = Job(300, math.inf), Job(100, math.inf, start=30)

    async def run_site():
        site = Site()
        for job in (refresh, prefetch):
            job.join_site(site)
            job.status = replace(job.status, run=None, is_in_next_sample=job is prefetch)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(600):
                await asyncio.gather(refresh.upload(), prefetch.upload())

    run_virtually(run_site())

    assert [refresh.ended_at, prefetch.ended_at] == pytest.approx([400, 130], abs=2)


def test_uploads_that_share_the_link_miss_the_first_deadline(monkeypatch):
    monkeypatch.setattr(LinkQueue, "is_blocked", lambda queue, transfer: False)

    _, ends = run_uploads(Job(100, 400), Job(100, 120))

    assert min(ends) > 190


def test_stalled_upload_neither_blocks_another_job_nor_lowers_the_rate():
    site, ends = run_uploads(Job(100, 300, stall=(20, math.inf)), Job(150, 400))

    assert ends == [math.inf, pytest.approx(20 + 6 + 150, abs=2)]
    assert min(site.rates) > 0.9 * RATE


def test_upload_regains_its_turn_after_a_stall():
    _, ends = run_uploads(Job(100, 200, stall=(20, 40)), Job(150, 400))

    assert ends == pytest.approx([40 + 8 + 80, 256], abs=3)


@settings(max_examples=25, deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.integers(10, 60), st.integers(0, 100)), min_size=2, max_size=4))
def test_every_feasible_set_of_deadlines_is_met(uploads):
    """The deadlines come from sending the uploads one after the other, in the drawn order."""
    jobs, end = [], 0
    for seconds, start in uploads:
        end = max(end, start) + seconds + 3
        jobs.append(Job(seconds, end + MIN_QUEUED_BYTES / RATE, start))

    _, ends = run_uploads(*jobs)

    assert all(end <= job.deadline for end, job in zip(ends, jobs, strict=True))


@pytest.mark.parametrize(
    ("other_deadline", "expected_seconds"),
    [(540, 100), (400, 0), (580, 0)],
    ids=["just_before", "long_before", "later"],
)
def test_trainer_and_node_leave_time_for_an_upload_that_comes_first(
    other_deadline, expected_seconds
):
    async def plan_upload(*jobs):
        site = Site()
        for job in jobs:
            job.join_site(site)
        link, status = jobs[0].link, replace(jobs[0].status, queue_seconds=0.0)
        seconds = TrainerDeadline(link).plan_training_seconds(570, 4, status)
        return seconds, link.upload.get_effective_rate(jobs[0].size)

    alone_seconds, _ = run_virtually(plan_upload(Job(100, 570)))
    seconds, rate = run_virtually(plan_upload(Job(100, 570), Job(100, other_deadline)))

    assert alone_seconds - seconds == pytest.approx(1.25 * expected_seconds)
    assert rate == RATE * 100 // (100 + expected_seconds)


def test_hung_probe_of_one_job_does_not_block_the_upload_of_another():
    async def run_site():
        site, prober, job = Site(), Job(100, 300), Job(100, 400, start=1)
        prober.join_site(site)
        job.join_site(site)
        prober.link.upload._time_probe = lambda size: wait_until_cancelled()
        probes = prober.link.upload.probe_when_stale(lambda status: status.upload_bytes)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(200):
                await asyncio.gather(probes, job.upload())
        return job.ended_at

    assert run_virtually(run_site()) == pytest.approx(106, abs=1)


def test_link_has_spare_time_only_for_one_job_and_before_the_deadline():
    async def list_flags():
        site, first, second = Site(), Job(20, deadline=500), Job(20, deadline=900)
        first.join_site(site)
        flags = [first.link.upload.has_spare_time]
        second.join_site(site)
        flags.append(first.link.upload.has_spare_time)
        second.status = replace(second.status, run=None)
        flags.append(first.link.upload.has_spare_time)
        first.link.set_deadline(first.status.run, 2)
        return [*flags, first.link.upload.has_spare_time]

    assert asyncio.run(list_flags()) == [True, False, True, False]


class RefusedJob(Job):
    """Its node has no space for it."""

    moved_at = math.inf

    async def request(self, *arguments, **options):
        await asyncio.sleep(15)
        raise RequestError(ErrorCode.NO_SPACE, "the staging directory has no space")

    def move_to_next_node(self):
        self.moved_at = min(self.moved_at, get_monotonic_time())


class CommittedJob(Job):
    """Its upload is committed after 120 s."""

    async def upload(self):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(120):
                await super().upload()


def test_job_without_space_changes_nodes_only_after_the_other_jobs_upload_is_committed():
    refused_job = RefusedJob(100, 300)

    _, ends = run_uploads(refused_job, CommittedJob(100, 400))

    assert ends[1] == pytest.approx(100, abs=2)
    assert 120 <= refused_job.moved_at < 140
