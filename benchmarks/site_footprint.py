"""Measure one site's memory and CPU time in each round, agent and trainer together.

    python -m benchmarks.site_footprint [--parameters COUNT] [--versions COUNT] [--script] [--hang]

The trainer returns new arrays, so it holds two copies of the model. Memory is the peak of the sum
of the processes' private and file-backed resident pages, plus their shared memory files.
"""

import argparse
import contextlib
import re
import statistics
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

from secagg.administration.provisioning.federation import create_federation, create_numbered_rows
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups

MAX_MODEL_COPIES = 5
MAX_OVERHEAD_MIB = 150
TIMEOUT_SECONDS = 3600
_TRAINER_SOURCE = """
import logging, os, sys, time
import numpy as np
from secagg import Site, TrainResult

def train(model, context):
    step = np.float32(1e-3 * int(context.site_id[-1]))
    result = TrainResult({name: values + step for name, values in model.items()}, 1000)
    if "HUNG_SITE_ID" in os.environ:  # Noise gives the deltas a realistic size.
        for values in result.model.values():
            values += step * np.random.default_rng().standard_normal(values.shape, np.float32)
    if context.site_id == os.environ.get("HUNG_SITE_ID") and context.version == 1:
        time.sleep(86400)
    return result

if __name__ == "__main__":
    logging.basicConfig(level="INFO")
    Site(sys.argv[1]).run(train)
"""


@dataclass
class RoundUsage:
    peak_mib: float = 0.0
    cpu_seconds: float = 0.0
    """Since the site started."""


def measure_memory(processes: list[psutil.Process]) -> int:
    """The file of a running call is in no resident set, because no process maps it."""
    resident_kib = mapped_kib = 0
    shared_sizes = {}
    for process in processes:
        directory = Path(f"/proc/{process.pid}")
        status = (directory / "status").read_text()
        resident_kib += sum(map(int, re.findall(r"Rss(?:Anon|File):\s+(\d+)", status)))
        mapped_kib = max([mapped_kib, *map(int, re.findall(r"RssShmem:\s+(\d+)", status))])
        for path in (directory / "fd").iterdir():
            with contextlib.suppress(OSError):
                if path.readlink().name.startswith("memfd:"):
                    shared_sizes[path.stat().st_ino] = 512 * path.stat().st_blocks
    return 1024 * resident_kib + max(sum(shared_sizes.values()), 1024 * mapped_kib)


def measure_rounds(process: psutil.Process, log_path: Path, version_count: int) -> list[RoundUsage]:
    rounds, deadline = [RoundUsage()], time.monotonic() + TIMEOUT_SECONDS
    processes: list[psutil.Process] = []
    while len(rounds) <= version_count:
        if time.monotonic() > deadline or process.status() == psutil.STATUS_ZOMBIE:
            raise RuntimeError(f"the site stopped training:\n{log_path.read_text()}")
        if len(rounds) == 1:
            processes = [process, *process.children(recursive=True)]
        with contextlib.suppress(psutil.NoSuchProcess, OSError):
            size = measure_memory(processes) / 2**20
            rounds[-1].peak_mib = max(rounds[-1].peak_mib, size)
            rounds[-1].cpu_seconds = sum(sum(item.cpu_times()[:2]) for item in processes)
        if f"the newest version is {len(rounds)}\n" in log_path.read_text():
            rounds.append(RoundUsage())
        time.sleep(0.005)
    return rounds[:-1]


def run_sites(
    parameter_count: int, version_count: int, is_script: bool, hangs: bool
) -> list[RoundUsage]:
    values = np.random.default_rng(0).standard_normal(parameter_count, np.float32)
    model = {f"layer_{index}": part for index, part in enumerate(np.array_split(values, 20))}
    settings = {"back_to_back": True, "max_versions": version_count, "worker_count": 1}
    if hangs:  # The other three sites publish without the measured one.
        settings |= {"round_seconds": 30, "min_survivors": 3}
    with ProcessGroups() as groups:
        path = groups.temporary_directory / "federation"
        federation = create_federation(
            path, model, create_numbered_rows(3 + hangs), replica_count=1, settings=settings
        )
        (path / "trainer.py").write_text(_TRAINER_SOURCE)
        for site_id in federation.site_ids:
            directory = federation.get_site_directory(site_id).path
            command = ["-m", "secagg", "site", "run", directory, "--trainer=trainer:train"]
            process = groups.start_process(
                [sys.executable, *([path / "trainer.py", directory] if is_script else command)],
                log_path := path / f"{site_id}.log",
                environment={"PYTHONPATH": str(path)}
                | ({"HUNG_SITE_ID": "site-4"} if hangs else {}),
            )
        with LocalCluster(path, process_groups=groups) as cluster:
            cluster.start_all_nodes()
            return measure_rounds(psutil.Process(process.pid), log_path, version_count)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=20_000_000)
    parser.add_argument("--versions", type=int, default=50)
    parser.add_argument("--script", action="store_true", help="Use Site.run, not site run.")
    parser.add_argument("--hang", action="store_true", help="The second call never returns.")
    arguments = parser.parse_args()
    rounds = run_sites(arguments.parameters, arguments.versions, arguments.script, arguments.hang)
    limit_mib = MAX_MODEL_COPIES * 4 * arguments.parameters / 2**20 + MAX_OVERHEAD_MIB
    seconds = np.diff([usage.cpu_seconds for usage in rounds])
    print("peak MiB by round:", *(f"{usage.peak_mib:.0f}" for usage in rounds))
    print(f"limit: {limit_mib:.0f} MiB")
    print(f"CPU seconds a round: median {statistics.median(seconds):.2f}, worst {max(seconds):.2f}")
    return int(max(usage.peak_mib for usage in rounds) > limit_mib)


if __name__ == "__main__":
    sys.exit(main())
