"""Measure the archive against two MinIO servers on this machine.

Usage, in the root of the checkout: python -m benchmarks.archive DIRECTORY PARAMETER_COUNT [off]

It times single objects, and then trains on three replicas: without the archive, with it, and with
a hung destination. After each 16 versions it prints the round times and a replica's disk usage.
With `off` it never starts the archive, as a control that can run at the same time.
"""

import asyncio
import itertools
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from secagg import TrainResult
from secagg.protocol.wire import create_blob_ref
from secagg.storage.archive.buckets import BucketLoader
from tests.integration.deployment import Deployment
from tests.integration.test_archive import ArchivedDeployment
from tests.support.commands import run_command
from tests.support.s3 import S3Server

PHASES = ("off", "off", "on", "on", "on", "hung", "on", "on")


def train(model, context):
    noise = np.random.default_rng().standard_normal(model["weight"].shape, np.float32)
    return TrainResult(model={"weight": model["weight"] + 0.01 * noise}, sample_count=1000)


def measure_seconds(function, *arguments):
    started_at = time.perf_counter()
    function(*arguments)
    return time.perf_counter() - started_at


def format_range(seconds):
    return f"{statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})"


def measure_objects(node):
    destination = asyncio.run(BucketLoader(node).load_buckets()).destinations[0]
    for size in (31_000_000, 80_000_000):
        writes, reads = [], []
        for _ in range(5):
            blob = create_blob_ref(1, data := os.urandom(size))
            writes.append(measure_seconds(asyncio.run, destination.write_blob("test", blob, data)))
            reads.append(measure_seconds(asyncio.run, destination.read_blob("test", blob)))
        print(f"{size / 1e6:.0f} MB: upload {format_range(writes)}, read {format_range(reads)}")


def measure_disk_bytes(path):
    return sum(item.lstat().st_blocks * 512 for item in path.rglob("*") if item.exists())


def measure_rounds(archive, phases):
    node = next(iter(archive.nodes.values()))
    archive.deployment.start_training(train)
    for index, phase in enumerate(phases, 1):
        if phase == "on" and phases[index - 2] == "off":
            archive.start_archive()
        archive.servers[0].pause() if phase == "hung" else archive.servers[0].resume()
        archive.deployment.change_settings(max_versions=16 * index + 11)
        for version in range(16 * index - 4, 16 * index + 12):
            archive.deployment.wait_for_version(version)
        manifests = archive.list_manifests()[-16:]
        seconds = [b.published_at - a.published_at for a, b in itertools.pairwise(manifests)]
        wait = measure_seconds(archive.wait_until_moved, index) if phase == "on" else 0
        blob_mb, ledger_mb = (
            measure_disk_bytes(path) / 1e6 for path in (node.blob_directory, node.ledger_directory)
        )
        print(
            f"archive {phase}, version {manifests[-1].version}: rounds {format_range(seconds)}, "
            f"moved after {wait:.1f} s, blobs {blob_mb:.1f} MB, ledger {ledger_mb:.1f} MB",
            flush=True,
        )
    print(f"model {manifests[-1].model.size / 1e6} MB, delta {manifests[-1].delta.size / 1e6} MB")


def measure_reads(archive):
    head_version = archive.list_manifests()[-1].version
    for description, versions in (
        ("recent", range(head_version - 3, head_version)),
        ("archived snapshot", (16, 32, 48)),
        ("archived, 15 deltas", (79, 95, 111)),
    ):
        seconds = [measure_seconds(archive.deployment.read_model, item) for item in versions]
        print(f"download, {description}: {format_range(seconds)}")
    seconds = measure_seconds(run_command, "model", "verify", archive.path)
    print(f"model verify: {seconds:.1f} s")


def main():
    model = {"weight": np.zeros(int(sys.argv[2]), np.float32)}
    with (
        tempfile.TemporaryDirectory(dir=sys.argv[1]) as name,
        S3Server(Path(name, "east")) as east,
        S3Server(Path(name, "west")) as west,
        Deployment(Path(name, "federation"), model=model, replica_count=3) as deployment,
    ):
        archive = ArchivedDeployment(deployment, [east, west])
        measure_objects(next(iter(archive.nodes.values())))
        east.delete_objects()
        measure_rounds(archive, sys.argv[3:4] * len(PHASES) or PHASES)
        measure_reads(archive)


if __name__ == "__main__":
    main()
