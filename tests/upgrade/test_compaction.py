"""Replicas reduce a history of whole models to deltas and snapshots, and lose nothing."""

import asyncio
import shutil

from secagg.administration.backups.directory import Backup
from secagg.protocol.wire import compute_digest
from secagg.storage.blobs import BlobStore
from secagg.storage.history import RECENT_VERSION_COUNT, read_intact_blob
from secagg.transport.client import NodeClient
from secagg.transport.errors import ErrorCode, RequestError
from tests.integration.base_case import ALL_SITES, assert_version
from tests.integration.test_operations import accept_loss
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.replica_group import wait_until
from tests.upgrade.released import HEAD_VERSION, read_backup_manifests

COMPACT_VERSIONS = {0, 16, *range(HEAD_VERSION - RECENT_VERSION_COUNT + 1, HEAD_VERSION + 1)}


def get_store(deployment, name):
    return BlobStore(deployment.cluster.nodes[name].blob_directory)


def get_path(deployment, name, blob):
    return get_store(deployment, name).get_path(blob.attempt, blob.digest)


def list_whole_versions(store, manifests):
    return {manifest.version for manifest in manifests if store.has_blob(manifest.model)}


def wait_for_whole_versions(deployment, name, expected):
    manifests = [item.manifest for item in deployment.list_versions()]
    wait_until(
        lambda: list_whole_versions(get_store(deployment, name), manifests) == expected,
        f"{name} stores versions {sorted(expected)} whole",
    )
    return manifests


def corrupt_file(path):
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


def read_model_from(deployment, name, version):
    async def request_until_ready():
        endpoint = deployment.cluster.nodes[name].config.address.endpoint
        async with NodeClient(deployment.federation.operator_directory) as client:
            while True:
                try:
                    return await client.request(endpoint, "GET", f"/v1/versions/{version}/model")
                except RequestError as error:
                    assert error.code is ErrorCode.BUSY, error

    return asyncio.run(request_until_ready())


def test_compact_history_is_read_repaired_and_restored(extract_federation, tmp_path):
    with extract_federation(3) as deployment:
        cluster, (first, second, third) = deployment.cluster, deployment.cluster.nodes
        for name in cluster.nodes:
            manifests = wait_for_whole_versions(deployment, name, COMPACT_VERSIONS)

        corrupt_file(get_path(deployment, first, manifests[3].delta))
        for name in cluster.nodes:
            corrupt_file(get_path(deployment, name, manifests[16].model))
        for manifest in reversed(manifests):
            data = read_model_from(deployment, first, manifest.version)
            assert compute_digest(data) == manifest.model.digest
        assert read_intact_blob(get_store(deployment, first), manifests[3].delta)

        cluster.wipe_node(second)
        cluster.start_nodes(second)
        wait_for_whole_versions(deployment, second, COMPACT_VERSIONS)
        deployment.wait_until_complete(second)

        backup = Backup(tmp_path / "compact")
        run_command("backup", deployment.path, backup.path)
        assert list_whole_versions(backup.blobs, manifests) == {0, 16, 32}
        corrupt_file(backup.blobs.get_path(25, manifests[25].delta.digest))
        assert "corrupt" in read_error_output("restore", backup.path, "--dry-run")
        cluster.stop_nodes(*cluster.nodes)
        arguments = ("restore", backup.path, cluster.nodes[third].path, "--version", 21, "--yes")
        output = run_command(*arguments, "--accept-disclosure").stdout
        for directory in (deployment.path, *(deployment.path / "sites").iterdir()):
            accept_loss(output, directory)
        cluster.start_all_nodes()
        deployment.change_settings(max_versions=22)
        deployment.start_training()
        assert_version(deployment, 22, ALL_SITES)
        assert read_json_output("model", "verify", deployment.path)["model_count"] == 23
        assert all(map(get_store(deployment, first).has_blob, manifests[HEAD_VERSION].blobs))


def test_model_is_kept_until_a_majority_has_its_deltas(extract_federation):
    deployment = extract_federation(3)
    cluster, (first, second, third) = deployment.cluster, deployment.cluster.nodes
    manifests = read_backup_manifests(deployment.federation)
    for name in cluster.nodes:
        get_path(deployment, name, manifests[13].delta).unlink()
    # A directory at its path keeps a replica from storing this delta.
    blocked_paths = [get_path(deployment, name, manifests[26].delta) for name in (second, third)]
    for path in blocked_paths:
        path.unlink()
        path.mkdir()
    cluster.start_all_nodes()

    wait_for_whole_versions(deployment, first, COMPACT_VERSIONS | {13, 14, 15, 26, 27, 28})
    warnings = read_json_output("status", deployment.path)["warnings"]
    assert any(f"{first} lacks files of version(s) 13," in warning for warning in warnings)

    blocked_paths[0].rmdir()
    wait_for_whole_versions(deployment, first, COMPACT_VERSIONS | {13, 14, 15})


def test_missing_versions_are_named_until_their_files_return(extract_federation, tmp_path):
    deployment = extract_federation(1)
    [(name, node)] = deployment.cluster.nodes.items()
    for attempt in (2, 5, 6):
        shutil.rmtree(node.blob_directory / str(attempt))
    manifests = read_backup_manifests(deployment.federation)
    get_path(deployment, name, manifests[9].model).unlink()

    output = run_command("coordinator", "recover", node.path, "--yes")

    assert "version(s) 2, 5 to 6." in output.stdout + output.stderr

    def has_warning():
        return "version(s) 2, 5 to 6," in run_command("status", deployment.path).stdout

    with deployment:
        deployment.get_status()
        wait_until(has_warning, "status names the versions")
        error = read_error_output("backup", deployment.path, tmp_path / "new", "--timeout", 2)
        assert "lacks files of version(s) 2, 5 to 6," in error and "majority" not in error
        shutil.copytree(deployment.path / "backup/blobs", node.blob_directory, dirs_exist_ok=True)
        wait_until(lambda: not has_warning(), "the repair is complete")
        wait_for_whole_versions(deployment, name, set(range(HEAD_VERSION + 1)))
