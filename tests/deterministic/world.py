"""A federation of production cores, workers and sites on simulated machines."""

import asyncio
import contextlib
import functools
import gc
import inspect
import logging
import random
import shutil
from collections import Counter
from pathlib import Path

from blake3 import blake3

from secagg.administration.queries.client import ClusterClient
from secagg.concurrency import run_until_first_returns
from secagg.coordinator.core.main import run_core
from secagg.coordinator.services import ProcessServices
from secagg.coordinator.worker.main import run_worker
from secagg.errors import UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.messages import Report, Status, Withdrawal, WithdrawalReason
from secagg.protocol.sharing import reports, shares
from secagg.protocol.wire import encode
from secagg.simulation.records.history import UploadReceived, UploadStarted
from secagg.site.agent import SiteAgent
from secagg.site.models.verification import VerificationCache
from secagg.site.observer import SiteObserver
from secagg.storage.ledger.core_interface import TAIL_KEY
from secagg.storage.ledger.entry import create_successor, decode_entry
from tests.deterministic.checker import Checker, ViolationError, require
from tests.deterministic.environment import get_process_loop, replace_operating_system
from tests.deterministic.federation import (
    create_memory_directory,
    start_first_generation,
    write_federation,
)
from tests.deterministic.ledger_checker import LedgerChecker
from tests.deterministic.machine import Machine
from tests.deterministic.network import Network
from tests.deterministic.scheduler import Scheduler
from tests.deterministic.store import MemberStore, StoreCluster
from tests.deterministic.workload import Workload

NODE_BYTES_PER_SECOND = 125e6
SITE_BYTES_PER_SECOND = 12.5e6
_READ_INTERVAL_SECONDS = 2.0


class SiteMonitor(SiteObserver):
    def __init__(self, world, machine, checker=None):
        self._world, self._checker, self._machine = world, checker or world.checker, machine
        self._connection = self._uploading_run = None

    def on_connected(self, node_name):
        self._connection = f"connection {next(self._world.scheduler.serial_numbers)}"
        self._world.nodes_by_site[self._machine] = self._world.get_node(node_name)

    def on_received(self, message):
        if isinstance(message, Status):
            self._world.run_check(self._checker.check_read, self._connection, message.head_digest)
            if message.is_duplicated:
                has_copy = self._machine.name in self._world.copied_site_ids
                self._world.run_check(require, has_copy, f"P7: {self._machine} has no copy")

    async def before_send(self, message):
        if not isinstance(message, Report):
            self._world.run_check(self._checker.shares.record_message, self._machine, message)
            self._world.run_check(self._checker.sums.check_message, self._machine, message)
        if isinstance(message, Withdrawal) and not self._world.is_refusal_allowed:
            self._world.run_check(
                require,
                message.reason is not WithdrawalReason.REFUSED_REQUEST,
                f"refusal: {self._machine} refused a request of an honest coordinator",
            )

    async def before_upload_chunk(self, run, offset, size):
        if run != self._uploading_run:
            self._uploading_run = run
            self._checker.record_event(UploadStarted(run, self._get_site_index()))

    def _get_site_index(self):
        return self._world.site_indexes[self._machine.name]

    def on_upload_received(self, run, upload_digest, node_name):
        self._checker.record_event(UploadReceived(run, self._get_site_index(), upload_digest))
        self._world.on_progress(self._world.get_node(node_name))

    def on_version_verified(self, manifest, manifest_digest):
        self._world.run_check(self._checker.check_read, self._machine, manifest_digest)


class _LogMonitor(logging.Handler):
    def __init__(self, world):
        super().__init__()
        self._world = world

    def emit(self, record):
        if (loop := get_process_loop()) is not None and loop.is_alive:
            self._world.log(f"{loop.name}: {record.getMessage()}")
            if record.name.startswith("aiohttp") and record.exc_info:
                self._world.handle_error(loop, record.exc_info[1])


