"""No accepted input gives a state or a record that the store or a node refuses."""

import math

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.administration.settings import parse_settings
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.membership import sign_bytes, verify_bytes
from secagg.protocol.parameters import MAX_STORED_SAMPLE_SIZE
from secagg.protocol.rounds.known_sums import is_possible_set
from secagg.protocol.settings import Settings, repair_settings, validate_settings
from secagg.protocol.tasks.records import TaskExclusion, limit_exclusions
from secagg.protocol.wire import decode, encode, pack_indexes

SETTINGS = st.builds(
    Settings,
    round_seconds=st.floats() | st.sampled_from([7.99, 8.0, 86_400.0, math.nan]),
    max_versions=st.none() | st.integers(-2, 2**40),
    metrics=st.lists(st.text("a_ 1", max_size=70), max_size=40).map(tuple) | st.just(("loss",)),
)


def is_accepted(validate, value):
    try:
        validate(value)
    except ConfigurationError:
        return False
    return True


@settings(derandomize=True)
@given(SETTINGS)
def test_leader_and_command_line_accept_the_same_settings(values):
    is_valid = is_accepted(parse_settings, msgspec.structs.asdict(values))

    repaired = validate_settings(repair_settings(values))

    assert is_accepted(validate_settings, values) == is_valid
    assert repaired == values if is_valid else repaired.paused


@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.dictionaries(st.sampled_from(TaskExclusion), st.integers(1, 10) | st.integers(1, 10**6)))
def test_task_record_counts_every_site_within_a_fixed_size(site_counts):
    exclusions = {reason: bytes(4 * count) for reason, count in site_counts.items()}

    listed, unlisted_counts = limit_exclusions(exclusions)

    assert len(encode((listed, unlisted_counts))) < 128 * 2**10
    assert {key: len(listed[key]) // 4 + unlisted_counts.get(key, 0) for key in listed} == (
        site_counts
    )
    assert all(count > 2000 for key, count in site_counts.items() if key in unlisted_counts)
    assert bool(unlisted_counts) == (sum(site_counts.values()) > 30_000)


@pytest.mark.parametrize(
    ("packed_indexes", "expected"),
    [
        (pack_indexes(range(MAX_STORED_SAMPLE_SIZE)), True),
        (pack_indexes(range(MAX_STORED_SAMPLE_SIZE + 1)), False),
        (pack_indexes([2, 1, 3]), False),
        (bytes(5), False),
        (b"", False),
    ],
    ids=["largest", "oversized", "unsorted", "truncated", "empty"],
)
def test_known_set_is_at_most_a_sample(packed_indexes, expected):
    assert is_possible_set(packed_indexes) == expected


@pytest.mark.parametrize("payload", [b"", bytes(2**17)], ids=["short", "long"])
def test_signed_document_cannot_be_padded(payload):
    key = Ed25519PrivateKey.generate()
    public_key, signed = key.public_key().public_bytes_raw(), sign_bytes(key, "waiver", payload)

    assert verify_bytes(public_key, "waiver", signed) == payload
    with pytest.raises(ProtocolError, match="fields beside"):
        verify_bytes(public_key, "waiver", encode(decode(signed, dict) | {"padding": bytes(9)}))
