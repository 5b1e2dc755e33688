"""The messages between a site's agent and its trainer.

A packet carries only descriptors of shared memory: one for the message, and one for each part of
its model, if it has one. The two sides alternate, so sending never blocks, whatever the sizes.

The result overwrites the call's file, because allocating shared memory costs three times as much
as filling it. The file is sent a second time for that, and waits in the socket during the call,
where the processes that the trainer forks do not inherit it.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from secagg.protocol.task_values import Layout
from secagg.protocol.wire import BytesLike
from secagg.site.processes.shared_memory import create_file, map_file, overwrite_and_seal
from secagg.site.training import TrainContext


class Ready(msgspec.Struct, tag=True):
    """The trainer is imported."""


class Call(msgspec.Struct, tag=True):
    """Comes with the base version, and is followed by that file alone."""

    context: TrainContext
    frozen_digest: bytes | None = None
    frozen_descriptor: int | None = None
    """In the agent's process: the sealed file of the frozen part, which also comes with this."""
    private_names: tuple[str, ...] | None = None
    """Of a private task: the names that it sums. Each is validated by itself, and no other is."""


class Returned(msgspec.Struct, tag=True):
    """Comes with the trained model."""

    sample_count: int
    metrics: dict[str, float]


class Values(msgspec.Struct, tag=True):
    """The result of a task or an evaluator, as `task_values` encodes it."""

    layout: Layout
    data: bytes
    problems: tuple[str, ...] = ()
    """Why each of `Call.private_names` that the function returned is omitted."""


class Failed(msgspec.Struct, tag=True):
    """The import or the call failed."""

    description: str
    traceback: str = ""


Message = Ready | Call | Returned | Values | Failed

_encoder = msgspec.msgpack.Encoder(enc_hook=os.fsencode)
_decoder = msgspec.msgpack.Decoder(Message, dec_hook=lambda _, data: Path(os.fsdecode(data)))


class Packet(NamedTuple):
    message: Message
    model_data: memoryview
    frozen_data: memoryview | None = None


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

    def send(self, message: Message, *descriptors: int) -> None:
        with create_file(_encoder.encode(message)) as message_descriptor:
            self._send_descriptors([message_descriptor, *descriptors])

    def send_call(self, call: Call, descriptor: int) -> None:
        """`descriptor` is of a file from `create_file` that holds the base version."""
        frozen_descriptors = [] if call.frozen_descriptor is None else [call.frozen_descriptor]
        self.send(call, descriptor, *frozen_descriptors)
        self._send_descriptors([descriptor])

    def answer_call(
        self,
        message: Returned | Values | Failed,
        offset: int = 0,
        buffers: Sequence[BytesLike] = (),
    ) -> None:
        """`buffers` replace the base version's bytes from `offset` on."""
        with self._receive_descriptors() as descriptors:
            if not isinstance(message, Returned):
                self.send(message)
            elif descriptors and overwrite_and_seal(descriptors[0], offset, buffers):
                self.send(message, *descriptors)
            elif descriptors:
                self.send(
                    Failed(
                        "the trained model changed while it was copied; "
                        "wait for the threads that write to it before the trainer returns"
                    )
                )

    def receive(self) -> Packet | None:
        """Return None once either side has shut the channel down."""
        with self._receive_descriptors() as descriptors:
            if not descriptors:
                return None
            message_data, *models = map(map_file, descriptors)
            return Packet(_decoder.decode(message_data), *(models or [memoryview(b"")]))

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

    def _send_descriptors(self, descriptors: Sequence[int]) -> None:
        with contextlib.suppress(ConnectionError):  # The next `receive` reports it.
            socket.send_fds(self.socket, [b"\0"], descriptors)

    @contextlib.contextmanager
    def _receive_descriptors(self) -> Iterator[list[int]]:
        descriptors: list[int] = []
        with contextlib.suppress(ConnectionError):
            _, descriptors, _, _ = socket.recv_fds(self.socket, 1, 3)
        try:
            yield descriptors
        finally:
            for descriptor in descriptors:
                os.close(descriptor)
