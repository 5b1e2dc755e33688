"""Keeps the authority's record and the cluster's roster, policy and credentials equal.

A change is stored first and sent second. If sending fails, the record is ahead of the cluster, and
the next change or `secagg authority sync` sends it, except for a revocation that ends the quorum.
"""

import contextlib
import dataclasses
import functools
import os
from collections.abc import Callable, Collection
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from secagg.administration.authority.credentials import adopt_revocations
from secagg.administration.authority.incarnations import (
    find_unsent_incarnation,
    needs_new_incarnation,
    start_incarnation,
)
from secagg.administration.authority.key_adoption import (
    adopt_certificates,
    register_legacy_certificates,
)
from secagg.administration.authority.membership import Decision
from secagg.administration.authority.policy import infer_policy_values
from secagg.administration.authority.record import (
    Authority,
    AuthorityState,
    lock_authority,
    lock_authority_path,
    read_authority_state,
    write_authority_state,
)
from secagg.administration.authority.renewals import merge_renewals, trim_renewals
from secagg.administration.control.admissible_changes import require_installable_policy
from secagg.administration.control.earlier_site_keys import adopt_earlier_site_keys
from secagg.administration.control.jobs import merge_reported_incarnations, synchronize_jobs
from secagg.administration.control.running_majority import describe_deferral, list_deferred_replicas
from secagg.administration.directories import FederationDirectory
from secagg.administration.privacy.federation import check_policy_change, review_policy_change
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import MissingFileError
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.protocol.credentials import sign_renewals, verify_renewals
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Roster, verify_policy, verify_roster
from secagg.protocol.operations import ChangeCredentials, ChangeMembership, ClusterStatus
from secagg.protocol.wire import compute_digest

Decide = Callable[[Authority, AuthorityState], Decision]
CommandT = TypeVar("CommandT", ChangeMembership, ChangeCredentials)
_FORK_REMEDY = (
    "this authority directory is an outdated copy that was changed with --offline. "
    "Restore the backup again and run `secagg authority sync` before any other command"
)


@dataclasses.dataclass(frozen=True)
class Synchronization:
    state: AuthorityState
    notes: list[str]
    previous_status: ClusterStatus
    deferred_names: list[str]
    """The replicas whose revocation was not sent."""
    job_failures: list[str]


def is_synchronized(state: AuthorityState, status: ClusterStatus) -> bool:
    if status.job in state.jobs:
        state = state.select_job(status.job)
    if status.renewals_digest in state.sufficient_renewals_digests:
        state = replace(state, signed_renewals=None)
    return _has_membership(state, status) and _find_new_credentials(state, status) is None


async def require_site_revocations(
    directory: FederationDirectory, client: ClusterClient, status: ClusterStatus
) -> None:
    """After a restore, a node that missed a site's revocation admits that site until a sync."""
    if not os.access(directory.authority_path, os.R_OK):
        return
    revoked_keys = read_authority_state(directory.authority_path).roster.revoked_keys
    for entry in (await client.get_roster(status.roster_digest)).sites:
        if entry.identity_key in revoked_keys and not entry.is_revoked:
            raise ConfigurationError(
                f"the cluster lacks the revocation of {entry.site_id}. Nothing was changed; "
                "run `secagg authority sync` first"
            )


def _find_new_credentials(state: AuthorityState, status: ClusterStatus) -> ChangeCredentials | None:
    renewals = state.signed_renewals
    command = ChangeCredentials(
        tuple(item for item in state.signed_revocations if item not in status.signed_revocations),
        renewals if renewals and compute_digest(renewals) != status.renewals_digest else None,
    )
    return None if command == ChangeCredentials() else command


def _has_membership(state: AuthorityState, status: ClusterStatus) -> bool:
    roster_digest = compute_digest(state.signed_roster)
    return (status.signed_policy, status.roster_digest) == (state.signed_policy, roster_digest)


