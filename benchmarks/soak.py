"""Publish many versions under random faults, check every promise, and look for leaks.

    python -m benchmarks.soak [--versions COUNT] [--replicas COUNT] [--seed SEED]

The first replica is paused and partitioned but never killed, so that its processes last the run.
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import psutil

from benchmarks.cluster_control import PROCESS_ROLES, ClusterControl, run_script
from benchmarks.fault_matrix import DROPOUT_MODES, list_report_failures
from secagg.simulation.nodes.socket_diagnostics import iterate_connections
from secagg.simulation.workload.scenario import DROPOUT_PHASES
from secagg.storage.blobs import PUBLISHED_SUFFIX

REVERSIBLE_ACTIONS = ("pause", "partition")
ACTIONS = (
    *REVERSIBLE_ACTIONS,
    "kill",
    "wipe",
    "rollback",
    "kill_process",
    "stop_process",
    "outage",
)
MAX_FAULT_SECONDS = 4.0
MAX_GROWTH = {
    "python_rss_mib": 10.0,
    "etcd_rss_mib": 40.0,
    "open_files": 10,
    "non_site_files": 10,
    "store_disk_mib": 130,
}
"""From the second to the last quarter of the run. etcd allocates its log in files of 64 MB.

`non_site_files` omits all site connections, whose decrease could hide a leak in `open_files`.
"""
MIN_LONG_RUN_VERSION_COUNT = 400
"""In a shorter run, the connections that come and go move a median of `open_files` past its limit.

