"""Messages between the simulation's runner and its worker processes."""

import asyncio
import os
import socket
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Self, Union

import msgspec

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.parameters import Parameters
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.records.history import Event
from secagg.simulation.records.oracle import TensorComparison
from secagg.simulation.workload.scenario import FaultPhase, Scenario


class _Message(msgspec.Struct, frozen=True, tag=True):
    pass


class StartProxies(_Message, frozen=True):
    scenario: Scenario
    node_names: dict[int, str]
    """By site port, in the order of `LocalCluster.nodes`."""
    throttle_path: str


class ProxiesStarted(_Message, frozen=True):
    ports: tuple[int, ...]
    """One for each link of the scenario."""


class StartSites(_Message, frozen=True):
    scenario: Scenario
    work_directory: str
    site_indexes: tuple[int, ...]
    parameters_by_job: dict[str, Parameters]
    proxy_ports: tuple[int, ...]
    shares_signatures: bool


class SitesConnected(_Message, frozen=True):
    pass


class TrafficCounted(_Message, frozen=True):
    """The payload of all sites of a process since its start."""

    downloaded_bytes: int
    uploaded_bytes: int


class Progress(_Message, frozen=True):
    """A site's work in a phase that has a pending fault, in answers or in bytes."""

    attempt: int
    phase: FaultPhase
    site: int
    size: int
    done: int
    requested: int = 0
    """If not 0, the site waits for a `Permit` before it continues to this amount."""
    request_id: int = 0
    job: str = DEFAULT_JOB


class Permit(_Message, frozen=True):
    request_id: int


class DisarmPhase(_Message, frozen=True):
    """Every fault of this phase was injected."""

    attempt: int
    phase: FaultPhase
    job: str


class EndAttempt(_Message, frozen=True):
    attempt: int
    job: str = DEFAULT_JOB


class SetLostRegions(_Message, frozen=True):
    """The sites of these regions are silent, and those of all others run."""

    names: frozenset[str]


class StopSites(_Message, frozen=True):
    pass


class CompareVersion(_Message, frozen=True):
    scenario: Scenario
    work_directory: str
    version: int
    base_path: str
    published_path: str
    survivors: tuple[int, ...]
    shard_index: int
    shard_count: int


class VersionCompared(_Message, frozen=True):
    comparisons: list[TensorComparison]


_decoder = msgspec.msgpack.Decoder(Union[*_Message.__subclasses__(), *Event.__subclasses__()])
Message = _Message | Event


class Channel:
    """Length-prefixed MessagePack over a socket pair."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    @classmethod
    async def open_socket(cls, endpoint: socket.socket) -> Self:
        return cls(*await asyncio.open_unix_connection(sock=endpoint))

    def send_message(self, message: Message) -> None:
        if not self._writer.is_closing():
            data = msgspec.msgpack.encode(message)
            self._writer.write(len(data).to_bytes(4) + data)

    async def receive_message(self) -> Message | None:
        """Return None after the other process closed the channel or exited."""
        try:
            size = int.from_bytes(await self._reader.readexactly(4))
            message: Message = _decoder.decode(await self._reader.readexactly(size))
        except (asyncio.IncompleteReadError, ConnectionError):
            return None
        return message

    async def iterate_messages(self) -> AsyncIterator[Message]:
        while (message := await self.receive_message()) is not None:
            yield message

    def close(self) -> None:
        self._writer.close()

    async def wait_closed(self) -> None:
        await self._writer.wait_closed()


async def start_worker(
    groups: ProcessGroups, log_path: Path, *, shares_session: bool = False
) -> tuple[Channel, int]:
    """Return the channel and the process ID of a new worker. Its first message sets its role."""
    own_end, worker_end = socket.socketpair()
    with worker_end:
        process = groups.start_process(
            [sys.executable, "-m", "secagg.simulation.worker", str(worker_end.fileno())],
            log_path,
            environment={"OPENBLAS_NUM_THREADS": "1"},
            inherited_descriptors=[worker_end.fileno()],
            shares_session=shares_session,
        )
    if shares_session:
        # Otherwise a node takes the sites' CPU time for its own load, and admits fewer transfers.
        os.setpriority(os.PRIO_PROCESS, process.pid, os.getpriority(os.PRIO_PROCESS, 0) + 1)
    return await Channel.open_socket(own_end), process.pid
