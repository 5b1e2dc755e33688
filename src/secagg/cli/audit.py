"""`secagg audit`."""

from collections.abc import Sequence
from datetime import UTC, datetime
from typing import TYPE_CHECKING

import msgspec

from secagg.cli.options import DEFAULT_TIMEOUT_SECONDS, AsJson, ClientPath, Timeout
from secagg.cli.output import print_json, print_table
from secagg.cli.session import run_with_client
from secagg.errors import UnavailableError

if TYPE_CHECKING:
    from secagg.protocol.operations import AuditRecord


def show_audit_log(
    directory: ClientPath, as_json: AsJson = False, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """List who ran which command with which values, oldest first."""
    log = run_with_client(directory, timeout, lambda client: client.get_audit_log())
    if as_json:
        print_json(log.records)
    else:
        _print_records(log.records)
    if log.corrupt_keys:
        raise UnavailableError(
            f"the command record(s) {', '.join(log.corrupt_keys)} are corrupt, and are not listed"
        )


def _print_records(records: "Sequence[AuditRecord]") -> None:
    print_table(
        ("TIME (UTC)", "OPERATOR", "KEY", "COMMAND", "VALUES"),
        (
            (
                f"{datetime.fromtimestamp(record.time, UTC):%Y-%m-%d %H:%M:%S}",
                record.operator,
                record.key_fingerprint[:9],
                record.command,
                " ".join(
                    f"{key}={msgspec.json.encode(value).decode()}"
                    for key, value in record.values.items()
                ),
            )
            for record in records
        ),
    )
