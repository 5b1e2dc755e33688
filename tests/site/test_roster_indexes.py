"""A site's known sums name the same sites after a restore has changed the roster's indexes."""

import asyncio
import resource
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from types import SimpleNamespace
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.protocol.membership import Roster, RosterEntry, sign_document
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.wire import compute_digest, pack_indexes
from secagg.site.models.verification import VerificationCache
from secagg.site.models.versions import VersionTracker
from secagg.site.rounds.base_records import BaseRecord
from secagg.site.rounds.guard import Guard

SIGNING_KEY = Ed25519PrivateKey.generate()
RECORD = BaseRecord(BaseId(2, bytes(32), bytes(32)), KnownSums((pack_indexes([0, 1, 2, 3, 4]),)))


def load_roster(path, serial, site_ids):
    """Start the site in `path`, give it the roster, and return the rule for its record."""
    roster = Roster("id", serial, tuple(RosterEntry(item, item, bytes(32)) for item in site_ids))
    data, guard = sign_document(SIGNING_KEY, roster), Guard(path / "guard.bin")
    config = SimpleNamespace(authority_key=SIGNING_KEY.public_key().public_bytes_raw())
    connection = mock.Mock(call=mock.AsyncMock(return_value=data))
    tracker = VersionTracker(
        config, path / "roster.bin", connection, guard, VerificationCache(), mock.Mock(), None
    )
    asyncio.run(tracker.get_roster(compute_digest(data)))
    if not guard.state.base_records:
        asyncio.run(guard.update_base_record(RECORD.base, lambda _: RECORD))
    policy = SimpleNamespace(min_organizations=2, sample_size=5)
    return RetryRule(
        SimpleNamespace(roster=roster, policy=policy), guard.state.base_records[0].sums
    )


def test_site_without_an_index_counts_as_absent(tmp_path):
    load_roster(tmp_path, 1, "abcde")

    rule = load_roster(tmp_path, 2, "abcd")

    assert rule.list_exposed_sites({0, 1, 2}) == ["d", "(not in the roster)"]
    assert not rule.is_permitted({0, 1, 2, 3})
    assert load_roster(tmp_path, 3, "abcdfgh").is_permitted({0, 1, 2, 3, 4, 5, 6})


def test_reused_index_does_not_make_two_sets_equal(tmp_path):
    load_roster(tmp_path, 1, "abcde")

    assert not load_roster(tmp_path, 2, "abcdf").is_permitted({0, 1, 2, 3, 4})
    assert load_roster(tmp_path, 3, "abcdfe").revealed_sets == [{0, 1, 2, 3, 5}]


def test_sets_are_translated_once_if_the_roster_was_not_stored(tmp_path):
    load_roster(tmp_path, 1, "abcdef")
    previous_data = (tmp_path / "roster.bin").read_bytes()
    load_roster(tmp_path, 2, "abcdfe")
    (tmp_path / "roster.bin").write_bytes(previous_data)

    assert load_roster(tmp_path, 2, "abcdfe").revealed_sets == [{0, 1, 2, 3, 5}]
    assert Guard(tmp_path / "guard.bin").state.roster_serial == 2


def test_index_beyond_the_roster_counts_as_absent_without_the_stored_roster(tmp_path):
    load_roster(tmp_path, 1, "abcde")
    (tmp_path / "roster.bin").write_bytes(b"corrupt")

    assert not load_roster(tmp_path, 2, "abcd").is_permitted({0, 1, 2, 3})


def load_roster_with_failing_writes(path, serial, site_ids):
    resource.setrlimit(resource.RLIMIT_FSIZE, (16, 16))
    load_roster(path, serial, site_ids)


def test_interrupted_write_keeps_the_stored_roster(tmp_path):
    load_roster(tmp_path, 1, "abcde")
    with ProcessPoolExecutor(1, get_context("spawn")) as executor:
        executor.submit(load_roster_with_failing_writes, tmp_path, 2, "abcdeg").result()

    assert not load_roster(tmp_path, 3, "abcdf").is_permitted({0, 1, 2, 3, 4})
