"""Keeps the authority's record and the cluster's roster and policy equal.

A change is stored first and sent second. If sending fails, the record is ahead of the cluster, and
the next change or `secagg authority sync` sends it.
"""

from collections.abc import Callable

from msgspec.structs import replace

from secagg.administration.authority import Authority, AuthorityState, lock_authority
from secagg.administration.client import ClusterClient
from secagg.administration.directories import FederationDirectory
from secagg.administration.membership import Decision
from secagg.administration.settings import POLICY_KEYS
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.protocol.membership import Roster, verify_policy, verify_roster
from secagg.protocol.operations import ChangeMembership, ClusterStatus
from secagg.protocol.wire import compute_digest

Decide = Callable[[Authority, AuthorityState], Decision]
_FORK_REMEDY = (
    "this authority directory is an outdated copy that was changed with --offline. "
    "Restore the backup again and run `secagg authority sync` before any other command"
)


def is_synchronized(state: AuthorityState, status: ClusterStatus) -> bool:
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


async def _adopt_later_documents(
    client: ClusterClient, status: ClusterStatus, state: AuthorityState
) -> AuthorityState:
    """Catch up after the authority directory was restored from a backup."""
    if is_synchronized(state, status):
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
    if is_synchronized(state, status):
        return
    has_roster = status.roster_digest == compute_digest(state.signed_roster)
    command = ChangeMembership(
        None if has_roster else state.signed_roster,
        None if status.signed_policy == state.signed_policy else state.signed_policy,
    )
    try:
        await client.send_command(command)
    except SecaggError as error:
        raise UnavailableError(
            f"the change is signed and recorded, but the cluster did not confirm it: {error}. "
            "Repeat this command, or run `secagg authority sync`"
        ) from None
