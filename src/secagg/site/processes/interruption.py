"""Ends a trainer's call from another thread, as Ctrl-C would, once its site has stopped."""

import contextlib
import ctypes
import os
import signal
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from types import FrameType

from secagg.signal_exits import SignalRecorder
from secagg.site.processes.lifetime import INTERRUPT_SIGNAL, STOP_TIMEOUT_SECONDS

_STOP_SIGNALS = {
    *(signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT),
    *(signal.SIGUSR1, signal.SIGUSR2),
}
"""After one of these, `sys.exit` in a call ends the process. Timeouts use other signals."""


class CallInterrupted(BaseException):
    """Raised inside a trainer whose site has stopped."""


def _set_thread_exception(thread_id: int, exception_type: type[BaseException] | None) -> None:
    """The thread raises it at its next bytecode. None withdraws a pending exception."""
    argument = exception_type and ctypes.py_object(exception_type)
    ctypes.pythonapi.PyThreadState_SetAsyncExc(ctypes.c_ulong(thread_id), argument)


class CallInterrupter:
    """The stop flag of one site in the trainer's process.

    Only the main thread handles signals, so only there a blocking system call ends too. There the
    interruption is repeated until the call ends, because the trainer's code may discard it.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._calling_thread: threading.Thread | None = None
        self._is_stopped = False
        self._call_ended = threading.Event()
        self._recorder: SignalRecorder | None = None
        self._outer_exception: BaseException | None = None
        """The exception that the caller of the site was handling when the call began."""
        self._sigterm_handler: object = None
        """As it was when the call began, since a handler may uninstall itself."""

    @contextlib.contextmanager
    def handle_signals(self, stop_site: Callable[[], None]) -> Iterator[None]:
        """Must enclose every call. SIGTERM calls `stop_site`, and ends the block with an exit."""
        if threading.current_thread() is not threading.main_thread():
            yield
            return
        process_id = os.getpid()
        self._recorder = recorder = SignalRecorder()
        recorder.start_recording()
        previous_handler = signal.signal(INTERRUPT_SIGNAL, self._raise_in_call)

        def wait_for_sigterm() -> None:
            if recorder.wait_for_signal(signal.SIGTERM):
                self.interrupt_call(STOP_TIMEOUT_SECONDS)
                stop_site()

        thread = threading.Thread(target=wait_for_sigterm, name="secagg-sigterm", daemon=True)
        thread.start()
        try:
            yield
            if signal.SIGTERM in recorder.list_signals():
                sys.exit(128 + signal.SIGTERM)
        finally:
            if os.getpid() == process_id:  # A process that the trainer forked unwinds here too.
                recorder.stop_recording()
                thread.join()
                recorder.close()
                signal.signal(INTERRUPT_SIGNAL, previous_handler)

    @contextlib.contextmanager
    def permit_interruption(self) -> Iterator[None]:
        """Encloses one call of the trainer."""
        if self._recorder is not None:
            self._recorder.start_recording()
            if signal.SIGTERM in self._recorder.list_signals():  # The other thread may miss it now.
                raise CallInterrupted
        self._outer_exception = sys.exception()
        self._sigterm_handler = signal.getsignal(signal.SIGTERM)
        try:
            with self._lock:
                self._call_ended.clear()
                self._calling_thread = threading.current_thread()
            if self._is_stopped:
                raise CallInterrupted
            yield
        finally:
            with self._lock:
                self._calling_thread = None
                self._call_ended.set()
                _set_thread_exception(threading.get_ident(), None)

    def is_stop_request(self, error: BaseException) -> bool:
        """`sys.exit` in a trainer fails one call, unless a signal or Ctrl-C caused it."""
        interruptions = KeyboardInterrupt | CallInterrupted
        return not isinstance(error, Exception) and (
            any(isinstance(item, interruptions) for item in (error, error.__context__))
            or bool(self._recorder and self._recorder.list_signals() & _STOP_SIGNALS)
        )

    def interrupt_call(self, delay_seconds: float = 0.0) -> None:
        """Interrupt the running call, and refuse later ones. Only the first request counts."""
        with self._lock:
            was_stopped, self._is_stopped = self._is_stopped, True
            if was_stopped or self._calling_thread is None:
                return
        threading.Thread(
            target=self._repeat_interruption, args=[delay_seconds], name="secagg-stop", daemon=True
        ).start()

    def _repeat_interruption(self, delay_seconds: float) -> None:
        while not self._call_ended.wait(delay_seconds):
            with self._lock:
                if (thread := self._calling_thread) is None or thread.ident is None:
                    return
                if thread is not threading.main_thread():
                    _set_thread_exception(thread.ident, CallInterrupted)
                    return
                signal.pthread_kill(thread.ident, INTERRUPT_SIGNAL)
            delay_seconds = STOP_TIMEOUT_SECONDS

    def _raise_in_call(self, signal_number: int, frame: FrameType | None) -> None:
        """Spare the trainer's cleanup: its SIGTERM handler, and code that handles an exit."""
        error = sys.exception()
        is_exiting = error is not self._outer_exception and not isinstance(error, Exception | None)
        handlers = (self._sigterm_handler, signal.getsignal(signal.SIGTERM))
        handler_codes = [getattr(item, "__code__", None) for item in handlers]
        is_in_handler = any(item.f_code in handler_codes for item, _ in traceback.walk_stack(frame))
        if self._calling_thread is not None and not (is_exiting or is_in_handler):
            raise CallInterrupted
