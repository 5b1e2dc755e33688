import asyncio
import os
import random

import pytest

from secagg.administration.queries.client import ClusterClient, EncodedManifest
from secagg.errors import ConfigurationError, ProtocolError, UnavailableError
from secagg.protocol.operations import AllowRetry, NodeStatus
from secagg.protocol.reads import Quorum
from secagg.protocol.wire import create_blob_ref
from secagg.site.rounds.guard import open_guard
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, run_operation

MODEL = random.Random(1).randbytes(300_000)


@pytest.fixture
def federation(tmp_path, monkeypatch):
    monkeypatch.setattr("secagg.administration.provisioning.federation.require_etcd", lambda: None)
    return create_small_federation(tmp_path / "federation", replica_count=3)


@pytest.fixture
def replicas(federation):
    replicas = [MockReplica(node) for node in federation.node_directories]
    for replica in replicas:
        replica.publish_version(MODEL)
    return replicas


def test_node_directory_is_refused(federation):
    with pytest.raises(ConfigurationError, match="is a node directory"):
        ClusterClient(federation.node_directories[0].path)


def test_head_is_the_highest_of_all_replicas(federation, replicas):
    for replica in replicas:
        replica.quorum = Quorum.ABSENT
    replicas[2].publish_version(b"second")
    manifests = run_operation(federation, replicas, ClusterClient.list_manifests)
    assert [item.data for item in manifests] == replicas[2].manifests


@pytest.mark.parametrize("cut_off_index", [0, 2])
def test_recovered_majority_outranks_a_later_version_of_a_cut_off_replica(
    federation, replicas, cut_off_index
):
    cut_off = replicas[cut_off_index]
    cut_off.publish_version(b"discarded")
    cut_off.quorum = Quorum.ABSENT
    for replica in replicas:
        if replica is not cut_off:
            replica.recover_state(b"nonce")

    manifests = run_operation(federation, replicas, ClusterClient.list_manifests)

    assert [item.data for item in manifests] == replicas[1].manifests


@pytest.mark.parametrize("first_read", [ClusterClient.get_head, ClusterClient.get_status])
@pytest.mark.parametrize("second_read", [ClusterClient.get_head, ClusterClient.get_status])
def test_version_never_goes_backward(federation, replicas, first_read, second_read):
    replicas[2].publish_version(b"second")
    run_operation(federation, replicas[2:], first_read)
    with pytest.raises(UnavailableError, match=r"at version 1, but .* records version 2"):
        run_operation(federation, replicas[:2], second_read, timeout_seconds=2)


@pytest.mark.parametrize("later_version_count", [0, 2])
def test_changed_version_is_reported_as_fork(federation, replicas, later_version_count):
    replicas[0].publish_version(b"second")
    for model in [b"other"] + [b"later"] * later_version_count:
        replicas[1].publish_version(model)
    run_operation(federation, replicas[:1], ClusterClient.get_head)
    with pytest.raises(ProtocolError, match=r"version 2 differs .* forked"):
        run_operation(federation, replicas[1:2], ClusterClient.get_head)


@pytest.mark.parametrize("known_index", [0, 1])
def test_known_manifests_hide_no_fork(federation, replicas, known_index):
    for replica, model in zip(replicas, (b"second", b"other"), strict=False):
        replica.publish_version(model)
    run_operation(federation, replicas[:1], ClusterClient.get_head)
    for replica in replicas[:2]:
        replica.publish_version(b"later")
    known = [EncodedManifest(data) for data in replicas[known_index].manifests]
    with pytest.raises(ProtocolError, match=r"version 2 differs .* forked"):
        run_operation(federation, replicas[1:2], lambda client: client.get_head(known))


def test_version_seen_by_running_site_is_a_lower_bound(federation, replicas):
    site = federation.get_site_directory("site-1")
    with open_guard(site.data_directory) as guard:
        asyncio.run(guard.store_version(2, bytes(32)))
    with pytest.raises(UnavailableError, match=r"accept-loss`:\s.* records version 2"):
        run_operation(site, replicas, ClusterClient.get_head, timeout_seconds=2)


