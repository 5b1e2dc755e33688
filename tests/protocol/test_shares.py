import random

import pytest

from secagg.protocol.sharing.shares import (
    COMMITMENT_BYTES,
    ENTRY_BYTES,
    encode_share_table,
    get_bundle_size,
)


@pytest.mark.parametrize("sender_count", [1, 31, 32, 33, 100])
def test_share_table_lists_commitments_then_entries_by_member(sender_count):
    generator = random.Random(sender_count)
    bundles = [generator.randbytes(get_bundle_size(7)) for _ in range(sender_count)]
    expected = [bundle[:COMMITMENT_BYTES] for bundle in bundles]
    for start in range(COMMITMENT_BYTES, get_bundle_size(7), ENTRY_BYTES):
        expected += [bundle[start : start + ENTRY_BYTES] for bundle in bundles]

    assert bytes(encode_share_table(bundles)) == b"".join(expected)
