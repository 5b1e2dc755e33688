"""A roster's delta rebuilds it exactly, is small, and is rejected if it is damaged."""

import contextlib
import random

import pytest
import zstandard
from hypothesis import given
from hypothesis import strategies as st

from secagg.errors import ProtocolError
from secagg.protocol.membership import Roster, RosterEntry
from secagg.protocol.roster_delta import MAX_ROSTER_BYTES, decode_roster_delta, encode_roster_delta
from secagg.protocol.wire import encode


@given(st.binary(max_size=2000), st.binary(max_size=2000))
def test_delta_rebuilds_any_bytes(base, data):
    assert decode_roster_delta(base, encode_roster_delta(base, data)) == data


def test_enrollment_and_revocation_in_a_large_roster_take_a_few_kilobytes():
    generator = random.Random(0)
    sites = [RosterEntry(f"site-{index}", "a", generator.randbytes(32)) for index in range(100_000)]
    base = encode(Roster("id", 1, tuple(sites[:-1])))
    sites[7] = RosterEntry(sites[7].site_id, "a", sites[7].identity_key, is_revoked=True)
    roster = encode(Roster("id", 200, tuple(sites)))

    delta = encode_roster_delta(base, roster)

    assert len(delta) < 4096
    assert decode_roster_delta(base, delta) == roster
    assert decode_roster_delta(base, roster) == roster


@given(st.binary(max_size=100))
def test_invalid_frame_raises_only_a_protocol_error(data):
    with contextlib.suppress(ProtocolError):
        assert len(decode_roster_delta(b"base", zstandard.FRAME_HEADER + data)) <= MAX_ROSTER_BYTES


def test_oversized_result_is_refused_before_it_is_allocated():
    delta = zstandard.ZstdCompressor(level=1).compress(bytes(MAX_ROSTER_BYTES + 1))

    with pytest.raises(ProtocolError, match=f"size={MAX_ROSTER_BYTES + 1}"):
        decode_roster_delta(b"", delta)
