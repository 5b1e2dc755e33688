"""Which replica's answer a reader uses, what it says without a quorum, and what it learns."""

import asyncio
import contextlib
import errno
import warnings
from datetime import timedelta

import pytest

import secagg
from secagg.administration.authority.credentials import revoke_keys
from secagg.administration.authority.record import Authority
from secagg.administration.queries import current_reads, watermark
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.following import follow_model
from secagg.administration.queries.tasks import list_task_records
from secagg.cli.session import run_with_client
from secagg.errors import ConfigurationError, NoQuorumWarning, SecaggError, UnavailableError
from secagg.identity.certificates import load_certificate
from secagg.identity.issuance import CertificateRequest
from secagg.identity.renewal import sign_renewal
from secagg.protocol.reads import Quorum
from secagg.protocol.tags import Tag
from secagg.protocol.wire import compute_digest
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, run_operation, serve_replicas

READS = [
    ClusterClient.get_head,
    ClusterClient.list_tags,
    ClusterClient.list_spending,
    list_task_records,
]


@pytest.fixture
def federation(tmp_path, monkeypatch):
    monkeypatch.setattr("secagg.administration.provisioning.federation.require_etcd", lambda: None)
    return create_small_federation(tmp_path / "federation", replica_count=3)


@pytest.fixture
def replicas(federation):
    replicas = [MockReplica(node) for node in federation.node_directories]
    for replica in replicas:
        replica.publish_version(b"first")
        replica.publish_version(b"second")
    set_tag(replicas, 1, sequence_number=10)
    return replicas


def set_tag(replicas, version, sequence_number):
    for replica in replicas:
        replica.tags = {"production": Tag(version, compute_digest(replica.manifests[version]))}
        replica.sequence_number = sequence_number


def set_quorum(replicas, quorum):
    for replica in replicas:
        replica.quorum = quorum


async def read_tag(client):
    return (await client.list_tags())["production"].version, client.has_unconfirmed_read


def run_blocking(replicas, function):
    async def serve_and_run():
        async with serve_replicas(replicas):
            return await asyncio.to_thread(function)

    return asyncio.run(serve_and_run())


@pytest.mark.parametrize("quorum", [Quorum.ABSENT, Quorum.PENDING])
@pytest.mark.parametrize("cut_off_number", [10, 99], ids=["stale", "discarded"])
def test_distant_quorum_outranks_a_near_replica(federation, replicas, quorum, cut_off_number):
    set_tag(replicas[:1], 1, cut_off_number)
    replicas[0].quorum = quorum
    set_tag(replicas[1:], 2, sequence_number=20)
    for replica in replicas[1:]:
        replica.delay_seconds = 1.0

    assert run_operation(federation, replicas, read_tag) == (2, False)


def test_read_waits_for_an_election(federation, replicas, monkeypatch):
    monkeypatch.setattr(current_reads, "MAX_ELECTION_SECONDS", 60)
    set_quorum(replicas, Quorum.PENDING)

    def read_during_election(client):
        asyncio.get_running_loop().call_later(1.0, set_quorum, replicas, Quorum.CONFIRMED)
        return read_tag(client)

    assert run_operation(federation, replicas, read_during_election) == (1, False)


@pytest.mark.parametrize("quorum", [Quorum.ABSENT, Quorum.PENDING])
def test_latest_answer_is_used_without_a_quorum(federation, replicas, monkeypatch, quorum):
    monkeypatch.setattr(current_reads, "MAX_ELECTION_SECONDS", 0.1)
    set_quorum(replicas, quorum)
    set_tag(replicas[2:], 2, sequence_number=20)
    replicas[2].delay_seconds = 1.0

    assert run_operation(federation, replicas, read_tag) == (2, True)


def test_quorum_replaces_recorded_tags_of_another_restore(federation, replicas):
    replicas[0].recover_state(b"first restore")
    set_tag(replicas[:1], 1, sequence_number=99)
    assert run_operation(federation, replicas[:1], read_tag) == (1, False)
    replicas[0].quorum = Quorum.ABSENT
    for replica in replicas[1:]:
        replica.recover_state(b"second restore")
    set_tag(replicas[1:], 2, sequence_number=20)

    assert run_operation(federation, replicas, read_tag) == (2, False)

    set_quorum(replicas, Quorum.ABSENT)
    assert run_operation(federation, replicas, read_tag) == (2, True)


@pytest.mark.parametrize("read", READS)
def test_history_that_a_known_recovery_has_ended_is_refused(federation, replicas, read):
    replicas[1].recover_state(b"nonce")
    run_operation(federation, replicas[1:2], ClusterClient.list_spending)
    replicas[0].quorum = Quorum.ABSENT

    with pytest.raises(UnavailableError, match="replica-1 has missed a `recover`"):
        run_operation(federation, replicas[:1], read, timeout_seconds=3)


@pytest.mark.xfail(strict=True, reason="WRONG-68: neither side has heard of the recovery")
def test_unaware_directory_reads_no_discarded_version(federation, replicas):
    replicas[0].publish_version(b"discarded")
    replicas[0].quorum = Quorum.ABSENT
    for replica in replicas[1:]:
        replica.recover_state(b"nonce")

    with contextlib.suppress(UnavailableError):
        assert run_operation(federation, replicas[:1], ClusterClient.get_head).manifest.version == 2


