"""The proposal that each operator command makes. `transitions` states how to commit it."""

from msgspec.structs import replace

from secagg.errors import ConfigurationError
from secagg.protocol.membership import verify_policy, verify_roster
from secagg.protocol.operations import AllowRetry, ChangeMembership, ChangeSettings, OperatorCommand
from secagg.protocol.rounds.state import get_roster_key
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import StateView
from secagg.protocol.settings import Settings
from secagg.protocol.wire import compute_digest, create_blob_ref, encode


def apply_command(view: StateView, command: OperatorCommand) -> Proposal:
    match command:
        case ChangeSettings():
            changes = {
                key: getattr(command.settings, key)
                for key in Settings.__struct_fields__
                if command.keys is None or key in command.keys
            }
            return Proposal(replace(view.state, settings=replace(view.state.settings, **changes)))
        case AllowRetry():
            abort_count = min(view.state.abort_count, 1)  # Ends a backoff, but not the cadence.
            return Proposal(replace(view.state, revealed_sets=(), abort_count=abort_count))
        case ChangeMembership():
            return _change_membership(view, command)


def _change_membership(view: StateView, command: ChangeMembership) -> Proposal:
    state = view.state
    if command.signed_policy not in (None, state.signed_policy):
        policy = verify_policy(view.authority_key, command.signed_policy or b"")
        _validate_serial("policy", policy.serial, view.policy.serial)
        _ = policy.parameters  # Raises if the policy is infeasible.
        state = replace(state, signed_policy=command.signed_policy)
    if command.signed_roster and compute_digest(command.signed_roster) != state.roster.digest:
        roster = verify_roster(view.authority_key, command.signed_roster)
        _validate_serial("roster", roster.serial, view.roster.serial)
        known_ids = [site.site_id for site in view.roster.sites]
        if [site.site_id for site in roster.sites[: len(known_ids)]] != known_ids:
            raise ConfigurationError("a new roster must keep every site at its index")
        state = replace(state, roster=create_blob_ref(0, command.signed_roster))
        records = {get_roster_key(state.roster.digest): encode(state.roster)}
        return Proposal(state, [(state.roster, command.signed_roster)], records)
    return Proposal(state)


def _validate_serial(name: str, serial: int, current_serial: int) -> None:
    if serial <= current_serial:
        raise ConfigurationError(
            f"{name} has serial={serial}, expected more than the installed serial={current_serial}"
        )
