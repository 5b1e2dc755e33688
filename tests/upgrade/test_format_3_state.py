"""State records that release 0.3.0 wrote in attempt 2 of five sites, of which three survived."""

from pathlib import Path

import msgspec
import pytest

from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.wire import encode, pack_indexes

RECORDS = msgspec.msgpack.decode(Path(__file__).with_name("format-3-states.msgpack").read_bytes())


@pytest.mark.parametrize(
    ("name", "expected_reason", "is_revealed"),
    [
        ("keys", AbortReason.UPGRADED, False),
        ("upload", AbortReason.UPGRADED, False),
        ("reveal", AbortReason.UPGRADED, True),
        ("publish", AbortReason.UPGRADED, True),
        ("trailer_abort", AbortReason.DEADLINE_PASSED, False),
        ("vector_abort", AbortReason.DEADLINE_PASSED, True),
    ],
)
def test_state_keeps_its_head_and_every_set_whose_vector_may_be_open(
    name, expected_reason, is_revealed
):
    assert RECORDS[name][0] == 3

    state = upgrade_state(RECORDS[name]).state

    assert (state.attempt, state.attempt_count, state.head_manifest.version) == (None, 2, 1)
    assert state.last_attempt.abort_reason is expected_reason
    assert state.revealed_sets == (pack_indexes(range(3)),) * is_revealed
    assert upgrade_state(encode(state)).state == state
