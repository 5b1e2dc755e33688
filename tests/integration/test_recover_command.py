"""What `secagg coordinator recover` refuses, what it asks, and which history it selects."""

import asyncio
import shutil

import pytest

from secagg.administration.queries.watermark import accept_lost_versions
from secagg.cluster.first_boot import prepare_first_boot
from secagg.errors import ConfigurationError
from secagg.protocol.rounds.state import get_version_key
from secagg.storage.ledger.directory import open_node_ledger
from tests.integration.deployment import Deployment
from tests.integration.test_corrupt_state import (
    continue_training,
    keep_only_first_disk,
    read_history,
    recover,
    train_and_stop,
    wait_for_whole_ledgers,
)
from tests.integration.test_single_replica_rollback import roll_back_machine
from tests.support.commands import read_error_output, run_command
from tests.support.ledger_files import destroy_files, find_entry_paths, read_stored_state
from tests.support.replica_group import Replica, wait_until


def read_ledger_files(node):
    paths = node.ledger_directory.rglob("*")
    return {path: path.read_bytes() for path in paths if path.is_file()}


def test_refusals_leave_the_ledger_unchanged(create_deployment, tmp_path):
    deployment, _ = train_and_stop(create_deployment, 3)
    node = keep_only_first_disk(deployment)
    [other_node] = Deployment(tmp_path / "other").cluster.nodes.values()
    expected_files = read_ledger_files(node)

    def read_refusal(*options):
        return " ".join(read_error_output("coordinator", "recover", node.path, *options).split())

    assert "replica-2, replica-3, which did not answer, will be lost" in read_refusal()
    assert "discard versions 1 to 2" in read_refusal("--version", 0, "--accept-disclosure")
    assert "expected 0 to 2" in read_refusal("--yes", "--version", 3)
    assert "neither ledger/ nor" in read_refusal("--yes", "--from", tmp_path / "absent")
    assert "another federation" in read_refusal("--yes", "--from", other_node.path)
    with pytest.raises(ConfigurationError, match="already holds"):
        prepare_first_boot(node)
    assert read_ledger_files(node) == expected_files


def test_lost_record_of_an_earlier_version_is_named_and_needs_an_explicit_version(
    create_deployment,
):
    deployment, _ = train_and_stop(create_deployment, 1)
    [node] = deployment.cluster.nodes.values()
    destroy_files(find_entry_paths(node, get_version_key(1)))

    refusal = " ".join(read_error_output("coordinator", "recover", node.path, "--yes").split())

    assert "the record of version(s) 1;" in refusal and "pass --version 0" in refusal
    assert "is at version 0" in recover(node, "--version", 0, "--accept-disclosure")


def test_empty_disk_recovers_from_an_offered_disk(create_deployment, tmp_path):
    deployment, history = train_and_stop(create_deployment, 3)
    node = keep_only_first_disk(deployment)
    offered_path = shutil.move(node.data_directory, tmp_path / "disk")

    assert "is at version 2" in recover(node, "--from", offered_path)

    deployment.cluster.start_all_nodes()
    assert read_history(deployment) == history


def test_unused_recovery_is_only_as_recent_as_its_source(create_deployment):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    recent, _, stale = cluster.nodes.values()
    wait_for_whole_ledgers(deployment)
    cluster.stop_nodes(stale.config.name)
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete(recent.config.name)
    cluster.stop_nodes(*cluster.nodes)
    assert "is at version 0" in recover(stale)

    assert "is at version 1" in recover(stale, "--from", recent.path)


def test_old_backup_discards_nothing_that_followed_a_restore(create_deployment, tmp_path):
    """A single replica continues the generation of its recovery entry."""
    deployment, _ = train_and_stop(create_deployment, 1)
    cluster = deployment.cluster
    [(name, node)] = cluster.nodes.items()
    cluster.start_nodes(name)
    wait_for_whole_ledgers(deployment)  # The backup's head is the claim, which has no records.
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    cluster.wipe_node(name)
    run_command("restore", tmp_path / "backup", node.path, "--yes")
    cluster.start_nodes(name)
    deployment.change_settings(max_versions=77)
    history = read_history(deployment)
    cluster.stop_nodes(name)

    recover(node, "--from", tmp_path / "backup")

    cluster.start_nodes(name)
    assert read_history(deployment) == history


def test_backup_from_before_a_rollback_does_not_replace_the_disks_history(
    create_deployment, tmp_path
):
    deployment, _ = train_and_stop(create_deployment, 1)
    cluster = deployment.cluster
    [(name, node)] = cluster.nodes.items()
    cluster.snapshot_node(name, "earlier")
    cluster.start_nodes(name)
    for max_versions in range(70, 76):
        deployment.change_settings(max_versions=max_versions)
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    cluster.stop_nodes(name)
    roll_back_machine(cluster, name, "earlier")
    cluster.start_nodes(name)
    deployment.change_settings(max_versions=77)
    wait_for_whole_ledgers(deployment)
    cluster.stop_nodes(name)
    expected_files = read_ledger_files(node)

    arguments = ("coordinator", "recover", node.path, "--yes", "--from", tmp_path / "backup")

    assert "continue this disk's history" in " ".join(read_error_output(*arguments).split())
    assert read_ledger_files(node) == expected_files


