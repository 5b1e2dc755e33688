"""Reads many sockets together, for messages that can wait.

A process that wakes for each message spends most of its time on cache misses, so a message in a
batch costs a fraction of one that arrives alone.
"""

import asyncio
import functools
import select
from collections.abc import Callable

from secagg.concurrency import get_aligned_delay


class ReadBatcher:
    """Like the event loop's readers, but a callback runs up to `get_delay_seconds()` later.

    The end of a connection is read at once, because a round may be waiting for its site.
    """

    def __init__(self, get_delay_seconds: Callable[[], float]) -> None:
        self.get_delay_seconds = get_delay_seconds
        self._callbacks: dict[int, Callable[[], None]] = {}

    @functools.cached_property
    def _epoll(self) -> select.epoll:
        epoll = select.epoll()
        asyncio.get_running_loop().add_reader(epoll, self._schedule_batch)
        return epoll

    @functools.cached_property
    def _hangup_epoll(self) -> select.epoll:
        epoll = select.epoll()
        asyncio.get_running_loop().add_reader(epoll, self._read_ended_connections)
        return epoll

    def add_reader(self, descriptor: int, callback: Callable[[], None]) -> None:
        self._epoll.register(descriptor, select.EPOLLIN)
        self._hangup_epoll.register(descriptor, select.EPOLLRDHUP)
        self._callbacks[descriptor] = callback

    def remove_reader(self, descriptor: int) -> None:
        del self._callbacks[descriptor]
        self._epoll.unregister(descriptor)
        self._hangup_epoll.unregister(descriptor)

    def _read_ended_connections(self) -> None:
        self._run_callbacks(self._hangup_epoll.poll(0))

    def _schedule_batch(self) -> None:
        loop = asyncio.get_running_loop()
        loop.remove_reader(self._epoll)
        loop.call_later(get_aligned_delay(self.get_delay_seconds()), self._read_batch)

    def _read_batch(self) -> None:
        """Steady traffic costs one wake-up for each batch, and silence none."""
        if events := self._epoll.poll(0, max(len(self._callbacks), 1)):
            self._schedule_batch()
        else:
            asyncio.get_running_loop().add_reader(self._epoll, self._schedule_batch)
        self._run_callbacks(events)

    def _run_callbacks(self, events: list[tuple[int, int]]) -> None:
        for descriptor, _ in events:
            if (callback := self._callbacks.get(descriptor)) is not None:
                callback()
