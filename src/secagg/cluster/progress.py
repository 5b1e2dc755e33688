"""The rule of progress: if no entry can be released for a while, a replica that can rebuild does.

The rule is the same for a replica whose etcd runs and for one whose join keeps failing. It has no
part in safety, because a rebuild is safe at any time.
"""

import asyncio
import contextlib
import logging
import random
from typing import NoReturn

from secagg.cluster.rebuild import RebuildCoordinator
from secagg.cluster.rebuild_rules import RebuildPlan
from secagg.cluster.reports import ReportExchange
from secagg.concurrency import get_monotonic_time
from secagg.errors import UnavailableError
from secagg.logs import warn_once

logger = logging.getLogger(__name__)

ELECTION_TIMEOUT_SECONDS = 10.0
"""How long a stall may last while a majority of the voters runs, whose etcd may elect a leader."""
JOIN_TIMEOUT_SECONDS = 4.0
"""How long it may last otherwise, when only a join could end it."""
_POLL_SECONDS = 0.5
_MAX_STEP_SECONDS = 2.0
"""A longer step may include a pause of this process."""


class ProgressWatchdog:
    """Counts the time in which a rebuild is possible and no reachable replica can release.

    A poll that shows progress only counts down, so that a lossy replica cannot reset the count.
    """

    def __init__(self, exchange: ReportExchange, coordinator: RebuildCoordinator) -> None:
        self._exchange = exchange
        self._coordinator = coordinator
        self._stalled_seconds = 0.0
        self._timeout_factor = 1
        """It doubles with each rebuild, so that an overloaded cluster gets the time to start."""
        self._next_generation = 0
        self._acknowledged_id = exchange.create_report().acknowledged_id

    async def run_forever(self) -> NoReturn:
        while True:
            started_at = get_monotonic_time()
            await self._exchange.wait_for_next_poll(_POLL_SECONDS)
            has_progress = self._has_progress()
            plan = None if has_progress else await self._forecast_rebuild()
            seconds = min(get_monotonic_time() - started_at, _MAX_STEP_SECONDS)
            if has_progress:
                self._stalled_seconds = max(0.0, self._stalled_seconds - seconds)
                self._timeout_factor = self._timeout_factor if self._stalled_seconds else 1
            elif plan is not None:
                await self._count_stall(plan, seconds)

    def _has_progress(self) -> bool:
        """A core also stores entries while its etcd cannot run."""
        previous_id = self._acknowledged_id
        self._acknowledged_id = self._exchange.create_report().acknowledged_id
        return self._acknowledged_id != previous_id or self._exchange.can_any_release()

    async def _forecast_rebuild(self) -> RebuildPlan | None:
        """Return None if a rebuild is impossible, or needs no watchdog."""
        exchange = self._exchange
        is_waiting = exchange.start is None and not exchange.find_joinable_generation()
        if not (is_waiting or exchange.has_coordinator()):
            with contextlib.suppress(OSError):
                return await exchange.forecast_rebuild()
        return None

    async def _count_stall(self, plan: RebuildPlan, seconds: float) -> None:
        exchange = self._exchange
        if plan.generation != self._next_generation:  # A rebuild has stored its start entry.
            self._next_generation, self._stalled_seconds = plan.generation, 0.0
        running_names = {name for name, report in exchange.reports.items() if report.start}
        is_electing = len(running_names.intersection(plan.head.voters)) >= exchange.majority_size
        timeout_seconds = ELECTION_TIMEOUT_SECONDS if is_electing else JOIN_TIMEOUT_SECONDS
        # A removed replica is the likeliest to have a bad link, and would delay the others.
        timeout_seconds *= self._timeout_factor * (1 if exchange.name in plan.members else 2)
        self._stalled_seconds += seconds
        if self._stalled_seconds < timeout_seconds:
            return
        self._stalled_seconds = timeout_seconds
        # Two replicas that yield to each other must not retry in step.
        await asyncio.sleep(random.uniform(0.0, _POLL_SECONDS))
        warn_once(logger, f"no entry could be released for {timeout_seconds:g} s; rebuilding")
        try:
            if await self._coordinator.attempt_rebuild(stalled_plan=plan):
                self._timeout_factor *= 2
        except (UnavailableError, OSError) as error:
            warn_once(logger, f"cannot rebuild yet: {error}")
