"""Revocations and renewed certificates. The authority signs each one separately.

Revocations form a set that only grows, so any two copies merge by union, and no restored backup or
outdated node can undo one.
"""

from typing import Literal

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.protocol.membership import sign_bytes, verify_bytes
from secagg.protocol.wire import Digest, Document, decode, encode

Renewals = dict[str, bytes]
"""The newest signed certificate of each holder, by `format_holder`."""
_REVOCATION_FORMAT_VERSION = 2
"""Release 0.2.0 reads it, so a node that returns to that release still refuses the key."""


class Revocation(Document, frozen=True):
    """Applies to every certificate of one key, and to the holder's earlier certificates."""

    role: Literal["operator", "node"]
    name: str
    key_digest: Digest
    serial_numbers: tuple[str, ...] = ()
    """In hexadecimal, of the key's recorded certificates. etcd cannot refuse by key."""
    issued_before_ns: int = 0
    """Covers the holder's keys that a restored authority has no record of. In Unix nanoseconds."""
    has_key: bool = True
    """False if the authority had no unrevoked key of the holder. `key_digest` is then random."""

    def describe_refusal(self) -> str:
        return f"the authority has revoked this key of {self.role} {self.name}"


def format_holder(role: str, name: str) -> str:
    return f"{role}/{name}"


def sign_revocation(authority_key: Ed25519PrivateKey, revocation: Revocation) -> bytes:
    payload = encode(revocation, _REVOCATION_FORMAT_VERSION)
    return sign_bytes(authority_key, "revocation", payload, _REVOCATION_FORMAT_VERSION)


def verify_revocation(authority_key: bytes, signed_revocation: bytes) -> Revocation:
    return decode(verify_bytes(authority_key, "revocation", signed_revocation), Revocation)


def sign_renewals(authority_key: Ed25519PrivateKey, renewals: Renewals) -> bytes:
    return sign_bytes(authority_key, "renewals", encode(renewals))


def verify_renewals(authority_key: bytes, signed_renewals: bytes) -> Renewals:
    return decode(verify_bytes(authority_key, "renewals", signed_renewals), Renewals)
