"""An asyncio TLS server on pyOpenSSL, for the ports that carry models and uploads.

The standard library links the system's OpenSSL, and asyncio copies every byte through two memory
buffers. This transport lets the recent OpenSSL of the `cryptography` wheel use the socket
directly. journal/coordinator-cpu.md has the measurements.

After a socket error, uvloop runs the callbacks of a descriptor once more and then drops them
silently. Each callback must therefore detect the error itself, or register a new poll.
"""

import asyncio
import contextlib
import fcntl
import logging
import os
import resource
import socket
import struct
import sys
import termios
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass, field
from typing import Any, NoReturn

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL, crypto

from secagg.transport.accept_queue import AcceptQueue
from secagg.transport.read_batches import ReadBatcher
from secagg.transport.tls_records import (
    MAX_RECORD_WIRE_BYTES,
    RECORD_BYTES,
    allocate_buffer,
    decrypt_records,
)
from secagg.transport.traffic import server_traffic

logger = logging.getLogger(__name__)

MAX_CHUNK_BYTES = 4 * 2**20
"""Each chunk costs a wake-up, and its consumer perhaps a switch of threads."""
_READ_BYTES = 15 * RECORD_BYTES
_HIGH_WATER_BYTES = 2**16
_HANDSHAKE_SECONDS = 30.0
_CLOSE_SECONDS = 30.0
_TIMER_RESOLUTION_SECONDS = 0.001
_MAX_HANDSHAKE_COUNT = 4096


@dataclass
class _ListenerState:
    """What the connections of one listener share."""

    handshakes: dict["TlsTransport", int] = field(default_factory=dict)
    """The transports whose handshake has not ended, with their indexes in order of arrival."""
    read_buffer: memoryview = field(
        default_factory=lambda: allocate_buffer(_READ_BYTES + RECORD_BYTES)
    )
    free_chunk_buffers: list[memoryview] = field(default_factory=list)
    """The most recently used last. The allocator would return their pages after each use."""
    bypass_count: int = 0
    """The connections that receive chunks, which bound the number of free buffers."""


