"""`secagg site`."""

import importlib
import os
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

app = create_group("Enroll and run one site.")

TrainerReference = Annotated[
    str,
    typer.Option(
        "--trainer", metavar="MODULE:FUNCTION", help="Imported from the working directory."
    ),
]
Proxy = Annotated[str | None, typer.Option(metavar="URL", help="Default: HTTPS_PROXY.")]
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


@app.command("run")
def run_site(
    directory: SitePath,
    trainer: TrainerReference,
    trainer_arguments: TrainerArguments = None,
    until_version: Annotated[
        int | None, typer.Option(min=0, help="Exit once this version is published.")
    ] = None,
    proxy: Proxy = None,
    log_format: LogFormat = None,
    log_level: LogLevel = None,
) -> None:
    """Train in every attempt that samples this site."""
    import_numpy_without_threads()
    from secagg.administration.directories import require_site_directory
    from secagg.identity.certificates import create_subject, load_certificate
    from secagg.site.processes.agent_loop import run_with_trainer_child
    from secagg.site.processes.trainer_child import TrainerCommand

    site = require_site_directory(directory)
    configure_logging(site.config.name, log_format=log_format, log_level=log_level)
    if site.certificate_path.exists():
        subject = load_certificate(site.certificate_path).subject
        if subject != create_subject("site", site.config.name):
            raise ConfigurationError(
                f"the certificate in {directory} is for {subject.rfc4514_string()}, expected "
                f"site {site.config.name}; pass a site directory"
            )
    command = TrainerCommand(trainer, trainer_arguments or ())
    run_with_trainer_child(site, command, proxy, until_version)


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
