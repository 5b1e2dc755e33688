"""A fault that strikes an upload in a node's memory costs no attempt and no site."""

import numpy as np
import pytest

from secagg.simulation.nodes.resource_usage import list_role_processes
from secagg.simulation.nodes.staged_uploads import corrupt_staged_uploads, open_buffers
from tests.integration.base_case import SITE_A
from tests.integration.test_corrupt_files import HalfUploadGate, assert_first_attempt_publishes
from tests.support.replica_group import wait_until

MODEL = {"weight": np.zeros(2 * 10**6, np.float32)}


def count_buffered_bytes(node):
    with open_buffers(node) as buffers:
        return sum(buffer.get_size() for buffer in buffers)


@pytest.mark.parametrize("fault", ["corruption", "core", "worker", "node"])
def test_partly_received_upload_is_counted(create_deployment, fault):
    deployment = create_deployment(model=MODEL, round_seconds=600)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_site_thread(SITE_A, observer=(gate := HalfUploadGate()))
    deployment.start_training()
    wait_until(gate.has_reached_step.is_set, "A has sent half of its upload")
    wait_until(lambda: count_buffered_bytes(node) > 2**20, "the node holds some of it in memory")
    assert not list(node.staging_directory.glob("*/0.part"))

    if fault == "corruption":
        assert corrupt_staged_uploads(node)
    elif fault == "node":
        deployment.cluster.kill_nodes(name)
        deployment.cluster.start_nodes(name)
    else:
        for process in list_role_processes(deployment.cluster.get_process_id(name), fault):
            process.kill()
    gate.open()

    assert_first_attempt_publishes(deployment)
    wait_until(lambda: not count_buffered_bytes(node), "the buffers are free")
