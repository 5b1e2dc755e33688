"""Input that once ended the leader's process. Leaving a deployment checks the logs for that."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from secagg import TrainResult
from secagg.protocol.operations import ChangeSettings
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.settings import Settings
from secagg.protocol.wire import decode, encode, pack_indexes
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import create_successor
from secagg.transport.errors import RequestError
from tests.integration.base_case import ALL_SITES, SITE_A, assert_version
from tests.integration.test_jobs import create_job
from tests.support.commands import run_command
from tests.support.ledger_files import read_head


def test_leader_refuses_invalid_settings(create_deployment):
    deployment = create_deployment()
    for changes in (
        {"round_seconds": 0.0},
        {"round_seconds": math.nan},
        {"max_versions": -1},
        {"metrics": ("x" * 600_000,)},
    ):
        command = ChangeSettings(Settings(**changes))
        with pytest.raises(RequestError, match=f"{next(iter(changes))}=.* is invalid: expected"):
            deployment.call_client(lambda client, command=command: client.send_command(command))

    deployment.start_training()

    assert_version(deployment, 1, ALL_SITES)


def test_replica_starts_after_an_earlier_release_committed_invalid_values(create_deployment):
    deployment = create_deployment()
    deployment.get_status()
    deployment.cluster.stop_nodes("replica-1")
    ledger = open_node_ledger(deployment.cluster.nodes["replica-1"])
    head = read_head(deployment.cluster.nodes["replica-1"])
    state = replace(
        decode(head.state, ClusterState),
        settings=Settings(round_seconds=0.0, back_to_back=True, max_versions=1),
        revealed_sets=(pack_indexes(range(200_000)),),
    )
    ledger.write_entries([entry := create_successor(head, encode(state, 4))])
    ledger.write_released(entry.id)

    deployment.cluster.start_all_nodes()

    assert deployment.get_status().settings == replace(
        state.settings, round_seconds=600, paused=True
    )
    deployment.start_training()
    assert_version(deployment, 1, ALL_SITES)


def test_long_tensor_names_reach_no_record(create_deployment):
    names = [f"{index}" * 70_000 for index in range(8)]

    def train(model, context):
        for name in [*names * (context.site_id == SITE_A), "weight"]:
            model[name] += 1
        return TrainResult(model, 1)

    deployment = create_deployment(model={name: np.zeros(2) for name in [*names, "weight"]})
    deployment.start_training(train)

    deployment.wait_for_version(1)
    [record] = deployment.list_attempts()
    assert [len(name) for name in record.exposed_tensors] == [203] * 8


def test_unusable_staging_directory_of_a_job_ends_no_process(create_deployment):
    deployment = create_deployment()
    deployment.get_status()
    staging_directory = deployment.cluster.nodes["replica-1"].staging_directory
    staging_directory.mkdir(exist_ok=True)
    (staging_directory / "jobs").touch()

    create_job(deployment)
    deployment.start_training()

    assert_version(deployment, 1, ALL_SITES)
    assert deployment.get_status().epoch == 1
    run_command("job", "list", deployment.path)
