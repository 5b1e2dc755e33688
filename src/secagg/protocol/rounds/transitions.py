"""Every change that an election or a round makes to the cluster state, as a pure function.

The caller stores `Proposal.blobs` on a majority of replicas, then commits the proposal with a
compare-and-swap against the state that it was derived from, and only then tells any site.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from secagg.errors import ProtocolError, SecaggError
from secagg.protocol.descriptor import Descriptor, RunKind
from secagg.protocol.manifest import Certificate, Evidence, Manifest, Statement
from secagg.protocol.messages import KeysAnswer
from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion
from secagg.protocol.rounds.known_sums import KnownSums, create_known_sum
from secagg.protocol.rounds.state import (
    Attempt,
    Checkpoint,
    ClusterState,
    Phase,
    Run,
    ShareTableRef,
    create_known_sum_records,
    get_attempt_key,
    get_roster_key,
    get_version_key,
)
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.rounds.waivers import remove_waived_sums
from secagg.protocol.settings import Settings
from secagg.protocol.sharing.keys import SIGNED_KEYS_BYTES
from secagg.protocol.sharing.shares import encode_share_table
from secagg.protocol.vector.error_bounds import ErrorBounds
from secagg.protocol.vector.outliers import SIZE_NAMES, TypicalSizes, derive_typical_sizes
from secagg.protocol.vector.precision import Scales
from secagg.protocol.vector.trailer import Totals
from secagg.protocol.wire import (
    BlobRef,
    BytesLike,
    compute_digest,
    create_blob_ref,
    encode,
    list_positions,
    pack_flags,
    pack_indexes,
    pack_positions,
)

RETAINED_ATTEMPT_COUNT = 1000
Exclusions = Mapping[int, Exclusion]


@dataclass(frozen=True)
class Proposal:
    state: ClusterState
    blobs: Sequence[tuple[BlobRef, BytesLike]] = ()
    records: Mapping[str, bytes] = field(default_factory=dict)
    """Created in the same transaction; each key must be absent."""
    deleted_keys: Sequence[str] = ()


class CheckpointRejectedError(SecaggError):
    """`duplicates` are the members that another checkpoint holds, or that came after the freeze.

    It is empty if the run is closed.
    """

    def __init__(self, duplicates: Sequence[int] = ()) -> None:
        super().__init__(f"checkpoint rejected: duplicate_count={len(duplicates)}")
        self.duplicates = duplicates


def create_initial_state(
    manifest: bytes, signed_policy: bytes, signed_roster: bytes, settings: Settings
) -> Proposal:
    roster = create_blob_ref(0, signed_roster)
    state = ClusterState(
        head=manifest, signed_policy=signed_policy, roster=roster, settings=settings
    )
    return Proposal(
        state, records={get_version_key(0): manifest, get_roster_key(roster.digest): encode(roster)}
    )


def claim_leadership(state: ClusterState, name: str) -> Proposal:
    return Proposal(replace(state, leader=name, epoch=state.epoch + 1))


def stamp_state(state: ClusterState, now: float) -> ClusterState:
    return replace(
        state, sequence_number=state.sequence_number + 1, updated_at=max(now, state.updated_at)
    )


def complete_known_sums(
    view: StateView, stored_sums: KnownSums, recent_sets: tuple[bytes, ...] = ()
) -> Proposal:
    """`stored_sums` are those of the history. An upgraded or restored state may hold others."""
    state = replace(view.state, recent_sets=recent_sets)
    records = create_known_sum_records(state, state.known_sums.subtract_sums(stored_sums))
    sums = remove_waived_sums(stored_sums, state.signed_waivers, view.authority_key, state.base_id)
    return Proposal(state.replace_known_sums(state.known_sums.merge_sums(sums)), records=records)


def announce_sample(state: ClusterState, sample: list[int]) -> Proposal:
    return Proposal(replace(state, next_sample=pack_indexes(sample)))


def open_attempt(
    state: ClusterState,
    federation_id: str,
    sample: list[int],
    now: float,
    *,
    compares_base: bool = False,
) -> Proposal:
    descriptor = Descriptor(
        federation_id=federation_id,
        policy_digest=compute_digest(state.signed_policy),
        roster_digest=state.roster.digest,
        attempt=state.attempt_count + 1,
        kind=RunKind.MAIN if state.scales and not compares_base else RunKind.CALIBRATION,
        base_version=state.head_manifest.version,
        base_digest=state.head_digest,
        sample=pack_indexes(sample),
        signed_base=state.signed_base,
    )
    attempt = Attempt(
        number=descriptor.attempt,
        opened_at=now,
        settings=state.settings,
        signed_policy=state.signed_policy,
        roster=state.roster,
        run=Run(descriptor=encode(descriptor), phase_started_at=now),
    )
    slot_at, period = state.slot_at, state.settings.round_seconds
    if slot_at is None or state.settings.back_to_back:
        slot_at = now
    slot_at += period * math.floor((now - slot_at) / period + 1e-6)
    return Proposal(
        replace(
            state, attempt=attempt, attempt_count=attempt.number, slot_at=slot_at, next_sample=None
        )
    )


def _update_run(state: ClusterState, view: RunView, **changes: object) -> ClusterState:
    return replace(state, attempt=replace(view.attempt, run=replace(view.state, **changes)))


def close_keys(
    state: ClusterState,
    view: RunView,
    answers: Mapping[int, KeysAnswer],
    exclusions: Exclusions,
    next_sample: bytes | None,
    now: float,
    possible_sets: tuple[bytes, ...] = (),
) -> Proposal:
    rows = [bytes(SIGNED_KEYS_BYTES)] * view.context.size
    for position, answer in answers.items():
        rows[position] = answer.mask_key + answer.share_key + answer.signature
    table = b"".join(rows)
    blob = create_blob_ref(view.attempt.number, table)
    state = _update_run(
        replace(state, next_sample=next_sample),
        view,
        phase=Phase.SHARES,
        phase_started_at=now,
        key_holders=pack_positions(answers, view.context.size),
        key_table=blob,
        possible_sets=possible_sets,
        exclusions=dict(exclusions),
    )
    return Proposal(state, [(blob, table)])


def close_shares(
    state: ClusterState,
    view: RunView,
    bundles: Mapping[int, bytes],
    exclusions: Exclusions,
    encoding: bytes,
    now: float,
    *,
    deferred: Sequence[int] = (),
    revealed_positions: Sequence[int] = (),
    group_key_offsets: bytes = b"",
) -> Proposal:
    table = encode_share_table([bundles[position] for position in sorted(bundles)])
    blob = create_blob_ref(view.attempt.number, table)
    blobs: list[tuple[BlobRef, BytesLike]] = [(blob, table)]
    offsets_blob = None
    if group_key_offsets:
        offsets_blob = create_blob_ref(view.attempt.number, group_key_offsets)
        blobs.append((offsets_blob, group_key_offsets))
    state = _update_run(
        state,
        view,
        phase=Phase.UPLOAD,
        phase_started_at=now,
        mask_key_shares=ShareTableRef(pack_positions(bundles, view.context.size), blob),
        encoding=encoding,
        group_key_offsets=offsets_blob,
        deferred=pack_positions(deferred, view.context.size) if deferred else b"",
        revealed_positions=pack_positions(revealed_positions, view.context.size),
        exclusions={**view.state.exclusions, **exclusions},
    )
    return Proposal(state, blobs)


def commit_checkpoint(view: StateView, checkpoint: Checkpoint) -> Proposal | None:
    """Return None if `checkpoint` is already committed, so that a retry is harmless."""
    run_view = view.run
    if run_view is None or run_view.state.digest != checkpoint.run:
        raise CheckpointRejectedError
    checkpoints = run_view.state.checkpoints
    if any(
        item.source == checkpoint.source and item.sequence_number >= checkpoint.sequence_number
        for item in checkpoints
    ):
        return None
    new_members = run_view.context.unpack(checkpoint.members)
    others = [item for item in checkpoints if item.source != checkpoint.source]
    for item in checkpoints:
        if item.source == checkpoint.source:
            previous_members = run_view.context.unpack(item.members)
            if (previous_members & ~new_members).any():
                raise ProtocolError(f"checkpoint of source={item.source} omits a committed upload")
            new_members = new_members & ~previous_members
    if refused_slots := list_positions(new_members & ~run_view.addable_slots):
        raise CheckpointRejectedError(refused_slots)
    return Proposal(_update_run(view.state, run_view, checkpoints=(*others, checkpoint)))


def release_uploads(
    state: ClusterState, view: RunView, left_out: Exclusions, undecided: Iterable[int] = ()
) -> Proposal:
    """Let nodes add the deferred uploads except `undecided`, and never those of `left_out`."""
    exclusions = {**view.state.exclusions, **left_out}
    deferred = pack_positions(undecided, view.context.size)
    return Proposal(_update_run(state, view, deferred=deferred, exclusions=exclusions))


def freeze_survivors(
    state: ClusterState, view: RunView, exclusions: Exclusions, cutoff_at: float | None, now: float
) -> Proposal:
    statement = Statement(
        view.state.digest,
        view.participant_bitmap,
        view.upload_format.encoding_digest,
        pack_flags(view.committed),
    )
    return Proposal(
        _update_run(
            state,
            view,
            phase=Phase.CONFIRM,
            phase_started_at=now,
            statement=statement,
            signed_waivers=state.signed_waivers,
            exclusions={**view.state.exclusions, **exclusions},
            upload_cutoff_at=cutoff_at,
        )
    )


def certify_survivors(
    state: ClusterState, view: RunView, signatures: Mapping[int, bytes], now: float
) -> Proposal:
    """`signatures` are by member index."""
    signers = sorted(signatures)[: view.context.parameters.threshold]
    certificate = Certificate(
        pack_positions(signers, len(view.context.committee)),
        b"".join(signatures[signer] for signer in signers),
    )
    return Proposal(
        _update_run(state, view, phase=Phase.REVEAL, phase_started_at=now, certificate=certificate)
    )


def open_vector(state: ClusterState, view: RunView, now: float) -> Proposal:
    """The trailer showed no reason to keep the vector masked."""
    return Proposal(_update_run(state, view, phase=Phase.PUBLISH, phase_started_at=now))


def adopt_typical_sizes(state: ClusterState, view: RunView, totals: Totals) -> ClusterState:
    if view.context.descriptor.kind is RunKind.CALIBRATION and state.scales:
        return state  # It only made the sites compare the base. New limits could readmit outliers.
    sample, exclusions = view.context.sample, view.state.exclusions.items()
    typical_sizes = derive_typical_sizes(
        state.typical_sizes,
        totals.sizes,
        view.base_model,
        survivor_indexes=(sample[item] for item in list_positions(view.committed)),
        outlier_indexes=(
            sample[item] for item, reason in exclusions if reason is Exclusion.OUTLIER
        ),
    )
    return replace(state, typical_sizes=typical_sizes)


def follows_scale_abort(state: ClusterState) -> bool:
    record = state.last_attempt
    return record is not None and record.abort_reason is AbortReason.UPDATE_SCALE_CHANGED


def require_calibration(state: ClusterState) -> ClusterState:
    """Only the whole sizes keep their limits, because a new base may have other tensors."""
    limits = state.typical_sizes.limits[: len(SIZE_NAMES)]
    return replace(state, scales=None, typical_sizes=TypicalSizes(limits=limits))


def reset_size_limits(state: ClusterState) -> ClusterState:
    return replace(state, scales=None, typical_sizes=TypicalSizes())


def _pack_survivor_indexes(view: RunView) -> bytes:
    return pack_indexes(view.context.sample[item] for item in list_positions(view.committed))


def start_main_run(state: ClusterState, view: RunView, scales: Scales, now: float) -> Proposal:
    """A calibration that only made the sites compare the base keeps the earlier, exact scales."""
    descriptor = encode(replace(view.context.descriptor, kind=RunKind.MAIN))
    attempt = replace(
        view.attempt,
        run=Run(descriptor=descriptor, phase_started_at=now),
        calibration_seconds=now - view.attempt.opened_at,
    )
    return Proposal(replace(state, attempt=attempt, scales=state.scales or scales))


def encode_evidence(view: RunView) -> bytes:
    run = view.state
    if run.statement is None or run.certificate is None:
        raise LookupError(f"no certificate exists in phase {run.phase}")
    return encode(
        Evidence(run.descriptor, view.attempt.signed_policy, run.statement, run.certificate)
    )


def publish_version(
    state: ClusterState,
    view: RunView,
    blobs: tuple[BlobRef, BlobRef | None, BlobRef],
    *,
    error_bounds: ErrorBounds,
    metrics: dict[str, float],
    scales: Scales,
    now: float,
    wall_time: float | None = None,
) -> Proposal:
    """`blobs` are the model, the delta and the evidence, already stored on a majority."""
    if now >= view.attempt.deadline:
        return abort_for_deadline(state, view, now)
    manifest = Manifest(
        version=state.head_manifest.version + 1,
        previous_digest=state.head_digest,
        model=blobs[0],
        delta=blobs[1],
        evidence=blobs[2],
        survivor_count=int(view.committed.sum()),
        error_bound=error_bounds.overall,
        error_exponents=error_bounds.encoded_by_tensor,
        metrics=metrics,
        published_at=wall_time or now,
        trainer_config=view.context.policy.trainer_config,
        signed_base=state.signed_base,
    )
    head = encode(manifest)
    may_be_copy = state.signed_base and view.state.possible_sets and not state.signed_waivers
    is_repeated = bool(state.revealed_sets or may_be_copy)
    state = replace(
        state.replace_known_sums(KnownSums(), is_complete=not is_repeated),
        head=head,
        signed_base=None,
        base_extends_head=False,
        recent_sets=(),
        signed_waivers=(),
        is_head_repeated=is_repeated,
        # During a calibration the sites get the model, which they compare with earlier ones.
        scales=None if is_repeated else scales,
        typical_sizes=state.typical_sizes.clear_site_limits(),
        abort_count=0,
    )
    record = replace(_create_record(view, {}, now), version=manifest.version)
    return _end_attempt(state, record, {get_version_key(manifest.version): head})


def abort_attempt(
    state: ClusterState,
    view: RunView,
    reason: AbortReason,
    message: str,
    now: float,
    *,
    exclusions: Exclusions | None = None,
    scales: Scales | None = None,
) -> Proposal:
    sums = KnownSums()
    if view.state.certificate is not None and view.context.descriptor.kind is RunKind.MAIN:
        opens_vector = view.state.phase is Phase.PUBLISH
        sums = create_known_sum(_pack_survivor_indexes(view), opens_vector=opens_vector)
    records = create_known_sum_records(state, sums.subtract_sums(state.known_sums))
    state = replace(
        state.replace_known_sums(state.known_sums.merge_sums(sums)),
        accepted_base=None if sums.revealed_sets else state.accepted_base,
        opened_base=state.base_id if sums.revealed_sets else state.opened_base,
        scales=scales or state.scales,
        abort_count=state.abort_count + 1,
    )
    record = _create_record(view, exclusions or {}, now)
    return _end_attempt(state, replace(record, abort_reason=reason, abort_message=message), records)


def abort_for_deadline(state: ClusterState, view: RunView, now: float) -> Proposal:
    message = (
        f"round_seconds={view.attempt.settings.round_seconds:g} passed in phase "
        f"{view.state.phase}; check that a majority of replicas is up, or raise round_seconds"
    )
    return abort_attempt(state, view, AbortReason.DEADLINE_PASSED, message, now)


def _create_record(view: RunView, exclusions: Exclusions, now: float) -> AttemptRecord:
    indexes_by_reason: dict[Exclusion, list[int]] = {}
    for position, reason in sorted({**view.state.exclusions, **exclusions}.items()):
        indexes_by_reason.setdefault(reason, []).append(view.context.sample[position])
    return AttemptRecord(
        attempt=view.attempt.number,
        base_version=view.context.descriptor.base_version,
        opened_at=view.attempt.opened_at,
        upload_cutoff_at=view.state.upload_cutoff_at,
        ended_at=now,
        sampled_count=view.context.size,
        survivor_count=int(view.committed.sum()),
        exclusions={reason: pack_indexes(items) for reason, items in indexes_by_reason.items()},
        modulus_bits=view.attempt.settings.modulus_bits,
        mask_degree=view.context.parameters.degree,
    )


def _end_attempt(state: ClusterState, record: AttemptRecord, records: dict[str, bytes]) -> Proposal:
    expired_attempt = record.attempt - RETAINED_ATTEMPT_COUNT
    return Proposal(
        replace(state, attempt=None, last_attempt=record),
        records={**records, get_attempt_key(record.attempt): encode(record)},
        deleted_keys=[get_attempt_key(expired_attempt)] if expired_attempt > 0 else [],
    )
