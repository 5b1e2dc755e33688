"""A site compares each new roster with its stored one, after a restore has forked the authority."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from secagg.errors import ProtocolError
from secagg.protocol.incarnation import INCARNATION_SIZE
from secagg.protocol.membership import Roster, RosterEntry, sign_document
from secagg.protocol.wire import compute_digest
from secagg.site.models.verification import VerificationCache
from secagg.site.models.versions import VersionTracker
from secagg.site.rounds.guard import Guard
from tests.site.test_roster_indexes import SIGNING_KEY

OLD_KEY, NEW_KEY = bytes(32), b"\1" * 32


def create_roster(serial, state):
    key = NEW_KEY if state == "replaced" else OLD_KEY
    site = RosterEntry("site", "organization", key, is_revoked=state == "revoked")
    return Roster("id", serial, (site,), replaced_keys=(OLD_KEY,) if state == "replaced" else ())


def load_rosters(path, *rosters):
    """Start the site in `path`, and give it each roster in turn."""
    config = SimpleNamespace(authority_key=SIGNING_KEY.public_key().public_bytes_raw())
    connection, guard = mock.Mock(), Guard(path / "guard.bin")
    tracker = VersionTracker(
        config, path / "roster.bin", connection, guard, VerificationCache(), mock.Mock(), None
    )
    for roster in rosters:
        data = sign_document(SIGNING_KEY, roster)
        connection.call = mock.AsyncMock(return_value=data)
        assert asyncio.run(tracker.get_roster(compute_digest(data))) == roster


@pytest.mark.parametrize("state", ["revoked", "replaced"])
@pytest.mark.parametrize("lost_serial", [4, 5])
def test_lost_roster_is_refused_until_the_revocation_is_repeated(tmp_path, state, lost_serial):
    load_rosters(tmp_path, create_roster(4, state))

    for _ in range(2):
        with pytest.raises(ProtocolError, match="key of site that roster 4 has revoked"):
            load_rosters(tmp_path, create_roster(lost_serial, "enrolled"))

    load_rosters(tmp_path, create_roster(6, state))


def test_cached_roster_with_the_same_serial_undoes_no_revocation(tmp_path):
    lost = create_roster(4, "enrolled")

    with pytest.raises(ProtocolError, match="has revoked"):
        load_rosters(tmp_path, lost, create_roster(4, "revoked"), lost)

    assert (tmp_path / "roster.bin").read_bytes() != sign_document(SIGNING_KEY, lost)


def test_site_accepts_no_revocation_that_it_would_not_store(tmp_path):
    load_rosters(tmp_path, create_roster(5, "enrolled"))

    with pytest.raises(ProtocolError, match="roster 5 enrolls"):
        load_rosters(tmp_path, create_roster(4, "revoked"))


def test_successive_rosters_are_accepted_in_both_orders(tmp_path):
    rosters = [create_roster(*item) for item in enumerate(["enrolled", "revoked", "replaced"])]

    load_rosters(tmp_path, *rosters, *reversed(rosters))

    assert (tmp_path / "roster.bin").read_bytes() == sign_document(SIGNING_KEY, rosters[-1])


def test_restore_of_the_cluster_and_the_authority_may_lose_a_revocation(tmp_path):
    restored = create_roster(INCARNATION_SIZE, "enrolled")

    load_rosters(tmp_path, create_roster(4, "revoked"), restored)

    assert (tmp_path / "roster.bin").read_bytes() == sign_document(SIGNING_KEY, restored)
