"""A revocation holds on a full or unreadable disk."""

import asyncio
import errno
import ssl
import sys

import pytest

from secagg.administration.authority.credentials import revoke_keys
from secagg.administration.authority.membership import revoke_sites
from secagg.administration.authority.nodes import add_aggregator, recreate_node
from secagg.administration.authority.record import Authority
from secagg.cluster.processes import Child
from secagg.errors import ConfigurationError
from secagg.identity.revocations import RevocationSet, store_revocations
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until

CHILD_WITH_FULL_DISK = """
import asyncio, pathlib, resource, sys
from secagg.cluster.heartbeats import send_unstored_revocations_forever
from secagg.configuration import NodeDirectory
from secagg.identity.revocations import RevocationSet
resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
revocations = RevocationSet(NodeDirectory(pathlib.Path(sys.argv[1])))
asyncio.run(revocations.add_entries([bytes.fromhex(sys.argv[2])]))
asyncio.run(send_unstored_revocations_forever(revocations))
"""


@pytest.fixture
def case(tmp_path):
    """Return a replica, the revocation of another node, and that node's certificate."""
    federation = create_small_federation(tmp_path)
    revoked = add_aggregator(federation.path)
    authority = Authority.load(federation.authority_path)
    state = revoke_keys(authority, authority.read_state(), [], [revoked.config.name])
    certificate = ssl.PEM_cert_to_DER_cert(revoked.certificate_path.read_text())
    return federation.node_directories[0], state.signed_revocations[0], certificate


def test_failed_write_is_repeated(case, monkeypatch):
    node, entry, certificate = case
    revocations = RevocationSet(node)

    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr("secagg.identity.revocations.write_durably", fail_write)
        asyncio.run(revocations.add_entries([entry]))
    assert revocations.describe_refusal(certificate)
    assert not RevocationSet(node).describe_refusal(certificate)

    asyncio.run(revocations.add_entries([entry]))

    assert RevocationSet(node).describe_refusal(certificate)


def test_supervisor_learns_a_revocation_that_its_child_cannot_store(case):
    node, entry, certificate = case
    revocations = RevocationSet(node)
    command = [sys.executable, "-c", CHILD_WITH_FULL_DISK, str(node.path), entry.hex()]

    async def run_child():
        task = asyncio.create_task(Child("core", command, revocations.apply_entry).run())
        await wait_until(revocations.list_serial_numbers)
        task.cancel()
        await asyncio.wait([task])

    asyncio.run(run_child())
    assert revocations.describe_refusal(certificate)
    assert not RevocationSet(node).describe_refusal(certificate)


def test_corrupt_file_still_refuses_its_key_and_is_repaired(case):
    node, entry, certificate = case
    store_revocations(node.revocation_directory, [entry])
    [path] = node.revocation_directory.iterdir()
    path.write_bytes(entry[:-1])

    revocations = RevocationSet(node)
    assert revocations.describe_refusal(certificate)
    asyncio.run(revocations.add_entries([entry]))

    assert path.read_bytes() == entry


def test_released_file_name_is_read_and_stops_a_node_if_corrupt(case):
    node, entry, certificate = case
    node.revocation_directory.mkdir(exist_ok=True)
    path = node.revocation_directory / f"{'0' * 32}.bin"
    path.write_bytes(entry[:-1])
    with pytest.raises(ConfigurationError, match="does not run without its revocations"):
        RevocationSet(node)

    path.write_bytes(entry)

    assert RevocationSet(node).describe_refusal(certificate)
    assert not path.exists()
    assert RevocationSet(node).describe_refusal(certificate)


def test_successor_refuses_revoked_sites_before_it_has_any_roster(tmp_path):
    federation = create_small_federation(tmp_path / "federation", settings={"sample_size": 3})
    authority = Authority.load(federation.authority_path)
    authority.write_state(revoke_sites(authority, authority.read_state(), ["site-1"], {}).state)

    revocations = RevocationSet(recreate_node(federation.path, "replica-1", tmp_path / "new"))

    paths = (federation.get_site_directory(name).certificate_path for name in ("site-1", "site-2"))
    certificates = (ssl.PEM_cert_to_DER_cert(path.read_text()) for path in paths)
    assert [bool(revocations.describe_refusal(item)) for item in certificates] == [True, False]
