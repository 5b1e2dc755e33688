"""Linux starts no dump, to a file or to a pipe, for a process whose RLIMIT_CORE is 1 byte."""

import subprocess
import sys

import psutil
import pytest

from tests.integration.base_case import SITE_A

PROGRAM = """
import ctypes, pathlib, resource, sys
from secagg import core_dumps
core_dumps._CORE_PATTERN_PATH = pathlib.Path(sys.argv[1])
resource.setrlimit(resource.RLIMIT_CORE, (0, int(sys.argv[2])))
core_dumps.disable_core_dumps()
print(ctypes.CDLL(None).prctl(3, 0, 0, 0, 0))  # PR_GET_DUMPABLE
"""

pytestmark = pytest.mark.skipif(
    psutil.Process().rlimit(psutil.RLIMIT_CORE)[1] == 0, reason="the hard RLIMIT_CORE is 0"
)


def test_sites_and_node_processes_cannot_dump_core(create_deployment):
    deployment = create_deployment()
    site = deployment.start_site_process(SITE_A)
    deployment.wait_for_connected_sites(1)
    [name] = deployment.cluster.nodes
    supervisor = psutil.Process(deployment.cluster.get_process_id(name))
    children = supervisor.children()

    assert len(children) >= 2
    for process in (psutil.Process(site.pid), supervisor, *children):
        assert process.rlimit(psutil.RLIMIT_CORE)[0] == 1


@pytest.mark.parametrize(
    ("pattern", "hard_limit", "expected_flag"),
    [("|/usr/bin/handler", 1, "1"), ("|/usr/bin/handler", 0, "0"), ("@/run/handler", 1, "0")],
)
def test_process_is_not_dumpable_if_the_limit_does_not_apply(
    tmp_path, pattern, hard_limit, expected_flag
):
    (path := tmp_path / "core_pattern").write_text(pattern)
    command = [sys.executable, "-c", PROGRAM, path, str(hard_limit)]

    assert subprocess.check_output(command, text=True).strip() == expected_flag
