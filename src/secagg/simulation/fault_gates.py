"""Triggers of faults. Sites and the leader are held at a fault's progress until it is injected."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable

from secagg.simulation.phase_progress import PhaseProgress
from secagg.simulation.records.channel import Progress

_SETTLE_TIMEOUT_SECONDS = 0.25
_DELIVERY_SECONDS = 0.02

InjectFaults = Callable[[list[int], float], Awaitable[None]]
"""Takes the indexes of simultaneous faults, and the progress that the phase has reached."""


class PendingFaults:
    """The faults of one phase of one attempt that are not injected yet."""

    def __init__(self, progress_by_index: dict[int, float]) -> None:
        self._progress_by_index = progress_by_index

    @property
    def next_progress(self) -> float | None:
        return min(self._progress_by_index.values(), default=None)

    def pop_next_indexes(self) -> list[int]:
        progress = self.next_progress
        indexes = [index for index, value in self._progress_by_index.items() if value == progress]
        for index in indexes:
            del self._progress_by_index[index]
        return indexes


class SiteGate:
    """Permits the sites' answers or upload chunks up to the progress of the next fault."""

    def __init__(self, progress: PhaseProgress, faults: PendingFaults) -> None:
        self._progress, self._faults = progress, faults
        self._requests: deque[tuple[Progress, Callable[[], None]]] = deque()
        self._has_report = asyncio.Event()
        self._is_injecting = False

    def submit_report(self, report: Progress, permit: Callable[[], None]) -> None:
        self._progress.record_report(report)
        if report.requested:
            self._requests.append((report, permit))
        self._has_report.set()
        self._permit_requests()

    def remove_site(self, site: int) -> None:
        self._progress.remove_site(site)
        self._has_report.set()
        self._permit_requests()

    async def inject_faults(self, inject: InjectFaults) -> None:
        """Return after the last fault. From then on, every request is permitted."""
        while (target := self._faults.next_progress) is not None:
            self._permit_requests()
            while not (self._requests or self._progress.done_fraction >= target > 0):
                await self._wait_for_report()
            self._is_injecting = True
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_SETTLE_TIMEOUT_SECONDS):
                    while not self._progress.is_settled:
                        await self._wait_for_report()
            if target < 1:
                await asyncio.sleep(_DELIVERY_SECONDS)
            await inject(self._faults.pop_next_indexes(), self._progress.done_fraction)
            self._is_injecting = False
        self._permit_requests()

    async def _wait_for_report(self) -> None:
        self._has_report.clear()
        await self._has_report.wait()

    def _permit_requests(self) -> None:
        target = self._faults.next_progress
        while self._requests and not self._is_injecting:
            request, permit = self._requests[0]
            if target is not None and not self._progress.try_permit(request, target):
                return
            self._requests.popleft()
            permit()
