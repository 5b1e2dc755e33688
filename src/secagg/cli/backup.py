"""`secagg backup`, `secagg restore` and `secagg accept-loss`."""

import contextlib
import re
from collections.abc import Mapping, Sequence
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
from secagg.protocol.jobs import DEFAULT_JOB, format_job_option, format_job_suffix

if TYPE_CHECKING:
    from secagg.administration.recovery.recover import RestoreReport

BackupPath = Annotated[Path, typer.Argument(metavar="BACKUP_DIRECTORY")]
LastVersions = Annotated[
    list[str] | None,
    typer.Option(
        "--version",
        metavar="[JOB=]N",
        help="Discard the later versions; JOB=none discards that job. Repeatable. "
        "Default: the newest of every job.",
    ),
]


def _format_job_versions(versions: Mapping[str, Sequence[int]]) -> str:
    from secagg.storage.history import format_versions

    return " and ".join(
        f"version(s) {format_versions(items)}{format_job_suffix(job)}"
        for job, items in versions.items()
        if items
    )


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
    from secagg.administration.backups.version_selection import describe_versions

    with show_progress("Copying versions") as report_progress:
        report = run_with_client(
            directory,
            timeout,
            lambda client: update_backup(
                client, backup_path, is_full=is_full, report_progress=report_progress
            ),
        )
    reports = {DEFAULT_JOB: report, **report.other_jobs}
    if as_json:
        print_json(report)
    else:
        versions = {job: item.head_version for job, item in reports.items()}
        file_count = sum(item.downloaded_blob_count for item in reports.values())
        print_line(
            f"{backup_path} holds {describe_versions(versions, 'versions 0 to ')}; "
            f"{file_count} file(s) were downloaded."
        )
        if report.saved_path:
            note = (
                f"The cluster has discarded a job. {report.saved_path} is the last backup with it."
            )
            print_notes([note])
        if not report.has_current_settings:
            note = (
                "No leader answered, so the settings, the roster, the policy and a pending revert "
                "or replacement may be out of date."
            )
            print_notes([note])
    incomplete_versions = {job: item.incomplete_versions for job, item in reports.items()}
    if any(incomplete_versions.values()) and report.archive_error:
        raise UnavailableError(
            f"the backup lacks files of {_format_job_versions(incomplete_versions)}; everything "
            f"else was copied. Repeat the command later, because {report.archive_error}"
        )
    if any(incomplete_versions.values()):
        raise UnavailableError(
            f"the backup lacks files of {_format_job_versions(incomplete_versions)}, "
            "and no reachable replica has them; everything else was copied. Start the other "
            "replicas, or see the warnings of `secagg status`"
        )


def restore_cluster(
    backup_path: BackupPath,
    directory: Annotated[
        Path | None, typer.Argument(metavar="[NODE_DIRECTORY]", help="One stopped replica.")
    ] = None,
    version_options: LastVersions = None,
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
    from secagg.administration.backups.version_selection import (
        describe_versions,
        parse_version_options,
        select_versions,
    )
    from secagg.administration.directories import require_node_directory
    from secagg.administration.recovery.restore import RestorePlan, open_backup, restore_backup

    backup = open_backup(backup_path, sources or ())
    index = backup.read_index()
    requested = parse_version_options(version_options or [])
    versions = select_versions(requested, index.head_versions, backup_path)
    ranges = describe_versions(versions, "versions 0 to ")
    description = f"{ranges} as of {format_time(index.created_at)}"
    if is_dry_run:
        backup.verify_redundancy(index)
        with show_progress("Verifying") as report_progress:
            damage = verify_backup(backup, index, versions, report_progress).damage
        if damage:
            raise ProtocolError(
                f"{backup_path} can restore {describe_versions(versions)}, but is damaged. "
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
        print_notes([*plan.backup_damage, *plan.discarded_commands])
        if not is_confirmed:
            prompt = f"Every replica will hold only {description}, and lose later ones"
            ask_to_continue(prompt, plan.unreachable_names)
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
                versions,
                confirm_plan,
                sources or (),
                accepts_disclosure=accepts_disclosure,
            )
        )
    print_restart_steps(node.config.name, report)


def ask_to_continue(prompt: str, unreachable_names: Sequence[str]) -> None:
    if unreachable_names:
        prompt += (
            f". Later versions and commands on {', '.join(unreachable_names)}, which did not "
            "answer, will be lost if the cluster restarts without those disks"
        )
    typer.confirm(f"{prompt}. Continue?", abort=True, err=True)


def print_restart_steps(name: str, report: "RestoreReport") -> None:
    from secagg.administration.backups.version_selection import describe_versions

    versions = describe_versions({job: head.manifest.version for job, head in report.heads.items()})
    print_line(f"{name} is at {versions}, and training is paused. Next:")
    print_line(f"  1. Start {name}, then the other replicas. They will rejoin it.")
    print_line("     If one needs `secagg coordinator replace`, first do step 2 for the operator.")
    print_line("  2. In each site or operator directory that has seen a later version:")
    for job, head in report.heads.items():
        print_line(
            f"     secagg accept-loss DIRECTORY{format_job_option(job)} "
            f"--version {head.manifest.version} --digest {head.digest.hex()}"
        )
    resume = "" if DEFAULT_JOB in report.archived_jobs else ", then `secagg resume DIRECTORY`"
    print_line(f"  3. Run `secagg authority sync DIRECTORY`{resume}.")
    for job in (name for name in report.heads if name not in (DEFAULT_JOB, *report.archived_jobs)):
        print_line(f"     secagg resume DIRECTORY{format_job_option(job)}")
    if report.replaced_path:
        note = (
            f"To return to the discarded versions, run `secagg coordinator recover` on {name} with "
            f"--from {report.replaced_path}."
        )
        print_notes([note])
    if report.unreachable_names:
        note = (
            f"Not compared, because they did not answer: {', '.join(report.unreachable_names)}. "
            "If one of them takes part in the restart with later versions or commands, this "
            "command has no effect, and the replicas' logs name those. If it rejoins only "
            "afterwards, it moves them to data/ledger/forks."
        )
        print_notes([note])
    if report.archived_versions:
        note = (
            f"The archive holds {_format_job_versions(report.archived_versions)}. "
            "Keep the buckets, and give every replica its archive.json."
        )
        print_notes([note])
    if report.unread_versions:
        note = (
            f"The ledger lists {_format_job_versions(report.unread_versions)} as archived, but "
            "they were not read back from a bucket. Keep the buckets and every backup until "
            "`secagg model verify` succeeds, and give every replica its archive.json."
        )
        print_notes([note])
    if report.incomplete_versions:
        note = (
            f"This disk lacks files of {_format_job_versions(report.incomplete_versions)}. "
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
