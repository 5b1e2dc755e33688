"""`secagg backup`, `secagg restore` and `secagg accept-loss`."""

import contextlib
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AcceptDisclosure,
    AsJson,
    ClientPath,
    Confirmed,
    Job,
    Timeout,
)
from secagg.cli.output import format_time, print_json, print_line, print_notes, show_progress
from secagg.cli.session import run_with_client
from secagg.errors import ConfigurationError, ProtocolError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.recovery.recover import RestoreReport

BackupPath = Annotated[Path, typer.Argument(metavar="BACKUP_DIRECTORY")]
LastVersion = Annotated[
    int | None, typer.Option(min=0, help="Discard the later versions. Default: the newest.")
]


def back_up_cluster(
    directory: ClientPath,
    backup_path: BackupPath,
    is_full: Annotated[
        bool, typer.Option("--full", help="Also reread the stored files, and repair corrupt ones.")
    ] = False,
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Copy the versions that BACKUP_DIRECTORY lacks, with the ledger and the rosters."""
    from secagg.administration.backups.update import update_backup
    from secagg.storage.history import format_versions

    with show_progress("Copying versions") as report_progress:
        report = run_with_client(
            directory,
            timeout,
            lambda client: update_backup(
                client, backup_path, is_full=is_full, report_progress=report_progress
            ),
        )
    if as_json:
        print_json(report)
    else:
        print_line(
            f"{backup_path} holds versions 0 to {report.head_version}; "
            f"{report.downloaded_blob_count} file(s) were downloaded."
        )
        if not report.has_current_settings:
            note = (
                "No leader answered, so the settings, the roster, the policy and a pending revert "
                "or replacement may be out of date."
            )
            print_notes([note])
    if report.incomplete_versions:
        raise UnavailableError(
            f"the backup lacks files of version(s) {format_versions(report.incomplete_versions)}, "
            "and no reachable replica has them; everything else was copied. Start the other "
            "replicas, or see the warnings of `secagg status`"
        )


def restore_cluster(
    backup_path: BackupPath,
    directory: Annotated[
        Path | None, typer.Argument(metavar="[NODE_DIRECTORY]", help="One stopped replica.")
    ] = None,
    version: LastVersion = None,
    sources: Annotated[
        list[Path] | None,
        typer.Option(
            "--from",
            metavar="DIRECTORY",
            help="Another backup or node directory, for the files that are damaged. Repeatable.",
        ),
    ] = None,
    accepts_disclosure: AcceptDisclosure = False,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Only verify the backup.")] = False,
    is_confirmed: Confirmed = False,
) -> None:
    """Restart the cluster from a backup, after the disks of all replicas were lost."""
    import asyncio

    from secagg.administration.backups.directory import REPAIR_REMEDY
    from secagg.administration.backups.verification import verify_backup
    from secagg.administration.directories import require_node_directory
    from secagg.administration.recovery.recover import select_version
    from secagg.administration.recovery.restore import RestorePlan, open_backup, restore_backup

    backup = open_backup(backup_path, sources or ())
    index = backup.read_index()
    version = select_version(version, index.head_version, backup_path)
    description = f"versions 0 to {version} as of {format_time(index.created_at)}"
    if is_dry_run:
        backup.verify_redundancy(index)
        with show_progress("Verifying") as report_progress:
            damage = verify_backup(backup, index, version, report_progress).damage
        if damage:
            raise ProtocolError(
                f"{backup_path} can restore version {version}, but is damaged. "
                f"{' '.join(damage)} {REPAIR_REMEDY}"
            )
        print_line(f"Verified {description}.")
        return
    if directory is None:
        raise ConfigurationError("pass the NODE_DIRECTORY of a stopped replica, or --dry-run")
    node = require_node_directory(directory)

    def confirm_plan(plan: RestorePlan) -> None:
        nonlocal report_progress
        progress_bar.close()  # It would overwrite the prompt.
        if plan.later_data and not is_confirmed:
            raise ConfigurationError(
                f"nothing was changed, because {plan.later_data}. If that fails, or to discard "
                "them, repeat this command with --yes"
            )
        if plan.later_data:
            print_notes([f"{plan.later_data}. This restore discards them, as --yes confirms."])
        print_notes(plan.backup_damage)
        if not is_confirmed:
            prompt = f"Every replica will hold only {description}, and lose later ones. Continue?"
            typer.confirm(prompt, abort=True, err=True)
        report_progress = progress_bar.enter_context(show_progress("Restoring"))

    def update_progress(completed_count: int, total_count: int) -> None:
        report_progress(completed_count, total_count)

    with contextlib.ExitStack() as progress_bar:
        report_progress = progress_bar.enter_context(show_progress("Verifying"))
        report = asyncio.run(
            restore_backup(
                backup_path,
                node,
                update_progress,
                version,
                confirm_plan,
                sources or (),
                accepts_disclosure=accepts_disclosure,
            )
        )
    print_restart_steps(node.config.name, report)


def print_restart_steps(name: str, report: "RestoreReport") -> None:
    from secagg.storage.history import format_versions

    version, digest = report.head.manifest.version, report.head.digest.hex()
    print_line(f"{name} is at version {version}, and training is paused. Next:")
    print_line(f"  1. Start {name}, then the other replicas. They will rejoin it.")
    print_line("  2. In each site or operator directory that has seen a later version:")
    print_line(f"     secagg accept-loss DIRECTORY --version {version} --digest {digest}")
    print_line("  3. Run `secagg authority sync DIRECTORY`, then `secagg resume DIRECTORY`.")
    if report.replaced_path:
        print_notes([f"The discarded ledger entries will be in {report.replaced_path}."])
    if report.unreachable_names:
        note = (
            f"Not compared, because they did not answer: {', '.join(report.unreachable_names)}. "
            f"A disk among them that has a version after {version} loses it when it rejoins."
        )
        print_notes([note])
    if report.incomplete_versions:
        note = (
            f"This disk lacks files of version(s) {format_versions(report.incomplete_versions)}. "
            "The replica fetches them from any other that has them. Otherwise copy them with "
            "`secagg coordinator copy-files BACKUP NODE_DIRECTORY`."
        )
        print_notes([note])


def accept_loss(
    directory: ClientPath,
    version: Annotated[int, typer.Option(min=0, help="The version that was restored.")],
    digest: Annotated[str, typer.Option(help="Its manifest digest, from the operator.")],
    job: Job = DEFAULT_JOB,
) -> None:
    """Forget the versions after VERSION, which a restored cluster has lost. Stop the site first."""
    import asyncio

    from secagg.administration.directories import find_client_directory
    from secagg.administration.queries.watermark import accept_lost_versions

    if not re.fullmatch(r"[0-9a-fA-F]{64}", digest):
        raise ConfigurationError(f"digest={digest!r} is invalid: expected 64 hexadecimal digits")
    client = find_client_directory(directory)
    previous_version = asyncio.run(
        accept_lost_versions(client, version, bytes.fromhex(digest), job)
    )
    print_line(
        f"{client.config.name} had seen version {previous_version}, and now follows the chain "
        f"through version {version}."
    )
