"""Incarnations number the parts of a federation's life that lie between two recoveries.

`recover` and `restore` may return to an earlier state, while sites refuse every serial and attempt
number below one that they have seen. So each recovery draws a nonce, and no attempt opens until
the authority has signed a new incarnation number for that nonce. The number is the high part of
every later serial and attempt number, which therefore order as (incarnation, index).

The authority counts only from numbers that carry its own signature: those in its record, in the
cluster's state and in sites' reports. No clock, coordinator or site can make it skip a number.
"""

from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.protocol.membership import read_unverified_payload, sign_bytes, verify_bytes
from secagg.protocol.wire import Count, Document, decode, encode

INCARNATION_SIZE = 10**12
"""The count of numbers in one incarnation. Releases up to 0.3.0 stay within incarnation 0."""
MAX_ATTEMPT = 9000 * INCARNATION_SIZE - 1
"""Readers of JSON represent every integer up to this one exactly."""
COUNTER_RANGE_SIZE = 10**12
"""The count of epochs, and of sequence numbers, between two recoveries."""

SignedIncarnation = Annotated[bytes, msgspec.Meta(max_length=256)]
"""Empty for incarnation 0, which precedes every recovery and needs no signature."""


class Incarnation(Document, frozen=True):
    number: Count
    recovery_nonce: bytes

    @property
    def first_serial(self) -> int:
        return self.number * INCARNATION_SIZE


_INITIAL_INCARNATION = Incarnation(0, b"")


def sign_incarnation(authority_key: Ed25519PrivateKey, incarnation: Incarnation) -> bytes:
    return sign_bytes(authority_key, "incarnation", encode(incarnation))


def decode_incarnation(signed_incarnation: bytes) -> Incarnation:
    """The signature is not checked."""
    if not signed_incarnation:
        return _INITIAL_INCARNATION
    return decode(read_unverified_payload(signed_incarnation), Incarnation)


@lru_cache(maxsize=16)
def verify_incarnation(authority_key: bytes, signed_incarnation: bytes) -> Incarnation:
    if signed_incarnation:
        verify_bytes(authority_key, "incarnation", signed_incarnation)
    return decode_incarnation(signed_incarnation)


def is_incarnation_usable(
    incarnation: Incarnation, recovery_nonce: bytes, known_incarnations: Iterable[Incarnation]
) -> bool:
    """Whether `incarnation` is for `recovery_nonce`, and above those of all other recoveries."""
    return incarnation.recovery_nonce == recovery_nonce and all(
        known.number < incarnation.number or known.recovery_nonce == recovery_nonce
        for known in known_incarnations
        if known != _INITIAL_INCARNATION
    )


class RecoveryMark(Document, frozen=True):
    """Identifies the latest recovery of a history. Unlike an incarnation, it is not signed."""

    nonce: bytes = b""
    epoch: Count = 0
    """Any epoch of that history. Each recovery moves it to a later range."""

    def supersedes(self, other: "RecoveryMark") -> bool:
        """Whether this recovery has ended the history of `other`, given that it took effect."""
        is_earlier = other.epoch // COUNTER_RANGE_SIZE <= self.epoch // COUNTER_RANGE_SIZE
        return is_earlier and other.nonce != self.nonce
