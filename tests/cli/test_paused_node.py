import os
import signal
import time
from pathlib import Path

import psutil

from secagg.administration.directories import FederationDirectory
from secagg.cluster.status import read_supervisor_status
from tests.cli.steps import INIT, wait_for_status
from tests.support.commands import run_command
from tests.support.replica_group import has_exited

PAUSE_SECONDS = 3


def test_node_of_cluster_up_survives_a_pause(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    start_command("cluster", "up", "federation")
    wait_for_status(lambda report: True)
    [node] = FederationDirectory(Path("federation")).node_directories
    supervisor = psutil.Process(read_supervisor_status(node).pid)

    os.killpg(supervisor.pid, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)

    assert not has_exited(supervisor)
    os.killpg(supervisor.pid, signal.SIGCONT)
    wait_for_status(lambda report: report["nodes"][0]["state"] == "leader")
