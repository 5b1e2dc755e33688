"""Times `secagg sum` and `secagg evaluate` on three replicas, and checks every result.

    python -m benchmarks.task_latency [--sites 12] [--repetitions 5]

The sites are real `secagg site run` processes that import their functions from this module.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from secagg import Client, Ratio, save_model

COMMAND = [sys.executable, "-m", "secagg"]
LARGE_PARAMETER_COUNT = 20_000_000


def create_values(site_id, value_count):
    generator = np.random.default_rng(list(site_id.encode()))
    return generator.normal(size=value_count) * np.resize([1e12, 1e-12], value_count)


def compute_values(context):
    return {"values": create_values(context.site_id, context.config["value_count"])}


def evaluate(model, context):
    return compute_values(context) | {"first": Ratio(model["weight"][0], 1)}


def check_sums(actual, site_ids):
    rows = np.array([create_values(site_id, len(actual)) for site_id in site_ids])
    if not (np.abs(actual - rows.sum(axis=0)) <= 1e-9 * np.abs(rows).sum(axis=0)).all():
        raise RuntimeError("a sum differs from the plaintext calculation")


def time_command(name, arguments, value_count, options):
    durations = []
    for _ in range(options.repetitions):
        started_at = time.monotonic()
        output = subprocess.check_output(
            [*COMMAND, *arguments, "--config", f"value_count={value_count}", "--json"],
            stderr=subprocess.DEVNULL,
        )
        durations.append(time.monotonic() - started_at)
        result = json.loads(output)
        if len(result["site_ids"]) != options.sites:
            raise RuntimeError(f"{len(result['site_ids'])} sites, expected {options.sites}")
        tables = (
            [result["sums"]] if "sums" in result else [item["metrics"] for item in result["models"]]
        )
        for table in tables:
            check_sums(np.array(table["values"]), result["site_ids"])
    print(f"{name}: median {statistics.median(durations):.2f} s, worst {max(durations):.2f} s")


def run_benchmark(path, stack, options):
    from secagg.administration.provisioning.federation import (
        create_federation,
        create_numbered_rows,
    )
    from secagg.errors import SecaggError
    from secagg.simulation.nodes.local_cluster import LocalCluster

    federation = create_federation(
        path / "federation",
        {"weight": np.zeros(2, np.float32)},
        create_numbered_rows(options.sites),
    )
    stack.enter_context(LocalCluster(federation.path)).start_all_nodes()
    functions = ["--task", "values=benchmarks.task_latency:compute_values"]
    for job in ("default", "large"):
        functions += ["--evaluator", f"{job}=benchmarks.task_latency:evaluate"]
    save_model({"weight": np.ones(2, np.float32)}, small := path / "small.safetensors")
    for name in ("initial", "candidate"):
        weight = np.random.default_rng().random(LARGE_PARAMETER_COUNT, np.float32)
        save_model({"weight": weight}, path / name)
    creation = ["job", "create", federation.path, "large", "--model", path / "initial"]
    creation += ["--accept-disclosure", "--timeout=120"]
    subprocess.run([*COMMAND, *creation], check=True, stdout=subprocess.DEVNULL)
    for site_id in federation.site_ids:
        command = [*COMMAND, "site", "run", federation.get_site_directory(site_id).path, *functions]
        process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        stack.callback(process.kill)
    while True:
        with contextlib.suppress(SecaggError):
            Client(federation.path).sum(
                "values", config={"value_count": 1}, min_site_count=options.sites
            )
            break
        time.sleep(1)

    for value_count in (10, 100_000):
        arguments = ["sum", federation.path, "--task", "values"]
        time_command(f"sum of {value_count:,} values", arguments, value_count, options)
    for value_count in (10, 100_000):
        arguments = ["evaluate", federation.path, "--version", "0", "--file", small]
        name = f"evaluation of two small models, {value_count:,} values"
        time_command(name, arguments, value_count // 2 - 2, options)
    arguments = ["evaluate", federation.path, "--version", "large=0", "--file", path / "candidate"]
    time_command("evaluation of two models of 20M parameters, 10 values", arguments, 3, options)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--repetitions", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        run_benchmark(Path(directory), stack, options)


if __name__ == "__main__":
    main()
