"""Only lower bounds on time are asserted on sockets; the pacer's accuracy uses a given clock."""

import asyncio
import base64
import contextlib
import random
import time

import pytest
import uvloop

from secagg.simulation.sites.shaping_proxy import Pacer, ShapingProxy
from secagg.simulation.workload.scenario import Link


@contextlib.asynccontextmanager
async def start_proxy(link):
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
    proxy = ShapingProxy(link, seed=1, target_ports=[port])
    task = asyncio.create_task(proxy.serve_forever())
    yield connect
    task.cancel()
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
