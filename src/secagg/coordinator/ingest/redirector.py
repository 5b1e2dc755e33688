"""Exchanges a node's load with its peers, and redirects the transfers that `Placement` selects.

A node asks its peers only while their loads could cause a redirect. Each request carries its own
load, from which the peers learn that it is slow. No leader takes part, and a peer that does not
answer in time gets no transfer.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Hashable
from typing import Any, NoReturn, TypeVar

from aiohttp import web

from secagg.concurrency import Notifier, get_monotonic_time, run_until_first_returns
from secagg.configuration import NodeAddress
from secagg.coordinator.http import create_response, read_body
from secagg.coordinator.ingest.client import get_report_seconds
from secagg.coordinator.ingest.messages import LOADS_PATH, NodeLoad, TransferProgress, UploadId
from secagg.coordinator.ingest.placement import PlacedTransfer, Placement
from secagg.coordinator.services import ProcessServices
from secagg.errors import SecaggError
from secagg.protocol.wire import decode, encode
from secagg.transport.errors import RedirectError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MAX_LOAD_BYTES = 2**12


class Redirector:
    """Owns the `Placement` of both directions of a node."""

    def __init__(
        self,
        services: ProcessServices,
        stop_transfers: Callable[[list[PlacedTransfer]], Awaitable[None]],
    ) -> None:
        """`stop_transfers` ends the requests of running transfers, whose sites then ask again."""
        self._services, self._stop_transfers = services, stop_transfers
        self.downloads, self.uploads = Placement(), Placement()
        self._peer_loads: dict[str, tuple[float, NodeLoad]] = {}
        """By node name, each with the time of its arrival."""
        self._requests: dict[str, asyncio.Task[None]] = {}
        self._request_added = Notifier()

    async def wait_or_redirect(
        self,
        placement: Placement,
        key: Hashable,
        transfer: PlacedTransfer,
        admission: Coroutine[Any, Any, ResultT],
    ) -> ResultT:
        """Return the result of `admission`, or raise `RedirectError`."""

        async def raise_when_redirected() -> NoReturn:
            await transfer.is_redirected.wait()
            raise RedirectError(str(transfer.target))

        self._update_settings()
        placement.add_request(key, transfer, get_monotonic_time())
        self._request_added.notify()
        try:
            with contextlib.closing(admission):
                if transfer.target is not None:
                    raise RedirectError(transfer.target)
                return await run_until_first_returns(raise_when_redirected(), admission)
        except RedirectError:
            if placement.transfers.get(key) is transfer:
                del placement.transfers[key]
            raise
        finally:
            placement.end_request(transfer, get_monotonic_time())

    def record_progress(self, link_number: int, reports: list[TransferProgress]) -> None:
        now = get_monotonic_time()
        downloads = {item.worker_transfer: item for item in self.downloads.transfers.values()}
        for report in reports:
            worker_transfer = (link_number, report.transfer)
            if isinstance(report.transfer, UploadId):
                placement, transfer = self.uploads, self.uploads.transfers.get(report.transfer)
            else:
                placement, transfer = self.downloads, downloads.get(worker_transfer)
            if transfer is None:
                continue
            if report.has_ended:
                # The end of an upload's previous request may follow the site's next one.
                if transfer.worker_transfer or report.delivered_size >= transfer.bytes_left:
                    placement.end_transfer(transfer, now)
            else:
                transfer.worker_transfer = worker_transfer
                placement.record_progress(transfer, report.delivered_size, now)

    def _update_settings(self) -> None:
        links = self._services.links
        for placement in (self.downloads, self.uploads):
            placement.settings, placement.mean_rate = links.settings, links.workload.node_rate
            placement.is_link_full = links.health.latencies.is_link_full

    def _measure_load(self) -> NodeLoad:
        self._update_settings()
        now = get_monotonic_time()
        return NodeLoad(
            self._services.config.name,
            self.downloads.measure_load(now),
            self.uploads.measure_load(now),
        )

    async def exchange_loads(self, request: web.Request) -> web.Response:
        self._adopt_load(decode(await read_body(request, _MAX_LOAD_BYTES), NodeLoad))
        return create_response(self._measure_load())

    def _adopt_load(self, load: NodeLoad) -> None:
        self._peer_loads[load.name] = (get_monotonic_time(), load)
        self.downloads.peers[load.name], self.uploads.peers[load.name] = load.download, load.upload

    def _forget_old_loads(self) -> None:
        oldest_time = get_monotonic_time() - self._services.links.settings.liveness_timeout_seconds
        names = {node.name for node in self._services.peers.list_other_nodes()}
        for name, (received_at, _) in list(self._peer_loads.items()):
            if received_at < oldest_time or name not in names:
                del self._peer_loads[name], self.downloads.peers[name], self.uploads.peers[name]

    async def _request_load(self, node: NodeAddress, body: bytes) -> None:
        peers = self._services.peers
        with contextlib.suppress(SecaggError):
            answer = await peers.client.request(
                peers.get_core_endpoint(node),
                "POST",
                LOADS_PATH,
                body=body,
                timeout_seconds=self._services.links.settings.liveness_timeout_seconds,
            )
            self._adopt_load(decode(answer, NodeLoad))

    async def _request_loads(self, load: NodeLoad, timeout_seconds: float) -> None:
        """A request outlasts `timeout_seconds`, because a full link delays the handshake too."""
        self._requests = {name: task for name, task in self._requests.items() if not task.done()}
        for node in self._services.peers.list_other_nodes():
            if node.name not in self._requests:
                request = self._request_load(node, encode(load))
                self._requests[node.name] = asyncio.create_task(request)
        if self._requests:
            await asyncio.wait(self._requests.values(), timeout=timeout_seconds)

    async def run(self) -> NoReturn:
        try:
            while True:
                await self._request_added.wait_until(
                    lambda: self.downloads.transfers or self.uploads.transfers
                )
                while await self._place_transfers():
                    pass
                self._peer_loads.clear()
                self.downloads.peers.clear()
                self.uploads.peers.clear()
        finally:
            for task in self._requests.values():
                task.cancel()

    async def _place_transfers(self) -> bool:
        """Take one interval. Return whether another one is needed."""
        interval_seconds = get_report_seconds(self._services.links.settings)
        load, started_at = self._measure_load(), get_monotonic_time()
        placements = {"downloads": self.downloads, "uploads": self.uploads}
        if needs_peers := any(item.needs_peers(started_at) for item in placements.values()):
            await self._request_loads(load, interval_seconds / 2)
        self._forget_old_loads()
        for direction, placement in placements.items():
            if transfers := placement.select_redirects(get_monotonic_time()):
                counts = Counter(str(item.target) for item in transfers)
                logger.info("redirecting %s: %s", direction, dict(counts))
                logger.debug("load=%s peers=%s", load, placement.peers)
            # This repeats, because a worker may not yet have started the transfer.
            await self._stop_transfers(
                [item for item in placement.transfers.values() if item.target]
            )
        await asyncio.sleep(started_at + interval_seconds - get_monotonic_time())
        return needs_peers or any(item.transfers for item in placements.values())
