"""Virtual time, and an asyncio event loop for each simulated process."""

import asyncio
import contextvars
import heapq
import itertools
import sys
import weakref

from secagg.transport.traffic import TrafficCounter

_CALLBACK_SECONDS = 2e-5
_THREAD_SWITCH_SECONDS = 5e-4
_LONG_JOB_SECONDS = 0.05
_LONG_JOB_PROBABILITY = 0.02


class Scheduler:
    """The one queue of events. Every random choice of a simulation comes from `generator`."""

    def __init__(self, generator):
        self.generator, self.now, self.event_count = generator, 0.0, 0
        self.failure = None
        self.serial_numbers = itertools.count()
        self._events = []

    def call_at(self, time, callback, *arguments):
        heapq.heappush(self._events, (time, next(self.serial_numbers), callback, arguments))

    def call_later(self, seconds, callback, *arguments):
        self.call_at(self.now + seconds, callback, *arguments)

    def report_failure(self, error):
        """End the simulation from any context, also one that would catch `error`."""
        self.failure = self.failure or error

    def run_until(self, end_time, condition=lambda: False):
        """Return whether `condition` became true before `end_time`."""
        events = self._events
        while self.failure is None and not condition():
            if not events or events[0][0] > end_time:
                self.now = max(self.now, end_time)
                return False
            time, _, callback, arguments = heapq.heappop(events)
            if time > self.now:
                self.now = time
            self.event_count += 1
            callback(*arguments)
        if self.failure is not None:
            raise self.failure
        return True


class _Task(asyncio.Task):
    """asyncio iterates over sets of tasks, so a task's hash must not depend on its address."""

    def __init__(self, coroutine, *, loop, **options):
        self._serial_number = next(loop.scheduler.serial_numbers)
        super().__init__(coroutine, loop=loop, **options)

    def __hash__(self):
        return self._serial_number


class _Handle:
    """A cheaper `asyncio.Handle` and `asyncio.TimerHandle`."""

    __slots__ = ("_when", "arguments", "callback", "context")
    _source_traceback = None

    def __init__(self, callback, arguments, context=None, when=None):
        self.callback, self.arguments, self._when = callback, arguments, when
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self):
        self.callback = self.arguments = None

    def cancelled(self):
        return self.callback is None

    def when(self):
        return self._when


