"""An asyncio TLS server on pyOpenSSL, for the ports that carry models and uploads.

The standard library links the system's OpenSSL, and asyncio copies every byte through two memory
buffers. This transport lets the recent OpenSSL of the `cryptography` wheel use the socket
directly. journal/coordinator-cpu.md has the measurements.

After a socket error, uvloop runs the callbacks of a descriptor once more and then drops them
silently. Each callback must therefore detect the error itself, or register a new poll.
"""

import asyncio
import contextlib
import logging
import os
import resource
import socket
from collections import deque
from collections.abc import Callable
from typing import Any, NoReturn

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL, crypto

logger = logging.getLogger(__name__)

_RECORD_BYTES = 2**14
_RECORDS_PER_READ = 16
_HIGH_WATER_BYTES = 2**16
_HANDSHAKE_SECONDS = 30.0
_CLOSE_SECONDS = 30.0
_BACKLOG = 4096
_MAX_HANDSHAKE_COUNT = 4096


class TlsTransport(asyncio.Transport):
    """The protocol is created after the handshake. The extra `peer_certificate` is in DER.

    The transport is a key of `handshakes` until its handshake ends.
    """

    def __init__(
        self,
        sock: socket.socket,
        peer_address: Any,
        context: SSL.Context,
        create_protocol: Callable[[], asyncio.Protocol],
        handshakes: dict["TlsTransport", None],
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
        self._is_reading = self._is_writing_paused = self._is_closing = self._is_closed = False
        self._tls = SSL.Connection(context, sock)
        self._tls.set_accept_state()
        self._timer = self._loop.call_later(_HANDSHAKE_SECONDS, self.abort)
        self._loop.add_reader(self._descriptor, self._continue_handshake)
        self._handshakes = handshakes
        handshakes[self] = None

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
        del self._handshakes[self]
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
        """Each `recv` takes a whole record, so OpenSSL keeps nothing that epoll cannot see."""
        records: list[bytes] = []
        receive, failure = self._tls.recv, None
        try:
            for _ in range(_RECORDS_PER_READ):
                records.append(receive(_RECORD_BYTES))
            # `recv` reports a reset only after the last record, and this call may be the last.
            if error_number := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                raise SSL.SysCallError(error_number, os.strerror(error_number))
        except (SSL.WantReadError, SSL.WantWriteError):
            pass
        except SSL.Error as error:
            failure = error
        if records and self._protocol is not None:
            try:
                self._protocol.data_received(b"".join(records))
            except Exception:
                self._abort_after_protocol_error()
        if failure is not None:
            is_truncated = isinstance(failure, SSL.SysCallError) and failure.args[0] == -1
            self.has_received_eof = is_truncated or isinstance(failure, SSL.ZeroReturnError)
            self._finish(None if self.has_received_eof else ConnectionResetError(str(failure)))

    def is_reading(self) -> bool:
        return self._is_reading

    def pause_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_reading and not self._is_closing:
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._read_records)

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
        is_bulk = self._unsent_size > _RECORD_BYTES
        if is_bulk:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        try:
            while self._unsent:
                size = self._tls.send(self._unsent[0])
                self._unsent_size -= size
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
        self._is_closing = self._is_closed = True
        self._is_reading, self._unsent_size = False, 0
        self._unsent.clear()
        self._timer.cancel()
        self._handshakes.pop(self, None)
        # pyOpenSSL leaves a failed write in the thread's error queue, where the next connection
        # that has no data to read would find it.
        Binding.lib.ERR_clear_error()
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        protocol, self._protocol = self._protocol, None
        if protocol is not None:
            self._loop.call_soon(protocol.connection_lost, error)


def create_listener(host: str, port: int) -> socket.socket:
    """Several processes may listen on one port; the kernel spreads the connections."""
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
    listener = socket.create_server(address, family=family, backlog=_BACKLOG, reuse_port=True)
    listener.setblocking(False)
    return listener


async def accept_forever(
    listener: socket.socket,
    get_context: Callable[[], SSL.Context],
    create_protocol: Callable[[], asyncio.Protocol],
) -> NoReturn:
    """Unauthenticated connections hold at most a quarter of the process's descriptors."""
    loop = asyncio.get_running_loop()
    max_descriptor_count, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    max_handshake_count = min(_MAX_HANDSHAKE_COUNT, max_descriptor_count // 4)
    handshakes: dict[TlsTransport, None] = {}
    while True:
        try:
            sock, peer_address = await loop.sock_accept(listener)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            TlsTransport(sock, peer_address, get_context(), create_protocol, handshakes)
            if len(handshakes) > max_handshake_count:
                next(iter(handshakes)).abort()
        except ConnectionError:
            continue
        except OSError as error:
            logger.error("cannot accept a connection: %s", error)
            await asyncio.sleep(0.5)
