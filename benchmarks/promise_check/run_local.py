"""Record and check one federation under faults, in private namespaces of this machine."""

import argparse
import contextlib
import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from itertools import permutations
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
REPLICAS = ["replica-1", "replica-2", "replica-3"]
ADDRESSES = {name: f"192.0.2.{name[-1]}" for name in REPLICAS} | {"clients": "192.0.2.100"}
UNUSED_MAC_ADDRESS = "02:00:00:00:00:99"
SITE_COUNT = 14
KILLED_SITE_COUNT = 2
PARAMETER_COUNT = 1_000_000
SETTINGS = "round_seconds=40 back_to_back=true sample_size=12 min_survivors=7 worker_count=1"
FAULT_SECONDS = 12
GAP_SECONDS = 11
TIMEOUT_SECONDS = 90


def run_command(command):
    return subprocess.run(command.split(), check=True, text=True, stdout=subprocess.PIPE).stdout


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within {TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def start_process(command, log_path):
    with Path(log_path).open("a") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def start_recorder(arguments, seed, log_path):
    options = ["--output=records", f"--seed={seed}"]
    command = [sys.executable, SCRIPT_DIRECTORY / "record.py", *arguments.split(), *options]
    return start_process(command, log_path)


def get_last_event(reader, event):
    """Return the newest complete record of `event` by `reader`, or {}."""
    path = Path(f"records/reader-{reader}.jsonl")
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return next((r for r in map(json.loads, reversed(lines)) if r["event"] == event), {})


def get_status():
    return get_last_event("status", "status").get("status", {})


def get_namespace(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/ns/net").readlink()
    return None


class Cluster:
    """Replicas in one network namespace each. Each fault method is a context manager."""

    def __init__(self):
        self.holder_pids = {"clients": os.getpid()}
        run_command("ip link set lo up")
        run_command("ip link add eth0 type bridge")
        for name in REPLICAS:
            self.create_namespace(name)
        for name, address in ADDRESSES.items():
            self.run_on(name, f"ip address add {address}/24 dev eth0")
            self.run_on(name, "ip link set eth0 up")
            self.set_rate(name, 100 if name == "clients" else 1000)

    def create_namespace(self, name):
        pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        wait_until(lambda: get_namespace(pid) != get_namespace("self"), f"a namespace for {name}")
        self.holder_pids[name] = pid
        run_command(f"ip link add {name} type veth peer name eth0 netns {pid}")
        run_command(f"ip link set {name} master eth0 up")
        self.run_on(name, "ip link set lo up")

    def run_on(self, name, command):
        run_command(f"nsenter -t {self.holder_pids[name]} -n {command}")

    def set_rate(self, name, megabits):
        limits = f"rate {megabits}mbit burst 256kb latency 50ms"
        self.run_on(name, f"tc qdisc replace dev eth0 root tbf {limits}")

    def start_replicas(self, names):
        for name in names:
            command = f"nsenter -t {self.holder_pids[name]} -n secagg coordinator run"
            start_process([*command.split(), f"federation/coordinators/{name}"], f"{name}.log")

    def signal_replicas(self, names, signal_number):
        holder_pids = [self.holder_pids[name] for name in names]
        namespaces = set(map(get_namespace, holder_pids))
        for pid in [int(path.name) for path in Path("/proc").glob("[0-9]*")]:
            if pid not in holder_pids and get_namespace(pid) in namespaces:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

    @contextlib.contextmanager
    def kill_replicas(self, names):
        self.signal_replicas(names, signal.SIGSTOP)  # A running supervisor would restart children.
        self.signal_replicas(names, signal.SIGKILL)
        yield
        self.start_replicas(names)

    @contextlib.contextmanager
    def erase_disks(self, names):
        with self.kill_replicas(names):
            yield
            for name in names:
                shutil.rmtree(f"federation/coordinators/{name}/data")

    @contextlib.contextmanager
    def pause_replicas(self, names):
        self.signal_replicas(names, signal.SIGSTOP)
        yield
        self.signal_replicas(names, signal.SIGCONT)

    @contextlib.contextmanager
    def throttle_uplinks(self, names):
        for name in names:
            self.set_rate(name, 2)
        yield
        for name in names:
            self.set_rate(name, 1000)

    @contextlib.contextmanager
    def drop_packets(self, pairs):
        """Silently drop the packets of each (source, destination) through a wrong ARP entry."""
        for source, destination in pairs:
            entry = f"{ADDRESSES[destination]} lladdr {UNUSED_MAC_ADDRESS} nud permanent"
            self.run_on(source, f"ip neighbor replace {entry} dev eth0")
        yield
        for source, destination in pairs:
            self.run_on(source, f"ip neighbor delete {ADDRESSES[destination]} dev eth0")

    def isolate_replicas(self, names):
        return self.drop_packets([p for p in permutations(ADDRESSES, 2) if set(p) & set(names)])

    def partition_from_peers(self, names):
        return self.drop_packets([p for p in permutations(REPLICAS, 2) if set(p) & set(names)])

    def drop_outbound_packets(self, names):
        return self.drop_packets([p for p in permutations(ADDRESSES, 2) if p[0] in names])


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


def start_federation(cluster, seed):
    Path("records").mkdir()
    options = f"--sites={SITE_COUNT} --parameters={PARAMETER_COUNT} --seed={seed} --output=model"
    command = [sys.executable, SCRIPT_DIRECTORY / "record.py", "model", *options.split()]
    subprocess.run(command, check=True)
    hosts = " ".join(f"--host={ADDRESSES[name]}" for name in REPLICAS)
    settings = " ".join(f"--set={setting}" for setting in SETTINGS.split())
    run_command(f"secagg init federation --model=model --sites={SITE_COUNT} {hosts} {settings}")
    cluster.start_replicas(REPLICAS)
    for index, path in enumerate(sorted(Path("federation/sites").iterdir(), reverse=True)):
        lifetime = "--mean-lifetime=25" if index < KILLED_SITE_COUNT else ""
        start_recorder(f"site {path} {lifetime}", seed, f"records/{path.name}.log")
    start_recorder("readers federation/operator --scratch=scratch", seed, "readers.log")
    wait_until(lambda: get_status().get("head_version", 0) >= 2, "version 2")


def inject_faults(cluster):
    with Path("faults.csv").open("w", buffering=1) as file:
        writer = csv.writer(file)
        writer.writerow(["start", "end", "kind", "replicas", "description"])
        for fault, selection in SCHEDULE:
            leader = get_status()["leader"]
            names = sorted(REPLICAS, key=lambda name: name != leader)[selection]
            start = time.time()
            with fault(cluster, names):
                time.sleep(FAULT_SECONDS)
            description = f"{fault.__name__} {' '.join(names)}"
            writer.writerow([start, time.time(), "replicas", " ".join(names), description])
            time.sleep(GAP_SECONDS)


def record_run(seed):
    """Run as PID 1 of the private namespaces, whose processes all end with this one."""
    cluster = Cluster()
    start_federation(cluster, seed)
    inject_faults(cluster)
    expected = get_status()["head_version"] + 2
    wait_until(
        lambda: get_last_event("comparison", "comparison").get("version", 0) >= expected,
        f"a comparison of version {expected}",
    )
    print(run_command("secagg model verify federation"), end="")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="a new directory for records and logs")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    if os.getpid() == 1:
        os.chdir(directory)
        return record_run(arguments.seed)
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
