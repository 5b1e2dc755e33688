"""A failure adds no line to a JSON log that is not JSON."""

import json
import subprocess
import sys

import pytest

COPY_ETCD_OUTPUT = """
import asyncio, pathlib, resource
from secagg.cluster.etcd_process import start_etcd

async def copy_output():
    async with start_etcd(["echo", "warning"], pathlib.Path("etcd.log")) as process:
        await process.wait_for_exit()

resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
asyncio.run(copy_output())
"""


@pytest.mark.parametrize(
    ("code", "expected_message", "expected_exit_code"),
    [
        pytest.param(COPY_ETCD_OUTPUT, "cannot write etcd's output", 0, id="etcd_log"),
        pytest.param("raise OSError('no space')", "uncaught OSError", 1, id="uncaught_exception"),
    ],
)
def test_failure_is_one_json_record(tmp_path, code, expected_message, expected_exit_code):
    prefix = "from secagg.logs import configure_logging; configure_logging(log_format='json')\n"

    result = subprocess.run(
        [sys.executable, "-c", prefix + code], cwd=tmp_path, capture_output=True, text=True
    )

    [record] = map(json.loads, result.stderr.splitlines())
    assert expected_message in record["message"]
    assert result.returncode == expected_exit_code
