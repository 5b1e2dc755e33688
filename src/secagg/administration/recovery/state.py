"""The cluster state and the records with which a recovery continues a chain.

A recovery ends the incarnation, so all of its attempt numbers count as used. The authority then
signs the next one; see `protocol/incarnation.py`.
"""

from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from secagg.administration.queries.client import EncodedManifest
from secagg.protocol import wire
from secagg.protocol.chain import get_survivor_indexes
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.incarnation import COUNTER_RANGE_SIZE, INCARNATION_SIZE
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Evidence, Statement
from secagg.protocol.membership import Policy, read_unverified_payload
from secagg.protocol.operations import AttemptRecord
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.state import (
    ClusterState,
    get_attempt_key,
    get_version_key,
)
from secagg.protocol.settings import Settings
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.tags import Tag
from secagg.protocol.tasks.records import TaskRecord, get_task_key
from secagg.protocol.tasks.transitions import get_due_version

_TASK_FAILURE = (
    "it was open in the state from which `secagg coordinator recover` or `secagg restore` "
    "continued; run `secagg authority sync`, and then repeat the task"
)


def _advance_counter(value: int, recovery_count: int) -> int:
    return max(value // COUNTER_RANGE_SIZE + 1, recovery_count) * COUNTER_RANGE_SIZE


def create_recovered_state(
    state: ClusterState,
    recovery_nonce: bytes,
    recovery_count: int,
    now: float,
    *,
    accepts_disclosure: bool = False,
) -> ClusterState:
    """Return `state` paused, without its open attempt, and waiting for an incarnation.

    `recovery_count` includes this recovery and every other that is known. The epoch and the
    sequence number move to a range that none of those histories has used, so that nodes prefer
    this state. The stored times may come from a wrong clock, so they are replaced.
    """
    policy = wire.decode(read_unverified_payload(state.signed_policy), Policy)
    attempt_count = (policy.serial // INCARNATION_SIZE + 1) * INCARNATION_SIZE
    sums = state.known_sums.merge_sums(KnownSums(tuple(_list_frozen_sets(state))))
    return replace(
        state,
        revealed_sets=sums.revealed_sets,
        # The lost history may have opened a vector with the changed results.
        retry=replace(
            state.retry,
            accepts_changed_results=False,
            accepts_unknown_results=accepts_disclosure or state.retry.accepts_unknown_results,
        ),
        recovery_nonce=recovery_nonce,
        signed_incarnation=b"",
        epoch=_advance_counter(state.epoch, recovery_count),
        leader="",
        sequence_number=_advance_counter(state.sequence_number, recovery_count),
        updated_at=now,
        tags_changed_at=_advance_counter(state.sequence_number, recovery_count),
        slot_at=None,
        attempt=None,
        last_attempt=None,
        attempt_count=attempt_count,
        first_prunable_attempt=attempt_count + 1,
        settings=replace(state.settings, paused=True),
        signed_waivers=(),
        open_tasks=(),
    )


def create_task_failures(states: Mapping[str, ClusterState], now: float) -> dict[str, bytes]:
    """Return a record for each open task, which the recovery ends. `states` are by job.

    A scheduled evaluation that is still due gets none, so that the leader can open it again.
    """
    records = {}
    for item in states[DEFAULT_JOB].open_tasks:
        request = item.task.request
        if item.task.signed_policy and (state := states.get(request.job)):
            policy = wire.decode(read_unverified_payload(state.signed_policy), Policy)
            if request.models[0].version == get_due_version(policy, state.head_manifest.version):
                continue
        record = TaskRecord(
            task=item.task, opened_at=item.opened_at, ended_at=now, failure=_TASK_FAILURE
        )
        records[get_task_key(item.task_id)] = wire.encode(record)
    return records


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
    signed_base: SignedBase | None,
    tags: dict[str, Tag],
) -> tuple[ClusterState, list[str]]:
    """Return the state whose head is `version`, and the keys of the records to delete."""
    job, later_versions = state.job, range(version + 1, state.head_manifest.version + 1)
    first_key, last_key = get_attempt_key(0, job), get_attempt_key(state.attempt_count, job)
    deleted_keys = [
        *(get_version_key(item, job) for item in later_versions),
        *(
            key
            for key, value in records.items()
            if first_key <= key <= last_key
            and wire.decode(value, AttemptRecord).base_version >= version
        ),
    ]
    membership = (state.signed_policy, state.roster)
    earlier_state = create_state(items, version, read_blob, membership, state.settings, signed_base)
    state = replace(
        earlier_state.adopt_federation(state),
        job=job,
        is_archived=state.is_archived,
        tags=tags,
        attempt_count=state.attempt_count,
        sequence_number=state.sequence_number,
    )
    return state, deleted_keys