class TlsTransport(asyncio.Transport):
    """The server side of one TLS connection, as an asyncio transport.

    The protocol is created after the handshake. The extra `peer_certificate` is in DER. A handler
    of a large body can call `bypass_protocol`, and then read with `receive_chunk`.
    """

    def __init__(
        self,
        sock: socket.socket,
        peer_address: Any,
        context: SSL.Context,
        create_protocol: Callable[[], asyncio.Protocol],
        shared: _ListenerState,
    ) -> None:
        self._info = {
            "socket": sock,
            "peername": peer_address,
            "sockname": sock.getsockname(),
            "sslcontext": context,
        }
        super().__init__(self._info)
        self.has_received_eof = False
        """Whether the peer closed the connection, as opposed to a reset or a local close."""
        self._loop, self._socket, self._descriptor = asyncio.get_running_loop(), sock, sock.fileno()
        self._create_protocol = create_protocol
        self._protocol: asyncio.Protocol | None = None
        self._unsent: deque[memoryview] = deque()
        self._unsent_size = 0
        self._uncounted_size = 0
        self._low_water_size = 1
        self._batcher: ReadBatcher | None = None
        self._readable: asyncio.Future[None] | None = None
        self._is_reading = self._is_writing_paused = self._is_closing = self._is_closed = False
        self._tls = SSL.Connection(context, sock)
        self._tls.set_accept_state()
        self._timer = self._loop.call_later(_HANDSHAKE_SECONDS, self.abort)
        self._loop.add_reader(self._descriptor, self._continue_handshake)
        self._shared = shared

    def _continue_handshake(self) -> None:
        self._loop.remove_writer(self._descriptor)
        try:
            self._tls.do_handshake()
        except SSL.WantReadError:
            return
        except SSL.WantWriteError:
            self._loop.add_writer(self._descriptor, self._continue_handshake)
            return
        except SSL.Error as error:
            logger.debug("TLS handshake with %s failed: %s", self._info["peername"], error)
            self.abort()
            return
        self._timer.cancel()
        del self._shared.handshakes[self]
        # A handshake can succeed on a reset socket, whose poll uvloop is about to drop.
        self._loop.remove_reader(self._descriptor)
        if (certificate := self._tls.get_peer_certificate()) is not None:
            self._info["peer_certificate"] = crypto.dump_certificate(
                crypto.FILETYPE_ASN1, certificate
            )
        try:
            self._protocol = self._create_protocol()
            self.resume_reading()
            self._protocol.connection_made(self)
        except Exception:
            self._abort_after_protocol_error()

    def _abort_after_protocol_error(self) -> None:
        logger.exception("closing a connection after an error in its protocol")
        self.abort()

    def _read_records(self) -> None:
        """The buffer has room for whole records, so OpenSSL keeps nothing that epoll cannot see."""
        buffer = self._shared.read_buffer
        size, failure = decrypt_records(self._tls, buffer, _READ_BYTES)
        server_traffic.received_bytes += size
        # A read reports a reset only after the last record, and this call may be the last.
        if size >= _READ_BYTES and (
            error_number := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        ):
            failure = SSL.SysCallError(error_number, os.strerror(error_number))
        if size and self._protocol is not None:
            try:
                self._protocol.data_received(bytes(buffer[:size]))
            except Exception:
                self._abort_after_protocol_error()
        if failure is not None:
            self._finish_after_read(failure)

    def _finish_after_read(self, failure: SSL.Error) -> None:
        is_truncated = isinstance(failure, SSL.SysCallError) and failure.args[0] == -1
        self.has_received_eof = is_truncated or isinstance(failure, SSL.ZeroReturnError)
        self._finish(None if self.has_received_eof else ConnectionResetError(str(failure)))

    @contextlib.contextmanager
    def bypass_protocol(self) -> Iterator[None]:
        """Bytes go to `receive_chunk` instead. The protocol must not resume reading meanwhile."""
        self.pause_reading()
        self._shared.bypass_count += 1
        try:
            yield
        finally:
            self._shared.bypass_count -= 1
            del self._shared.free_chunk_buffers[: -self._shared.bypass_count or None]
            if not self._is_closed:
                self._set_low_water_size(1)
                self.resume_reading()

    @contextlib.asynccontextmanager
    async def receive_chunk(self, size: int, timeout_seconds: float) -> AsyncIterator[memoryview]:
        """Yield the records up to `size` or `MAX_CHUNK_BYTES` bytes, or fewer after a timeout.

        The bytes wait in the socket, so that all connections reuse a buffer that is still cached.
        The bytes before a failure are yielded before the protocol learns of it.
        """
        size = min(size, MAX_CHUNK_BYTES)
        if not self._is_closing:
            # OpenSSL may already hold most of a record, which the kernel no longer counts.
            await self._wait_for_bytes(size - MAX_RECORD_WIRE_BYTES, timeout_seconds)
        if self._is_closing:
            raise ConnectionResetError("the connection closed before the last byte")
        buffers = self._shared.free_chunk_buffers
        buffer = buffers.pop() if buffers else allocate_buffer(MAX_CHUNK_BYTES + RECORD_BYTES)
        byte_count, failure = decrypt_records(self._tls, buffer, size)
        server_traffic.received_bytes += byte_count
        if failure is not None:
            self._finish_after_read(failure)
        try:
            yield buffer[:byte_count]
        finally:
            buffers.append(buffer)

    def _set_low_water_size(self, size: int) -> None:
        if size != self._low_water_size:
            self._low_water_size = size
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)

    async def _wait_for_bytes(self, byte_count: int, timeout_seconds: float) -> None:
        """The socket is polled only here, or the loop would spin while the caller uses a chunk."""
        self._set_low_water_size(max(1, byte_count))
        self._loop.add_reader(self._descriptor, self._wake_receiver)
        self._readable = self._loop.create_future()
        timer = self._loop.call_later(
            timeout_seconds + _TIMER_RESOLUTION_SECONDS, self._wake_receiver
        )
        try:
            await self._readable
        finally:
            timer.cancel()
            if not self._is_closed:
                self._loop.remove_reader(self._descriptor)

    def _wake_receiver(self) -> None:
        if self._readable is not None and not self._readable.done():
            self._readable.set_result(None)

    def is_reading(self) -> bool:
        return self._is_reading

    def pause_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            (self._batcher or self._loop).remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_reading and not self._is_closing:
            (self._batcher or self._loop).add_reader(self._descriptor, self._read_records)
            self._is_reading = True

    def exclude_from_traffic(self, size: int) -> None:
        """Do not count the next `size` bytes that are sent. An abort may leave some unsent."""
        self._uncounted_size = size

    def set_read_batcher(self, batcher: ReadBatcher | None) -> None:
        """With None, the protocol gets bytes as soon as they arrive."""
        if batcher is not self._batcher:
            was_reading = self._is_reading
            self.pause_reading()
            self._batcher = batcher
            if was_reading:
                self.resume_reading()

    def write(self, data: Any) -> None:
        """`data` must not change until it is sent, because the unsent part is not copied."""
        if self._is_closing or not len(data):
            return
        self._unsent.append(view := memoryview(data).cast("B"))
        self._unsent_size += len(view)
        if len(self._unsent) == 1 and not self._send_unsent():
            self._loop.add_writer(self._descriptor, self._continue_writing)
        if self._unsent_size > _HIGH_WATER_BYTES and not self._is_writing_paused and self._protocol:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def _send_unsent(self) -> bool:
        """Return False if the socket is full."""
        # Uncorked, every 16 KiB record would be a segment of its own, and would wake the peer.
        is_bulk = self._unsent_size > RECORD_BYTES
        if is_bulk:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        try:
            while self._unsent:
                size = self._tls.send(self._unsent[0])
                self._unsent_size -= size
                server_traffic.sent_bytes += max(0, size - self._uncounted_size)
                self._uncounted_size = max(0, self._uncounted_size - size)
                if size == len(self._unsent[0]):
                    self._unsent.popleft()
                else:
                    self._unsent[0] = self._unsent[0][size:]
        except (SSL.WantWriteError, SSL.WantReadError):
            return False
        except SSL.Error as error:
            self._finish(ConnectionResetError(str(error)))
        finally:
            if is_bulk and not self._is_closed:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)
        return True

    def _continue_writing(self) -> None:
        if not self._send_unsent() or self._is_closed:
            return
        self._loop.remove_writer(self._descriptor)
        if self._is_closing:
            self._shut_down()
        elif self._is_writing_paused and self._protocol is not None:
            self._is_writing_paused = False
            self._protocol.resume_writing()

    def get_write_buffer_size(self) -> int:
        return self._unsent_size

    def count_undelivered_bytes(self) -> int:
        """Return the bytes of the write buffer, and those that the peer has not acknowledged."""
        if self._is_closed:
            return 0
        size = fcntl.ioctl(self._descriptor, termios.TIOCOUTQ, bytes(4))
        return self._unsent_size + int.from_bytes(size, sys.byteorder)

    def reset(self) -> None:
        """After `abort`, the kernel would still send its buffer, however long that takes."""
        if not self._is_closed:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.abort()

    def can_write_eof(self) -> bool:
        return False

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        if self._is_closing:
            return
        self.pause_reading()
        self._is_closing = True
        if self._unsent:
            self._timer = self._loop.call_later(_CLOSE_SECONDS, self.abort)
        else:
            self._shut_down()

    def _shut_down(self) -> None:
        with contextlib.suppress(SSL.Error):
            self._tls.shutdown()
        self._finish(None)

    def abort(self) -> None:
        self._finish(None)

    def _finish(self, error: Exception | None) -> None:
        if self._is_closed:
            return
        self.pause_reading()
        self._is_closing = self._is_closed = True
        self._unsent_size = 0
        self._unsent.clear()
        self._timer.cancel()
        self._shared.handshakes.pop(self, None)
        # pyOpenSSL leaves a failed write in the thread's error queue, where the next connection
        # that has no data to read would find it.
        Binding.lib.ERR_clear_error()
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        self._wake_receiver()
        protocol, self._protocol = self._protocol, None
        if protocol is not None:
            self._loop.call_soon(protocol.connection_lost, error)


def get_max_handshake_count() -> int:
    """Return how many handshakes a listener has in progress before it aborts the oldest."""
    max_descriptor_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(_MAX_HANDSHAKE_COUNT, max_descriptor_count // 16)


async def accept_forever(
    listener: socket.socket,
    get_context: Callable[[], SSL.Context],
    create_protocol: Callable[[], asyncio.Protocol],
) -> NoReturn:
    """Unauthenticated connections hold at most an eighth of the process's descriptors."""
    max_count = get_max_handshake_count()
    shared = _ListenerState()
    queue = AcceptQueue(listener, max_count)
    with contextlib.closing(queue):
        while True:
            try:
                index, sock, peer_address = await queue.take_newest()
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                transport = TlsTransport(sock, peer_address, get_context(), create_protocol, shared)
                shared.handshakes[transport] = index
                if len(shared.handshakes) > max_count:
                    min(shared.handshakes, key=shared.handshakes.__getitem__).abort()
            except ConnectionError:
                continue
            except OSError as error:
                logger.error("cannot accept a connection: %s", error)
                await asyncio.sleep(0.5)
