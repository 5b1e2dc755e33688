"""Train 12 sites, all sampled, while one at a time has a random bug and others restart.

    python -m benchmarks.site_bugs.run DIRECTORY [--versions COUNT] [--replicas COUNT] [--seed SEED]

Every site is a `secagg site run`. Nothing sends an operator command.
"""

import argparse
import asyncio
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TypeVar

from safetensors.numpy import load_file

from benchmarks.site_bugs import trainer
from benchmarks.site_bugs.check import (
    CLONE,
    OUTCOMES,
    Attempt,
    Injection,
    Record,
    list_attempts,
    list_violations,
)
from secagg.administration.provisioning.federation import create_federation, create_numbered_rows
from secagg.administration.queries.client import ClusterClient
from secagg.concurrency import run_until_first_returns
from secagg.protocol.wire import unpack_indexes
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.records.checker import Limits

T = TypeVar("T")

SITE_COUNT = 12
ROUND_SECONDS = 30
CLONE_VERSION_COUNT = 10
"""A clone runs until it is named and this many versions have been published beside it."""
MEAN_RESTART_INTERVAL_SECONDS = 3.0
TIMEOUT_SECONDS = 240
COMMAND = [sys.executable, "-m", "secagg"]


async def wait_until(condition: Callable[[], Awaitable[T | None]], description: str) -> T:
    try:
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while not (result := await condition()):
                await asyncio.sleep(0.05)
    except TimeoutError:
        raise TimeoutError(f"timed out waiting until {description}") from None
    return result


class Run:
    def __init__(self, path: Path, groups: ProcessGroups, replica_count: int, seed: int) -> None:
        self._path, self._groups, self._seed = path, groups, seed
        self._federation = create_federation(
            path,
            trainer.create_model(),
            create_numbered_rows(SITE_COUNT),
            replica_count=replica_count,
            settings={"round_seconds": ROUND_SECONDS, "back_to_back": True, "worker_count": 1},
        )
        self.record = Record(Limits(replica_count, self._federation.policy.min_survivors))
        self._site_ids = list(self._federation.site_ids)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._busy_site_ids: set[str] = set()
        """Those that have a bug or are restarting."""
        self._has_started = asyncio.Event()
        self._client = ClusterClient(path, timeout_seconds=90)

    async def run(self, version_count: int, bugs: Sequence[str] | None) -> None:
        """Inject `bugs` in order, or random ones until `version_count` versions are published."""
        for site_id in self._site_ids:
            self._processes[site_id] = self._start_site(self._get_path(site_id))
        async with self._client:
            await run_until_first_returns(
                self._inject_bugs(version_count, bugs), self._restart_sites()
            )
            await self._fetch_history()
            for process in self._processes.values():
                self._groups.kill_group(process)
            for version in range(len(self.record.versions)):
                await self._client.download_model(path := self._path / "model", version)
                self.record.models.append(load_file(path))
        for site_id in self._site_ids:
            calls = self._read_calls(site_id)
            self.record.base_digests[site_id] = [(c["version"], c["base_digest"]) for c in calls]

    def _get_path(self, site_id: str) -> Path:
        return self._federation.get_site_directory(site_id).path

    def _read_calls(self, site_id: str) -> list[dict]:
        path = self._get_path(site_id) / "data" / "trainer" / trainer.CALL_LOG_NAME
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return list(map(json.loads, lines))

    def _start_site(self, path: Path) -> subprocess.Popen[bytes]:
        return self._groups.start_process(
            [*COMMAND, "site", "run", path, f"--trainer={trainer.__name__}:train"],
            self._path / f"{path.name}.log",
            environment={"PYTHONPATH": str(Path(__file__).parents[2]), "OPENBLAS_NUM_THREADS": "1"},
        )

    async def _fetch_history(self) -> None:
        """Concurrent calls may fetch the same items, so each is appended only if it is new."""
        record = self.record
        for version in await self._client.list_versions(len(record.versions)):
            if version.manifest.version == len(record.versions):
                record.versions.append(version)
        start = record.attempts[-1].number + 1 if record.attempts else 0
        for item in await self._client.list_attempts(start):
            exclusions = {
                self._site_ids[index]: reason.value
                for reason, indexes in item.exclusions.items()
                for index in unpack_indexes(indexes)
            }
            if not record.attempts or item.attempt > record.attempts[-1].number:
                record.attempts.append(
                    Attempt(item.attempt, item.base_version, item.abort_reason, exclusions)
                )

    async def _wait_until_counted(self, site_id: str, after_version: int | None = None) -> int:
        """Return the first later version that counts the site. The default is the open one."""
        if after_version is None:
            after_version = (await self._client.get_manifest()).version + 1

        async def find_version() -> int | None:
            await self._fetch_history()
            versions = self.record.versions[after_version + 1 :]
            numbers = (item.manifest.version for item in versions if site_id in item.survivor_ids)
            return next(numbers, None)

        return await wait_until(find_version, f"{site_id} is counted after version {after_version}")

    async def _inject_bugs(self, version_count: int, bugs: Sequence[str] | None) -> None:
        generator = random.Random(f"bugs/{self._seed}")
        random_bugs = itertools.takewhile(
            lambda _: len(self.record.versions) <= version_count,
            (generator.choice(list(OUTCOMES)) for _ in itertools.count()),
        )
        for site_id in self._site_ids:
            await self._wait_until_counted(site_id, 0)
        self._has_started.set()
        for bug in random_bugs if bugs is None else bugs:
            site_id = self._reserve_site(generator)
            inject = self._run_clone if bug == CLONE else self._request_bug
            first_version, last_version = await inject(site_id, bug)
            recovered_version = await self._wait_until_counted(site_id, last_version + 1)
            status = await asyncio.to_thread(
                subprocess.check_output, [*COMMAND, "status", self._path], text=True
            )
            self.record.injections.append(
                Injection(bug, site_id, first_version, recovered_version, status)
            )
            self._busy_site_ids.remove(site_id)

    def _reserve_site(self, generator: random.Random) -> str:
        site_id = generator.choice(
            [item for item in self._site_ids if item not in self._busy_site_ids]
        )
        self._busy_site_ids.add(site_id)
        return site_id

    async def _request_bug(self, site_id: str, bug: str) -> tuple[int, int]:
        """Return the first and the last base version with the bug."""
        call_count = len(self._read_calls(site_id))
        (path := self._path / "request").write_text(bug)
        path.rename(self._get_path(site_id) / "data" / "trainer" / trainer.BUG_REQUEST_NAME)

        async def find_call() -> dict | None:
            return next(
                (call for call in self._read_calls(site_id)[call_count:] if call["bug"]), None
            )

        version = (await wait_until(find_call, f"{site_id} has the bug {bug}"))["version"]
        return version, version

    async def _run_clone(self, site_id: str, _: str) -> tuple[int, int]:
        path = self._path / f"clone-{len(self.record.injections)}"
        # The running site replaces its files under these names while they are copied.
        ignore = shutil.ignore_patterns("model", "*.tmp")
        shutil.copytree(self._get_path(site_id), path, ignore=ignore)
        first_version = (await self._client.get_manifest()).version
        process = self._start_site(path)

        async def is_clone_named() -> bool:
            await self._fetch_history()
            return any(
                attempt.exclusions.get(site_id) in OUTCOMES[CLONE]
                and first_version
                <= attempt.base_version
                < len(self.record.versions) - CLONE_VERSION_COUNT
                for attempt in self.record.attempts
            )

        await wait_until(is_clone_named, f"the clone of {site_id} is named")
        self._groups.kill_group(process)
        return first_version, (await self._client.get_manifest()).version

    async def _restart_sites(self) -> None:
        generator = random.Random(f"restarts/{self._seed}")
        await self._has_started.wait()
        while True:
            await asyncio.sleep(generator.expovariate(1 / MEAN_RESTART_INTERVAL_SECONDS))
            process = self._processes[site_id := self._reserve_site(generator)]
            if process.poll() is not None:
                raise RuntimeError(f"{site_id} exited with code {process.returncode}")
            process.send_signal(generator.choice([signal.SIGTERM, signal.SIGKILL]))
            await asyncio.to_thread(process.wait)
            self._groups.kill_group(process)
            self._processes[site_id] = self._start_site(self._get_path(site_id))
            self.record.restart_count += 1
            await self._wait_until_counted(site_id)
            self._busy_site_ids.remove(site_id)


