"""Every change that an election or a round makes to the cluster state, as a pure function.

The caller stores `Proposal.blobs` on a majority of replicas, then commits the proposal with a
compare-and-swap against the state that it was derived from, and only then tells any site.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from dataclasses import replace as replace_fields
from typing import TypeVar

from msgspec.structs import replace

from secagg.errors import ProtocolError, SecaggError
from secagg.protocol.chain import create_certificate
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence, Manifest, Statement
from secagg.protocol.messages import KeysAnswer, SharesAnswer
from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion
from secagg.protocol.privacy.scale import PrivateScale
from secagg.protocol.privacy.spending import SpendingRecord, get_upload_rho
from secagg.protocol.rounds.floor_margin import update_floor_margin
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.publication_reserve import (
    get_extra_reserve_seconds,
    get_report_reserve_seconds,
    record_publication,
)
from secagg.protocol.rounds.retries import derive_retry_state
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.state import (
    SUM_REVEAL_PHASES,
    Attempt,
    Checkpoint,
    ClusterState,
    Phase,
    RetryState,
    Run,
    ShareTableRef,
    get_attempt_key,
    get_roster_key,
    get_version_key,
)
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.settings import Settings
from secagg.protocol.sharing.group_key import combine_links
from secagg.protocol.sharing.key_table import encode_key_table
from secagg.protocol.sharing.reports import SumKind, SumStatement, encode_report_table
from secagg.protocol.sharing.shares import encode_share_table
from secagg.protocol.vector.decoding import DecodedVersion
from secagg.protocol.vector.encoding import create_private_encoding
from secagg.protocol.vector.outliers import Limits, Size
from secagg.protocol.vector.size_report import SizeSummary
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

_MAX_NAME_LENGTH = 200
_MAX_MESSAGE_LENGTH = 4000
RETAINED_ATTEMPT_COUNT = 1000
Exclusions = Mapping[int, Exclusion]
KeyT = TypeVar("KeyT", bound=str)


@dataclass(frozen=True)
class Proposal:
    state: ClusterState
    blobs: Sequence[tuple[BlobRef, BytesLike]] = ()
    records: Mapping[str, bytes] = field(default_factory=dict)
    """Created in the same transaction; each key must be absent."""
    deleted_keys: Sequence[str] = ()
    spending: SpendingRecord | None = None
    """The caller charges it to the `SpendingAccount`, and adds the resulting record. If the account
    refuses it, the caller drops the proposal."""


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


def announce_sample(state: ClusterState, sample: list[int]) -> Proposal:
    return Proposal(replace(state, next_sample=pack_indexes(sample)))


def open_attempt(
    state: ClusterState,
    federation_id: str,
    sample: list[int],
    now: float,
    report_deadline: float,
    *,
    may_plan_early: bool = False,
    is_deferred: bool = False,
    round_trip_seconds: float = 0.0,
) -> Proposal:
    """`is_deferred`: `sample` is `RetryState.deferred_sample`, so the announced one stays next."""
    descriptor = Descriptor(
        federation_id=federation_id,
        policy_digest=compute_digest(state.signed_policy),
        roster_digest=state.roster.digest,
        attempt=state.attempt_count + 1,
        base_version=state.head_manifest.version,
        base_digest=state.head_digest,
        sample=pack_indexes(sample),
        signed_base=state.signed_base,
    )
    attempt = Attempt(
        number=descriptor.attempt,
        opened_at=now,
        report_deadline=report_deadline,
        may_plan_early=may_plan_early,
        requires_self_check=state.retry.failed_sum_count > 0,
        awaited_sites=state.retry.deferred_sites if is_deferred else b"",
        settings=state.settings,
        signed_policy=state.signed_policy,
        roster=state.roster,
        signed_incarnation=state.signed_incarnation,
        run=Run(descriptor=encode(descriptor), phase_start_times={Phase.KEYS: now}),
        extra_reserve_seconds=get_extra_reserve_seconds(state, len(sample), round_trip_seconds),
        report_reserve_seconds=get_report_reserve_seconds(state.settings, round_trip_seconds),
    )
    slot_at, period = state.slot_at, state.settings.round_seconds
    if slot_at is None or state.settings.back_to_back:
        slot_at = now
    slot_at += period * math.floor((now - slot_at) / period + 1e-6)
    return Proposal(
        replace(
            state,
            attempt=attempt,
            attempt_count=attempt.number,
            slot_at=slot_at,
            next_sample=state.next_sample if is_deferred else None,
        )
    )


def _update_run(state: ClusterState, view: RunView, **changes: object) -> ClusterState:
    return replace(state, attempt=replace(view.attempt, run=replace(view.state, **changes)))


def _enter_phase(
    state: ClusterState,
    view: RunView,
    phase: Phase,
    now: float,
    exclusions: Exclusions | None = None,
    **changes: object,
) -> ClusterState:
    return _update_run(
        state,
        view,
        phase=phase,
        phase_start_times={**view.state.phase_start_times, phase: now},
        exclusions={**view.state.exclusions, **(exclusions or {})},
        **changes,
    )


def close_keys(
    state: ClusterState,
    view: RunView,
    answers: Mapping[int, KeysAnswer],
    exclusions: Exclusions,
    now: float,
) -> Proposal:
    table = encode_key_table(view.context, answers)
    blob = create_blob_ref(view.attempt.number, table)
    key_holders = pack_positions(answers, view.context.size)
    state = _enter_phase(
        state, view, Phase.SHARES, now, exclusions, key_holders=key_holders, key_table=blob
    )
    return Proposal(state, [(blob, table)])


def close_shares(
    state: ClusterState,
    view: RunView,
    answers: Mapping[int, SharesAnswer],
    exclusions: Exclusions,
    now: float,
) -> Proposal:
    context = view.context
    table = encode_share_table([answers[position].bundle for position in sorted(answers)])
    blob = create_blob_ref(view.attempt.number, table)
    blobs: list[tuple[BlobRef, BytesLike]] = [(blob, table)]
    group_key_digest, offsets_blob = b"", None
    if view.attempt.settings.metrics:
        links = {position: answer.group_key_links for position, answer in answers.items()}
        group_key_digest, offsets = combine_links(context, links)
        offsets_blob = create_blob_ref(view.attempt.number, offsets)
        blobs.append((offsets_blob, offsets))
    seen_sites = set() if state.retry.accepts_changed_results else _get_seen_sites(state, view)
    state = _enter_phase(
        state,
        view,
        Phase.REPORT,
        now,
        exclusions,
        mask_key_shares=ShareTableRef(pack_positions(answers, context.size), blob),
        group_key_digest=group_key_digest,
        group_key_offsets=offsets_blob,
        revealed_positions=pack_positions(seen_sites, context.size),
        accepts_unknown_results=state.retry.accepts_unknown_results,
    )
    return Proposal(state, blobs)


def _get_seen_sites(state: ClusterState, view: RunView) -> set[int]:
    """Return the positions of the sites whose updates are in an opened vector of this round."""
    indexes = RetryRule(view.context, state.known_sums).seen_sites
    return {position for position, index in enumerate(view.context.sample) if index in indexes}


def commit_early_plan(
    state: ClusterState, view: RunView, encoding: bytes, limits: Limits, *, is_extended: bool
) -> Proposal:
    changes = {"encoding": encoding, "early_limits": limits, "has_extended_uploads": is_extended}
    return Proposal(_update_run(state, view, **changes))


def _add_report_table(
    view: RunView, bundles: Mapping[int, bytes]
) -> tuple[tuple[ShareTableRef, ...], list[tuple[BlobRef, BytesLike]]]:
    """Return the run's tables with one for `bundles`, and the blobs to store."""
    if not bundles:
        return view.state.report_tables, []
    table = encode_report_table(view.report_layout, [bundles[item] for item in sorted(bundles)])
    blob = create_blob_ref(view.attempt.number, table)
    reference = ShareTableRef(pack_positions(bundles, view.context.size), blob)
    return (*view.state.report_tables, reference), [(blob, table)]


