"""A file that no replica has any longer stops nothing that does not need it."""

import json
import shutil

import pytest

from secagg.administration.authority.record import read_authority_state
from secagg.administration.backups.directory import Backup
from secagg.administration.backups.history import read_history
from secagg.administration.directories import find_client_directory
from secagg.administration.queries.watermark import Watermark
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import get_audit_key, get_version_key
from secagg.protocol.wire import BlobRef
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob
from tests.integration.base_case import ALL_SITES, assert_version
from tests.integration.steps import Gate
from tests.integration.test_corrupt_files import MODEL
from tests.integration.test_corrupt_state import train_and_stop
from tests.integration.test_operations import resume_training
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.ledger_files import destroy_files, find_entry_paths, read_stored_state
from tests.support.replica_group import wait_until


def test_sites_download_the_whole_model_if_its_delta_is_lost(create_deployment, caplog):
    deployment = create_deployment(model=MODEL, round_seconds=600)
    [node] = deployment.cluster.nodes.values()
    deployment.start_training()
    BlobStore(node.blob_directory).delete_blob(deployment.wait_for_version(1).manifest.delta)

    deployment.change_settings(max_versions=2)

    assert_version(deployment, 2, ALL_SITES)
    assert "no node serves /v1/versions/1/delta" in caplog.text


def hold_attempt_before_reveal(deployment):
    """Return the gates, and the files of attempt 2 on the only replica."""
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.stop_sites(*ALL_SITES)
    gates = [Gate("confirm") for _ in ALL_SITES]
    for site_id, gate in zip(ALL_SITES, gates, strict=True):
        deployment.start_site_thread(site_id, observer=gate)
    deployment.wait_for_connected_sites(len(ALL_SITES))
    deployment.change_settings(max_versions=2)
    wait_until(lambda: all(gate.has_reached_step.is_set() for gate in gates), "the freeze")
    [node] = deployment.cluster.nodes.values()
    return gates, list((node.blob_directory / "2").iterdir())


def test_attempt_whose_tables_are_lost_aborts_and_is_retried(create_deployment):
    deployment = create_deployment(round_seconds=600)
    gates, paths = hold_attempt_before_reveal(deployment)

    for path in paths:
        path.unlink(missing_ok=True)
    for gate in gates:
        gate.open()

    assert deployment.wait_for_abort().abort_reason is AbortReason.TABLE_LOST
    assert_version(deployment, 2, ALL_SITES)


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_override_keeps_a_lost_version_but_no_sum_or_share(create_deployment, tmp_path, command):
    deployment = create_deployment(round_seconds=600)
    [(name, node)] = deployment.cluster.nodes.items()
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    _, paths = hold_attempt_before_reveal(deployment)
    lost_blobs = deployment.list_versions(1)[0].manifest.blobs
    deployment.cluster.kill_nodes(name)
    deployment.stop_sites(*ALL_SITES)
    arguments = ("coordinator", command) if command == "recover" else (command, tmp_path / "backup")

    run_command(*arguments, node.path, "--version", 0, "--yes", "--accept-disclosure")
    [blob_directory] = [path.parent for path in node.data_directory.rglob("blobs/2")]
    deployment.cluster.start_nodes(name)

    assert len(paths) >= 4
    wait_until(lambda: not (blob_directory / "2").exists(), "the attempt's files are deleted")
    assert all(map(BlobStore(blob_directory).has_blob, lost_blobs))


def test_replace_refuses_to_give_up_the_only_copy(create_deployment, tmp_path):
    deployment = create_deployment()
    deployment.get_status()
    arguments = ("coordinator", "replace", deployment.path, "replica-1")
    arguments += ("--output", tmp_path / "successor")

    assert "holds version(s) 0, and nothing was changed" in read_error_output(*arguments)

    assert not read_authority_state(deployment.federation.authority_path).revocations
    run_command(*arguments, "--allow-loss", expected_exit_code=None)
    assert read_authority_state(deployment.federation.authority_path).revocations


def publish_under_second_roster(create_deployment):
    """Return the deployment, its only replica and the path of the roster of version 1."""
    deployment = create_deployment()
    run_command("authority", "add", deployment.path, "extra", "--organization", "extra")
    run_command("authority", "revoke", deployment.path, "extra")
    deployment.start_training()
    deployment.wait_for_version(1)
    [node] = deployment.cluster.nodes.values()
    digest = deployment.get_status().roster_digest
    return deployment, node, BlobStore(node.blob_directory).get_path(0, digest)


