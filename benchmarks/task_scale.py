"""One task over many sites on a local cluster, checked against plaintext, beside short rounds.

    python benchmarks/task_scale.py DIRECTORY --sites 2400 --values 100

The sites that train are in a process of their own, and decline the task. They share `--node-cores`
cores with the nodes, and the task's sites get the others. A control federation without a task runs
the same rounds on the nodes' cores, so it shows the part of a delay that is due to the machine.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import logging
import multiprocessing
import os
import resource
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import save_file

from secagg.administration.control.jobs import create_job
from secagg.administration.control.tasks import TaskOptions, ensure_groups, run_task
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


def run_sites(path, site_ids, value_count, cores):
    """Without `value_count`, the sites train."""
    os.sched_setaffinity(0, cores)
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
    median = round(statistics.median(seconds), 3)
    return {"count": len(seconds), "median": median, "max": round(seconds[-1], 3)}


def measure_node_cpu(path):
    """Return the time, and the CPU seconds of the busiest core process and of all workers."""
    seconds = {"core": [], "worker": []}
    for process in psutil.Process().children(True):
        for kind in seconds:
            if kind in (command := process.cmdline()) and Path(command[-2]).is_relative_to(path):
                seconds[kind].append(sum(process.cpu_times()[:2]))
    return time.time(), max(seconds["core"]), sum(seconds["worker"])


def summarize_steps(records, control_records, measurements):
    """`measurements` are those of `measure_node_cpu` at the start of each step, and at the end."""
    return {
        step: {
            "seconds": round(end[0] - start[0], 1),
            "leader_cores": round((end[1] - start[1]) / (end[0] - start[0]), 2),
            "worker_cores": round((end[2] - start[2]) / (end[0] - start[0]), 2),
            "rounds": summarize_rounds(records, start[0], end[0]),
            "control": summarize_rounds(control_records, start[0], end[0]),
        }
        for (step, start), (_, end) in itertools.pairwise(measurements.items())
    }


async def measure_task(path, control_path, arguments):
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
        await ensure_groups(directory, 120)
        await asyncio.sleep(IDLE_SECONDS / 3)
        measurements = {"before": measure_node_cpu(path)}
        await asyncio.sleep(IDLE_SECONDS)
        options = TaskOptions(sample_size=arguments.sample_size, timeout_seconds=900)
        measurements["compute"] = measure_node_cpu(path)

        def record_step(status):
            if status.step not in measurements:
                measurements[status.step] = measure_node_cpu(path)

        result = await run_task(
            idle_client,
            directory,
            "benchmark",
            options=options,
            report_status=record_step,
        )
        measurements["after"] = measure_node_cpu(path)
        await asyncio.sleep(IDLE_SECONDS)
        measurements["end"] = measure_node_cpu(path)
        records = await client.list_attempts()
    async with ClusterClient(control_path, timeout_seconds=120) as client:
        control_records = await client.list_attempts()
    started_at, ended_at = measurements["compute"][0], measurements["after"][0]
    expected = sum(create_values(site_id, arguments.values) for site_id in result.site_ids)
    return {
        "site_count": len(result.site_ids),
        "is_exact": bool((result.sums["counts"] == expected).all()),
        "seconds": round(ended_at - started_at, 1),
        "omitted": result.describe_exclusions(),
        "rounds_during": summarize_rounds(records, started_at, ended_at),
        "control_during": summarize_rounds(control_records, started_at, ended_at),
        "abort_count": sum(item.version is None for item in records if item.ended_at > started_at),
        "steps": summarize_steps(records, control_records, measurements),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--sites", type=int, default=300)
    parser.add_argument("--values", type=int, default=100)
    parser.add_argument("--sample-size", type=int)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--node-cores", type=int, default=8)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    node_cores, site_cores = cores[: arguments.node_cores], cores[arguments.node_cores :] or cores
    os.sched_setaffinity(0, node_cores)
    path, control_path = (arguments.directory.resolve() / name for name in ("task", "control"))
    model = {"weight": np.zeros(1000, np.float32)}
    settings = {"sample_size": TRAINER_COUNT, "back_to_back": True}
    rows = create_numbered_rows(arguments.sites + TRAINER_COUNT)
    site_ids = create_federation(path, model, rows, replica_count=3, settings=settings).site_ids
    save_file({"weight": np.ones(4, np.float32)}, path / "idle.safetensors")
    control = create_federation(
        control_path, model, create_numbered_rows(TRAINER_COUNT), replica_count=3, settings=settings
    )
    shares = [
        (path, site_ids[:TRAINER_COUNT], 0, node_cores),
        (control_path, control.site_ids, 0, node_cores),
    ]
    for start in range(TRAINER_COUNT, TRAINER_COUNT + arguments.processes):
        shares.append((path, site_ids[start :: arguments.processes], arguments.values, site_cores))
    with contextlib.ExitStack() as stack:
        for item in (path, control_path):
            stack.enter_context(LocalCluster(item)).start_all_nodes()
        for share in shares:
            process = multiprocessing.get_context("spawn").Process(target=run_sites, args=share)
            process.start()
            stack.callback(process.kill)
        print(json.dumps(asyncio.run(measure_task(path, control_path, arguments))))


if __name__ == "__main__":
    main()
