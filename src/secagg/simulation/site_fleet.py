"""The worker processes that run a scenario's sites and shape their links."""

import asyncio
from collections.abc import Callable

from secagg.errors import SecaggError
from secagg.protocol.parameters import Parameters
from secagg.simulation.machine_limits import FleetSize, MachineLimits, plan_fleet
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.records.channel import (
    Channel,
    Message,
    ProxiesStarted,
    SitesConnected,
    StartProxies,
    StartSites,
    StopSites,
    TrafficCounted,
    start_worker,
)
from secagg.simulation.workload.scenario import Scenario


class SiteFleet:
    """Starts the processes that host a scenario's sites, and exchanges messages with them.

    Each process runs a `SiteHost`, and every message from one is passed to `handle`. The director
    calls `start_sites` first, and `stop_sites` before it checks the history.
    """

    def __init__(
        self,
        groups: ProcessGroups,
        cluster: LocalCluster,
        handle: Callable[[Channel, Message], None],
    ) -> None:
        self._groups, self._cluster, self._handle = groups, cluster, handle
        self._hosts: list[Channel] = []
        self._proxies: list[Channel] = []
        self._host_tasks: list[asyncio.Task[None]] = []
        self._connected_hosts = asyncio.Semaphore(0)
        self._is_stopping = False
        self.host_process_ids: list[int] = []
        self.proxy_process_ids: list[int] = []
        self.traffic: dict[Channel, TrafficCounted] = {}

    async def start_sites(
        self,
        scenario: Scenario,
        parameters_by_job: dict[str, Parameters],
        tasks: asyncio.TaskGroup,
        *,
        shares_signatures: bool,
    ) -> None:
        """Return once every site has connected."""
        size = plan_fleet(scenario, MachineLimits.measure_machine())
        host_count = size.host_count
        proxy_ports = await self._start_proxies(scenario, size, tasks)
        directory = self._groups.temporary_directory
        for index in range(host_count):
            channel, process_id = await start_worker(
                self._groups, directory / "sites.log", shares_session=size.shares_session
            )
            channel.send_message(
                StartSites(
                    scenario,
                    str(directory),
                    tuple(range(index, scenario.federation.sites, host_count)),
                    parameters_by_job,
                    proxy_ports[index % len(proxy_ports)],
                    shares_signatures,
                )
            )
            self._hosts.append(channel)
            self.host_process_ids.append(process_id)
            self._host_tasks.append(tasks.create_task(self._read_messages(channel, "site")))
        for _ in self._hosts:
            await self._connected_hosts.acquire()

    def broadcast_message(self, message: Message) -> None:
        for channel in self._hosts:
            channel.send_message(message)

    async def stop_sites(self) -> None:
        """Return once all events of the sites have arrived."""
        self._is_stopping = True
        self.broadcast_message(StopSites())
        await asyncio.wait(self._host_tasks)

    def close_channels(self) -> None:
        self._is_stopping = True
        for channel in (*self._hosts, *self._proxies):
            channel.close()

    async def _start_proxies(
        self, scenario: Scenario, size: FleetSize, tasks: asyncio.TaskGroup
    ) -> list[tuple[int, ...]]:
        """Return the ports of each proxy process."""
        if not size.proxy_count:
            return [()]
        node_names = {
            node.config.address.ports.site: name for name, node in self._cluster.nodes.items()
        }
        log_path = self._groups.temporary_directory / "proxies.log"
        for _ in range(size.proxy_count):
            channel, process_id = await start_worker(
                self._groups, log_path, shares_session=size.shares_session
            )
            self.proxy_process_ids.append(process_id)
            channel.send_message(
                StartProxies(scenario, node_names, str(self._cluster.throttles.path))
            )
            self._proxies.append(channel)
        ports = []
        for channel in self._proxies:
            if not isinstance(message := await channel.receive_message(), ProxiesStarted):
                raise SecaggError("a proxy process of the simulator did not start")
            ports.append(message.ports)
            tasks.create_task(self._read_messages(channel, "proxy"))
        return ports

    async def _read_messages(self, channel: Channel, role: str) -> None:
        async for message in channel.iterate_messages():
            if isinstance(message, SitesConnected):
                self._connected_hosts.release()
            elif isinstance(message, TrafficCounted):
                self.traffic[channel] = message
            else:
                self._handle(channel, message)
        if not self._is_stopping:
            raise SecaggError(f"a {role} process of the simulator exited unexpectedly")