def test_recover_ends_the_wait_after_two_unaware_recoveries(create_deployment):
    deployment, history = train_and_stop(create_deployment, 3)
    cluster = deployment.cluster
    kept, discarded, third = cluster.nodes.values()
    recover(kept)
    recover(discarded, "--version", 1, "--accept-disclosure")
    cluster.start_nodes(kept.config.name, discarded.config.name)
    Replica(kept.path).wait_for_reason("two histories")
    cluster.start_nodes(third.config.name)
    Replica(third.path).wait_for_reason("two histories")
    cluster.stop_nodes(kept.config.name)

    assert "ends with version 1" in recover(kept)

    cluster.start_nodes(kept.config.name)
    assert read_history(deployment) == history
    wait_until(open_node_ledger(discarded).forks.list_ids, "the other recovery is kept aside")


def test_abandoned_recovery_beside_an_empty_disk_does_not_take_effect(create_deployment):
    deployment, _ = train_and_stop(create_deployment, 3)
    cluster = deployment.cluster
    abandoned, used, third = (node.config.name for node in cluster.nodes.values())
    recover(cluster.nodes[abandoned])
    recover(node := cluster.nodes[used])
    cluster.start_nodes(used, third)
    deployment.start_training()
    continue_training(deployment)
    expected_head = deployment.call_client(lambda client: client.get_head())
    deployment.wait_until_complete(used)
    cluster.stop_nodes(used)
    cluster.wipe_node(third)

    cluster.start_nodes(abandoned, third)

    waiting = Replica(cluster.nodes[abandoned].path)
    waiting.wait_for_reason("an absent replica may hold a later history")
    cluster.start_nodes(used)
    waiting.wait_for_reason("two histories")
    cluster.stop_nodes(used)
    assert "is at version 3" in recover(node)
    cluster.start_nodes(used)
    deployment.get_status()
    assert deployment.call_client(lambda client: client.get_head()) == expected_head
    for name in (abandoned, third):
        deployment.wait_until_complete(name)
    assert deployment.call_client(lambda client: client.get_head()) == expected_head


@pytest.mark.parametrize("has_majority", [True, False])
def test_restore_discards_no_version_of_a_replica_that_did_not_answer(
    create_deployment, tmp_path, has_majority
):
    deployment, backup_path = create_deployment(replica_count=3), tmp_path / "backup"
    cluster = deployment.cluster
    target, holder, third = cluster.nodes.values()
    run_command("backup", deployment.path, backup_path, "--timeout", 90)
    deployment.start_training()
    deployment.wait_for_version(1)
    expected_head = deployment.call_client(lambda client: client.get_head())
    deployment.wait_until_complete(holder.config.name)
    wait_for_whole_ledgers(deployment)
    cluster.stop_nodes(*cluster.nodes)
    for node in [target] if has_majority else [target, third]:
        cluster.wipe_node(node.config.name)
    prompt = " ".join(read_error_output("restore", backup_path, target.path).split())
    assert "replica-2, replica-3, which did not answer, will be lost" in prompt
    run_command("restore", backup_path, target.path, "--yes")

    cluster.start_nodes(target.config.name, holder.config.name)

    Replica(target.path).wait_for_reason("replica-2 holds versions up to 1")
    cluster.start_nodes(third.config.name)
    if not has_majority:
        Replica(third.path).wait_for_reason("replica-2 holds versions up to 1")
        cluster.stop_nodes(target.config.name)
        assert "is at version 1" in recover(target)
        cluster.start_nodes(target.config.name)
    assert deployment.get_status().head_version == 1
    assert deployment.call_client(lambda client: client.get_head()) == expected_head
    deployment.wait_until_complete(target.config.name)


def test_three_replicas_return_to_the_discarded_versions(create_deployment, tmp_path):
    """A backup of the recovered cluster continues afterwards."""
    deployment, _ = train_and_stop(create_deployment, 3)
    cluster, backup_path = deployment.cluster, tmp_path / "backup"
    recovered, holder, _ = cluster.nodes.values()
    expected_head = read_stored_state(holder).head
    recover(recovered, "--version", 1, "--accept-disclosure")
    cluster.start_nodes(recovered.config.name, holder.config.name)
    digest = read_stored_state(recovered).head_digest
    asyncio.run(accept_lost_versions(deployment.federation.operator_directory, 1, digest))
    assert deployment.get_status().head_version == 1
    run_command("authority", "sync", deployment.path, "--timeout", 90)
    run_command("backup", deployment.path, backup_path, "--timeout", 90)
    cluster.stop_nodes(*cluster.nodes)

    assert "is at version 2" in recover(holder, "--from", open_node_ledger(holder).forks.path)

    cluster.start_nodes(holder.config.name, recovered.config.name)
    assert deployment.get_status().head_version == 2
    cluster.start_all_nodes()
    for name in cluster.nodes:
        deployment.wait_until_complete(name)
    assert deployment.call_client(lambda client: client.get_head()).data == expected_head
    output = run_command("backup", deployment.path, backup_path, "--timeout", 90).stdout
    assert "versions 0 to 2" in " ".join(output.split())
    continue_training(deployment)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PROM-113: no reachable disk has the recovery entry"
)
def test_another_replica_undoes_a_recovery_before_the_restart(create_deployment):
    deployment, _ = train_and_stop(create_deployment, 3)
    recovered, holder, _ = deployment.cluster.nodes.values()
    recover(recovered, "--version", 1, "--accept-disclosure")

    recover(holder, "--from", open_node_ledger(holder).forks.path)

    deployment.cluster.start_all_nodes()
    assert deployment.get_status().head_version == 2