async def commit_decision(
    directory: FederationDirectory,
    decide: Decide,
    timeout_seconds: float,
    *,
    is_offline: bool = False,
    checked_names: Collection[str] = (),
) -> Decision:
    """Store the result of `decide` and install it in the cluster. `is_offline` only stores it.

    The caller has passed or overridden `check_running_majority` for `checked_names`.
    """
    with lock_authority(directory) as authority:
        state = authority.read_state()
        decision = decide(authority, state)
        if is_offline or not decision.needs_cluster:
            privacy_notes = check_policy_change(state, decision.state, DEFAULT_JOB)
            authority.write_state(decision.state)
            return dataclasses.replace(decision, notes=[*decision.notes, *privacy_notes])
        async with ClusterClient(directory.path, timeout_seconds=timeout_seconds) as client:
            notes: list[str] = []
            try:
                status = await client.get_status()
                current_state = await _adopt_later_documents(
                    client, status, state, lambda: authority, notes
                )
            except UnavailableError as error:
                raise UnavailableError(
                    f"{error}\nNothing was changed. `secagg authority` commands accept --offline "
                    "to record a change for a later `secagg authority sync`."
                ) from None
            if current_state != state:
                decision = decide(authority, current_state)
            await require_installable_policy(client, current_state, decision.state)
            notes += await review_policy_change(client, status, current_state, decision.state)
            state = authority.write_state(decision.state)
            deferred_names = await list_deferred_replicas(client, status, state, checked_names)
            await _send_documents(client, status, _omit_revocations(state, deferred_names))
            state = _record_sent_revocations(directory, state, deferred_names)
            state, job_failures = await synchronize_jobs(
                client, authority.path, status.job_names, state, lambda: authority, notes
            )
        if deferred_names:
            notes.append(f"The cluster still lacks {describe_deferral(deferred_names)}.")
        return dataclasses.replace(
            decision, state=state, notes=[*notes, *decision.notes], job_failures=job_failures
        )


async def synchronize_cluster(
    directory: FederationDirectory, timeout_seconds: float, *, allow_stall: bool = False
) -> Synchronization:
    """Send what is recorded. It needs the passphrase only after a restore."""
    with lock_authority_path(directory) as path:
        load_authority = functools.cache(lambda: Authority.load(path))
        notes: list[str] = []
        async with ClusterClient(directory.path, timeout_seconds=timeout_seconds) as client:
            status = await client.get_status()
            state = read_authority_state(path)
            state = await _adopt_later_documents(client, status, state, load_authority, notes)
            write_authority_state(path, state)
            names = [] if allow_stall else await list_deferred_replicas(client, status, state)
            await _send_documents(client, status, _omit_revocations(state, names))
            state = _record_sent_revocations(directory, state, names)
            state, job_failures = await synchronize_jobs(
                client, path, status.job_names, state, load_authority, notes
            )
        return Synchronization(state, notes, status, names, job_failures)


def _record_sent_revocations(
    directory: FederationDirectory, state: AuthorityState, deferred_names: Collection[str]
) -> AuthorityState:
    sent = _omit_revocations(state, deferred_names).signed_revocations
    unsent = tuple(entry for entry in state.unsent_revocations if entry not in sent)
    if unsent != state.unsent_revocations:
        state = replace(state, unsent_revocations=unsent)
        write_authority_state(directory.authority_path, state)
    return state


def _omit_revocations(state: AuthorityState, node_names: Collection[str]) -> AuthorityState:
    entries = zip(state.signed_revocations, state.revocations, strict=True)
    kept = (entry for entry, item in entries if item.role != "node" or item.name not in node_names)
    return replace(state, signed_revocations=tuple(kept))


async def _resend_lost_documents(
    client: ClusterClient, status: ClusterStatus, state: AuthorityState
) -> None:
    """Runs before any change, because the authority keeps only its newest documents."""
    if status.roster_digest == compute_digest(state.signed_roster):
        try:
            await client.get_signed_roster(status.roster_digest)
        except MissingFileError:
            await client.send_command(ChangeMembership(state.signed_roster, None))
    if state.signed_renewals and status.renewals_digest == compute_digest(state.signed_renewals):
        try:
            await client.get_signed_renewals(status.renewals_digest)
        except MissingFileError:
            await client.send_command(ChangeCredentials((), state.signed_renewals))


