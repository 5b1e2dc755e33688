"""CRC-32C, the checksum of etcd's log, which the standard library lacks.

A table lookup for each byte would take longer for one segment than a peer waits for a report. So
the message, as a polynomial in one integer, is first shortened without changing its remainder.
"""

import functools

_POLYNOMIAL = 0x82F63B78
_MASK = 0xFFFFFFFF
_MAX_BITWISE_BYTES = 12


@functools.cache
def _get_fold_shifts(byte_count: int) -> list[int]:
    """Return the terms of the factor that moves a prefix of `byte_count` bytes past its own end."""
    factor = _compute_remainder(1, byte_count)
    return [shift for shift in range(32) if factor >> shift & 1]


def _compute_remainder(message: int, byte_count: int) -> int:
    """Bit 0 of `message` is the coefficient of the highest power."""
    while byte_count > _MAX_BITWISE_BYTES:
        prefix_bytes = 1 << ((byte_count - 4) // 2).bit_length() - 1
        prefix, folded = message & (1 << 8 * prefix_bytes) - 1, 0
        for shift in _get_fold_shifts(prefix_bytes):
            folded ^= prefix << shift
        message, byte_count = message >> 8 * prefix_bytes ^ folded, byte_count - prefix_bytes
    for _ in range(8 * byte_count):
        message = message >> 1 ^ (_POLYNOMIAL if message & 1 else 0)
    return message


def update_crc32c(checksum: int, data: bytes) -> int:
    return _compute_remainder(int.from_bytes(data, "little") ^ checksum ^ _MASK, len(data)) ^ _MASK
