"""Machines whose processes start other processes, and can fail between any two durable steps."""

import asyncio
import os
import shutil
import signal

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from tests.deterministic.machine import Machine

SUPERVISOR = "supervisor"
_ANCHOR_NAME = "anchor"
"""The only file whose inode the product reads."""


class KilledError(asyncio.CancelledError):
    """Ends the callback that was running when its process was killed."""


class Process:
    """The part of `asyncio.subprocess.Process` that the supervisor uses."""

    pid = 0

    def __init__(self, host, name, environment):
        self.host, self.name, self.environment = host, name, environment
        self.returncode = self.stdout = self.parent_loop = None
        self.signal_handlers = {}
        self._waiters = []

    def attach_parent(self, loop):
        self.parent_loop, self.stdout = loop, asyncio.StreamReader(loop=loop)

    def write_output(self, data):
        self.parent_loop.call_soon(self.stdout.feed_data, data)

    async def wait(self):
        if self.returncode is None:
            self._waiters.append(waiter := self.parent_loop.create_future())
            await waiter
        return self.returncode

    def terminate(self):
        if self.returncode is None and (handler := self.signal_handlers.get(signal.SIGTERM)):
            self.host.loops[self.name].call_soon(handler)
        else:
            self.exit(-signal.SIGTERM)

    def kill(self):
        self.exit(-signal.SIGKILL)

    def exit(self, exit_code):
        if self.returncode is None:
            self.host.kill_process(self.name, exit_code)

    def record_exit(self, exit_code):
        self.returncode = exit_code
        if self.parent_loop is not None:
            self.parent_loop.call_soon(self._notify_parent)

    def _notify_parent(self):
        self.stdout.feed_eof()
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)


class Host(Machine):
    """A service manager restarts its supervisor. Nothing restarts any other process."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.processes = {}
        self.is_service_enabled = True
        self.on_power_loss = lambda: None
        self._snapshot_path = self.directory.path.with_suffix(".snapshot")

    @property
    def certificate(self):
        """The one that a new connection presents. A renewal or a successor replaces the file."""
        if (pem := self.directory.certificate_path.read_bytes()) != self._certificate_pem:
            self.certificate = x509.load_pem_x509_certificate(pem).public_bytes(Encoding.DER)
            self._certificate_pem = pem
        return self._certificate

    @certificate.setter
    def certificate(self, certificate):
        self._certificate, self._certificate_pem = certificate, None

    def _schedule_start(self, name, seconds):
        if name == SUPERVISOR:
            super()._schedule_start(name, seconds)

    def _start_process(self, name, boot_count):
        if name != SUPERVISOR or (self.is_service_enabled and name not in self.loops):
            super()._start_process(name, boot_count)
            if name == SUPERVISOR and name in self.loops:
                self._register_process(name, {})

    def _register_process(self, name, environment):
        self.processes[name] = self.loops[name].process = process = Process(self, name, environment)
        return process

    def spawn_process(self, name, program, environment=None):
        """`program` returns the exit code."""

        async def run_program():
            process.exit(await program())

        assert self.is_up
        assert name not in self.loops, f"{self} already runs {name}"
        self.programs[name] = run_program
        self._start_process(name, self._boot_count)
        return (process := self._register_process(name, environment or {}))

    def kill_process(self, name, exit_code=-signal.SIGKILL):
        """The children of a supervisor get SIGKILL when it ends."""
        if (loop := self.loops.get(name)) is None:
            return
        super().kill_process(name)
        self.processes.pop(name).record_exit(exit_code)
        for child in list(self.processes.values()):
            if child.parent_loop is loop:
                child.kill()

    def stop_service(self):
        self.is_service_enabled = False
        if process := self.processes.get(SUPERVISOR):
            process.terminate()

    def start_service(self):
        self.is_service_enabled = True
        self._schedule_start(SUPERVISOR, 0.0)

    def lose_power(self):
        super().lose_power()
        self.on_power_loss()

    def discard_snapshot(self):
        shutil.rmtree(self._snapshot_path, ignore_errors=True)

    def take_snapshot(self):
        self.discard_snapshot()
        shutil.copytree(self.disk.directory, self._snapshot_path, copy_function=_copy_blocks)

    def restore_snapshot(self, *, is_file_copy=False):
        """Without a snapshot, the disk becomes empty. No process may be running."""
        self.disk.erase_files()
        if self._snapshot_path.exists():
            copy_file = shutil.copyfile if is_file_copy else _copy_blocks
            shutil.copytree(
                self._snapshot_path,
                self.disk.directory,
                copy_function=copy_file,
                dirs_exist_ok=True,
            )
            self.disk.sync_all_files()


def _copy_blocks(source, target):
    """A block-level snapshot keeps inode numbers."""
    (os.link if os.path.basename(source) == _ANCHOR_NAME else shutil.copyfile)(source, target)
