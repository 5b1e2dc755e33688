"""A simulated machine: its clock, link, disk and processes, and what can happen to them."""

import asyncio
import traceback

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from tests.deterministic.disk import Disk
from tests.deterministic.network import Link
from tests.deterministic.scheduler import ProcessLoop

UNIX_TIME_AT_START = 1.7e9
_RESTART_SECONDS = 0.3


class Machine:
    def __init__(self, network, name, host, directory, bytes_per_second, latency):
        """`directory` is the node's or the client's. `latency` is one way, to any other link."""
        self.network, self._scheduler = network, network.scheduler
        self.name, self.host, self.directory, self.latency = name, host, directory, latency
        self.nominal_bytes_per_second = bytes_per_second
        self.uplink, self.downlink = Link(bytes_per_second), Link(bytes_per_second)
        self.disk = Disk(self._scheduler, directory.data_directory)
        certificate = x509.load_pem_x509_certificate(directory.certificate_path.read_bytes())
        self.certificate = certificate.public_bytes(Encoding.DER)
        self.boot_offset = 1000 * self._scheduler.generator.random()
        self.unix_offset, self.clock_rate, self.cpu_slowdown = UNIX_TIME_AT_START, 1.0, 1.0
        self.is_powered, self.is_up = True, False
        self.isolated_until = self.paused_until = 0.0
        self.programs, self.loops, self.dead_loops = {}, {}, []
        """By process name: a coroutine function, and the event loop that runs it."""
        self.can_start_programs = lambda: True
        self.on_error = lambda loop, error: None
        self._boot_count = 0
        network.machines_by_host[host] = self

    def __repr__(self):
        return self.name

    def get_unix_time(self):
        return self.unix_offset + self._scheduler.now * self.clock_rate

    def set_clock_rate(self, clock_rate):
        """Both clocks continue from their present values. Pending timers keep their times."""
        change = self._scheduler.now * (self.clock_rate - clock_rate)
        self.boot_offset += change
        self.unix_offset += change
        self.clock_rate = clock_rate

    def set_link_rate(self, bytes_per_second):
        self.uplink.bytes_per_second = self.downlink.bytes_per_second = bytes_per_second

    def boot(self):
        if not self.is_up:
            self.is_powered = self.is_up = True
            self._boot_count += 1
            for name in self.programs:
                self._schedule_start(name, _RESTART_SECONDS * self._scheduler.generator.random())

    def start_program(self, name, program):
        self.programs[name] = program
        self._schedule_start(name, 0.0)

    def _schedule_start(self, name, seconds):
        self._scheduler.call_later(seconds, self._start_process, name, self._boot_count)

    def _start_process(self, name, boot_count):
        if not self.is_up or boot_count != self._boot_count:
            return
        if not self.can_start_programs():
            return self._schedule_start(name, _RESTART_SECONDS)

        def handle_loop_error(loop, context):
            if loop.is_alive:
                error = context.get("exception") or RuntimeError(context["message"])
                error.add_note(context["message"])
                self.on_error(loop, error)

        async def run_program():
            try:
                await self.programs[name]()
            except (Exception, asyncio.CancelledError) as error:
                if loop.is_alive:
                    traceback.clear_frames(error.__traceback__)
                    self.on_error(loop, error)
                    self.kill_process(name)

        self.loops[name] = loop = ProcessLoop(self._scheduler, self, f"{self.name} {name}")
        loop.set_exception_handler(handle_loop_error)
        loop.block_until(self.paused_until)
        loop.main_task = loop.create_task(run_program())

    def kill_process(self, name):
        """The supervisor restarts it."""
        if (loop := self.loops.pop(name, None)) is None:
            return
        loop.kill()
        self.dead_loops.append(loop)
        self.disk.release_locks(loop)
        for transport in self.network.list_transports(self):
            if transport.loop is loop:
                self._scheduler.generator.choice([transport.close, transport.abort])()
        self._schedule_start(name, _RESTART_SECONDS)

    def crash(self):
        """Kill every process. The kernel closes their connections and keeps their writes."""
        self.is_up, self.paused_until = False, 0.0
        for name in list(self.loops):
            self.kill_process(name)

    def lose_power(self):
        self.is_powered = False
        for transport in self.network.list_transports(self):
            transport.forget_connection()
        self.crash()
        self.disk.lose_unsynced_writes()
        self.boot_offset = -self._scheduler.now * self.clock_rate

    def pause(self, seconds):
        self.paused_until = max(self.paused_until, self._scheduler.now + seconds)
        for loop in self.loops.values():
            loop.block_until(self.paused_until)

    def isolate(self, seconds):
        self.isolated_until = max(self.isolated_until, self._scheduler.now + seconds)

    def close_loops(self):
        for loop in (*self.loops.values(), *self.dead_loops):
            loop.close()