class World:
    """Use `open_world`. The machines start when time first advances."""

    def __init__(self, seed, layout, directory, log_level):
        self.layout, self._is_verbose = layout, log_level is not None
        self.generator = generator = random.Random(seed)
        self.scheduler = Scheduler(generator)
        self.network = Network(self.scheduler)
        self.workload, self.event_counts, self.nodes_by_site = Workload(generator), Counter(), {}
        self.on_progress = lambda node: None
        """Called with the node that has just received an upload, decoded a version or committed."""
        self.tolerated_errors = ()
        """Types of exception with which a process may exit."""
        self.is_refusal_allowed = True
        self.copied_site_ids = set()
        self.degraded_names = set()
        """The nodes that any process has ever counted as lost."""
        self._verification_cache = VerificationCache()

        federation, site_ids = write_federation(layout, directory)
        self.federation = federation
        self._create_cluster()
        self.checkers = {DEFAULT_JOB: self.checker}
        self.sites = [
            self._add_client(federation.get_site_directory(site_id), self._run_site, index)
            for index, site_id in enumerate(site_ids)
        ]
        self.site_indexes = {site_id: index for index, site_id in enumerate(site_ids)}
        self.reader = self._add_client(federation.operator_directory, self._read_heads)

    def _create_cluster(self):
        """The replicas stay in one generation, and have no supervisors."""
        entries = start_first_generation(self.federation.node_directories)
        self._start_id = entries[-1].id
        self.nodes = [self._add_node(item) for item in self.federation.node_directories]
        self.store = StoreCluster(self.network, self.nodes, self._handle_commit)
        self.checker = Checker(self.nodes, self.workload, self.layout.min_survivors)
        self.ledger = LedgerChecker(self.nodes, entries)
        self.checker.check_commit(entries[0].state, entries[0].records)

    @property
    def now(self):
        return self.scheduler.now

    @property
    def leader(self):
        return self.checker.state and self.get_node(self.checker.state.leader)

    @property
    def phase(self):
        state = self.checker.state
        return state.attempt.run.phase.value if state and state.attempt else "idle"

    def get_node(self, name):
        return next((node for node in self.nodes if node.name == name), None)

    def log(self, message):
        if self._is_verbose:
            print(f"{self.now:9.4f} {message}")

    def _add_machine(self, directory, host, bytes_per_second, latency):
        name = directory.config.name
        machine = Machine(self.network, name, host, directory, bytes_per_second, latency)
        machine.on_error = self.handle_error
        self.scheduler.call_later(0.0, machine.boot)
        return machine

    def _add_node(self, directory):
        host = directory.config.address.host
        node = self._add_machine(directory, host, NODE_BYTES_PER_SECOND, 0.0005)
        # The supervisor starts the processes once the store's member has caught up.
        node.can_start_programs = lambda: self.store.has_quorum(node)
        for name in ("core", *(f"worker-{index}" for index in range(self.layout.worker_count))):
            node.programs[name] = functools.partial(self._run_node_process, node, name != "core")
        return node

    def _add_client(self, directory, run_program, *arguments):
        number = len(self.network.machines_by_host)
        host, latency = f"10.1.{number // 256}.{number % 256}", self.generator.uniform(0.001, 0.02)
        machine = self._add_machine(directory, host, SITE_BYTES_PER_SECOND, latency)
        machine.programs["main"] = functools.partial(run_program, machine, *arguments)
        return machine

    def add_site_copy(self, index):
        """Start a machine that runs a copy of the site's directory."""
        directory = self.sites[index].directory
        path = shutil.copytree(directory.path, directory.path.with_suffix(".copy"))
        self.copied_site_ids.add(directory.config.name)
        return self._add_client(type(directory)(path), self._run_site, index)

    async def _run_node_process(self, node, is_worker):
        async def report_step(run, step):
            if step == "replicate":
                self.on_progress(node)

        services = ProcessServices(
            node.directory,
            is_worker=is_worker,
            start_id=self._start_id,
            on_publication_step=report_step,
        )
        await run_until_first_returns(
            run_worker(services)
            if is_worker
            else run_core(services, MemberStore(self.store, node), self.layout.worker_count),
            self._watch_state(services.links),
        )

    async def _watch_state(self, links):
        reader = f"{get_process_loop().name} {next(self.scheduler.serial_numbers)}"
        while True:
            await links.changed.wait()
            if links.degradation:
                self.degraded_names.add(get_process_loop().machine.name)
            for job, state in links.states.items():
                self.run_check(self.ledger.check_state, reader, links.encoded_states[job])
                self.check_read(job, reader, state.head_digest)

    def check_read(self, job, reader, head_digest):
        self.run_check(self.checkers[job].check_read, reader, head_digest)

    def check_histories(self):
        for checker in self.checkers.values():
            checker.check_history()

    async def _run_site(self, machine, index):
        await SiteAgent(
            machine.directory,
            functools.partial(self.workload.produce_update, index),
            observer=SiteMonitor(self, machine),
            verification_cache=self._verification_cache,
        ).run()

    async def _read_heads(self, machine):
        async with ClusterClient(machine.directory.path) as client:
            while True:
                await asyncio.sleep(_READ_INTERVAL_SECONDS)
                with contextlib.suppress(UnavailableError):
                    self.run_check(
                        self.checker.check_read, machine, (await client.get_head()).digest
                    )

    def run_check(self, check, *arguments):
        """The process that is observed must not be able to catch a violation."""
        try:
            check(*arguments)
        except Exception as error:
            self.scheduler.report_failure(error)

    def handle_error(self, loop, error):
        self.log(f"{loop.name} raised {error!r}")
        if not isinstance(error, self.tolerated_errors):
            violation = ViolationError(f"unhandled error in {loop.name}: {error!r}")
            violation.__cause__ = error
            self.scheduler.report_failure(violation)

    def commit_entry(self, node, state=None, records=None):
        """Commit as a rival leader would, which first waits for the replication of the tail."""
        self.run_for(1.0, lambda: self.ledger.is_tail_replicated)
        self.commit_successor(node, state, records)

    def commit_successor(self, node, state=None, records=None):
        tail, record = self.ledger.tail, self.store.get_record(TAIL_KEY)
        entry = create_successor(tail, encode(state) if state else tail.state, records)
        self.store.apply_transaction(
            node, TAIL_KEY, record.revision if record else 0, entry.encoded
        )

    def _handle_commit(self, node, value):
        entry = decode_entry(value)
        self.run_check(self.ledger.check_commit, entry)
        self.run_check(self.checker.check_commit, entry.state, entry.records)
        self.log(f"{node} commits; phase={self.phase} version={self.checker.head_version}")
        self.on_progress(node)

    def run_for(self, seconds, condition=lambda: False):
        """Return whether `condition` became true within `seconds`."""
        return self.scheduler.run_until(self.now + seconds, condition)

    def wait_for_version(self, version, timeout_seconds):
        is_published = self.run_for(timeout_seconds, lambda: self.checker.head_version >= version)
        require(is_published, f"liveness: no version {version} within {timeout_seconds:.0f} s")

    def get_fingerprint(self):
        """Two simulations with equal fingerprints ran the same events."""
        head_digest = blake3(self.checker.manifests[-1]).hexdigest()
        return (
            f"{self.now!r} {self.scheduler.event_count} {self.network.trace_checksum} {head_digest}"
        )


