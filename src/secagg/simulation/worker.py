"""Entry point of a worker process: a site host, a shaping proxy or a part of the oracle."""

import asyncio
import contextlib
import gc
import os
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from secagg.logs import configure_logging
from secagg.protocol.vector.model import Model
from secagg.simulation.nodes.throttles import Throttles
from secagg.simulation.records.channel import (
    Channel,
    CompareVersion,
    ProxiesStarted,
    StartProxies,
    StartSites,
    VersionCompared,
)
from secagg.simulation.records.oracle import compare_with_average
from secagg.simulation.sites.relay import Relay
from secagg.simulation.sites.shaping_proxy import ShapingProxy
from secagg.simulation.sites.shared_models import map_file
from secagg.simulation.sites.site_host import SiteHost
from secagg.simulation.sites.site_sockets import TrackingLoop
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.update_sources import create_update_source

_SITE_THREAD_COUNT = 3


async def _run_proxies(channel: Channel, task: StartProxies) -> None:
    scenario = task.scenario
    relay = Relay(Throttles(Path(task.throttle_path), list(task.node_names.values())))
    get_distance_seconds = Population(scenario).get_distance_seconds
    proxies = [
        ShapingProxy(link, scenario.seed, task.node_names, relay, get_distance_seconds)
        for link in scenario.proxy_links
    ]
    channel.send_message(ProxiesStarted(tuple(proxy.port for proxy in proxies)))
    await asyncio.gather(relay.run_forever(), *(proxy.serve_forever() for proxy in proxies))


async def _run_oracle(channel: Channel, task: CompareVersion) -> None:
    source = create_update_source(task.scenario, Path(task.work_directory))
    sample_counts = Population(task.scenario).sample_counts
    while True:
        base_path = Path(task.base_path)
        base = Model(map_file(base_path))
        updates = [
            source.create_update(base, task.version - 1, site, int(sample_counts[site]))
            for site in task.survivors
        ]
        comparisons = compare_with_average(
            base_path, Path(task.published_path), updates, task.shard_index, task.shard_count
        )
        channel.send_message(VersionCompared(comparisons))
        if not isinstance(message := await channel.receive_message(), CompareVersion):
            return
        task = message


async def _run_worker(descriptor: int) -> None:
    channel = await Channel.open_socket(socket.socket(fileno=descriptor))
    task = await channel.receive_message()
    if isinstance(task, StartSites):
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_SITE_THREAD_COUNT))
        await SiteHost(channel, task).run_sites()
    elif isinstance(task, StartProxies):
        await _run_proxies(channel, task)
    elif isinstance(task, CompareVersion):
        await _run_oracle(channel, task)
    channel.close()
    with contextlib.suppress(ConnectionError):
        await channel.wait_closed()


if __name__ == "__main__":
    configure_logging()
    gc.freeze()
    gc.set_threshold(20_000)  # A full collection traverses the objects of every site.
    TrackingLoop().run_until_complete(_run_worker(int(sys.argv[1])))
    os._exit(0)  # Thousands of sites need no orderly shutdown.
