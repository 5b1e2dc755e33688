"""The records other than versions that a recovery gives up: those beyond a backup or a branch.

The recovery entry names the disks' heads as reviewed, so the operator must be shown all of these.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from secagg.administration.backups.chain_copy import AUDIT_PREFIX
from secagg.administration.recovery.command_log import is_command_executed
from secagg.administration.recovery.discarded_versions import DiscardVersions
from secagg.administration.recovery.source_history import (
    SourceHistory,
    index_commands,
    read_source_history,
)
from secagg.administration.recovery.sources import Survey, open_entry_pool
from secagg.cluster.rebuild_rules import plan_recovery
from secagg.configuration import NodeDirectory
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.protocol.operations import (
    AuditRecord,
    ChangeArchive,
    ChangeBase,
    ChangeCredentials,
    ChangeMembership,
    ChangeSettings,
    ChangeTag,
)
from secagg.protocol.privacy.spending import SPENDING_KEY_PREFIX
from secagg.protocol.tasks.records import get_task_key
from secagg.storage.ledger.directory import open_node_ledger

_PERMANENT_PREFIXES = (AUDIT_PREFIX, SPENDING_KEY_PREFIX)
_TASK_KEY_PART = "/tasks/"
_RESTART_KEYS_BY_COMMAND = {
    ChangeSettings.__name__: {"job", "paused"},
    ChangeMembership.__name__: {"job", "policy_serial", "roster_serial"},
}


@dataclass(frozen=True)
class LaterRecords:
    findings: Mapping[str, str]
    """By replica name, the commands and the task results that the restore discards."""
    permanent_records: Mapping[str, bytes]
    """The command log and the privacy spending, which the restore keeps."""
    signed_revocations: tuple[bytes, ...]


async def read_later_records(
    node: NodeDirectory, survey: Survey, backup_records: Mapping[str, bytes]
) -> LaterRecords:
    findings: dict[str, str] = {}
    records: dict[str, bytes] = {}
    revocations: list[bytes] = []
    summaries = {node.config.name: survey.own_summary, **survey.peer_summaries}
    async with open_entry_pool(node, (), survey) as pool:
        for name, summary in summaries.items():
            if header := plan_recovery(summary, ()).head:
                head, chain = await pool.load_head(header.id), await pool.load_chain(header)
                history = read_source_history(node, head, chain, pool.read_entry)
                records |= _select_permanent_records(history.records)
                revocations += history.federation.signed_revocations
                if finding := _describe_later_records(history.records, backup_records):
                    findings[name] = finding
    ledger = open_node_ledger(node)
    for entry in ledger.iterate_entries(ledger.list_ids()):  # Also those beyond a gap.
        records |= _select_permanent_records(entry.records)
    return LaterRecords(findings, records, tuple(revocations))


def _select_permanent_records(records: Mapping[str, bytes]) -> dict[str, bytes]:
    return {key: value for key, value in records.items() if key.startswith(_PERMANENT_PREFIXES)}


def _describe_later_records(
    records: Mapping[str, bytes], backup_records: Mapping[str, bytes]
) -> str:
    commands = _list_missing_commands(records, backup_records)
    return _describe_records(commands, records.keys() - backup_records, " that the backup lacks")


def _list_missing_commands(
    records: Mapping[str, bytes], chosen_records: Mapping[str, bytes]
) -> list[AuditRecord]:
    """Return the commands of `records` that `chosen_records` lack, or have only as undone."""
    chosen_commands = index_commands(chosen_records)
    return [
        item
        for key, item in sorted(index_commands(records).items())
        if item.command != DiscardVersions.__name__
        and (
            key not in chosen_commands
            or (
                is_command_executed(records, item) and not is_command_executed(chosen_records, item)
            )
        )
    ]


def list_undone_commands(history: SourceHistory, chosen: SourceHistory) -> list[AuditRecord]:
    return list(filter(_is_undone, _list_missing_commands(history.records, chosen.records)))


def describe_undone_records(history: SourceHistory, chosen: SourceHistory) -> str:
    """Name the commands and task results of `history` that a recovery from `chosen` loses."""
    commands = list_undone_commands(history, chosen)
    failed_keys = map(get_task_key, chosen.federation.open_task_ids)  # Each recovery ends these.
    return _describe_records(commands, history.records.keys() - chosen.records - set(failed_keys))


def _is_undone(record: AuditRecord) -> bool:
    """A recovery keeps some commands' effects, and its restart repeats `sync` and `resume`."""
    kept_commands = (item.__name__ for item in (ChangeArchive, ChangeCredentials))
    if record.command in kept_commands or "incarnation" in record.values:
        return False
    restart_keys = _RESTART_KEYS_BY_COMMAND.get(record.command)
    return restart_keys is None or not record.values.keys() <= restart_keys


def _describe_records(commands: list[AuditRecord], keys: Iterable[str], suffix: str = "") -> str:
    findings = []
    if commands:
        descriptions = ", ".join(dict.fromkeys(map(_describe_command, commands)))
        findings.append(f"{len(commands)} command(s){suffix} ({descriptions})")
    if count := sum(_TASK_KEY_PART in key for key in keys):
        findings.append(f"{count} task result(s){suffix}")
    return " and ".join(findings)


def _describe_command(record: AuditRecord) -> str:
    descriptions = {
        ChangeBase.__name__: f"the {record.values.get('base')}",
        ChangeTag.__name__: f"the tag {record.values.get('tag')}",
    }
    suffix = format_job_suffix(str(record.values.get("job", DEFAULT_JOB)))
    return descriptions.get(record.command, record.command) + suffix
