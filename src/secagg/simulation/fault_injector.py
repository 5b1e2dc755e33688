"""Applies a scenario's faults to a local cluster, and ends them after their duration."""

import asyncio
from collections.abc import Awaitable, Callable

from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.records import history as events
from secagg.simulation.workload.population import Stream, create_generator
from secagg.simulation.workload.scenario import Scenario

_STOPPING_ACTIONS = ("kill", "wipe", "rollback")


class FaultInjector:
    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        tasks: asyncio.TaskGroup,
        record_event: Callable[[events.Event], None],
        find_leader: Callable[[], Awaitable[str]],
    ) -> None:
        self._scenario, self._cluster, self._tasks = scenario, cluster, tasks
        self._record_event, self._find_leader = record_event, find_leader
        self._lock = asyncio.Lock()
        self._active_targets: dict[int, tuple[str, ...]] = {}
        self._snapshot_versions: dict[str, list[int]] = {name: [] for name in cluster.nodes}
        self.pending_indexes = set(range(len(scenario.faults)))

    @property
    def has_majority(self) -> bool:
        return len(self._list_faulty_replicas()) < self._scenario.majority_size

    @property
    def is_majority_lost_permanently(self) -> bool:
        names = {
            name
            for index, targets in self._active_targets.items()
            if self._scenario.faults[index].duration_seconds is None
            for name in targets
        }
        return len(names) >= self._scenario.majority_size

    def is_faulty(self, name: str) -> bool:
        return name in self._list_faulty_replicas()

    def record_blobs(self, attempt: int) -> None:
        for name in self._cluster.nodes:
            digests = self._cluster.list_blob_digests(name, attempt)
            self._record_event(events.BlobsListed(attempt, name, digests))

    async def take_snapshots(self, head_version: int) -> None:
        """Save every disk as it is at `head_version`, if a later rollback may need it."""
        async with self._lock:
            faults = [self._scenario.faults[index] for index in self.pending_indexes]
            if not any(fault.action == "rollback" for fault in faults):
                return
            for name, versions in self._snapshot_versions.items():
                await asyncio.to_thread(self._cluster.snapshot_node, name, str(head_version))
                versions.append(head_version)
                if len(versions) > 3:
                    self._cluster.delete_snapshot(name, str(versions.pop(0)))

    async def inject_faults(self, indexes: list[int], progress: float, base_version: int) -> None:
        leader = await self._find_leader()
        async with self._lock:
            for index in indexes:
                self._active_targets[index] = self._select_targets(index, leader)
            # Simultaneous faults all take effect before any slow disk operation.
            await asyncio.to_thread(self._apply_active_faults)
            for index in indexes:
                self.pending_indexes.remove(index)
                self._record_event(
                    events.FaultInjected(index, self._active_targets[index], progress)
                )
            for index in indexes:
                await self._damage_disks(index, base_version)
                if (seconds := self._scenario.faults[index].duration_seconds) is not None:
                    self._tasks.create_task(self._end_fault(index, seconds))

    def _list_faulty_replicas(self, *actions: str) -> set[str]:
        return {
            name
            for index, targets in self._active_targets.items()
            if not actions or self._scenario.faults[index].action in actions
            for name in targets
        }

    def _select_targets(self, index: int, leader: str) -> tuple[str, ...]:
        """Followers are drawn at random, healthy ones first."""
        followers = [name for name in self._cluster.nodes if name != leader]
        create_generator(self._scenario.seed, Stream.FAULT_TARGETS, index).shuffle(followers)
        followers.sort(key=self._list_faulty_replicas().__contains__)
        return {
            "leader": (leader,),
            "follower": tuple(followers[:1]),
            "majority": (leader, *followers[: self._scenario.majority_size - 1]),
            "all": (leader, *followers),
        }[self._scenario.faults[index].target]

    def _apply_active_faults(self) -> None:
        """A replica under several faults recovers from an action when the last such fault ends."""
        cluster, names = self._cluster, set(self._cluster.nodes)
        stopped = self._list_faulty_replicas(*_STOPPING_ACTIONS)
        paused, isolated = map(self._list_faulty_replicas, ("pause", "partition"))
        cluster.pause_nodes(*paused, *stopped)
        if any(fault.action == "partition" for fault in self._scenario.faults):
            cluster.partition_nodes(*isolated)
            cluster.heal_nodes(*names - isolated)
        cluster.kill_nodes(*stopped)
        cluster.start_nodes(*names - stopped - paused)
        cluster.resume_nodes(*names - paused)

    async def _damage_disks(self, index: int, base_version: int) -> None:
        fault = self._scenario.faults[index]
        if not fault.loses_data:
            return
        self.record_blobs(fault.attempt)
        for name in self._active_targets[index]:
            if fault.action == "wipe":
                await asyncio.to_thread(self._cluster.wipe_node, name)
            else:
                versions = self._snapshot_versions[name]
                version = max(
                    (item for item in versions if item < base_version), default=versions[0]
                )
                await asyncio.to_thread(self._cluster.roll_back_node, name, str(version))

    async def _end_fault(self, index: int, duration_seconds: float) -> None:
        await asyncio.sleep(duration_seconds)
        async with self._lock:
            del self._active_targets[index]
            self._record_event(events.FaultEnded(index))
            await asyncio.to_thread(self._apply_active_faults)
