"""TCP connections in memory, between machines whose links have a rate and a latency.

A connection is an ordered byte stream, as the production code sees it above TLS. Connections share
a link in turns of one segment. A blocked path loses nothing: the sender retransmits with backoff.
"""

import asyncio
import contextlib
import errno
import logging
import re
import socket
import weakref
import zlib
from collections import deque

logger = logging.getLogger(__name__)

_HTTP_START_LINE = re.compile(rb"((?:[A-Z]+ /|HTTP/1.1 )[ -~]+)\r\n")
_SEGMENT_SECONDS = 0.05
_MIN_SEGMENT_BYTES = 1400
_MAX_SEGMENT_BYTES = 256 * 1024
_HEADER_BYTES = 80
_SEND_BUFFER_BYTES = 256 * 1024
_RECEIVE_WINDOW_BYTES = 2**20
_RETRANSMISSION_SECONDS = 0.2
_SYN_RETRANSMISSION_SECONDS = 1.0
_MAX_RETRANSMISSION_SECONDS = 120.0
_LOOPBACK_SECONDS = 5e-5


class Link:
    """One direction of a machine's connection to the network."""

    def __init__(self, bytes_per_second):
        self.bytes_per_second, self.byte_count, self._free_at = bytes_per_second, 0, 0.0
        self.burst_bytes = 0
        """What an idle link passes at once, like a token bucket."""

    def reserve(self, now, size):
        """Return the time at which `size` more bytes have passed."""
        self.byte_count += size
        earliest_start = now - self.burst_bytes / self.bytes_per_second
        self._free_at = max(earliest_start, self._free_at) + size / self.bytes_per_second
        return max(now, self._free_at)


class Network:
    def __init__(self, scheduler):
        self.scheduler, self.loss_rate = scheduler, 0.0
        self.machines_by_host, self.transports = {}, {}
        self.addresses_by_socket = weakref.WeakKeyDictionary()
        self.trace_checksum = 0
        """Covers the time and the size of every segment."""
        self._listeners, self._blocked_until = {}, {}

    def block_path(self, first, second, seconds):
        self.block_direction(first, second, seconds)
        self.block_direction(second, first, seconds)

    def block_direction(self, source, target, seconds):
        end_time = max(self.scheduler.now + seconds, self._blocked_until.get((source, target), 0.0))
        self._blocked_until[source, target] = end_time

    def is_connected(self, first, second):
        return self.is_reachable(first, second) and self.is_reachable(second, first)

    def is_reachable(self, source, target):
        now = self.scheduler.now
        return source is target or (
            source.is_powered
            and target.is_powered
            and source.isolated_until <= now
            and target.isolated_until <= now
            and self._blocked_until.get((source, target), 0.0) <= now
        )

    def get_latency(self, source, target):
        return _LOOPBACK_SECONDS if source is target else source.latency + target.latency

    def reserve_path(self, source, target, size):
        """Return when a segment of `size` bytes has left `source`, and when it arrives."""
        now, generator = self.scheduler.now, self.scheduler.generator
        self.trace_checksum = zlib.crc32(b"%f %d" % (now, size), self.trace_checksum)
        latency = self.get_latency(source, target) * (1 + generator.random())
        if source is target:
            return now, now + latency
        size += _HEADER_BYTES
        sent_at = max(source.uplink.reserve(now, size), target.downlink.reserve(now, size))
        timeout_seconds = _RETRANSMISSION_SECONDS
        while self.loss_rate and generator.random() < self.loss_rate:
            latency += timeout_seconds
            timeout_seconds *= 2
        return sent_at, sent_at + latency

    async def accept_forever(self, port, create_protocol):
        loop = asyncio.get_running_loop()
        self._listeners.setdefault((loop.machine, port), []).append((loop, create_protocol))
        await loop.create_future()

    async def connect(self, loop, sock, create_protocol):
        with sock:
            host, port = self.addresses_by_socket[sock]
            user_timeout = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) / 1000
        source = loop.machine
        target = source if host == "127.0.0.1" else self.machines_by_host[host]
        timeout_seconds = _SYN_RETRANSMISSION_SECONDS
        while not self.is_connected(source, target):
            await asyncio.sleep(timeout_seconds)
            timeout_seconds = min(2 * timeout_seconds, _MAX_RETRANSMISSION_SECONDS)
        await asyncio.sleep(2 * self.get_latency(source, target))
        listeners = [item for item in self._listeners.get((target, port), ()) if item[0].is_alive]
        if not listeners:
            raise ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused")
        server_loop, create_server_protocol = self.scheduler.generator.choice(listeners)
        client = Transport(self, loop, target, create_protocol, user_timeout)
        server = Transport(self, server_loop, source, create_server_protocol, 0.0)
        client.peer, server.peer = server, client
        try:
            return client, await client.perform_handshake()
        except BaseException:
            client.abort()
            raise

    def list_transports(self, machine):
        return [item for item in self.transports if item.loop.machine is machine]


