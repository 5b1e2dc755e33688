"""Training continues after every sequence of recoveries, whatever the clocks and the backups."""

import asyncio
import shutil
import time
from unittest import mock

import pytest

from secagg.administration.recovery import recover as recovery
from secagg.protocol.incarnation import INCARNATION_SIZE
from secagg.protocol.verdict import Verdict
from tests.integration.base_case import ALL_SITES, assert_version
from tests.integration.steps import Gate
from tests.integration.test_status_records import (
    DAY_SECONDS,
    copy_directory,
    create_deployment_with_aggregator,
    stop_only_replica,
)
from tests.support.commands import read_json_output, run_command
from tests.support.replica_group import wait_until


def recover_with_clock_offset(node, offset_seconds):
    clock = mock.Mock(wraps=time, time=lambda: time.time() + offset_seconds)
    with mock.patch.object(recovery, "time", clock):
        asyncio.run(recovery.recover_from_disk(node))


def use_attempt_number(deployment):
    """Let every site join a run that publishes nothing, and stop the replica and the sites."""
    gates = [Gate("upload") for _ in ALL_SITES]
    for site_id, gate in zip(ALL_SITES, gates, strict=True):
        deployment.start_site_thread(site_id, observer=gate)
    deployment.start_training()
    wait_until(lambda: all(gate.has_reached_step.is_set() for gate in gates), "all have joined")
    attempt = deployment.get_status().attempt.attempt
    stop_only_replica(deployment)
    deployment.stop_sites(*ALL_SITES)
    return attempt


def read_incarnation(deployment, version):
    manifest = assert_version(deployment, version, ALL_SITES).manifest
    return manifest.model.attempt // INCARNATION_SIZE


@pytest.mark.parametrize("restores_authority", [False, True])
def test_second_recovery_of_one_disk_passes_the_numbers_of_the_first(
    create_deployment, tmp_path, restores_authority
):
    node = stop_only_replica(deployment := create_deployment())
    copy_directory(node.data_directory, tmp_path / "disk")
    copy_directory(deployment.path / "authority", tmp_path / "authority")
    recover_with_clock_offset(node, 30 * DAY_SECONDS)
    deployment.cluster.start_all_nodes()
    run_command("config", "set", deployment.path, "lost=true", "--timeout", 90)
    assert use_attempt_number(deployment) == INCARNATION_SIZE + 1

    copy_directory(tmp_path / "disk", node.data_directory)
    if restores_authority:
        copy_directory(tmp_path / "authority", deployment.path / "authority")
    recover_with_clock_offset(node, -30 * DAY_SECONDS)
    deployment.cluster.start_all_nodes()
    if restores_authority:  # No site is connected, so the authority signs incarnation 1 again.
        run_command("authority", "sync", deployment.path, "--timeout", 90)
    deployment.start_training()
    if restores_authority:
        status = deployment.wait_for_status(
            lambda item: item.reported_incarnation, "a site reports"
        )
        problem = status.problems[0]
        assert "used incarnation 1" in problem.cause and "authority sync" in problem.remedy
        assert deployment.wait_for_abort() and deployment.get_status().head_version == 0
        run_command("authority", "sync", deployment.path)

    assert read_incarnation(deployment, 1) == 2


def test_no_attempt_opens_until_the_authority_has_confirmed(create_deployment, tmp_path):
    node = stop_only_replica(deployment := create_deployment())
    operator_path = shutil.copytree(deployment.path / "operator", tmp_path / "operator")
    run_command("coordinator", "recover", node.path, "--yes")
    deployment.cluster.start_all_nodes()
    for site_id in ALL_SITES:
        deployment.start_site_thread(site_id)
    deployment.wait_for_connected_sites(len(ALL_SITES))

    result = run_command("resume", operator_path)

    assert "secagg authority sync" in " ".join((result.stdout + result.stderr).split())
    status = deployment.wait_for_status(
        lambda item: "authority sync" in (item.waiting_reason or ""), "the leader says why it waits"
    )
    assert status.problems[0].severity is Verdict.STALLED and status.last_attempt is None
    run_command("resume", deployment.path)
    assert read_incarnation(deployment, 1) == 1
    assert '"incarnation": 1' in str(read_json_output("audit", deployment.path)).replace("'", '"')


def test_running_aggregator_follows_each_restore_of_one_backup(tmp_path):
    with create_deployment_with_aggregator(tmp_path) as deployment:
        cluster, backup_path = deployment.cluster, tmp_path / "backup"
        run_command("backup", deployment.path, backup_path, "--timeout", 90)
        log_path = cluster.get_log_path("aggregator-1")

        def has_aggregator(status):
            return any(node.name == "aggregator-1" and node.is_connected for node in status.nodes)

        for restore_count in (1, 2):
            deployment.wait_for_status(has_aggregator, "the aggregator has linked")
            for max_versions in range(70, 75):  # The next restore has lower sequence numbers.
                deployment.change_settings(max_versions=max_versions)
            cluster.wipe_node("replica-1")
            run_command("restore", backup_path, cluster.nodes["replica-1"].path, "--yes")
            cluster.start_nodes("replica-1")
            wait_until(
                lambda count=restore_count: (
                    sum(
                        "core" in line and "continues another" in line
                        for line in log_path.read_text().splitlines()
                    )
                    == count
                ),
                "the aggregator's core has dropped the discarded state",
            )

        deployment.start_training()
        assert read_incarnation(deployment, 1) == 1
        assert has_aggregator(deployment.get_status())
