"""A single replica stops once a site shows it a version that its disk has lost."""

import asyncio

import pytest

from secagg.cluster.high_water_mark import HighWaterMark
from secagg.cluster.migration.single_replica import migrate_single_replica
from secagg.cluster.receipts import HeadReceipts, invalidate_job_receipts, invalidate_receipts
from secagg.cluster.status import read_supervisor_status
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.storage.ledger.directory import open_node_ledger
from tests.integration import test_jobs
from tests.integration.archive_trainer import train
from tests.support.commands import run_command
from tests.support.corruption import flip_bit
from tests.support.federations import create_small_federation
from tests.support.ledger_files import write_records
from tests.support.replica_group import wait_until
from tests.upgrade.released import extract_archive


def roll_back_machine(cluster, name, label):
    """A snapshot of the whole node directory leaves no evidence outside `data` either."""
    cluster.roll_back_node(name, label)
    HighWaterMark(cluster.nodes[name]).path.unlink(missing_ok=True)


def test_rolled_back_replica_waits_until_the_operator_accepts_the_loss(create_deployment):
    deployment = create_deployment(replica_count=1, max_versions=1)
    cluster, ((name, node),) = deployment.cluster, deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(1)
    cluster.snapshot_node(name, "version-1")
    deployment.change_settings(max_versions=3)
    deployment.wait_for_version(3)

    def wait_for_refusal():
        wait_until(
            lambda: "which its disk lacks" in read_supervisor_status(node).reason, "it stops"
        )

    roll_back_machine(cluster, name, "version-1")
    cluster.start_nodes(name)
    wait_for_refusal()
    cluster.stop_nodes(name)
    cluster.start_nodes(name)
    wait_for_refusal()
    assert cluster.get_log_path(name).read_text().count("supervisor is serving") == 2

    cluster.stop_nodes(name)
    run_command("coordinator", "recover", node.path, "--yes")
    cluster.start_nodes(name)
    wait_until(lambda: read_supervisor_status(node).state == "serving", "it serves again")
    assert asyncio.run(HeadReceipts(node).find_rollback()) is None


def test_site_cannot_forge_a_receipt(tmp_path):
    [node] = create_small_federation(tmp_path / "federation").node_directories
    receipts = HeadReceipts(node)
    for receipt in (b"", bytes(24), (9).to_bytes(8) + receipts.create_receipt(1)[8:]):
        receipts.store_receipt(receipt, head_version=1)
        assert asyncio.run(HeadReceipts(node).find_rollback()) is None
    receipts.store_receipt(receipts.create_receipt(9), head_version=1)
    assert "version 9" in asyncio.run(HeadReceipts(node).find_rollback())


def test_second_upgrade_ignores_the_receipts_of_jobs_from_before_the_downgrade(tmp_path):
    [node] = extract_archive(tmp_path, 1, 2).node_directories
    job_receipt = HeadReceipts(node, "demand").create_receipt(3)
    default_receipt = HeadReceipts(node).create_receipt(99)

    migrate_single_replica(node)

    HeadReceipts(node, "demand").store_receipt(job_receipt, head_version=0)
    assert asyncio.run(HeadReceipts(node).find_rollback()) is None
    HeadReceipts(node).store_receipt(default_receipt, head_version=0)
    assert "version 99" in asyncio.run(HeadReceipts(node).find_rollback())


def test_site_reveals_a_rollback_to_before_the_creation_of_its_job(create_deployment):
    deployment = create_deployment(replica_count=1)
    cluster, ((name, node),) = deployment.cluster, deployment.cluster.nodes.items()
    deployment.get_status()
    cluster.snapshot_node(name, "without-job")
    test_jobs.create_job(deployment)
    for site_id in deployment.site_ids:
        deployment.start_site_process(site_id, f"--job={test_jobs.JOB}={train.__module__}:train")
    test_jobs.resume_job(deployment, test_jobs.JOB, 3)
    test_jobs.wait_for_version(deployment, test_jobs.JOB, 3)

    roll_back_machine(cluster, name, "without-job")
    cluster.start_nodes(name)

    expected_reason = f"of job {test_jobs.JOB}, which its disk lacks"
    wait_until(lambda: expected_reason in read_supervisor_status(node).reason, "it stops")


def test_mark_ends_with_a_recovery_or_a_migration_and_tolerates_damage(tmp_path):
    [node] = create_small_federation(tmp_path / "federation").node_directories
    ledger = open_node_ledger(node)
    for invalidate in (invalidate_receipts, invalidate_job_receipts, None):
        write_records(node, {})
        (mark := HighWaterMark(node)).store_released_id()
        assert mark.find_rollback() is None
        entry = ledger.read_entry(ledger.read_released())
        ledger.delete_entries([entry.id])
        assert str(entry.id) in mark.find_rollback()

        invalidate(node) if invalidate else flip_bit(mark.path, 100)

        assert mark.find_rollback() is None
        ledger.write_entries([entry])


@pytest.mark.parametrize(
    "roll_back",
    [
        pytest.param(LocalCluster.roll_back_node, id="data_directory"),
        pytest.param(
            roll_back_machine,
            marks=pytest.mark.xfail(strict=True, reason="LOSS-94: no disk has evidence of it"),
        ),
    ],
)
def test_rolled_back_replica_serves_nothing_before_a_site_connects(create_deployment, roll_back):
    deployment = create_deployment(replica_count=1, max_versions=1)
    cluster, ((name, node),) = deployment.cluster, deployment.cluster.nodes.items()
    deployment.get_status()
    cluster.snapshot_node(name, "version-0")
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.stop_sites(*deployment.site_ids)
    cluster.stop_nodes(name)
    roll_back(cluster, name, "version-0")

    cluster.start_nodes(name)

    wait_until(lambda: read_supervisor_status(node).state in ("serving", "waiting"), "it decides")
    assert read_supervisor_status(node).state == "waiting"