Such a run instead compares the idle cluster after its first round and after its last.
"""
POOL_EXPIRY_SECONDS = 65.0
"""aiohttp closes a pooled connection after at most twice the keep-alive timeout of 30 s."""


@dataclass(frozen=True)
class Sample:
    version: int
    values: dict[str, float]


class Soak:
    def __init__(self, version_count: int, seed: int) -> None:
        self._version_count, self._generator = version_count, random.Random(seed)
        self.samples: list[Sample] = []
        self.idle_file_growth: int | None = None
        self._idle_growth_by_role: Counter[str] = Counter()
        self.fault_counts: Counter[str] = Counter()
        self.version_bytes = 0

    def format_scenario(self, replica_count: int, seed: int) -> str:
        """About one attempt in twenty has dropouts."""
        text = (
            f"seed = {seed}\nversions = {self._version_count}\n"
            f"federation = {{sites = 30, sample_size = 15, replicas = {replica_count}}}\n"
            "model = {parameters = 20_000}\ntiming = {round_seconds = 120}\n"
        )
        for attempt in range(2, self._version_count + 1, 20):
            text += (
                f"[[dropouts]]\nattempts = [{attempt}]\nfraction = 0.15\n"
                f'phase = "{self._generator.choice(DROPOUT_PHASES)}"\n'
                f'mode = "{self._generator.choice(DROPOUT_MODES)}"\n'
            )
        return text

    async def inject_faults(self, control: ClusterControl) -> None:
        for name in control.names:
            await asyncio.to_thread(control.cluster.snapshot_node, name, "old")
        is_short = self._version_count < MIN_LONG_RUN_VERSION_COUNT
        initial_counts = await _measure_initial_file_counts(control) if is_short else Counter()
        await control.train_until(self._version_count)
        while True:
            await control.wait_for_recovery()
            status = await control.wait_for_status("a leader", lambda status: True)
            self.samples.append(Sample(status.head_version, _measure_replica(control)))
            if status.head_version >= self._version_count:
                break
            await control.wait_for_version(status.head_version + 1)
            await asyncio.sleep(self._generator.uniform(0, 3))
            action = self._generator.choice(ACTIONS)
            names = self._select_targets(action, control.names, status.leader)
            print(f"{time.strftime('%X')} version {status.head_version}: {action} {names}")
            self.fault_counts[action] += 1
            await self._inject_fault(control, action, names)
        await self._wait_for_pruning(control)
        if is_short:
            await self._measure_idle_file_growth(control, initial_counts)

    def _select_targets(self, action: str, names: list[str], leader: str) -> list[str]:
        if action == "outage":
            count = self._generator.randint(len(names) // 2 + 1, len(names))
            return self._generator.sample(names, count)
        candidates = names if action in REVERSIBLE_ACTIONS else names[1:]
        is_leader = leader in candidates and self._generator.random() < 0.5
        return [leader if is_leader else self._generator.choice(candidates)]

    async def _inject_fault(self, control: ClusterControl, action: str, names: list[str]) -> None:
        generator, name = self._generator, names[0]
        seconds = generator.uniform(0, MAX_FAULT_SECONDS)
        if action in ("kill_process", "stop_process"):
            signal_number = signal.SIGKILL if action == "kill_process" else signal.SIGSTOP
            with control.record_fault(name):
                for process in control.list_processes(name, generator.choice(PROCESS_ROLES))[:1]:
                    process.send_signal(signal_number)
                await asyncio.sleep(MAX_FAULT_SECONDS)
            return
        actions = {name: action if action in REVERSIBLE_ACTIONS else "kill"}
        if action == "outage":
            for target in names:
                choices = (*REVERSIBLE_ACTIONS, *["kill"] * (target != control.names[0]))
                actions[target] = generator.choice(choices)
        async with control.disable_replicas(actions):
            if action in ("wipe", "rollback"):
                await _damage_disk(control, action, name)
            await asyncio.sleep(seconds)

    async def _wait_for_pruning(self, control: ClusterControl) -> None:
        """In the end a replica holds the versions and the roster, and no other blob or upload."""
        blobs = await control.list_version_blobs()
        self.version_bytes = sum(blob.size for blob in blobs)
        expected_names = {blob.digest.hex() for blob in blobs}
        expected_names.update(
            blob.digest.hex() + PUBLISHED_SUFFIX
            for item in await control.client.list_manifests()
            for blob in item.manifest.blobs
        )
        expected_names.add((await control.client.get_status()).roster_digest.hex())

        def list_extra_files() -> list[Path]:
            return [
                path
                for node in control.cluster.nodes.values()
                for directory in (node.blob_directory, node.staging_directory)
                for path in _list_files(directory)
                if path.name not in expected_names
            ]

        try:
            await control.wait_until("pruning", lambda: not list_extra_files())
        except AssertionError:
            raise AssertionError(f"files were never deleted: {list_extra_files()}") from None

    async def _measure_idle_file_growth(
        self, control: ClusterControl, initial_counts: Counter[str]
    ) -> None:
        def is_within_limit() -> bool:
            counts = _count_open_files(control)
            self.idle_file_growth = counts.total() - initial_counts.total()
            self._idle_growth_by_role = counts - initial_counts
            return self.idle_file_growth <= MAX_GROWTH["open_files"]

        with contextlib.suppress(AssertionError):  # `list_leaks` reports what remains.
            await control.wait_until("pooled connections to expire", is_within_limit)
        print(f"the idle cluster has more open files: {dict(self._idle_growth_by_role)}")

    def compute_quarter_medians(self, key: str) -> list[float]:
        quarters: list[list[float]] = [[], [], [], []]
        for sample in self.samples:
            quarters[min(3, 4 * sample.version // self._version_count)].append(sample.values[key])
        return [statistics.median(values) for values in quarters if values]

    def list_leaks(self) -> list[str]:
        leaks = []
        for key, max_growth in MAX_GROWTH.items():
            medians = self.compute_quarter_medians(key)
            growth = medians[-1] - medians[min(1, len(medians) - 1)]
            if self.idle_file_growth is not None and key == "non_site_files":
                continue
            if self.idle_file_growth is not None and key == "open_files":
                growth = self.idle_file_growth
            if growth > max_growth:
                leaks.append(f"{key} grew by {growth:.1f}, expected at most {max_growth}")
        return leaks


async def _damage_disk(control: ClusterControl, action: str, name: str) -> None:
    """The lost content becomes the snapshot that the replica's next rollback restores."""
    cluster = control.cluster
    control.record_blobs(name)
    await asyncio.to_thread(cluster.snapshot_node, name, "new")
    if action == "wipe":
        await asyncio.to_thread(cluster.wipe_node, name)
    else:
        await asyncio.to_thread(cluster.roll_back_node, name, "old")
    await asyncio.to_thread(cluster.delete_snapshot, name, "old")
    snapshot_directory = cluster.federation_directory / "snapshots" / name
    (snapshot_directory / "new").rename(snapshot_directory / "old")


