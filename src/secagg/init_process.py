"""Does the work of an init process when a command is PID 1, as in a container.

The kernel makes PID 1 the parent of every orphan, such as the workers of a crashed trainer, and
gives it no default action for SIGTERM. So the command runs in a child, and PID 1 only reaps
processes and forwards signals.
"""

import os
import signal
from typing import NoReturn

_FORWARDED_SIGNALS = {
    *(signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT),
    *(signal.SIGUSR1, signal.SIGUSR2),
}
_SI_KERNEL = 0x80


def fork_if_init_process() -> None:
    """Return in the process that runs the command. No other thread may exist yet."""
    if os.getpid() != 1:
        return
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {*_FORWARDED_SIGNALS, signal.SIGCHLD})
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is ignored, no exit status is retained.
    if (command_process_id := os.fork()) != 0:
        _supervise_command(command_process_id)
    signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def _supervise_command(command_process_id: int) -> NoReturn:
    while True:
        received = signal.sigwaitinfo({*_FORWARDED_SIGNALS, signal.SIGCHLD})
        # A terminal sends Ctrl-C to the whole process group, so the command has received it too.
        is_from_terminal = received.si_code == _SI_KERNEL and received.si_signo != signal.SIGHUP
        if received.si_signo != signal.SIGCHLD and not is_from_terminal:
            os.kill(command_process_id, received.si_signo)
        while (result := os.waitpid(-1, os.WNOHANG))[0] != 0:
            if result[0] == command_process_id:
                exit_code = os.waitstatus_to_exitcode(result[1])
                os._exit(exit_code if exit_code >= 0 else 128 - exit_code)
