"""The authority's order to train one round from another model than the head version's.

It is no version: the head stays, and its successor is the average of survivors like any other.
"""

import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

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

    @property
    def model(self) -> BlobRef:
        return BlobRef(0, self.model_digest, self.model_size)

    @property
    def description(self) -> str:
        if self.source_version is None:
            return f"replacement {self.model_digest.hex()[:16]}"
        return f"revert to version {self.source_version}"


def _encode_payload(head_digest: bytes, model: BlobRef, source_version: int | None) -> bytes:
    version = -1 if source_version is None else source_version
    return head_digest + model.digest + struct.pack("<qq", model.size, version)


def sign_base(
    authority_key: Ed25519PrivateKey, head_digest: bytes, model: BlobRef, source_version: int | None
) -> SignedBase:
    payload = _encode_payload(head_digest, model, source_version)
    signature = sign_payload(authority_key, "base", payload)
    return SignedBase(head_digest, model.digest, model.size, source_version, signature)


def verify_base(authority_key: bytes, base: SignedBase | None, head_digest: bytes) -> None:
    """None, which selects the head's own model, needs no signature."""
    if base is None:
        return
    payload = _encode_payload(base.head_digest, base.model, base.source_version)
    verify_signature(authority_key, "base", payload, base.signature, signer="the authority")
    if base.head_digest != head_digest:
        raise ProtocolError(
            f"the base is signed for head_digest={base.head_digest.hex()}, "
            f"expected {head_digest.hex()}"
        )
