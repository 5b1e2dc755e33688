"""The proposal that each operator command makes. `transitions` states how to commit it."""

import dataclasses

from msgspec.structs import replace

from secagg.errors import ConfigurationError
from secagg.protocol.archive import ArchivePolicy
from secagg.protocol.credentials import verify_renewals, verify_revocation
from secagg.protocol.differencing import require_disclosure_acceptance
from secagg.protocol.membership import verify_policy, verify_roster
from secagg.protocol.operations import (
    AbortReason,
    AllowRetry,
    ArchiveJob,
    ChangeArchive,
    ChangeCredentials,
    ChangeMembership,
    ChangeSettings,
    ChangeTag,
)
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.incarnations import install_incarnation
from secagg.protocol.rounds.report_layout import describe_oversized_reports
from secagg.protocol.rounds.state import ClusterState, RetryState, get_roster_key
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import StateView
from secagg.protocol.rounds.waivers import remove_waived_sums
from secagg.protocol.settings import Settings, validate_settings
from secagg.protocol.signed_base import SignedBase, verify_base
from secagg.protocol.tags import MAX_TAG_COUNT
from secagg.protocol.wire import compute_digest, create_blob_ref, encode, format_fingerprint


def apply_command(
    view: StateView,
    command: ChangeSettings
    | ChangeMembership
    | ChangeCredentials
    | AllowRetry
    | ArchiveJob
    | ChangeArchive
    | ChangeTag,
) -> Proposal:
    match command:
        case ChangeSettings():
            changes = {
                key: getattr(command.settings, key)
                for key in Settings.__struct_fields__
                if command.keys is None or key in command.keys
            }
            settings = validate_settings(replace(view.state.settings, **changes))
            return Proposal(_change_settings(view.state, settings))
        case ArchiveJob():
            return Proposal(replace(view.state, is_archived=command.is_archived))
        case ChangeTag():
            return Proposal(_change_tag(view.state, command))
        case ChangeArchive():
            return Proposal(replace(view.state, archive_policy=_change_archive(view, command)))
        case AllowRetry():
            abort_count = min(view.state.abort_count, 1)  # Ends a backoff, but not the cadence.
            return Proposal(replace(_apply_waiver(view, command), abort_count=abort_count))
        case ChangeMembership():
            return _change_membership(view, command)
        case ChangeCredentials():
            return _change_credentials(view, command)


def _change_settings(state: ClusterState, settings: Settings) -> ClusterState:
    slot_at = state.slot_at
    if slot_at is not None and settings.round_seconds != state.settings.round_seconds:
        slot_at = min(slot_at, state.updated_at)  # Staggering moves it ahead by the old period.
    return replace(state, settings=settings, slot_at=slot_at)


def _change_tag(state: ClusterState, command: ChangeTag) -> ClusterState:
    tags = {name: tag for name, tag in state.tags.items() if name != command.name}
    if (target := command.target) is not None:
        if target.version > (head_version := state.head_manifest.version):
            raise ConfigurationError(
                f"version={target.version} is not published: expected 0 to {head_version}"
            )
        if len(tags) >= MAX_TAG_COUNT:
            raise ConfigurationError(
                f"the job has {len(tags)} other tags, expected fewer than {MAX_TAG_COUNT}; "
                "delete one with `secagg model untag`"
            )
        tags[command.name] = target
    return replace(state, tags=tags, tags_changed_at=state.sequence_number + 1)


def _change_archive(view: StateView, command: ChangeArchive) -> ArchivePolicy:
    policy = view.state.archive_policy or ArchivePolicy(serial=0, mode=command.mode)
    return ArchivePolicy(
        serial=policy.serial + 1,
        mode=command.mode,
        keep_days=policy.keep_days if command.keep_days is None else command.keep_days,
        scrub_days=policy.scrub_days if command.scrub_days is None else command.scrub_days,
    )


def _apply_waiver(view: StateView, command: AllowRetry) -> ClusterState:
    state = view.state
    waivers = tuple(dict.fromkeys((*state.signed_waivers, command.signed_waiver)))
    sums = remove_waived_sums(state.known_sums, waivers, view.authority_key, state.base_id)
    state = _reset_charged_aborts(state)
    return replace(state, revealed_sets=sums.revealed_sets, signed_waivers=waivers)


