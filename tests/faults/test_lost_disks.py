"""Published versions survive lost, old and damaged disks."""

import asyncio

import pytest

from benchmarks.cluster_control import TIMEOUT_SECONDS
from secagg.administration.directories import FederationDirectory
from secagg.cluster.status import SupervisorState, read_supervisor_status
from secagg.errors import UnavailableError
from secagg.protocol.wire import compute_digest, decode
from secagg.storage.blobs import BlobStore
from secagg.storage.ledger.chain import select_head
from secagg.storage.ledger.directory import open_node_ledger
from secagg.transport.client import NodeClient
from secagg.transport.errors import ErrorCode, RequestError
from tests.support.fault_scripts import check_script, wait_for_training


def get_blob_path(control, name, blob):
    store = BlobStore(control.cluster.nodes[name].blob_directory)
    return store.get_path(blob.attempt, blob.digest)


def is_copy_intact(control, name, blob):
    try:
        return compute_digest(get_blob_path(control, name, blob).read_bytes()) == blob.digest
    except FileNotFoundError:
        return False


def corrupt_in_place(path):
    with path.open("r+b") as file:
        file.seek(path.stat().st_size // 2 // 8 * 8)
        file.write(b"\x3f" * 16)


async def wait_for_intact_copies(control, name):
    blobs = await control.list_version_blobs()
    await control.wait_until(
        f"intact copies on {name}",
        lambda: all(is_copy_intact(control, name, blob) for blob in blobs),
    )


async def read_model(control, name, version):
    """Like every client, repeat the request while the node is still rebuilding the model."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            try:
                return await read_path(control, name, f"/v1/versions/{version}/model")
            except RequestError as error:
                if error.code is not ErrorCode.BUSY:
                    raise


async def read_path(control, name, path, **params):
    directory = FederationDirectory(control.cluster.federation_directory).operator_directory
    async with NodeClient(directory) as client:
        endpoint = control.cluster.nodes[name].config.address.endpoint
        return await client.request(endpoint, "GET", path, params=params)


def are_all_voters(control):
    ledgers = (open_node_ledger(control.cluster.nodes[name]) for name in control.names)
    heads = (select_head(ledger.read_headers().values()) for ledger in ledgers)
    return all(head and set(head.voters) == set(control.names) for head in heads)


@pytest.mark.parametrize("action", ["wipe", "rollback"])
def test_replica_without_its_disk_forms_no_quorum_with_a_stale_one(tmp_path, action):
    """Left alone, etcd lets these two elect a leader, which loses versions 2 and 3."""

    async def script(control):
        cluster, (intact, damaged, stale) = control.cluster, control.names
        await control.publish_until(1)
        await control.wait_for_recovery()
        cluster.snapshot_node(damaged, "version-1")
        with control.record_fault(stale):
            cluster.kill_nodes(stale)
            await control.publish_until(3)
            published = await control.client.list_manifests()
        with control.record_fault(*control.names):
            control.record_blobs(damaged)
            cluster.kill_nodes(intact, damaged)
            if action == "wipe":
                cluster.wipe_node(damaged)
            else:
                cluster.roll_back_node(damaged, "version-1")
            offsets = {name: cluster.get_log_path(name).stat().st_size for name in control.names}
            cluster.start_nodes(damaged, stale)
            for name in (damaged, stale):
                await control.wait_until(
                    f"a warning of {name}",
                    lambda name=name: (
                        b"not serving" in cluster.get_log_path(name).read_bytes()[offsets[name] :]
                    ),
                )
                assert read_supervisor_status(cluster.nodes[name]).state is SupervisorState.WAITING
                with pytest.raises((UnavailableError, RequestError)):
                    await read_model(control, name, 2)
                with pytest.raises(UnavailableError):
                    await read_path(control, name, "/v1/status")
            cluster.start_nodes(intact)
            await control.wait_for_recovery(awaits_votes=False)
            cluster.kill_nodes(intact)
            if not are_all_voters(control):  # `stale` was removed, and cannot replace `intact`.
                stalled_names.append(stale)
                cluster.start_nodes(intact)
                await control.wait_for_recovery()
                await control.wait_until("all replicas as voters", lambda: are_all_voters(control))
        with control.record_fault(intact):
            cluster.kill_nodes(intact)
            await control.publish_until(4)
            assert (await control.client.list_manifests())[:4] == published
            await wait_for_intact_copies(control, damaged)

    stalled_names = []
    check_script(tmp_path, script, 4)
    if stalled_names:
        pytest.xfail("HANG-110: the fault has preceded the joiner's first vote")


def test_versions_survive_a_wipe_of_each_replica_in_turn(tmp_path):
    async def script(control):
        await control.publish_until(5)
        await control.wait_for_recovery()
        for name in control.names:
            with control.record_fault(name):
                control.cluster.wipe_node(name)
                control.cluster.start_nodes(name)
                await wait_for_intact_copies(control, name)
                await control.wait_for_recovery()
        await control.publish_until(6)

    check_script(tmp_path, script, 6)


def test_damaged_blobs_are_repaired_and_never_served(tmp_path):
    async def script(control):
        await control.publish_until(3)
        await control.wait_for_recovery()
        name = await control.select_replica("follower")
        manifests = [item.manifest for item in await control.client.list_manifests()]
        damages = (corrupt_in_place, lambda path: path.unlink(), lambda path: path.write_bytes(b""))
        for manifest, damage in zip(manifests, damages, strict=False):
            for blob in manifest.blobs:
                damage(get_blob_path(control, name, blob))
            model = await read_model(control, name, manifest.version)
            assert compute_digest(model) == manifest.model.digest
        await wait_for_intact_copies(control, name)  # Nobody reads the deltas or the evidence.

        evidence = [manifest.evidence for manifest in manifests[1:]]
        for blob, damage in zip(evidence, damages, strict=True):
            damage(get_blob_path(control, name, blob))
        page = decode(await read_path(control, name, "/v1/evidence", start=1), list[bytes])
        assert list(map(compute_digest, page)) == [blob.digest for blob in evidence]

        model = manifests[1].model
        intact_delta = get_blob_path(control, name, manifests[1].delta).read_bytes()
        for replica in control.names:
            corrupt_in_place(get_blob_path(control, replica, model))
            corrupt_in_place(get_blob_path(control, replica, manifests[1].delta))
        with pytest.raises(RequestError, match="no reachable replica has the model") as refusal:
            await read_model(control, name, 1)
        assert refusal.value.code is ErrorCode.NOT_FOUND
        get_blob_path(control, name, manifests[1].delta).write_bytes(intact_delta)
        for replica in control.names:
            await wait_for_intact_copies(control, replica)
        await control.publish_until(4)

    check_script(tmp_path, script, 4)


def test_base_model_damaged_during_a_round_does_not_reach_the_next_version(tmp_path):
    async def script(control):
        await control.publish_until(1)
        await control.wait_for_recovery()
        model, leader = (
            (await control.client.get_manifest(1)).model,
            await control.get_leader_name(),
        )
        await control.train_until(2)
        await wait_for_training(control)
        await asyncio.to_thread(corrupt_in_place, get_blob_path(control, leader, model))
        await control.wait_for_version(2)

    check_script(tmp_path, script, 2, train_seconds=2)
