"""One task over many sites on a local cluster, checked against plaintext, beside short rounds.

    python benchmarks/task_scale.py DIRECTORY --sites 2400 --values 100

The sites that train are in a process of their own, and decline the task. So a change of the round
time during the task is due to the nodes, as long as the machine has idle cores.
"""

import argparse
import asyncio
import contextlib
import json
import logging
import multiprocessing
import resource
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import save_file

from secagg.administration.control.jobs import create_job
from secagg.administration.control.tasks import TaskOptions, run_task
from secagg.administration.directories import FederationDirectory
from secagg.administration.provisioning.federation import create_federation, create_numbered_rows
from secagg.administration.queries.client import ClusterClient
from secagg.protocol.task_values import encode_values
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.site.agent import SiteAgent
from secagg.site.models.verification import VerificationCache
from secagg.site.training import TrainerRunner, TrainResult
from secagg.transport.event_loop import run_event_loop

TRAINER_COUNT = 9
IDLE_SECONDS = 15


def create_values(site_id, value_count):
    return np.random.default_rng(list(site_id.encode())).integers(-(2**40), 2**40, value_count)


class Functions:
    evaluator_jobs = ("idle",)

    def __init__(self, site_id, value_count):
        self._site_id = site_id
        self._value_count = value_count

    def has_function(self, request):
        return True

    async def compute_values(self, call):
        values = {"counts": create_values(self._site_id, self._value_count)}
        return await asyncio.to_thread(encode_values, values)


def train(model, context):
    return TrainResult({name: array + np.random.rand() for name, array in model.items()}, 10)


def run_sites(path, site_ids, value_count):
    """Without `value_count`, the sites train."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    logging.getLogger("secagg.site.network.job_connection").disabled = True  # No job `idle` yet.
    cache = VerificationCache()
    executor = ThreadPoolExecutor(1)

    async def run_agents():
        agents = (
            SiteAgent(
                FederationDirectory(path).get_site_directory(site_id),
                None if value_count else TrainerRunner(train).produce_update,
                functions=Functions(site_id, value_count) if value_count else None,
                verification_cache=cache,
                executor=executor,
            )
            for site_id in site_ids
        )
        await asyncio.gather(*(agent.run() for agent in agents))

    run_event_loop(run_agents())


def summarize_rounds(records, start, end):
    seconds = sorted(
        item.ended_at - item.opened_at for item in records if start <= item.opened_at < end
    )
    if not seconds:
        return None
    return {"count": len(seconds), "median": statistics.median(seconds), "max": seconds[-1]}


async def measure_task(path, arguments):
    directory = FederationDirectory(path)
    async with ClusterClient(path, timeout_seconds=120) as client:
        await create_job(
            client,
            directory,
            "idle",
            path / "idle.safetensors",
            {"paused": True},
            accepts_disclosure=True,
        )
        idle_client = client.select_job("idle")
        while (await idle_client.get_status()).connected_site_count < arguments.sites:
            await asyncio.sleep(1)
        while not await client.list_attempts():
            await asyncio.sleep(1)
        idle_at = time.time()
        await asyncio.sleep(IDLE_SECONDS)
        records = await client.list_attempts()
        options = TaskOptions(sample_size=arguments.sample_size, timeout_seconds=900)
        started_at, step_starts = time.time(), {}
        result = await run_task(
            idle_client,
            directory,
            "benchmark",
            options=options,
            report_status=lambda status: step_starts.setdefault(
                status.step, round(time.time() - started_at, 1)
            ),
        )
        ended_at = time.time()
        later_records = await client.list_attempts(records[-1].attempt + 1)
    expected = sum(create_values(site_id, arguments.values) for site_id in result.site_ids)
    cores = [item for item in psutil.Process().children(True) if "core" in " ".join(item.cmdline())]
    return {
        "site_count": len(result.site_ids),
        "is_exact": bool((result.sums["counts"] == expected).all()),
        "seconds": round(ended_at - started_at, 1),
        "step_starts": step_starts,
        "omitted": result.describe_exclusions(),
        "rounds_before": summarize_rounds(records, idle_at, started_at),
        "rounds_during": summarize_rounds(later_records, started_at, ended_at),
        "abort_count": sum(item.version is None for item in later_records),
        "core_cpu_seconds": [round(sum(item.cpu_times()[:2]), 1) for item in cores],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--values", type=int, default=100)
    parser.add_argument("--sample-size", type=int)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    path, model = arguments.directory, {"weight": np.zeros(1000, np.float32)}
    settings = {"sample_size": TRAINER_COUNT, "back_to_back": True}
    rows = create_numbered_rows(arguments.sites + TRAINER_COUNT)
    site_ids = create_federation(path, model, rows, replica_count=3, settings=settings).site_ids
    save_file({"weight": np.ones(4, np.float32)}, path / "idle.safetensors")
    shares = [(site_ids[:TRAINER_COUNT], 0)]
    for start in range(TRAINER_COUNT, TRAINER_COUNT + arguments.processes):
        shares.append((site_ids[start :: arguments.processes], arguments.values))
    with contextlib.closing(LocalCluster(path)) as cluster, contextlib.ExitStack() as stack:
        cluster.start_all_nodes()
        for share in shares:
            process = multiprocessing.get_context("spawn").Process(
                target=run_sites, args=(path, *share)
            )
            process.start()
            stack.callback(process.kill)
        print(json.dumps(asyncio.run(measure_task(path, arguments))))


if __name__ == "__main__":
    main()
