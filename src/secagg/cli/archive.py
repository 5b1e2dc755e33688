"""`secagg archive`."""

from pathlib import Path
from typing import Annotated

import typer

from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AsJson,
    ClientPath,
    NodePath,
    OperatorPath,
    Timeout,
    create_group,
)
from secagg.cli.output import print_json, print_line, print_notes, print_table
from secagg.cli.session import run_with_client
from secagg.errors import ConfigurationError

app = create_group("Move the old versions of every job to S3-compatible buckets, and back.")


def _change_policy(
    directory: Path,
    timeout_seconds: float,
    mode: str,
    keep_days: float | None = None,
    scrub_days: float | None = None,
) -> None:
    from secagg.protocol.archive import MAX_DAYS, ArchiveMode
    from secagg.protocol.operations import ChangeArchive

    if keep_days is not None and not 0 <= keep_days <= MAX_DAYS:
        raise ConfigurationError(f"keep_days={keep_days} is invalid: expected 0 to {MAX_DAYS}")
    if scrub_days is not None and not 0 < scrub_days <= MAX_DAYS:
        raise ConfigurationError(
            f"scrub_days={scrub_days} is invalid: expected more than 0 and at most {MAX_DAYS}"
        )
    command = ChangeArchive(ArchiveMode(mode), keep_days, scrub_days)
    run_with_client(directory, timeout_seconds, lambda client: client.send_command(command))


@app.command("check")
def check_config(directory: NodePath) -> None:
    """Check a replica's archive.json, and that it can list, write and read every destination."""
    import asyncio

    from secagg.administration.backups.archived_files import open_buckets
    from secagg.administration.directories import require_node_directory

    buckets = asyncio.run(open_buckets(require_node_directory(directory), "Correct that first"))
    if errors := asyncio.run(buckets.map_access_errors(lambda item: item.check_round_trip())):
        raise ConfigurationError(f"cannot use the archive: {'; '.join(sorted(errors.values()))}")
    print_line(f"The destinations {', '.join(item.name for item in buckets.destinations)} answer.")


@app.command("start")
def start_archive(
    directory: OperatorPath,
    keep_days: Annotated[
        float | None,
        typer.Option(help="Versions move at this age. Default: the last value, at first 14."),
    ] = None,
    scrub_days: Annotated[
        float | None,
        typer.Option(help="The archive is reread in this time. Default: the last value, or 30."),
    ] = None,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Move old versions to the destinations in the replicas' archive.json."""
    _change_policy(directory, timeout, "move", keep_days, scrub_days)
    print_line("Old versions now move to the archive. `secagg archive status` shows the progress.")


@app.command("stop")
def stop_archive(directory: OperatorPath, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS) -> None:
    """Move no further version. The archived ones stay in the buckets."""
    _change_policy(directory, timeout, "hold")
    print_line("No further version moves. The archived versions still need the buckets.")


@app.command("recall")
def recall_archive(directory: OperatorPath, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS) -> None:
    """Copy every archived version back to the replicas' disks."""
    _change_policy(directory, timeout, "recall")
    print_line("Keep the buckets until `secagg archive status` lists no archived version.")


@app.command("status")
def show_archive_status(
    directory: ClientPath, as_json: AsJson = False, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Print the archived and the pending versions of each job, as each replica reports them."""
    from secagg.administration.queries.archive_reports import collect_archive_reports
    from secagg.coordinator.archive.problems import list_archive_problems
    from secagg.protocol.archive import list_archived_versions
    from secagg.protocol.jobs import format_job_suffix
    from secagg.storage.history import format_versions

    result = run_with_client(directory, timeout, collect_archive_reports)
    statuses = result.statuses
    reports = [
        (job, name, status)
        for job, items in statuses.items()
        for name, status in sorted(items.items())
        if status is not None
    ]
    if as_json or not reports:
        result.require_every_job()
    if as_json:
        print_json(statuses)
    elif not reports:
        print_line("The archive has never been started, so the replicas hold every version.")
    else:
        policy = max((status.policy for _, _, status in reports), key=lambda item: item.serial)
        print_line(
            f"mode={policy.mode} keep_days={policy.keep_days:g} scrub_days={policy.scrub_days:g}"
        )
        print_table(
            ("JOB", "REPLICA", "ARCHIVED VERSIONS", "PENDING", "COMPLETE IN", "REPAIRS"),
            (
                (
                    job,
                    name,
                    format_versions(list_archived_versions(status.archived_groups)) or "none",
                    status.pending_version_count,
                    ", ".join(status.complete_destinations) or "-",
                    status.repaired_object_count,
                )
                for job, name, status in reports
            ),
        )
        print_notes(
            dict.fromkeys(
                problem.description
                if problem.code == "archive_unavailable"
                else f"{problem.cause}{format_job_suffix(job)}; {problem.remedy}"
                for job, name, status in reports
                for problem in list_archive_problems(name, status)
            )
        )
        result.require_every_job()
        print_notes(result.describe_failures())
