"""The nodes of a federation as real processes on this machine, with fault injection.

Every node runs in its own process group, which holds its supervisor, etcd, core and workers.
Methods may block for a short time, and may be called from any thread.
"""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Self

import msgspec

from secagg.administration.authority.ports import LOOPBACK_HOST
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.client import ClusterClient
from secagg.configuration import NodeDirectory, Ports, encode_config
from secagg.errors import SecaggError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.simulation.nodes import fsync_delay
from secagg.simulation.nodes.partition_proxy import PartitionProxy
from secagg.simulation.nodes.process_groups import ProcessGroups, signal_group
from secagg.simulation.nodes.replica_paths import ReplicaPath
from secagg.simulation.nodes.resource_usage import (
    ResourceUsage,
    is_group_stopped,
    list_group_members,
    measure_groups,
)
from secagg.simulation.nodes.snapshots import copy_node_data, delete_changed_files
from secagg.simulation.nodes.throttles import Throttles

_EXIT_TIMEOUT_SECONDS = 60.0
_FORWARDED_PORT_NAMES = ("peer", "core", "supervisor", "etcd_client", "etcd_peer")


class LocalCluster:
    """Runs the nodes under `federation_directory`/coordinators. No process outlives its owner.

    `is_partitionable` rewrites the node configurations so that all traffic between nodes passes a
    proxy. It requires a federation that has never run, and binds the federation to this instance.
    `paths` also needs that proxy, and shapes the traffic from a source node to a sink.
    `has_fsync_filter` starts the nodes under the filter that `set_fsync_delay` needs.
    With `gate_path`, the leader waits at that Unix socket before each step of a publication.
    """

    def __init__(
        self,
        federation_directory: Path,
        *,
        is_partitionable: bool = False,
        paths: Mapping[tuple[str, str], ReplicaPath] | None = None,
        has_fsync_filter: bool = False,
        gate_path: Path | None = None,
        process_groups: ProcessGroups | None = None,
    ) -> None:
        self.federation_directory = federation_directory
        self.nodes = {
            node.config.name: node
            for node in FederationDirectory(federation_directory).node_directories
        }
        self._gate_path, self._has_fsync_filter = gate_path, has_fsync_filter
        self._owns_groups = process_groups is None
        self._groups = process_groups or ProcessGroups()
        self._lock = threading.RLock()
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._cpu_seconds: dict[subprocess.Popen[bytes], float] = {}
        self._paused_names: set[str] = set()
        self._isolated_names: set[str] = set()
        self._control_directory = Path(tempfile.mkdtemp(dir=self._groups.temporary_directory))
        self.throttles = Throttles(self._control_directory / "throttles", list(self.nodes))
        self._proxy = self._start_proxy(paths or {}) if is_partitionable or paths else None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.kill_nodes(*self.nodes)
        if self._proxy:
            self._proxy.close()
        self.throttles.close()
        if self._owns_groups:
            self._groups.close()

    def start_all_nodes(self) -> None:
        self.start_nodes(*self.nodes)

    def start_nodes(self, *names: str) -> None:
        """Start those of the nodes that are not running. Does not wait for them to be ready."""
        with self._lock:
            self.kill_nodes(*(name for name in names if name in self.list_exited_nodes()))
            for name in names:
                if name not in self._processes:
                    self._processes[name] = self._groups.start_process(
                        self._get_command(name), self.get_log_path(name)
                    )

    def stop_nodes(self, *names: str) -> None:
        """Send SIGTERM to the supervisors and wait for them to exit."""
        with self._lock:
            self.measure_usage()
            self.resume_nodes(*names)
            processes = [self._processes[name] for name in names if name in self._processes]
            for process in processes:
                process.terminate()
            for process in processes:
                process.wait(_EXIT_TIMEOUT_SECONDS)
            self.kill_nodes(*names)

    def kill_nodes(self, *names: str) -> None:
        """Kill every process of the nodes at one instant, and wait until all have exited."""
        with self._lock:
            self.pause_nodes(*names)
            self.measure_usage()
            self._paused_names.difference_update(names)
            processes = [self._processes.pop(name) for name in names if name in self._processes]
            for process in processes:
                self._groups.kill_group(process)
            deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
            while list_group_members({process.pid for process in processes}):
                if time.monotonic() > deadline:
                    raise SecaggError(f"processes of nodes {names} did not exit after SIGKILL")
                time.sleep(0.005)

    def pause_nodes(self, *names: str) -> None:
        with self._lock:
            self._paused_names.update(self._signal_nodes(names, signal.SIGSTOP))

    def resume_nodes(self, *names: str) -> None:
        with self._lock:
            self._paused_names.difference_update(self._signal_nodes(names, signal.SIGCONT))

    def partition_nodes(self, *names: str) -> None:
        """Cut each node off from every other node. Sites and operators still reach it."""
        with self._lock:
            self._set_isolated_nodes(self._isolated_names.union(names))

    def heal_nodes(self, *names: str) -> None:
        with self._lock:
            self._set_isolated_nodes(self._isolated_names.difference(names))

    def cut_path(self, first_name: str, second_name: str) -> None:
        """Cut two nodes off from each other for good. Both still reach the others."""
        self._get_proxy().cut_route(first_name, second_name)

    def drop_large_packets(self, name: str) -> None:
        """Only the node's small messages reach its peers from now on, as in an MTU black hole."""
        self._get_proxy().black_hole_names.add(name)

    def throttle_node(self, name: str, mbps: float | None) -> None:
        """Limit each direction of the node's traffic to peers and to proxied sites; None heals."""
        self._get_proxy()
        self.throttles.set_rate(name, mbps)

    def set_fsync_delay(self, name: str, seconds: float) -> None:
        """Delay every later fsync of the node's processes, etcd included. A restart keeps it."""
        if not self._has_fsync_filter:
            raise SecaggError("an fsync delay requires LocalCluster(has_fsync_filter=True)")
        path = self._get_fsync_delay_path(name)
        with self._lock:
            temporary_path = path.with_suffix(".new")
            temporary_path.write_text(str(seconds))
            temporary_path.replace(path)

    @contextlib.contextmanager
    def expect_exit(self, name: str) -> Iterator[None]:
        """The caller ends the node's supervisor itself. Whatever remains is killed afterwards."""
        with self._lock:
            process = self._processes.pop(name)
        try:
            yield
        finally:
            self._groups.kill_group(process)

    def wipe_node(self, name: str) -> None:
        """Kill the node and empty its data directory."""
        with self._lock:
            self.kill_nodes(name)
            directory = self.nodes[name].data_directory
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir(mode=0o700)

    def snapshot_node(self, name: str, label: str) -> None:
        """Save a crash-consistent copy of the node's data. The node is paused during the copy."""
        with self._lock:
            was_paused = name in self._paused_names
            self.pause_nodes(name)
            try:
                while name in self._processes and not is_group_stopped(self.get_process_id(name)):
                    time.sleep(0.001)
                node = self.nodes[name]
                copy_node_data(node, node.data_directory, self._get_snapshot_path(name, label))
            finally:
                if not was_paused:
                    self.resume_nodes(name)

    def delete_snapshot(self, name: str, label: str) -> None:
        shutil.rmtree(self._get_snapshot_path(name, label))

    def roll_back_node(self, name: str, label: str) -> None:
        """Kill the node and restore the snapshot `label` in place.

        Unchanged files keep their inode and times, as after the restore of a disk image, so the
        node cannot detect the rollback from file metadata.
        """
        source = self._get_snapshot_path(name, label)
        if not source.exists():
            raise SecaggError(f"node {name} has no snapshot with label={label!r}")
        with self._lock:
            self.kill_nodes(name)
            node = self.nodes[name]
            delete_changed_files(node.data_directory, source)
            copy_node_data(node, source, node.data_directory)

    async def get_leader_name(self, timeout_seconds: float = 60.0) -> str:
        """Wait until a leader answers. Raises UnavailableError after `timeout_seconds`."""
        async with ClusterClient(
            self.federation_directory, timeout_seconds=timeout_seconds
        ) as client:
            return (await client.get_status()).leader

    def list_exited_nodes(self) -> list[str]:
        """Return the nodes whose supervisor exited although it was not stopped or killed."""
        return [
            name for name, process in self._processes.copy().items() if process.poll() is not None
        ]

    def get_process_id(self, name: str) -> int:
        """Return the supervisor's process ID, which is also the node's process group ID."""
        return self._processes[name].pid

    def list_blob_digests(
        self, name: str, attempt: int, job: str = DEFAULT_JOB
    ) -> frozenset[bytes]:
        digests = set()
        with contextlib.suppress(FileNotFoundError):
            for file_name in os.listdir(
                self.nodes[name].get_job_directory(job) / "blobs" / str(attempt)
            ):
                with contextlib.suppress(ValueError):  # A temporary or corrupt file.
                    digests.add(bytes.fromhex(file_name))
        return frozenset(digests)

    def measure_stored_bytes(self, job: str = DEFAULT_JOB) -> dict[int, int]:
        """Return the most that a node stores of each attempt. No node may be running."""
        sizes: dict[int, int] = {}
        for node in self.nodes.values():
            for directory in node.get_job_directory(job).glob("blobs/[0-9]*/"):
                size = sum(path.stat().st_size for path in directory.iterdir())
                sizes[int(directory.name)] = max(size, sizes.get(int(directory.name), 0))
        return sizes

    def get_log_path(self, name: str) -> Path:
        return self.federation_directory / f"{name}.log"

    def read_logs(self, line_count: int = 40) -> str:
        """Return the last `line_count` lines of each node's output."""
        return "\n".join(
            f"[{name}] {line}"
            for name in self.nodes
            if (path := self.get_log_path(name)).exists()
            for line in path.read_text(errors="replace").splitlines()[-line_count:]
        )

    def get_group_ids(self) -> dict[str, int]:
        """Return the process group of each running node."""
        with self._lock:
            return {name: process.pid for name, process in self._processes.items()}

    def measure_usage(self) -> ResourceUsage:
        """Return the CPU time since the first start, killed nodes included, and the current RSS."""
        with self._lock:
            usages = measure_groups({process.pid for process in self._processes.values()})
            for process in self._processes.values():
                self._cpu_seconds[process] = max(
                    self._cpu_seconds.get(process, 0.0), usages[process.pid].cpu_seconds
                )
            return ResourceUsage(
                sum(self._cpu_seconds.values()),
                sum(usage.rss_bytes for usage in usages.values()),
                sum(usage.anonymous_bytes for usage in usages.values()),
            )

    def _get_command(self, name: str) -> list[str]:
        program = ["secagg", "coordinator", "run"]
        if self._gate_path is not None:
            program = ["secagg.simulation.nodes.gated_node", str(self._gate_path)]
        command = [sys.executable, "-m", *program, str(self.nodes[name].path)]
        if not self._has_fsync_filter:
            return command
        delay_path = self._get_fsync_delay_path(name)
        return [sys.executable, "-I", "-S", fsync_delay.__file__, str(delay_path), *command]

    def _get_fsync_delay_path(self, name: str) -> Path:
        return self._control_directory / f"{name}.fsync-delay"

    def _signal_nodes(self, names: tuple[str, ...], signal_number: int) -> list[str]:
        running_names = [name for name in names if name in self._processes]
        for name in running_names:
            signal_group(self._processes[name].pid, signal_number)
        return running_names

    def _get_proxy(self) -> PartitionProxy:
        if self._proxy is None:
            raise SecaggError(
                "a partition or throttle requires LocalCluster(is_partitionable=True)"
            )
        return self._proxy

    def _set_isolated_nodes(self, names: set[str]) -> None:
        self._get_proxy().set_isolated_nodes(names)
        self._isolated_names = names

    def _get_snapshot_path(self, name: str, label: str) -> Path:
        return self.federation_directory / "snapshots" / name / label

    def _get_node_names(self) -> dict[int, str]:
        return {process.pid: name for name, process in self._processes.copy().items()}

    def _start_proxy(self, paths: Mapping[tuple[str, str], ReplicaPath]) -> PartitionProxy:
        proxy = PartitionProxy(self._get_node_names, self.throttles, paths)
        addresses = {}
        for name, node in self.nodes.items():
            ports = {"site": node.config.address.ports.site}
            for port_name in _FORWARDED_PORT_NAMES:
                listener = socket.create_server((LOOPBACK_HOST, 0), backlog=1024)
                ports[port_name] = listener.getsockname()[1]
                proxy.forward_port(name, listener, getattr(node.config.listen_ports, port_name))
            addresses[name] = msgspec.structs.replace(node.config.address, ports=Ports(**ports))
        for name, node in self.nodes.items():
            replicas = tuple(addresses[replica.name] for replica in node.config.replicas)
            config = msgspec.structs.replace(
                node.config, address=addresses[name], replicas=replicas
            )
            node.config_path.write_bytes(encode_config(config))
            self.nodes[name] = NodeDirectory(node.path)
        return proxy
