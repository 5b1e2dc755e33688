"""The audit log: one record for each executed command, committed in the command's transaction."""

import dataclasses
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import asdict

from secagg.protocol.credentials import verify_renewals, verify_revocation
from secagg.protocol.incarnation import verify_incarnation
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Roster, verify_policy, verify_roster
from secagg.protocol.operations import (
    ArchiveJob,
    AuditRecord,
    ChangeArchive,
    ChangeBase,
    ChangeCredentials,
    ChangeMembership,
    ChangeSettings,
    ChangeTag,
    CreateJob,
    OperatorCommand,
)
from secagg.protocol.rounds.state import get_audit_key
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import StateView
from secagg.protocol.wire import encode, format_fingerprint

MAX_LISTED_NAME_COUNT = 500
"""Of one value, so that a record fits into a transaction. The roster holds the others."""


def get_command_key(command_id: bytes) -> str:
    """An empty record under this key shows that the command has been committed."""
    return f"secagg/commands/{command_id.hex()}"


def add_command_id(proposal: Proposal, command_id: bytes) -> Proposal:
    records = {**proposal.records, get_command_key(command_id): b""}
    return dataclasses.replace(proposal, records=records)


def add_audit_record(
    proposal: Proposal,
    view: StateView,
    command: OperatorCommand,
    operator: str,
    key_fingerprint: str,
    now: float,
    sequence_number: int,
) -> Proposal:
    """`sequence_number` is that of the newest commit of any job, which orders all commands."""
    job = proposal.state.job
    record = AuditRecord(
        sequence_number=sequence_number,
        time=now,
        operator=operator,
        key_fingerprint=key_fingerprint,
        command=type(command).__name__,
        values=({} if job == DEFAULT_JOB else {"job": job}) | _describe_values(view, command),
    )
    records = {**proposal.records, get_audit_key(record.sequence_number): encode(record)}
    return dataclasses.replace(proposal, records=records)


def _describe_values(view: StateView, command: OperatorCommand) -> dict[str, object]:
    values: dict[str, object] = {}
    match command:
        case ChangeSettings():
            for key, value in asdict(command.settings).items():
                if command.keys is None or key in command.keys:
                    values[key] = value
        case ChangeMembership():
            if command.signed_policy:
                policy = verify_policy(view.authority_key, command.signed_policy, view.policy.job)
                for key, value in asdict(policy).items():
                    if encode(value) != encode(getattr(view.policy, key)):  # 1 == True == 1.0
                        values["policy_serial" if key == "serial" else key] = value
            if command.signed_roster:
                roster = verify_roster(view.authority_key, command.signed_roster)
                values |= {"roster_serial": roster.serial, **_compare_rosters(view.roster, roster)}
            if command.signed_incarnation:
                incarnation = verify_incarnation(view.authority_key, command.signed_incarnation)
                values["incarnation"] = incarnation.number
        case CreateJob():
            policy = verify_policy(view.authority_key, command.signed_policy, command.job)
            values |= asdict(command.settings) | asdict(policy)
        case ArchiveJob():
            values["is_archived"] = command.is_archived
        case ChangeTag():
            previous = view.state.tags.get(command.name)
            values["tag"] = command.name
            values["version"] = command.target.version if command.target else None
            values["previous_version"] = previous.version if previous else None
        case ChangeArchive():
            items = asdict(command).items()
            values |= {key: item for key, item in items if key != "token" and item is not None}
        case ChangeBase():
            values["base"] = command.signed_base.description
        case ChangeCredentials():
            revocations = [
                verify_revocation(view.authority_key, item) for item in command.signed_revocations
            ]
            if revocations:
                values["revoked"] = _limit_names(
                    [
                        f"{r.role} {r.name} "
                        + (format_fingerprint(r.key_digest) if r.has_key else "(earlier keys)")
                        for r in revocations
                    ]
                )
            if command.signed_renewals:
                renewals = verify_renewals(view.authority_key, command.signed_renewals)
                values["certificate_count"] = len(renewals)
    return values


def _compare_rosters(old_roster: Roster, roster: Roster) -> dict[str, list[str]]:
    site_ids: dict[str, list[str]] = defaultdict(list)
    for index, entry in enumerate(roster.sites):
        if index >= len(old_roster.sites):
            site_ids["enrolled"].append(entry.site_id)
            if entry.is_revoked:
                site_ids["revoked"].append(entry.site_id)
        elif entry != old_roster.sites[index]:
            site_ids["revoked" if entry.is_revoked else "changed"].append(entry.site_id)
    return {change: _limit_names(names) for change, names in site_ids.items()}


def _limit_names(names: Sequence[str]) -> list[str]:
    omitted_count = len(names) - MAX_LISTED_NAME_COUNT
    return [*names[:MAX_LISTED_NAME_COUNT], *[f"and {omitted_count} more"] * (omitted_count > 0)]
