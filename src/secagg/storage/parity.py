"""Parity files, which correct a blob that has no other copy.

A blob is divided into at most 32 blocks, and its parity file is their XOR. It corrects any damage
within one block, such as a flipped bit or an unreadable sector. The digest identifies that block.
"""

import contextlib
import os
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.wire import BlobRef, BytesLike, compute_digest
from secagg.storage.blobs import BlobStore
from secagg.storage.files import create_directory, read_from_disk, write_durably

_MAX_BLOCK_COUNT = 32
_SECTOR_BYTES = 4096
_SIZE_BYTES = 8
_MAX_SEARCHED_BYTES = 256 * 1024
"""The search for a flipped bit takes quadratic time: minutes at this size."""


def get_parity_path(store: BlobStore, blob: BlobRef) -> Path:
    directory = store.directory.with_name(f"{store.directory.name}-parity")
    return directory / f"{blob.attempt}-{blob.digest.hex()}"


def _allocate_blocks(size: int) -> NDArray[np.uint8]:
    sector_count = max(1, -(-size // (_MAX_BLOCK_COUNT * _SECTOR_BYTES)))
    block_size = sector_count * _SECTOR_BYTES
    return np.zeros((-(-size // block_size), block_size), np.uint8)


def _compute_parity(data: BytesLike) -> bytes:
    blocks = _allocate_blocks(len(data))
    blocks.reshape(-1)[: len(data)] = np.frombuffer(data, np.uint8)
    parity: bytes = np.bitwise_xor.reduce(blocks).tobytes()
    return len(data).to_bytes(_SIZE_BYTES) + parity


def has_intact_parity(store: BlobStore, blob: BlobRef, data: BytesLike) -> bool:
    with contextlib.suppress(OSError):
        return read_from_disk(get_parity_path(store, blob)) == _compute_parity(data)
    return False


def write_parity(store: BlobStore, blob: BlobRef, data: BytesLike) -> None:
    """Create the parity file of the verified `data`, or replace one that differs."""
    if has_intact_parity(store, blob, data):
        return
    path = get_parity_path(store, blob)
    create_directory(path.parent)
    write_durably(path, _compute_parity(data))


def correct_blob(store: BlobStore, blob: BlobRef) -> bytes | None:
    """Return the content of a damaged file, or None. Ignore `blob.size`, and write nothing."""
    path, parity_path = store.get_path(blob.attempt, blob.digest), get_parity_path(store, blob)
    with contextlib.suppress(OSError):
        if parity_path.exists():
            return _correct_block(path, parity_path.read_bytes(), blob.digest)
        if path.stat().st_size <= _MAX_SEARCHED_BYTES:  # Formats 1 and 2 have no parity files.
            return correct_bit(bytearray(path.read_bytes()), blob.digest)
    return None


def _correct_block(path: Path, parity_content: bytes, digest: bytes) -> bytes | None:
    size = int.from_bytes(parity_content[:_SIZE_BYTES])
    parity = np.frombuffer(parity_content[_SIZE_BYTES:], np.uint8)
    if size > _MAX_BLOCK_COUNT * len(parity):
        return None
    if (blocks := _allocate_blocks(size)).shape[1] != len(parity):
        return None
    with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
        for index, block in enumerate(blocks):
            with contextlib.suppress(OSError):
                os.preadv(file.fileno(), [block.data], index * len(parity))
    difference = np.bitwise_xor.reduce(blocks) ^ parity
    data = blocks.reshape(-1)[:size].data
    for block in blocks:
        block ^= difference
        if compute_digest(data) == digest:
            return bytes(data)
        block ^= difference
    return None


def correct_bit(data: bytearray, digest: bytes) -> bytes | None:
    for index, value in enumerate(bytes(data)):
        for bit_index in range(8):
            data[index] = value ^ (1 << bit_index)
            if compute_digest(data) == digest:
                return bytes(data)
        data[index] = value
    return None
