"""Per-run X25519 keys, and the mask seeds derived from them."""

import struct
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from secagg.errors import ProtocolError
from secagg.protocol.kernel import SEED_BYTES
from secagg.protocol.signatures import SIGNATURE_BYTES

KEY_BYTES = 32
SIGNED_KEYS_BYTES = 2 * KEY_BYTES + SIGNATURE_BYTES
"""One row of the key table: the mask key, the share key, and the signature over both."""


@dataclass(frozen=True)
class MaskSeeds:
    """Concatenated seeds whose masks are added and subtracted."""

    added: bytes = field(default=b"", repr=False)
    subtracted: bytes = field(default=b"", repr=False)

    @property
    def count(self) -> int:
        return (len(self.added) + len(self.subtracted)) // SEED_BYTES


def join_seeds(parts: Iterable[MaskSeeds]) -> MaskSeeds:
    part_list = list(parts)
    return MaskSeeds(
        b"".join(part.added for part in part_list), b"".join(part.subtracted for part in part_list)
    )


def split_rows(data: bytes, row_count: int, row_bytes: int, description: str) -> list[bytes]:
    if len(data) != row_count * row_bytes:
        raise ProtocolError(
            f"{description} has {len(data)} bytes, expected {row_count * row_bytes}"
        )
    return [data[start : start + row_bytes] for start in range(0, len(data), row_bytes)]


class PrivateKey:
    def __init__(self, secret: bytes) -> None:
        self.secret = secret
        self._key = X25519PrivateKey.from_private_bytes(secret)
        self.public_key = self._key.public_key().public_bytes_raw()

    def exchange(self, public_key: bytes) -> bytes:
        try:
            return self._key.exchange(X25519PublicKey.from_public_bytes(public_key))
        except ValueError:
            raise ProtocolError("X25519 public key is malformed or has a low order") from None


def derive_key(secret: bytes, run: bytes, label: str, *positions: int) -> bytes:
    """Return 16 bytes of BLAKE3's key derivation mode. `secret` and `run` have 32 bytes each."""
    material = secret + run + struct.pack(f"<{len(positions)}I", *positions)
    return blake3(material, derive_key_context="secagg v1 " + label).digest(SEED_BYTES)


def derive_self_seed(secret: bytes, run: bytes, position: int) -> bytes:
    return derive_key(secret, run, "self-mask", position)


def derive_pairwise_seeds(
    mask_key: PrivateKey, run: bytes, position: int, neighbor_keys: Mapping[int, bytes]
) -> MaskSeeds:
    """Return the pairwise masks of `position`. The lower position of a pair adds the mask."""
    added: list[bytes] = []
    subtracted: list[bytes] = []
    for neighbor, public_key in neighbor_keys.items():
        seed = derive_key(
            mask_key.exchange(public_key), run, "pairwise-mask", *sorted((position, neighbor))
        )
        (added if position < neighbor else subtracted).append(seed)
    return MaskSeeds(b"".join(added), b"".join(subtracted))
