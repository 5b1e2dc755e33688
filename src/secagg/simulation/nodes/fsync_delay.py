"""Runs a command whose fsync and fdatasync calls, and those of its descendants, can be delayed.

    python fsync_delay.py DELAY_FILE COMMAND...

While DELAY_FILE exists, each call waits for the number of seconds in it and then runs as usual. A
seccomp filter passes the calls to a server process; see seccomp_unotify(2). That needs Linux 5.8
and no privilege, and unlike LD_PRELOAD it covers etcd, which makes system calls without libc.
The file runs as a script, so it imports only the standard library.
"""

import contextlib
import ctypes
import fcntl
import heapq
import os
import platform
import select
import socket
import struct
import sys
import time
from pathlib import Path
from typing import NamedTuple


class _Architecture(NamedTuple):
    audit_code: int
    seccomp: int
    fsync: int
    fdatasync: int


_ARCHITECTURES = {
    "x86_64": _Architecture(0xC000003E, seccomp=317, fsync=74, fdatasync=75),
    "aarch64": _Architecture(0xC00000B7, seccomp=277, fsync=82, fdatasync=83),
}
_PR_SET_NO_NEW_PRIVS = 38
_SECCOMP_SET_MODE_FILTER = 1
_SECCOMP_FILTER_FLAG_SPEC_ALLOW = 4
_SECCOMP_FILTER_FLAG_NEW_LISTENER = 8
_SECCOMP_RET_ALLOW = 0x7FFF0000
_SECCOMP_RET_USER_NOTIF = 0x7FC00000
_SECCOMP_IOCTL_NOTIF_RECV = 0xC0502100
_SECCOMP_IOCTL_NOTIF_SEND = 0xC0182101
_SECCOMP_USER_NOTIF_FLAG_CONTINUE = 1
_NOTIFICATION_SIZE = 80
_BPF_LOAD, _BPF_JUMP_IF_EQUAL, _BPF_RETURN = 0x20, 0x15, 0x06


def _install_filter() -> int:
    """Return the descriptor that receives the notifications."""
    if not (architecture := _ARCHITECTURES.get(platform.machine())):
        raise OSError(f"machine={platform.machine()}, expected one of {list(_ARCHITECTURES)}")
    instructions = [
        (_BPF_LOAD, 0, 0, 4),  # seccomp_data.arch
        (_BPF_JUMP_IF_EQUAL, 0, 3, architecture.audit_code),
        (_BPF_LOAD, 0, 0, 0),  # seccomp_data.nr
        (_BPF_JUMP_IF_EQUAL, 2, 0, architecture.fsync),
        (_BPF_JUMP_IF_EQUAL, 1, 0, architecture.fdatasync),
        (_BPF_RETURN, 0, 0, _SECCOMP_RET_ALLOW),
        (_BPF_RETURN, 0, 0, _SECCOMP_RET_USER_NOTIF),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    flags = _SECCOMP_FILTER_FLAG_NEW_LISTENER | _SECCOMP_FILTER_FLAG_SPEC_ALLOW
    libc = ctypes.CDLL(None, use_errno=True)
    libc.prctl(*map(ctypes.c_ulong, (_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)))
    arguments = map(ctypes.c_long, (architecture.seccomp, _SECCOMP_SET_MODE_FILTER, flags))
    listener: int = libc.syscall(*arguments, program)
    if listener < 0:
        raise OSError(f"seccomp failed: {os.strerror(ctypes.get_errno())}")
    return listener


def _read_delay_seconds(path: Path) -> float:
    try:
        return float(path.read_text())
    except FileNotFoundError:
        return 0.0


def _serve_notifications(listener: int, delay_path: Path) -> None:
    """Return when no process has the filter. A call that a signal interrupted gives ENOENT."""
    poller = select.poll()
    poller.register(listener, select.POLLIN)
    delayed_calls: list[tuple[float, int]] = []
    while True:
        timeout = max(0, 1000 * (delayed_calls[0][0] - time.monotonic())) if delayed_calls else None
        for _, mask in poller.poll(timeout):
            if mask & select.POLLHUP:
                return
            notification = bytearray(_NOTIFICATION_SIZE)
            with contextlib.suppress(FileNotFoundError):
                fcntl.ioctl(listener, _SECCOMP_IOCTL_NOTIF_RECV, notification)
                due_time = time.monotonic() + _read_delay_seconds(delay_path)
                heapq.heappush(delayed_calls, (due_time, struct.unpack_from("Q", notification)[0]))
        while delayed_calls and delayed_calls[0][0] <= time.monotonic():
            call_id = heapq.heappop(delayed_calls)[1]
            response = struct.pack("QqiI", call_id, 0, 0, _SECCOMP_USER_NOTIF_FLAG_CONTINUE)
            with contextlib.suppress(FileNotFoundError):
                fcntl.ioctl(listener, _SECCOMP_IOCTL_NOTIF_SEND, response)


def _run_command(delay_path: Path, command: list[str]) -> None:
    own_end, server_end = socket.socketpair()
    if not (child_id := os.fork()):
        # The server is no child of the command, and is not paused or measured with its group.
        os.setsid()
        own_end.close()
        if not os.fork():
            for listener in socket.recv_fds(server_end, 1, 1)[1]:
                _serve_notifications(listener, delay_path)
        os._exit(0)
    os.waitpid(child_id, 0)
    try:
        socket.send_fds(own_end, [b"\0"], [_install_filter()])
    except OSError as error:
        sys.exit(f"cannot delay fsync calls: {error}")
    os.execv(command[0], command)


if __name__ == "__main__":
    _run_command(Path(sys.argv[1]), sys.argv[2:])
