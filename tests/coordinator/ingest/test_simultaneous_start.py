"""All sites of the main job start to upload when the plan is committed.

A fluid model drives one node's production queue, budget and state in virtual time. A site asks for
admission a few round trips after the plan, so the fastest links ask first.
"""

import asyncio
from dataclasses import dataclass

import pytest

from secagg.coordinator.ingest import transfer_queue
from secagg.coordinator.ingest.bandwidth import ADJUSTMENT_SECONDS, BandwidthBudget
from secagg.coordinator.ingest.state import IngestState
from secagg.coordinator.ingest.transfer_queue import TransferQueue, TransferRequest
from secagg.coordinator.ingest.upload_pacer import UploadPacer
from tests.coordinator.ingest.views import create_view

UPLOAD_SIZE = 20_000_000 * 25 // 8
"""At full width, also for the slowest links."""
PLAN_TIME = 185.0
STEP_SECONDS = 0.1
COMMIT_SECONDS = 1.0
ROUND_TRIP_COUNT = 5
"""The request for the upload, the handshakes of TCP and TLS, and the request for admission."""
LINKS = {1000: (30, 0.01), 20: (90, 0.03), 5: (60, 0.06), 2: (20, 0.12)}
"""By upload rate in Mbps: the sites on one of three nodes, and their round trip in seconds."""


@dataclass
class Site:
    mbps: int
    requested_at: float
    request: TransferRequest | None = None
    started_at: float | None = None
    committed_at: float | None = None
    sent_size: float = 0.0

    @property
    def rate(self):
        return self.mbps * 125_000


class Node:
    def __init__(self, link_names, worker_count, node_rate, disk_size):
        self.now, self.node_rate, self.disk_size = PLAN_TIME, node_rate, disk_size
        self.sites = [
            Site(mbps, PLAN_TIME + ROUND_TRIP_COUNT * LINKS[mbps][1])
            for mbps in link_names
            for _ in range(LINKS[mbps][0])
        ]
        self.state = IngestState(create_view(size=UPLOAD_SIZE))
        self.budget = BandwidthBudget()
        self.budget.worker_count = worker_count
        self.pacer = UploadPacer(PLAN_TIME, 570.0, 570.0, lambda: self.now)
        self.queue = TransferQueue(
            self.budget, lambda: self.state.has_backlog(self.now), self.pacer
        )
        self.received_sizes = []
        """The total after each step."""
        self.peak_staged_size, self._commit_at, self._load, self._tasks = 0, 0.0, 0.0, []

    async def run_until_committed(self):
        step_index = 0
        while any(site.committed_at is None for site in self.sites):
            assert self.now < self.state.run.attempt.upload_deadline
            staged_size = sum(upload.staged_size for upload in self.state.uploads.values())
            self.peak_staged_size = max(self.peak_staged_size, staged_size)
            self.state.set_free_size(self.disk_size - staged_size)
            self.pacer.expected_end = self.estimate_end()
            self._request_admission()
            await asyncio.sleep(0)
            self.queue.start_transfers()
            step_index, self.now = step_index + 1, self.now + STEP_SECONDS
            self._receive_bytes()
            self.received_sizes.append(sum(site.sent_size for site in self.sites))
            self._commit_uploads()
            if step_index % round(ADJUSTMENT_SECONDS / STEP_SECONDS) == 0:
                self.budget.adjust_rate(self.now, 1 - self._load, is_link_full=False)

    def estimate_end(self):
        """Like the leader, assume that every upload runs at its link's rate from now on."""
        return self.now + max((UPLOAD_SIZE - site.sent_size) / site.rate for site in self.sites)

    def _request_admission(self):
        for slot, site in enumerate(self.sites):
            if site.request is None and site.requested_at <= self.now:
                site.request = TransferRequest(
                    key=slot,
                    size=UPLOAD_SIZE,
                    rate=site.rate,
                    seconds_left=self.state.run.attempt.upload_deadline - self.now,
                    phase_started_at=PLAN_TIME,
                    reserve_disk=lambda slot=slot, site=site: self.state.reserve_upload(
                        slot, site.rate, self.now
                    ),
                )
                waiting = self.queue.acquire_transfer_slot(site.request, 1e6)
                self._tasks.append(asyncio.create_task(waiting))

    def _receive_bytes(self):
        """TCP shares the node's rate equally, and a slower link leaves its rest to the others."""
        senders = [
            (slot, site)
            for slot, site in enumerate(self.sites)
            if site.request and site.request.has_started.is_set() and site.sent_size < UPLOAD_SIZE
        ]
        spare_rate = self.node_rate
        for index, (slot, site) in enumerate(sorted(senders, key=lambda item: item[1].rate)):
            rate = min(site.rate, spare_rate / (len(senders) - index))
            spare_rate -= rate
            site.started_at = site.started_at or self.now - STEP_SECONDS
            byte_count = int(min(rate * STEP_SECONDS, UPLOAD_SIZE - site.sent_size))
            site.sent_size += byte_count
            self.state.record_progress(slot, site.sent_size, byte_count, self.now)
            self.budget.record_progress(slot, byte_count, self.now)
            if site.sent_size == UPLOAD_SIZE:
                self.budget.end_transfer(slot)
                self.state.record_file_size(slot, UPLOAD_SIZE, self.now)
                self.state.record_verification(self.state.get_upload(slot), self.now, is_added=True)
        self._load = 1 - spare_rate / self.node_rate

    def _commit_uploads(self):
        state = self.state
        if state.pending_slots and self.now >= self._commit_at:
            for slot in state.pending_slots:
                self.sites[slot].committed_at = self.now
            closed_slots = [slot for slot, site in enumerate(self.sites) if site.committed_at]
            view = create_view(closed_slots, size=UPLOAD_SIZE)
            state.adopt_view(view, state.sequence_number, self.now)
        delay_seconds = state.get_checkpoint_delay(
            self.now,
            should_flush=all(site.sent_size == UPLOAD_SIZE for site in self.sites),
            needs_disk=self.queue.is_waiting_for_disk,
        )
        if delay_seconds == 0:
            state.begin_checkpoint()
            self._commit_at = self.now + COMMIT_SECONDS


