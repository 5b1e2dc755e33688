"""An aggregator that runs during a recovery serves nothing of the discarded versions."""

import asyncio

import numpy as np

from secagg import TrainResult
from secagg.errors import UnavailableError
from secagg.protocol.catch_up import CatchUp, get_catch_up_path
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import compute_digest, decode
from secagg.transport.client import NodeClient
from secagg.transport.errors import RequestError
from tests.integration.base_case import ALL_SITES, SITE_A
from tests.integration.test_operations import accept_loss
from tests.integration.test_status_records import create_deployment_with_aggregator
from tests.support.commands import run_command

HEAD_VERSION = 3


def create_trainer(step):
    return lambda model, context: TrainResult({"weight": model["weight"] + np.float32(step)}, 10)


def fetch_from_aggregator(deployment, path):
    endpoint = deployment.cluster.nodes["aggregator-1"].config.address.endpoint

    async def fetch_until_served():
        async with NodeClient(deployment.get_site_directory(SITE_A)) as client:
            while True:
                try:
                    return await client.request(endpoint, "GET", path)
                except (RequestError, UnavailableError):
                    await asyncio.sleep(0.1)

    return asyncio.run(asyncio.wait_for(fetch_until_served(), 120))


def train_and_check_aggregator(deployment, step):
    """Return the digest of the head's model, which the aggregator's answers must all lead to."""
    deployment.change_settings(max_versions=HEAD_VERSION)
    deployment.start_training(create_trainer(step))
    expected_digest = deployment.wait_for_version(HEAD_VERSION).manifest.model.digest
    deployment.stop_sites(*ALL_SITES)

    model = fetch_from_aggregator(deployment, f"/v1/versions/{HEAD_VERSION}/model")
    assert compute_digest(model) == expected_digest
    path = get_catch_up_path(1, HEAD_VERSION)
    catch_up = decode(fetch_from_aggregator(deployment, path), CatchUp)
    delta = fetch_from_aggregator(deployment, f"{path}/{catch_up.delta.digest.hex()}")
    base = Model(fetch_from_aggregator(deployment, "/v1/versions/1/model"))
    assert compute_digest(apply_delta(base, delta).data) == expected_digest
    return expected_digest


def test_running_aggregator_serves_the_new_version_under_a_reused_number(tmp_path):
    with create_deployment_with_aggregator(tmp_path) as deployment:
        cluster = deployment.cluster
        discarded_digest = train_and_check_aggregator(deployment, 1)
        cluster.stop_nodes("replica-1")
        command = ("coordinator", "recover", cluster.nodes["replica-1"].path, "--version", 1)
        output = run_command(*command, "--yes", "--accept-disclosure").stdout
        accept_loss(output, deployment.path)
        for site_id in ALL_SITES:
            accept_loss(output, deployment.get_site_directory(site_id).path)
        cluster.start_nodes("replica-1")

        assert train_and_check_aggregator(deployment, 2) != discarded_digest