@contextlib.contextmanager
def _capture_logs(world, log_level):
    root = logging.getLogger()
    handlers, level = root.handlers, root.level
    root.handlers = [_LogMonitor(world)]
    root.setLevel(log_level or logging.ERROR)
    try:
        yield
    finally:
        root.handlers = handlers
        root.setLevel(level)


@contextlib.contextmanager
def open_world(seed, layout, *, log_level=None, world_type=World):
    """With `log_level`, print the faults, the commits and the processes' logs."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(create_memory_directory()))
        world = world_type(seed, layout, directory, log_level)
        patch = stack.enter_context(replace_operating_system(world.network, seed))
        stack.enter_context(_capture_logs(world, log_level))

        def record_shares(secret, *arguments):
            values = split_secret(secret, *arguments)
            run = inspect.currentframe().f_back.f_locals["context"].digest
            world.checker.shares.record_shares(get_process_loop().machine, run, secret, values)
            return values

        def record_report_shares(elements, parameters, run):
            rows = split_elements(elements, parameters, run)
            site_index = world.site_indexes[get_process_loop().machine.name]
            world.run_check(world.checker.sums.record_shares, site_index, run, rows)
            return rows

        split_secret, split_elements = shares.split_secret, reports.split_elements
        patch.setattr(reports, "split_elements", record_report_shares)
        patch.setattr(shares, "split_secret", record_shares)
        try:
            try:
                yield world
            finally:  # A violation in the history is the cause of any later failure.
                world.check_histories()
            world.checker.check_retention()
            world.ledger.check_retention()
        finally:
            for machine in world.network.machines_by_host.values():
                machine.close_loops()
            gc.collect(0)
