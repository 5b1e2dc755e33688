"""`secagg job`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AcceptDisclosure,
    AsJson,
    Assignments,
    ClientPath,
    FederationPath,
    FrozenPatterns,
    NoFrozen,
    OperatorPath,
    Timeout,
    create_group,
    select_frozen_patterns,
)
from secagg.cli.output import print_json, print_line, print_notes, print_table
from secagg.cli.session import run_with_client
from secagg.protocol.jobs import validate_job_name

if TYPE_CHECKING:
    from secagg.administration.queries.client import ClusterClient

app = create_group("Create, list and archive jobs. Each job trains one model.")

JobArgument = Annotated[str, typer.Argument(metavar="NAME", callback=validate_job_name)]


@app.command("create")
def add_job(
    directory: FederationPath,
    job: JobArgument,
    model: Annotated[
        Path,
        typer.Option(help="Version 0: a safetensors file, or a checkpoint's directory or index."),
    ],
    assignments: Assignments = None,
    frozen: FrozenPatterns = None,
    no_frozen: NoFrozen = False,
    accepts_disclosure: AcceptDisclosure = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Add a model with its own versions, settings and policy. It trains on the enrolled sites."""
    import asyncio

    from secagg.administration.control.jobs import create_job
    from secagg.administration.control.tasks import prepare_scheduled_evaluations
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.settings import parse_settings, split_assignments

    federation = FederationDirectory(directory)
    values = split_assignments(assignments or ())
    changes = parse_settings(values)
    print_notes(asyncio.run(prepare_scheduled_evaluations(federation, job, changes, timeout)))
    created = run_with_client(
        directory,
        timeout,
        lambda client: create_job(
            client,
            federation,
            job,
            model,
            values,
            frozen_patterns=select_frozen_patterns(frozen, no_frozen),
            accepts_disclosure=accepts_disclosure,
        ),
    )
    policy = created.policy
    print_line(
        f"Created the job {job}. Each attempt samples {policy.sample_size} sites and needs "
        f"{policy.min_survivors} survivors from {policy.min_organizations} organizations."
    )
    print_notes(created.notes)
    print_line(f"Sites join it with `secagg site run SITE_DIRECTORY --job {job}=MODULE:FUNCTION`.")


async def _describe_jobs(client: "ClusterClient") -> list[dict[str, Any]]:
    from secagg.protocol.membership import verify_policy

    rows = []
    for job in (await client.get_status()).job_names:
        status = await client.select_job(job).get_status()
        policy = verify_policy(client.directory.config.authority_key, status.signed_policy, job)
        state = "paused" if status.settings.paused else "training" if status.attempt else "waiting"
        rows.append(
            {
                "name": job,
                "state": "archived" if status.is_archived else state,
                "head_version": status.head_version,
                "connected_site_count": status.connected_site_count,
                "sample_size": policy.sample_size,
                "round_seconds": status.settings.round_seconds,
            }
        )
    return rows


@app.command("list")
def list_jobs(
    directory: ClientPath, as_json: AsJson = False, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """List the jobs in the order of their creation, with the connected sites that run each."""
    rows = run_with_client(directory, timeout, _describe_jobs)
    if as_json:
        print_json(rows)
    else:
        headings = ("NAME", "STATE", "VERSION", "SITES", "SAMPLE SIZE", "ROUND SECONDS")
        print_table(headings, (list(row.values()) for row in rows))


@app.command("archive")
def archive_job(
    directory: OperatorPath,
    job: JobArgument,
    undo: Annotated[bool, typer.Option("--undo", help="Let the job train again.")] = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """End a job's training. Its versions stay readable, and its name stays in use."""
    from secagg.protocol.operations import ArchiveJob

    run_with_client(
        directory, timeout, lambda client: client.send_command(ArchiveJob(not undo)), job
    )
    if undo:
        print_line(f"The job {job} is no longer archived.")
    else:
        print_line(f"The job {job} is archived. An attempt that is already open will finish.")
