"""The procedures of docs/operating, step by step through the command line."""

import json
import re
import shlex
import shutil

import pytest
from msgspec.structs import replace

from secagg.administration.authority.ports import allocate_ports
from secagg.administration.backups.directory import Backup
from secagg.administration.backups.verification import verify_backup
from secagg.cluster.high_water_mark import get_mark_path
from secagg.configuration import NodeDirectory, encode_config
from secagg.protocol.operations import AbortReason
from secagg.site.rounds.guard import Guard
from secagg.storage.blobs import BlobStore
from tests.integration.base_case import ALL_SITES, SITE_A, SITE_D, assert_version
from tests.integration.steps import Gate
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.federations import create_small_federation
from tests.support.ledger_files import read_head
from tests.support.replica_group import Replica, wait_until


def train_until(deployment, version, site_ids=ALL_SITES):
    deployment.change_settings(max_versions=version)
    return assert_version(deployment, version, site_ids)


def replace_machines(deployment, *names):
    deployment.cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(deployment.cluster.nodes[name].path)
        run_command("coordinator", "replace", deployment.path, name)


def accept_loss(restart_output, directory):
    """Run the command that `restore` or `recover` printed."""
    arguments = shlex.split(re.search(r"secagg (accept-loss .*)", restart_output)[1])
    return run_command(*(directory if item == "DIRECTORY" else item for item in arguments))


def resume_training(deployment):
    assert deployment.get_status().settings.paused
    run_command("authority", "sync", deployment.path)
    run_command("resume", deployment.path)


def test_replica_replacement(create_deployment):
    deployment = create_deployment(replica_count=3, max_versions=2)
    deployment.start_training()
    assert_version(deployment, 2, ALL_SITES)

    # In the end no original disk is left.
    for version, name in enumerate(deployment.cluster.nodes, 3):
        replace_machines(deployment, name)
        train_until(deployment, version)
        deployment.cluster.start_nodes(name)
        deployment.wait_until_complete(name)

    assert read_json_output("model", "verify", deployment.path)["model_count"] == 6


def test_successor_gets_the_edited_ports(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=3)
    cluster, (lost, *_) = deployment.cluster, deployment.cluster.nodes
    cluster.stop_nodes(*cluster.nodes)
    address, *addresses = cluster.nodes[lost].config.replicas
    address = replace(address, ports=replace(address.ports, supervisor=allocate_ports(1)[0]))
    for name, node in cluster.nodes.items():
        changes = {"address": address, "listen_ports": address.ports} if name == lost else {}
        config = replace(node.config, replicas=(address, *addresses), **changes)
        node.config_path.write_bytes(encode_config(config))
    cluster.start_all_nodes()
    deployment.get_status()
    expected = NodeDirectory(cluster.nodes[lost].path).config
    authority_path = tmp_path / "authority-machine"
    for name in ("authority", "operator"):
        shutil.copytree(deployment.path / name, authority_path / name)

    for path, option in ((authority_path, "--allow-loss"), (deployment.path, "--offline")):
        output_path = tmp_path / f"successor{option}"
        run_command(
            "coordinator", "replace", path, lost, option, "--output", output_path, "--timeout", 90
        )
        assert NodeDirectory(output_path).config == expected


def test_quorum_loss_with_a_current_disk_needs_no_step_at_the_sites(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=3, max_versions=2)
    deployment.start_training()
    expected = assert_version(deployment, 2, ALL_SITES)
    survivor, *lost_names = deployment.cluster.nodes
    deployment.wait_until_complete(survivor)
    replace_machines(deployment, *lost_names)
    # If the survivor leads, it still reports its settings until it notices the loss of the quorum.
    wait_until(
        lambda: run_command("status", deployment.path, expected_exit_code=None).returncode != 0,
        "no replica leads",
    )

    report = read_json_output("backup", deployment.path, tmp_path / "backup", "--timeout", 5)
    assert (report["head_version"], report["has_current_settings"]) == (2, False)
    arguments = ("coordinator", "recover", deployment.cluster.nodes[survivor].path, "--yes")
    assert "already running" in read_error_output(*arguments)
    deployment.cluster.stop_nodes(survivor)
    assert "is at version 2" in run_command(*arguments).stdout
    deployment.cluster.start_all_nodes()
    resume_training(deployment)

    train_until(deployment, 3)
    assert deployment.list_versions(2)[0] == expected
    assert "versions 0 to 2" in run_command("restore", tmp_path / "backup", "--dry-run").stdout


