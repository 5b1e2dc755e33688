"""One key that a run's participants share, and that the coordinator does not know.

Each site has a private key, and sends one *link* for each nearby site on the ring: that key XOR
a pad that only the two know. The XOR of a pair's links is the XOR of their private keys. The leader
combines these into each site's *offset* from one root's private key, which is the group key.
The pads come from the share keys, which no dropout reveals.
"""

from collections import deque
from collections.abc import Callable, Mapping

from blake3 import blake3

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.sharing.keys import derive_key
from secagg.protocol.wire import BytesLike

GROUP_KEY_BYTES = 16
_MAX_LINK_DISTANCE = 16
"""Only two gaps of this many absent sites disconnect the ring."""


def _xor_bytes(first: bytes, second: bytes) -> bytes:
    return (int.from_bytes(first) ^ int.from_bytes(second)).to_bytes(GROUP_KEY_BYTES)


def _compute_key_digest(key: bytes) -> bytes:
    return blake3(b"secagg/1/group-key\0" + key).digest(GROUP_KEY_BYTES)


def _list_linked_positions(context: SampleContext, position: int) -> list[int]:
    return context.topology.list_nearest_neighbors(position, _MAX_LINK_DISTANCE)


def get_key_row(rows: BytesLike, index: int) -> bytes:
    return bytes(rows[index * GROUP_KEY_BYTES : (index + 1) * GROUP_KEY_BYTES])


def get_links_size(context: SampleContext, position: int) -> int:
    return GROUP_KEY_BYTES * (1 + len(_list_linked_positions(context, position)))


def create_links(
    context: SampleContext,
    position: int,
    private_key: bytes,
    exchange: Callable[[int], bytes | None],
) -> bytes:
    """Return the digest of `private_key`, then the links.

    `exchange` returns the secret shared with a position, or None if that site posted no key.
    """
    rows = [_compute_key_digest(private_key)]
    for other in _list_linked_positions(context, position):
        if (secret := exchange(other)) is None:
            rows.append(bytes(GROUP_KEY_BYTES))
        else:
            pad = derive_key(secret, context.digest, "group-key-link", *sorted((position, other)))
            rows.append(_xor_bytes(private_key, pad))
    return b"".join(rows)


def combine_links(context: SampleContext, links: Mapping[int, bytes]) -> tuple[bytes, bytes]:
    """Return the group key's digest, and the concatenated offsets of all positions.

    `links` holds each participant's result of `create_links`, by position.
    """
    linked_positions = {position: _list_linked_positions(context, position) for position in links}

    def get_link(sender: int, other: int) -> bytes:
        return get_key_row(links[sender], 1 + linked_positions[sender].index(other))

    # Incorrect links of the root make every site refuse, so each attempt has another root.
    root = sorted(links)[int.from_bytes(context.digest) % len(links)]
    offsets, queue = {root: bytes(GROUP_KEY_BYTES)}, deque([root])
    while queue:
        position = queue.popleft()
        for other in linked_positions[position]:
            if other in links and other not in offsets:
                difference = _xor_bytes(get_link(position, other), get_link(other, position))
                offsets[other] = _xor_bytes(offsets[position], difference)
                queue.append(other)
    rows = (offsets.get(position, bytes(GROUP_KEY_BYTES)) for position in range(context.size))
    return get_key_row(links[root], 0), b"".join(rows)


def derive_group_key(private_key: bytes, offset: bytes, expected_digest: bytes) -> bytes:
    """Sites with different keys would get different weights, and one would dominate a metric."""
    if len(offset) == GROUP_KEY_BYTES:
        key = _xor_bytes(private_key, offset)
        if _compute_key_digest(key) == expected_digest:
            return key
    raise ProtocolError("cannot upload: group_key_offset does not match group_key_digest")