def test_broken_link_is_refused(federation, replicas):
    replicas[0].publish_version(b"second")
    replicas[0].manifests[1] = replicas[0].manifests[0]
    with pytest.raises(ProtocolError, match="does not follow"):
        run_operation(federation, replicas[:1], ClusterClient.list_manifests)


def test_paused_and_dead_replicas_are_bypassed(federation, replicas, tmp_path):
    replicas[0].is_paused = True

    async def download_and_send(client):
        await client.send_command(AllowRetry(b""))
        await client.download_model(tmp_path / "model")

    run_operation(federation, [replicas[0], replicas[2]], download_and_send)
    assert (tmp_path / "model").read_bytes() == MODEL
    assert [replica.commands for replica in replicas] == [[], [], [AllowRetry(b"")]]


def upload_base(client):
    return client.upload_base(create_blob_ref(0, MODEL), MODEL)


@pytest.mark.parametrize("disk_fault", ["full", "stalled"])
def test_base_goes_to_the_next_replica_after_a_disk_fault(federation, replicas, disk_fault):
    replicas[0].disk_fault = disk_fault
    run_operation(federation, replicas, upload_base, timeout_seconds=5)
    assert MODEL in replicas[1].bases + replicas[2].bases


def test_base_goes_to_a_degraded_replica_last(federation, replicas):
    for replica in replicas:
        replica.nodes = (
            NodeStatus(
                name="replica-1", is_replica=True, is_connected=True, site_count=0, degradation="x"
            ),
        )
    run_operation(federation, replicas, upload_base)
    assert (replicas[0].bases, replicas[1].bases + replicas[2].bases) == ([], [MODEL])


def test_failed_upload_of_a_base_reports_that_nothing_changed(federation, replicas):
    for replica in replicas:
        replica.disk_fault = "full"
    with pytest.raises(UnavailableError, match=r"(?s)nothing was changed.*replica-3 is unavail"):
        run_operation(federation, replicas, upload_base, timeout_seconds=5)


def test_download_writes_through_a_symbolic_link(federation, replicas, tmp_path):
    (link := tmp_path / "link").symlink_to("model")
    run_operation(federation, replicas, lambda client: client.download_model(link))
    assert link.is_symlink() and (tmp_path / "model").read_bytes() == MODEL


def test_download_does_not_replace_a_special_file(federation, replicas, tmp_path):
    os.mkfifo(path := tmp_path / "fifo")
    with pytest.raises(ConfigurationError, match="expected a file"):
        run_operation(federation, replicas, lambda client: client.download_model(path))


def test_download_resumes_on_another_replica(federation, replicas, tmp_path):
    for replica in replicas:
        replica.max_response_bytes = 120_000
    run_operation(federation, replicas, lambda client: client.download_model(tmp_path / "model"))
    assert (tmp_path / "model").read_bytes() == MODEL
    starts = [start for replica in replicas for start in replica.range_starts]
    assert starts.count(0) == 1 and len(starts) >= 3


@pytest.mark.parametrize(
    "corrupt_model", [MODEL[::-1], MODEL + b"x", MODEL[:-1]], ids=["wrong", "long", "short"]
)
def test_corrupt_copy_is_replaced_by_intact_one(federation, replicas, tmp_path, corrupt_model):
    replicas[0].models[1] = replicas[1].models[1] = corrupt_model
    run_operation(federation, replicas, lambda client: client.download_model(tmp_path / "model"))
    assert (tmp_path / "model").read_bytes() == MODEL


def test_failed_download_keeps_existing_output(federation, replicas, tmp_path):
    for replica in replicas:
        replica.models[1] = MODEL[::-1]
    (tmp_path / "model").write_bytes(b"old")
    with pytest.raises(ProtocolError, match="no replica served"):
        run_operation(
            federation, replicas, lambda client: client.download_model(tmp_path / "model")
        )
    assert (tmp_path / "model").read_bytes() == b"old"
    assert sorted(path.name for path in tmp_path.iterdir()) == ["federation", "model"]


def test_unpublished_version_is_refused(federation, replicas):
    with pytest.raises(ConfigurationError, match="version=2 is not published: expected 0 to 1"):
        run_operation(federation, replicas, lambda client: client.get_manifest(2))
