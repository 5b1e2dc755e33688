"""Times the operator's commands on a small federation, a long history and a large model.

    python benchmarks/operator_commands.py [CASE ...] [--source DIRECTORY ...] [--repetitions 3]

Each `--source` is a `src` directory whose commands are timed alternately, against the same three
replicas. The history is fabricated with real signatures, and every output is checked against it.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import safetensors.numpy
from msgspec.structs import replace

import secagg
from secagg.administration.authority.record import read_authority_state
from secagg.administration.directories import FederationDirectory
from secagg.cluster.status import read_supervisor_status
from secagg.configuration import Genesis
from secagg.identity.certificates import load_signing_key
from secagg.protocol import wire
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Certificate, Evidence, Manifest, Statement
from secagg.protocol.operations import AttemptRecord, Exclusion
from secagg.protocol.rounds.state import ClusterState, get_attempt_key, get_version_key
from secagg.protocol.signatures import sign_payload
from secagg.protocol.topology import Topology
from secagg.protocol.vector.delta import create_delta, encode_delta_header
from secagg.protocol.vector.model import Model
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.storage.blobs import BlobStore
from secagg.storage.history import RECENT_VERSION_COUNT, SNAPSHOT_INTERVAL, list_history_blobs
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import create_successor

ATTEMPT_RECORD_COUNT = 1000
CATCH_UP_TIMEOUT_SECONDS = 1800
GRID_STEP = 2.0**-20
MASK_PROGRAM = """
import os, sys, numpy
from secagg.protocol.kernel import add_masks
words, seeds = numpy.zeros(int(sys.argv[1]), numpy.uint32), os.urandom(16 * 109)
for start in range(0, len(words), 2**18):
    add_masks(words[start : start + 2**18], start, seeds, b"")
"""


@dataclass(frozen=True)
class Case:
    site_count: int
    parameter_count: int
    version_count: int


CASES = {
    "small": Case(40, 1000, 10),
    "medium": Case(2400, 1000, 5000),
    "long": Case(24_000, 1000, 50_000),
    "large-model": Case(40, 20_000_000, 28),
}


def iterate_models(case):
    """Yield each version's model, whose changes carry 12.5 bits for each value."""
    generator = np.random.default_rng(0)
    indexes = generator.integers(2**19, size=case.parameter_count)
    while True:
        yield safetensors.numpy.save({"weights": (indexes * GRID_STEP).astype(np.float32)})
        indexes += np.rint(generator.normal(0, 1400, len(indexes))).astype(np.int64)


def fabricate_history(federation, case):
    """Write each version's blobs to every replica. Return the manifests and the attempt records."""
    state = read_authority_state(federation.authority_path)
    policy, parameters = state.policy, state.policy.parameters
    directories = [federation.get_site_directory(site.site_id) for site in state.roster.sites]
    keys = [load_signing_key(directory.key_path) for directory in directories]
    stores = [BlobStore(node.blob_directory) for node in federation.node_directories]
    roster_digest = wire.compute_digest(state.signed_roster)
    manifests, records = [wire.decode(state.genesis, Genesis).manifest], []
    generator, size = np.random.default_rng(1), policy.sample_size
    signers = wire.pack_positions(range(parameters.threshold), parameters.committee_size)
    survivors = np.arange(size) >= size // 20
    pairs = itertools.pairwise(map(Model, iterate_models(case)))
    header = encode_delta_header(((GRID_STEP,),), 0)
    for version, (base, model) in zip(range(1, case.version_count + 1), pairs, strict=False):
        sample = np.sort(generator.choice(case.site_count, size, replace=False))
        previous_digest = wire.compute_digest(manifests[-1])
        descriptor = wire.encode(
            Descriptor(
                federation_id=policy.federation_id,
                policy_digest=wire.compute_digest(state.signed_policy),
                roster_digest=roster_digest,
                attempt=version,
                base_version=version - 1,
                base_digest=previous_digest,
                sample=wire.pack_indexes(sample),
            )
        )
        run = wire.compute_digest(descriptor)
        participants = wire.pack_positions(range(size), size)
        statement = Statement(run, participants, bytes(32), wire.pack_flags(survivors))
        members = sample[Topology(run, parameters).committee[: parameters.threshold]]
        signatures = (sign_payload(keys[site], "statement", statement.payload) for site in members)
        certificate = Certificate(signers, b"".join(signatures))
        evidence = wire.encode(Evidence(descriptor, state.signed_policy, statement, certificate))
        manifest = Manifest(
            version=version,
            previous_digest=previous_digest,
            model=link_blob(stores, version, model.data),
            delta=link_blob(stores, version, create_delta(base, model, [header])),
            evidence=link_blob(stores, version, evidence),
            survivor_count=int(survivors.sum()),
            error_bound=1e-8,
            metrics={"loss": 1 / version},
            published_at=time.time(),
        )
        manifests.append(wire.encode(manifest))
        records.append(
            AttemptRecord(
                attempt=version,
                base_version=version - 1,
                version=version,
                opened_at=manifest.published_at,
                ended_at=manifest.published_at,
                sampled_count=size,
                survivor_count=manifest.survivor_count,
                exclusions={Exclusion.DISCONNECTED: wire.pack_indexes(sample[~survivors])},
                mask_degree=2 * parameters.half_degree,
            )
        )
    return manifests, records[-ATTEMPT_RECORD_COUNT:]


