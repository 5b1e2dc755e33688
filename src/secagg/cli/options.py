"""Arguments and options that several commands share."""

import math
from pathlib import Path
from typing import Annotated

import typer

from secagg.errors import ConfigurationError
from secagg.protocol.jobs import validate_job_name

DEFAULT_TIMEOUT_SECONDS = 15.0


def create_group(description: str) -> typer.Typer:
    # Typer's tracebacks can print local variables, which include keys.
    return typer.Typer(
        help=description,
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
    )


def _validate_timeout(seconds: float) -> float:
    if not 0 < seconds < math.inf:
        raise typer.BadParameter(f"timeout={seconds}, expected a positive number of seconds")
    return seconds


Job = Annotated[
    str,
    typer.Option(
        "--job", metavar="NAME", callback=validate_job_name, help="The job; see `secagg job list`."
    ),
]
ClientPath = Annotated[
    Path, typer.Argument(metavar="DIRECTORY", help="A federation, operator or site directory.")
]
OperatorPath = Annotated[
    Path, typer.Argument(metavar="DIRECTORY", help="A federation or operator directory.")
]
FederationPath = Annotated[
    Path, typer.Argument(metavar="DIRECTORY", help="The directory that `secagg init` created.")
]
NodePath = Annotated[Path, typer.Argument(metavar="NODE_DIRECTORY")]
SitePath = Annotated[Path, typer.Argument(metavar="SITE_DIRECTORY")]
CertificatePath = Annotated[
    Path, typer.Argument(metavar="CERTIFICATE", help="The file that the authority sent.")
]
RequestOutput = Annotated[
    Path | None,
    typer.Option("--output", help="The request file. Default: NAME.csr in the directory."),
]
Confirmed = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]
Assignments = Annotated[
    list[str] | None, typer.Option("--set", metavar="KEY=VALUE", help="A setting. Repeatable.")
]
Enroll = Annotated[
    bool,
    typer.Option("--enroll", help="Generate no site or node key here; each enrolls by request."),
]
Offline = Annotated[
    bool,
    typer.Option("--offline", help="Only sign and record; `secagg authority sync` sends it later."),
]
AllowStall = Annotated[
    bool,
    typer.Option("--allow-stall", help="Apply it even if the roster can no longer fill a sample."),
]
AcceptDisclosure = Annotated[
    bool,
    typer.Option(
        "--accept-disclosure",
        help="Sign that sums on a repeated model may disclose the update of a site that drops out.",
    ),
]
Timeout = Annotated[
    float,
    typer.Option(
        "--timeout",
        metavar="SECONDS",
        envvar="SECAGG_TIMEOUT",
        callback=_validate_timeout,
        help="How long to retry while no replica can answer.",
    ),
]
LogFormat = Annotated[str | None, typer.Option(metavar="text|json", help="Default: text.")]
LogLevel = Annotated[
    str | None, typer.Option(metavar="debug|info|warning|error", help="Default: info.")
]


FrozenPatterns = Annotated[
    list[str] | None,
    typer.Option(
        "--frozen",
        metavar="PATTERN",
        help="Freeze the tensors whose names match, such as 'encoder.*'. Repeatable. "
        "Default: those that the file marks as frozen; without marks, `model replace` keeps the "
        "current ones.",
    ),
]
NoFrozen = Annotated[bool, typer.Option("--no-frozen", help="Train every tensor.")]


def select_frozen_patterns(patterns: list[str] | None, no_frozen: bool) -> list[str] | None:
    """Return None if neither option is given."""
    if patterns and no_frozen:
        raise ConfigurationError("pass at most one of --frozen PATTERN and --no-frozen")
    return [] if no_frozen else patterns or None