def commit_reports(state: ClusterState, view: RunView, bundles: Mapping[int, bytes]) -> Proposal:
    """Add reporters under an early plan, which lets them upload."""
    tables, blobs = _add_report_table(view, bundles)
    return Proposal(_update_run(state, view, report_tables=tables), blobs)


def defer_uploads(
    state: ClusterState,
    view: RunView,
    reporters: Iterable[int],
    exclusions: Exclusions,
    message: str,
    now: float,
) -> Proposal:
    """End the attempt before any sum, and have the next one repeat its sample."""
    reason = AbortReason.UPLOADS_DEFERRED
    proposal = abort_attempt(state, view, reason, message, now, exclusions=exclusions)
    retry = replace(
        proposal.state.retry,
        deferred_sample=view.context.descriptor.sample,
        deferred_sites=pack_indexes(sorted(view.context.sample[item] for item in reporters)),
    )
    return replace_fields(proposal, state=replace(proposal.state, retry=retry))


def close_reports(
    state: ClusterState,
    view: RunView,
    bundles: Mapping[int, bytes],
    exclusions: Exclusions,
    outlier_sizes: Mapping[int, Size],
    now: float,
    *,
    is_extended: bool = False,
) -> Proposal:
    """Commit the reporter set. `bundles` are the shares that no table holds yet."""
    tables, blobs = _add_report_table(view, bundles)
    reporters = pack_positions([*list_positions(view.reporters), *bundles], view.context.size)
    context = view.context
    changes = {
        "outlier_sizes": dict(outlier_sizes),
        "report_tables": tables,
        "has_extended_uploads": is_extended or view.state.has_extended_uploads,
    }
    if (scale := PrivateScale.from_policy(context.policy, view.base_model.parameter_count)) is None:
        statement = SumStatement(view.state.digest, SumKind.SIZE, reporters)
        state = _enter_phase(
            state, view, Phase.SIZE_CONFIRM, now, exclusions, sum_statement=statement, **changes
        )
        return Proposal(state, blobs)
    # The policy fixes the plan, so no small sum is opened, and all reporters upload.
    state = _enter_phase(
        state,
        view,
        Phase.UPLOAD,
        now,
        exclusions,
        sum_statement=SumStatement(view.state.digest, SumKind.BOUND, reporters),
        encoding=encode(create_private_encoding(scale, view.base_model, context.size)),
        **changes,
    )
    spending = SpendingRecord(
        job=state.job,
        attempt=view.attempt.number,
        rho=get_upload_rho(context.policy),
        sites=pack_indexes(context.sample[item] for item in context.list_positions(reporters)),
    )
    return Proposal(state, spending=spending)


