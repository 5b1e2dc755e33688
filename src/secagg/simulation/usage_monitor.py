"""Periodic samples of the CPU time, memory and peer traffic of a simulation's processes."""

import asyncio
import time

from secagg.simulation.nodes.activity import ActivitySampler
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.peer_traffic import PeerTraffic
from secagg.simulation.nodes.resource_usage import measure_groups
from secagg.simulation.records.history import ActivitySampled, UsageSampled
from secagg.simulation.site_fleet import SiteFleet


class UsageMonitor:
    def __init__(self, cluster: LocalCluster, fleet: SiteFleet) -> None:
        self._cluster, self._fleet = cluster, fleet
        self._lock = asyncio.Lock()
        self._activity = ActivitySampler()
        listen_ports = [node.config.listen_ports for node in cluster.nodes.values()]
        self._peer_traffic = PeerTraffic(
            [port for ports in listen_ports for port in (ports.peer, ports.core, ports.etcd_peer)]
        )

    async def take_sample(self) -> UsageSampled:
        async with self._lock:
            return await asyncio.to_thread(self._measure_usage)

    def sample_activities(self) -> list[ActivitySampled]:
        """Return a sample of the sites and one of each running replica. This blocks."""
        group_ids: dict[str | None, list[int]] = {None: list(self._fleet.host_process_ids)}
        for name, group_id in self._cluster.get_group_ids().items():
            group_ids[name] = [group_id]
        return [self._activity.sample_groups(ids, replica=name) for name, ids in group_ids.items()]

    def _measure_usage(self) -> UsageSampled:
        fleet, usage = self._fleet, self._cluster.measure_usage()
        host_ids, proxy_ids = list(fleet.host_process_ids), list(fleet.proxy_process_ids)
        workers = measure_groups({*host_ids, *proxy_ids})
        return UsageSampled(
            coordinator_cpu_seconds=usage.cpu_seconds,
            coordinator_rss_bytes=usage.rss_bytes,
            coordinator_anonymous_bytes=usage.anonymous_bytes,
            site_cpu_seconds=sum(workers[item].cpu_seconds for item in host_ids),
            simulator_cpu_seconds=time.process_time()
            + sum(workers[item].cpu_seconds for item in proxy_ids),
            peer_bytes=self._peer_traffic.measure_bytes(),
            bytes_from_sites=sum(item.uploaded_bytes for item in list(fleet.traffic.values())),
            bytes_to_sites=sum(item.downloaded_bytes for item in list(fleet.traffic.values())),
        )
