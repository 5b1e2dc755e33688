"""Every participant derives one key, which no message to or from the coordinator holds."""

import contextlib
import functools
import random
import struct

import pytest
from blake3 import blake3

from secagg.errors import ProtocolError
from secagg.protocol.sharing import group_key
from tests.protocol.membership_fixtures import get_membership


def get_private_key(position):
    return random.Random(position).randbytes(16)


def get_shared_secret(context, position, other):
    assert other in context.topology.get_neighbors(position)
    return blake3(struct.pack("<2I", *sorted((position, other)))).digest()


def create_links(context, position):
    exchange = functools.partial(get_shared_secret, context, position)
    return group_key.create_links(context, position, get_private_key(position), exchange)


@pytest.mark.parametrize(
    ("sample_size", "participant_count"), [(3, 3), (10, 7), (34, 23), (600, 400)]
)
def test_participants_derive_one_key_that_no_message_holds(sample_size, participant_count):
    context = get_membership(sample_size, participant_count).create_context()
    positions = random.Random(0).sample(range(sample_size), participant_count)
    links = {position: create_links(context, position) for position in positions}

    digest, offsets = group_key.combine_links(context, links)

    [key] = {
        group_key.derive_group_key(
            get_private_key(item), group_key.get_key_row(offsets, item), digest
        )
        for item in positions
    }
    assert key not in b"".join([digest, offsets, *links.values()])


def test_incorrect_links_of_one_site_do_not_stop_every_attempt():
    valid_counts = []
    for attempt in range(1, 9):
        context = get_membership(10, 7).create_context(attempt=attempt)
        links = {position: create_links(context, position) for position in range(10)}
        links[0] = bytes(len(links[0]))
        digest, offsets = group_key.combine_links(context, links)
        with contextlib.suppress(ProtocolError):
            keys = [
                group_key.derive_group_key(
                    get_private_key(item), group_key.get_key_row(offsets, item), digest
                )
                for item in range(1, 10)
            ]
            valid_counts.append(len(set(keys)))

    assert len(valid_counts) >= 4 and set(valid_counts) == {1}


@pytest.mark.parametrize("offset", [b"", bytes(16), b"\xff" * 17])
def test_offset_that_gives_another_key_is_refused(offset):
    digest = create_links(get_membership(4, 3).create_context(), 0)[:16]

    with pytest.raises(ProtocolError, match="does not match group_key_digest"):
        group_key.derive_group_key(get_private_key(1), offset, digest)


def test_links_match_the_specification():
    context, key = get_membership(4, 3).create_context(), get_private_key(1)
    expected = blake3(b"secagg/1/group-key\0" + key).digest(16)
    for pair in ((0, 1), (1, 2), (1, 3)):
        positions = struct.pack("<2I", *pair)
        material = blake3(positions).digest() + context.digest + positions
        pad = blake3(material, derive_key_context="secagg v1 group-key-link").digest(16)
        expected += bytes(first ^ second for first, second in zip(key, pad, strict=True))

    assert create_links(context, 1) == expected