@pytest.mark.parametrize(
    "command", [("authority", "sync", "{}"), ("config", "set", "{}", "a=1")], ids=["sync", "config"]
)
def test_backup_and_authority_tolerate_a_lost_roster(create_deployment, tmp_path, command):
    deployment, _, roster_path = publish_under_second_roster(create_deployment)
    expected, backup_path = roster_path.read_bytes(), tmp_path / "backup"
    roster_path.write_bytes(b"")

    output = read_error_output("backup", deployment.path, backup_path, "--timeout", 5)
    assert "lacks files of version(s) 1 to 2," in output
    assert "can restore version 1" in read_error_output("restore", backup_path, "--dry-run")
    run_command(*(item.format(deployment.path) for item in command), "--timeout", 5)

    assert roster_path.read_bytes() == expected
    run_command("backup", deployment.path, backup_path)
    run_command("restore", backup_path, "--dry-run")


def test_restore_and_sync_recover_a_roster_that_only_the_authority_has(create_deployment, tmp_path):
    deployment, node, roster_path = publish_under_second_roster(create_deployment)
    run_command("backup", deployment.path, backup_path := tmp_path / "backup")
    deployment.cluster.stop_nodes(node.config.name)
    for path in (roster_path, *backup_path.rglob(f"*{roster_path.name}")):
        path.unlink()

    output = run_command("restore", backup_path, node.path, "--yes").stdout
    deployment.cluster.start_all_nodes()
    resume_training(deployment)
    deployment.change_settings(max_versions=2)

    assert "is at version 1" in output
    assert_version(deployment, 2, ALL_SITES)
    assert read_json_output("model", "verify", deployment.path)["model_count"] == 3


def test_sync_resends_lost_renewals(create_deployment):
    deployment = create_deployment()
    run_command("authority", "renew", deployment.path, "--all", "--timeout", 90)
    [node] = deployment.cluster.nodes.values()
    store = BlobStore(node.blob_directory)
    store.delete_blob(blob := BlobRef(0, deployment.get_status().renewals_digest, 0))

    run_command("authority", "sync", deployment.path, "--timeout", 5)

    assert read_intact_blob(store, blob)


@pytest.mark.parametrize("version", [1, 2])
def test_backup_and_restore_replace_a_corrupt_record(create_deployment, tmp_path, version):
    deployment, backup_path = create_deployment(max_versions=2), tmp_path / "backup"
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(2)
    run_command("backup", deployment.path, backup_path)
    deployment.change_settings(max_versions=4)
    deployment.wait_for_status(lambda status: status.head_version == 4, "version 4 is published")
    destroy_files(paths := find_entry_paths(node, get_version_key(version)))
    wait_until(
        lambda: (
            paths[0].name in run_command("status", deployment.path, expected_exit_code=None).stdout
        ),
        "the status names the record",
    )

    run_command("backup", deployment.path, backup_path, "--full")
    deployment.cluster.stop_nodes(name)
    run_command("restore", backup_path, node.path, "--yes")

    deployment.cluster.start_nodes(name)
    assert read_json_output("model", "verify", deployment.path, "--timeout", 90)["model_count"] == 5


def test_backup_needs_no_stored_record_to_check_an_old_pin(create_deployment, tmp_path):
    deployment, backup_path = create_deployment(max_versions=2), tmp_path / "backup"
    [node] = deployment.cluster.nodes.values()
    deployment.start_training()
    deployment.wait_for_version(2)
    run_command("backup", deployment.path, backup_path)
    deployment.change_settings(max_versions=3)
    deployment.wait_for_version(3)
    destroy_files(find_entry_paths(node, get_version_key(1)))
    backup, watermark = Backup(backup_path), Watermark(find_client_directory(deployment.path))
    watermark.reset_version(0, read_history(backup, backup.read_index()).manifests[0].digest)

    assert read_json_output("backup", deployment.path, backup_path)["head_version"] == 3


