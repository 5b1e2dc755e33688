"""`secagg site`."""

import importlib
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from secagg.cli.enrollment import install_and_report, write_request
from secagg.cli.options import (
    CertificatePath,
    LogFormat,
    LogLevel,
    RequestOutput,
    SitePath,
    create_group,
)
from secagg.cli.output import print_line
from secagg.errors import ConfigurationError
from secagg.logs import configure_logging
from secagg.protocol.jobs import DEFAULT_JOB, validate_job_name

app = create_group("Enroll and run one site.")

Tasks = Annotated[
    list[str] | None,
    typer.Option(
        "--task", metavar="NAME=MODULE:FUNCTION", help="A task for `secagg sum`. Repeatable."
    ),
]
Evaluators = Annotated[
    list[str] | None,
    typer.Option(
        "--evaluator",
        metavar="[JOB=]MODULE:FUNCTION",
        help="For `secagg evaluate`. Without JOB, it serves each job that this site trains.",
    ),
]
TrainerReference = Annotated[
    str | None,
    typer.Option(
        "--trainer", metavar="MODULE:FUNCTION", help="Imported from the working directory."
    ),
]
Proxy = Annotated[str | None, typer.Option(metavar="URL", help="Default: HTTPS_PROXY.")]
MaxMbps = Annotated[
    float | None, typer.Option(metavar="N", help="Limit all traffic, in Mbit/s in each direction.")
]
Available = Annotated[
    list[str] | None,
    typer.Option(metavar="HH:MM-HH:MM", help="Take part only in this local time. Repeatable."),
]
TrainerVersions = Annotated[
    list[str] | None,
    typer.Option(
        "--trainer-version",
        metavar="[JOB=]VERSION",
        help="If a job requires one. Repeatable.",
    ),
]
TrainerArguments = Annotated[
    list[str] | None,
    typer.Argument(metavar="[-- ARGUMENT...]", help="The trainer's own command-line arguments."),
]


def import_numpy_without_threads() -> None:
    """The agent needs no BLAS, whose idle threads spin. The trainer inherits no limit."""
    if "OPENBLAS_NUM_THREADS" not in os.environ:
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        importlib.import_module("numpy")
        del os.environ["OPENBLAS_NUM_THREADS"]


def _parse_trainers(default_reference: str | None, assignments: Sequence[str]) -> dict[str, str]:
    """Return MODULE:FUNCTION by job."""
    references = {} if default_reference is None else {DEFAULT_JOB: default_reference}
    for assignment in assignments:
        job, separator, reference = assignment.partition("=")
        if not separator:
            raise ConfigurationError(
                f"--job {assignment!r} is invalid: expected NAME=MODULE:FUNCTION"
            )
        if validate_job_name(job) in references:
            raise ConfigurationError(f"job={job!r} has two trainers, expected one")
        references[job] = reference
    return references


@app.command("run")
def run_site(
    directory: SitePath,
    trainer: Annotated[
        str | None, typer.Option(metavar="MODULE:FUNCTION", help="The default job's trainer.")
    ] = None,
    trainer_arguments: TrainerArguments = None,
    jobs: Annotated[
        list[str] | None,
        typer.Option("--job", metavar="NAME=MODULE:FUNCTION", help="A job's trainer. Repeatable."),
    ] = None,
    tasks: Tasks = None,
    evaluators: Evaluators = None,
    until_version: Annotated[
        int | None, typer.Option(min=0, help="Exit once every job has this version.")
    ] = None,
    trainer_versions: TrainerVersions = None,
    available: Available = None,
    max_mbps: MaxMbps = None,
    proxy: Proxy = None,
    log_format: LogFormat = None,
    log_level: LogLevel = None,
) -> None:
    """Train in every attempt that samples this site, and answer the tasks that it offers.

    The functions are imported from the working directory.
    """
    references = _parse_trainers(trainer, jobs or ())
    if not (references or tasks or evaluators):
        raise ConfigurationError(
            "pass --trainer MODULE:FUNCTION, or --job NAME=MODULE:FUNCTION, --task or --evaluator"
        )
    import_numpy_without_threads()
    from secagg.administration.directories import require_site_directory
    from secagg.identity.certificates import create_subject, load_certificate
    from secagg.site.options import SiteOptions
    from secagg.site.processes.agent_loop import run_with_trainer_children
    from secagg.site.processes.function_commands import parse_function_options
    from secagg.site.processes.trainer_options import TrainerCommand

    options = SiteOptions.parse(max_mbps, available)
    options = options.parse_trainer_versions(trainer_versions or (), list(references))
    site = require_site_directory(directory)
    configure_logging(site.config.name, log_format=log_format, log_level=log_level)
    if site.certificate_path.exists():
        subject = load_certificate(site.certificate_path).subject
        if subject != create_subject("site", site.config.name):
            raise ConfigurationError(
                f"the certificate in {directory} is for {subject.rfc4514_string()}, expected "
                f"site {site.config.name}; pass a site directory"
            )
    commands = [
        TrainerCommand(item, trainer_arguments or (), job=job) for job, item in references.items()
    ]
    commands += parse_function_options(
        tasks or (), evaluators or (), list(references), trainer_arguments or ()
    )
    run_with_trainer_children(site, commands, proxy, until_version, options)


@app.command("request")
def request_certificate(
    directory: SitePath,
    invitation: Annotated[Path, typer.Option(help="The federation's invitation.json.")],
    site_id: Annotated[str | None, typer.Option(help="Default: the directory's name.")] = None,
    output: RequestOutput = None,
) -> None:
    """Create a site directory with a new key, and a certificate request for the authority."""
    from secagg.administration.provisioning.enrollment import Invitation, create_site_request
    from secagg.configuration import ClientDirectory, read_config

    site_id = site_id or directory.resolve().name
    request = create_site_request(directory, invitation, site_id)
    print_line(f"Site ID: {site_id}")
    print_line(f"Invitation fingerprint: {read_config(invitation, Invitation).fingerprint}")
    write_request(ClientDirectory(directory), request, output)


@app.command("install")
def install_certificate(directory: SitePath, certificate: CertificatePath) -> None:
    """Install a first or a renewed certificate. A running site needs no restart."""
    from secagg.administration.directories import require_site_directory

    install_and_report(require_site_directory(directory), certificate)
