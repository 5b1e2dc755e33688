"""The CPU time that a worker's TLS server needs for each GB of paced downloads and uploads.

python -m benchmarks.transfer_cost [--seconds 8] [--processor INDEX]

To compare two commits on a busy machine, run both at once with the same `--processor`.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from aiohttp import web

from secagg.coordinator.http import send_blob, serve_forever
from secagg.coordinator.request_body import iterate_body
from secagg.identity.server_tls import ServerCredentials
from secagg.identity.tls import create_client_context
from secagg.storage.blobs import BlobStore
from secagg.transport.event_loop import run_event_loop
from tests.support.federations import create_small_federation

CASES = (("PUT", 20, 40), ("PUT", 5, 80), ("GET", 100, 10), ("GET", 20, 40))
"""The method, the Mbps of each client and the number of clients."""
MIN_MEMORY_MBPS = 10
STEP_SECONDS = 0.04
SEGMENT_BYTES = 12_000
CHUNK_SECONDS = 1.5


def run_server(node, seconds: float, processor: int | None) -> None:
    blob_size = int(max(mbps for _, mbps, _ in CASES) * 1e6 / 8 * seconds)
    if processor is not None:
        os.sched_setaffinity(0, {processor})
    store = BlobStore(node.path / "benchmark")
    reader = store.open_blob(1, store.write_blob(1, os.urandom(blob_size)).digest)

    async def send_download(request):
        return await send_blob(request, reader)

    async def receive_upload(request):
        async with contextlib.aclosing(iterate_body(request, CHUNK_SECONDS)) as chunks:
            async for _ in chunks:
                if request.content_length < MIN_MEMORY_MBPS * 1e6 / 8 * seconds:
                    await asyncio.sleep(0)  # A slow upload's write to its file suspends too.
        return web.Response()

    endpoint, credentials = (
        node.config.address.endpoint,
        ServerCredentials(node, node.client_ca_path),
    )
    routes = [web.get("/", send_download), web.put("/", receive_upload)]
    run_event_loop(serve_forever(routes, endpoint.host, endpoint.port, credentials))


def run_client(context, endpoint, method: str, step_size: int, step_count: int) -> None:
    sock, size = socket.socket(), step_size * step_count
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, SEGMENT_BYTES)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * step_size)
    sock.connect((endpoint.host, endpoint.port))
    header = f"Content-Length: {size}" if method == "PUT" else f"Range: bytes=0-{size - 1}"
    with context.wrap_socket(sock, server_hostname=endpoint.host) as connection:
        connection.sendall(f"{method} / HTTP/1.1\r\nHost: node\r\n{header}\r\n\r\n".encode())
        started_at, data, stream = time.monotonic(), bytes(step_size), connection.makefile("rb")
        for index in range(step_count):
            time.sleep(max(0.0, started_at + index * STEP_SECONDS - time.monotonic()))
            connection.sendall(data) if method == "PUT" else stream.read(step_size)
        stream.read(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=8.0)
    parser.add_argument("--processor", type=int)
    arguments = parser.parse_args()
    step_count = int(arguments.seconds / STEP_SECONDS)
    with tempfile.TemporaryDirectory() as directory:
        federation = create_small_federation(Path(directory))
        node = federation.node_directories[0]
        context = create_client_context(federation.operator_directory)
        server = multiprocessing.get_context("fork").Process(
            target=run_server, args=(node, arguments.seconds, arguments.processor), daemon=True
        )
        server.start()
        process = psutil.Process(server.pid)
        while not process.net_connections():
            time.sleep(0.1)
        for method, mbps, client_count in CASES:
            step_size, cpu_seconds = (
                int(mbps * 1e6 / 8 * STEP_SECONDS),
                sum(process.cpu_times()[:2]),
            )
            options = (context, node.config.address.endpoint, method, step_size, step_count)
            with ThreadPoolExecutor(client_count) as executor:
                for future in [executor.submit(run_client, *options) for _ in range(client_count)]:
                    future.result()
            cpu_seconds = sum(process.cpu_times()[:2]) - cpu_seconds
            cost = cpu_seconds / (client_count * step_size * step_count / 1e9)
            print(f"{method} at {mbps} Mbps: {cost:.2f} core-seconds for each GB", flush=True)
        server.kill()


if __name__ == "__main__":
    main()
