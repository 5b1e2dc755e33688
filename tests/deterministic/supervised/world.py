"""A federation whose replicas run the production supervisor, from their first boot on."""

import asyncio
import contextlib
import functools
import io
import os
import types
from operator import methodcaller
from pathlib import Path

import pytest

from secagg.cluster import etcd_binary, heartbeats, peers, recovery_token, supervisor
from secagg.cluster.member import ReplicaMember
from secagg.cluster.peer_messages import ReportRequest, SummaryRequest
from secagg.cluster.status import read_supervisor_status
from secagg.concurrency import wait_until_cancelled
from secagg.coordinator import process as node_process
from secagg.coordinator.services import ProcessServices
from secagg.errors import SecaggError
from secagg.identity import revocations
from secagg.storage.ledger import acknowledged_entry
from secagg.storage.ledger.core_interface import STORE_DAMAGE_EXIT_CODE
from secagg.storage.ledger.directory import LedgerDirectory, open_node_ledger
from secagg.storage.ledger.entry import decode_entry
from secagg.storage.store import StoreDamageError
from tests.deterministic.checker import require
from tests.deterministic.environment import (
    ProcessGlobal,
    fix_signature_size,
    get_process_loop,
    intercept_call,
)
from tests.deterministic.scheduler import ProcessLoop
from tests.deterministic.supervised import commands, etcd
from tests.deterministic.supervised.history import HistoryChecker, RecoverableChecker
from tests.deterministic.supervised.hosts import SUPERVISOR, Host, KilledError
from tests.deterministic.world import NODE_BYTES_PER_SECOND, World, open_world

_CHECKSUM_BYTES = 4
_COMMAND_TIMEOUT_SECONDS = 300.0