def certify_sum(
    state: ClusterState, view: RunView, signatures: Mapping[int, bytes], now: float
) -> Proposal:
    phase = SUM_REVEAL_PHASES[view.sum_statement.kind]
    certificate = create_certificate(view.context, signatures)
    return Proposal(_enter_phase(state, view, phase, now, sum_certificate=certificate))


def commit_limits(
    state: ClusterState, view: RunView, sizes: SizeSummary, now: float, *, is_extended: bool = False
) -> Proposal:
    """If the histograms show that no reporter exceeds a limit, they are all in the bound set."""
    if sizes.may_have_outliers:
        state = _enter_phase(state, view, Phase.LIMITS, now, sizes=sizes, sum_certificate=None)
        return Proposal(state)
    is_extended |= view.state.has_extended_uploads
    return _commit_bound_set(state, view, {}, now, sizes=sizes, has_extended_uploads=is_extended)


def close_limits(
    state: ClusterState,
    view: RunView,
    exclusions: Exclusions,
    outlier_sizes: Mapping[int, Size],
    now: float,
) -> Proposal:
    """`exclusions` are the reporters that have not accepted the limits."""
    outlier_sizes = {**view.state.outlier_sizes, **outlier_sizes}
    return _commit_bound_set(state, view, exclusions, now, outlier_sizes=outlier_sizes)


