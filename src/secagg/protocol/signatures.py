"""Ed25519 signatures with a domain label, so that none is valid for another purpose."""

from typing import Literal

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from secagg.errors import ProtocolError

SIGNATURE_BYTES = 64
Purpose = Literal["policy", "roster", "keys", "statement"]


def _label_payload(purpose: Purpose, payload: bytes) -> bytes:
    return f"secagg/1/{purpose}\0".encode() + payload


def sign_payload(private_key: Ed25519PrivateKey, purpose: Purpose, payload: bytes) -> bytes:
    return private_key.sign(_label_payload(purpose, payload))


def verify_signature(
    public_key: bytes, purpose: Purpose, payload: bytes, signature: bytes, *, signer: str
) -> None:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(
            signature, _label_payload(purpose, payload)
        )
    except (InvalidSignature, ValueError):
        raise ProtocolError(f"invalid {purpose} signature of {signer}") from None
