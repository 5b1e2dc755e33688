"""`secagg status`."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated

import typer

from secagg.cli.options import AsJson, ClientPath, Job, Timeout
from secagg.cli.output import print_error, print_json, print_line, print_table
from secagg.cli.session import run_with_client
from secagg.errors import UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.monitoring.participation import SiteParticipation
    from secagg.administration.monitoring.report import StatusReport
    from secagg.administration.queries.client import ClusterClient

STATUS_TIMEOUT_SECONDS = 5.0
MAX_LISTED_SITE_COUNT = 10
MAX_LISTED_ROW_COUNT = 5
"""Of the awaited sites in one state, and of the attempts' durations."""
EXIT_CODE_BY_VERDICT = {"healthy": 0, "warning": 3, "stalled": 4}
"""Every command exits with 1 on an error and with 2 on a usage error."""


def show_status(
    directory: ClientPath,
    is_check: Annotated[
        bool,
        typer.Option("--check", help="Exit with 0 if healthy, 3 on a warning and 4 if stalled."),
    ] = False,
    site: Annotated[
        str | None,
        typer.Option(
            help="Show whether this site, or each site of this organization, was counted. "
            "The default is the directory's own site."
        ),
    ] = None,
    as_json: AsJson = False,
    timeout: Timeout = STATUS_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Show the health verdict, the nodes and the sites left out. Exits with 1 without a leader."""
    import msgspec

    from secagg.administration.monitoring.participation import list_participation
    from secagg.administration.monitoring.report import collect_report

    async def collect_status(
        client: "ClusterClient",
    ) -> "tuple[StatusReport, list[SiteParticipation]]":
        report = await collect_report(client, directory)
        name = site or report.site_id
        if name is None or report.error or report.has_other_history:
            return report, []
        return report, await list_participation(client, name)

    report, sites = run_with_client(directory, timeout, collect_status, job=job)
    if as_json:
        print_json(msgspec.to_builtins(report) | {"participation": sites})
    else:
        _print_verdict(report)
        _print_summary(report)
        _print_awaited_sites(report)
        _print_durations(report)
        _print_nodes(report)
        _print_site_software(report)
        _print_current_exclusions(report)
        _print_exclusions(report)
        _print_participation(sites)
    if is_check:
        if report.error:
            print_error(report.error)
        raise typer.Exit(EXIT_CODE_BY_VERDICT[report.verdict])
    if report.error:
        raise UnavailableError(report.error)


def _format_sites(site_ids: Sequence[str], site_count: int) -> str:
    hidden_count = site_count - len(site_ids)
    return ", ".join(site_ids) + (f" and {hidden_count} more" if hidden_count else "")


def _print_verdict(report: "StatusReport") -> None:
    print_line(f"Health:  {report.verdict}")
    for problem in report.problems:
        print_line(f"{problem.severity.capitalize()}: {problem.cause}")
        if problem.site_ids:
            print_line(f"  Sites:  {_format_sites(problem.site_ids, problem.site_count)}")
        print_line(f"  Remedy: {problem.remedy}")
    print_line()


def _print_summary(report: "StatusReport") -> None:
    print_line(f"Version: {'unknown' if report.head_version is None else report.head_version}")
    if report.signed_base:
        print_line(f"Base:    {report.signed_base}")
    print_line(f"Leader:  {report.leader or 'none'}")
    if report.settings:
        total = "" if report.enrolled_site_count is None else f" of {report.enrolled_site_count}"
        print_line(
            f"Sites:   {report.connected_site_count}{total} connected; "
            f"sample_size={report.settings['sample_size']}, "
            f"min_survivors={report.settings['min_survivors']}"
        )
    if report.closed_site_count:
        names = _format_sites(report.closed_site_ids, report.closed_site_count)
        print_line(f"Closed:  {report.closed_site_count} of them, by their own windows: {names}")
    if shares := report.reduced_shares:
        print_line(
            f"Shares:  {shares.site_count} site(s) are sampled at {shares.mean_share:.0%} of the "
            f"uniform rate (lowest {shares.min_share:.0%}), because their links cannot carry all "
            f"their jobs: {_format_sites(shares.site_ids, shares.site_count)}"
        )
    if attempt := report.attempt:
        counts = ", ".join(
            f"{count} {state}" for state, count in attempt.site_counts.items() if count
        )
        print_line(
            f"Attempt: {attempt.attempt}, phase {attempt.phase}, "
            f"{max(attempt.deadline - report.time, 0):.0f} s to the deadline; sites: {counts}"
        )
    elif report.waiting_reason:
        print_line(f"Waiting: {report.waiting_reason}")
    for task in report.open_tasks:
        print_line(task.describe_wait())
    if abort := report.last_abort:
        print_line(
            f"Last abort: attempt {abort.attempt}, "
            f"{max(report.time - abort.ended_at, 0):.0f} s ago "
            f"({abort.reason}): "
            f"{'a version was published since' if abort.is_resolved else abort.message}"
        )
    print_line(f"This directory's certificate expires on {report.certificate_expiry:%Y-%m-%d}.")
    print_line(f"This command is secagg {report.software_version}.")


def _print_awaited_sites(report: "StatusReport") -> None:
    if not (attempt := report.attempt) or not attempt.awaited:
        return
    print_line()
    print_line(
        f"Phase {attempt.phase}, open for {max(report.time - attempt.phase_started_at, 0):.0f} s, "
        f"waits for {', '.join(f'{group.site_count} {group.state}' for group in attempt.awaited)}:"
    )
    print_table(
        ("SITE", "ORGANIZATION", "STATE", "MB LEFT", "SECONDS LEFT"),
        (
            (
                site.site_id,
                site.organization,
                group.state,
                "-" if site.bytes_left is None else f"{site.bytes_left / 1e6:.1f}",
                "-" if site.seconds_left is None else f"{site.seconds_left:.0f}",
            )
            for group in attempt.awaited
            for site in group.sites[:MAX_LISTED_ROW_COUNT]
        ),
    )


def _print_durations(report: "StatusReport") -> None:
    from secagg.administration.monitoring.durations import PHASE_LABELS

    if not report.durations:
        return
    print_line()
    print_line("Seconds by phase:")
    print_table(
        ("ATTEMPT", "VERSION", "TOTAL", *map(str.upper, PHASE_LABELS)),
        (
            (
                item.attempt,
                "aborted" if item.abort_reason else item.version,
                f"{item.seconds:.1f}",
                *(
                    f"{item.phase_seconds[label]:.1f}" if label in item.phase_seconds else "-"
                    for label in PHASE_LABELS
                ),
            )
            for item in report.durations[:MAX_LISTED_ROW_COUNT]
        ),
    )


def _format_days(seconds: float | None) -> str | None:
    if seconds is None:
        return None
    days = seconds / 86_400
    return f"{days:,.0f} days" if days < 3650 else "over 10 years"


def _print_nodes(report: "StatusReport") -> None:
    print_line()
    print_table(
        (
            "NODE",
            "ROLE",
            "STATE",
            "VERSION",
            "SITES",
            "SOFTWARE",
            "DISK FULL IN",
            "CERTIFICATE EXPIRY",
            "LOCAL SUPERVISOR",
        ),
        (
            [
                "-" if cell is None else cell
                for cell in (
                    node.name,
                    node.role,
                    node.state,
                    node.head_version,
                    node.site_count,
                    node.software_version,
                    node.storage and _format_days(node.storage.seconds_until_full),
                    node.certificate_expiry and f"{node.certificate_expiry:%Y-%m-%d}",
                    node.supervisor,
                )
            ]
            for node in report.nodes
        ),
    )


def _print_site_software(report: "StatusReport") -> None:
    if not report.site_software:
        return
    print_line()
    print_table(
        ("SITE SOFTWARE", "SITES", "BEHIND THE LEADER"),
        (
            (
                group.software_version or "unknown",
                group.site_count,
                _format_sites(group.site_ids[:MAX_LISTED_SITE_COUNT], group.site_count)
                if group.is_behind
                else "-",
            )
            for group in report.site_software
        ),
    )


def _print_participation(sites: "list[SiteParticipation]") -> None:
    columns = {"SITE": [site.site_id for site in sites]}
    if any(site.current_exclusion for site in sites):
        columns["LAST ATTEMPT"] = [site.current_exclusion or "-" for site in sites]
    for version in sorted(sites[0].outcomes if sites else (), reverse=True):
        columns[f"VERSION {version}"] = [site.outcomes[version] for site in sites]
    if len(columns) > 1:
        print_line()
        print_table(list(columns), zip(*columns.values(), strict=True))


def _print_current_exclusions(report: "StatusReport") -> None:
    if report.last_attempt is None:
        return
    groups = report.excluded_now
    print_line()
    print_line(f"Left out now, in attempt {report.last_attempt}:{'' if groups else ' no site'}")
    if groups:
        print_table(
            ("ORGANIZATION", "REASON", "SITES"),
            (
                (
                    group.organization,
                    group.reason,
                    _format_sites(group.site_ids[:MAX_LISTED_SITE_COUNT], len(group.site_ids)),
                )
                for group in groups
            ),
        )


def _print_exclusions(report: "StatusReport") -> None:
    if not report.excluded_sites:
        return
    print_line()
    print_line(f"Sampled sites left out in the last {report.recorded_attempt_count} attempt(s):")
    print_table(
        ("SITE", "ORGANIZATION", "TIMES", "LAST ATTEMPT", "REASONS"),
        (
            (
                site.site_id,
                site.organization,
                site.count,
                site.last_attempt,
                ", ".join(f"{reason} ({count})" for reason, count in site.reasons.items()),
            )
            for site in report.excluded_sites[:MAX_LISTED_SITE_COUNT]
        ),
    )
    if (hidden_count := len(report.excluded_sites) - MAX_LISTED_SITE_COUNT) > 0:
        print_line(f"--json lists {hidden_count} more.")
