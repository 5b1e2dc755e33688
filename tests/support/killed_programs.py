"""Programs that kill themselves before their Nth rename, deletion, tree copy or process start."""

import itertools
import signal
import subprocess
import sys

KILL_PREAMBLE = """
import itertools, os, signal, sys
kill_step, steps = int(sys.argv.pop(1)), itertools.count()
def count_step(event, arguments):
    is_step = event in ("os.rename", "shutil.rmtree", "shutil.copytree", "os.rmdir")
    if (is_step or event == "subprocess.Popen") and next(steps) == kill_step:
        os.kill(os.getpid(), signal.SIGKILL)
sys.dont_write_bytecode = True
"""
COMMAND_PROGRAM = """
sys.addaudithook(count_step)
from secagg.cli.main import main
main()
"""


def kill_at_each_step(*arguments, program=COMMAND_PROGRAM):
    """Yield after each killed run of the program. The last run is not killed."""
    for step in itertools.count():
        command = [sys.executable, "-c", KILL_PREAMBLE + program, *map(str, (step, *arguments))]
        result = subprocess.run(command, capture_output=True, text=True, timeout=180)
        if result.returncode != -signal.SIGKILL:
            assert result.returncode == 0, result.stderr
            return
        yield step
