"""The messages between a site's agent and its trainer.

A packet carries only descriptors of shared memory: one for the message, and one for its model, if
it has one. The two sides alternate, so sending never blocks, whatever the sizes.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from secagg.protocol.wire import BytesLike
from secagg.site.processes.shared_memory import create_sealed_file, map_sealed_file
from secagg.site.training import TrainContext


class Ready(msgspec.Struct, tag=True):
    """The trainer is imported."""


class Call(msgspec.Struct, tag=True):
    """Comes with the base version."""

    context: TrainContext


class Returned(msgspec.Struct, tag=True):
    """Comes with the trained model."""

    sample_count: int
    metrics: dict[str, float]


class Failed(msgspec.Struct, tag=True):
    """The import or the call failed."""

    description: str
    traceback: str = ""


Message = Ready | Call | Returned | Failed

_encoder = msgspec.msgpack.Encoder(enc_hook=os.fsencode)
_decoder = msgspec.msgpack.Decoder(Message, dec_hook=lambda _, data: Path(os.fsdecode(data)))


class Packet(NamedTuple):
    message: Message
    model_data: memoryview


class Channel:
    def __init__(self, sock: socket.socket) -> None:
        sock.setblocking(True)  # The user's code may have set a default timeout.
        sock.set_inheritable(False)
        self.socket = sock

    @staticmethod
    def create_pair() -> tuple["Channel", socket.socket]:
        """Return this process's end, and the socket to pass to a child."""
        own_socket, child_socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        return Channel(own_socket), child_socket

    def send(self, message: Message, model_buffers: Sequence[BytesLike] = ()) -> None:
        """If the peer has gone, the next `receive` reports it."""
        with contextlib.ExitStack() as stack:
            descriptors = []
            for buffers in filter(None, (model_buffers, [_encoder.encode(message)])):
                descriptors.append(create_sealed_file(buffers))
                stack.callback(os.close, descriptors[-1])
            with contextlib.suppress(ConnectionError):
                socket.send_fds(self.socket, [b"\0"], descriptors)

    def receive(self) -> Packet | None:
        """Return None once either side has shut the channel down."""
        try:
            _, descriptors, _, _ = socket.recv_fds(self.socket, 1, 2)
        except ConnectionError:
            return None
        try:
            if not descriptors:
                return None
            *models, message_data = map(map_sealed_file, descriptors)
            return Packet(_decoder.decode(message_data), models[0] if models else memoryview(b""))
        finally:
            for descriptor in descriptors:
                os.close(descriptor)

    async def receive_async(self) -> Packet | None:
        loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(self.socket.fileno(), is_readable.set)
        try:
            await is_readable.wait()
        finally:
            loop.remove_reader(self.socket.fileno())
        return self.receive()

    def shut_down(self) -> None:
        """Unlike closing, this reaches the peer although forked processes share the socket."""
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
