"""`secagg pause`, `secagg resume`, `secagg settings` and `secagg retry`."""

from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from secagg.cli.authority import commit_and_report, confirm_recovery
from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AcceptDisclosure,
    AllowStall,
    AsJson,
    ClientPath,
    FederationPath,
    Job,
    OperatorPath,
    Timeout,
    create_group,
)
from secagg.cli.output import print_json, print_line, print_notes, print_table
from secagg.cli.session import run_with_client
from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.queries.client import ClusterClient

settings_app = create_group("Show and change the settings and the privacy policy.")
retry_app = create_group("Override the retry rule.")


def _change_settings(
    directory: Path, values: Mapping[str, Any], timeout_seconds: float, job: str = DEFAULT_JOB
) -> None:
    from secagg.administration.control.synchronization import require_site_revocations
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.settings import apply_settings
    from secagg.protocol.operations import ChangeSettings

    async def check_resumption(client: "ClusterClient") -> bool:
        """Return whether the cluster waits for the authority to confirm a recovery."""
        status = await client.get_status()
        if status.is_archived:
            raise ConfigurationError(
                f"job={job!r} is archived; run `secagg job archive DIRECTORY {job} --undo`"
            )
        await require_site_revocations(FederationDirectory(directory), client, status)
        return bool(status.recovery_nonce) and not status.signed_incarnation

    async def send_change(client: "ClusterClient") -> None:
        status = await client.get_status()
        settings = apply_settings(status.settings, values)
        await client.send_command(ChangeSettings(settings, tuple(values)))

    is_resumed = values.get("paused") is False
    if is_resumed and run_with_client(directory, timeout_seconds, check_resumption, job=job):
        confirm_recovery(directory, timeout_seconds)
    run_with_client(directory, timeout_seconds, send_change, job=job)


def pause_training(
    directory: OperatorPath, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS, job: Job = DEFAULT_JOB
) -> None:
    """Open no further attempt. An open attempt finishes."""
    _change_settings(directory, {"paused": True}, timeout, job=job)
    print_line("Training is paused. An attempt that is already open will finish.")


def resume_training(
    directory: OperatorPath, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS, job: Job = DEFAULT_JOB
) -> None:
    """Resume after `secagg pause`."""
    _change_settings(directory, {"paused": False}, timeout, job=job)
    print_line("Training is resumed.")


@settings_app.command("show")
def show_settings(
    directory: ClientPath,
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Print the settings and the policy of the next attempt."""
    from secagg.administration.monitoring.report import collect_settings
    from secagg.administration.settings import format_value

    async def read_settings(client: "ClusterClient") -> dict[str, Any]:
        return collect_settings(await client.get_status(), client.directory.config.authority_key)

    values = run_with_client(directory, timeout, read_settings, job=job)
    if as_json:
        print_json(values)
    else:
        rows = ((key, format_value(key, value)) for key, value in values.items())
        print_table(("KEY", "VALUE"), rows)


@settings_app.command("set")
def set_settings(
    directory: OperatorPath,
    assignments: Annotated[list[str], typer.Argument(metavar="KEY=VALUE...")],
    allow_stall: AllowStall = False,
    accept_disclosure: AcceptDisclosure = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Change settings from the next attempt on. Policy keys need the authority's directory."""
    import asyncio

    from secagg.administration.authority.membership import change_policy
    from secagg.administration.control.tasks import prepare_scheduled_evaluations
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.settings import (
        parse_settings,
        select_policy_values,
        split_assignments,
    )

    values = parse_settings(split_assignments(assignments))
    if "worker_count" in values:
        raise ConfigurationError(
            "worker_count belongs to one node; change it in its node.json and restart the node"
        )
    if policy_values := select_policy_values(values):
        federation = FederationDirectory(directory)
        print_notes(asyncio.run(prepare_scheduled_evaluations(federation, job, values, timeout)))
        commit_and_report(
            directory,
            lambda authority, state: change_policy(
                authority,
                state,
                policy_values,
                allow_stall=allow_stall,
                accepts_disclosure=accept_disclosure,
            ),
            timeout,
            job=job,
        )
    if values != policy_values:
        _change_settings(directory, values, timeout, job=job)
    print_line(f"Set {', '.join(values)} from the next attempt on.")


@retry_app.command("allow")
def allow_retry(
    directory: FederationPath, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS, job: Job = DEFAULT_JOB
) -> None:
    """Allow a survivor set that nearly equals one already revealed on this base version.

    The difference of the two sums can expose the updates of the sites that are in only one set.
    The authority signs the waiver. It also continues a private job that waits after two aborts.
    """
    from secagg.administration.control.waivers import waive_known_sums
    from secagg.administration.directories import FederationDirectory

    federation = FederationDirectory(directory)
    for line in run_with_client(
        directory, timeout, lambda client: waive_known_sums(client, federation), job=job
    ):
        print_line(line)
