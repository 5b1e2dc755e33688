"""The share of the leader's event loop that all tasks together may use.

That loop also drives the rounds. A round needs it when a phase changes and during the short
phases, but hardly while its sites train or upload. See journal/task-priority.md.
"""

import asyncio
from collections.abc import Callable, Iterable

from secagg.concurrency import get_monotonic_time
from secagg.protocol.rounds.state import ClusterState, Phase

MAX_BYTES_PER_SECOND = 40e6
"""About a third of one core."""
ROUND_SLOWDOWN = 3
"""Tasks get this many times less while a round needs the loop."""
_MESSAGE_SECONDS = 2e-4
_MAX_BURST_SECONDS = 0.005
_PHASE_CHANGE_SECONDS = 1.0
_LONG_PHASES = (None, Phase.REPORT, Phase.UPLOAD)


class MessageBudget:
    def __init__(self, list_states: Callable[[], Iterable[ClusterState]]) -> None:
        """`list_states` returns the newest state of each job."""
        self._list_states = list_states
        self._free_at = 0.0
        self._phases = self._list_phases()
        self._phase_changed_at = float("-inf")

    def _list_phases(self) -> list[tuple[int, Phase | None]]:
        return [
            (state.head_manifest.version, state.attempt.run.phase if state.attempt else None)
            for state in self._list_states()
        ]

    def get_slowdown(self) -> int:
        now, phases = get_monotonic_time(), self._list_phases()
        if phases != self._phases:
            self._phases, self._phase_changed_at = phases, now
        is_recent = now < self._phase_changed_at + _PHASE_CHANGE_SECONDS
        is_needed = is_recent or any(phase not in _LONG_PHASES for _, phase in phases)
        return ROUND_SLOWDOWN if is_needed else 1

    async def charge_work(self, message_count: float, byte_count: int) -> None:
        """Always yield to the event loop, and sleep once the tasks are ahead of their share."""
        now = get_monotonic_time()
        seconds = message_count * _MESSAGE_SECONDS + byte_count / MAX_BYTES_PER_SECOND
        self._free_at = max(self._free_at, now) + seconds * self.get_slowdown()
        delay_seconds = self._free_at - now
        await asyncio.sleep(delay_seconds if delay_seconds > _MAX_BURST_SECONDS else 0)
