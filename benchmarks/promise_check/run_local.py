"""Record and check one federation under faults, in private namespaces of this machine."""

import argparse
import contextlib
import csv
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import blake3
import msgspec
import workload
from cluster import (
    ADDRESSES,
    BUCKET_PORTS,
    REPLICAS,
    SCRIPT_DIRECTORY,
    SLOW_SITE_MEGABITS,
    Cluster,
    get_data_directory,
    run_command,
    start_process,
    wait_until,
)
from site_functions import append_event

SITE_COUNT = 15
KILLED_SITE_COUNT = 2
WINDOW_SITE_INDEX = 5
WINDOW_SECONDS = 120
LONG_TRAINER_INDEXES = (0, 1, 2)  # Roster indexes; the last one is the site with bugs.
COMMON_SETTINGS = "round_seconds=40 back_to_back=true min_survivors=7"
JOB_SETTINGS = {
    workload.DEFAULT_JOB: "sample_size=12 worker_count=1 evaluate_every=5 evaluation_is_exact=true",
    workload.MOMENTUM_JOB: "sample_size=10 server_learning_rate=1.5 server_momentum=0.5",
    # A site's budget then allows 30 uploads, in rounds and tasks together.
    workload.PRIVATE_JOB: "sample_size=10 dp_noise_multiplier=0.1 dp_max_epsilon=1810",
}
MIN_TRAINING_SECONDS = 1
FAULT_SECONDS = 12
GAP_SECONDS = 11
FINAL_READ_TIMEOUT_SECONDS = 300
FAULT_COLUMNS = ["start", "end", "kind", "replicas", "description"]
RANDOM_FAULT_SECONDS = (0, 0.5, 2, 4, 12)


def start_recorder(arguments, seed, log_path, prefix=""):
    options = ["--output=records", f"--seed={seed}"]
    command = [sys.executable, SCRIPT_DIRECTORY / "record.py", *arguments.split(), *options]
    return start_process([*prefix.split(), *command], log_path)


def get_last_event(reader, event):
    """Return the newest complete record of `event` by `reader`, or {}."""
    path = Path(f"records/reader-{reader}.jsonl")
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return next((r for r in map(json.loads, reversed(lines)) if r["event"] == event), {})


def get_status(job=workload.DEFAULT_JOB):
    return get_last_event(f"status-{job}", "status").get("status", {})


# (fault, slice of the replicas with the leader first)
SCHEDULE = (
    (Cluster.kill_replicas, slice(0, 1)),
    (Cluster.pause_replicas, slice(0, 1)),
    (Cluster.partition_from_peers, slice(0, 1)),
    (Cluster.isolate_replicas, slice(1, 2)),
    (Cluster.drop_outbound_packets, slice(0, 1)),
    (Cluster.throttle_uplinks, slice(0, 1)),
    (Cluster.erase_disks, slice(0, 1)),
    (Cluster.partition_from_peers, slice(0, 3)),
    (Cluster.kill_replicas, slice(0, 3)),
    (Cluster.roll_back_disks, slice(0, 1)),
    (Cluster.kill_all_and_erase_first, slice(0, 3)),
)
RESTARTS = (Cluster.kill_replicas, Cluster.kill_supervisors, Cluster.terminate_replicas)
DISK_FAULTS = (
    Cluster.erase_disks,
    Cluster.roll_back_disks,
    Cluster.corrupt_files,
    Cluster.delete_directories,
)
OTHER_FAULTS = (
    Cluster.kill_children,
    Cluster.pause_children,
    Cluster.pause_replicas,
    Cluster.isolate_replicas,
    Cluster.partition_from_peers,
    Cluster.drop_outbound_packets,
)


def create_job(job, arguments):
    """Write the job's model, and return the options of `init` or `job create`."""
    options = f"--sites={SITE_COUNT} --parameters={arguments.parameters} --seed={arguments.seed}"
    command = [sys.executable, SCRIPT_DIRECTORY / "record.py", "model", *options.split()]
    subprocess.run([*command, f"--job={job}", f"--output={job}.safetensors"], check=True)
    settings = f"{COMMON_SETTINGS} {JOB_SETTINGS[job]}".split()
    if job == workload.PRIVATE_JOB:
        settings.append(f"dp_clip_norm={workload.get_clip_norm(arguments.parameters)}")
    return " --set=".join([f"--model={job}.safetensors --frozen=backbone", *settings])