def _commit_bound_set(
    state: ClusterState, view: RunView, exclusions: Exclusions, now: float, **changes: object
) -> Proposal:
    positions = (item for item in list_positions(view.reporters) if item not in exclusions)
    bound_set = pack_positions(positions, view.context.size)
    state = _enter_phase(
        state,
        view,
        Phase.BOUND_CONFIRM,
        now,
        exclusions,
        sum_statement=SumStatement(view.state.digest, SumKind.BOUND, bound_set),
        sum_certificate=None,
        **changes,
    )
    return Proposal(state)


def commit_plan(state: ClusterState, view: RunView, encoding: bytes, now: float) -> Proposal:
    return Proposal(
        _enter_phase(state, view, Phase.UPLOAD, now, encoding=encoding, sum_certificate=None)
    )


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
    if refused_slots := list_positions(new_members & ~(run_view.open_slots & run_view.reporters)):
        raise CheckpointRejectedError(refused_slots)
    return Proposal(_update_run(view.state, run_view, checkpoints=(*others, checkpoint)))


def limit_slices(state: ClusterState, view: RunView, slice_limits: bytes) -> Proposal:
    return Proposal(_update_run(state, view, slice_limits=slice_limits))


def freeze_survivors(
    state: ClusterState, view: RunView, exclusions: Exclusions, cutoff_at: float | None, now: float
) -> Proposal:
    statement = Statement(
        view.state.digest,
        pack_flags(view.masking_sites),
        view.upload_format.encoding_digest,
        pack_flags(view.committed),
    )
    state = _enter_phase(
        state,
        view,
        Phase.CONFIRM,
        now,
        exclusions,
        statement=statement,
        signed_waivers=state.signed_waivers,
        upload_cutoff_at=cutoff_at,
    )
    return Proposal(state)


def certify_survivors(
    state: ClusterState, view: RunView, signatures: Mapping[int, bytes], now: float
) -> Proposal:
    certificate = create_certificate(view.context, signatures)
    return Proposal(_enter_phase(state, view, Phase.REVEAL, now, certificate=certificate))


def open_vector(
    state: ClusterState, view: RunView, now: float, *, has_slow_downloads: bool = False
) -> Proposal:
    """The trailer showed no reason to keep the vector masked."""
    state = _enter_phase(state, view, Phase.PUBLISH, now, has_slow_downloads=has_slow_downloads)
    return Proposal(state)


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
    version: DecodedVersion,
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
        frozen=state.base_manifest.frozen,
        delta=blobs[1],
        evidence=blobs[2],
        survivor_count=int(view.committed.sum()),
        error_bound=version.error_bounds.overall,
        error_exponents=version.error_bounds.encoded_by_tensor,
        metrics=version.metrics,
        published_at=wall_time or now,
        trainer_config=view.context.policy.trainer_config,
        signed_base=state.signed_base,
        server_step=version.server_step,
    )
    head = encode(manifest)
    state = replace(
        record_publication(state, view.state, now),
        head=head,
        signed_base=None,
        revealed_sets=(),
        retry=RetryState(),
        signed_waivers=(),
        abort_count=0,
    )
    record = replace(
        _create_record(view, view.state, now),
        version=manifest.version,
        changed_site_count=version.changed_site_count,
        exposed_tensors=tuple(
            _shorten_text(name, _MAX_NAME_LENGTH) for name in version.rarely_changed_tensors
        ),
    )
    state = update_floor_margin(state, view, record, view.state.exclusions, version.magnitudes)
    return _end_attempt(state, record, {get_version_key(manifest.version, state.job): head})


