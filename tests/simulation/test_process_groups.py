import os
import subprocess
import sys
from pathlib import Path

from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.nodes.resource_usage import list_group_members, measure_groups
from tests.support.replica_group import wait_until

OWNER_SCRIPT = """
import signal, time
from secagg.simulation.nodes.process_groups import ProcessGroups, signal_group
from secagg.simulation.nodes.resource_usage import list_group_members
groups = ProcessGroups()
process = groups.start_process(["sh", "-c", "sleep 600 & wait"], groups.temporary_directory / "log")
while len(list_group_members({process.pid})) < 2:
    time.sleep(0.01)
signal_group(process.pid, signal.SIGSTOP)
print(process.pid, groups.temporary_directory, flush=True)
time.sleep(600)
"""


def test_sigkill_of_the_owner_leaves_no_process_and_no_directory():
    with subprocess.Popen([sys.executable, "-c", OWNER_SCRIPT], stdout=subprocess.PIPE) as owner:
        group_id, directory = os.fsdecode(owner.stdout.readline()).split()
        assert len(list_group_members({int(group_id)})) == 2
        owner.kill()

    wait_until(
        lambda: not list_group_members({int(group_id)}) and not Path(directory).exists(),
        "the reaper has finished",
    )


def test_cpu_time_includes_exited_children():
    script = f"'{sys.executable}' -c 'import time\nwhile time.process_time() < 0.5: pass'"
    with ProcessGroups() as groups:
        log_path = groups.temporary_directory / "log"
        process = groups.start_process(["sh", "-c", f"{script}; echo done; sleep 600"], log_path)
        wait_until(log_path.read_text, "the child has exited")

        assert measure_groups({process.pid})[process.pid].cpu_seconds >= 0.45

    assert not groups.temporary_directory.exists()


def test_process_that_shares_the_session_has_its_own_group():
    with ProcessGroups() as groups:
        log_path = groups.temporary_directory / "log"
        process = groups.start_process(["sleep", "600"], log_path, shares_session=True)

        assert (os.getsid(process.pid), os.getpgid(process.pid)) == (os.getsid(0), process.pid)

    assert process.returncode == -9