class _Signal:
    """A segment without payload."""

    def __len__(self):
        return 0


_HELLO, _FIN, _RESET = _Signal(), _Signal(), _Signal()


class Transport(asyncio.Transport):
    def __init__(self, network, loop, peer_machine, create_protocol, user_timeout_seconds):
        super().__init__(
            {
                "peername": (peer_machine.host, 0),
                "sockname": (loop.machine.host, 0),
                "peer_certificate": peer_machine.certificate,
            }
        )
        self.loop, self.peer, self.has_received_eof = loop, None, False
        self._network, self._scheduler = network, network.scheduler
        self._source, self._target = loop.machine, peer_machine
        self._create_protocol, self._protocol, self._handshake = create_protocol, None, None
        self._user_timeout_seconds = user_timeout_seconds
        self._unsent, self._unread = deque(), deque()
        self._unsent_size = self._window_size = self._uncounted_size = 0
        self._free_at = self._last_arrival_at = self._blocked_seconds = 0.0
        self._is_sending = self._is_writing_paused = self._is_reading_paused = False
        self._is_closed = self._is_reset = False
        self._batcher = None
        network.transports[self] = None

    def perform_handshake(self):
        """Return a future of the protocol. As with TLS, the server's process must answer."""
        self._handshake = self.loop.create_future()
        self._append_unsent(_HELLO)
        return self._handshake

    def write(self, data):
        if self._is_closed or not len(data):
            return
        if logger.isEnabledFor(logging.DEBUG) and (match := _HTTP_START_LINE.match(data)):
            logger.debug("to %s: %s", self._target, match[1].decode())
        self._append_unsent(memoryview(bytes(data)))
        if self._unsent_size > _SEND_BUFFER_BYTES and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def _append_unsent(self, item):
        self._unsent.append(item)
        self._unsent_size += len(item)
        self._start_sending()

    def _start_sending(self):
        if self._unsent and not self._is_sending:
            self._is_sending = True
            self._scheduler.call_at(self._free_at, self._send_segment)

    def _send_segment(self):
        if not self._unsent or self._window_size >= _RECEIVE_WINDOW_BYTES:
            self._is_sending = False
            return
        if not self._network.is_reachable(self._source, self._target):
            return self._retransmit_later()
        self._is_sending, self._blocked_seconds = False, 0.0
        segment = self._take_segment()
        self._free_at, arrival_at = self._network.reserve_path(
            self._source, self._target, len(segment)
        )
        self._last_arrival_at = max(self._last_arrival_at, arrival_at)
        self._scheduler.call_at(self._last_arrival_at, self.peer._receive_segment, segment)
        if self._is_writing_paused and self._unsent_size <= _SEND_BUFFER_BYTES // 2:
            self.loop.call_soon(self._resume_writing)
        self._start_sending()

    def _retransmit_later(self):
        if 0 < self._user_timeout_seconds < self._blocked_seconds:
            self.forget_connection()
            self.loop.call_soon(self._finish, TimeoutError(errno.ETIMEDOUT, "timed out"))
        seconds = min(self._blocked_seconds + _RETRANSMISSION_SECONDS, _MAX_RETRANSMISSION_SECONDS)
        self._blocked_seconds += seconds
        self._scheduler.call_later(seconds, self._send_segment)

    def _take_segment(self):
        unsent = self._unsent
        if isinstance(unsent[0], _Signal):
            return unsent.popleft()
        rate = min(self._source.uplink.bytes_per_second, self._target.downlink.bytes_per_second)
        space = int(min(max(rate * _SEGMENT_SECONDS, _MIN_SEGMENT_BYTES), _MAX_SEGMENT_BYTES))
        parts = []
        while space and unsent and not isinstance(unsent[0], _Signal):
            data = unsent.popleft()
            if len(data) > space:
                unsent.appendleft(data[space:])
            parts.append(data[:space])
            space -= len(parts[-1])
        segment = b"".join(parts)
        self._unsent_size -= len(segment)
        self._window_size += len(segment)
        if self._handshake is None:
            self.loop.server_traffic.sent_bytes += max(0, len(segment) - self._uncounted_size)
            self._uncounted_size = max(0, self._uncounted_size - len(segment))
        return segment

    def _resume_writing(self):
        is_drained = self._unsent_size <= _SEND_BUFFER_BYTES
        if self._is_writing_paused and is_drained and not self._is_closed:
            self._is_writing_paused = False
            self._protocol.resume_writing()

    def _receive_segment(self, segment):
        if segment is _RESET:
            self.forget_connection()
        elif self._is_reset:
            return self._send_reset()
        self._unread.append(segment)
        if self._batcher is None or segment is _FIN or segment is _RESET:
            self.loop.call_soon(self._read_segments)
        else:
            self.loop.call_later(self._batcher.get_delay_seconds(), self._read_segments)

    def exclude_from_traffic(self, size):
        self._uncounted_size = size

    def set_read_batcher(self, batcher):
        self._batcher = batcher
        if batcher is None and self._unread:
            self.loop.call_soon(self._read_segments)

    def _read_segments(self):
        while self._unread and not self._is_closed and not self._is_reading_paused:
            segment = self._unread.popleft()
            if segment is _HELLO:
                self._start_protocol()
            elif segment is _FIN:
                self.has_received_eof = True
                self.forget_connection()
                self._finish(None)
            elif segment is _RESET:
                self._finish(ConnectionResetError(errno.ECONNRESET, "Connection reset by peer"))
            else:
                self.peer._window_size -= len(segment)
                self.peer._start_sending()
                if self._handshake is None:
                    self.loop.server_traffic.received_bytes += len(segment)
                self._protocol.data_received(segment)

    def _start_protocol(self):
        if self._handshake is None:
            self._append_unsent(_HELLO)
        elif self._handshake.cancelled():
            return
        self._protocol = protocol = self._create_protocol()
        protocol.connection_made(self)
        if self._handshake is not None:
            self._handshake.set_result(protocol)

    def _send_reset(self):
        """A reset is not retransmitted. The peer's next segment causes another."""
        if self._network.is_reachable(self._source, self._target):
            latency = self._network.get_latency(self._source, self._target)
            arrival_at = max(self._last_arrival_at, self._scheduler.now + latency)
            if not self.peer._is_reset:
                self._scheduler.call_at(arrival_at, self.peer._receive_segment, _RESET)

    def forget_connection(self):
        """Drop the kernel's state without telling the peer, as a power loss does."""
        self._is_reset, self._unsent_size = True, 0
        self._unsent.clear()
        self._network.transports.pop(self, None)
        self.peer._window_size = 0  # Its window probe will cause a reset.
        self.peer._start_sending()

    def reset_both_ends(self):
        """What a firewall does when it forgets the connection."""
        for transport in (self, self.peer):
            transport._receive_segment(_RESET)

    def _finish(self, error):
        if self._is_closed:
            return
        self._is_closed = True
        self._network.transports.pop(self, None)
        self._unread.clear()
        protocol, self._protocol = self._protocol, None
        if protocol is not None:
            self.loop.call_soon(protocol.connection_lost, error)
        elif self._handshake is not None:
            with contextlib.suppress(asyncio.InvalidStateError):
                self._handshake.set_exception(error or ConnectionResetError())

    def close(self):
        if not self._is_closed and not self._is_reset:
            self._append_unsent(_FIN)
        self._finish(None)

    def abort(self):
        if not self._is_closed:
            self.forget_connection()
            self._send_reset()
            if self._handshake is not None:
                self._handshake.cancel()
            self._finish(None)

    def is_closing(self):
        return self._is_closed

    def is_reading(self):
        return not self._is_reading_paused

    def pause_reading(self):
        self._is_reading_paused = True

    def resume_reading(self):
        if self._is_reading_paused:
            self._is_reading_paused = False
            self.loop.call_soon(self._read_segments)

    def set_write_buffer_limits(self, high=None, low=None):
        """`_SEND_BUFFER_BYTES` stands for the buffers below the TLS layer, which stay the same."""

    def get_write_buffer_size(self):
        return self._unsent_size

    def count_undelivered_bytes(self):
        return self._unsent_size

    def reset(self):
        self.abort()

    def can_write_eof(self):
        return False
