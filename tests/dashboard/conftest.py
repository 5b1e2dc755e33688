import re
import subprocess

import pytest

from tests.support.commands import COMMAND


@pytest.fixture
def start_dashboard():
    """Return a function that runs `secagg dashboard` and returns its URL and its process."""
    processes = []

    def start_process(directory):
        command = [*COMMAND, "dashboard", directory, "--port", "0"]
        processes.append(process := subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        return re.search(r"http://\S+", process.stdout.readline())[0], process

    yield start_process
    for process in processes:
        process.kill()
        process.communicate()
