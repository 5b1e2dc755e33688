"""Keeps the exception by which a signal handler ends the program from being lost.

Python raises a handler's exception in whatever code the main thread runs. The initialization of
a C extension may discard it or replace it with an `ImportError`, and a finalizer discards it.
"""

import contextlib
import ctypes
import importlib
import os
import signal
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from types import FrameType
from typing import Any

REPEAT_INTERVAL_SECONDS = 5.0
_REPEAT_SIGNAL = signal.SIGRTMAX - 6
_MAX_SIGACTION_BYTES = 256
_libc = ctypes.CDLL(None)
_native_signal: Any = importlib.import_module("_signal")
"""`signal.signal` and `signal.getsignal` look up their namesakes in this module at each call."""
_set_handler, _get_handler = _native_signal.signal, _native_signal.getsignal


@dataclass(frozen=True)
class _HandlerWrapper:
    handler: Callable[[int, FrameType | None], object]
    record_exit: Callable[[BaseException, int], None]

    def __call__(self, signal_number: int, frame: FrameType | None) -> None:
        try:
            self.handler(signal_number, frame)
        except BaseException as error:
            if not isinstance(error, Exception):
                self.record_exit(error, signal_number)
            raise


def _unwrap_handler(handler: object) -> object:
    return handler.handler if isinstance(handler, _HandlerWrapper) else handler


def _replace_handlers(convert_handler: Callable[[object], object]) -> None:
    """Each signal keeps its flags and its native handler, such as that of `faulthandler`."""
    action = ctypes.create_string_buffer(_MAX_SIGACTION_BYTES)
    for signal_number in signal.valid_signals():
        if callable(handler := _get_handler(signal_number)):
            _libc.sigaction(signal_number, None, action)
            _set_handler(signal_number, convert_handler(handler))
            _libc.sigaction(signal_number, action, None)


def _count_import_frames() -> int:
    frames = traceback.walk_stack(sys._getframe())
    return sum(frame.f_code.co_filename.startswith("<frozen importlib") for frame, _ in frames)


class SignalExitGuard:
    """Raises a handler's exit again if the code that it interrupted did not propagate it.

    An exit is one of `exit_types`, or any `BaseException` other than an `Exception` after SIGTERM.
    Code may catch Ctrl-C on purpose, so after SIGINT the latter applies only during an import.
    """

    def __init__(self, exit_types: tuple[type[BaseException], ...] = (SystemExit,)) -> None:
        self._last_handler_error: BaseException | None = None
        self._has_recorded_exit = False
        self._exit_types = exit_types
        self._exit: BaseException | None = None
        self._finished = threading.Event()
        self._process_id = os.getpid()
        self._outer_exception = sys.exception()
        self._outer_import_frame_count = _count_import_frames()

    @contextlib.contextmanager
    def preserve_exit(self) -> Iterator[None]:
        """Raise a lost exit every `REPEAT_INTERVAL_SECONDS`, and when the block ends. Single use.

        Handlers that the block installs are covered too, and `signal.getsignal` shows no wrapper.
        """
        if threading.current_thread() is not threading.main_thread():
            yield
            return
        previous_functions = _native_signal.signal, _native_signal.getsignal
        try:
            _native_signal.signal = self._install_handler
            _native_signal.getsignal = lambda number: _unwrap_handler(_get_handler(number))
            _replace_handlers(self._wrap_handler)
            yield
        except SystemExit:
            self._exit = None  # The block may choose another exit code.
            raise
        finally:
            self._finished.set()
            _native_signal.signal, _native_signal.getsignal = previous_functions
            _replace_handlers(_unwrap_handler)
            if self._exit is not None:
                raise self._exit

    def is_caused_by_handler(self, error: BaseException) -> bool:
        return self._has_recorded_exit or error is self._last_handler_error

    def _install_handler(self, signal_number: int, handler: object) -> object:
        return _unwrap_handler(_set_handler(signal_number, self._wrap_handler(handler)))

    def _wrap_handler(self, handler: object) -> object:
        handler = _unwrap_handler(handler)
        return _HandlerWrapper(handler, self._record_exit) if callable(handler) else handler

    def _record_exit(self, error: BaseException, signal_number: int) -> None:
        if os.getpid() != self._process_id:  # A forked worker inherits the wrappers.
            return
        self._last_handler_error = error
        is_importing = _count_import_frames() > self._outer_import_frame_count
        if self._exit is None and (
            isinstance(error, self._exit_types)
            or signal_number == signal.SIGTERM
            or (signal_number == signal.SIGINT and is_importing)
        ):
            self._exit, self._has_recorded_exit = error, True
            # It stays installed, because a signal may be in transit when the block ends.
            _set_handler(_REPEAT_SIGNAL, self._raise_lost_exit)
            threading.Thread(target=self._repeat_signal, name="secagg-exit", daemon=True).start()

    def _repeat_signal(self) -> None:
        thread_id = threading.main_thread().ident
        while thread_id and not self._finished.wait(REPEAT_INTERVAL_SECONDS):
            signal.pthread_kill(thread_id, _REPEAT_SIGNAL)

    def _raise_lost_exit(self, *_: object) -> None:
        """An `except` or `finally` block that handles an exception is not interrupted."""
        is_unwinding = sys.exception() is not self._outer_exception
        if self._exit is not None and not (is_unwinding or self._finished.is_set()):
            raise self._exit
