"""Record and check one federation under faults, in private namespaces of this machine."""

import argparse
import contextlib
import csv
import json
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from cluster import (
    ADDRESSES,
    REPLICAS,
    SCRIPT_DIRECTORY,
    Cluster,
    run_command,
    start_process,
    wait_until,
)

SITE_COUNT = 14
KILLED_SITE_COUNT = 2
LONG_TRAINER_INDEXES = (0, 1, 2)  # Roster indexes; the last one is the site with bugs.
SETTINGS = "round_seconds=40 back_to_back=true sample_size=12 min_survivors=7 worker_count=1"
FAULT_SECONDS = 12
GAP_SECONDS = 11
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


def get_status():
    return get_last_event("status", "status").get("status", {})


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


def start_federation(cluster, arguments):
    seed = arguments.seed
    Path("records").mkdir()
    options = (
        f"--sites={SITE_COUNT} --parameters={arguments.parameters} --seed={seed} --output=model"
    )
    command = [sys.executable, SCRIPT_DIRECTORY / "record.py", "model", *options.split()]
    subprocess.run(command, check=True)
    hosts = " ".join(f"--host={ADDRESSES[name]}" for name in REPLICAS)
    settings = " ".join(f"--set={setting}" for setting in SETTINGS.split())
    options = f"--model=model --frozen=backbone --sites={SITE_COUNT} {hosts} {settings}"
    run_command(f"secagg init federation {options}")
    cluster.start_replicas(REPLICAS)
    for index, path in enumerate(sorted(Path("federation/sites").iterdir(), reverse=True)):
        lifetime = "--mean-lifetime=25" if index < KILLED_SITE_COUNT else ""
        is_slow = arguments.slow_site and index == KILLED_SITE_COUNT
        prefix = cluster.get_command_prefix("slow-site") if is_slow else ""
        if is_slow:
            event = {"event": "slow_link", "client": path.name}
            Path("records/links.jsonl").write_text(json.dumps(event) + "\n")
        is_long_trainer = SITE_COUNT - 1 - index in LONG_TRAINER_INDEXES
        options = f"{lifetime} --training-seconds={arguments.training_seconds * is_long_trainer}"
        start_recorder(f"site {path} {options}", seed, f"records/{path.name}.log", prefix)
    start_recorder("readers federation/operator --scratch=scratch", seed, "readers.log")
    wait_until(lambda: get_status().get("head_version", 0) >= 2, "version 2")


@contextlib.contextmanager
def record_fault(names, description):
    """Append one row to faults.csv, even if the fault raises. `names` are all disabled replicas."""
    start = time.time()
    try:
        yield
    finally:
        with Path("faults.csv").open("a") as file:
            csv.writer(file).writerow(
                [start, time.time(), "replicas", " ".join(names), description]
            )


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


def record_run(arguments):
    """Run as PID 1 of the private namespaces, whose processes all end with this one."""
    cluster = Cluster(arguments.seed, arguments.delay_milliseconds)
    Path("faults.csv").write_text(",".join(FAULT_COLUMNS) + "\n")
    start_federation(cluster, arguments)
    if arguments.schedule == "fixed":
        inject_fixed_faults(cluster)
    else:
        inject_random_faults(cluster, arguments)
    expected = get_status()["head_version"] + 2
    wait_until(
        lambda: get_last_event("comparison", "comparison").get("version", 0) >= expected,
        f"a comparison of version {expected}",
    )
    cluster.raise_if_replica_exited()
    print(run_command("secagg model verify federation"), end="")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for records and logs")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--parameters", type=int, default=1_000_000)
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
    for path in directory.glob("federation/sites/*/data/audit.jsonl"):
        shutil.copy(path, directory / "records" / f"{path.parents[1].name}.audit")
    options = [directory / "records", "--faults", directory / "faults.csv", "--inject-violations"]
    check_exit_code = subprocess.call([sys.executable, SCRIPT_DIRECTORY / "check.py", *options])
    return record_exit_code or check_exit_code


if __name__ == "__main__":
    sys.exit(main())