def test_quorum_loss_with_an_old_disk_keeps_files_and_needs_consent(create_deployment, caplog):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    deployment.start_training()
    deployment.wait_for_version(1)
    survivor, returning, lost = cluster.nodes
    deployment.wait_until_complete(survivor)
    deployment.wait_for_all_votes()
    cluster.stop_nodes(survivor)
    lost_version = train_until(deployment, 3)
    cluster.kill_nodes(returning)
    replace_machines(deployment, lost)
    cluster.start_nodes(lost)
    Replica(cluster.nodes[lost].path).wait_for_reason("unreachable")

    output = run_command("coordinator", "recover", cluster.nodes[survivor].path, "--yes").stdout
    cluster.start_nodes(survivor)
    wait_until(lambda: read_head(cluster.nodes[survivor]).start_digest, "the recovery is in use")
    cluster.start_nodes(returning)  # Any earlier, its later versions would stop the recovery.

    assert "is at version 1" in output
    wait_until(lambda: "records version 3" in read_list_error(deployment), "the loss is reported")
    accept_loss(output, deployment.path)
    consenting_sites = [site_id for site_id in ALL_SITES if site_id != SITE_D]
    deployment.stop_sites(*consenting_sites)
    for site_id in consenting_sites:
        accept_loss(output, deployment.get_site_directory(site_id).path)
        deployment.start_site_thread(site_id)
    guard_path = deployment.get_site_directory(SITE_D).data_directory / "guard.bin"
    guard_state = Guard(guard_path).state
    resume_training(deployment)
    deployment.change_settings(max_versions=4)
    # With the lost version 2, a sum without D would give the update of D.
    deployment.wait_for_status(
        lambda status: (
            (record := status.last_attempt) and record.abort_reason is AbortReason.RETRY_RULE
        ),
        "the retry rule aborts an attempt",
    )
    assert deployment.get_status().head_version == 1
    run_command("retry", "allow", deployment.path)
    train_until(deployment, 4, consenting_sites)

    # D has not consented, so it refuses the new chain even now that it is longer.
    deployment.change_settings(max_versions=5)
    assert_version(deployment, 5, consenting_sites)
    assert Guard(guard_path).state == guard_state
    assert "the version chain is forked" in caplog.text
    assert BlobStore(cluster.nodes[returning].blob_directory).has_blob(lost_version.manifest.model)
    kept_directory = deployment.get_site_directory(SITE_A).data_directory / "lost-versions"
    assert [path.name[:2] for path in kept_directory.iterdir()] == ["2-"]

    deployment.stop_sites(SITE_D)
    accept_loss(output, deployment.get_site_directory(SITE_D).path)
    deployment.start_training()
    train_until(deployment, 6)


def test_refused_recover_on_a_stale_replica_leaves_the_running_ones_alone(
    create_deployment, tmp_path
):
    deployment = create_deployment(replica_count=3)
    cluster, (stale, *others) = deployment.cluster, deployment.cluster.nodes
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete(stale)
    deployment.wait_for_all_votes()
    cluster.stop_nodes(stale)
    expected = train_until(deployment, 2)
    generation = read_head(cluster.nodes[others[0]]).generation

    arguments = ("coordinator", "recover", cluster.nodes[stale].path, "--version", 2, "--yes")
    assert "nothing was changed" in read_error_output(*arguments)
    run_command("backup", deployment.path, tmp_path / "backup")
    for command in (("coordinator", "recover"), ("restore", tmp_path / "backup")):
        output = read_error_output(*command, cluster.nodes[stale].path, "--yes")
        assert "are a serving majority" in output
    cluster.start_nodes(stale)

    deployment.wait_until_complete(stale)
    train_until(deployment, 3)
    assert deployment.list_versions(2)[0] == expected
    for name in (stale, *others):
        assert read_head(cluster.nodes[name]).generation == generation


def test_recovery_during_reveal_keeps_the_retry_rule(create_deployment):
    deployment = create_deployment()
    gates = [Gate("reveal") for _ in ALL_SITES]
    for site_id, gate in zip(ALL_SITES, gates, strict=True):
        deployment.start_site_thread(site_id, observer=gate)
    deployment.start_training()
    wait_until(gates[0].has_reached_step.is_set, "the survivor set is certified")
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.cluster.kill_nodes(name)
    deployment.stop_sites(SITE_D)
    for gate in gates:
        gate.open()

    run_command("coordinator", "recover", node.path, "--yes")
    deployment.cluster.start_all_nodes()
    resume_training(deployment)

    assert deployment.wait_for_abort().abort_reason is AbortReason.RETRY_RULE
    deployment.start_site_thread(SITE_D)
    assert_version(deployment, 1, ALL_SITES)


