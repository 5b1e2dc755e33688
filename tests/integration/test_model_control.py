"""The authority's control of training, through the command line."""

import asyncio

import numpy as np
import pytest
from safetensors.numpy import save_file

from secagg import TrainResult
from secagg.administration.queries.client import ClusterClient
from secagg.protocol.operations import ChangeBase
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.wire import create_blob_ref
from secagg.storage.blobs import PUBLISHED_SUFFIX, BlobStore
from secagg.transport.errors import RequestError
from tests.integration.base_case import SITE_A
from tests.integration.deployment import REPOSITORY_PATH
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command

ACCEPT = "--accept-disclosure"
TRAINER = f"{__name__}:add_step"


def add_step(model, context):
    return TrainResult({name: values + context.config["step"] for name, values in model.items()}, 1)


def start_deployment(create_deployment, **options):
    """One site runs its trainer in a child process."""
    deployment = create_deployment(**options)
    run_command("config", "set", deployment.path, "step=1", "optimizer=sgd")
    path = deployment.get_site_directory(SITE_A).path
    deployment.start_site_command(SITE_A, [*COMMAND, "site", "run", path, "--trainer", TRAINER])
    deployment.start_training(add_step)
    deployment.wait_for_version(1)
    return deployment


def train_until(deployment, version):
    deployment.change_settings(max_versions=version)
    assert deployment.wait_for_version(version).survivor_ids == deployment.site_ids
    return deployment.read_model(version)


def check_site(deployment):
    path = deployment.get_site_directory(SITE_A).path
    return run_command("site", "check", path, "--trainer", TRAINER, cwd=REPOSITORY_PATH).stdout


def test_configuration_reaches_trainers_and_is_recorded(create_deployment):
    deployment = start_deployment(create_deployment)

    run_command("config", "set", deployment.path, "step=0.5")
    run_command("config", "unset", deployment.path, "optimizer")
    assert "step='nan'" in read_error_output("config", "set", deployment.path, "a=1", "step=nan")

    assert train_until(deployment, 2)["weight"] == pytest.approx([1.5, 1.5], abs=1e-4)
    assert read_json_output("config", "show", deployment.path) == {"step": 0.5}
    configs = [item["config"] for item in read_json_output("model", "list", deployment.path)]
    assert configs == [{}, {"optimizer": "sgd", "step": 1}, {"step": 0.5}]
    assert 'optimizer="sgd" step=1' in run_command("model", "list", deployment.path).stdout
    assert "1 of 1 tensors changed" in check_site(deployment)


def test_revert_replace_and_restore(create_deployment, tmp_path):
    deployment = start_deployment(create_deployment)
    path, file, backup = deployment.path, tmp_path / "grown.safetensors", tmp_path / "backup"
    train_until(deployment, 2)

    assert ACCEPT in read_error_output("model", "revert", path, "--to", 0)
    assert deployment.get_status().signed_base is None
    run_command("model", "revert", path, "--to", 0, ACCEPT)
    assert "Base:    revert to version 0" in run_command("status", path).stdout
    assert train_until(deployment, 3)["weight"] == pytest.approx([1, 1], abs=1e-4)

    save_file({"weight": np.full(5, 10, np.float32), "bias": np.zeros((2, 3))}, file)
    comparison = run_command("model", "replace", path, file, "--dry-run").stdout
    assert "weight changes from float32 [2] to float32 [5]" in comparison
    assert deployment.get_status().signed_base is None
    assert ACCEPT in read_error_output("model", "replace", path, file)
    assert run_command("model", "replace", path, file, ACCEPT).stdout.startswith(comparison)
    assert "2 of 2 tensors changed" in check_site(deployment)
    model = train_until(deployment, 5)
    assert model["weight"] == pytest.approx([12] * 5, abs=1e-4)
    assert model["bias"] == pytest.approx(np.full((2, 3), 2), abs=1e-4)
    versions = read_json_output("model", "list", path)
    assert [item["base_version"] for item in versions] == [None, 0, 1, 0, None, 4]
    assert versions[3]["signed_base_digest"] == versions[0]["digest"]
    assert "revert to version 0" in run_command("model", "list", path).stdout

    run_command("backup", path, backup)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.cluster.kill_nodes(name)
    run_command("restore", backup, node.path, "--yes")
    deployment.cluster.start_nodes(name)
    deployment.wait_for_connected_sites(4)
    deployment.change_settings(paused=False)
    assert train_until(deployment, 6)["weight"] == pytest.approx([13] * 5, abs=1e-4)
    report = read_json_output("model", "verify", path)
    assert (report["model_count"], report["signed_base_count"]) == (7, 2)