async def _adopt_later_documents(
    client: ClusterClient,
    status: ClusterStatus,
    state: AuthorityState,
    load_authority: Callable[[], Authority],
    notes: list[str],
) -> AuthorityState:
    """Catch up after the authority directory was restored from a backup."""
    await _resend_lost_documents(client, status, state)
    state = adopt_revocations(state, status.signed_revocations)
    state = await _adopt_membership(client, status, state, notes)
    state = await adopt_earlier_site_keys(client, state)
    status = await merge_reported_incarnations(client, status)
    if needs_new_incarnation(state, status):
        if status.roster_digest != compute_digest(state.signed_roster):
            # Restored versions can name this digest, which a new serial number would change.
            command = ChangeMembership(state.signed_roster, state.signed_policy)
            failure = await _send_or_reduce(client, command, ChangeMembership(state.signed_roster))
            if failure and not failure.has_revocations:
                raise failure.error
        state = _confirm_recovery(state, status, load_authority, notes)
    state = await _adopt_renewals(client, status.renewals_digest, state, load_authority)
    state = adopt_certificates(state, load_authority, notes)
    return register_legacy_certificates(state, load_authority, notes)


def _confirm_recovery(
    state: AuthorityState,
    status: ClusterStatus,
    load_authority: Callable[[], Authority],
    notes: list[str],
) -> AuthorityState:
    try:
        authority = load_authority()
    except ConfigurationError as error:  # Revocations must still be sent without the passphrase.
        notes.append(f"Training waits until the authority has confirmed the recovery: {error}.")
        return state
    notes.append(
        "The cluster was restored or recovered, so the roster and the policy get new serial "
        "numbers. If this directory was restored too, repeat the revocations and the other "
        "changes that both backups lack."
    )
    return start_incarnation(authority, state, status)


async def _adopt_renewals(
    client: ClusterClient,
    digest: bytes | None,
    state: AuthorityState,
    load_authority: Callable[[], Authority],
) -> AuthorityState:
    if (fitting := trim_renewals(state.renewals)) != state.renewals:  # 0.4.0 had no limit.
        signed_renewals = sign_renewals(load_authority().signing_key, fitting)
        state = replace(state, signed_renewals=signed_renewals, sufficient_renewals_digests=())
    if digest is None or digest == compute_digest(state.signed_renewals or b""):
        return state
    try:
        signed_renewals = await client.get_signed_renewals(digest)
    except MissingFileError:
        return state  # The cluster has lost its list, so the recorded one withdraws nothing.
    authority_key = state.operator_config.authority_key
    installed = verify_renewals(authority_key, signed_renewals)
    merged = trim_renewals(merge_renewals(authority_key, state.roster, state.renewals, installed))
    if merged != installed:
        if merged == state.renewals:
            return state
        signed_renewals = sign_renewals(load_authority().signing_key, merged)
    return replace(state, signed_renewals=signed_renewals, sufficient_renewals_digests=())


