"""The `secagg` command as a subprocess."""

import json
import subprocess
import sys

COMMAND = [sys.executable, "-P", "-m", "secagg"]


def run_command(*arguments, expected_exit_code=0, **options):
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=180,
        stdin=subprocess.DEVNULL,
        **options,
    )
    assert "Traceback" not in result.stderr, result.stderr
    if expected_exit_code is not None:
        assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result


def read_json_output(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


def read_error_output(*arguments, **options):
    return run_command(*arguments, expected_exit_code=1, **options).stderr
