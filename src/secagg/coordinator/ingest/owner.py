"""The core's side of ingest: it admits the node's transfers, and owns its staged uploads."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Hashable
from typing import NoReturn

from aiohttp import WSMsgType, web

from secagg.cluster.cpu_quota import get_usable_core_count
from secagg.concurrency import (
    Notifier,
    get_monotonic_time,
    run_until_first_raises,
    run_until_first_returns,
    wait_for_event,
)
from secagg.coordinator.http import create_response
from secagg.coordinator.ingest import messages
from secagg.coordinator.ingest.bandwidth import ADJUSTMENT_SECONDS, SAMPLE_SECONDS, BandwidthBudget
from secagg.coordinator.ingest.corruption import CorruptionHistory
from secagg.coordinator.ingest.cpu_meter import CpuMeter, get_available_fraction
from secagg.coordinator.ingest.download_pacer import DownloadPacer
from secagg.coordinator.ingest.messages import Reply, UploadId
from secagg.coordinator.ingest.mirroring import read_batch
from secagg.coordinator.ingest.placement import PlacedTransfer
from secagg.coordinator.ingest.redirector import Redirector
from secagg.coordinator.ingest.run_ingest import RunIngest
from secagg.coordinator.ingest.transfer_queue import TransferQueue, TransferRequest
from secagg.coordinator.services import NodeServices, ProcessServices
from secagg.errors import UnavailableError
from secagg.protocol.rounds.pacing import is_slow
from secagg.protocol.rounds.scheduling import get_idle_seconds
from secagg.protocol.rounds.view import RunView
from secagg.protocol.wire import decode, encode
from secagg.transport.errors import ErrorCode, RedirectError, RequestError

logger = logging.getLogger(__name__)

_RETAINED_ROUND_COUNT = 2
"""The upload memory returns its pages after this many `round_seconds` without an upload phase."""
_PREFETCH_PAUSE_SECONDS = 15.0
"""After the link was last full during uploads. A pause relieves it, so it must outlast that."""


def _get_upload_run(services: NodeServices) -> RunView | None:
    run = view.run if (view := services.follower.view) else None
    return run if run and run.open_slots.any() else None


class IngestOwner:
    """Decides in the core process when the transfers of the node's workers may start.

    Each worker's `IngestClient` connects to `handle_worker`. Each job has its own uploads and its
    own pacer, and all jobs share the bandwidth budgets and the disk.
    """

    def __init__(self, services: ProcessServices) -> None:
        self._services, self._links = services, services.links
        self._upload_budget = BandwidthBudget()
        self._download_budget = BandwidthBudget()
        self._download_queue = TransferQueue(self._download_budget)
        self._download_pacers: defaultdict[str, DownloadPacer] = defaultdict(DownloadPacer)
        """By job."""
        self._paced_downloads: dict[Hashable, asyncio.Event] = {}
        """The event is set when the pacer lets the download start."""
        self._prefetches_paused_until = -math.inf
        self._refreshes_paused_until = -math.inf
        """Both are in monotonic time."""
        self._transfers_changed = Notifier()
        self._corruptions = CorruptionHistory()
        self._link_numbers = itertools.count()
        self._worker_cpu_loads: dict[int, float] = {}
        """By link number, of the workers that have reported since the last adjustment."""
        self._ingests: dict[bytes, RunIngest] = {}
        """By run digest. Each job has at most one."""
        self._ingest_changed = Notifier()
        self._redirector = Redirector(services, self._stop_transfers)
        self._websockets: dict[int, web.WebSocketResponse] = {}
        """By link number."""
        self._links.attachment_callbacks.append(self._report_uploads)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(messages.INGEST_PATH, self.handle_worker),
            web.post(messages.MIRRORS_PATH, self.receive_mirrors),
            web.post(messages.LOADS_PATH, self._redirector.exchange_loads),
        ]

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            self._services.run_for_each_job("ingest", self._follow_runs),
            self._adjust_budgets(),
            self._pace_downloads(),
            self._report_corruption(),
            self._redirector.run(),
        )

    async def _stop_transfers(self, transfers: list[PlacedTransfer]) -> None:
        for link_number, key in filter(None, (item.worker_transfer for item in transfers)):
            if (websocket := self._websockets.get(link_number)) is not None:
                with contextlib.suppress(ConnectionError):
                    await websocket.send_bytes(encode(messages.StopTransfer(key)))

    async def _pace_downloads(self) -> NoReturn:
        while True:
            await self._transfers_changed.wait_until(lambda: self._paced_downloads)
            self._download_budget.allow_burst(self._links.workload.node_rate)
            await asyncio.sleep(SAMPLE_SECONDS)
            for job, view in self._links.views.items():
                now, state = self._links.clock.get_time(), self._links.states.get(job)
                for key in self._download_pacers[job].select_downloads(view, now, state):
                    self._paced_downloads[key].set()

    async def _wait_for_pacer(
        self, key: Hashable, call: messages.ReserveDownload, timeout_seconds: float
    ) -> None:
        """Raise RequestError with the code BUSY if the site must ask again."""
        if call.model is None or (view := self._links.views.get(call.job)) is None:
            return
        pacer = self._download_pacers[call.job]
        now, state = self._links.clock.get_time(), self._links.states.get(call.job)
        if not pacer.add_request(key, call.model, call.rate, view, now, state):
            return
        may_start = self._paced_downloads[key] = asyncio.Event()
        self._transfers_changed.notify()
        try:
            await wait_for_event(may_start, timeout_seconds)
        finally:
            del self._paced_downloads[key]
            pacer.remove_request(key)
        if not may_start.is_set():
            raise RequestError(ErrorCode.BUSY, "downloads with less slack are ahead; try again")

    async def _report_corruption(self) -> NoReturn:
        def is_faulty() -> bool:
            return self._corruptions.is_node_faulty(self._links.clock.get_time())

        while True:
            await self._ingest_changed.wait_until(lambda: self._ingests or is_faulty())
            await asyncio.sleep(SAMPLE_SECONDS)
            if is_faulty():
                self._services.health.report_failure("it corrupts the uploads that it stages")

    def _report_uploads(self) -> None:
        for ingest in self._ingests.values():
            ingest.report_uploads()

    async def _follow_runs(self, services: NodeServices) -> NoReturn:
        retention_seconds: float | None = 0.0
        while True:
            await self._links.changed.wait_until(
                lambda: _get_upload_run(services), retention_seconds
            )
            if (run := _get_upload_run(services)) is None:
                retention_seconds = None
                await asyncio.to_thread(services.staging.memory.release_free_pages)
            else:
                retention_seconds = _RETAINED_ROUND_COUNT * run.attempt.settings.round_seconds
                await self._ingest_run(services, run)
            del run  # It holds the base model, which the next version replaces.

    async def _ingest_run(self, services: NodeServices, run: RunView) -> None:
        services.staging.memory.scale_capacity(
            [
                view.policy.sample_size * view.pacing.upload_size
                for view in self._links.views.values()
                if get_idle_seconds(view.state, 0.0) < math.inf or view.run is not None
            ]
        )
        ingest = RunIngest(
            services,
            run,
            self._upload_budget,
            self._corruptions,
            self._ingests.values(),
            self._redirector,
        )

        async def wait_until_closed() -> None:
            while (
                current := _get_upload_run(services)
            ) and current.state.digest == run.state.digest:
                ingest.changed.notify()
                await self._links.changed.wait()

        async def serve_uploads() -> None:
            await ingest.load_files()
            self._ingests[ingest.digest] = ingest
            self._ingest_changed.notify()
            await ingest.run()

        try:
            await run_until_first_returns(wait_until_closed(), serve_uploads())
        finally:
            self._ingests.pop(ingest.digest, None)
            ingest.close()
        await ingest.delete_files()

    def _has_transfers(self) -> bool:
        return not (self._upload_budget.is_idle and self._download_budget.is_idle)

    async def _adjust_budgets(self) -> NoReturn:
        meter = CpuMeter()
        while True:
            if not self._has_transfers():
                await self._transfers_changed.wait_until(self._has_transfers)
                meter = CpuMeter()
            await asyncio.sleep(ADJUSTMENT_SECONDS)
            report = self._services.health.report
            cpu_load = report.cpu_load + sum(self._worker_cpu_loads.values())
            self._worker_cpu_loads.clear()
            idle_fraction = get_available_fraction(
                meter.measure_idle_fraction(),
                cpu_load / get_usable_core_count(),
                report.step_seconds,
            )
            is_link_full = self._services.health.latencies.is_link_full
            for budget in (self._upload_budget, self._download_budget):
                budget.adjust_rate(
                    get_monotonic_time(),
                    idle_fraction,
                    is_link_full=is_link_full,
                    required_rate=self._links.workload.node_rate,
                )
            self._pause_prefetches(is_link_full=is_link_full)
            self._download_queue.start_transfers()

    def _pause_prefetches(self, *, is_link_full: bool) -> None:
        """Both directions may share a limit, and a queue in either delays the other's ACKs.

        That also slows the uploads that never wait for the budget, which end their rounds.
        """
        if is_link_full:
            self._refreshes_paused_until = get_monotonic_time() + _PREFETCH_PAUSE_SECONDS
            if self._ingests:
                self._prefetches_paused_until = self._refreshes_paused_until

    async def _wait_for_ingest(self, run: bytes) -> RunIngest:
        """The sender's view may be ahead of this process's."""
        timeout_seconds = self._links.longest_liveness_seconds if self._links.states else 0.0
        await self._ingest_changed.wait_until(lambda: self._ingests.get(run), timeout_seconds)
        if (ingest := self._ingests.get(run)) is None:
            raise UnavailableError("the core of this node does not accept the run's uploads")
        return ingest

    async def receive_mirrors(self, request: web.Request) -> web.Response:
        batch, data = await read_batch(request.content)
        ingest = await self._wait_for_ingest(batch.run)
        return create_response(await ingest.mirroring.receive_batch(batch.ranges, data))

    async def handle_worker(self, request: web.Request) -> web.StreamResponse:
        websocket = web.WebSocketResponse(compress=False)
        await websocket.prepare(request)
        link_number = next(self._link_numbers)
        tasks: dict[int, asyncio.Task[None]] = {}

        async def send_reply(call: messages.Call) -> None:
            reply = await self._answer_call(link_number, call)
            with contextlib.suppress(ConnectionError):
                await websocket.send_bytes(encode(reply))
            del tasks[call.number]
            self._transfers_changed.notify()

        self._count_workers(1)
        self._websockets[link_number] = websocket
        try:
            while (frame := await websocket.receive()).type is WSMsgType.BINARY:
                message = decode(frame.data, messages.WorkerMessage)
                if isinstance(message, messages.ProgressReport):
                    self._worker_cpu_loads[link_number] = message.cpu_load
                    self._record_progress(link_number, message.transfers)
                elif isinstance(message, messages.CancelCall):
                    if (task := tasks.pop(message.number, None)) is not None:
                        task.cancel()
                else:
                    tasks[message.number] = asyncio.create_task(send_reply(message))
        finally:
            self._count_workers(-1)
            del self._websockets[link_number]
            for task in tasks.values():
                task.cancel()
        return websocket

    def _count_workers(self, change: int) -> None:
        self._upload_budget.worker_count += change
        self._download_budget.worker_count += change

    async def _answer_call(self, link_number: int, call: messages.Call) -> Reply:
        try:
            if isinstance(call, messages.ReserveDownload):
                await self._place_download(link_number, call)
                return Reply(call.number)
            ingest = await self._wait_for_ingest(call.upload.run)
            if isinstance(call, messages.CompleteUpload):
                await ingest.complete_upload(call.upload.slot)
                return Reply(call.number)
            return Reply(call.number, await ingest.reserve_upload(call))
        except RedirectError as error:
            return Reply(call.number, redirect_target=error.node_name)
        except RequestError as error:
            return Reply(call.number, error=(error.code, error.message))
        except (UnavailableError, OSError) as error:
            logger.warning("cannot accept an upload: %s", error)
            return Reply(call.number, error=(ErrorCode.UNAVAILABLE, str(error)))
        except Exception as error:
            logger.exception("cannot answer %s", type(call).__name__)
            return Reply(call.number, error=(ErrorCode.UNAVAILABLE, type(error).__name__))

    def _is_announced(self, call: messages.ReserveDownload) -> bool:
        """Without a view, every site counts as announced."""
        view = self._links.views.get(call.job)
        return view is None or call.model is None or call.model.site_index in view.next_sample

    async def _place_download(self, link_number: int, call: messages.ReserveDownload) -> None:
        """Raise RedirectError if another node would finish the download first."""
        key, placement = (link_number, call.number), self._redirector.downloads
        if (model := call.model) is None or model.avoided_names is None:
            return await self._reserve_download(key, call)
        settings = self._services.get_job(call.job).follower.get_loaded_state().current_settings
        transfer = PlacedTransfer(
            bytes_left=model.size,
            rate=call.rate,
            is_critical=is_slow(settings.upload_window_seconds, (call.size, call.rate)),
            avoided_names=model.avoided_names,
            worker_transfer=key,
        )
        admission = self._reserve_download(
            key, call, lambda: placement.redirect_or_start(transfer, get_monotonic_time())
        )
        await self._redirector.wait_or_redirect(
            placement, (call.job, model.site_index), transfer, admission
        )

    async def _reserve_download(
        self,
        key: Hashable,
        call: messages.ReserveDownload,
        redirect: Callable[[], bool] = lambda: False,
    ) -> None:
        state = self._services.get_job(call.job).follower.get_loaded_state()
        settings, requested_at = state.current_settings, get_monotonic_time()
        model, seconds_left = call.model, settings.upload_window_seconds
        is_prefetch = model is not None and not model.is_sampled
        # A congested node makes idle sites measure slow links, so their refreshes are never urgent.
        is_refresh = is_prefetch and not self._is_announced(call)
        is_fast = call.rate > 0 and not is_slow(seconds_left, (call.size, call.rate))
        can_wait = is_refresh or (is_prefetch and is_fast)
        paused_until = self._refreshes_paused_until if is_refresh else self._prefetches_paused_until
        if can_wait and (pause_seconds := paused_until - requested_at) > 0:
            await asyncio.sleep(min(pause_seconds, settings.liveness_timeout_seconds))
            raise RequestError(ErrorCode.BUSY, "more urgent transfers fill the link; try again")
        await self._wait_for_pacer(key, call, settings.liveness_timeout_seconds)
        if state.attempt is not None and not is_prefetch:
            seconds_left -= self._links.clock.get_time() - state.attempt.opened_at
        request = TransferRequest(
            key=key,
            size=call.size,
            rate=call.rate,
            seconds_left=seconds_left,
            is_background=call.is_background or is_refresh,
            is_prefetch=is_prefetch,
            deadline=self._links.clock.get_time() + seconds_left,
            redirect=redirect,
        )
        timeout_seconds = requested_at + settings.liveness_timeout_seconds - get_monotonic_time()
        await self._download_queue.acquire_transfer_slot(request, timeout_seconds)

    def _record_progress(
        self, link_number: int, transfers: list[messages.TransferProgress]
    ) -> None:
        now, cluster_time = get_monotonic_time(), self._links.clock.get_time()
        self._redirector.record_progress(link_number, transfers)
        for item in transfers:
            key: Hashable = (link_number, item.transfer)
            budget = self._download_budget
            if isinstance(item.transfer, UploadId):
                key, budget = item.transfer, self._upload_budget
                if (ingest := self._ingests.get(item.transfer.run)) is not None:
                    slot = item.transfer.slot
                    ingest.state.record_progress(slot, item.offset, item.byte_count, cluster_time)
            elif item.byte_count or item.has_ended:
                for pacer in self._download_pacers.values():  # Only one knows the key.
                    pacer.record_progress(key, item.offset, cluster_time, has_ended=item.has_ended)
            budget.record_progress(key, item.byte_count, now)
            if item.has_ended:
                budget.end_transfer(key)
        self._transfers_changed.notify()
        self._download_queue.start_transfers()
        if not any(item.has_ended for item in transfers):
            return  # Each run also tries its queue at every `SAMPLE_SECONDS`.
        # The run with the earliest deadline gets the bandwidth that has become free.
        for ingest in sorted(
            self._ingests.values(), key=lambda item: item.state.run.attempt.upload_deadline
        ):
            ingest.queue.start_transfers()
