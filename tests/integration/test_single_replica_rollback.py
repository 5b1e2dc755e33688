"""A single replica stops once a site shows it a version that its disk has lost."""

import asyncio

from secagg.cluster.receipts import HeadReceipts
from secagg.cluster.status import read_supervisor_status
from tests.support.commands import run_command
from tests.support.federations import create_small_federation
from tests.support.replica_group import wait_until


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

    cluster.roll_back_node(name, "version-1")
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
