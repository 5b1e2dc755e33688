"""Ends a trainer's call from another thread, as Ctrl-C would, once its site has stopped."""

import contextlib
import ctypes
import signal
import threading
from collections.abc import Iterator
from typing import Any

from numpy.typing import NDArray

from secagg.site.processes.lifetime import INTERRUPT_SIGNAL
from secagg.site.processes.trainer_host import CallInterrupted
from secagg.site.training import TrainContext, Trainer, TrainResult


def _set_thread_exception(thread_id: int, exception_type: type[BaseException] | None) -> None:
    """The thread raises it at its next bytecode. None withdraws a pending exception."""
    argument = exception_type and ctypes.py_object(exception_type)
    ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread_id), argument)


class InterruptibleTrainer:
    """Only the main thread handles signals, so only there a blocking system call ends too."""

    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer
        self._lock = threading.Lock()
        self._calling_thread: threading.Thread | None = None
        self._is_interrupted = False

    @contextlib.contextmanager
    def handle_interrupt_signal(self) -> Iterator[None]:
        """Must enclose every `call` and `interrupt`."""
        with contextlib.ExitStack() as stack:
            if threading.current_thread() is threading.main_thread():
                previous_handler = signal.signal(INTERRUPT_SIGNAL, self._raise_in_call)
                stack.callback(signal.signal, INTERRUPT_SIGNAL, previous_handler)
            yield

    def call(self, model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        try:
            self._calling_thread = threading.current_thread()
            if self._is_interrupted:
                raise CallInterrupted
            return self._trainer(model, context)
        finally:
            with self._lock:
                self._calling_thread = None
                _set_thread_exception(threading.get_ident(), None)

    def interrupt(self) -> None:
        with self._lock:
            self._is_interrupted = True
            if (thread := self._calling_thread) is None or thread.ident is None:
                return
            if thread is threading.main_thread():
                signal.pthread_kill(thread.ident, INTERRUPT_SIGNAL)
            else:
                _set_thread_exception(thread.ident, CallInterrupted)

    def _raise_in_call(self, *_: object) -> None:
        if self._calling_thread is not None:
            raise CallInterrupted
