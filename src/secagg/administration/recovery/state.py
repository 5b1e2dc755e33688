"""The cluster state and the records with which a recovery continues a chain.

Sites refuse an attempt number that they have seen, and nodes refuse an older state. So the counters
jump past every value that a lost part of the history can have used.
"""

import secrets
from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from secagg.administration.queries.client import EncodedManifest
from secagg.errors import ConfigurationError
from secagg.protocol import wire
from secagg.protocol.chain import get_survivor_indexes
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence, Statement
from secagg.protocol.operations import AttemptRecord
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.state import (
    ClusterState,
    get_attempt_key,
    get_version_key,
)
from secagg.protocol.settings import Settings
from secagg.protocol.signed_base import SignedBase

MAX_ATTEMPTS_PER_SECOND = 100
"""An upper bound: an attempt needs six sequential durable commits and five exchanges with sites."""
_CLOCK_MARGIN_SECONDS = 86_400
_MAX_COMMITS_PER_ATTEMPT = 1000
"""On average, at the maximum rate of attempts."""


def advance_counters(state: ClusterState, created_at: float, now: float) -> ClusterState:
    """Return `state` without its open attempt, paused, and ahead of every lost state.

    The bound follows from the federation's age alone, so it also holds for a history that began
    with an earlier restore of the same backup. The stored times may come from a wrong clock, so
    they are replaced.
    """
    attempt_count = int((now - created_at + _CLOCK_MARGIN_SECONDS) * MAX_ATTEMPTS_PER_SECOND)
    if attempt_count <= 0:
        raise ConfigurationError(
            f"this machine's clock (time={now:.0f}) is before the creation of the federation "
            f"(time={created_at:.0f}); correct it and repeat the command"
        )
    if attempt_count <= state.attempt_count:  # An earlier recovery ran on a later clock.
        attempt_count += state.attempt_count
    sums = state.known_sums.merge_sums(KnownSums(tuple(_list_frozen_sets(state))))
    return replace(
        state,
        revealed_sets=sums.revealed_sets,
        epoch=max(state.epoch, attempt_count),
        recovery_nonce=secrets.token_bytes(12),
        leader="",
        sequence_number=max(state.sequence_number + 1, attempt_count * _MAX_COMMITS_PER_ATTEMPT),
        updated_at=now,
        slot_at=None,
        attempt=None,
        last_attempt=None,
        attempt_count=attempt_count,
        first_prunable_attempt=attempt_count + 1,
        settings=replace(state.settings, paused=True),
        signed_waivers=(),
    )


def _list_frozen_sets(state: ClusterState) -> list[bytes]:
    """The lost history may have revealed the sum of the open attempt."""
    if state.attempt is None or (statement := state.attempt.run.statement) is None:
        return []
    return _list_survivor_sets(state.attempt.run.descriptor, statement)


def _list_survivor_sets(encoded_descriptor: bytes, statement: Statement) -> list[bytes]:
    descriptor = wire.decode(encoded_descriptor, Descriptor)
    survivors = wire.pack_indexes(get_survivor_indexes(descriptor, statement).tolist())
    return [survivors]


def create_state(
    items: Sequence[EncodedManifest],
    version: int,
    read_blob: Callable[[wire.BlobRef], bytes | None],
    membership: tuple[bytes, wire.BlobRef],
    settings: Settings,
    signed_base: SignedBase | None = None,
) -> ClusterState:
    """Return a state whose head is `version`. A successor with its base is a revealed sum on it."""
    head, blob = items[version].manifest, None
    if version + 1 < len(items):
        successor = items[version + 1].manifest
        if (
            head.apply_base(successor.signed_base).model.digest
            == head.apply_base(signed_base).model.digest
        ):
            blob = successor.evidence
    data = read_blob(blob) if blob else None
    evidence = wire.decode(data, Evidence) if data else None
    return ClusterState(
        head=items[version].data,
        signed_base=signed_base,
        signed_policy=membership[0],
        roster=membership[1],
        settings=settings,
        attempt_count=items[-1].manifest.model.attempt,
        revealed_sets=tuple(
            _list_survivor_sets(evidence.descriptor, evidence.statement) if evidence else ()
        ),
    )


def discard_later_versions(
    state: ClusterState,
    records: Mapping[str, bytes],
    items: Sequence[EncodedManifest],
    version: int,
    read_blob: Callable[[wire.BlobRef], bytes | None],
) -> tuple[ClusterState, list[str]]:
    """Return the state whose head is `version`, and the keys of the records to delete."""
    first_key, last_key = get_attempt_key(0), get_attempt_key(state.attempt_count)
    deleted_keys = [
        *map(get_version_key, range(version + 1, state.head_manifest.version + 1)),
        *(
            key
            for key, value in records.items()
            if first_key <= key <= last_key
            and wire.decode(value, AttemptRecord).base_version >= version
        ),
    ]
    membership = (state.signed_policy, state.roster)
    earlier_state = create_state(items, version, read_blob, membership, state.settings)
    state = replace(
        earlier_state,
        signed_revocations=state.signed_revocations,
        renewals=state.renewals,
        attempt_count=state.attempt_count,
        epoch=state.epoch,
        sequence_number=state.sequence_number,
    )
    return state, deleted_keys
