"""Damage to the ledger costs nothing while one copy of each entry exists. A loss is named."""

import shutil

import pytest

from secagg.protocol.rounds.state import get_attempt_key, get_version_key
from secagg.storage.ledger.directory import open_node_ledger
from tests.integration.base_case import ALL_SITES, assert_version
from tests.support.commands import read_json_output, run_command
from tests.support.ledger_files import (
    DAMAGES,
    destroy_files,
    find_entry_paths,
    read_all_records,
    read_head,
)
from tests.support.replica_group import Replica, wait_until

AUDIT_PREFIX = "secagg/audit/"


def read_history(deployment):
    """Return what users can read of the records."""
    report = read_json_output("model", "verify", deployment.path, "--timeout", 90)
    commands = read_json_output("audit", deployment.path, "--timeout", 90)
    rosters = deployment.call_client(lambda client: client.list_rosters())
    return report["model_count"], commands, rosters, deployment.list_attempts()


def wait_for_whole_ledgers(deployment):
    """Wait until every replica votes, and has stored and noted the same entries."""
    nodes = deployment.cluster.nodes.values()

    def have_same_release():
        released_ids = {open_node_ledger(node).read_released() for node in nodes}
        return released_ids == {read_head(node).id for node in nodes} and len(released_ids) == 1

    deployment.wait_for_all_votes()
    wait_until(have_same_release, "the ledgers are equal")


def train_and_stop(create_deployment, replica_count):
    """Return a stopped deployment with two versions and a later command, and its history."""
    deployment = create_deployment(replica_count=replica_count, max_versions=2)
    deployment.start_training()
    deployment.wait_for_version(2)
    deployment.change_settings(paused=True)
    for name in deployment.cluster.nodes:
        deployment.wait_until_complete(name)
    history = read_history(deployment)
    wait_for_whole_ledgers(deployment)
    deployment.cluster.stop_nodes(*deployment.cluster.nodes)
    return deployment, history


def continue_training(deployment):
    run_command("authority", "sync", deployment.path, "--timeout", 90)
    deployment.change_settings(max_versions=3, paused=False)
    assert_version(deployment, 3, ALL_SITES)


def keep_only_first_disk(deployment):
    node, *others = deployment.cluster.nodes.values()
    for other in others:
        deployment.cluster.wipe_node(other.config.name)
    return node


def recover(node, *options):
    result = run_command("coordinator", "recover", node.path, "--yes", *options)
    return " ".join((result.stdout + result.stderr).split())


def damage_one_copy_of_each_file(node):
    """Every kind of damage hits the first copy of some entry, and the second copy of another."""
    ledger = open_node_ledger(node)
    for index, entry_id in enumerate(ledger.list_ids()):
        if all(path.exists() for path in ledger.list_paths(entry_id)):
            damage = list(DAMAGES)[index % len(DAMAGES)]
            destroy_files([ledger.list_paths(entry_id)[index % 3 % 2]], damage)
    destroy_files([ledger.path / "released"])


def test_single_replica_restarts_unaided_with_one_copy_of_each_entry(create_deployment):
    deployment, history = train_and_stop(create_deployment, 1)
    [node] = deployment.cluster.nodes.values()
    damage_one_copy_of_each_file(node)

    deployment.cluster.start_all_nodes()

    assert read_history(deployment) == history
    continue_training(deployment)


@pytest.mark.parametrize("damage", DAMAGES)
def test_cluster_restarts_unaided_while_any_disk_has_each_entry(create_deployment, damage):
    deployment, history = train_and_stop(create_deployment, 3)
    nodes = list(deployment.cluster.nodes.values())
    records = read_all_records(nodes[0])
    headers = open_node_ledger(nodes[0]).read_headers().values()
    for index, header in enumerate(item for item in headers if item.has_records):
        for node in nodes[: index % 3] + nodes[index % 3 + 1 :]:
            destroy_files(open_node_ledger(node).list_paths(header.id), damage)

    deployment.cluster.start_all_nodes()

    assert read_history(deployment) == history
    for node in nodes:
        wait_until(lambda node=node: read_all_records(node) == records, "the ledger is repaired")
    continue_training(deployment)


def test_last_disk_loses_nothing_with_one_copy_of_each_entry(create_deployment):
    deployment, history = train_and_stop(create_deployment, 3)
    node = keep_only_first_disk(deployment)
    damage_one_copy_of_each_file(node)

    output = recover(node)

    assert "is at version 2" in output and "Lost" not in output
    deployment.cluster.start_all_nodes()
    assert read_history(deployment) == history
    continue_training(deployment)


