"""Three replicas in network namespaces, and their faults. It needs a private PID namespace."""

import contextlib
import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import time
from itertools import permutations
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
REPLICAS = ["replica-1", "replica-2", "replica-3"]
ADDRESSES = {name: f"192.0.2.{name[-1]}" for name in REPLICAS} | {
    "clients": "192.0.2.100",
    "slow-site": "192.0.2.101",
}
UNUSED_MAC_ADDRESS = "02:00:00:00:00:99"
SLOW_SITE_MEGABITS = 1.6
TIMEOUT_SECONDS = 90
BUCKET_PORTS = {"east": 9000, "west": 9001}


def run_command(command):
    return subprocess.run(command.split(), check=True, text=True, stdout=subprocess.PIPE).stdout


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within {TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def start_process(command, log_path, environment=None):
    """Linux's autogroups divide the CPU by session, so sites in one would starve the replicas."""
    with Path(log_path).open("a") as log:
        return subprocess.Popen(
            command, stdout=log, stderr=log, env=environment, start_new_session=True
        )


def get_namespace(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/ns/net").readlink()
    return None


def get_data_directory(name):
    return Path(f"federation/coordinators/{name}/data")


def list_descendants(pid):
    pids = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            pids += map(int, path.read_text().split())
    return pids + [descendant for child in pids for descendant in list_descendants(child)]


def signal_processes(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def invert_byte(path, generator):
    """Skip a path that is a directory, is empty or has been deleted."""
    with contextlib.suppress(OSError), path.open("r+b", buffering=0) as file:
        offset = int(generator.random() * os.fstat(file.fileno()).st_size)
        data = os.pread(file.fileno(), 1, offset)
        os.pwrite(file.fileno(), bytes(value ^ 0xFF for value in data), offset)


class Cluster:
    """Replicas in one network namespace each. Each fault method is a context manager."""

    def __init__(self, seed, delay_milliseconds):
        self.generator = random.Random(f"cluster {seed}")
        self.supervisors = {}  # Only those that no fault has killed.
        self.bucket_servers, self.site_recorders = {}, {}
        self.holder_pids = {"clients": os.getpid()}
        run_command("ip link set lo up")
        run_command("ip link add eth0 type bridge")
        for name in REPLICAS:
            self.create_namespace(name, delay_milliseconds)
        self.create_namespace("slow-site", 0)
        for name, address in ADDRESSES.items():
            self.run_on(name, f"ip address add {address}/24 dev eth0")
            self.run_on(name, "ip link set eth0 up")
            self.set_rate(name, {"clients": 100, "slow-site": SLOW_SITE_MEGABITS}.get(name, 1000))

    def create_namespace(self, name, delay_milliseconds):
        pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        wait_until(lambda: get_namespace(pid) != get_namespace("self"), f"a namespace for {name}")
        self.holder_pids[name] = pid
        run_command(f"ip link add {name} type veth peer name eth0 netns {pid}")
        port = name
        if delay_milliseconds:
            port = f"{name}-port"
            run_command(f"ip link add {port} type veth peer name {name}-line")
            for interface in (name, f"{name}-line"):
                run_command(f"ip link set {interface} arp off up")
            arguments = [name, f"{name}-line", str(delay_milliseconds)]
            command = [sys.executable, SCRIPT_DIRECTORY / "delay_line.py", *arguments]
            start_process(command, "delay-line.log")
        run_command(f"ip link set {port} master eth0 up")
        self.run_on(name, "ip link set lo up")

    def get_command_prefix(self, name):
        return f"nsenter -t {self.holder_pids[name]} -n"

    def run_on(self, name, command):
        run_command(f"{self.get_command_prefix(name)} {command}")

    def set_rate(self, name, megabits):
        burst = "16kb" if name == "slow-site" else "256kb"
        limits = f"rate {megabits}mbit burst {burst} latency 50ms"
        self.run_on(name, f"tc qdisc replace dev eth0 root tbf {limits}")

    def start_bucket_servers(self):
        """Start two MinIO servers beside the clients, and write each replica's archive.json."""
        destinations = []
        for name, port in BUCKET_PORTS.items():
            directory = Path(f"buckets/{name}").absolute()
            (directory / "data/versions").mkdir(parents=True)
            address, password = f"{ADDRESSES['clients']}:{port}", secrets.token_hex(16)
            environment = {
                "HOME": str(directory),
                "MINIO_ROOT_USER": name,
                "MINIO_ROOT_PASSWORD": password,
                "MINIO_CI_CD": "on",
                "GOMAXPROCS": "2",
                **{f"MINIO_{key}": "off" for key in ("UPDATE", "CALLHOME_ENABLE", "BROWSER")},
            }
            command = [shutil.which("minio"), "server", "--address", address, directory / "data"]
            self.bucket_servers[name] = start_process(command, f"{name}.log", environment)
            destinations.append(
                {
                    "name": name,
                    "endpoint": f"http://{address}",
                    "allow_http": True,
                    "bucket": "versions",
                    "access_key_id": name,
                    "secret_access_key": password,
                }
            )
        for name in REPLICAS:
            path = get_data_directory(name).with_name("archive.json")
            path.touch(0o600)
            path.write_text(json.dumps({"destinations": destinations}))

    def start_replicas(self, names):
        for name in names:
            command = f"{self.get_command_prefix(name)} secagg coordinator run"
            self.supervisors[name] = start_process(
                [*command.split(), get_data_directory(name).parent], f"{name}.log"
            )

    def raise_if_replica_exited(self):
        for name, process in self.supervisors.items():
            if process.poll() is not None:
                raise RuntimeError(f"{name} exited with code {process.returncode}; see {name}.log")

    def list_pids(self, names):
        holder_pids = [self.holder_pids[name] for name in names]
        namespaces = set(map(get_namespace, holder_pids))
        pids = [int(path.name) for path in Path("/proc").glob("[0-9]*")]
        return [pid for pid in pids if pid not in holder_pids and get_namespace(pid) in namespaces]

    def signal_replicas(self, names, signal_number):
        signal_processes(self.list_pids(names), signal_number)

    def select_child_pids(self, names):
        """Return the core, the worker or etcd of each replica, at random."""
        groups = [
            sorted({*self.list_pids([name])} - {self.supervisors[name].pid}) for name in names
        ]
        return [self.generator.choice(pids) for pids in groups if pids]

    def save_snapshots(self, names):
        """The replicas must be stopped, so that each snapshot is of one instant."""
        for name in names:
            if not (path := Path(f"snapshots/{name}")).exists() or self.generator.random() < 0.3:
                shutil.rmtree(path, ignore_errors=True)
                path.parent.mkdir(exist_ok=True)
                run_command(f"cp -a {get_data_directory(name)} {path}")

    @contextlib.contextmanager
    def kill_replicas(self, names):
        self.raise_if_replica_exited()
        self.signal_replicas(names, signal.SIGSTOP)  # A running supervisor would restart children.
        self.signal_replicas(names, signal.SIGKILL)
        for name in names:
            self.supervisors.pop(name).wait()
        wait_until(lambda: not self.list_pids(names), f"the exit of {names}")
        self.save_snapshots([name for name in names if not Path(f"snapshots/{name}").exists()])
        yield
        self.start_replicas(names)

    @contextlib.contextmanager
    def kill_supervisors(self, names):
        """The children get no signal, so they may still run when the next supervisor starts."""
        self.raise_if_replica_exited()
        for name in names:
            (process := self.supervisors.pop(name)).kill()
            process.wait()
        yield
        self.start_replicas(names)

    @contextlib.contextmanager
    def terminate_replicas(self, names):
        self.raise_if_replica_exited()
        processes = [self.supervisors.pop(name) for name in names]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait(TIMEOUT_SECONDS)
        self.save_snapshots(names)
        yield
        self.start_replicas(names)

    @contextlib.contextmanager
    def erase_disks(self, names):
        with self.kill_replicas(names):
            yield
            for name in names:
                shutil.rmtree(get_data_directory(name))

    @contextlib.contextmanager
    def roll_back_disks(self, names):
        """Each snapshot is from an earlier stop of that replica."""
        with self.kill_replicas(names):
            yield
            for name in names:
                shutil.rmtree(get_data_directory(name))
                run_command(f"cp -a snapshots/{name} {get_data_directory(name)}")

    @contextlib.contextmanager
    def corrupt_files(self, names):
        """Invert one byte in half of the files of the running replicas, and restart them."""
        for name in names:
            for path in sorted(get_data_directory(name).rglob("*")):
                if self.generator.random() < 0.5:
                    invert_byte(path, self.generator)
        yield
        with self.kill_replicas(names):
            pass

    @contextlib.contextmanager
    def delete_directories(self, names):
        """Delete `data` or one of its subdirectories while the replicas run."""
        for name in names:
            subdirectory = self.generator.choice([".", "ledger", "blobs", "staging", "consensus"])
            shutil.rmtree(get_data_directory(name) / subdirectory, ignore_errors=True)
        yield

    @contextlib.contextmanager
    def kill_children(self, names):
        signal_processes(self.select_child_pids(names), signal.SIGKILL)
        yield

    @contextlib.contextmanager
    def pause_children(self, names):
        signal_processes(pids := self.select_child_pids(names), signal.SIGSTOP)
        yield
        signal_processes(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def pause_replicas(self, names):
        self.signal_replicas(names, signal.SIGSTOP)
        yield
        self.signal_replicas(names, signal.SIGCONT)

    @contextlib.contextmanager
    def pause_processes(self, pids):
        signal_processes(pids, signal.SIGSTOP)
        yield
        signal_processes(pids, signal.SIGCONT)

    def pause_buckets(self, names):
        return self.pause_processes([self.bucket_servers[name].pid for name in names])

    def pause_sites(self, names):
        pids = [pid for name in names for pid in list_descendants(self.site_recorders[name].pid)]
        return self.pause_processes(pids)

    @contextlib.contextmanager
    def kill_all_and_erase_first(self, names):
        """Only the other disks can then hold what the first replica has confirmed."""
        with self.kill_replicas(names):
            yield
            shutil.rmtree(get_data_directory(names[0]))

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
