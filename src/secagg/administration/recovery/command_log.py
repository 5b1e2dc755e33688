"""The commands that a recovery keeps in the log, although it undoes their effect.

The log has the commands of several histories. So a history also has an empty record for each
command that it has not executed. A later discard must not take that for a tag's earlier value, and
a return must not take it for a command that stays in effect.
"""

from collections.abc import Mapping

from secagg.administration.backups.chain_copy import AUDIT_PREFIX
from secagg.protocol import wire
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.operations import AuditRecord, ChangeTag
from secagg.protocol.rounds.state import get_audit_key

_UNDONE_PREFIX = "secagg/undone-commands/"
_FIRST_MARKED_FORMAT_VERSION = 5
"""A release with an earlier format may have undone a command without such a record."""


def _get_undone_key(audit_key: str) -> str:
    return _UNDONE_PREFIX + audit_key.removeprefix(AUDIT_PREFIX)


def is_command_executed(records: Mapping[str, bytes], command: AuditRecord) -> bool:
    """Whether the history with `records` has executed `command`, which is in its log."""
    return _get_undone_key(get_audit_key(command.sequence_number)) not in records


def _decode_tag_commands(records: Mapping[str, bytes]) -> dict[str, AuditRecord]:
    keys = sorted(key for key in records if key.startswith(AUDIT_PREFIX))
    commands = {key: wire.decode(records[key], AuditRecord) for key in keys}
    return {key: item for key, item in commands.items() if item.command == ChangeTag.__name__}


def select_foreign_records(
    offered_records: Mapping[str, bytes], own_records: Mapping[str, bytes]
) -> dict[str, bytes]:
    """Return the `offered_records` that `own_records` lack, and mark their commands."""
    records = {key: value for key, value in offered_records.items() if key not in own_records}
    return records | {_get_undone_key(key): b"" for key in records if key.startswith(AUDIT_PREFIX)}


def find_earlier_tag_version(
    records: Mapping[str, bytes], job: str, name: str, version: int, max_version: int
) -> int | None:
    """Return the latest version up to `max_version` that the tag named before it named `version`.

    Return None if there is none, or if commands of an earlier release leave several candidates.
    """
    keyed_values = [
        (key, command.values)
        for key, command in _decode_tag_commands(records).items()
        if (command.values.get("job", DEFAULT_JOB), command.values.get("tag")) == (job, name)
        and command.values.get("version") != command.values.get("previous_version")
        and _get_undone_key(key) not in records
    ]
    while version > max_version:
        moves = [(key, values) for key, values in keyed_values if values.get("version") == version]
        if not moves:
            return None
        latest_key = moves[-1][0]
        if records[latest_key][0] >= _FIRST_MARKED_FORMAT_VERSION:
            moves = moves[-1:]
        candidates = {values.get("previous_version") for _, values in moves}
        if len(candidates) > 1 or not isinstance(previous_version := candidates.pop(), int):
            return None
        version = previous_version
        keyed_values = [item for item in keyed_values if item[0] < latest_key]
    return version
