"""`secagg status`."""

from typing import TYPE_CHECKING

from secagg.cli.options import AsJson, ClientPath, Timeout
from secagg.cli.output import print_json, print_line, print_table
from secagg.cli.session import run_with_client
from secagg.errors import UnavailableError

if TYPE_CHECKING:
    from secagg.administration.report import StatusReport

STATUS_TIMEOUT_SECONDS = 5.0
MAX_LISTED_SITE_COUNT = 10


def show_status(
    directory: ClientPath, as_json: AsJson = False, timeout: Timeout = STATUS_TIMEOUT_SECONDS
) -> None:
    """Show the nodes, the open attempt and the sites left out. Exits with 1 without a leader."""
    from secagg.administration.report import collect_report

    report = run_with_client(directory, timeout, lambda client: collect_report(client, directory))
    if as_json:
        print_json(report)
    else:
        _print_summary(report)
        _print_nodes(report)
        _print_exclusions(report)
    if report.error:
        raise UnavailableError(report.error)


def _print_summary(report: "StatusReport") -> None:
    print_line(f"Version: {'unknown' if report.head_version is None else report.head_version}")
    if report.signed_base:
        print_line(f"Base:    {report.signed_base}")
    print_line(f"Leader:  {report.leader or 'none'}")
    if report.settings:
        print_line(
            f"Sites:   {report.connected_site_count} of {report.enrolled_site_count} connected; "
            f"sample_size={report.settings['sample_size']}, "
            f"min_survivors={report.settings['min_survivors']}"
        )
    if attempt := report.attempt:
        counts = ", ".join(
            f"{count} {state}" for state, count in attempt.site_counts.items() if count
        )
        print_line(
            f"Attempt: {attempt.attempt} ({attempt.run_kind}), phase {attempt.phase}, "
            f"{max(attempt.deadline - report.time, 0):.0f} s to the deadline; sites: {counts}"
        )
    elif report.waiting_reason:
        print_line(f"Waiting: {report.waiting_reason}")
    if abort := report.last_abort:
        print_line(
            f"Last abort: attempt {abort.attempt}, "
            f"{max(report.time - abort.ended_at, 0):.0f} s ago "
            f"({abort.reason}): {abort.message}"
        )
    print_line(f"This directory's certificate expires on {report.certificate_expiry:%Y-%m-%d}.")
    for warning in report.warnings:
        print_line(f"Warning: {warning}")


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
                    node.storage and _format_days(node.storage.seconds_until_full),
                    node.certificate_expiry and f"{node.certificate_expiry:%Y-%m-%d}",
                    node.supervisor,
                )
            ]
            for node in report.nodes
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
