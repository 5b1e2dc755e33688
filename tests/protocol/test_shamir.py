import os

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.sharing.shamir import SHARE_BYTES, combine_shares, split_secret

SECRET = bytes(range(7, 256, 8))


def stack_shares(share_lists, member_indexes):
    encoded = b"".join(shares[index] for index in member_indexes for shares in share_lists)
    return np.frombuffer(encoded, np.uint8).reshape(len(member_indexes), -1, SHARE_BYTES)


def test_combine_matches_test_vector():
    # Computed with plain integers: limb k has the coefficients 7^(20 + k) and 11^(20 + k).
    encoded_shares = {
        0: "b96b711322fa44546db3211b876c8c1e573c3113b9b33547831e7b61ba3f8c1c6de84f44",
        2: "490806560453ff5adadb880d3188c0238b05d4073a87fb69fd786d3e67fe1530fd191a2f",
        65534: "47836d7cf088187cf9a72e5459aad326dd064e7f0559ce6350d38d5f363ef35f876bed15",
    }
    shares = {index: bytes.fromhex(share) for index, share in encoded_shares.items()}

    assert combine_shares(list(shares), stack_shares([shares], list(shares))) == [SECRET]


@settings(derandomize=True, deadline=None)
@given(secrets=st.lists(st.binary(min_size=32, max_size=32), min_size=1), data=st.data())
def test_any_threshold_subset_restores_all_secrets(secrets, data):
    share_count = data.draw(st.integers(1, 100))
    threshold = data.draw(st.integers(1, share_count))
    member_count = data.draw(st.integers(threshold, share_count))
    members = data.draw(st.permutations(range(share_count)))[:member_count]
    share_lists = [split_secret(secret, threshold, share_count) for secret in secrets]

    assert combine_shares(members, stack_shares(share_lists, members)) == secrets


@pytest.mark.parametrize(
    ("threshold", "share_count"), [(2, 2), (32, 40), (33, 40), (143, 255), (377, 647), (40, 65535)]
)
def test_threshold_is_exact(threshold, share_count):
    secret = b"\xff" * 32
    shares = split_secret(secret, threshold, share_count)
    members = range(share_count - threshold, share_count)

    assert combine_shares(members, stack_shares([shares], members)) == [secret]
    assert combine_shares(members[1:], stack_shares([shares], members[1:])) != [secret]


def test_share_bits_are_uniform():
    shares = b"".join(split_secret(bytes(32), 2, 2)[0] for _ in range(2000))
    limbs = np.frombuffer(shares, "<u4").reshape(2000, -1, 1)

    bit_frequencies = ((limbs >> np.arange(31)) & 1).mean(axis=0)
    assert np.abs(bit_frequencies - 0.5).max() < 0.1  # Nine standard deviations.
    assert len(np.unique(limbs)) > 0.99 * limbs.size


def test_random_value_equal_to_prime_is_redrawn(monkeypatch):
    random_bytes = iter([b"\xff" * 72, b"\x01\x00\x00\x00" * 18])
    monkeypatch.setattr(os, "urandom", lambda _: next(random_bytes))

    assert split_secret(bytes(32), 2, 2)[0] == b"\x01\x00\x00\x00" * 9


@pytest.mark.parametrize("garbage", [b"\xff" * SHARE_BYTES, bytes(SHARE_BYTES)])
def test_garbage_share_corrupts_only_its_own_secret(garbage):
    share_lists = [split_secret(SECRET, 3, 3) for _ in range(2)]
    share_lists[0][1] = garbage

    corrupted, intact = combine_shares(range(3), stack_shares(share_lists, range(3)))

    assert len(corrupted) == 32
    assert corrupted != SECRET
    assert intact == SECRET


def test_combine_accepts_empty_and_strided_arrays():
    shares = stack_shares([split_secret(SECRET, 2, 2)] * 4, range(2))

    assert combine_shares(range(2), shares[:, :0]) == []
    assert combine_shares(range(2), np.asfortranarray(shares)[:, ::2]) == [SECRET] * 2


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ((bytes(31), 2, 3), "length=31"),
        ((SECRET, 0, 3), "threshold=0"),
        ((SECRET, 4, 3), "threshold=4"),
        ((SECRET, 2, 65536), "share_count=65536"),
    ],
)
def test_split_rejects_invalid_arguments(arguments, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        split_secret(*arguments)


@pytest.mark.parametrize(
    ("member_indexes", "shape", "expected_message"),
    [
        ([], (0, 1, SHARE_BYTES), "member_indexes"),
        ([1, 1], (2, 1, SHARE_BYTES), "member_indexes"),
        ([-1, 1], (2, 1, SHARE_BYTES), "member_indexes"),
        ([0, 1], (3, 1, SHARE_BYTES), "shape="),
        ([0, 1], (2, SHARE_BYTES), "shape="),
    ],
)
def test_combine_rejects_invalid_arguments(member_indexes, shape, expected_message):
    with pytest.raises(ProtocolError, match=expected_message):
        combine_shares(member_indexes, np.zeros(shape, np.uint8))
