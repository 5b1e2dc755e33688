"""The records beyond a backup, other than versions, on the disks that `restore` has surveyed.

Its recovery entry names those disks' heads as reviewed, so the operator must be shown all of these.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from secagg.administration.backups.chain_copy import AUDIT_PREFIX
from secagg.administration.recovery.discarded_versions import DiscardVersions
from secagg.administration.recovery.source_history import index_commands, read_source_history
from secagg.administration.recovery.sources import Survey, open_entry_pool
from secagg.cluster.rebuild_rules import plan_recovery
from secagg.configuration import NodeDirectory
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.protocol.operations import AuditRecord, ChangeBase, ChangeTag
from secagg.protocol.privacy.spending import SPENDING_KEY_PREFIX
from secagg.storage.ledger.directory import open_node_ledger

_PERMANENT_PREFIXES = (AUDIT_PREFIX, SPENDING_KEY_PREFIX)
_TASK_KEY_PART = "/tasks/"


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
    known_commands = index_commands(backup_records)
    commands = [
        _describe_command(record)
        for key, record in sorted(index_commands(records).items())
        if key not in known_commands and record.command != DiscardVersions.__name__
    ]
    findings = []
    if commands:
        descriptions = ", ".join(dict.fromkeys(commands))
        findings.append(f"{len(commands)} command(s) that the backup lacks ({descriptions})")
    if count := sum(_TASK_KEY_PART in key and key not in backup_records for key in records):
        findings.append(f"{count} task result(s) that the backup lacks")
    return " and ".join(findings)


def _describe_command(record: AuditRecord) -> str:
    descriptions = {
        ChangeBase.__name__: f"the {record.values.get('base')}",
        ChangeTag.__name__: f"the tag {record.values.get('tag')}",
    }
    suffix = format_job_suffix(str(record.values.get("job", DEFAULT_JOB)))
    return descriptions.get(record.command, record.command) + suffix
