"""Applies a scenario's faults to a local cluster, and ends them after their duration."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable

import psutil

from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.resource_usage import list_role_processes
from secagg.simulation.nodes.staged_uploads import corrupt_staged_uploads
from secagg.simulation.records import history as events
from secagg.simulation.workload.population import Stream, create_generator
from secagg.simulation.workload.scenario import Fault, Scenario

_STOPPING_ACTIONS = ("kill", "wipe", "rollback")
_DISABLING_ACTIONS = (*_STOPPING_ACTIONS, "pause", "partition", "lose_region")
_STAGING_POLL_SECONDS = 0.005


class FaultInjector:
    """Kills, pauses, slows and isolates replicas as the scenario prescribes.

    A `JobDirector` calls `inject_faults` when a fault is due. The start and the end of each fault
    are recorded, so that the checker knows which replicas had failed.
    """

    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        tasks: asyncio.TaskGroup,
        record_event: Callable[[events.Event], None],
        find_leader: Callable[[], Awaitable[str]],
        wait_for_vote: Callable[[str], Awaitable[None]],
        set_lost_regions: Callable[[frozenset[str]], None],
    ) -> None:
        self._set_lost_regions = set_lost_regions
        self._scenario, self._cluster, self._tasks = scenario, cluster, tasks
        self._record_event, self._find_leader = record_event, find_leader
        self._wait_for_vote = wait_for_vote
        self._returning_names: set[str] = set()
        """The replicas whose fault has ended, and that have not been seen to vote since."""
        self._lock = asyncio.Lock()
        self._active_targets: dict[int, tuple[str, ...]] = {}
        self._hung_processes: dict[int, list[psutil.Process]] = {}
        self._snapshot_versions: dict[tuple[str, str], list[int]] = defaultdict(list)
        """By replica and job."""
        self.pending_indexes = set(range(len(scenario.faults)))
        self.newest_attempts: dict[str, int] = {}
        """By job. Their blobs are listed before a disk is lost, for the check of P1."""

    @property
    def has_majority(self) -> bool:
        return len(self._list_faulty_replicas(*_DISABLING_ACTIONS)) < self._scenario.majority_size

    @property
    def is_majority_lost_permanently(self) -> bool:
        names = {
            name
            for index, targets in self._active_targets.items()
            if self._scenario.faults[index].duration_seconds is None
            and not self._scenario.faults[index].is_degradation
            for name in targets
        }
        return len(names) >= self._scenario.majority_size

    def is_unavailable(self, name: str) -> bool:
        return name in self._list_faulty_replicas(*_DISABLING_ACTIONS)

    def record_blobs(self, job: str, attempt: int) -> None:
        for name in self._cluster.nodes:
            digests = self._cluster.list_blob_digests(name, attempt, job)
            self._record_event(events.BlobsListed(attempt, name, digests, job=job))

    async def take_snapshots(self, job: str, head_version: int) -> None:
        """Save every disk as it is at `head_version`, if a later rollback in `job` may need it."""
        async with self._lock:
            faults = [self._scenario.faults[index] for index in self.pending_indexes]
            if not any(fault.action == "rollback" and fault.job == job for fault in faults):
                return
            for name in self._cluster.nodes:
                versions = self._snapshot_versions[name, job]
                await asyncio.to_thread(self._cluster.snapshot_node, name, f"{job}-{head_version}")
                versions.append(head_version)
                if len(versions) > 3:
                    self._cluster.delete_snapshot(name, f"{job}-{versions.pop(0)}")

    async def inject_faults(self, indexes: list[int], progress: float, base_version: int) -> None:
        await self._wait_for_returning_replicas(indexes)
        leader = await self._find_leader()
        async with self._lock:
            for index in indexes:
                self._active_targets[index] = self._select_targets(index, leader)
            # Simultaneous faults all take effect before any slow disk operation.
            await self._apply_faults()
            for index in indexes:
                fault, targets = self._scenario.faults[index], self._active_targets[index]
                self._record_event(
                    events.FaultInjected(index, targets, progress, fault.is_degradation)
                )
                if fault.action == "corrupt_upload":
                    self._tasks.create_task(self._corrupt_uploads(index, targets))
                    await asyncio.sleep(0)  # Its first pass precedes the release of the sites.
                else:
                    self.pending_indexes.remove(index)
            for index in indexes:
                await self._damage_disks(index, base_version)
                if (seconds := self._scenario.faults[index].duration_seconds) is not None:
                    self._tasks.create_task(self._end_fault(index, seconds))

    async def _wait_for_returning_replicas(self, indexes: list[int]) -> None:
        """A replica counts as lost until it votes again, however long its restart takes.

        Faults of single replicas wait for that only if they would otherwise end the majority.
        """
        faults = [self._scenario.faults[index] for index in indexes]
        if any(fault.target not in ("leader", "follower") for fault in faults):
            return
        faulty_names = self._list_faulty_replicas()
        spare_count = self._scenario.majority_size - 1 - len(faulty_names) - len(faults)
        names = sorted(self._returning_names - faulty_names)
        for name in names[spare_count:] if spare_count >= 0 else ():
            await self._wait_for_vote(name)
            self._returning_names.discard(name)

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
        scenario, fault = self._scenario, self._scenario.faults[index]
        targets = {
            "leader": (leader,),
            "follower": tuple(followers[:1]),
            "majority": (leader, *followers[: self._scenario.majority_size - 1]),
            "all": (leader, *followers),
        }[fault.target]
        if fault.action != "lose_region":
            return targets
        regions = set(map(scenario.get_region_name, targets))
        return tuple(
            name for name in self._cluster.nodes if scenario.get_region_name(name) in regions
        )

    async def _apply_faults(self) -> None:
        await asyncio.to_thread(self._apply_replica_faults)
        lost_names = self._list_faulty_replicas("lose_region")
        self._set_lost_regions(frozenset(map(self._scenario.get_region_name, lost_names)))

    def _apply_replica_faults(self) -> None:
        """A replica under several faults recovers from an action when the last such fault ends."""
        cluster, names = self._cluster, set(self._cluster.nodes)
        stopped = self._list_faulty_replicas(*_STOPPING_ACTIONS)
        paused = self._list_faulty_replicas("pause", "lose_region")
        isolated = self._list_faulty_replicas("partition", "lose_region")
        cluster.pause_nodes(*paused, *stopped)
        if self._scenario.has_action("partition", "lose_region"):
            cluster.partition_nodes(*isolated)
            cluster.heal_nodes(*names - isolated)
        for name in names:
            self._degrade_node(name)
        cluster.kill_nodes(*stopped)
        cluster.start_nodes(*names - stopped - paused)
        cluster.resume_nodes(*names - paused)
        self._hang_processes(names - stopped - paused)

    def _list_active_faults(self, name: str) -> list[Fault]:
        faults = self._scenario.faults
        return [faults[index] for index, names in self._active_targets.items() if name in names]

    def _degrade_node(self, name: str) -> None:
        faults = self._list_active_faults(name)
        if self._scenario.has_action("throttle"):
            rates = [fault.mbps for fault in faults if fault.mbps]
            self._cluster.throttle_node(name, min(rates, default=None))
        if self._scenario.has_action("slow_disk"):
            delays = [fault.fsync_seconds for fault in faults if fault.fsync_seconds]
            self._cluster.set_fsync_delay(name, max(delays, default=0.0))

    def _hang_processes(self, running_names: set[str]) -> None:
        """Follows `resume_nodes`, which continues every process. A replacement does not hang."""
        for index, targets in self._active_targets.items():
            if role := self._scenario.faults[index].process:
                if index not in self._hung_processes:
                    group_ids = map(self._cluster.get_process_id, running_names & set(targets))
                    self._hung_processes[index] = [
                        process
                        for group_id in group_ids
                        for process in list_role_processes(group_id, role)[:1]
                    ]
                for process in self._hung_processes[index]:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.suspend()

    async def _corrupt_uploads(self, index: int, names: tuple[str, ...]) -> None:
        """The fault is injected once a target has a staged upload."""
        while not sum(corrupt_staged_uploads(self._cluster.nodes[name]) for name in names):
            await asyncio.sleep(_STAGING_POLL_SECONDS)
        self.pending_indexes.remove(index)

    async def _damage_disks(self, index: int, base_version: int) -> None:
        fault = self._scenario.faults[index]
        if not fault.loses_data:
            return
        for job, attempt in self.newest_attempts.items():
            self.record_blobs(job, attempt)
        for name in self._active_targets[index]:
            if fault.action == "wipe":
                await asyncio.to_thread(self._cluster.wipe_node, name)
            else:
                versions = self._snapshot_versions[name, fault.job]
                version = max(
                    (item for item in versions if item < base_version), default=versions[0]
                )
                await asyncio.to_thread(
                    self._cluster.roll_back_node, name, f"{fault.job}-{version}"
                )

    async def _end_fault(self, index: int, duration_seconds: float) -> None:
        await asyncio.sleep(duration_seconds)
        async with self._lock:
            self._returning_names.update(self._active_targets.pop(index))
            self._record_event(events.FaultEnded(index))
            await self._apply_faults()
