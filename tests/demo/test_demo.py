import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest

from secagg.administration.authority.ports import allocate_ports
from tests.support.commands import COMMAND, read_error_output, run_command

PORT_CURSOR_NAME = f"secagg-port-cursor-{os.getuid()}"
RUN_WITH_SCALED_UPDATES = """
from secagg.cli.main import main
from secagg.site.training import TrainedUpdate

initialize, read_segment = TrainedUpdate.__init__, TrainedUpdate.read_segment

def initialize_scaled(self, base, result):
    initialize(self, base, result)
    self.magnitudes = [0.999 * magnitude for magnitude in self.magnitudes]

def read_scaled_segment(self, segment, output):
    read_segment(self, segment, output)
    output *= 0.999

TrainedUpdate.__init__ = initialize_scaled
TrainedUpdate.read_segment = read_scaled_segment
main()
"""


@pytest.fixture
def environment(tmp_path):
    # The port cursor stays shared with concurrent tests, although TMPDIR differs.
    allocate_ports(1)
    os.link(Path(tempfile.gettempdir()) / PORT_CURSOR_NAME, tmp_path / PORT_CURSOR_NAME)
    return {**os.environ, "TMPDIR": str(tmp_path)}


@pytest.fixture
def environment_without_etcd(environment):
    return {**environment, "PATH": "/nonexistent", "SECAGG_ETCD": ""}


def assert_nothing_remains(directory):
    assert [path.name for path in directory.iterdir()] == [PORT_CURSOR_NAME]
    command_lines = [process.info["cmdline"] or [] for process in psutil.process_iter(["cmdline"])]
    assert [line for line in command_lines if f"{directory}/" in " ".join(line)] == []


def assert_training_succeeded(output):
    rounds = re.findall(r"version (\d): \d+ of 24 sites counted, (\d+) lost", output)
    assert [int(version) for version, _ in rounds] == list(range(1, 9))
    assert sum(int(lost_count) for _, lost_count in rounds) >= 16
    assert 8 <= int(re.search(r"in round 4, with (\d+) of 24 uploads committed", output)[1]) <= 12
    naive, alone, federated = (
        float(re.search(rf"^  {label} .* ([\d.]+)$", output, re.MULTILINE)[1])
        for label in ("seasonal naive", "each site training alone", "federated")
    )
    assert federated < alone < naive
    assert "\x1b" not in output


def test_default_demo_fails_over_between_three_replicas(environment, tmp_path):
    output = run_command("demo", env=environment).stdout

    assert "3 replica(s) on etcd" in output
    killed_name = re.search(r"killed the leader (\S+)", output)[1]
    assert re.search(r"(\S+) is the leader", output)[1] != killed_name
    assert_training_succeeded(output)
    assert_nothing_remains(tmp_path)


def test_demo_without_etcd_restarts_its_only_replica(environment_without_etcd):
    output = run_command("demo", env=environment_without_etcd).stdout

    assert "runs one replica on the embedded store" in output
    assert "replica-1 restarted from its disk" in output
    assert_training_succeeded(output)


@pytest.mark.parametrize(
    ("replica_count", "expected_message"),
    [(3, "apt-get install etcd-server"), (2, "replicas=2 is invalid")],
)
def test_unusable_replica_count_is_an_error(
    environment_without_etcd, tmp_path, replica_count, expected_message
):
    error = read_error_output("demo", "--replicas", replica_count, env=environment_without_etcd)

    assert expected_message in error
    assert_nothing_remains(tmp_path)


def test_wrong_average_fails_the_demo(environment, tmp_path):
    result = subprocess.run(
        [sys.executable, "-c", RUN_WITH_SCALED_UPDATES, "demo", "--replicas", "1"],
        env=environment,
        capture_output=True,
        text=True,
    )

    assert result.returncode == 1
    assert "P2: version 1 differs from the average of its survivors" in result.stderr
    assert_nothing_remains(tmp_path)


def test_interrupt_leaves_no_process_or_file(environment, tmp_path):
    with subprocess.Popen(
        [*COMMAND, "demo"],
        env=environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        assert any("version 1:" in line for line in process.stdout)
        process.send_signal(signal.SIGINT)
        _, error = process.communicate(timeout=120)

    assert (process.returncode, error) == (130, "")
    assert_nothing_remains(tmp_path)
