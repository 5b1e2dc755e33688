"""Runs `secagg` commands in simulated processes.

A command is synchronous and calls `asyncio.run`, so it gets a thread. That thread and the scheduler
take turns, and never run at the same time.
"""

import asyncio
import contextlib
import functools
import queue
import threading

import typer

from secagg.cli import main
from secagg.errors import SecaggError
from tests.deterministic.environment import intercept_call

_thread_state = threading.local()


def is_command_thread():
    return hasattr(_thread_state, "run_coroutine")


@functools.cache
def _get_root_command():
    return typer.main.get_command(main.app)


async def run_command(arguments, report_error):
    """Return the exit code. `report_error` gets the message that a user would see."""
    loop = asyncio.get_running_loop()
    requests, replies = queue.SimpleQueue(), queue.SimpleQueue()

    def run_coroutine(coroutine):
        requests.put(coroutine)
        result, error = replies.get()
        if error is not None:
            raise error
        return result

    def run_thread():
        _thread_state.run_coroutine = run_coroutine
        asyncio._set_running_loop(loop)
        try:
            _get_root_command().main(list(map(str, arguments)), "secagg", standalone_mode=False)
        except BaseException as error:
            requests.put(error)
        else:
            requests.put(None)

    threading.Thread(target=run_thread, daemon=True).start()
    while asyncio.iscoroutine(request := requests.get()):
        try:
            replies.put((await request, None))
        except (Exception, asyncio.CancelledError) as error:
            replies.put((None, error))
    if isinstance(request, SecaggError | OSError):
        report_error(str(request))
        return 1
    if request is not None:
        raise request
    return 0


def replace_command_environment(patch):
    intercept_call(patch, asyncio, "run", lambda _, __, item: _thread_state.run_coroutine(item))
    patch.setattr(main, "configure_logging", lambda **options: None)
    patch.setattr(main, "preserve_keyboard_interrupt", contextlib.nullcontext)
