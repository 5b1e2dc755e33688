"""The authority's permission to disregard named survivor sets on one base."""

from collections.abc import Iterable

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.errors import ProtocolError
from secagg.protocol.membership import sign_bytes, verify_bytes
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.wire import Digest, Document, compute_digest, decode, encode


class Waiver(Document, frozen=True):
    base: BaseId
    set_digests: tuple[Digest, ...]


def create_waiver(base: BaseId, sums: KnownSums) -> Waiver:
    return Waiver(base, tuple(map(compute_digest, sums.revealed_sets)))


def sign_waiver(authority_key: Ed25519PrivateKey, waiver: Waiver) -> bytes:
    return sign_bytes(authority_key, "waiver", encode(waiver))


def remove_waived_sums(
    sums: KnownSums, signed_waivers: Iterable[bytes], authority_key: bytes, base: BaseId
) -> KnownSums:
    """Raise ProtocolError unless the authority signed each waiver for `base`."""
    digests: set[bytes] = set()
    for signed_waiver in signed_waivers:
        waiver = decode(verify_bytes(authority_key, "waiver", signed_waiver), Waiver)
        if waiver.base != base:
            raise ProtocolError(
                f"the waiver is signed for another base than that of version {base.version + 1}"
            )
        digests.update(waiver.set_digests)
    return KnownSums(
        tuple(item for item in sums.revealed_sets if compute_digest(item) not in digests)
    )
