"""Brings the site's model to the head version with the fewest bytes, resuming on any node."""

import asyncio
import contextlib
import functools
import logging
import random
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

import aiohttp

from secagg.concurrency import get_monotonic_time, run_in_thread_to_completion
from secagg.errors import ProtocolError
from secagg.protocol.catch_up import MAX_CATCH_UP_GAP, CatchUp, get_catch_up_path
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import Endpoint, Status
from secagg.protocol.rounds.pacing import MIN_QUEUED_BYTES
from secagg.protocol.wire import BlobRef, decode
from secagg.site.models.download_plan import (
    Step,
    create_catch_up_step,
    get_catch_up_timeout,
    select_plan,
)
from secagg.site.models.model_cache import ModelCache
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Link
from secagg.site.network.link_queue import PreemptedError
from secagg.site.observer import SiteObserver
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_BUSY_RETRY_SECONDS = 0.05
_FIRST_PREFETCH_FRACTIONS = (0.22, 0.55)
"""Of `round_seconds`, from the announcement. The sampled sites have their model by then."""
_MIN_NOT_FOUND_COUNT = 8
_MIN_NOT_FOUND_SECONDS = 2.0
"""A file counts as lost only after both limits, because one node may merely lag."""


class Downloader:
    """Downloads one job's models, as deltas from the model that the site holds or as whole files.

    The caller verifies the manifests, and passes them to `fetch_version`. A model is stored only if
    it has the digest of its manifest.
    """

    def __init__(
        self,
        connection: JobConnection,
        link: Link,
        models: ModelCache,
        observer: SiteObserver,
        is_model_needed: Callable[[], bool],
        get_training_milliseconds: Callable[[], int] = lambda: 0,
    ) -> None:
        self._get_training_milliseconds = get_training_milliseconds
        self.target_version: int | None = None
        self.bytes_left = 0
        self.held_digest: bytes | None = None
        self._held_version: int | None = None
        self._first_head_version: int | None = None
        self._connection, self._models, self._observer = connection, models, observer
        self._link, self._is_model_needed = link, is_model_needed
        self._failed_blobs: list[BlobRef] = []
        """Since the last installation."""
        self._catch_ups: list[Step] = []
        """They apply to the held model."""
        self._started_blobs: set[BlobRef] = set()
        """The unfinished downloads whose first byte this process wrote."""

    async def load_held_model(self) -> None:
        held = await run_in_thread_to_completion(self._models.get_held_version)
        self._held_version = held[0] if held else None
        self._set_held_digest(held[1] if held else None)

    async def start(self) -> None:
        """Return once a node has named the head version."""
        await self.load_held_model()
        while (status := self._connection.status) is None:
            await self._connection.changed.wait()
        self._first_head_version = status.head_version
        self._connection.changed.notify()

    def restart_refresh(self) -> None:
        """Treat the site as newly started, because it was closed or fetched the frozen part."""
        if (status := self._connection.status) is not None:
            self._first_head_version = status.head_version
        self._link.download.request_probes()

    def is_refresh_due(self, status: Status) -> bool:
        """Whether the site's next download would be the whole model, unless it fetches one now.

        That can take a slow link longer than the round between an announcement and its attempt.
        A refresh is due for two versions only, so a link that cannot keep up does not go on.
        """
        if (due_version := self._first_head_version) is None:
            return False
        if self._held_version is not None:
            due_version = max(due_version, self._held_version + MAX_CATCH_UP_GAP)
        return 0 <= status.head_version - due_version <= 1

    def should_refresh(self, status: Status) -> bool:
        """Only a complete series of probes can make an idle site download.

        The uplink is irrelevant, and a congested node lowers its measured rate at many sites.
        """
        link = self._link
        is_slow = link.has_slow_downlink and not link.download.needs_probes
        return is_slow and self.is_refresh_due(status)

    async def fetch_version(self, manifests: Sequence[Manifest]) -> None:
        """Hold the last of `manifests`, which are consecutive and verified."""
        while not await self._run_plan(manifests):
            pass

    async def _run_plan(self, manifests: Sequence[Manifest]) -> bool:
        """Return False if a step failed."""
        await self.load_held_model()
        steps = await self._report_plan(manifests)
        if self.bytes_left:
            await self._wait_until_download_is_due()
        if self._held_version is not None and await self._request_catch_up(
            self._held_version, manifests
        ):
            steps = await self._report_plan(manifests)
        self._models.delete_other_downloads(step.blob for step in steps)
        for step in steps:
            if not (await self._download_step(step) and await self._install_step(step)):
                return False
            self._held_version = step.manifest.version
            self._connection.changed.notify()
        self._connection.changed.notify()
        return True

    async def _wait_until_download_is_due(self) -> None:
        """A fast link prefetches only the base of its attempt: two downloads cost more than one.

        A site that has never trained is the exception. No node knows how long its download may
        wait at the opening, so it should then need only a delta.
        """
        connection = self._connection

        def is_urgent() -> bool:
            return self._is_model_needed() or self._link.is_slow

        def get_delay_seconds() -> float | None:
            return connection.status.prefetch_delay_seconds if connection.status else None

        timeout_seconds = None
        if connection.status is not None and not self._get_training_milliseconds():
            fraction = random.uniform(*_FIRST_PREFETCH_FRACTIONS)
            timeout_seconds = fraction * connection.status.round_seconds
        if await connection.changed.wait_until(
            lambda: is_urgent() or get_delay_seconds() is not None, timeout_seconds
        ):
            await connection.changed.wait_until(is_urgent, get_delay_seconds())

    def _set_held_digest(self, digest: bytes | None) -> None:
        if digest != self.held_digest:
            self._catch_ups.clear()
        self.held_digest = digest

    async def _report_plan(self, manifests: Sequence[Manifest]) -> list[Step]:
        steps = select_plan(
            manifests,
            self.held_digest,
            self._catch_ups,
            self._failed_blobs,
            self._count_missing_bytes,
        )
        self.target_version = manifests[-1].version
        self.bytes_left = self._count_missing_bytes(steps)
        await self._connection.send_report()
        return steps

    def _count_missing_bytes(self, steps: Sequence[Step]) -> int:
        return sum(
            max(0, step.blob.size - self._models.get_downloaded_size(step.blob)) for step in steps
        )

    async def _request_catch_up(self, held_version: int, manifests: Sequence[Manifest]) -> bool:
        """Return whether the node offers one. The stored blobs serve as well, with more bytes."""
        head, client = manifests[-1], self._connection.client
        timeout_seconds = get_catch_up_timeout(
            manifests,
            held_version,
            self.bytes_left,
            self._link.download.rate,
            is_slow_link=self._link.is_slow,
        )
        if timeout_seconds is None or self._failed_blobs:
            return False
        path = get_catch_up_path(held_version, head.version)
        with contextlib.suppress(TimeoutError, RequestError):
            async with asyncio.timeout(timeout_seconds):
                body = await self._call_until_served(lambda node: client.request(node, "GET", path))
            if (catch_up := decode(body, CatchUp)).base_digest == self.held_digest:
                step = create_catch_up_step(held_version, head, catch_up)
                self._catch_ups = [*self._catch_ups[-1:], step]
                return True
        return False

    async def _call_until_served(
        self, operation: Callable[[Endpoint], Coroutine[Any, Any, ResultT]]
    ) -> ResultT:
        route = self._link.download.route
        route.reset()
        while True:
            try:
                return await route.call(operation)
            except RequestError as error:
                if error.code is not ErrorCode.BUSY:
                    raise
            await asyncio.sleep(_BUSY_RETRY_SECONDS)

    async def _download_step(self, step: Step) -> bool:
        """Return False if the nodes do not have this file, so that another plan is needed."""
        refusal_times: list[float] = []

        async def download_unless_lost(endpoint: Endpoint) -> bool:
            try:
                await self._download(step, endpoint)
            except RequestError as error:
                if error.code is ErrorCode.NOT_FOUND:
                    refusal_times.append(get_monotonic_time())
                    has_lasted = refusal_times[-1] - refusal_times[0] >= _MIN_NOT_FOUND_SECONDS
                    if has_lasted and len(refusal_times) >= _MIN_NOT_FOUND_COUNT:
                        return False
                raise
            return True

        try:
            if await self._call_until_served(download_unless_lost):
                return True
            logger.warning("no node serves %s; trying other files", step.path)
        except RequestError:
            if step not in self._catch_ups:
                raise
        if step.is_delta or step.manifest.version != self.target_version:
            self._failed_blobs.append(step.blob)
        else:  # No other plan remains, and the files that failed earlier may have returned.
            self._failed_blobs.clear()
        return False

    async def _install_step(self, step: Step) -> bool:
        """Return False if the download must be repeated, and no node is at fault."""
        install = self._models.install_delta if step.is_delta else self._models.install_model
        self._set_held_digest(None)
        try:
            await run_in_thread_to_completion(functools.partial(install, step.manifest))
        except ProtocolError as error:
            if step.blob not in self._started_blobs:
                # A power loss damages partial files.
                logger.info("repeating a download that began before a restart: %s", error)
                return False
            if step.is_delta:
                self._failed_blobs.append(step.blob)
            raise
        self._started_blobs.clear()
        self._failed_blobs.clear()
        self._set_held_digest(step.manifest.model.digest)
        return True

    async def _download(self, step: Step, endpoint: Endpoint) -> None:
        while True:
            with contextlib.suppress(PreemptedError):
                return await self._download_remainder(step, endpoint)

    async def _download_remainder(self, step: Step, endpoint: Endpoint) -> None:
        offset, size = self._models.get_downloaded_size(step.blob), step.blob.size
        if offset >= size:
            return
        if offset == 0:
            self._started_blobs.add(step.blob)
        downlink = self._link.download
        await downlink.wait_for_turn(size - offset)
        await downlink.end_probes(size - offset)
        async with self._connection.client.open_response(
            endpoint,
            "GET",
            step.path,
            params=self._describe_download() if size - offset >= MIN_QUEUED_BYTES else None,
            headers={"Range": f"bytes={offset}-{size - 1}"},
            timeout_seconds=max(10.0, 10 * self._connection.heartbeat_seconds),
        ) as response:
            if response.status != 206 or response.content_length != size - offset:
                raise ProtocolError(f"{endpoint.name} did not answer with the requested range")
            await downlink.run_transfer(
                endpoint, size - offset, self._store_body(step.blob, response.content)
            )

    def _describe_download(self) -> dict[str, int | str]:
        """From these values the node decides when and where the download starts."""
        link = self._link
        params: dict[str, int | str] = {
            "rate": link.download.rate,
            "upload_rate": link.upload.rate,
            "left": self.bytes_left,
            **link.download.route.get_parameters(),
        }
        if self._is_model_needed():
            params["training_ms"] = self._get_training_milliseconds()
        return params

    async def _store_body(self, blob: BlobRef, body: aiohttp.StreamReader) -> None:
        async for chunk in body.iter_any():
            self._models.append_download(blob, chunk)
            self.bytes_left = max(0, self.bytes_left - len(chunk))
            self._link.download.add_bytes(len(chunk))
            self._observer.on_transferred(downloaded_bytes=len(chunk))
