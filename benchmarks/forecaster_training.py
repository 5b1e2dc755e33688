"""Train the forecaster through a real cluster, and compare it with plain federated averaging.

Each site is a `secagg site run` process. contributing/forecaster.md holds the results.
The records are synthetic, and every stocked row is shared, so that the comparison covers it.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import argparse
import asyncio
import contextlib
import functools
import json
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import load_file

from secagg import TrainResult, forecaster
from secagg.administration.provisioning.federation import create_federation, create_numbered_rows
from secagg.administration.queries.client import ClusterClient
from secagg.cli.output import print_table
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups

OPTIONS_VARIABLE = "FORECASTER_BENCHMARK_OPTIONS"
ROUND_SECONDS = 600


@functools.cache
def get_options():
    """Site processes and reference workers inherit the options through the environment."""
    return argparse.Namespace(**json.loads(os.environ[OPTIONS_VARIABLE]))


def get_config():
    options = get_options()
    return forecaster.ForecasterConfig.for_parameter_count(
        options.parameters, options.sites, options.seed
    )


@functools.cache
def load_site_data(site_id):
    config, index = get_config(), int(site_id.rpartition("-")[2]) - 1
    record_counts = forecaster.generate_record_counts(config, 2_000, get_options().max_records)
    return forecaster.generate_site_data(config, index, record_counts[index])


def train_site(model, context):
    options, data = get_options(), load_site_data(context.site_id)
    generator = np.random.default_rng([options.seed, context.version, data.site_index])
    if generator.random() < options.failure_rate:
        raise RuntimeError("injected training failure")
    trained, loss = forecaster.train_model(model, data, context.version, data.training.item_ids)
    return TrainResult(trained, data.record_count, {"loss": loss})


def measure_usage(directory):
    """Return the proportional memory of all child processes and the file size, in bytes."""
    memory_bytes = disk_bytes = 0
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            memory_bytes += process.memory_full_info().pss
    for parent, _, names in os.walk(directory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                disk_bytes += Path(parent, name).stat().st_blocks * 512
    return memory_bytes, disk_bytes


async def collect_versions(federation, directory):
    """Wait for the last version, and download every model to `directory`."""
    version_count, peak_usage = get_options().versions, np.zeros(2)
    async with (
        asyncio.timeout((version_count + 1) * ROUND_SECONDS),
        ClusterClient(federation.path, timeout_seconds=120) as client,
    ):
        while (head_version := (await client.get_status()).head_version) < version_count:
            print(f"version {head_version} of {version_count}", end="\r", file=sys.stderr)
            peak_usage = np.maximum(peak_usage, measure_usage(directory))
            await asyncio.sleep(1)
        for version in range(version_count + 1):
            await client.download_model(directory / f"{version}.safetensors", version)
        return await client.list_versions(), await client.list_attempts(), peak_usage


def run_federation(directory):
    options = get_options()
    federation = create_federation(
        directory / "federation",
        forecaster.create_model(get_config()),
        create_numbered_rows(options.sites),
        replica_count=options.replicas,
        settings={
            "sample_size": options.sample_size or options.sites,
            "round_seconds": ROUND_SECONDS,
            "back_to_back": True,
            "max_versions": options.versions,
        },
    )
    trainer = f"{Path(__file__).stem}:train_site"
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).resolve().parent)}
    with contextlib.closing(ProcessGroups()) as groups, LocalCluster(federation.path) as cluster:
        cluster.start_all_nodes()
        for site_id in federation.site_ids:
            site_path = federation.get_site_directory(site_id).path
            groups.start_process(
                [sys.executable, "-m", "secagg", "site", "run", site_path, "--trainer", trainer],
                site_path / "site.log",
                environment=environment,
            )
        return federation.site_ids, *asyncio.run(collect_versions(federation, directory))


def run_reference_round(model, version):
    survivors = [load_site_data(site_id) for site_id in version.survivor_ids]
    item_ids = np.arange(get_config().item_count)
    return forecaster.run_plaintext_round(model, survivors, version.manifest.version - 1, item_ids)


def evaluate_plaintext_training(directory, versions, site_ids):
    """Return the WAPE of each version of a run that shares only version 0 and the survivor sets."""
    model, errors = load_file(directory / "0.safetensors"), []
    for version in versions:
        if version.manifest.version:
            model = run_reference_round(model, version)
        errors.append(forecaster.evaluate_model(model, map(load_site_data, site_ids)))
    return errors


def evaluate_version(directory, site_ids, version):
    """Return the WAPE, and the largest difference from a plain round on the same base model."""
    number, difference = version.manifest.version, 0.0
    model = load_file(directory / f"{number}.safetensors")
    if number:
        expected = run_reference_round(load_file(directory / f"{number - 1}.safetensors"), version)
        difference = max(float(np.abs(model[name] - expected[name]).max()) for name in model)
    return forecaster.evaluate_model(model, map(load_site_data, site_ids)), difference


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=20_000_000)
    parser.add_argument("--sites", type=int, default=16)
    parser.add_argument("--sample-size", type=int, help="default: every site")
    parser.add_argument("--max-records", type=int, default=1_000_000, help="of the largest site")
    parser.add_argument("--failure-rate", type=float, default=0.05, help="of each training call")
    parser.add_argument("--versions", type=int, default=6)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def main():
    os.environ[OPTIONS_VARIABLE] = json.dumps(vars(parse_arguments()))
    with tempfile.TemporaryDirectory(prefix="secagg-forecaster-") as name:
        directory, started_at = Path(name), time.monotonic()
        site_ids, versions, attempts, peak_usage = run_federation(directory)
        print(
            f"{len(attempts)} attempts in {time.monotonic() - started_at:.0f} s; sampled peaks: "
            f"{peak_usage[0] / 1e9:.1f} GB of memory, {peak_usage[1] / 1e9:.1f} GB of disk",
            flush=True,
        )
        # The forked workers share the data that this call loads.
        naive_error = forecaster.evaluate_seasonal_naive(map(load_site_data, site_ids))
        with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
            plain = pool.apply_async(evaluate_plaintext_training, (directory, versions, site_ids))
            results = pool.map(functools.partial(evaluate_version, directory, site_ids), versions)
            plain_errors = plain.get()

    seconds = {attempt.version: attempt.ended_at - attempt.opened_at for attempt in attempts}
    rows, is_within_bounds = [], True
    for version, (error, difference), plain_error in zip(
        versions, results, plain_errors, strict=True
    ):
        manifest = version.manifest
        delta_bits = 8 * manifest.delta.size / get_config().parameter_count if manifest.delta else 0
        is_within_bounds &= difference <= manifest.error_bound
        rows.append(
            (
                manifest.version,
                manifest.survivor_count,
                f"{error:.6f}",
                f"{plain_error:.6f}",
                f"{difference:.1e}",
                f"{manifest.error_bound:.1e}",
                f"{delta_bits:.1f}",
                f"{seconds.get(manifest.version, 0):.0f}",
            )
        )
    headers = "VERSION SURVIVORS WAPE PLAIN_WAPE DIFFERENCE ERROR_BOUND DELTA_BITS SECONDS"
    print_table(headers.split(), rows)
    print(f"Seasonal naive WAPE: {naive_error:.6f}")
    if not is_within_bounds:
        sys.exit("a version differs from plain averaging by more than its error_bound")


if __name__ == "__main__":
    main()
