"""The authority's order to train one round from another model than the head version's.

It is no version: the head stays, and its successor is the average of survivors like any other.
"""

import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.signatures import sign_payload, verify_signature
from secagg.protocol.wire import BlobRef, Count, Digest, Document


class SignedBase(Document, frozen=True):
    head_digest: Digest
    """Of the only manifest whose successor may be trained from this base."""
    model_digest: Digest
    model_size: Count
    source_version: Count | None
    """The version that has this model, after a revert; None for a replacement."""
    signature: bytes
    accepts_disclosure: bool = False
    """Whether the authority accepts what repeated sums can disclose; see `differencing`."""
    frozen: BlobRef | None = None
    """The base's frozen part; `model_digest` is of its trained part."""

    @property
    def model(self) -> BlobRef:
        return BlobRef(0, self.model_digest, self.model_size)

    @property
    def description(self) -> str:
        if self.source_version is None:
            return f"replacement {self.model_digest.hex()[:16]}"
        return f"revert to version {self.source_version}"


def _encode_payload(base: SignedBase) -> bytes:
    version = -1 if base.source_version is None else base.source_version
    payload = base.head_digest + base.model_digest + struct.pack("<qq", base.model_size, version)
    if base.accepts_disclosure:
        payload += b"\x01"
    if (frozen := base.frozen) is not None:
        payload += b"\x02" + frozen.digest + struct.pack("<qq", frozen.attempt, frozen.size)
    return payload


def sign_base(
    authority_key: Ed25519PrivateKey,
    head_digest: bytes,
    model: BlobRef,
    source_version: int | None,
    *,
    accepts_disclosure: bool = False,
    frozen: BlobRef | None = None,
) -> SignedBase:
    base = SignedBase(
        head_digest, model.digest, model.size, source_version, b"", accepts_disclosure, frozen
    )
    return replace(base, signature=sign_payload(authority_key, "base", _encode_payload(base)))


def verify_base(authority_key: bytes, base: SignedBase | None, head_digest: bytes) -> None:
    """None, which selects the head's own model, needs no signature."""
    if base is None:
        return
    payload = _encode_payload(base)
    verify_signature(authority_key, "base", payload, base.signature, signer="the authority")
    if base.head_digest != head_digest:
        raise ProtocolError(
            f"the base is signed for head_digest={base.head_digest.hex()}, "
            f"expected {head_digest.hex()}"
        )