def test_corrupt_command_record_costs_no_other_command(create_deployment, tmp_path):
    deployment, old_path, new_path = create_deployment(), tmp_path / "old", tmp_path / "new"
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.change_settings(max_versions=2)
    deployment.change_settings(max_versions=3)
    run_command("backup", deployment.path, old_path)
    stored_count = len(read_json_output("audit", deployment.path))
    for max_versions in range(4, 8):
        deployment.change_settings(max_versions=max_versions)
    records = read_json_output("audit", deployment.path)
    stored, lost = records[stored_count - 1], [records[-3], records[-1]]
    stored_key, *lost_keys = (get_audit_key(item["sequence_number"]) for item in (stored, *lost))
    deployment.cluster.stop_nodes(name)
    deployment.cluster.start_nodes(name)  # Otherwise the last command's entry is in memory.
    deployment.get_status()
    paths = {key: find_entry_paths(node, key) for key in (stored_key, *lost_keys)}
    destroy_files(path for key in paths for path in paths[key])
    shutil.copytree(old_path, new_path)

    assert stored_key in read_error_output("audit", deployment.path)
    output = read_error_output("backup", deployment.path, new_path, "--timeout", 2)
    assert paths[lost_keys[-1]][0].name in output and "recover --from" in output
    deployment.cluster.stop_nodes(name)
    result = run_command("coordinator", "recover", node.path, "--from", old_path, "--yes")
    output = result.stdout + result.stderr
    assert [key for key in paths if paths[key][0].name in output] == lost_keys
    deployment.cluster.start_nodes(name)
    run_command("backup", deployment.path, new_path, "--timeout", 90)

    expected = [item["sequence_number"] for item in records if item not in lost]
    backup_records = read_history(backup := Backup(new_path), backup.read_index()).records
    assert [key for key in sorted(backup_records) if "/audit/" in key] == list(
        map(get_audit_key, expected)
    )
    deployment.cluster.stop_nodes(name)
    run_command("restore", old_path, node.path, "--yes")
    deployment.cluster.start_nodes(name)
    records = read_json_output("audit", deployment.path, "--timeout", 90)
    assert [item["sequence_number"] for item in records] == expected


def test_zeroed_newest_files_lose_no_version(create_deployment):
    deployment = create_deployment(max_versions=3)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(3)
    deployment.stop_sites(*ALL_SITES)
    deployment.cluster.stop_nodes(name)
    for path in (max(node.ledger_directory.glob("0*")), node.ledger_directory / "released"):
        path.write_bytes(bytes(path.stat().st_size))

    deployment.cluster.start_nodes(name)

    assert deployment.get_status().head_version == 3


@pytest.mark.parametrize("lost_file", ["roster", "certificate"])
def test_list_and_verify_continue_after_a_lost_file(create_deployment, lost_file):
    deployment, node, path = publish_under_second_roster(create_deployment)
    run_command("authority", "add", deployment.path, "later", "--organization", "later")
    run_command("authority", "revoke", deployment.path, "later")
    deployment.change_settings(max_versions=2)
    deployment.wait_for_version(2)
    if lost_file == "certificate":
        blob = deployment.list_versions(1)[0].manifest.evidence
        path = BlobStore(node.blob_directory).get_path(blob.attempt, blob.digest)
    deployment.cluster.stop_nodes(node.config.name)
    path.unlink()
    deployment.cluster.start_all_nodes()
    deployment.get_status()
    arguments = (deployment.path, "--timeout", 3)

    listing = run_command("model", "list", *arguments, "--json", expected_exit_code=1)
    verification = read_error_output("model", "verify", *arguments)

    assert "version(s) 1," in listing.stderr
    survivors = [item["survivors"] for item in json.loads(listing.stdout)]
    assert survivors == [[], None, list(ALL_SITES)]
    assert "version(s) 1," in verification
    assert "1 certificate(s) and 3 model(s) are verified" in verification


@pytest.mark.parametrize("replica_count", [1, 3])
def test_commands_need_no_model_of_any_job(create_deployment, replica_count):
    deployment, _ = train_and_stop(create_deployment, replica_count)
    for node in deployment.cluster.nodes.values():
        state = read_stored_state(node)
        for attempt in range(1, state.attempt_count + 1):
            shutil.rmtree(node.blob_directory / str(attempt), ignore_errors=True)
    deployment.cluster.start_all_nodes()

    deployment.change_settings(max_versions=77)

    status = deployment.get_status()
    assert status.settings.max_versions == 77
    assert any("no reachable replica has the model" in item.cause for item in status.problems)
