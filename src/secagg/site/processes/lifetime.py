"""How a site's child process starts and ends."""

import ctypes
import fcntl
import os
import signal
import sys

STOP_TIMEOUT_SECONDS = 5.0
"""How long a child that was told to stop may take before it is killed."""
# Trainers are unlikely to handle real-time signals, and their default action dumps no core.
STACK_DUMP_SIGNAL = signal.SIGRTMAX - 4
INTERRUPT_SIGNAL = signal.SIGRTMAX - 5
_PR_SET_PDEATHSIG = 1


def get_python_command(module_name: str) -> list[str]:
    """With -P, no file in the working directory shadows a module that secagg imports."""
    return [sys.executable, "-P", "-m", module_name]


def exit_with_parent(parent_process_id: int) -> None:
    """Have the kernel kill this process when the thread that started it ends."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_process_id:
        os._exit(1)


def end_group_with_pipe(read_descriptor: int) -> None:
    """Have the kernel kill this whole process group when the pipe's writer closes it or dies."""
    os.set_inheritable(read_descriptor, False)
    fcntl.fcntl(read_descriptor, fcntl.F_SETOWN, -os.getpgrp())
    fcntl.fcntl(read_descriptor, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(read_descriptor, fcntl.F_SETFL, os.O_ASYNC)


def describe_exit(exit_code: int) -> str:
    if exit_code >= 0:
        return f"exited with code {exit_code}"
    return f"was ended by signal {-exit_code} ({signal.strsignal(-exit_code)})"
