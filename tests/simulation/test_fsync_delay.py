import subprocess
import sys

import pytest

from secagg.simulation.nodes import fsync_delay

PROGRAM = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDONLY)
start = time.monotonic()
getattr(os, sys.argv[2])(descriptor)
print(time.monotonic() - start)
os.close(descriptor)
os.unlink(sys.argv[1])
getattr(os, sys.argv[2])(descriptor)
"""


@pytest.mark.parametrize("function_name", ["fsync", "fdatasync"])
def test_call_of_a_descendant_is_delayed_and_then_executed(tmp_path, function_name):
    delay_path = tmp_path / "delay"
    delay_path.write_text("0.5")
    command = ["/bin/sh", "-c", '"$@"; true', "sh", sys.executable, "-c", PROGRAM]

    # The server holds the pipes, so this returns only after the server has exited.
    result = subprocess.run(
        [
            sys.executable,
            "-I",
            fsync_delay.__file__,
            delay_path,
            *command,
            delay_path,
            function_name,
        ],
        capture_output=True,
        text=True,
        timeout=60,
    )

    assert float(result.stdout) >= 0.5
    assert "Bad file descriptor" in result.stderr
