"""When a core runs its probes.

They run at the workload's interval while a verdict can save time: during an attempt, and just
before one. An idle cluster probes rarely. A slow result is repeated until it has a verdict, and
any new suspicion makes all nodes probe, because a node is judged against its peers' recent results.
"""

import math
from collections.abc import Awaitable, Callable, Hashable
from typing import NoReturn

from secagg.concurrency import Notifier, get_monotonic_time
from secagg.coordinator.peers import Peers
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.protocol.rounds.scheduling import get_idle_seconds

_BURST_CONFIRMATION_COUNT = 2
"""The duration of the probes before an attempt or after a change, in confirmation times."""
_TIMER_MARGIN_SECONDS = 0.01

Probe = Callable[[], Awaitable[bool]]
"""Returns whether its result meets the round's limit."""


class ProbeSchedule:
    def __init__(self, links: ReplicaLinks, peers: Peers) -> None:
        self._links = links
        self._peers = peers
        self.interval_seconds: float | None = None
        """The time between probes, or None while the cluster is idle."""
        self.is_attempt_open = False
        self._changed = Notifier()

    async def run(self) -> NoReturn:
        links = self._links
        previous_facts: set[Hashable] = set()
        burst_ends_at = -math.inf
        await links.changed.wait_until(lambda: links.states)
        while True:
            workload, now = links.workload, get_monotonic_time()
            burst_seconds = _BURST_CONFIRMATION_COUNT * workload.confirmation_seconds
            facts = self._collect_facts()
            if facts - previous_facts:
                burst_ends_at = now + burst_seconds
            previous_facts = facts
            # Each interval is relative to now. An attempt that is due may wait for its sites
            # indefinitely, which counts as idle.
            bursts = [(-math.inf, burst_ends_at - now)]
            for state in links.states.values():
                idle_seconds = get_idle_seconds(state, links.clock.get_time())
                bursts.append((idle_seconds - burst_seconds, idle_seconds + burst_seconds))
            self.is_attempt_open = any(state.attempt for state in links.states.values())
            is_active = self.is_attempt_open or any(start <= 0 < end for start, end in bursts)
            self._set_interval(workload.interval_seconds if is_active else None)
            delays = [delay for burst in bursts for delay in burst if 0 < delay < math.inf]
            await links.changed.wait(min(delays) + _TIMER_MARGIN_SECONDS if delays else None)

    def _collect_facts(self) -> set[Hashable]:
        """Return what outdates the last results when it is new."""
        return {
            ("epoch", self._links.epoch),
            *(("linked", node.name) for node in self._peers.linked_nodes),
            *(("suspected", name) for name in self._links.health.suspected_names),
        }

    def _set_interval(self, interval_seconds: float | None) -> None:
        self._links.health.set_idle(interval_seconds is None)
        if interval_seconds != self.interval_seconds:
            self.interval_seconds = interval_seconds
            self._changed.notify()

    async def repeat_probe(
        self, probe: Probe, get_idle_period: Callable[[], float], backoff_fraction: float = 0.0
    ) -> NoReturn:
        """While idle, a slow probe repeats after `backoff_fraction` of the time it has been so."""

        def has_new_interval() -> bool:
            """Otherwise the judge would count one old result as several."""
            return self.interval_seconds not in (interval_seconds, None)

        await self._changed.wait_until(lambda: self.interval_seconds)
        passed_at = get_monotonic_time()
        while True:
            interval_seconds, started_at = self.interval_seconds, get_monotonic_time()
            if has_passed := await probe():
                passed_at = started_at
            delay_seconds = interval_seconds or self._links.workload.interval_seconds
            if interval_seconds is None:
                backoff_seconds = max(delay_seconds, backoff_fraction * (started_at - passed_at))
                delay_seconds = min(math.inf if has_passed else backoff_seconds, get_idle_period())
                passed_at += delay_seconds if has_passed else 0.0
            timeout_seconds = started_at + delay_seconds - get_monotonic_time()
            await self._changed.wait_until(has_new_interval, timeout_seconds)
