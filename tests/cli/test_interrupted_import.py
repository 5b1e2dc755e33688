"""Ctrl-C ends a command even if a module that it imports loses the `KeyboardInterrupt`."""

import subprocess
import sys

import pytest

SCRIPT = """
import signal, sys
from secagg.cli.main import main

class InterruptedFinder:
    def find_spec(self, name, path, target=None):
        if name == "numpy":
            try:
                signal.raise_signal(signal.SIGINT)
            except KeyboardInterrupt:
                {except_statement}

signal.signal(signal.SIGINT, signal.default_int_handler)
sys.meta_path.insert(0, InterruptedFinder())
main()
"""


@pytest.mark.parametrize("except_statement", ["pass", "raise ImportError from None"])
def test_lost_interrupt_ends_the_command_like_a_propagated_one(tmp_path, except_statement):
    def run_command(statement):
        script = SCRIPT.format(except_statement=statement)
        command = [sys.executable, "-c", script, "site", "run", tmp_path, "--trainer", "a:b"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        return result.returncode, result.stderr

    assert run_command(except_statement) == run_command("raise")
