"""`secagg site`."""

import importlib
import operator
import os
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, cast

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


def load_trainer(reference: str) -> Callable[..., Any]:
    module_name, _, function_name = reference.partition(":")
    if not module_name or not function_name or "/" in module_name or module_name.endswith(".py"):
        raise ConfigurationError(
            f"trainer={reference!r} is invalid: expected MODULE:FUNCTION, such as my_model:train "
            "for the function train in my_model.py of the working directory"
        )
    sys.path.insert(0, os.getcwd())
    try:
        module = importlib.import_module(module_name)
    except Exception as error:
        frames = traceback.extract_tb(error.__traceback__)[1:]
        frames = [frame for frame in frames if "importlib" not in frame.filename]
        location = (
            f"at {frames[-1].filename}:{frames[-1].lineno}" if frames else f"from {os.getcwd()}"
        )
        raise ConfigurationError(
            f"cannot import trainer module {module_name!r} {location}: "
            f"{type(error).__name__}: {error}"
        ) from None
    try:
        trainer = operator.attrgetter(function_name)(module)
    except AttributeError:
        trainer = None
    if not callable(trainer):
        raise ConfigurationError(
            f"trainer module {module_name!r} ({module.__file__}) has no function {function_name!r}"
        )
    return cast(Callable[..., Any], trainer)


@app.command("run")
def run_site(
    directory: SitePath,
    trainer: TrainerReference,
    until_version: Annotated[
        int | None, typer.Option(min=0, help="Exit once this version is published.")
    ] = None,
    proxy: Proxy = None,
    log_format: LogFormat = None,
    log_level: LogLevel = None,
) -> None:
    """Train in every attempt that samples this site."""
    from secagg import Site
    from secagg.administration.directories import require_site_directory
    from secagg.identity.certificates import create_subject, load_certificate

    site = require_site_directory(directory)
    configure_logging(site.config.name, log_format=log_format, log_level=log_level)
    if site.certificate_path.exists():
        subject = load_certificate(site.certificate_path).subject
        if subject != create_subject("site", site.config.name):
            raise ConfigurationError(
                f"the certificate in {directory} is for {subject.rfc4514_string()}, expected "
                f"site {site.config.name}; pass a site directory"
            )
    Site(site.path, proxy=proxy).run(load_trainer(trainer), until_version=until_version)


@app.command("request")
def request_certificate(
    directory: SitePath,
    invitation: Annotated[Path, typer.Option(help="The federation's invitation.json.")],
    site_id: Annotated[str | None, typer.Option(help="Default: the directory's name.")] = None,
    output: RequestOutput = None,
) -> None:
    """Create a site directory with a new key, and a certificate request for the authority."""
    from secagg.administration.enrollment import Invitation, create_site_request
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
