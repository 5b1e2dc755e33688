"""Catch-up deltas from real nodes."""

import asyncio

import numpy as np
import pytest

from secagg import TrainResult
from secagg.concurrency import retry_until_available
from secagg.protocol.catch_up import CatchUp, get_catch_up_path
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import compute_digest, decode
from secagg.site.models import download_plan
from secagg.site.observer import SiteObserver
from secagg.transport.client import NodeClient
from secagg.transport.errors import ErrorCode, RequestError
from tests.integration.deployment import Deployment

VALUE_COUNT = 500_000
LATE_SITE = "site-5"


def train(model, context):
    generator = np.random.default_rng([context.version, int(context.site_id.split("-")[1])])
    return TrainResult({"weight": model["weight"] + 1e-5 * generator.normal(size=VALUE_COUNT)}, 10)


class DownloadCounter(SiteObserver):
    byte_count = 0

    def on_transferred(self, *, downloaded_bytes=0, uploaded_bytes=0):
        self.byte_count += downloaded_bytes


def fetch_body(deployment, node_index, path):
    async def fetch_until_served():
        async with NodeClient(deployment.get_site_directory(LATE_SITE)) as client:
            while True:
                try:
                    return await client.request(client.endpoints[node_index], "GET", path)
                except RequestError as error:
                    if error.code not in (ErrorCode.BUSY, ErrorCode.NOT_FOUND):
                        raise

    return asyncio.run(asyncio.wait_for(fetch_until_served(), 120))


def assert_nodes_serve_one_exact_catch_up(deployment):
    """One node's file is corrupted first."""
    path, head = get_catch_up_path(1, 5), deployment.wait_for_version(5).manifest
    [catch_up] = {decode(fetch_body(deployment, index, path), CatchUp) for index in range(3)}
    delta_path = f"{path}/{catch_up.delta.digest.hex()}"
    base = Model(fetch_body(deployment, 0, "/v1/versions/1/model"))
    directory = deployment.cluster.nodes["replica-1"].get_catch_up_directory()
    (directory / "5" / catch_up.delta.digest.hex()).write_bytes(bytes(catch_up.delta.size))

    async def fetch_despite_corruption():
        return await retry_until_available(
            lambda: asyncio.to_thread(fetch_body, deployment, 0, delta_path), 0.05
        )

    delta = asyncio.run(fetch_despite_corruption())

    assert catch_up.base_digest == compute_digest(base.data)
    assert compute_digest(apply_delta(base, delta).data) == head.model.digest
    assert len(delta) < 1.5 * head.delta.size


def assert_node_refuses_other_catch_ups(deployment):
    other_digest_path = f"{get_catch_up_path(3, 5)}/{'0' * 64}"
    for path in (get_catch_up_path(0, 2), get_catch_up_path(5, 5), other_digest_path):
        with pytest.raises(RequestError) as raised:
            fetch_body(deployment, 0, path)
        assert raised.value.code is ErrorCode.BAD_REQUEST, path


def test_site_that_is_five_versions_behind_downloads_one_delta(tmp_path, monkeypatch):
    # By default, rounds as short as these would not wait for a catch-up.
    monkeypatch.setattr(download_plan, "_CATCH_UP_WAIT_FRACTION", 1e4)
    model = {"weight": np.random.default_rng(0).uniform(1, 2, VALUE_COUNT).astype(np.float32)}
    with Deployment(tmp_path / "federation", 5, model=model, replica_count=3) as deployment:
        deployment.start_training(train)
        deployment.wait_for_version(1)
        deployment.stop_sites(LATE_SITE)
        deployment.change_settings(max_versions=5)
        deployment.wait_for_version(5)
        assert_nodes_serve_one_exact_catch_up(deployment)
        assert_node_refuses_other_catch_ups(deployment)

        deployment.start_site_thread(LATE_SITE, train, counter := DownloadCounter())
        deployment.wait_for_connected_sites(5)
        deployment.change_settings(max_versions=6)
        record = deployment.wait_for_version(6)

    assert LATE_SITE in record.survivor_ids
    assert counter.byte_count < 0.5 * record.manifest.model.size