async def _adopt_membership(
    client: ClusterClient, status: ClusterStatus, state: AuthorityState, notes: list[str]
) -> AuthorityState:
    if _has_membership(state, status):
        return state
    authority_key = state.operator_config.authority_key
    signed_roster = state.signed_roster  # It supersedes each ancestor, whose file may be lost.
    if status.roster_digest not in state.roster_digests.values():
        signed_roster = await client.get_signed_roster(status.roster_digest)
    roster = verify_roster(authority_key, signed_roster)
    policy = verify_policy(authority_key, status.signed_policy)
    if (roster.serial == state.roster.serial and roster != state.roster) or (
        policy.serial == state.policy.serial and policy != state.policy
    ):
        raise ConfigurationError(
            f"the cluster has another roster or policy with the same serial number; {_FORK_REMEDY}"
        )
    earlier_roster, later_roster = sorted((roster, state.roster), key=lambda item: item.serial)
    if not _is_successor(later_roster, earlier_roster):
        names = ("the cluster's", "the recorded")[:: 1 if later_roster is roster else -1]
        raise ConfigurationError(
            f"{names[0]} roster undoes a change of {names[1]} one; {_FORK_REMEDY}"
        )
    if state.roster_digests.get(roster.serial) not in (None, compute_digest(signed_roster)):
        raise ConfigurationError(
            f"the recorded roster undoes a change of the cluster's; {_FORK_REMEDY}"
        )
    if state.has_other_ancestor(policy, status.signed_policy):
        raise ConfigurationError(
            f"the recorded policy undoes a change of the cluster's; {_FORK_REMEDY}"
        )
    if state.has_skipped_policy(policy):
        raise ConfigurationError(
            f"the recorded policy undoes a change of the cluster's policy {policy.serial}, which "
            "an earlier restore lacked. Restore the authority's backup from before that restore "
            "again, and run `secagg authority sync`; or set the cluster's values with --offline"
        )
    if roster.serial > state.roster.serial:
        state = replace(state, signed_roster=signed_roster)
        notes.append(f"Adopted roster {roster.serial} from the cluster.")
    if policy.serial > state.policy.serial:
        organizations = [entry.organization for entry in roster.sites if not entry.is_revoked]
        values = infer_policy_values(policy, organizations, state.policy_values)
        state = replace(state, signed_policy=status.signed_policy, policy_values=values)
        notes.append(
            f"Adopted policy {policy.serial} from the cluster, instead of the recorded one."
        )
    return state


def _is_successor(roster: Roster, earlier_roster: Roster) -> bool:
    """Whether every site keeps its index and every revoked key stays revoked."""
    return len(roster.sites) >= len(earlier_roster.sites) and all(
        new.site_id == old.site_id
        and (new.is_revoked or new.identity_key not in earlier_roster.revoked_keys)
        for old, new in zip(earlier_roster.sites, roster.sites, strict=False)
    )


async def _send_documents(
    client: ClusterClient, status: ClusterStatus, state: AuthorityState
) -> None:
    """A document that the cluster refuses keeps no revocation from it.

    The revocations of operators come last, because one may be that of this client's key.
    """
    has_roster = status.roster_digest == compute_digest(state.signed_roster)
    membership = ChangeMembership(
        None if has_roster else state.signed_roster,
        None if status.signed_policy == state.signed_policy else state.signed_policy,
        find_unsent_incarnation(state, status),
    )
    credentials = _find_new_credentials(state, status) or ChangeCredentials()
    failures = [
        await _send_or_reduce(client, membership, ChangeMembership(membership.signed_roster)),
        await _send_or_reduce(
            client, credentials, ChangeCredentials(credentials.signed_revocations)
        ),
    ]
    if errors := [str(failure.error) for failure in failures if failure]:
        has_revocations = all(failure.has_revocations for failure in failures if failure)
        raise UnavailableError(
            "the change is signed and recorded, but the cluster did not confirm "
            f"{'all of it, although it has every revocation' if has_revocations else 'it'}: "
            f"{'; '.join(dict.fromkeys(errors))}. Repeat this command, or run "
            "`secagg authority sync`"
        )


class _Failure(NamedTuple):
    error: SecaggError
    has_revocations: bool


async def _send_or_reduce(
    client: ClusterClient, command: CommandT, revocations: CommandT
) -> _Failure | None:
    """If `command` fails, send only `revocations`, which is its part that revokes keys."""
    empty_command = type(command)()
    try:
        if command != empty_command:
            await client.send_command(command)
        return None
    except SecaggError as error:
        if revocations in (command, empty_command):
            return _Failure(error, has_revocations=revocations == empty_command)
        with contextlib.suppress(SecaggError):
            await client.send_command(revocations)
            return _Failure(error, has_revocations=True)
        return _Failure(error, has_revocations=False)
