"""Reads the state record of an earlier format, whose open attempt this release cannot continue.

The record is read through types of its own, so that `Attempt` and `Run` may change.
"""

from typing import Any

import msgspec

from secagg.protocol.operations import AbortReason, AttemptRecord
from secagg.protocol.rounds.known_sums import is_possible_set
from secagg.protocol.rounds.state import ClusterState, RetryState, get_attempt_key
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.settings import repair_settings
from secagg.protocol.wire import (
    FORMAT_VERSION,
    Document,
    decode,
    encode,
    pack_indexes,
    unpack_flags,
    unpack_index_array,
)

_FIRST_FINGERPRINT_FORMAT = 3
"""Earlier sites stored no fingerprint, so none could repeat a set that their release had opened."""


class _Descriptor(Document, frozen=True, kw_only=True):
    kind: str = "main"
    base_version: int
    sample: bytes


class _Statement(Document, frozen=True):
    survivors: bytes


class _Run(Document, frozen=True):
    descriptor: bytes
    statement: _Statement | None


class _Attempt(Document, frozen=True):
    number: int
    opened_at: float
    run: _Run


class _State(Document, frozen=True):
    attempt: _Attempt | None


def upgrade_state(data: bytes) -> Proposal:
    """Return the state in `data` and the records to commit with it.

    An earlier format's open attempt is aborted. A frozen survivor set counts as revealed, because
    `data` may be out of date. The fields of calibrations and other rounds' sums are dropped, and
    so are the invalid values that earlier releases accepted.
    """
    if data[:1] == bytes([FORMAT_VERSION]):
        return Proposal(decode(data, ClusterState))
    attempt = decode(data, _State).attempt
    state = decode(encode(decode(data, dict[str, Any]) | {"attempt": None}), ClusterState)
    state = msgspec.structs.replace(
        state,
        settings=repair_settings(state.settings),
        revealed_sets=tuple(filter(is_possible_set, state.revealed_sets)),
    )
    if data[0] < _FIRST_FINGERPRINT_FORMAT and (attempt or state.revealed_sets):
        state = msgspec.structs.replace(state, retry=RetryState(accepts_changed_results=True))
    if attempt is None:
        return Proposal(state)
    descriptor = decode(attempt.run.descriptor, _Descriptor)
    sample = unpack_index_array(descriptor.sample)
    statement, revealed_sets = attempt.run.statement, state.revealed_sets
    survivors = sample[unpack_flags(statement.survivors, len(sample))].tolist() if statement else []
    if survivors and descriptor.kind == "main" and pack_indexes(survivors) not in revealed_sets:
        revealed_sets = (*revealed_sets, pack_indexes(survivors))
    record = AttemptRecord(
        attempt=attempt.number,
        base_version=descriptor.base_version,
        abort_reason=AbortReason.UPGRADED,
        abort_message=f"the nodes were upgraded to format version {FORMAT_VERSION} during the "
        "attempt; no action is needed",
        opened_at=attempt.opened_at,
        ended_at=state.updated_at,
        sampled_count=len(sample),
        survivor_count=len(survivors),
        exclusions={},
        mask_degree=0,
    )
    return Proposal(
        msgspec.structs.replace(
            state,
            last_attempt=record,
            abort_count=state.abort_count + 1,
            revealed_sets=revealed_sets,
        ),
        records={get_attempt_key(record.attempt, state.job): encode(record)},
    )
