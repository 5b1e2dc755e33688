"""Keeps the authority's record and the cluster's roster, policy and credentials equal.

A change is stored first and sent second. If sending fails, the record is ahead of the cluster, and
the next change or `secagg authority sync` sends it.
"""

from collections.abc import Callable

from msgspec.structs import replace

from secagg.administration.authority import (
    Authority,
    AuthorityState,
    lock_authority,
    lock_authority_path,
    read_authority_state,
    write_authority_state,
)
from secagg.administration.client import ClusterClient
from secagg.administration.credentials import adopt_revocations
from secagg.administration.directories import FederationDirectory
from secagg.administration.membership import Decision
from secagg.administration.settings import POLICY_KEYS
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.protocol.membership import Roster, verify_policy, verify_roster
from secagg.protocol.operations import ChangeCredentials, ChangeMembership, ClusterStatus
from secagg.protocol.wire import compute_digest

Decide = Callable[[Authority, AuthorityState], Decision]
_FORK_REMEDY = (
    "this authority directory is an outdated copy that was changed with --offline. "
    "Restore the backup again and run `secagg authority sync` before any other command"
)


def is_synchronized(state: AuthorityState, status: ClusterStatus) -> bool:
    return _has_membership(state, status) and _find_new_credentials(state, status) is None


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
) -> Decision:
    """Store the result of `decide` and install it in the cluster. `is_offline` only stores it."""
    with lock_authority(directory) as authority:
        state = authority.read_state()
        decision = decide(authority, state)
        if is_offline or not decision.needs_cluster:
            authority.write_state(decision.state)
            return decision
        async with ClusterClient(directory.path, timeout_seconds=timeout_seconds) as client:
            try:
                status = await client.get_status()
                current_state = await _adopt_later_documents(client, status, state)
            except UnavailableError as error:
                raise UnavailableError(
                    f"{error}\nNothing was changed. `secagg authority` commands accept --offline "
                    "to record a change for a later `secagg authority sync`."
                ) from None
            if current_state != state:
                decision = decide(authority, current_state)
            authority.write_state(decision.state)
            await _send_documents(client, status, decision.state)
        return decision


async def synchronize_cluster(
    directory: FederationDirectory, timeout_seconds: float
) -> AuthorityState:
    """Send what is recorded. It signs nothing, so it needs no passphrase."""
    with lock_authority_path(directory) as path:
        async with ClusterClient(directory.path, timeout_seconds=timeout_seconds) as client:
            status = await client.get_status()
            state = await _adopt_later_documents(client, status, read_authority_state(path))
            write_authority_state(path, state)
            await _send_documents(client, status, state)
        return state


async def _adopt_later_documents(
    client: ClusterClient, status: ClusterStatus, state: AuthorityState
) -> AuthorityState:
    """Catch up after the authority directory was restored from a backup."""
    state = adopt_revocations(state, status.signed_revocations)
    if _has_membership(state, status):
        return state
    authority_key = state.operator_config.authority_key
    signed_roster = await client.get_signed_roster(status.roster_digest)
    roster = verify_roster(authority_key, signed_roster)
    policy = verify_policy(authority_key, status.signed_policy)
    if (roster.serial == state.roster.serial and roster != state.roster) or (
        policy.serial == state.policy.serial and policy != state.policy
    ):
        raise ConfigurationError(
            f"the cluster has another roster or policy with the same serial number; {_FORK_REMEDY}"
        )
    if roster.serial < state.roster.serial and not _is_successor(state.roster, roster):
        raise ConfigurationError(
            f"the recorded roster undoes a change of the cluster's; {_FORK_REMEDY}"
        )
    if roster.serial > state.roster.serial:
        state = replace(state, signed_roster=signed_roster)
    if policy.serial > state.policy.serial:
        # Which keys were derived is not in the policy, so every changed key counts as set.
        changed_values = {
            key: getattr(policy, key)
            for key in POLICY_KEYS
            if getattr(policy, key) != getattr(state.policy, key)
        }
        values = {**state.policy_values, **changed_values}
        state = replace(state, signed_policy=status.signed_policy, policy_values=values)
    return state


def _is_successor(roster: Roster, earlier_roster: Roster) -> bool:
    """Whether every site keeps its index and every revoked key stays revoked."""
    return len(roster.sites) >= len(earlier_roster.sites) and all(
        new.site_id == old.site_id
        and not (old.is_revoked and not new.is_revoked and new.identity_key == old.identity_key)
        for old, new in zip(earlier_roster.sites, roster.sites, strict=False)
    )


async def _send_documents(
    client: ClusterClient, status: ClusterStatus, state: AuthorityState
) -> None:
    has_roster = status.roster_digest == compute_digest(state.signed_roster)
    command = ChangeMembership(
        None if has_roster else state.signed_roster,
        None if status.signed_policy == state.signed_policy else state.signed_policy,
    )
    try:
        if not _has_membership(state, status):
            await client.send_command(command)
        if credentials := _find_new_credentials(state, status):
            await client.send_command(credentials)
    except SecaggError as error:
        raise UnavailableError(
            f"the change is signed and recorded, but the cluster did not confirm it: {error}. "
            "Repeat this command, or run `secagg authority sync`"
        ) from None