def record_run(
    path: Path,
    *,
    seed: int,
    version_count: int = 0,
    bugs: Sequence[str] | None = None,
    replica_count: int = 3,
) -> Record:
    with ProcessGroups() as groups:
        run = Run(path, groups, replica_count, seed)
        with LocalCluster(path, process_groups=groups) as cluster:
            cluster.start_all_nodes()
            asyncio.run(run.run(version_count, bugs))
    return run.record


def print_summary(record: Record) -> None:
    aborts = Counter(str(item.abort_reason) for item in record.attempts if item.abort_reason)
    print(
        f"versions={len(record.models) - 1} restarts={record.restart_count} aborts={dict(aborts)}"
    )
    print(f"{'bug':<20} injections  aborts  most versions missed")
    for bug in OUTCOMES:
        injections = [item for item in record.injections if item.bug == bug]
        attempts = [attempt for item in injections for attempt in list_attempts(record, item)]
        missed_counts = [
            sum(
                item.site_id not in version.survivor_ids
                for version in record.versions[item.version + 1 : item.recovered_version]
            )
            for item in injections
        ]
        abort_count = sum(attempt.abort_reason is not None for attempt in attempts)
        print(
            f"{bug:<20} {len(injections):>10} {abort_count:>7} {max(missed_counts, default=0):>21}"
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="A new directory for files and logs.")
    parser.add_argument("--versions", type=int, default=500)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--bugs", nargs="+", choices=OUTCOMES, help="These, not random ones.")
    arguments = parser.parse_args()
    record = record_run(
        arguments.output_directory.absolute(),
        seed=arguments.seed,
        version_count=arguments.versions,
        bugs=arguments.bugs,
        replica_count=arguments.replicas,
    )
    print_summary(record)
    print("\n".join(violations := list_violations(record)) or "no violation")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