def _list_files(directory: Path) -> list[Path]:
    while True:
        with contextlib.suppress(FileNotFoundError):
            return [path for path in directory.rglob("*") if path.is_file()]


async def _measure_initial_file_counts(control: ClusterControl) -> Counter[str]:
    await control.publish_until(1)
    await asyncio.sleep(POOL_EXPIRY_SECONDS)
    return _count_open_files(control)


def _count_open_files(control: ClusterControl) -> Counter[str]:
    """Count on all replicas, because the sites' sessions and the leadership move between them."""
    while True:
        counts: Counter[str] = Counter()
        with contextlib.suppress(psutil.NoSuchProcess):
            for name, role in itertools.product(control.names, ("supervisor", *PROCESS_ROLES)):
                counts[role] += sum(item.num_fds() for item in control.list_processes(name, role))
            return counts


def _count_site_connections(control: ClusterControl, names: list[str]) -> int:
    ports = [control.cluster.nodes[name].config.listen_ports.site for name in names]
    return sum(1 for _ in iterate_connections(ports))


def _measure_replica(control: ClusterControl) -> dict[str, float]:
    def sum_rss_mib(processes: list[psutil.Process]) -> float:
        return sum(process.memory_info().rss for process in processes) / 2**20

    name, block_count = control.names[0], 0
    python_processes = control.list_processes(name, "supervisor", "core", "worker")
    etcd_processes = control.list_processes(name, "etcd")
    for path in _list_files(control.cluster.nodes[name].data_directory / "consensus"):
        with contextlib.suppress(FileNotFoundError):
            block_count += path.stat().st_blocks
    file_count = sum(process.num_fds() for process in python_processes + etcd_processes)
    non_site_file_count = file_count - _count_site_connections(control, [name])
    return {
        "python_rss_mib": sum_rss_mib(python_processes),
        "etcd_rss_mib": sum_rss_mib(etcd_processes),
        # Sites move to this replica, which leaves the sum over all replicas unchanged.
        "open_files": file_count + _count_site_connections(control, control.names[1:]),
        "non_site_files": non_site_file_count,
        "store_disk_mib": block_count * 512 / 2**20,
    }


def run_soak(version_count: int, replica_count: int, seed: int, log_directory: Path) -> list[str]:
    """Print a summary and return the failures."""
    soak, start_time = Soak(version_count, seed), time.monotonic()
    report = run_script(
        soak.format_scenario(replica_count, seed), soak.inject_faults, log_directory
    )
    print(
        f"{report['version_count']} versions in {len(report['attempts'])} attempts and "
        f"{time.monotonic() - start_time:.0f} s; {soak.version_bytes / 2**20:.1f} MiB of versions; "
        f"{soak.fault_counts.total()} faults: {dict(soak.fault_counts)}"
    )
    for key in MAX_GROWTH:
        medians = ", ".join(f"{value:.1f}" for value in soak.compute_quarter_medians(key))
        print(f"median {key} by quarter: {medians}")
    return list_report_failures(report, log_directory) + soak.list_leaks()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=1000)
    parser.add_argument("--replicas", type=int, choices=(3, 5), default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, help="receives the logs and the history")
    arguments = parser.parse_args()
    directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="soak-"))
    failures = run_soak(arguments.versions, arguments.replicas, arguments.seed, directory)
    print("\n".join(failures) or "passed", f"(logs: {directory})")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
