"""A task's masked upload, and the sum of such uploads.

An upload is one little-endian integer: a checksum field, and above it the site's signed integer.
It is masked and added with carries, like a round's trailer, so a sum reveals only its totals.
It travels in parts, and then an ending with the self-mask shares and a digest.
"""

from collections.abc import Iterable

from xxhash import xxh3_128

from secagg.protocol.kernel import sum_wide_masks
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.fixed_point import draw_integer

PART_BYTES = 256 * 2**10
UPLOAD_DIGEST_BYTES = 16
_CHECKSUM_PRIME = 2**64 - 59
"""Unlike modulo a Mersenne prime, no two powers of 2 within an upload are congruent."""
_CHECKSUM_BYTES = 28
_CHECKSUM_NOISE_LIMIT = 2**128
"""A random multiple of the prime hides how often the sum of the checksums has passed it."""
_MASK_BLOCK_BYTES = 32 * 2**10
"""The masks of one batch of seeds then fit in the cache."""


def get_masked_size(data_size: int) -> int:
    """`data_size` is a multiple of 4."""
    return _CHECKSUM_BYTES + data_size


def list_part_sizes(data_size: int) -> list[int]:
    size = get_masked_size(data_size)
    return [min(PART_BYTES, size - start) for start in range(0, size, PART_BYTES)]


def create_upload_hasher(run: bytes, position: int) -> xxh3_128:
    """The digest detects only accidents, because TLS authenticates the sender."""
    return xxh3_128(run + position.to_bytes(4, "little"))


def mask_data(data: bytes, seeds: MaskSeeds) -> bytes:
    value = int.from_bytes(data, "little", signed=True)
    checksum = value % _CHECKSUM_PRIME + _CHECKSUM_PRIME * draw_integer(_CHECKSUM_NOISE_LIMIT)
    size = get_masked_size(len(data))
    return _reduce((value << 8 * _CHECKSUM_BYTES) + checksum + _sum_masks(size, seeds), size)


def unmask_sum(part_sums: list[int], data_size: int, seeds: MaskSeeds) -> bytes | None:
    """Return the sum of the sites' data, or None if it fails its checksum.

    `part_sums` holds the sum of each part, read as an integer. `seeds` remove the masks.
    """
    size = get_masked_size(data_size)
    total = _reduce(_join_sums(part_sums, PART_BYTES) + _sum_masks(size, seeds), size)
    checksum = int.from_bytes(total[:_CHECKSUM_BYTES], "little")
    data = total[_CHECKSUM_BYTES:]
    difference = int.from_bytes(data, "little", signed=True) - checksum
    return None if difference % _CHECKSUM_PRIME else data


def _sum_masks(size: int, seeds: MaskSeeds) -> int:
    def sum_block(start: int) -> int:
        word_count = min(_MASK_BLOCK_BYTES, size - start) // 4
        added = sum_wide_masks(word_count, start // 4, seeds.added)
        return added - sum_wide_masks(word_count, start // 4, seeds.subtracted)

    return _join_sums(map(sum_block, range(0, size, _MASK_BLOCK_BYTES)), _MASK_BLOCK_BYTES)


def _join_sums(sums: Iterable[int], block_bytes: int) -> int:
    """Return the sum of `sums[i] << 8 * block_bytes * i`, in linear time, without its top carry."""
    blocks, carry = [], 0
    for block_sum in sums:
        carry += block_sum
        blocks.append(_reduce(carry, block_bytes))
        carry >>= 8 * block_bytes
    return int.from_bytes(b"".join(blocks), "little")


def _reduce(value: int, size: int) -> bytes:
    return (value & ((1 << 8 * size) - 1)).to_bytes(size, "little")
