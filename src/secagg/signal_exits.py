"""Records signals, so that a request to exit outlives the exception of its handler.

Python raises a handler's exception in whatever code the main thread runs. The initialization of
a C extension may discard it or replace it with an `ImportError`, and a finalizer discards it.
The interpreter also writes the number of each handled signal to its wakeup descriptor, whichever
handler is installed, and that record cannot be lost.
"""

import contextlib
import os
import select
import signal
import socket
import struct
import threading
from collections.abc import Iterator

_CREDENTIALS = struct.Struct("iII")


class SignalRecorder:
    """Owns the wakeup descriptor. Outside the main thread, it records nothing."""

    def __init__(self) -> None:
        self._reader, self._writer = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._reader.setblocking(False)
        self._writer.setblocking(False)
        # A forked worker inherits the descriptor, so each record needs the ID of its process.
        self._reader.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, True)
        self._process_id = os.getpid()
        self._lock = threading.Lock()
        self._signal_numbers: set[int] = set()
        self._previous_descriptor = -1
        """Usually that of an event loop. Every record is forwarded to it."""

    def start_recording(self) -> None:
        """Forget earlier signals except SIGTERM, and take the descriptor back from other code."""
        self.list_signals()
        with self._lock:
            self._signal_numbers &= {signal.SIGTERM}
        if threading.current_thread() is threading.main_thread():
            descriptor = signal.set_wakeup_fd(self._writer.fileno(), warn_on_full_buffer=False)
            if descriptor != self._writer.fileno():
                self._previous_descriptor = descriptor

    def list_signals(self) -> set[int]:
        """Return the signals for which a Python handler of this process was triggered."""
        with self._lock, contextlib.suppress(BlockingIOError):
            while (record := self._reader.recvmsg(1, socket.CMSG_SPACE(_CREDENTIALS.size)))[0]:
                data, [(_, _, credentials)], _, _ = record
                if _CREDENTIALS.unpack(credentials)[0] == self._process_id:
                    self._signal_numbers.add(data[0])
                    with contextlib.suppress(OSError):
                        os.write(self._previous_descriptor, data)
        return set(self._signal_numbers)

    def wait_for_signal(self, signal_number: int) -> bool:
        """Return False once `stop_recording` was called."""
        poller = select.poll()
        poller.register(self._reader, select.POLLIN | select.POLLRDHUP)
        while signal_number not in self.list_signals():
            if any(events & select.POLLRDHUP for _, events in poller.poll()):
                return False
        return True

    def stop_recording(self) -> None:
        if threading.current_thread() is threading.main_thread():
            descriptor = signal.set_wakeup_fd(-1)
            is_own = descriptor == self._writer.fileno()
            with contextlib.suppress(OSError, ValueError):  # Its owner may have closed it.
                signal.set_wakeup_fd(self._previous_descriptor if is_own else descriptor)
        self._writer.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        self._reader.close()
        self._writer.close()


@contextlib.contextmanager
def preserve_keyboard_interrupt() -> Iterator[None]:
    """Report an error that follows a lost Ctrl-C as that interruption."""
    with contextlib.closing(SignalRecorder()) as recorder:
        recorder.start_recording()
        try:
            yield
        except Exception:
            if signal.SIGINT in recorder.list_signals():
                raise KeyboardInterrupt from None
            raise
        finally:
            recorder.stop_recording()
