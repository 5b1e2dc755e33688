"""Real supervisors and etcd members on loopback, with a trivial child process each."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import psutil

from secagg.administration.authority import Authority
from secagg.administration.nodes import write_node_directory
from secagg.administration.ports import allocate_loopback_address
from secagg.cluster.data_replacement import commit_replacement, stage_replacement
from secagg.cluster.etcd_process import create_local_gateway_context, get_local_gateway_url
from secagg.cluster.guarded_disk import GuardedDisk, lock_node_directory, prepare_first_boot
from secagg.cluster.local_store import open_local_store
from secagg.cluster.membership import list_members
from secagg.cluster.offline_store import copy_store, open_staged_store
from secagg.cluster.status import read_supervisor_status
from secagg.configuration import NodeConfig, NodeDirectory, encode_config
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway
from secagg.storage.store import ConflictError

TIMEOUT_SECONDS = 90
OBSERVATION_SECONDS = 2
SHORT_ABSENCE_PREAMBLE = "import secagg.cluster.eviction as module; module.MAX_ABSENCE_SECONDS = 3"

SUPERVISOR_PROGRAM = """
import asyncio, logging, pathlib, sys, uvloop
from secagg.cluster import heartbeats
from secagg.cluster.supervisor import run_supervisor
from secagg.configuration import NodeDirectory
heartbeats.MIN_START_SECONDS = 900  # The child sends no heartbeat.
logging.basicConfig(level="INFO", format="%(asctime)s %(message)s")
uvloop.run(run_supervisor(NodeDirectory(pathlib.Path(sys.argv[1])), {"child": ["sleep", "900"]}))
"""


def wait_until(condition, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.02)
    return result


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


class Replica:
    def __init__(self, path):
        self.path = path
        self.process = None
        self.log_path = path.with_suffix(".log")
        self._log_offset = 0
        self._copy_path = path.with_suffix(".copy")

    @property
    def directory(self):
        return NodeDirectory(self.path)

    def start(self, *, preamble="", command_prefix=(), environment=None):
        with self.log_path.open("ab") as log_file:
            self._log_offset = log_file.tell()
            self.process = subprocess.Popen(
                [*command_prefix, sys.executable, "-c", preamble + SUPERVISOR_PROGRAM, self.path],
                stderr=log_file,
                start_new_session=True,
                env={**os.environ, **(environment or {})},
            )

    def wait_for_supervisor(self):
        """Return once the last start has passed `etcd --version`, which precedes any admission."""
        wait_until(
            lambda: b"supervisor is starting" in self.log_path.read_bytes()[self._log_offset :],
            f"the supervisor of {self.path.name} starts",
        )

    def send_signal(self, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal_number)

    def kill(self):
        if self.process is not None:
            descendants = self.list_descendants()
            self.send_signal(signal.SIGKILL)
            self.process.wait()
            self.process = None
            wait_until(lambda: all(map(has_exited, descendants)), "the descendants exit")

    def list_descendants(self):
        with contextlib.suppress(psutil.NoSuchProcess):
            return psutil.Process(self.process.pid).children(recursive=True)
        return []

    def find_process(self, name):
        for process in self.list_descendants():
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.name() == name and not has_exited(process):
                    return process
        return None

    def is_serving(self):
        assert self.process.poll() is None, self.log_path.read_text()
        return self.find_process("sleep") is not None

    def read_reason(self):
        status = read_supervisor_status(self.directory)
        return status.reason if status else ""

    def wait_for_reason(self, text):
        def has_reason():
            status = read_supervisor_status(self.directory)
            return status and status.state == "waiting" and text in status.reason

        wait_until(has_reason, f"{self.path.name} waits with reason {text!r}")

    def read_guard_state(self):
        return GuardedDisk(self.directory).read_state()

    def override_cluster(self):
        """What `secagg coordinator recover` does to the store."""

        async def open_store(staged):
            async with open_staged_store(self.directory, staged):
                pass

        with lock_node_directory(self.directory), stage_replacement(self.directory) as staged:
            copy_store(self.directory, staged)
            asyncio.run(open_store(staged))
            commit_replacement(self.directory, ["consensus"])

    def wipe_disk(self):
        shutil.rmtree(self.directory.data_directory)

    def copy_disk(self, *, should_resume=True):
        if self.process is not None:
            self.send_signal(signal.SIGSTOP)
            processes = [psutil.Process(self.process.pid), *self.list_descendants()]
            wait_until(lambda: all(p.status() == "stopped" for p in processes), "all are paused")
        subprocess.run(["cp", "-a", self.directory.data_directory, self._copy_path], check=True)
        if self.process is not None and should_resume:
            self.send_signal(signal.SIGCONT)

    def restore_disk(self, *, as_block_snapshot=False):
        """A block-level snapshot also restores inodes and ctimes, so it leaves no local trace."""
        self.wipe_disk()
        self._copy_path.rename(self.directory.data_directory)
        disk = GuardedDisk(self.directory)
        if as_block_snapshot and not disk.read_state().is_new:
            disk.write_state(disk.claim_files(disk.read_state()))

    def create_gateway(self):
        directory = self.directory
        url = get_local_gateway_url(directory.config)
        return EtcdGateway(url, create_local_gateway_context(directory))

    def call_gateway(self, operation):
        return _call_client(self.create_gateway, operation)

    def call_store(self, operation):
        return _call_client(lambda: open_local_store(self.directory), operation)

    def get_member_id(self):
        return self.call_gateway(lambda gateway: gateway.get_status()).member_id

    def list_members(self):
        return self.call_gateway(list_members)

    def write_value(self, key, value):
        with contextlib.suppress(ConflictError):
            self.call_store(lambda store: store.commit({key: 0}, {key: value}))
        assert self.read_value(key) == value

    def read_value(self, key):
        record = self.call_store(lambda store: store.get(key))
        return record and record.value

    def update_config(self, **changes):
        config = msgspec.structs.replace(self.directory.config, **changes)
        self.directory.config_path.write_bytes(encode_config(config))


@contextlib.asynccontextmanager
async def close_on_exit(client):
    try:
        yield client
    finally:
        await client.close()


def _call_client(create_client, operation):
    async def call_with_retries():
        deadline = time.monotonic() + TIMEOUT_SECONDS
        async with close_on_exit(create_client()) as client:
            while True:
                try:
                    return await operation(client)
                except UnavailableError:
                    if time.monotonic() > deadline:
                        raise
                    await asyncio.sleep(0.05)

    return asyncio.run(call_with_retries())


def wait_until_serving(*replicas):
    for replica in replicas:
        wait_until(replica.is_serving, f"{replica.path.name} serves")


def start_replicas(*replicas, preamble=""):
    for replica in replicas:
        replica.start(preamble=preamble)
    wait_until_serving(*replicas)


def kill_replicas(*replicas):
    """Kill at the same instant, as a power loss does."""
    for replica in replicas:
        replica.send_signal(signal.SIGKILL)
    for replica in replicas:
        replica.kill()


def wait_until_removed(absent, *witnesses):
    wait_until(
        lambda: all(absent.path.name not in w.read_guard_state().member_names for w in witnesses),
        f"{absent.path.name} is recorded as removed",
    )


def assert_no_member_starts(*replicas):
    for replica in replicas:
        replica.wait_for_supervisor()
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        assert not any(replica.list_descendants() for replica in replicas)
        time.sleep(0.02)


def assert_all_are_voters(replicas, expected_values):
    members = replicas[0].list_members()
    assert sorted(m.name for m in members if not m.is_learner) == [r.path.name for r in replicas]
    for replica in replicas:
        assert {key: replica.read_value(key) for key in expected_values} == expected_values


def sort_leader_first(replicas):
    def find_leader():
        statuses = [replica.call_gateway(lambda g: g.get_status()) for replica in replicas]
        leaders = (r for r, s in zip(replicas, statuses, strict=True) if s.leader == s.member_id)
        return next(leaders, None)

    leader = wait_until(find_leader, "a leader exists")
    return [leader, *(replica for replica in replicas if replica is not leader)]


@contextlib.contextmanager
def create_replicas(path, replica_count=3):
    """Yield initialized, stopped replicas. On exit, kill them and print their logs."""
    authority = Authority.create(path / "authority")
    federation_id = os.urandom(8).hex()
    addresses = tuple(allocate_loopback_address(f"replica-{i}") for i in range(replica_count))
    replicas = [Replica(path / address.name) for address in addresses]
    for replica, address in zip(replicas, addresses, strict=True):
        config = NodeConfig(
            federation_id=federation_id,
            authority_key=bytes(32),
            address=address,
            replicas=addresses,
            listen_host=address.host,
            listen_ports=address.ports,
        )
        write_node_directory(replica.directory, authority, config, b"", has_key=True)
        prepare_first_boot(replica.directory)
    try:
        yield replicas
    finally:
        for record_path in Path("/dev/shm").glob(f"secagg-{federation_id}-*"):
            record_path.unlink(missing_ok=True)  # Of overrides that nobody joined.
        for replica in replicas:
            replica.kill()
            if replica.log_path.exists():
                print(f"--- {replica.path.name}\n{replica.log_path.read_text()}")
            shutil.rmtree(GuardedDisk(replica.directory).etcd_directory, ignore_errors=True)
