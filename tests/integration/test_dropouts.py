"""Sites that vanish, stall or return at each step of a run."""

import asyncio
import contextlib
import json
import signal

import psutil
import pytest

from secagg.identity.tls import create_client_context
from secagg.protocol.operations import AbortReason, Exclusion
from tests.integration.base_case import (
    ALL_SITES,
    MEAN_OF_ALL,
    MEAN_WITHOUT_D,
    SITE_D,
    SITES_WITHOUT_D,
    assert_version,
)
from tests.integration.steps import Gate, StepObserver
from tests.support.replica_group import wait_until


@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
@pytest.mark.parametrize(
    "step", ["keys", "shares", "report", "upload", "uploaded", "confirm", "reveal"]
)
def test_dropout_is_counted_only_after_its_upload(create_deployment, step, signal_name):
    deployment = create_deployment()
    process = deployment.start_site_process(SITE_D, fault=f"{step}:{signal_name}")
    # A phase that closes at the threshold waits for site A, so that D always reaches the step.
    gate = Gate(step if step in ("confirm", "reveal") else None)
    deployment.start_site_thread(ALL_SITES[0], observer=gate)
    deployment.start_training()

    wait_until(lambda: has_received_signal(process), f"D reaches step {step}")
    gate.open()

    if step in ("keys", "shares", "report", "upload"):
        assert_version(deployment, 1, SITES_WITHOUT_D, MEAN_WITHOUT_D)
    else:
        assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)
    assert len(deployment.list_attempts()) == 1


def has_received_signal(process):
    return process.poll() is not None or psutil.Process(process.pid).status() == "stopped"


@pytest.mark.parametrize("step", ["keys", "shares", "report", "upload", "confirm", "reveal"])
def test_deadline_ends_wait_for_site_that_sends_only_heartbeats(create_deployment, step):
    deployment = create_deployment(round_seconds=16)
    deployment.start_site_thread(SITE_D, observer=Gate(step))
    deployment.start_training()

    is_counted = step in ("confirm", "reveal")
    assert_version(deployment, 1, ALL_SITES if is_counted else SITES_WITHOUT_D)
    [record] = deployment.list_attempts()
    reason = Exclusion.TRAINING_TIMED_OUT if step == "report" else Exclusion.MISSED_DEADLINE
    expected_exclusions = {} if is_counted else {SITE_D: reason}
    assert deployment.list_exclusions(record) == expected_exclusions


def test_deadline_ends_upload_of_one_byte_a_second(create_deployment):
    deployment = create_deployment(round_seconds=16)
    directory, sent_bytes = deployment.get_site_directory(SITE_D), bytearray()
    [endpoint] = directory.config.endpoints

    async def upload_slowly():
        _, writer = await asyncio.open_connection(
            endpoint.host, endpoint.port, ssl=create_client_context(directory)
        )
        writer.write(
            f"PUT /v1/uploads/{observer.run.hex()}?offset=0 HTTP/1.1\r\nHost: node\r\n"
            f"Content-Length: {observer.upload_size}\r\n\r\n".encode()
        )
        with contextlib.closing(writer):
            while True:
                writer.write(b"\0")
                sent_bytes.append(0)
                await asyncio.sleep(1)

    deployment.start_site_thread(
        SITE_D, observer=(observer := StepObserver("upload", upload_slowly))
    )
    deployment.start_training()

    assert_version(deployment, 1, SITES_WITHOUT_D, MEAN_WITHOUT_D)
    assert len(sent_bytes) > 1
    assert len(deployment.list_attempts()) == 1


def test_restarted_site_sits_out_the_run_and_joins_the_next(create_deployment):
    deployment = create_deployment(max_versions=2)
    process = deployment.start_site_process(SITE_D, fault="upload:SIGKILL")
    deployment.start_site_thread(ALL_SITES[0], observer=(gate := Gate("upload")))
    deployment.start_training()
    assert process.wait(120) == -signal.SIGKILL

    deployment.start_site_process(SITE_D)
    deployment.wait_for_status(
        lambda status: status.attempt.site_counts.get(Exclusion.RESTARTED), "D withdraws"
    )
    gate.open()

    assert_version(deployment, 1, SITES_WITHOUT_D, MEAN_WITHOUT_D)
    assert_version(deployment, 2, ALL_SITES, MEAN_OF_ALL)
    audit_path = deployment.get_site_directory(SITE_D).data_directory / "audit.jsonl"
    entries = map(json.loads, audit_path.read_text().splitlines())
    releases = [(entry["event"], entry["run"]) for entry in entries]
    assert len(releases) == len(set(releases))


@pytest.mark.parametrize(
    ("site_count", "min_survivors"),
    [(3, 3), (4, 3), (5, 4), (6, 4), (7, 5), (8, 6), (9, 6), (10, 7)],
)
def test_min_survivors_publish_and_one_fewer_aborts(create_deployment, site_count, min_survivors):
    deployment = create_deployment(site_count)
    assert deployment.federation.policy.min_survivors == min_survivors

    drop_sites_before_upload(deployment, deployment.site_ids[min_survivors - 1 :])
    record = deployment.wait_for_abort()

    assert record.abort_reason is AbortReason.TOO_FEW_SURVIVORS
    assert record.survivor_count == min_survivors - 1
    assert deployment.get_status().head_version == 0

    deployment.change_settings(paused=True)
    drop_sites_before_upload(deployment, deployment.site_ids[min_survivors:])

    assert_version(deployment, 1, deployment.site_ids[:min_survivors])


def drop_sites_before_upload(deployment, site_ids):
    gates = [Gate("upload") for _ in site_ids]
    for site_id, gate in zip(site_ids, gates, strict=True):
        deployment.start_site_thread(site_id, observer=gate)
    deployment.start_training()
    wait_until(lambda: all(gate.has_reached_step.is_set() for gate in gates), "uploads begin")
    deployment.stop_sites(*site_ids)