def test_files_of_published_versions_outlive_a_ledger_that_was_rolled_back(create_deployment):
    deployment = create_deployment()
    [(name, node)] = deployment.cluster.nodes.items()
    store = BlobStore(node.blob_directory)
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.cluster.stop_nodes(name)
    old_ledger = shutil.copytree(node.ledger_directory, deployment.path / "old-ledger")
    deployment.cluster.start_nodes(name)
    deployment.change_settings(max_versions=2)
    lost = deployment.wait_for_version(2).manifest
    directory = store.get_path(lost.model.attempt, lost.model.digest).parent
    wait_until(lambda: len(list(directory.glob("*.published"))) == 3, "the files are marked")
    deployment.stop_sites(*ALL_SITES)
    deployment.cluster.stop_nodes(name)
    shutil.rmtree(node.ledger_directory)
    old_ledger.rename(node.ledger_directory)
    get_mark_path(node).unlink()  # It would reveal the rollback, and the replica would wait.
    for path in (deployment.path / "operator", *(deployment.path / "sites").iterdir()):
        shutil.rmtree(path / "data")
    (unpublished_path := directory / ("00" * 32)).touch()

    deployment.cluster.start_nodes(name)
    deployment.start_training(absent_site_ids=ALL_SITES[:1])
    deployment.change_settings(max_versions=2)

    assert deployment.wait_for_version(2).manifest.model != lost.model
    wait_until(lambda: not unpublished_path.exists(), "the attempt is pruned")
    assert all(map(store.has_blob, lost.blobs))


def read_list_error(deployment):
    """A replica of a discarded branch answers until it learns of the recovery."""
    arguments = ("model", "list", deployment.path, "--timeout", 1)
    return run_command(*arguments, expected_exit_code=None).stderr


@pytest.mark.parametrize("replica_count", [1, 3])
def test_backup_and_restore(create_deployment, tmp_path, replica_count):
    deployment = create_deployment(5, replica_count=replica_count, max_versions=2)
    cluster, backup_path = deployment.cluster, tmp_path / "backup"
    deployment.start_training()
    deployment.wait_for_version(1)
    first_report = read_json_output("backup", deployment.path, backup_path)
    train_until(deployment, 3, deployment.site_ids)
    report = read_json_output("backup", deployment.path, backup_path)
    assert report["downloaded_blob_count"] == 2 * (3 - first_report["head_version"])
    assert report["has_current_settings"] is True
    assert Backup(backup_path).read_index().settings.max_versions == 3
    expected_versions = deployment.list_versions()
    # The backup lacks this roster, so `authority sync` must install it again.
    deployment.stop_sites("site-5")
    run_command("authority", "revoke", deployment.path, "site-5", "--set", "sample_size=4")

    for restore_count in (1, 2):
        if restore_count == 1:
            replace_machines(deployment, *cluster.nodes)
        else:
            cluster.stop_nodes(*cluster.nodes)
        node = list(cluster.nodes.values())[-1]
        acceptance = ["--accept-disclosure"] * (restore_count == 2)
        output = run_command("restore", backup_path, node.path, "--yes", *acceptance).stdout
        cluster.start_all_nodes()
        if restore_count == 2:
            # Version 4 is lost, and the sites have seen the attempts after the first restore.
            assert str(node.ledger_directory / "forks") in output
            site_path = deployment.get_site_directory(SITE_A).path
            options = ("--version", 3, "--digest", report["head_manifest_digest"])
            assert "stop it first" in read_error_output("accept-loss", site_path, *options)
            deployment.stop_sites(*ALL_SITES)
            accept_loss(output, deployment.path)
            for site_id in ALL_SITES:
                accept_loss(output, deployment.get_site_directory(site_id).path)
                deployment.start_site_thread(site_id)
            arguments = ("backup", deployment.path, tmp_path / "later", "--timeout", 90)
            assert "Keep this backup" in read_error_output(*arguments)
        assert deployment.list_versions() == expected_versions
        assert deployment.get_status().settings.max_versions == 3
        resume_training(deployment)
        deployment.wait_for_connected_sites(4)
        train_until(deployment, 4)
        assert [record.version for record in deployment.list_attempts()] == [1, 2, 3, 4]
        for name in cluster.nodes:
            deployment.wait_until_complete(name)
        if restore_count == 1:
            run_command("backup", deployment.path, tmp_path / "later")

    assert read_json_output("model", "verify", deployment.path)["model_count"] == 5


