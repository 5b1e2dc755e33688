"""`secagg audit`."""

from datetime import UTC, datetime

import msgspec

from secagg.cli.options import DEFAULT_TIMEOUT_SECONDS, AsJson, ClientPath, Timeout
from secagg.cli.output import print_json, print_table
from secagg.cli.session import run_with_client


def show_audit_log(
    directory: ClientPath, as_json: AsJson = False, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """List who ran which command with which values, oldest first."""
    records = run_with_client(directory, timeout, lambda client: client.list_audit_records())
    if as_json:
        print_json(records)
        return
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