@pytest.mark.parametrize("source", ["running_peer", "stopped_disk", "backup"])
def test_recover_takes_destroyed_entries_from_any_source(create_deployment, tmp_path, source):
    deployment, history = train_and_stop(create_deployment, 3)
    cluster = deployment.cluster
    damaged, intact, lost = cluster.nodes.values()
    if source == "backup":
        cluster.start_all_nodes()
        run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
        cluster.stop_nodes(*cluster.nodes)
        cluster.wipe_node(intact.config.name)
    cluster.wipe_node(lost.config.name)
    keys = (get_version_key(0), get_version_key(1), AUDIT_PREFIX)
    destroy_files([path for key in keys for path in find_entry_paths(damaged, key)])
    options = {"stopped_disk": ("--from", intact.path), "backup": ("--from", tmp_path / "backup")}
    if source == "running_peer":
        cluster.start_nodes(intact.config.name)
        Replica(intact.path).wait_for_reason("unreachable")

    output = recover(damaged, *options.get(source, ()))

    assert "Lost" not in output
    cluster.start_all_nodes()
    assert read_history(deployment) == history


@pytest.mark.parametrize("replica_count", [1, 3])
def test_recover_names_a_command_of_which_no_copy_exists(
    create_deployment, tmp_path, replica_count
):
    deployment, (model_count, commands, *rest) = train_and_stop(create_deployment, replica_count)
    node = keep_only_first_disk(deployment)
    paths = find_entry_paths(node, AUDIT_PREFIX)
    # The first entry holds version 0 and the roster, which the node's other files determine.
    destroy_files([*paths, *find_entry_paths(node, get_version_key(0))])
    assert (
        paths[0].name
        in run_command("coordinator", "recover", node.path, expected_exit_code=1).stdout
    )

    assert paths[0].name in recover(node)
    assert "Lost" not in recover(node)  # The loss has been accepted.

    deployment.cluster.start_all_nodes()
    assert read_history(deployment) == (model_count, commands[1:], *rest)
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    continue_training(deployment)


def test_training_continues_without_any_copy_of_the_newest_state(create_deployment):
    deployment, history = train_and_stop(create_deployment, 1)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.cluster.start_nodes(name)
    wait_for_whole_ledgers(deployment)
    deployment.cluster.stop_nodes(name)
    head = read_head(node)
    assert not head.records
    destroy_files(open_node_ledger(node).list_paths(head.id))
    deployment.cluster.start_nodes(name)
    Replica(node.path).wait_for_reason("secagg coordinator recover")
    deployment.cluster.stop_nodes(name)

    assert str(head.id) in recover(node)

    deployment.cluster.start_nodes(name)
    assert read_history(deployment) == history
    settings = deployment.get_status().settings
    assert (settings.max_versions, settings.paused) == (2, True)
    continue_training(deployment)


def test_newest_version_outlasts_every_copy_of_its_entry(create_deployment):
    """The next entry's state repeats the manifest and the attempt's record."""
    deployment, history = train_and_stop(create_deployment, 3)
    node = keep_only_first_disk(deployment)
    destroy_files(find_entry_paths(node, get_attempt_key(history[-1][-1].attempt)))

    assert "is at version 2" in recover(node)

    deployment.cluster.start_all_nodes()
    assert read_history(deployment) == history


def test_restore_over_a_damaged_disk_keeps_its_later_commands(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=3)
    node = deployment.cluster.nodes["replica-1"]
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    for max_versions in (7, 8):
        deployment.change_settings(max_versions=max_versions)
    expected_records = read_json_output("audit", deployment.path, "--timeout", 90)
    wait_for_whole_ledgers(deployment)
    deployment.cluster.stop_nodes(*deployment.cluster.nodes)
    damage_one_copy_of_each_file(node)

    run_command("restore", tmp_path / "backup", node.path, "--yes")

    deployment.cluster.start_all_nodes()
    assert read_json_output("audit", deployment.path, "--timeout", 90) == expected_records


def test_successor_of_a_single_replica_waits_for_a_restore(create_deployment, tmp_path):
    deployment = create_deployment(max_versions=1)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(1)
    run_command("backup", deployment.path, tmp_path / "backup")
    deployment.cluster.stop_nodes(name)
    shutil.move(node.path, tmp_path / "lost")

    output = run_command("coordinator", "replace", deployment.path, name, "--offline").stdout
    deployment.cluster.start_nodes(name)

    Replica(node.path).wait_for_reason("secagg restore")
    assert "secagg restore BACKUP" in output
    deployment.cluster.stop_nodes(name)
    run_command("restore", tmp_path / "backup", node.path, "--yes")
    deployment.cluster.start_nodes(name)
    assert deployment.get_status().head_version == 1