def _reset_charged_aborts(state: ClusterState) -> ClusterState:
    counts = {
        job: count for job, count in state.evaluation_abort_counts.items() if job != state.job
    }
    retry = replace(state.retry, charged_abort_count=0)
    return replace(state, retry=retry, evaluation_abort_counts=counts)


def require_unrevoked_key(view: StateView, key_fingerprint: str) -> None:
    """The node that forwarded a command may not have applied the latest revocation yet."""
    for signed_revocation in view.state.signed_revocations:
        revocation = verify_revocation(view.authority_key, signed_revocation)
        if format_fingerprint(revocation.key_digest) == key_fingerprint:
            raise ConfigurationError(revocation.describe_refusal())


def _change_credentials(view: StateView, command: ChangeCredentials) -> Proposal:
    for signed_revocation in command.signed_revocations:
        verify_revocation(view.authority_key, signed_revocation)
    revocations = dict.fromkeys((*view.state.signed_revocations, *command.signed_revocations))
    state = replace(view.state, signed_revocations=tuple(revocations))
    if command.signed_renewals is None:
        return Proposal(state)
    verify_renewals(view.authority_key, command.signed_renewals)
    blob = create_blob_ref(0, command.signed_renewals)
    return Proposal(replace(state, renewals=blob), [(blob, command.signed_renewals)])


def change_base(view: StateView, base: SignedBase, now: float) -> Proposal | None:
    """Return None if `base` is already installed, so that a retry is harmless.

    The model must be stored on a majority.
    """
    state, proposal = view.state, Proposal(view.state)
    if base == state.signed_base:
        return None
    verify_base(view.authority_key, base, state.head_digest)
    is_cancellation = base.source_version == state.head_manifest.version
    if is_cancellation and not (state.signed_base or state.revealed_sets):
        return None
    require_disclosure_acceptance(
        "a replacement" if base.source_version is None else "a revert",
        view.policy.sample_size,
        view.roster,
        is_accepted=base.accepts_disclosure,
    )
    if view.run is not None:
        message = "the authority set another base for this round; no action is needed"
        proposal = transitions.abort_attempt(
            state, view.run, AbortReason.BASE_CHANGED, message, now
        )
    state = replace(
        proposal.state,
        signed_base=None if is_cancellation else base,
        last_upload=None,
        forecast=None,
        revealed_sets=(),
        retry=RetryState(),
        missed_floor_attempts=(),
        concentration_counters=b"",
        signed_waivers=(),
        abort_count=min(proposal.state.abort_count, 1),
    )
    return dataclasses.replace(proposal, state=state)


def _change_membership(view: StateView, command: ChangeMembership) -> Proposal:
    state = view.state
    policy, roster = view.policy, view.roster
    records: dict[str, bytes] = {}
    if command.signed_policy not in (None, state.signed_policy):
        policy = verify_policy(view.authority_key, command.signed_policy or b"", state.job)
        _validate_serial("policy", policy.serial, view.policy.serial)
        _ = policy.parameters  # Raises if the policy is infeasible.
        # Without the model, only the scheduler checks this, before it opens an attempt.
        size_error = view.has_model and describe_oversized_reports(policy, view.base_model)
        if size_error and not view.report_size_error:
            raise ConfigurationError(size_error)
        state = replace(state, signed_policy=command.signed_policy)
        if not policy.is_private:
            state = _reset_charged_aborts(state)
    if command.signed_roster and compute_digest(command.signed_roster) != state.roster.digest:
        roster = verify_roster(view.authority_key, command.signed_roster)
        _validate_serial("roster", roster.serial, view.roster.serial)
        known_ids = [site.site_id for site in view.roster.sites]
        if [site.site_id for site in roster.sites[: len(known_ids)]] != known_ids:
            raise ConfigurationError("a new roster must keep every site at its index")
        state = replace(state, roster=create_blob_ref(0, command.signed_roster))
        records = {get_roster_key(state.roster.digest): encode(state.roster)}
    if command.signed_incarnation:
        min_serial = min(policy.serial, roster.serial)
        state = install_incarnation(
            state, view.authority_key, command.signed_incarnation, min_serial
        )
    # The authority repeats the installed roster if every replica has lost its file.
    blobs = [(state.roster, command.signed_roster)] if command.signed_roster else []
    return Proposal(state, blobs, records)


def _validate_serial(name: str, serial: int, current_serial: int) -> None:
    if serial <= current_serial:
        raise ConfigurationError(
            f"{name} has serial={serial}, expected more than the installed serial={current_serial}"
        )