def abort_attempt(
    state: ClusterState,
    view: RunView,
    reason: AbortReason,
    message: str,
    now: float,
    *,
    exclusions: Exclusions | None = None,
    outlier_sizes: Mapping[int, Size] | None = None,
    magnitudes: Sequence[float] = (),
) -> Proposal:
    """The keyword arguments are what the current phase has found out."""
    run = replace(
        view.state,
        exclusions={**(exclusions or {}), **view.state.exclusions},
        outlier_sizes={**view.state.outlier_sizes, **(outlier_sizes or {})},
    )
    sums = state.known_sums
    if run.phase is Phase.PUBLISH:
        survivors = (view.context.sample[item] for item in list_positions(view.committed))
        sums = sums.merge_sums(KnownSums((pack_indexes(survivors),)))
    state = replace(
        state,
        revealed_sets=sums.revealed_sets,
        retry=derive_retry_state(state.retry, view, reason, run.exclusions),
        abort_count=state.abort_count + 1,
    )
    message = _shorten_text(message, _MAX_MESSAGE_LENGTH)
    record = replace(_create_record(view, run, now), abort_reason=reason, abort_message=message)
    state = update_floor_margin(state, view, record, run.exclusions, magnitudes)
    return _end_attempt(state, record, {})


def abort_for_deadline(state: ClusterState, view: RunView, now: float) -> Proposal:
    message = (
        f"round_seconds={view.attempt.settings.round_seconds:g} passed in phase "
        f"{view.state.phase}; check that a majority of replicas is up, or raise round_seconds"
    )
    state = record_publication(state, view.state, now)
    return abort_attempt(state, view, AbortReason.DEADLINE_PASSED, message, now)


def _shorten_text(text: str, max_length: int) -> str:
    """A tensor's name has no limit. The end stays, because a message has its remedy there."""
    half = max_length // 2
    return text if len(text) <= max_length else f"{text[:half]}...{text[-half:]}"


def _group_sites(view: RunView, keys_by_position: Mapping[int, KeyT]) -> dict[KeyT, bytes]:
    """Return the packed roster indexes for each key."""
    indexes_by_key: dict[KeyT, list[int]] = {}
    for position, key in sorted(keys_by_position.items()):
        indexes_by_key.setdefault(key, []).append(view.context.sample[position])
    return {key: pack_indexes(indexes) for key, indexes in indexes_by_key.items()}


def _create_record(view: RunView, run: Run, now: float) -> AttemptRecord:
    end_times = [*list(run.phase_start_times.values())[1:], now]
    upload_sizes = view.upload_sizes if run.encoding else [0]
    return AttemptRecord(
        attempt=view.attempt.number,
        base_version=view.context.descriptor.base_version,
        opened_at=view.attempt.opened_at,
        upload_cutoff_at=run.upload_cutoff_at,
        ended_at=now,
        sampled_count=view.context.size,
        survivor_count=int(view.committed.sum()),
        exclusions=_group_sites(view, run.exclusions),
        mask_degree=view.context.parameters.degree,
        phase_seconds={
            phase.value: round(end - start, 3)
            for (phase, start), end in zip(run.phase_start_times.items(), end_times, strict=True)
        },
        upload_bytes=upload_sizes[-1],
        narrow_upload_bytes=upload_sizes[0],
        has_early_plan=view.is_early,
        size_limits={size.value: limit for size, limit in view.limits.items()},
        outlier_sizes=_group_sites(
            view, {key: size.value for key, size in run.outlier_sizes.items()}
        ),
    )


def _end_attempt(state: ClusterState, record: AttemptRecord, records: dict[str, bytes]) -> Proposal:
    expired_attempt = record.attempt - RETAINED_ATTEMPT_COUNT
    return Proposal(
        replace(state, attempt=None, last_attempt=record),
        records={**records, get_attempt_key(record.attempt, state.job): encode(record)},
        deleted_keys=[get_attempt_key(expired_attempt, state.job)] if expired_attempt > 0 else [],
    )