def run_node(monkeypatch, link_names, worker_count=2, node_rate=125e6, disk_size=20e9):
    node = Node(link_names, worker_count, node_rate, disk_size)
    monkeypatch.setattr(transfer_queue, "get_monotonic_time", lambda: node.now)
    asyncio.run(node.run_until_committed())
    return node


def get_start_delay(node, mbps):
    return max(site.started_at - site.requested_at for site in node.sites if site.mbps == mbps)


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, id="gigabit_node"),
        pytest.param({"worker_count": 1}, id="one_worker"),
        pytest.param({"node_rate": 80e6}, id="slow_node"),
        pytest.param({"disk_size": 5e9}, id="small_disk"),
    ],
)
def test_slowest_links_start_at_once_and_finish_last(monkeypatch, options):
    node = run_node(monkeypatch, (1000, 20, 5, 2), **options)

    assert get_start_delay(node, 2) <= 1.5 * STEP_SECONDS
    last_site = max(node.sites, key=lambda site: site.committed_at)
    assert last_site.mbps == 2
    assert last_site.committed_at < PLAN_TIME + UPLOAD_SIZE / last_site.rate + 2 * COMMIT_SECONDS
    assert node.peak_staged_size <= 0.7 * node.disk_size


@pytest.mark.parametrize(("burst_budget_fraction", "is_delayed"), [(None, False), (1.0, True)])
def test_faster_links_leave_bandwidth_to_slower_ones_that_ask_later(
    monkeypatch, burst_budget_fraction, is_delayed
):
    """A link of 5 Mbps is not slow enough to bypass the budget, but is the critical path here."""
    if burst_budget_fraction is not None:
        monkeypatch.setattr(transfer_queue, "_BURST_BUDGET_FRACTION", burst_budget_fraction)

    node = run_unpaced_node(monkeypatch, (20, 5))

    assert (get_start_delay(node, 5) > 3) is is_delayed


def get_peak_gbps(node):
    """Return the highest mean over 10 s of three such nodes."""
    step_count, sizes = round(10 / STEP_SECONDS), node.received_sizes
    peak_size = max(end - start for start, end in zip(sizes, sizes[step_count:], strict=False))
    return 3 * 8 * peak_size / 10 / 1e9


def get_end_time(node):
    return max(site.committed_at for site in node.sites)


def run_unpaced_node(monkeypatch, link_names, **options):
    with monkeypatch.context() as patch:
        patch.setattr(UploadPacer, "can_start", lambda *_: True)
        return run_node(patch, link_names, **options)


def test_pacing_lowers_the_traffic_peak_of_the_main_job(monkeypatch):
    options = {"link_names": (1000, 20, 5, 2), "worker_count": 4, "node_rate": 1250e6}

    assert get_peak_gbps(run_node(monkeypatch, **options)) < 2.5
    assert get_peak_gbps(run_unpaced_node(monkeypatch, **options)) > 5


@pytest.mark.parametrize("link_names", [(1000, 20, 5, 2), (1000, 20, 5), (1000, 20), (1000, 2)])
@pytest.mark.parametrize("node_rate", [80e6, 125e6, 1250e6])
def test_pacing_does_not_lengthen_the_phase(monkeypatch, link_names, node_rate):
    paced_node = run_node(monkeypatch, link_names, node_rate=node_rate)
    unpaced_node = run_unpaced_node(monkeypatch, link_names, node_rate=node_rate)

    assert get_end_time(paced_node) <= get_end_time(unpaced_node) + COMMIT_SECONDS


@pytest.mark.parametrize("node_rate", [44e6, 50e6])
def test_pacing_leaves_a_saturated_node_busy(monkeypatch, node_rate):
    """The node is the critical path. Its budget settles at 84 to 100% of its rate in any case."""
    node = run_node(monkeypatch, (1000, 20, 5, 2), node_rate=node_rate)

    assert get_end_time(node) - PLAN_TIME < 1.1 * len(node.sites) * UPLOAD_SIZE / node_rate


def test_pacing_does_not_delay_the_slowest_links(monkeypatch):
    assert get_start_delay(run_node(monkeypatch, (20, 5)), 5) <= 3
