"""Serialization shared by the wire and the disk: one format version byte, then MessagePack.

A document keeps the version that it was stored or signed in, so `decode` reads every version.
Peers must run the same version, so the first message of a connection needs `decode_message`.
"""

from collections.abc import Iterable
from typing import Annotated, Any, TypeVar, overload

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.errors import FormatVersionError, ProtocolError

FORMAT_VERSION = 5
DIGEST_BYTES = 32
_PARALLEL_HASH_BYTES = 16 * 2**20

Digest = Annotated[bytes, msgspec.Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]
Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
BytesLike = bytes | bytearray | memoryview
Flags = NDArray[np.bool_]

T = TypeVar("T")
_decoders: dict[Any, msgspec.msgpack.Decoder[Any]] = {}


class Document(msgspec.Struct, frozen=True, dict=True):
    """An immutable record. `dict=True` allows `functools.cached_property`."""


class BlobRef(Document, frozen=True):
    """The name of an immutable blob. `attempt` is 0 for rosters and the initial model."""

    attempt: Count
    digest: Digest
    size: Count


def encode(value: object, format_version: int = FORMAT_VERSION) -> bytes:
    return bytes([format_version]) + msgspec.msgpack.encode(value)


@overload
def decode(data: BytesLike, expected_type: type[T]) -> T: ...
@overload
def decode(data: BytesLike, expected_type: Any) -> Any: ...
def decode(data: BytesLike, expected_type: Any) -> Any:
    if len(data) == 0 or not 1 <= data[0] <= FORMAT_VERSION:
        actual = data[0] if len(data) else "missing"
        raise ProtocolError(
            f"cannot decode document: format_version={actual}, expected 1 to {FORMAT_VERSION}; "
            "upgrade secagg if the document comes from a later release"
        )
    if (decoder := _decoders.get(expected_type)) is None:
        decoder = _decoders[expected_type] = msgspec.msgpack.Decoder(expected_type)
    try:
        return decoder.decode(memoryview(data)[1:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"cannot decode document: {_shorten_error(str(error))}") from None


def _shorten_error(text: str) -> str:
    """msgspec quotes an invalid value whole, before its path. A peer chooses that value."""
    return text if len(text) <= 200 else f"{text[:120]}...{text[-60:]}"


@overload
def decode_message(data: BytesLike, expected_type: type[T], sender: str) -> T: ...
@overload
def decode_message(data: BytesLike, expected_type: Any, sender: str) -> Any: ...
def decode_message(data: BytesLike, expected_type: Any, sender: str) -> Any:
    """Like `decode`, but refuse a peer that runs another format version."""
    if len(data) and data[0] != FORMAT_VERSION:
        outdated_host = sender if data[0] < FORMAT_VERSION else "this machine"
        raise FormatVersionError(
            f"{sender} uses format_version={data[0]}, expected {FORMAT_VERSION}; "
            f"upgrade secagg on {outdated_host}"
        )
    return decode(data, expected_type)


def compute_digest(data: BytesLike) -> bytes:
    thread_count = 4 if len(data) >= _PARALLEL_HASH_BYTES else 1
    return blake3(data, max_threads=thread_count).digest()


def format_fingerprint(digest: bytes) -> str:
    """Return 128 bits of the digest, in groups that two people can compare by telephone."""
    return digest[:16].hex("-", 2)


def verify_digest(data: BytesLike, expected_digest: bytes, description: str) -> None:
    if compute_digest(data) != expected_digest:
        raise ProtocolError(f"{description} does not match digest {expected_digest.hex()}")


def create_blob_ref(attempt: int, data: BytesLike) -> BlobRef:
    return BlobRef(attempt, compute_digest(data), len(data))


def pack_flags(flags: Flags) -> bytes:
    """Return a bitmap in which position i is bit `i % 8` of byte `i // 8`."""
    return np.packbits(flags, bitorder="little").tobytes()


def pack_positions(positions: Iterable[int], size: int) -> bytes:
    flags = np.zeros(size, dtype=np.bool_)
    flags[list(positions)] = True
    return pack_flags(flags)


def unpack_flags(bitmap: bytes, size: int) -> Flags:
    """Inverse of `pack_flags`. Padding must be zero, so that a set has exactly one bitmap."""
    bits = np.unpackbits(np.frombuffer(bitmap, dtype=np.uint8), bitorder="little")
    if len(bitmap) != (size + 7) // 8 or bits[size:].any():
        raise ProtocolError(f"bitmap of {len(bitmap)} bytes does not encode {size} positions")
    return bits[:size].view(np.bool_)


def list_positions(flags: Flags) -> list[int]:
    positions: list[int] = np.flatnonzero(flags).tolist()
    return positions


def pack_indexes(indexes: Iterable[int]) -> bytes:
    return np.fromiter(indexes, dtype="<u4").tobytes()


def unpack_index_array(data: bytes) -> NDArray[np.uint32]:
    if len(data) % 4:
        raise ProtocolError(f"index array has {len(data)} bytes, expected a multiple of 4")
    return np.frombuffer(data, dtype="<u4")


def unpack_indexes(data: bytes) -> list[int]:
    indexes: list[int] = unpack_index_array(data).tolist()
    return indexes
