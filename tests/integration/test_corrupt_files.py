"""A file that changes on a node during a round costs no attempt and no site."""

import contextlib

import numpy as np
import pytest

from tests.integration.base_case import ALL_SITES, MEAN_OF_ALL, SITE_A, assert_version
from tests.integration.steps import Gate
from tests.support.corruption import CORRUPTIONS
from tests.support.replica_group import wait_until

UPLOAD_BYTES = 4 * 10**6
MODEL = {"weight": np.zeros(UPLOAD_BYTES // 4, np.float32)}
CORRUPT_OFFSET = 1000


class HalfUploadGate(Gate):
    def __init__(self):
        super().__init__("upload")

    async def before_upload_chunk(self, run, offset, size):
        if offset > size / 2:
            await super().before_upload_chunk(run, offset, size)


def list_large_files(directory):
    paths = []
    for path in directory.glob("*/*"):
        with contextlib.suppress(FileNotFoundError):
            paths += [path] * (path.stat().st_size > CORRUPT_OFFSET)
    return paths


def assert_first_attempt_publishes(deployment):
    assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)
    assert [record.version for record in deployment.list_attempts()] == [1]


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
def test_partly_received_upload_is_sent_again(create_deployment, corrupt_file):
    deployment = create_deployment(model=MODEL, round_seconds=600)
    [node] = deployment.cluster.nodes.values()
    (node.staging_directory / "lost+found").mkdir(parents=True)
    deployment.start_site_thread(SITE_A, observer=(gate := HalfUploadGate()))
    deployment.start_training()
    wait_until(gate.has_reached_step.is_set, "A has sent half of its upload")
    [path] = wait_until(
        lambda: [item for item in list_large_files(node.staging_directory) if item.stem == "0"],
        "the node has written some of it",
    )

    corrupt_file(path, CORRUPT_OFFSET)
    gate.open()

    assert_first_attempt_publishes(deployment)


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
def test_every_blob_of_the_leader_is_corrupt_before_the_reveal(create_deployment, corrupt_file):
    deployment = create_deployment(model=MODEL, replica_count=3, round_seconds=600)
    gates = [Gate("confirm") for _ in ALL_SITES]
    for site_id, gate in zip(ALL_SITES, gates, strict=True):
        deployment.start_site_thread(site_id, observer=gate)
    deployment.start_training()
    wait_until(lambda: all(gate.has_reached_step.is_set() for gate in gates), "the freeze")
    status = deployment.get_status()

    for path in list_large_files(deployment.cluster.nodes[status.leader].blob_directory):
        with contextlib.suppress(FileNotFoundError):
            corrupt_file(path, CORRUPT_OFFSET)
    for gate in gates:
        gate.open()

    assert_first_attempt_publishes(deployment)
    assert "restarting core" not in deployment.cluster.read_logs()
