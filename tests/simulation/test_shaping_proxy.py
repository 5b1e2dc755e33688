"""Only lower bounds on time are asserted on sockets; the pacer's accuracy uses a given clock."""

import asyncio
import base64
import contextlib
import random
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest
import uvloop

from secagg.simulation.nodes.throttles import Throttles
from secagg.simulation.sites.link_model import Pacer, RateProcess
from secagg.simulation.sites.relay import Relay
from secagg.simulation.sites.shaping_proxy import ShapingProxy
from secagg.simulation.workload.scenario import Link


@contextlib.asynccontextmanager
async def start_proxy(link, node_mbps=None):
    """Yield a function that connects to an echo server through the proxy."""

    async def echo_stream(reader, writer):
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            while data := await reader.read(2**16):
                writer.write(data)
                await writer.drain()

    async def connect(site, is_allowed=True):
        reader, writer = await asyncio.open_connection("127.0.0.1", proxy.port)
        credentials = base64.b64encode(f"{site}:site".encode()).decode()
        writer.write(
            f"CONNECT 127.0.0.1:{port if is_allowed else proxy.port} HTTP/1.1\r\n"
            f"Proxy-Authorization: Basic {credentials}\r\n\r\n".encode()
        )
        return await reader.readuntil(b"\r\n\r\n"), reader, writer

    server = await asyncio.start_server(echo_stream, "127.0.0.1")
    port = server.sockets[0].getsockname()[1]
    with (
        tempfile.TemporaryDirectory() as directory,
        contextlib.closing(Throttles(Path(directory, "throttles"), ["node"])) as throttles,
    ):
        throttles.set_rate("node", node_mbps)
        relay = Relay(throttles)
        proxy = ShapingProxy(link, 1, {port: "node"}, relay)
        tasks = asyncio.gather(relay.run_forever(), proxy.serve_forever())
        yield connect
        tasks.cancel()
    server.close()


async def echo_bytes(connect, site, size):
    data = random.Random(size).randbytes(size)
    _, reader, writer = await connect(site)
    writer.write(data)
    writer.write_eof()
    assert await reader.read() == data
    writer.close()


@pytest.mark.parametrize(
    ("link", "sizes", "min_seconds"),
    [
        pytest.param(Link(1, 100, 2), [100_000, 150_000], 1.0, id="shared_up_rate"),
        pytest.param(Link(1, 2, 100), [100_000, 150_000], 1.0, id="shared_down_rate"),
        pytest.param(Link(1, 100, 4, rate_range=(0.4, 0.5)), [250_000], 1.0, id="rate_range"),
        pytest.param(Link(1, 1000, 1000), [25_000_000], 0.2, id="gigabit"),
        pytest.param(Link(1, 100, 100, rtt_ms=200), [1], 0.39, id="handshake_and_round_trip"),
    ],
)
def test_transfer_is_intact_and_not_faster_than_the_link(link, sizes, min_seconds):
    async def measure_seconds():
        async with start_proxy(link) as connect:
            start = time.monotonic()
            await asyncio.gather(*(echo_bytes(connect, 5, size) for size in sizes))
            return time.monotonic() - start

    assert uvloop.run(measure_seconds()) >= min_seconds


def test_reset_sends_rst():
    async def read_until_reset():
        async with start_proxy(Link(1, 2, 2, reset_seconds=0.5)) as connect:
            _, reader, writer = await connect(1)
            with contextlib.closing(writer):
                await reader.read()

    with pytest.raises(ConnectionResetError):
        uvloop.run(read_until_reset())


def test_unlisted_port_is_refused():
    async def get_response():
        async with start_proxy(Link(1, 2, 2)) as connect:
            return (await connect(1, is_allowed=False))[0]

    assert uvloop.run(get_response()).startswith(b"HTTP/1.1 403")


def test_pacer_recovers_late_timers_but_not_idle_time():
    pacer, now = Pacer(2), 0.0
    for _ in range(100):
        now = pacer.reserve_bytes(2_500, now) + 0.005

    assert now == pytest.approx(1.005)
    assert pacer.reserve_bytes(250_000, 60.0) == pytest.approx(61.0)


def test_sites_share_the_rate_of_a_throttled_node():
    async def measure_seconds():
        async with start_proxy(Link(1, 100, 100), node_mbps=4) as connect:
            start = time.monotonic()
            await asyncio.gather(*(echo_bytes(connect, site, 125_000) for site in range(4)))
            return time.monotonic() - start

    assert uvloop.run(measure_seconds()) >= 1.0


def test_rate_factor_is_uniform_and_changes_at_exponential_intervals():
    rates = RateProcess(Link(1, 2, 2, rate_range=(0.6, 1.0), rate_seconds=45), 1, 7, 0.0)
    factors = np.array([rates.get_factor(now) for now in range(200_000)])
    intervals = np.diff(np.flatnonzero(np.diff(factors)))

    assert np.quantile(factors, [0, 0.25, 0.5, 1]) == pytest.approx([0.6, 0.7, 0.8, 1], abs=0.02)
    assert (intervals.mean(), intervals.std()) == pytest.approx((45, 45), rel=0.1)


def test_rate_factor_without_rate_seconds_is_constant_for_each_site():
    link = Link(1, 2, 2, rate_range=(0.6, 1.0))
    first, second = (RateProcess(link, 1, site, 0.0) for site in range(2))

    assert first.get_factor(0.0) == first.get_factor(1e9) != second.get_factor(0.0)


def test_transfer_resumes_after_the_receiver_stalls():
    async def echo_with_stall():
        async with start_proxy(Link(1, 1e12, 1e12)) as connect:
            data = random.Random(1).randbytes(60_000_000)
            _, reader, writer = await connect(1)
            writer.write(data)
            writer.write_eof()
            await asyncio.sleep(0.5)
            with contextlib.closing(writer):
                return await reader.read() == data

    assert uvloop.run(echo_with_stall())