def test_restore_keeps_a_pending_base(create_deployment, tmp_path):
    deployment, file = start_deployment(create_deployment), tmp_path / "model.safetensors"
    save_file({"weight": np.full(3, 10, np.float32)}, file)
    run_command("model", "replace", deployment.path, file, ACCEPT)
    run_command("backup", deployment.path, tmp_path / "backup")
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.cluster.kill_nodes(name)

    run_command("restore", tmp_path / "backup", node.path, "--yes")

    deployment.cluster.start_nodes(name)
    deployment.wait_for_connected_sites(4)
    run_command("authority", "sync", deployment.path)
    run_command("resume", deployment.path)
    assert train_until(deployment, 2)["weight"] == pytest.approx([11] * 3, abs=1e-4)


def test_recovery_keeps_a_pending_base_and_needs_its_file(create_deployment, tmp_path):
    deployment, file = start_deployment(create_deployment), tmp_path / "model.safetensors"
    save_file({"weight": np.full(3, 10, np.float32)}, file)
    run_command("model", "replace", deployment.path, file, ACCEPT)
    digest = deployment.get_status().signed_base.model_digest
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.cluster.kill_nodes(name)

    (blob_path := BlobStore(node.blob_directory).get_path(0, digest)).unlink()
    assert "next round's base" in read_error_output("coordinator", "recover", node.path, "--yes")
    blob_path.write_bytes(file.read_bytes())
    run_command("coordinator", "recover", node.path, "--yes")
    deployment.cluster.start_nodes(name)
    deployment.wait_for_connected_sites(4)
    deployment.change_settings(paused=False)

    assert train_until(deployment, 2)["weight"] == pytest.approx([11] * 3, abs=1e-4)


def test_invalid_base_is_refused_and_changes_nothing(create_deployment, tmp_path):
    deployment = create_deployment()
    path, file = deployment.path, tmp_path / "model.safetensors"
    deployment.get_status()
    [node] = deployment.cluster.nodes.values()
    blob_paths = set(node.blob_directory.rglob("*"))
    site_path = deployment.get_site_directory(SITE_A).path

    assert "expected 0 to 0" in read_error_output("model", "revert", path, "--to", 1)
    assert "already the base" in read_error_output("model", "revert", path, "--to", 0)
    assert "authority's keys" in read_error_output("model", "revert", site_path, "--to", 0)
    assert "cannot read" in read_error_output("model", "replace", path, file)
    file.write_bytes(b"no model")
    assert "cannot use" in read_error_output("model", "replace", path, file)
    save_file({"weight": np.float32([np.nan])}, file)
    assert "NaN" in read_error_output("model", "replace", path, file)

    async def upload_as_site():
        async with ClusterClient(site_path) as client:
            await client.upload_base(create_blob_ref(0, b"model"), b"model")

    with pytest.raises(RequestError, match="only an operator"):
        asyncio.run(upload_as_site())
    command = ChangeBase(SignedBase(bytes(32), bytes(32), 1, None, bytes(64)))
    with pytest.raises(RequestError, match="invalid base signature"):
        deployment.call_client(lambda client: client.send_command(command))

    assert deployment.get_status().signed_base is None
    # The node marks the files of version 0 in the background.
    marker_paths = {blob_path.with_suffix(PUBLISHED_SUFFIX) for blob_path in blob_paths}
    assert blob_paths <= set(node.blob_directory.rglob("*")) <= blob_paths | marker_paths
