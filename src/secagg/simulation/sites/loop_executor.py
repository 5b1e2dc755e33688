"""Runs the CPU-bound protocol steps of many sites between the iterations of their event loop."""

import asyncio
import functools
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor, Future
from time import thread_time
from typing import Any, ParamSpec, TypeVar

ArgumentsT = ParamSpec("ArgumentsT")
ResultT = TypeVar("ResultT")

_ITERATIONS_PER_BATCH = 4
"""A site needs about this many iterations to read a message and to reply."""
_MAX_BATCH_SECONDS = 0.25


class LoopExecutor(Executor):
    """Runs jobs in order on the loop's thread, which is the only thread that may submit them.

    With the jobs in a thread pool, the loop waits for the GIL after each system call, and the
    sites of one process then miss their heartbeats. See journal/control-plane-scale.md.
    The jobs get as much CPU time as the loop's other work, or a phase would wait for all transfers.
    """

    def __init__(self) -> None:
        self._jobs: deque[tuple[Future[Any], Callable[[], Any]]] = deque()
        self._runner: asyncio.Task[None] | None = None

    def submit(
        self,
        function: Callable[ArgumentsT, ResultT],
        /,
        *arguments: ArgumentsT.args,
        **options: ArgumentsT.kwargs,
    ) -> Future[ResultT]:
        future: Future[ResultT] = Future()
        self._jobs.append((future, functools.partial(function, *arguments, **options)))
        if self._runner is None or self._runner.done():
            self._runner = asyncio.create_task(self._run_jobs())
        return future

    async def _run_jobs(self) -> None:
        batch_end_time = 0.0
        while self._jobs:
            future, job = self._jobs.popleft()
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(job())
                except Exception as error:
                    future.set_exception(error)
            if (paused_at := thread_time()) >= batch_end_time:
                for _ in range(_ITERATIONS_PER_BATCH):
                    await asyncio.sleep(0)
                resumed_at = thread_time()
                batch_end_time = resumed_at + min(resumed_at - paused_at, _MAX_BATCH_SECONDS)
