"""The simulated network, disk and clock behave as the schedules assume."""

import asyncio
import os
import socket
import time

import pytest

from secagg.storage.files import write_durably
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

PORT = 9000


@pytest.fixture
def world():
    """Its first two sites run only the programs that a test gives them."""
    with open_world(0, Layout()) as world:
        for machine in world.sites[:2]:
            machine.programs.clear()
        yield world


class Recorder(asyncio.Protocol):
    def __init__(self):
        self.data, self.errors = bytearray(), []

    def data_received(self, data):
        self.data += data

    def connection_lost(self, error):
        self.errors.append(error)


def connect_machines(world):
    """Return the first site's transport to the second site, and the two protocols."""
    client, server = world.sites[:2]
    transports, client_recorder, server_recorder = [], Recorder(), Recorder()

    async def connect():
        loop, sock = asyncio.get_running_loop(), socket.socket()
        await asyncio.sleep(1)
        await loop.sock_connect(sock, (server.host, PORT))
        transports.append((await loop.create_connection(lambda: client_recorder, sock=sock))[0])

    client.programs["main"] = connect
    server.programs["main"] = lambda: world.network.accept_forever(PORT, lambda: server_recorder)
    assert world.run_for(5, lambda: transports)
    return transports[0], client_recorder, server_recorder


def test_transfer_follows_the_changing_rate_of_the_slower_link(world):
    transport, _, received = connect_machines(world)
    data = os.urandom(600_000)

    world.sites[1].set_link_rate(100_000)
    transport.write(data)
    world.run_for(2)
    early_size = len(received.data)
    world.sites[1].set_link_rate(400_000)
    world.run_for(1.2)

    assert early_size == pytest.approx(200_000, rel=0.1)
    assert received.data == data


def test_blocked_path_delays_bytes_and_loses_none(world):
    transport, _, received = connect_machines(world)

    world.network.block_path(*world.sites[:2], 3)
    transport.write(b"first ")
    transport.write(b"second")

    assert not world.run_for(3, lambda: received.data)
    assert world.run_for(4, lambda: received.data == b"first second")


def test_crash_closes_connections(world):
    _, client, _ = connect_machines(world)

    world.sites[1].crash()

    assert world.run_for(0.2, lambda: client.errors)


def test_power_loss_is_noticed_only_by_sending_after_the_reboot(world):
    transport, client, _ = connect_machines(world)

    world.sites[1].lose_power()
    world.sites[1].boot()
    assert not world.run_for(3, lambda: client.errors)
    transport.write(b"request")

    assert world.run_for(0.2, lambda: client.errors)
    assert isinstance(client.errors[0], ConnectionResetError)


def test_killed_process_runs_no_finally_block(world):
    steps = []

    async def wait_forever():
        try:
            steps.append("started")
            await asyncio.sleep(1000)
        finally:
            steps.append("unwound")

    world.sites[0].programs["main"] = wait_forever
    world.run_for(1)
    world.sites[0].crash()
    world.run_for(1)

    assert steps == ["started"]


def test_power_loss_keeps_only_synced_writes_whole(world):
    machine, data = world.sites[0], b"x" * 1000
    directory = machine.disk.directory

    async def write_files():
        write_durably(directory / "synced", data)
        for index in range(20):
            (directory / f"unsynced-{index}").write_bytes(data)

    machine.programs["main"] = write_files
    world.run_for(1)
    machine.lose_power()

    remaining = [path.read_bytes() for path in directory.glob("unsynced-*")]
    assert (directory / "synced").read_bytes() == data
    assert 0 < len(remaining) < 20 and data not in remaining


@pytest.mark.parametrize(("is_in_thread", "expected_seconds"), [(True, 0.1), (False, 4.0)])
def test_slow_fsync_blocks_only_its_own_thread(world, is_in_thread, expected_seconds):
    machine, durations = world.sites[0], {}
    machine.disk.fsync_seconds = 2.0

    async def measure(name, awaitable, started_at):
        await awaitable
        durations[name] = world.now - started_at

    async def write_file():
        arguments = (machine.disk.directory / "file", b"data")  # The file and its directory sync.
        if is_in_thread:
            return await asyncio.to_thread(write_durably, *arguments)
        write_durably(*arguments)
        await asyncio.sleep(0)

    machine.programs["main"] = lambda: asyncio.gather(
        measure("write", write_file(), world.now), measure("sleep", asyncio.sleep(0.1), world.now)
    )
    world.run_for(5)

    assert durations["write"] == pytest.approx(4.0, abs=0.1)
    assert durations["sleep"] == pytest.approx(expected_seconds, abs=0.15)


def test_fast_clock_shortens_timers(world):
    machine, durations = world.sites[0], []
    machine.set_clock_rate(2.0)

    async def sleep_two_seconds():
        started_at = (time.time(), time.monotonic(), world.now)
        await asyncio.sleep(2)
        ended_at = (time.time(), time.monotonic(), world.now)
        durations.extend(end - start for start, end in zip(started_at, ended_at, strict=True))

    machine.programs["main"] = sleep_two_seconds
    world.run_for(2)

    assert durations == pytest.approx([2.0, 2.0, 1.0], abs=0.01)
