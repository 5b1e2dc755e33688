"""Training across node crashes, broken links and many rounds."""

import asyncio
import contextlib
import itertools
import math
import time

import numpy as np
import pytest

from secagg.administration.queries.verification import verify_chain
from secagg.protocol.messages import RevealAnswer
from secagg.transport.client import NodeClient
from secagg.transport.errors import ErrorCode, RequestError
from tests.integration.base_case import (
    ALL_SITES,
    MEAN_OF_ALL,
    SITE_B,
    assert_version,
    compute_mean,
)
from tests.integration.proxy import SiteProxy
from tests.integration.site_process import train_with_delay
from tests.integration.steps import Gate, StepObserver
from tests.support.commands import run_command
from tests.support.replica_group import wait_until

UPLOAD_BYTES = 10**6
LARGE_MODEL = {"weight": np.zeros(UPLOAD_BYTES // 4, np.float32)}


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize(("step", "free_site_count"), [("upload", 2), ("reveal", 1)])
def test_attempt_survives_kill_of_the_leader(
    create_deployment, replica_count, step, free_site_count
):
    # A single replica is away for as long as its restart takes.
    deployment = create_deployment(replica_count=replica_count, round_seconds=600)
    gates = [Gate(step) for _ in ALL_SITES]
    for gate in gates[:free_site_count]:
        gate.open()
    for site_id, gate in zip(ALL_SITES, gates, strict=True):
        deployment.start_site_thread(site_id, observer=gate)
    deployment.wait_for_all_votes()
    deployment.start_training()
    wait_until(lambda: all(gate.has_reached_step.is_set() for gate in gates), "sites reach step")
    wait_until(
        lambda: all(gates[0].run in dict(gate.upload_digests) for gate in gates[:free_site_count]),
        "the first uploads are acknowledged",
    )
    leader = deployment.get_status().leader

    deployment.cluster.kill_nodes(leader)
    for gate in gates:
        gate.open()
    if replica_count > 1:
        deployment.wait_for_version(1)
    deployment.cluster.start_nodes(leader)

    assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)
    assert [attempt.version for attempt in deployment.list_attempts()] == [1]
    for gate in gates:
        # Each answer holds one share for each site, so a second kind needs a different answer.
        answers = {item for item in gate.sent_messages if isinstance(item, RevealAnswer)}
        assert len(answers) == len({(answer.run, answer.opens_vector) for answer in answers})
    deployment.wait_until_complete(leader)
    deployment.cluster.kill_nodes(*(name for name in deployment.cluster.nodes if name != leader))
    assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)


@pytest.mark.parametrize(
    ("replica_count", "fault", "fraction", "bytes_per_second"),
    [
        pytest.param(3, "drop_replies", 0.95, float("inf"), id="lost_acknowledgement"),
        pytest.param(1, "cut", 0.6, 250_000, id="cut_at_60_percent_of_2_mbps"),
    ],
)
def test_repeated_upload_counts_once(
    create_deployment, replica_count, fault, fraction, bytes_per_second
):
    deployment = create_deployment(model=LARGE_MODEL, replica_count=replica_count)
    directory = deployment.get_site_directory(SITE_B)
    observer = StepObserver()
    proxy = SiteProxy(
        directory, fault, lambda: fraction * (observer.upload_size or math.inf), bytes_per_second
    )
    with contextlib.closing(proxy):
        deployment.start_site_thread(SITE_B, observer=observer)
        deployment.start_training()

        assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)

    assert proxy.has_triggered
    assert len(deployment.list_attempts()) == 1
    if fault == "cut":
        assert proxy.upstream_bytes < 1.5 * observer.upload_size  # It resumed at its offset.


def test_200_rounds_with_random_delays(create_deployment, tmp_path):
    deployment = create_deployment(10, max_versions=200, round_seconds=600)

    async def send_stale_upload():
        async with NodeClient(deployment.get_site_directory(deployment.site_ids[0])) as client:
            path = f"/v1/uploads/{observer.run.hex()}"
            await client.request(
                client.endpoints[0], "PUT", path, params={"offset": 0}, body=bytes(upload_size)
            )

    observer = StepObserver()
    deployment.start_site_thread(deployment.site_ids[0], train_with_delay, observer)
    for site_id in deployment.site_ids[1:]:
        deployment.start_site_process(site_id, trainer="train_with_delay")
    deployment.start_training()
    for version in range(10, 201, 10):
        deployment.wait_for_version(version)
        upload_size = observer.upload_size
        with pytest.raises(RequestError) as refusal:
            asyncio.run(send_stale_upload())
        assert refusal.value.code is ErrorCode.UPLOAD_CLOSED

    versions = deployment.list_versions(1)
    assert [sorted(version.survivor_ids) for version in versions] == [deployment.site_ids] * 200
    assert deployment.call_client(verify_chain).model_count == 201
    error = deployment.read_model(200)["weight"] - 200 * compute_mean(deployment.site_ids)
    assert np.abs(error).max() <= sum(version.manifest.error_bound for version in versions)

    # This chain exceeds one page of evidence and one transaction of a restore.
    run_command("backup", deployment.path, tmp_path / "backup")
    deployment.cluster.stop_nodes(*deployment.cluster.nodes)
    run_command("restore", tmp_path / "backup", deployment.cluster.nodes["replica-1"].path, "--yes")
    deployment.cluster.start_all_nodes()
    assert deployment.list_versions(1) == versions


def test_cadence_does_not_drift_across_a_failover(create_deployment):
    period, outage_seconds = 10, 4
    deployment = create_deployment(
        replica_count=3, round_seconds=period, back_to_back=False, max_versions=4
    )
    deployment.wait_for_all_votes()
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_for_all_votes()  # The first wait keeps this one from taking a period.
    origin, leader = deployment.list_attempts()[0].opened_at, deployment.get_status().leader
    follower = next(name for name in deployment.cluster.nodes if name != leader)

    # No quorum exists until well into the next slot, so that one attempt opens late.
    deployment.cluster.kill_nodes(leader)
    deployment.cluster.pause_nodes(follower)
    time.sleep(period - (time.time() - origin) % period + outage_seconds)
    resumed_at = time.time()
    deployment.cluster.resume_nodes(follower)

    assert_version(deployment, 4)
    offsets = []
    for previous, record in itertools.pairwise(deployment.list_attempts()):
        slot, offset = divmod(record.opened_at - origin + 0.01, period)
        if previous.version:
            assert slot > (previous.opened_at - origin + 0.01) // period
            offsets += [offset] if previous.opened_at > resumed_at else []
    # A schedule that restarted from the late attempt would keep an offset of the whole outage.
    assert min(offsets) < outage_seconds / 2