def verify_newest_version(backup_path):
    index = (backup := Backup(backup_path)).read_index()
    return verify_backup(backup, index, index.head_version)


def test_backup_copies_everything_that_a_damaged_cluster_has(create_deployment, tmp_path):
    deployment = create_deployment(max_versions=5)
    backup_path, [node] = tmp_path / "backup", deployment.cluster.nodes.values()
    deployment.start_training()
    deployment.wait_for_version(5)
    manifests = [item.manifest for item in deployment.list_versions()]
    store, contents = BlobStore(node.blob_directory), {}
    for blob in (manifests[1].delta, manifests[2].evidence, manifests[3].delta, manifests[3].model):
        contents[blob] = store.read_blob(blob.attempt, blob.digest)
        store.delete_blob(blob)
    arguments = ("backup", deployment.path, backup_path, "--timeout", 3)

    assert "lacks files of version(s) 2 to 3," in read_error_output(*arguments)

    assert verify_newest_version(backup_path).damage[1:] == [
        "The backup lacks the model of version(s) 3.",
        "The backup lacks the survivor certificate or the roster of version(s) 2.",
    ]
    for blob in list(contents)[1:]:
        store.write_known_blob(blob, contents[blob])
    run_command(*arguments)
    run_command("restore", backup_path, "--dry-run")


def test_damaged_or_foreign_backup_is_refused_and_can_be_repaired(create_deployment, tmp_path):
    deployment = create_deployment(max_versions=2)
    backup_path, [node] = tmp_path / "backup", deployment.cluster.nodes.values()
    deployment.start_training()
    deployment.wait_for_version(2)
    run_command("backup", deployment.path, backup_path)
    assert "already running" in read_error_output("restore", backup_path, node.path, "--yes")
    assert "neither empty" in read_error_output("backup", deployment.path, deployment.path)
    foreign = create_small_federation(tmp_path / "foreign")
    assert "another federation" in read_error_output("backup", foreign.path, backup_path)
    arguments = ("restore", backup_path, foreign.node_directories[0].path, "--yes")
    assert "another federation" in read_error_output(*arguments)

    paths = sorted(backup_path.glob("blobs/*/*"))
    assert len(paths) == 5 + 1  # Version 0, deltas and evidence, and the roster.
    paths += sorted(backup_path.glob("ledger/**/0*"))
    assert len(paths) >= 6 + 2 * 4  # Two copies of the entries of three versions and a command.
    expected = verify_newest_version(backup_path)
    assert expected.damage == []
    for path in [path for path in backup_path.rglob("*") if path.is_file() and path.stat().st_size]:
        data = path.read_bytes()
        for offset in range(0, len(data), len(data) // 20):
            path.write_bytes(data[:offset] + bytes([data[offset] ^ 3]) + data[offset + 1 :])
            verified = verify_newest_version(backup_path)
            assert (verified.model, verified.blobs) == (expected.model, expected.blobs)
            assert path not in paths or path.name in verified.damage[0]
        path.write_bytes(data)
    for path in (*paths, *backup_path.glob("*-parity/*")):
        path.write_bytes(bytes(path.stat().st_size))
    deployment.cluster.stop_nodes(node.config.name)
    moved_path = node.data_directory.rename(tmp_path / "moved")
    assert "corrupt" in read_error_output("restore", backup_path, node.path, "--yes")
    assert not node.ledger_directory.exists()
    shutil.rmtree(node.data_directory, ignore_errors=True)
    moved_path.rename(node.data_directory)
    deployment.cluster.start_all_nodes()
    run_command("backup", deployment.path, backup_path, "--full", "--timeout", 90)
    run_command("restore", backup_path, "--dry-run")

    (backup := Backup(backup_path)).checked_index_path.unlink()
    index = json.loads(backup.index_path.read_text())
    backup.index_path.write_text(json.dumps(index | {"format_version": 2}))
    assert "format_version=2" in read_error_output("restore", backup_path, "--dry-run")

    # An index without a checksum, and a file of which every read fails.
    for text in ("{", json.dumps(index | {"whole_versions": [1], "settings": None})):
        backup.index_path.write_text(text)
        backup.checked_index_path.unlink(missing_ok=True)
        paths[0].unlink()
        paths[0].symlink_to(paths[0])
        run_command("backup", deployment.path, backup_path, "--full")
        assert json.loads(backup.index_path.read_text())["settings"] == index["settings"]
        assert 0 in backup.read_index().whole_versions and not paths[0].is_symlink()