class ProcessLoop(asyncio.BaseEventLoop):
    """Runs on `scheduler` and on the clock of `machine`, instead of a selector and threads."""

    def __init__(self, scheduler, machine, name):
        super().__init__()
        self.scheduler, self.machine, self.name = scheduler, machine, name
        self.is_alive, self.cpu_seconds = True, 0.0
        self.server_traffic, self.client_traffic = TrafficCounter(), TrafficCounter()
        self._blocked_until = 0.0
        self._job_done_at = None
        self._is_iteration_scheduled = False
        self._done_at_by_executor = weakref.WeakKeyDictionary()
        self._task_references, self._frozen_tasks, self._job_steps = [], [], {}

    def time(self):
        return self.machine.boot_offset + self.scheduler.now * self.machine.clock_rate

    def create_task(self, coroutine, **options):
        task = _Task(coroutine, loop=self, **options)
        self._task_references.append(weakref.ref(task))
        return task

    def call_soon(self, callback, *arguments, context=None):
        self._ready.append(handle := _Handle(callback, arguments, context))
        if not self._is_iteration_scheduled and self.is_alive:
            self._schedule_iteration(1)
        return handle

    call_soon_threadsafe = call_soon

    def call_at(self, when, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context, when)
        time = (when - self.machine.boot_offset) / self.machine.clock_rate
        self.scheduler.call_at(time, self._enqueue, handle)
        return handle

    def _enqueue(self, handle):
        if handle.callback is not None:
            self._ready.append(handle)
            if not self._is_iteration_scheduled and self.is_alive:
                self._schedule_iteration(1)

    def _schedule_iteration(self, callback_count):
        self._is_iteration_scheduled = True
        seconds = callback_count * _CALLBACK_SECONDS * self.machine.cpu_slowdown
        self.cpu_seconds += seconds
        self.scheduler.call_at(self.scheduler.now + seconds, self._run_iteration)

    def _run_iteration(self):
        if not self.is_alive:
            return
        if self._blocked_until > self.scheduler.now:
            self.scheduler.call_at(self._blocked_until, self._run_iteration)
            return
        callback_count = len(self._ready)
        sys.set_asyncgen_hooks(None, self._finalize_generator)
        self._run_callbacks(is_closing=False)
        self._is_iteration_scheduled = False
        if self._ready:
            self._schedule_iteration(callback_count)

    def _run_callbacks(self, *, is_closing):
        ready, now = self._ready, self.scheduler.now
        asyncio._set_running_loop(self)
        try:
            for _ in range(len(ready)):
                if (handle := ready.popleft()).callback is None:
                    continue
                try:
                    handle.context.run(handle.callback, *handle.arguments)
                except (Exception, asyncio.CancelledError) as error:
                    self.call_exception_handler({"message": "in a callback", "exception": error})
                if (self._blocked_until > now or not self.is_alive) and not is_closing:
                    break
        finally:
            asyncio._set_running_loop(None)

    def _finalize_generator(self, generator):
        self.call_soon(self.create_task, generator.aclose())

    def run_in_executor(self, executor, function, *arguments):
        """The job runs in one instant, after a random delay. Its disk waits delay its result."""
        future, scheduler = self.create_future(), self.scheduler
        is_long = scheduler.generator.random() < _LONG_JOB_PROBABILITY
        max_seconds = _LONG_JOB_SECONDS if is_long else _THREAD_SWITCH_SECONDS
        seconds = scheduler.generator.random() * max_seconds * self.machine.cpu_slowdown**0.5
        if getattr(executor, "_max_workers", None) == 1:  # Its jobs run in order.
            start_time = max(scheduler.now + seconds, self._done_at_by_executor.get(executor, 0.0))
            self._done_at_by_executor[executor] = start_time
        else:
            start_time = scheduler.now + seconds
        self._schedule_job_step(start_time, self._run_job, future, function, arguments)
        return future

    def _schedule_job_step(self, time, callback, *arguments):
        handle = _Handle(callback, arguments)
        self._job_steps[handle] = None
        self.scheduler.call_at(time, self._enqueue_job_step, handle)

    def _enqueue_job_step(self, handle):
        del self._job_steps[handle]
        self._enqueue(handle)

    def _run_job(self, future, function, arguments):
        self._job_done_at = self.scheduler.now
        try:
            outcome = (future.set_result, function(*arguments))
        except (Exception, asyncio.CancelledError) as error:  # The latter ends a killed job.
            outcome = (future.set_exception, error)
        done_at, self._job_done_at = self._job_done_at, None
        self._schedule_job_step(done_at, self._finish_job, future, *outcome)

    @staticmethod
    def _finish_job(future, set_outcome, outcome):
        if not future.cancelled():
            set_outcome(outcome)

    def block_thread(self, seconds, not_before=0.0):
        """Delay the current executor job, or without one the whole loop."""
        if self._job_done_at is not None:
            self._job_done_at = max(self._job_done_at, not_before) + seconds
        else:
            self.block_until(max(self.scheduler.now, self._blocked_until, not_before) + seconds)

    def use_cpu(self, nominal_seconds):
        self.cpu_seconds += (seconds := nominal_seconds * self.machine.cpu_slowdown)
        self.block_thread(seconds)

    def block_until(self, time):
        self._blocked_until = max(self._blocked_until, time)

    async def sock_connect(self, sock, address):
        """`sock` never connects: it only carries its options to `create_connection`."""
        self.machine.network.addresses_by_socket[sock] = address[:2]

    async def create_connection(self, protocol_factory, *, sock, **tls_options):
        return await self.machine.network.connect(self, sock, protocol_factory)

    async def getaddrinfo(self, host, port, **options):
        raise OSError(f"the simulated network has no DNS, but host={host!r} is not an address")

    def _list_tasks(self):
        return [task for item in self._task_references if (task := item()) and not task.done()]

    def kill(self):
        """As with SIGKILL, no `finally` block runs: the tasks stay suspended until `close`."""
        self.is_alive, self._frozen_tasks = False, self._list_tasks()

    def close(self):
        """Unwind the tasks after the simulation, which closes their files."""
        self.kill()
        self.set_exception_handler(lambda loop, context: None)
        for _ in range(100):
            for task in self._list_tasks():
                task.cancel()
            for handle in list(self._job_steps):
                self._enqueue_job_step(handle)
            if not self._ready:
                break
            self._run_callbacks(is_closing=True)
        self._frozen_tasks.clear()

    def __del__(self):
        pass
