"""Ed25519 signatures with a domain label, so that none is valid for another purpose."""

from typing import Literal

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from secagg.errors import ProtocolError

SIGNATURE_BYTES = 64
Purpose = Literal[
    "policy",
    "job-policy",
    "roster",
    "incarnation",
    "base",
    "keys",
    "sum",
    "statement",
    "revocation",
    "renewal",
    "renewals",
    "waiver",
    "task",
]


def _label_payload(purpose: Purpose, payload: bytes) -> bytes:
    return f"secagg/1/{purpose}\0".encode() + payload


def sign_payload(private_key: Ed25519PrivateKey, purpose: Purpose, payload: bytes) -> bytes:
    return private_key.sign(_label_payload(purpose, payload))


def verify_signature(
    public_key: bytes, purpose: Purpose, payload: bytes, signature: bytes, *, signer: str
) -> None:
    try:
        # libsodium verifies in 60% of OpenSSL's time, and a site verifies hundreds a round.
        VerifyKey(public_key).verify(_label_payload(purpose, payload), signature)
    except CryptoError:
        raise ProtocolError(f"invalid {purpose} signature of {signer}") from None
