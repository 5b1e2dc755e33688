"""`secagg privacy`."""

from typing import Annotated

import typer

from secagg.cli.options import DEFAULT_TIMEOUT_SECONDS, AsJson, ClientPath, Timeout, create_group
from secagg.cli.output import print_json, print_line, print_table
from secagg.cli.session import run_with_client

app = create_group("Plan differential privacy, and report the budget that sites have spent.")


@app.command("report")
def show_report(
    directory: ClientPath, as_json: AsJson = False, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Print the largest epsilon of a site and of an organization, and each job's rounds left."""
    from secagg.administration.privacy.report import build_privacy_report

    report = run_with_client(directory, timeout, build_privacy_report)
    if as_json:
        print_json(report)
        return
    print_line(f"{report.attempt_count} private attempt(s) so far, with delta={report.delta:g}:")
    for kind, epsilons in (
        ("site", report.site_epsilons),
        ("organization", report.organization_epsilons),
    ):
        name = max(epsilons, key=epsilons.__getitem__)
        print_line(f"  The largest epsilon of one {kind} is {epsilons[name]:.3g} ({name}).")
    if report.own_epsilon is not None:
        print_line(f"  By its own count, this site has epsilon {report.own_epsilon:.3g}.")
    if report.private_jobs:
        print_table(
            ("JOB", "MAX EPSILON", "ROUNDS LEFT", "SITES WITHOUT BUDGET"),
            (
                (job, f"{item.max_epsilon:g}", item.rounds_left, item.spent_site_count)
                for job, item in report.private_jobs.items()
            ),
        )
    if report.has_recovery:
        print_line(
            "The cluster was restored or recovered. Attempts whose records this lost count only "
            "for the sites that have connected since."
        )
    if report.other_jobs:
        print_line(f"Jobs without differential privacy: {', '.join(report.other_jobs)}.")
    if report.exact_task_count:
        print_line(f"{report.exact_task_count} sum(s) or evaluation(s) had no noise.")
    print_line("No epsilon covers rounds, sums or evaluations without differential privacy.")


@app.command("plan")
def show_plan(
    assignments: Annotated[list[str], typer.Argument(metavar="KEY=VALUE...")],
    site_count: Annotated[
        int, typer.Option("--sites", min=3, max=10**6, help="The sites that run the job.")
    ],
    as_json: AsJson = False,
) -> None:
    """Print how many rounds a policy allows, and the noise in each. It needs no federation."""
    from secagg.administration.privacy.report import plan_privacy
    from secagg.administration.settings import parse_settings, split_assignments

    plan = plan_privacy(site_count, parse_settings(split_assignments(assignments)))
    if as_json:
        print_json(plan)
        return
    print_line(
        f"Each site can upload {plan.uploads_per_site} time(s), which fills about {plan.rounds} "
        f"round(s) of {plan.sample_size} sites."
    )
    print_line(
        f"With delta={plan.delta:g}, a site's epsilon is {plan.epsilon_per_upload:.3g} after one "
        f"upload, and {plan.max_epsilon:.3g} after its last."
    )
    print_line(
        f"Each version adds noise of standard deviation {plan.noise_deviation:.3g} to every value. "
        f"An upload takes {plan.upload_bits} bits a value."
    )