def test_cut_off_replica_does_not_stand_in_for_a_quorum_that_lost_versions(federation, replicas):
    replicas[0].publish_version(b"discarded")
    run_operation(federation, replicas[:1], ClusterClient.get_head)
    replicas[0].quorum = Quorum.ABSENT

    with pytest.raises(UnavailableError, match="accept-loss"):
        run_operation(federation, replicas, ClusterClient.get_head, timeout_seconds=3)


def test_tag_change_denies_nothing_without_a_quorum(federation, replicas):
    set_quorum(replicas, Quorum.ABSENT)

    with pytest.raises(UnavailableError, match="replica-1 has no quorum"):
        run_operation(federation, replicas, lambda client: client.change_tag("new", 3), 3)


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("quorum", [Quorum.ABSENT, Quorum.CONFIRMED])
def test_failing_command_warns_without_a_quorum(federation, replicas, capsys, read, quorum):
    async def read_and_fail(client):
        await read(client)
        raise ConfigurationError("not found")

    set_quorum(replicas, quorum)
    with pytest.raises(ConfigurationError):
        run_blocking(replicas, lambda: run_with_client(federation.path, 30, read_and_fail))

    assert ("warning: no quorum" in capsys.readouterr().err) == (quorum is Quorum.ABSENT)


def test_client_warns_only_without_a_quorum(federation, replicas):
    with warnings.catch_warnings():
        warnings.simplefilter("error", NoQuorumWarning)
        run_blocking(replicas, secagg.Client(federation.path).get_version)
    set_quorum(replicas, Quorum.ABSENT)

    with pytest.warns(NoQuorumWarning, match="may have discarded"):
        assert run_blocking(replicas, secagg.Client(federation.path).get_version).version == 2


@pytest.mark.parametrize("read", [*READS, ClusterClient.get_status])
def test_every_read_learns_revocations_and_renewals(federation, replicas, read):
    """The revoked replica answers first, claims a quorum and omits its revocation."""
    authority, site = (
        Authority.load(federation.authority_path),
        federation.get_site_directory("site-1"),
    )
    state = revoke_keys(authority, authority.read_state(), [], ["replica-1"])
    key = load_certificate(site.certificate_path).public_key()
    renewed = authority.client_ca.issue_certificate(
        CertificateRequest("site", "site-1", key), lifetime=timedelta(days=900)
    )
    set_tag(replicas[:1], 2, sequence_number=99)
    replicas[0].publish_version(b"forged")
    for replica in replicas[1:]:
        replica.signed_revocations, replica.delay_seconds = state.signed_revocations, 0.2
        replica.signed_renewal = sign_renewal(authority.signing_key, renewed)

    run_operation(site, replicas, read)

    assert load_certificate(site.certificate_path) == renewed
    assert len(list(site.revocation_directory.glob("*.bin"))) == 1
    assert run_operation(site, replicas, read_tag) == (1, False)
    assert run_operation(site, replicas, ClusterClient.get_head).manifest.version == 2


def raise_disk_error(*arguments):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_client_names_a_directory_that_it_cannot_write(federation, replicas, monkeypatch):
    client = secagg.Client(federation.path)
    run_blocking(replicas, client.get_version)
    monkeypatch.setattr(watermark, "write_state_file", raise_disk_error)
    assert run_blocking(replicas, client.get_version).version == 2
    replicas[0].publish_version(b"third")

    with pytest.raises(SecaggError, match=r"No space left.*operator/data must be writable"):
        run_blocking(replicas[:1], client.get_version)


def test_follower_survives_local_faults_and_warns_once(federation, replicas, tmp_path):
    path, events = tmp_path / "model", asyncio.Queue()

    async def follow_and_inject_faults():
        reporters = (lambda item: events.put_nowait(item.version), *[events.put_nowait] * 2)
        follower = asyncio.create_task(
            follow_model(
                lambda: ClusterClient(federation.path), path, "production", 0.01, *reporters
            )
        )
        async with serve_replicas(replicas), asyncio.timeout(60):
            assert await events.get() == 1
            path.unlink()
            assert await events.get() == 1
            for version, name in ((2, "os.fsync"), (1, f"{watermark.__name__}.write_state_file")):
                with pytest.MonkeyPatch.context() as patch:
                    patch.setattr(name, raise_disk_error)
                    set_tag(replicas, version, replicas[0].sequence_number + (version == 1))
                    assert "No space left" in await events.get()
                assert await events.get() == version
            set_quorum(replicas, Quorum.ABSENT)
            assert await events.get() == current_reads.NO_QUORUM_WARNING
            set_tag(replicas, 2, sequence_number=20)
            assert await events.get() == 2
            follower.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await follower

    asyncio.run(follow_and_inject_faults())

    assert path.read_bytes() == b"second"


def test_follower_survives_a_log_that_it_cannot_write(federation, replicas, tmp_path):
    path, events = tmp_path / "model", asyncio.Queue()

    def report_to_full_disk(value):
        events.put_nowait(value)
        raise_disk_error()

    async def follow_through_full_disk():
        reporters = [report_to_full_disk] * 3
        follower = asyncio.create_task(
            follow_model(
                lambda: ClusterClient(federation.path), path, "production", 0.01, *reporters
            )
        )
        async with serve_replicas(replicas), asyncio.timeout(60):
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr("os.fsync", raise_disk_error)
                assert "No space left" in await events.get()
            await asyncio.sleep(0)
            assert not follower.done()
            assert (await events.get()).version == 1
            follower.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await follower

    asyncio.run(follow_through_full_disk())
