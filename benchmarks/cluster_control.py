"""The steps of a fault script, for `run_simulation(script=...)`."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
import psutil

from secagg.administration.queries.client import ClusterClient
from secagg.errors import UnavailableError
from secagg.protocol.operations import ChangeSettings, ClusterStatus
from secagg.protocol.wire import BlobRef
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.resource_usage import is_group_stopped, list_role_processes
from secagg.simulation.records import history as events
from secagg.simulation.records.history import Event, History
from secagg.simulation.runner import run_simulation
from secagg.simulation.workload.scenario import parse_scenario
from secagg.storage.blobs import BlobStore
from secagg.storage.history import list_history_blobs

TIMEOUT_SECONDS = 150.0
PROCESS_ROLES = ("worker", "core", "etcd")


class ClusterControl:
    def __init__(self, cluster: LocalCluster, history: History, client: ClusterClient) -> None:
        self.cluster, self.history, self.client = cluster, history, client
        self.names = list(cluster.nodes)
        self._fault_indexes = itertools.count(1000)  # Above those of the scenario.

    async def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            self._require_time_left(deadline, description)
            await asyncio.sleep(0.05)

    async def wait_for_status(
        self, description: str, condition: Callable[[ClusterStatus], object]
    ) -> ClusterStatus:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            with contextlib.suppress(UnavailableError):
                if condition(status := await self.client.get_status()):
                    return status
            self._require_time_left(deadline, description)
            await asyncio.sleep(0.05)

    def _require_time_left(self, deadline: float, description: str) -> None:
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout waiting for {description}\n{self.cluster.read_logs()}")

    async def get_leader_name(self) -> str:
        return (await self.wait_for_status("a leader", lambda status: True)).leader

    async def select_replica(self, role: str) -> str:
        """`role` is "leader" or "follower"."""
        leader = await self.get_leader_name()
        return next(name for name in self.names if (name == leader) == (role == "leader"))

    async def train_until(self, version: int) -> None:
        """Let attempts open until `version` is published. Does not wait for that."""
        settings = (await self.wait_for_status("a leader", lambda status: True)).settings
        settings = msgspec.structs.replace(settings, paused=False, max_versions=version)
        await self.client.send_command(ChangeSettings(settings))

    async def wait_for_version(self, version: int) -> None:
        await self.wait_for_status(f"version {version}", lambda item: item.head_version >= version)

    async def publish_until(self, version: int) -> None:
        await self.train_until(version)
        await self.wait_for_version(version)

    async def list_version_blobs(self) -> list[BlobRef]:
        manifests = await self.client.list_manifests()
        replica_count = sum(node.config.is_replica for node in self.cluster.nodes.values())
        return list_history_blobs([item.manifest for item in manifests], replica_count)

    async def wait_for_recovery(self, *, awaits_votes: bool = True) -> None:
        """Wait until every replica holds the versions published so far, and by default votes."""
        await self.wait_for_status(
            "all replicas",
            lambda status: all(
                node.is_connected and not (awaits_votes and node.is_removed)
                for node in status.nodes
            ),
        )
        blobs = set(await self.list_version_blobs())
        for name, node in self.cluster.nodes.items():
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while not all(map(BlobStore(node.blob_directory).has_blob, blobs)):
                self._require_time_left(deadline, f"the versions on {name}")
                await asyncio.sleep(0.2)
                # If training continues, the whole models of older versions are compacted.
                blobs.intersection_update(await self.list_version_blobs())

    @contextlib.contextmanager
    def record_fault(self, *names: str, is_degradation: bool = False) -> Iterator[None]:
        """Tell the history checker that the replicas are faulty for the whole block.

        A publication inside a block that names a majority is a violation. If one can be in
        progress, enter after the fault has taken effect and leave before it is undone.
        """
        index = next(self._fault_indexes)
        self.history.append_event(events.FaultInjected(index, names, 0.0, is_degradation))
        yield
        self.history.append_event(events.FaultEnded(index))

    @contextlib.asynccontextmanager
    async def disable_replicas(self, actions: Mapping[str, str]) -> AsyncIterator[None]:
        """Apply "pause", "partition" or "kill" to each replica in turn, and undo them on exit.

        Each replica has its own record, so the history lacks a majority from the fault that
        removes it to the first step of the recovery that can restore it.
        """
        cluster = self.cluster
        records = {name: contextlib.ExitStack() for name in actions}
        for name, action in actions.items():
            if action == "partition":
                await asyncio.to_thread(cluster.partition_nodes, name)
            else:
                await asyncio.to_thread(self._suspend_replica, name)
            records[name].enter_context(self.record_fault(name))
            if action == "kill":
                await asyncio.to_thread(cluster.kill_nodes, name)
        yield
        for action, restore in (
            ("partition", cluster.heal_nodes),
            ("pause", cluster.resume_nodes),
            ("kill", cluster.start_nodes),
        ):
            names = [name for name in actions if actions[name] == action]
            for name in names:
                records[name].close()
            await asyncio.to_thread(restore, *names)

    def _suspend_replica(self, name: str) -> None:
        """The threads of a process run on until the one that received SIGSTOP is scheduled."""
        self.cluster.pause_nodes(name)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_group_stopped(self.cluster.get_process_id(name)):
            self._require_time_left(deadline, f"the processes of {name} to stop")
            time.sleep(0.001)

    def record_blobs(self, name: str) -> None:
        """Call before a disk is lost, so that its copies count for the open attempt."""
        for attempt in BlobStore(self.cluster.nodes[name].blob_directory).list_attempts()[-3:]:
            digests = self.cluster.list_blob_digests(name, attempt)
            self.history.append_event(events.BlobsListed(attempt, name, digests))

    def list_processes(self, name: str, *roles: str) -> list[psutil.Process]:
        """A role is "supervisor" or one of `PROCESS_ROLES`."""
        return list_role_processes(self.cluster.get_process_id(name), *roles)


def run_script(
    scenario_text: str,
    script: Callable[[ClusterControl], Awaitable[None]],
    log_directory: Path,
    observe_event: Callable[[Event], None] = lambda event: None,
) -> dict[str, Any]:
    """Return the report of a simulation in which `script` controls training and faults."""

    async def run_with_control(cluster: LocalCluster, history: History) -> None:
        async with ClusterClient(cluster.federation_directory) as client:
            await script(ClusterControl(cluster, history, client))

    return asyncio.run(
        run_simulation(
            parse_scenario(scenario_text),
            log_directory=log_directory,
            observe_event=observe_event,
            script=run_with_control,
        )
    )
