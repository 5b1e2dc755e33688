"""Copies bytes between sockets at the rate and with the delay of a link.

All streams of a process advance together in ticks, on one edge-triggered epoll instance. Tasks and
timers for each quantum cost about half as much CPU again; see journal/simulator.md.
"""

import asyncio
import heapq
import itertools
import math
import select
import socket
import time
from collections import deque
from typing import NoReturn

from secagg.simulation.nodes.throttles import Throttles
from secagg.simulation.sites.link_model import Pacer

TICK_SECONDS = 0.004
"""A read and a delivery are each half a tick late on average, which the delay makes up for."""
_BUFFERED_QUANTUM_COUNT = 16
_CLOSE_EVENTS = select.EPOLLRDHUP | select.EPOLLHUP | select.EPOLLERR


class _Stream:
    """One direction of one connection. `ends` are the names of its source and sink nodes."""

    def __init__(
        self,
        source: socket.socket,
        sink: socket.socket,
        pacer: Pacer,
        delay_seconds: float,
        ends: tuple[str | None, str | None],
    ) -> None:
        self._source, self._sink, self._pacer, self._ends = source, sink, pacer, ends
        self._delay_seconds = max(delay_seconds - TICK_SECONDS, 0.0)
        self._max_count = int(delay_seconds / pacer.quantum_seconds) + _BUFFERED_QUANTUM_COUNT
        self._quanta: deque[tuple[float, memoryview]] = deque()
        self._next_read_time = 0.0
        self.is_readable = self.is_writable = self.is_source_closed = False
        self.wake_time = math.inf
        self.finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    def advance(self, now: float, throttles: Throttles) -> float:
        """Return the time of the next step, or infinity if that needs an event of a socket."""
        self._deliver_quanta(now)
        while self._get_read_time() <= now:
            self._read_quantum(now, throttles)
        delivery_time = self._quanta[0][0] if self._quanta and self.is_writable else math.inf
        return min(delivery_time, self._get_read_time())

    def _get_read_time(self) -> float:
        can_read = self.is_readable and len(self._quanta) < self._max_count
        return self._next_read_time if can_read else math.inf

    def _read_quantum(self, now: float, throttles: Throttles) -> None:
        size = throttles.limit_quantum(*self._ends, self._pacer.quantum_bytes)
        try:
            data = self._source.recv(size)
        except BlockingIOError:
            self.is_readable = False
            return
        # After a short read, new data raises an event, but an earlier FIN or RST does not.
        self.is_readable = len(data) == size or self.is_source_closed
        departure_time = max(
            self._pacer.reserve_bytes(len(data), now),
            throttles.reserve_bytes(*self._ends, len(data)),
        )
        self._next_read_time = departure_time if data else math.inf
        self._quanta.append((departure_time + self._delay_seconds, memoryview(data)))

    def _deliver_quanta(self, now: float) -> None:
        while self._quanta and self.is_writable and self._quanta[0][0] <= now:
            due_time, data = self._quanta.popleft()
            if not data:
                self._sink.shutdown(socket.SHUT_WR)
                self.finished.set_result(None)
                return
            try:
                sent_size = self._sink.send(data)
            except BlockingIOError:
                sent_size = 0
            if sent_size < len(data):
                self._quanta.appendleft((due_time, data[sent_size:]))
                self.is_writable = False


class Relay:
    def __init__(self, throttles: Throttles) -> None:
        self._throttles, self._epoll = throttles, select.epoll()
        self._streams: dict[int, tuple[_Stream, _Stream]] = {}
        """The streams that read and that write each descriptor."""
        self._timers: list[tuple[float, int, _Stream]] = []
        self._sequence_numbers = itertools.count()

    async def run_forever(self) -> NoReturn:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            for stream in self._collect_ready_streams():
                if not stream.finished.done():
                    self._advance_stream(stream)

    async def copy_connection(
        self,
        client: socket.socket,
        server: socket.socket,
        pacers: tuple[Pacer, Pacer],
        delay_seconds: float,
        node_name: str,
    ) -> None:
        """Return once both directions have delivered a FIN. `pacers` are those up and down."""
        up = _Stream(client, server, pacers[0], delay_seconds, (None, node_name))
        down = _Stream(server, client, pacers[1], delay_seconds, (node_name, None))
        streams = {client.fileno(): (up, down), server.fileno(): (down, up)}
        self._streams |= streams
        for descriptor in streams:
            mask = select.EPOLLIN | select.EPOLLOUT | select.EPOLLRDHUP | select.EPOLLET
            self._epoll.register(descriptor, mask)
        try:
            await asyncio.gather(up.finished, down.finished)
        finally:
            for descriptor, (stream, _) in streams.items():
                stream.finished.cancel()
                self._epoll.unregister(descriptor)
                del self._streams[descriptor]

    def _collect_ready_streams(self) -> set[_Stream]:
        ready = set()
        for descriptor, mask in self._epoll.poll(0, max(len(self._streams), 1)):
            reader, writer = self._streams[descriptor]
            if mask & (select.EPOLLIN | _CLOSE_EVENTS):
                reader.is_readable = True
                reader.is_source_closed |= bool(mask & _CLOSE_EVENTS)
                ready.add(reader)
            if mask & select.EPOLLOUT and not writer.is_writable:
                writer.is_writable = True
                ready.add(writer)
        now = time.monotonic()
        while self._timers and self._timers[0][0] <= now:
            wake_time, _, stream = heapq.heappop(self._timers)
            if stream.wake_time == wake_time:
                stream.wake_time = math.inf
                ready.add(stream)
        return ready

    def _advance_stream(self, stream: _Stream) -> None:
        try:
            wake_time = stream.advance(time.monotonic(), self._throttles)
        except OSError as error:
            stream.finished.set_exception(error)
            return
        if wake_time < stream.wake_time:
            stream.wake_time = wake_time
            heapq.heappush(self._timers, (wake_time, next(self._sequence_numbers), stream))
