"""`secagg site check`."""

import contextlib
from typing import Annotated

import typer

from secagg.administration.progress import ProgressCallback
from secagg.cli.options import DEFAULT_TIMEOUT_SECONDS, AsJson, SitePath, Timeout
from secagg.cli.output import print_json, print_line, show_progress
from secagg.cli.sites import (
    Available,
    Evaluators,
    MaxMbps,
    Proxy,
    Tasks,
    TrainerArguments,
    TrainerReference,
    TrainerVersions,
    import_numpy_without_threads,
)
from secagg.errors import ConfigurationError, SecaggError
from secagg.protocol.jobs import DEFAULT_JOB, validate_job_name

_STDERR_DESCRIPTOR = 2


def check_site(
    directory: SitePath,
    trainer: TrainerReference = None,
    trainer_arguments: TrainerArguments = None,
    tasks: Tasks = None,
    evaluators: Evaluators = None,
    proxy: Proxy = None,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    as_json: AsJson = False,
    job_option: Annotated[
        str,
        typer.Option(
            "--job", metavar="NAME[=MODULE:FUNCTION]", help="The job, optionally with its trainer."
        ),
    ] = DEFAULT_JOB,
    other_jobs: Annotated[
        list[str] | None,
        typer.Option(
            "--with-job",
            metavar="NAME",
            help="A further job on this link. Repeatable. Default: those that the site has run.",
        ),
    ] = None,
    trainer_versions: TrainerVersions = None,
    available: Available = None,
    max_mbps: MaxMbps = None,
) -> None:
    """Test credentials, nodes, link and functions, and estimate whether the deadline is met."""
    job, _, job_trainer = job_option.partition("=")
    validate_job_name(job)
    if trainer and job_trainer:
        raise ConfigurationError(
            f"--trainer {trainer} and --job {job_option} name two trainers, expected one; check "
            "one job at a time"
        )
    trainer = trainer or job_trainer or None
    if not (trainer or tasks or evaluators):
        raise ConfigurationError("pass --trainer MODULE:FUNCTION, --task or --evaluator")
    import_numpy_without_threads()
    from secagg.administration.directories import require_site_directory
    from secagg.site.checks.check import Finding, Outcome, SiteCheck
    from secagg.site.options import SiteOptions
    from secagg.site.processes.agent_loop import run_until_sigterm
    from secagg.site.processes.function_commands import parse_function_options
    from secagg.site.processes.trainer_options import TrainerCommand

    options = SiteOptions.parse(max_mbps, available)
    options = options.parse_trainer_versions(trainer_versions or (), [job])
    findings: list[Finding] = []
    progress_stack = contextlib.ExitStack()
    progress_callbacks: list[ProgressCallback] = []

    def report_progress(received_size: int, size: int) -> None:
        if not progress_callbacks:
            progress_callbacks.append(progress_stack.enter_context(show_progress("Downloading")))
        progress_callbacks[0](received_size, size)

    def report_finding(finding: Finding) -> None:
        progress_stack.close()
        findings.append(finding)
        if not as_json:
            print_line(f"{finding.outcome:<8} {finding.check:<12} {finding.detail}")
            if finding.remedy:
                print_line(f"{'':<21} Remedy: {finding.remedy}")

    # What the trainer prints must not corrupt the JSON.
    stdout = _STDERR_DESCRIPTOR if as_json else None
    arguments = trainer_arguments or ()
    functions = parse_function_options(tasks or (), evaluators or (), [job], arguments, stdout)
    for item in functions:
        if item.job != job:
            raise ConfigurationError(
                f"check the evaluator of job={item.job!r} with --job {item.job}"
            )
    with progress_stack:
        check = SiteCheck(
            require_site_directory(directory),
            TrainerCommand(trainer, arguments, stdout, job) if trainer else None,
            report_finding,
            report_progress,
            proxy,
            timeout,
            functions,
            options,
            list(map(validate_job_name, other_jobs or ())),
        )
        run_until_sigterm(check.run)
    if as_json:
        print_json(findings)
    if findings[-1].outcome is Outcome.FAILED:
        raise SecaggError(f"this site is not ready: the {findings[-1].check} check failed")
    if not as_json and trainer is None:
        print_line("This site is ready.")
    elif not as_json:
        is_safe = findings[-1].outcome is Outcome.OK
        print_line(f"This site {'will make' if is_safe else 'may miss'} the deadline.")