def link_blob(stores, attempt, data):
    """Store one copy without fsync, and hard links to it on the other replicas."""
    blob = wire.create_blob_ref(attempt, data)
    paths = [store.get_path(attempt, blob.digest) for store in stores]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
    paths[0].write_bytes(data)
    for path in paths[1:]:
        os.link(paths[0], path)
    return blob


def write_history(nodes, manifests, records):
    """Append one entry for each version to the ledgers of replicas that have never run."""
    ledgers = [open_node_ledger(node) for node in nodes]
    entry = ledgers[0].read_entry(ledgers[0].read_released())
    state = replace(
        wire.decode(entry.state, ClusterState),
        head=manifests[-1],
        attempt_count=records[-1].attempt,
        last_attempt=records[-1],
    )
    attempts = {
        item.version: {get_attempt_key(item.attempt): wire.encode(item)} for item in records
    }
    for version, data in enumerate(manifests[1:], 1):
        puts = {get_version_key(version): data, **attempts.get(version, {})}
        entry = create_successor(entry, wire.encode(state), puts)
        for ledger in ledgers:
            ledger.list_paths(entry.id)[0].write_bytes(entry.encoded)
    for ledger in ledgers:
        ledger.write_released(entry.id)


def wait_until_serving(cluster):
    """Wiping a replica while another has not joined would lose the quorum."""
    deadline = time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
    for node in cluster.nodes.values():
        while not (status := read_supervisor_status(node)) or status.state != "serving":
            if time.monotonic() > deadline:
                raise SystemExit(f"{node.config.name} is not serving:\n{cluster.read_logs()}")
            time.sleep(0.05)


def require_equal(name, actual, expected):
    if actual != expected:
        raise SystemExit(f"{name}={actual}, expected {expected}")