def start_federation(cluster, arguments):
    seed = arguments.seed
    Path("records").mkdir()
    hosts = " ".join(f"--host={ADDRESSES[name]}" for name in REPLICAS)
    options = create_job(workload.DEFAULT_JOB, arguments)
    run_command(f"secagg init federation --sites={SITE_COUNT} {hosts} {options}")
    cluster.start_bucket_servers()
    cluster.start_replicas(REPLICAS)
    for job in workload.JOBS:
        if job != workload.DEFAULT_JOB:
            options = f"{create_job(job, arguments)} --accept-disclosure --timeout=60"
            run_command(f"secagg job create federation {job} {options}")
        run_command(f"secagg config set federation job={job} --job={job} --timeout=60")
    run_command("secagg archive start federation --keep-days=0")
    window_start = (int(time.time()) // 60 + 2) * 60
    for index, path in enumerate(sorted(Path("federation/sites").iterdir(), reverse=True)):
        lifetime = "--mean-lifetime=25" if index < KILLED_SITE_COUNT else ""
        is_slow = arguments.slow_site and index == KILLED_SITE_COUNT
        prefix = cluster.get_command_prefix("slow-site") if is_slow else ""
        if is_slow:
            event = {"event": "slow_link", "client": path.name, "megabits": SLOW_SITE_MEGABITS}
            Path("records/links.jsonl").write_text(json.dumps(event) + "\n")
        is_long_trainer = SITE_COUNT - 1 - index in LONG_TRAINER_INDEXES
        seconds = MIN_TRAINING_SECONDS + arguments.training_seconds * is_long_trainer
        options = f"{lifetime} --training-seconds={seconds}"
        if workload.get_site_index(path.name) == WINDOW_SITE_INDEX:
            options += f" --window {window_start} {window_start + WINDOW_SECONDS}"
        cluster.site_recorders[path.name] = start_recorder(
            f"site {path} {options}", seed, f"records/{path.name}.log", prefix
        )
    start_recorder("readers federation/operator --scratch=scratch", seed, "readers.log")
    wait_until(
        lambda: all(get_status(job).get("head_version", 0) >= 2 for job in workload.JOBS),
        "version 2 of every job",
    )
    start_recorder("operators federation --scratch=scratch", seed, "operators.log")


@contextlib.contextmanager
def record_fault(names, description, kind="replicas"):
    """Append one row to faults.csv, even if the fault raises. `names` are all disabled replicas."""
    start = time.time()
    try:
        yield
    finally:
        with Path("faults.csv").open("a") as file:
            csv.writer(file).writerow([start, time.time(), kind, " ".join(names), description])


@contextlib.contextmanager
def inject_fault(cluster, fault, names, disabled_names=()):
    description = f"{fault.__name__} {' '.join(names)}"
    with record_fault([*disabled_names, *names], description), fault(cluster, names):
        yield


def inject_fixed_faults(cluster):
    for fault, selection in SCHEDULE:
        leader = get_status()["leader"]
        names = sorted(REPLICAS, key=lambda name: name != leader)[selection]
        with inject_fault(cluster, fault, names):
            time.sleep(FAULT_SECONDS)
        time.sleep(GAP_SECONDS)
    for name in BUCKET_PORTS:
        with record_fault([], f"pause_buckets {name}", "bucket"), cluster.pause_buckets([name]):
            time.sleep(FAULT_SECONDS)
    names = sorted(cluster.site_recorders)[: SITE_COUNT - 6]  # Fewer than min_survivors remain.
    with record_fault([], f"pause_sites {len(names)}", "sites"), cluster.pause_sites(names):
        time.sleep(FAULT_SECONDS)


def wait_until_healthy(cluster):
    """Wait until every replica serves a version that was published after this call."""
    start = time.time()

    def get_fresh_status():
        cluster.raise_if_replica_exited()
        status = get_status()
        return status if (status.get("wall_time") or 0) > start else {}

    def is_healthy():
        nodes = get_fresh_status().get("nodes", [])
        return nodes and all(
            node["state"] in ("leader", "following")
            and node["supervisor"] == "serving"
            and (node["head_version"] or 0) > version
            for node in nodes
        )

    wait_until(get_fresh_status, "a status")
    version = get_status()["head_version"]
    wait_until(is_healthy, f"a version after {version} on every replica")


def inject_random_faults(cluster, arguments):
    """Each fault hits one replica. With `overlapping`, one or both others fail during it.

    At most one disk is faulty at a time, so every promise holds without an operator.
    """
    generator = random.Random(f"faults {arguments.seed}")
    deadline = time.monotonic() + arguments.seconds
    while time.monotonic() < deadline:
        first_name, *other_names = generator.sample(REPLICAS, len(REPLICAS))
        if generator.random() < 0.5 and (leader := get_status()["leader"]) in other_names:
            other_names[other_names.index(leader)] = first_name
            first_name = leader
        fault = generator.choice(RESTARTS + 2 * DISK_FAULTS + OTHER_FAULTS)
        with inject_fault(cluster, fault, [first_name]):
            time.sleep(generator.choice(RANDOM_FAULT_SECONDS))
            if arguments.schedule == "overlapping":
                choices = (*RESTARTS, Cluster.kill_children, Cluster.pause_replicas)
                names = other_names[: generator.randint(1, 2)]
                with inject_fault(cluster, generator.choice(choices), names, [first_name]):
                    time.sleep(generator.uniform(0, 2))
                time.sleep(generator.choice(RANDOM_FAULT_SECONDS[:-1]))
        wait_until_healthy(cluster)
        time.sleep(generator.uniform(0, 3))


def wait_for_comparison(job, version):
    wait_until(
        lambda: get_last_event(f"comparison-{job}", "comparison").get("version", 0) >= version,
        f"a comparison of version {version} of job {job}",
    )


def record_files():
    """Record the ledger entries and the blobs of each stopped replica, and each bucket's keys."""
    record_path = Path("records/files.jsonl")
    for name in REPLICAS:
        directory = get_data_directory(name)
        entries = {path.name: path.read_bytes() for path in directory.glob("ledger/*-*-*")}
        digests = {key: blake3.blake3(data).hexdigest() for key, data in entries.items()}
        permanent = [
            key
            for key, data in entries.items()
            if key.endswith(digests[key]) and msgspec.msgpack.decode(data[1:]).get("records")
        ]
        blobs = [path.name for path in (directory / "blobs").rglob("*") if path.is_file()]
        append_event(
            record_path,
            "disk",
            client=name,
            entry_digests=digests,
            permanent=permanent,
            blobs=blobs,
        )
    for name in BUCKET_PORTS:
        paths = Path(f"buckets/{name}/data/versions").rglob("xl.meta")
        keys = ["/".join(path.parts[-3:-1]) for path in paths]
        append_event(record_path, "bucket", client=name, keys=keys)


def record_run(arguments):
    """Run as PID 1 of the private namespaces, whose processes all end with this one."""
    cluster = Cluster(arguments.seed, arguments.delay_milliseconds)
    Path("faults.csv").write_text(",".join(FAULT_COLUMNS) + "\n")
    start_federation(cluster, arguments)
    if arguments.schedule == "fixed":
        inject_fixed_faults(cluster)
    else:
        inject_random_faults(cluster, arguments)
    wait_until_healthy(cluster)
    for job in workload.JOBS:  # The private job may have used up its budget.
        wait_for_comparison(
            job, get_status(job)["head_version"] + 2 * (job != workload.PRIVATE_JOB)
        )
    command = "final-reader federation/operator --scratch=scratch"
    start_recorder(command, arguments.seed, "readers.log").wait(FINAL_READ_TIMEOUT_SECONDS)
    cluster.raise_if_replica_exited()
    cluster.signal_replicas(REPLICAS, signal.SIGSTOP)
    record_files()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for records and logs")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--parameters", type=int, default=100_000)
    parser.add_argument("--schedule", choices=["fixed", "minority", "overlapping"], default="fixed")
    parser.add_argument("--seconds", type=float, default=240, help="duration of a random schedule")
    parser.add_argument(
        "--delay-milliseconds", type=float, default=0, help="each way, on each replica's link"
    )
    parser.add_argument("--slow-site", action="store_true", help="limit one site's uplink")
    parser.add_argument("--training-seconds", type=float, default=0, help="of three fast sites")
    arguments = parser.parse_args()
    directory = arguments.output_directory
    if os.getpid() == 1:
        os.chdir(directory)
        return record_run(arguments)
    directory.mkdir(parents=True)
    environment = {k: v for k, v in os.environ.items() if k.lower() != "https_proxy"}
    unshare = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
    record_exit_code = subprocess.call([*unshare, sys.executable, *sys.argv], env=environment)
    for site in directory.glob("federation/sites/*"):
        for path in site.glob("data/**/*audit.jsonl"):
            job = workload.DEFAULT_JOB if path.parent.name == "data" else path.parent.name
            job = "tasks" if path.name == "task-audit.jsonl" else job
            shutil.copy(path, directory / "records" / f"{site.name}.{job}.audit")
    options = [directory / "records", "--faults", directory / "faults.csv", "--inject-violations"]
    check_exit_code = subprocess.call([sys.executable, SCRIPT_DIRECTORY / "check.py", *options])
    return record_exit_code or check_exit_code


if __name__ == "__main__":
    sys.exit(main())