class SupervisedWorld(World):
    """Use `open_supervised_world`."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.reader.disk = self.operator.disk  # Both use the operator's directory.

    def _create_cluster(self):
        self.on_step = lambda host, step: None
        """Called before each step of a supervisor or a command. It may kill that process."""
        self.exit_messages = []
        """The errors with which supervisors and commands have ended."""
        self.shared_memory_path = self.federation.path / "shm"
        self.shared_memory_path.mkdir()
        self.etcd = etcd.EtcdService(self.network, self._handle_commit)
        self.nodes = [self._add_node(item) for item in self.federation.node_directories]
        self.operator = self._add_host(self.federation.operator_directory, "10.2.0.1")
        self.checker = RecoverableChecker(self.nodes, self.workload, self.layout.min_survivors)
        ledger = open_node_ledger(self.nodes[0].directory)
        self.ledger = HistoryChecker(
            self.nodes, self.checker, ledger.read_entry(*ledger.list_ids())
        )

    def _add_host(self, directory, address):
        name = directory.config.name
        host = Host(self.network, name, address, directory, NODE_BYTES_PER_SECOND, 0.0005)
        host.on_error = self.handle_error
        host.disk.lock_directory = self.federation.path
        self.scheduler.call_later(0.0, host.boot)
        return host

    def _add_node(self, directory):
        def clear_shared_memory():
            for path in self.shared_memory_path.glob(f"*-{node.name}"):
                path.unlink()

        node = self._add_host(directory, directory.config.address.host)
        node.programs[SUPERVISOR] = functools.partial(self._run_supervisor, node)
        node.on_power_loss = clear_shared_memory
        return node

    async def _run_supervisor(self, node):
        names = ["core", *(f"worker-{index}" for index in range(self.layout.worker_count))]
        try:
            await supervisor.run_supervisor(node.directory, {name: [name] for name in names})
        except SecaggError as error:
            self._record_exit(str(error))
            node.is_service_enabled = False  # A restart would end the same way.
        node.kill_process(SUPERVISOR, 0)

    def _record_exit(self, message):
        self.log(f"{get_process_loop().name} exits: {message}")
        self.exit_messages.append(message)

    def spawn_child(self, loop, command, environment):
        node, name = loop.machine, Path(command[0]).name
        self.report_step(loop, f"start {name}")
        if name == "etcd":
            program = functools.partial(self.etcd.run_process, node, command[1:])
        else:
            program = functools.partial(self._run_child, node, name.partition("-")[0])
        process = node.spawn_process(name, program, environment)
        process.attach_parent(loop)
        return process

    async def _run_child(self, node, role):
        async def report_step(run, step):
            if step == "replicate":
                self.on_progress(node)

        await asyncio.sleep(self.generator.uniform(0.1, 0.6))  # The start of Python
        try:
            await node_process._run_role(
                role, node.directory, self.layout.worker_count, report_step
            )
        except StoreDamageError as error:
            self.run_check(require, False, f"etcd: {node} reports damage that is absent: {error}")
            return STORE_DAMAGE_EXIT_CODE

    def create_services(self, *arguments, **options):
        services = ProcessServices(*arguments, **options)
        loop = get_process_loop()
        loop.watcher_task = loop.create_task(self._watch_state(services.links))
        return services

    def _handle_commit(self, cluster, value):
        entry = decode_entry(value[_CHECKSUM_BYTES:])
        is_own = entry.generation_digest.hex() == cluster.token
        self.run_check(require, is_own, "ledger: etcd orders an entry of another generation")
        self.run_check(self.ledger.record_commit, entry)
        self.log(f"commit {entry.generation}-{entry.offset}; voters={','.join(entry.voters)}")
        self.on_progress(cluster.leader.host)

    def report_step(self, loop, step):
        if loop.is_alive and loop.process_name in (SUPERVISOR, "command"):
            self.on_step(loop.machine, step)
            if not loop.is_alive:
                if commands.is_command_thread():  # It stays suspended, so no cleanup runs.
                    asyncio.run(wait_until_cancelled())
                raise KilledError

    def run_command(self, host, *arguments):
        """Run `secagg` on `host` to its end, and return whether it succeeded."""
        self.run_for(_COMMAND_TIMEOUT_SECONDS, lambda: host.is_up)
        self.log(f"COMMAND {host}: secagg {' '.join(map(str, arguments))}")
        program = functools.partial(commands.run_command, arguments, self._record_exit)
        process = host.spawn_process("command", program)
        has_ended = self.run_for(_COMMAND_TIMEOUT_SECONDS, lambda: process.returncode is not None)
        require(has_ended, f"liveness: `secagg {arguments[0]}` did not end")
        return process.returncode == 0

    def describe_replicas(self):
        statuses = [read_supervisor_status(node.directory) for node in self.nodes]
        return "; ".join(
            f"{node} is {status.description if status and SUPERVISOR in node.loops else 'down'}"
            for node, status in zip(self.nodes, statuses, strict=True)
        )

    def wait_until(self, condition, timeout_seconds, description):
        """`condition` is polled, so it may read files."""
        end_time = self.now + timeout_seconds
        while not condition():
            if self.now >= end_time:
                message = f"not within {timeout_seconds:.0f} s: {description}"
                require(False, f"liveness: {message}. {self.describe_replicas()}")
            self.run_for(0.1)

    def wait_for_version(self, version, timeout_seconds):
        self.run_for(timeout_seconds, lambda: self.checker.head_version >= version)
        self.wait_until(lambda: self.checker.head_version >= version, 0, f"version {version}")


def _replace_processes(patch, world):
    async def create_process(*command, env, **options):
        return world.spawn_child(get_process_loop(), command, env)

    def add_signal_handler(loop, number, handler):
        loop.process.signal_handlers[number] = handler

    def write_line(message):
        get_process_loop().process.write_output(heartbeats.msgspec.json.encode(message) + b"\n")

    patch.setattr(asyncio, "create_subprocess_exec", create_process)
    intercept_call(patch, os, "waitid", lambda *_: None)
    patch.setattr(ProcessLoop, "add_signal_handler", add_signal_handler)
    patch.setattr(ProcessLoop, "remove_signal_handler", lambda loop, number: True)
    properties = {
        "environment": lambda loop: loop.process.environment,
        "process_name": lambda loop: loop.name.partition(" ")[2],
        "revocation_sets": lambda loop: vars(loop).setdefault("_revocation_sets", {}),
    }
    for name, get_value in properties.items():
        patch.setattr(ProcessLoop, name, property(get_value), raising=False)
    # The original `pwrite` writes to a memory file, so no disk may delay it.
    functions = {"pread": os.pread, "pwrite": os.pwrite.__wrapped__, "ftruncate": os.ftruncate}
    process_os = types.SimpleNamespace(environ=ProcessGlobal("environment"), **functions)
    for module in (node_process, acknowledged_entry):
        patch.setattr(module, "os", process_os)
    patch.setattr(node_process, "collect_garbage_forever", wait_until_cancelled)
    patch.setattr(node_process, "ProcessServices", world.create_services)
    patch.setattr(heartbeats, "_write_line", write_line)
    patch.setattr(supervisor, "_reserve_site_port", contextlib.nullcontext)
    patch.setattr(etcd_binary, "find_etcd", lambda: Path("etcd"))
    patch.setattr(etcd_binary, "_read_version", lambda path: etcd.VERSION)
    patch.setattr(recovery_token, "_DIRECTORY", world.shared_memory_path)


class _RevocationSets(ProcessGlobal):
    def __setitem__(self, key, value):
        get_process_loop().revocation_sets[key] = value


def _refuse_revoked_peer(context, transport):
    """What `identity.tls` does at the end of a handshake."""
    certificate = transport.get_extra_info("peer_certificate")
    refusal = context.revocations.admit_connection(transport, certificate, methodcaller("abort"))
    if refusal:
        transport.abort()
    return refusal


def _replace_tls(patch, network):
    create_connection = ProcessLoop.create_connection

    async def connect_and_verify(loop, *arguments, **options):
        transport, protocol = await create_connection(loop, *arguments, **options)
        if refusal := _refuse_revoked_peer(options["ssl"], transport):
            raise ConnectionResetError(refusal)
        return transport, protocol

    @contextlib.asynccontextmanager
    async def serve_with_verification(port, create_protocol, context):
        class VerifyingProtocol:
            def connection_made(self, transport):
                self.protocol = create_protocol()
                self.protocol.connection_made(transport)
                _refuse_revoked_peer(context, transport)

            def __getattr__(self, name):
                return getattr(self.protocol, name)

        task = asyncio.create_task(network.accept_forever(port, VerifyingProtocol))
        try:
            yield
        finally:
            task.cancel()

    patch.setattr(ProcessLoop, "create_connection", connect_and_verify)
    patch.setattr(peers, "create_listener", lambda host, port, reuse_port: port)
    patch.setattr(peers, "serve_bounded", serve_with_verification)
    patch.setattr(revocations, "_sets_by_path", _RevocationSets("revocation_sets"))
    fix_signature_size(patch)


def _observe_steps(patch, world):
    handle_request = ReplicaMember._handle_request

    def sync_file(loop, original, descriptor):
        world.report_step(loop, "fsync")
        original(descriptor)

    async def handle_request_in_steps(member, request):
        if isinstance(request, ReportRequest | SummaryRequest):
            return await handle_request(member, request)
        world.report_step(get_process_loop(), f"receive {type(request).__name__}")
        reply = await handle_request(member, request)
        world.report_step(get_process_loop(), f"answer {type(request).__name__}")
        return reply

    def write_entries(loop, original, ledger, entries, **options):
        is_own = loop.machine in world.nodes and ledger.path.name == "ledger"
        for entry in entries:
            record_write = functools.partial(world.ledger.record_write, loop.machine, entry)
            if is_own and loop.is_alive:
                world.run_check(functools.partial(record_write, is_durable=False))
            original(ledger, [entry], **options)
            if is_own and loop.is_alive:
                world.run_check(functools.partial(record_write, is_durable=True))

    intercept_call(patch, os, "fsync", sync_file)
    intercept_call(patch, LedgerDirectory, "write_entries", write_entries)
    patch.setattr(ReplicaMember, "_handle_request", handle_request_in_steps)


@contextlib.contextmanager
def open_supervised_world(seed, layout, *, log_level=None):
    """The patches outlast the world, whose processes unwind when it closes."""
    with contextlib.ExitStack() as stack:
        if log_level is None:
            stack.enter_context(contextlib.redirect_stdout(io.StringIO()))
            stack.enter_context(contextlib.redirect_stderr(io.StringIO()))
        patch = stack.enter_context(pytest.MonkeyPatch.context())
        world = stack.enter_context(
            open_world(seed, layout, log_level=log_level, world_type=SupervisedWorld)
        )
        _replace_processes(patch, world)
        _replace_tls(patch, world.network)
        commands.replace_command_environment(patch)
        # These wrap the replacements of `open_world`, so they must be undone before those.
        _observe_steps(stack.enter_context(pytest.MonkeyPatch.context()), world)
        yield world