class Benchmark:
    def __init__(self, case, directory, sources, repetition_count):
        self.case, self.directory, self.sources = case, directory, sources
        self.repetition_count = repetition_count
        self.federation = FederationDirectory(directory / "federation")
        self.output_path = directory / "output"
        self.samples = defaultdict(list)

    def time_program(self, label, arguments, *, prepare=None, check=None, **environment):
        for source in self.sources * self.repetition_count:
            if prepare:
                prepare()
            python_path = os.pathsep.join([str(source), *sys.path[1:]])
            before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
            with self.output_path.open("wb") as output:
                subprocess.run(
                    [sys.executable, *map(str, arguments)],
                    stdout=output,
                    env={**os.environ, "PYTHONPATH": python_path, **environment},
                    check=True,
                )
            seconds = time.perf_counter() - start
            after = resource.getrusage(resource.RUSAGE_CHILDREN)
            cpu_seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
            self.samples[label, source].append((seconds, cpu_seconds))
            if check:
                require_equal(label, *check(self.output_path.read_bytes()))

    def time_command(self, command, *arguments, **options):
        label = " ".join([command, *(item for item in arguments if isinstance(item, str))])
        arguments = ["-m", "secagg", *command.split(), *arguments]
        self.time_program(label, arguments, **options)

    @contextlib.contextmanager
    def time_cluster(self, label, cluster):
        before, start = cluster.measure_usage().cpu_seconds, time.perf_counter()
        yield
        sample = (time.perf_counter() - start, cluster.measure_usage().cpu_seconds - before)
        self.samples[label, "replicas"].append(sample)

    def measure_all(self):
        case, path = self.case, self.federation.path
        self.time_command("--version")
        for backend in ("", "library"):
            self.time_program(
                f"109 masks, {backend or 'native'} kernel",
                ["-c", MASK_PROGRAM, case.parameter_count],
                SECAGG_KERNEL=backend,
                OPENBLAS_NUM_THREADS="1",
            )
        model_path = self.directory / "model.safetensors"
        model_path.write_bytes(next(iterate_models(case)))
        self.time_program(
            "init",
            ["-m", "secagg", "init", path, "--model", model_path, "--sites", case.site_count],
            prepare=lambda: shutil.rmtree(path, ignore_errors=True),
            check=lambda _: (len(os.listdir(path / "sites")), case.site_count),
        )
        manifests, records = fabricate_history(self.federation, case)
        with LocalCluster(path) as cluster:
            write_history(cluster.nodes.values(), manifests, records)
            os.sync()
            for _ in range(self.repetition_count):
                cluster.stop_nodes(*cluster.nodes)
                with self.time_cluster("start of 3 replicas", cluster):
                    cluster.start_all_nodes()
                    asyncio.run(cluster.get_leader_name())
                    wait_until_serving(cluster)
            self.wait_until_idle(cluster)
            self.measure_reads(cluster, manifests)
            for _ in range(self.repetition_count):
                self.measure_catch_up(cluster, manifests)

    def wait_until_idle(self, cluster):
        """After a start, each replica compares its files with the chain, and compacts them."""
        with self.time_cluster("from the election until idle", cluster):
            previous_seconds = -np.inf
            while (seconds := cluster.measure_usage().cpu_seconds) > previous_seconds + 0.3:
                previous_seconds = seconds
                time.sleep(1)

    def measure_reads(self, cluster, manifests):
        path, count = self.federation.path, self.case.version_count
        self.time_command(
            "status", path, "--json", check=lambda data: (json.loads(data)["head_version"], count)
        )
        self.time_command("model list", path, check=lambda data: (data.count(b"\n"), count + 2))
        self.time_command(
            "model list", path, "--json", check=lambda data: (len(json.loads(data)), count + 1)
        )
        model_path = self.directory / "downloaded.safetensors"

        def delete_copies():
            model_path.unlink(missing_ok=True)
            for node in cluster.nodes.values():
                shutil.rmtree(node.data_directory / "rebuilt", ignore_errors=True)

        # The last version before a snapshot needs the most deltas.
        for version in (count, 1, min(SNAPSHOT_INTERVAL, count) - 1):
            expected = wire.decode(manifests[version], Manifest).model.digest
            self.time_command(
                "model get",
                *(path, "--version", str(version), Path(f"--output={model_path}")),
                prepare=delete_copies,
                check=lambda _, digest=expected: (
                    wire.compute_digest(model_path.read_bytes()),
                    digest,
                ),
            )
        if count >= SNAPSHOT_INTERVAL + RECENT_VERSION_COUNT:
            directory = cluster.nodes["replica-1"].blob_directory
            files = (
                file
                for attempt in range(1, SNAPSHOT_INTERVAL + 1)
                for file in (directory / str(attempt)).iterdir()
            )
            size = sum(file.stat().st_size for file in files) / SNAPSHOT_INTERVAL
            print(f"Stored for each version: {size / 2**20:.2f} MiB", file=sys.stderr)

    def measure_catch_up(self, cluster, manifests):
        leader = asyncio.run(cluster.get_leader_name())
        name = next(name for name in cluster.nodes if name != leader)
        store = BlobStore(cluster.nodes[name].blob_directory)
        blobs = list_history_blobs([wire.decode(data, Manifest) for data in manifests], 3)
        cluster.wipe_node(name)
        os.sync()
        deadline = time.monotonic() + CATCH_UP_TIMEOUT_SECONDS
        with self.time_cluster("catch-up of an empty replica", cluster):
            cluster.start_nodes(name)
            for blob in blobs:
                while not store.has_blob(blob):
                    if time.monotonic() > deadline:
                        raise SystemExit(f"{name} did not catch up:\n{cluster.read_logs()}")
                    time.sleep(0.05)
            wait_until_serving(cluster)
        corrupt_count = sum(store.read_blob(blob.attempt, blob.digest) is None for blob in blobs)
        require_equal("corrupt_count", corrupt_count, 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"default: all of {list(CASES)}")
    parser.add_argument("--source", type=Path, action="append")
    parser.add_argument("--repetitions", type=int, default=3)
    options = parser.parse_args()
    sources = options.source or [Path(secagg.__file__).parents[1]]
    print("| Case | Operation | Source | Median s | Worst s | Median CPU s |\n|" + " --- |" * 6)
    for name in options.cases or CASES:
        with tempfile.TemporaryDirectory() as directory:
            benchmark = Benchmark(CASES[name], Path(directory), sources, options.repetitions)
            try:
                benchmark.measure_all()
            finally:
                for (label, source), samples in benchmark.samples.items():
                    seconds, cpu_seconds = zip(*samples, strict=True)
                    figures = statistics.median(seconds), max(seconds), np.median(cpu_seconds)
                    cells = [name, label, str(source), *(f"{value:.2f}" for value in figures)]
                    print(f"| {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
