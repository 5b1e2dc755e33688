"""Real supervisors and etcd members on loopback, each with `ledger_child.py` as its core."""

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
import pytest

from secagg.administration.authority.nodes import write_node_directory
from secagg.administration.authority.ports import allocate_loopback_address
from secagg.administration.authority.record import Authority
from secagg.cluster.data_replacement import lock_node_directory
from secagg.cluster.etcd_process import create_local_gateway_context, get_local_gateway_url
from secagg.cluster.local_store import open_local_store
from secagg.cluster.membership import list_members
from secagg.cluster.peers import DISK_TIMEOUT_SECONDS, PeerClient
from secagg.cluster.rebuild_rules import plan_recovery
from secagg.cluster.recovery_entry import commit_recovery_entry
from secagg.cluster.recovery_token import RecoveryToken
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.cluster.status import NO_VOTE_REASON, read_supervisor_status
from secagg.configuration import NodeConfig, NodeDirectory, encode_config
from secagg.coordinator.peers import Peers
from secagg.errors import UnavailableError
from secagg.identity.tls import create_peer_client_context
from secagg.protocol.wire import decode, encode
from secagg.storage.etcd_gateway import EtcdGateway
from secagg.storage.ledger.chain import select_head, trace_chain
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import Entry
from secagg.transport.client import HttpClient

TIMEOUT_SECONDS = 90
OBSERVATION_SECONDS = 2
CHILD_PATH = str(Path(__file__).with_name("ledger_child.py"))

SUPERVISOR_PROGRAM = f"""
import ctypes, signal
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG, in case pytest is killed
import asyncio, logging, pathlib, sys, uvloop
from secagg.cluster import heartbeats
from secagg.cluster.supervisor import run_supervisor
from secagg.configuration import NodeDirectory
heartbeats.MIN_START_SECONDS = 900  # The child sends no heartbeat.
logging.basicConfig(level="INFO", format="%(asctime)s %(message)s")
commands = dict(child=[sys.executable, "-P", {CHILD_PATH!r}, sys.argv[1]])
uvloop.run(run_supervisor(NodeDirectory(pathlib.Path(sys.argv[1])), commands))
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
        assert self.process is None or self.process.poll() is not None, "it would outlive the test"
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
        """`name` is "etcd" or "child"."""
        for process in self.list_descendants():
            with contextlib.suppress(psutil.NoSuchProcess):
                is_match = (
                    CHILD_PATH in process.cmdline() if name == "child" else process.name() == name
                )
                if is_match and not has_exited(process):
                    return process
        return None

    def _read_status(self):
        """Return None until the last start has written one."""
        status = read_supervisor_status(self.directory)
        if self.process is None:  # Another harness has started the replica.
            return status
        with contextlib.suppress(ProcessLookupError):
            return status if status and os.getpgid(status.pid) == self.process.pid else None
        return None

    def is_serving(self):
        """It need not vote yet, so that a fault can follow a join at once."""
        assert self.process.poll() is None, self.log_path.read_text()
        status = self._read_status()
        has_quorum = status and (status.state == "serving" or status.reason == NO_VOTE_REASON)
        return has_quorum and self.find_process("child") is not None

    def read_reason(self):
        status = read_supervisor_status(self.directory)
        return status.reason if status else ""

    def wait_for_reason(self, text):
        def has_reason():
            status = self._read_status()
            return status and status.state == "waiting" and text in status.reason

        wait_until(has_reason, f"{self.path.name} waits with reason {text!r}")

    @property
    def ledger(self):
        return open_node_ledger(self.directory)

    def read_head(self):
        return select_head(self.ledger.read_headers().values())

    async def _fetch_summaries(self, names):
        peers = PeerClient(self.directory.config, create_peer_client_context(self.directory))
        try:
            summaries = await peers.fetch_summaries(names, DISK_TIMEOUT_SECONDS)
        finally:
            await peers.close()
        return [summaries[name] for name in names]

    def override_cluster(self, *running_peers):
        """Write a recovery of this disk's history, which only `running_peers` have answered."""
        names = [peer.directory.config.name for peer in running_peers]
        with lock_node_directory(self.directory):
            summaries = asyncio.run(self._fetch_summaries(names)) if names else ()
            own_summary = ReplicaDisk(self.directory).create_summary()
            plan, own_head = (
                plan_recovery(own_summary, summaries),
                plan_recovery(own_summary, ()).head,
            )
            records = {"recovery": b"1"}
            content = Entry(
                generation=0, offset=0, previous=own_head.chain_tip, state=b"1", records=records
            )
            commit_recovery_entry(self.directory, plan, content)

    def wipe_disk(self):
        shutil.rmtree(self.directory.data_directory)

    def copy_disk(self, *, should_resume=True):
        if self.process is not None:
            self.send_signal(signal.SIGSTOP)
            processes = [psutil.Process(self.process.pid), *self.list_descendants()]
            wait_until(lambda: all(p.status() == "stopped" for p in processes), "all are paused")
        shutil.rmtree(self._copy_path, ignore_errors=True)
        subprocess.run(["cp", "-a", self.directory.data_directory, self._copy_path], check=True)
        if self.process is not None and should_resume:
            self.send_signal(signal.SIGCONT)

    def restore_disk(self, *, is_file_copy=False):
        """A block-level snapshot keeps `anchor`, and has no file that is born after its mtime."""
        directory = self.directory.data_directory
        directory.mkdir(exist_ok=True)
        keeps_anchor = not is_file_copy and (directory / "anchor").exists()

        def list_paths(path):
            return [item for item in path.iterdir() if item.name != "anchor" or not keeps_anchor]

        subprocess.run(["rm", "-rf", *list_paths(directory)], check=True)
        command = ["cp", "-a"] if is_file_copy else ["cp", "-a", "--no-preserve=timestamps"]
        subprocess.run([*command, *list_paths(self._copy_path), directory], check=True)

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

    async def request_child(self, client, method, records=None, **params):
        config = self.directory.config
        endpoint = Peers(config, client).get_core_endpoint(config.address)
        body = None if records is None else encode(records)
        return await client.request(endpoint, method, "/records", body=body, params=params)

    def create_client(self):
        return HttpClient(create_peer_client_context(self.directory))

    def write_values(self, records, **params):
        """Return once they are released. With `version=1`, they count as a published version."""
        _call_client(self.create_client, lambda c: self.request_child(c, "POST", records, **params))

    def write_value(self, key, value):
        self.write_values({key: value})

    def read_local_values(self):
        body = _call_client(self.create_client, lambda client: self.request_child(client, "GET"))
        return decode(body, dict[str, bytes])

    def read_values(self):
        """The empty commit makes the read linearizable."""
        self.write_values({})
        return self.read_local_values()

    def read_value(self, key):
        return self.read_values().get(key)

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
    """Publish a version without `absent`. It may also remove a witness whose core starts late."""
    names = {witness.path.name for witness in witnesses}

    def has_recorded(witness):
        head = witness.read_head()
        return absent.path.name not in head.members and names <= set(head.voters)

    witnesses[0].write_values({}, version=1)
    wait_until(
        lambda: all(map(has_recorded, witnesses)), f"{absent.path.name} is recorded as removed"
    )


def assert_no_member_starts(*replicas):
    for replica in replicas:
        replica.wait_for_supervisor()
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        assert not any(replica.find_process("etcd") for replica in replicas)
        time.sleep(0.02)


def assert_all_are_voters(replicas, expected_values):
    """Each votes in etcd and in the ledger, and has the values on its own disk."""
    names = sorted(replica.path.name for replica in replicas)
    for replica in replicas:
        values = replica.read_values()
        assert {key: values.get(key) for key in expected_values} == expected_values
    wait_until(lambda: sorted(m.name for m in replicas[0].list_members()) == names, "all vote")

    def is_complete(replica):
        headers = replica.ledger.read_headers()
        head = select_head(headers.values())
        return head and list(head.voters) == names and not trace_chain(head, headers).gaps

    wait_until(lambda: all(map(is_complete, replicas)), "all are voters with a whole chain")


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
        names = tuple(item.name for item in addresses)
        genesis = Entry(generation=0, offset=1, members=names, state=b"0", records={"first": b"0"})
        replica.ledger.write_entries([genesis])
        replica.ledger.write_released(genesis.id)
    try:
        yield list(replicas)  # A test may remove items.
    finally:
        for replica in replicas:
            replica.kill()
            if replica.log_path.exists():
                print(f"--- {replica.path.name}\n{replica.log_path.read_text()}")
            RecoveryToken(replica.directory.config).delete_file()
            shutil.rmtree(replica.directory.data_directory / "consensus", ignore_errors=True)


def xfail_unless_voters(*survivors):
    """Call this after a fault that followed a join at once. It returns once the survivors commit.

    The fault races with the joiner's first vote. If it has won, the survivors wait for the member
    that is down, and otherwise every later assertion applies.
    """
    names = {replica.path.name for replica in survivors}

    async def send_commit():
        async with close_on_exit(survivors[0].create_client()) as client:
            await survivors[0].request_child(client, "POST", {})

    def has_committed():
        headers = (item for replica in survivors for item in replica.ledger.read_headers().values())
        newest = max((item for item in headers if item.has_state), key=lambda item: item.position)
        if not names <= set(newest.voters or newest.members):
            pytest.xfail("HANG-110: the fault has preceded the joiner's first vote")
        with contextlib.suppress(UnavailableError):
            asyncio.run(send_commit())
            return True

    wait_until(has_committed, "the survivors commit")
