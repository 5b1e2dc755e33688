"""`secagg model`."""

import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AcceptDisclosure,
    AsJson,
    ClientPath,
    FederationPath,
    FrozenPatterns,
    Job,
    NoFrozen,
    OperatorPath,
    Timeout,
    create_group,
    select_frozen_patterns,
)
from secagg.cli.output import (
    format_time,
    print_error,
    print_json,
    print_json_array,
    print_line,
    print_table,
    show_progress,
)
from secagg.cli.session import run_with_client
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.queries.client import ClusterClient
    from secagg.protocol.manifest import Manifest
    from secagg.protocol.tags import Tag

app = create_group("List, download, tag and verify versions, and set the base of the next round.")


def _get_base_version(manifest: "Manifest") -> int | None:
    """Return the version that was trained from; None for version 0 and after a replacement."""
    if manifest.signed_base:
        return manifest.signed_base.source_version
    return manifest.version - 1 if manifest.version else None


def _parse_version(text: str) -> int | str:
    """Return a version number, or else the name of a tag, which starts with a letter."""
    if text[:1].isalpha():
        return text
    if not text.isdecimal():
        raise typer.BadParameter(f"version={text!r}, expected a number from 0 or a tag")
    return int(text)


@app.command("list")
def list_versions(
    directory: ClientPath,
    as_json: AsJson = False,
    start: Annotated[int, typer.Option(min=0, help="The first version to list.")] = 0,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """List the published versions in order."""
    if as_json:
        _print_versions_as_json(directory, start, timeout, job=job)
        return
    from secagg.administration.authority.trainer_config import format_config

    # The table names no survivor, so it needs no evidence, which is most of the bytes.
    items = run_with_client(
        directory, timeout, lambda client: client.list_manifests(start), job=job
    )
    print_table(
        ("VERSION", "PUBLISHED", "SURVIVORS", "ERROR BOUND", "DIGEST", "METRICS", "CONFIG", "BASE"),
        (
            (
                manifest.version,
                format_time(manifest.published_at),
                manifest.survivor_count,
                f"{manifest.error_bound:.2g}",
                manifest.model.digest.hex()[:16],
                " ".join(f"{name}={value:.5g}" for name, value in manifest.metrics.items()),
                format_config(manifest.trainer_config),
                manifest.signed_base.description if manifest.signed_base else "",
            )
            for manifest in (item.manifest for item in items)
        ),
    )


def _print_versions_as_json(
    directory: Path, start: int, timeout_seconds: float, job: str = DEFAULT_JOB
) -> None:
    from secagg.storage.history import format_versions

    with show_progress("Reading versions") as report_progress:
        versions = run_with_client(
            directory,
            timeout_seconds,
            lambda client: client.list_versions(start, report_progress),
            job=job,
        )
    print_json_array(
        {
            "version": version.manifest.version,
            "digest": version.manifest.model.digest.hex(),
            "manifest_digest": version.manifest_digest.hex(),
            "size_bytes": version.manifest.model.size,
            "frozen_digest": (frozen := version.manifest.frozen) and frozen.digest.hex(),
            "frozen_size_bytes": frozen.size if frozen else 0,
            "survivors": None if version.has_unknown_survivors else version.survivor_ids,
            "error_bound": version.manifest.error_bound,
            "tensor_error_bounds": version.manifest.list_tensor_error_bounds(),
            "metrics": version.manifest.metrics,
            "base_version": _get_base_version(version.manifest),
            "signed_base_digest": (base := version.manifest.signed_base)
            and base.model_digest.hex(),
            "config": version.manifest.trainer_config,
            "server_learning_rate": step.learning_rate
            if (step := version.manifest.server_step)
            else 1.0,
            "server_momentum": step.momentum if step else 0.0,
            "published_at": version.manifest.published_at,
        }
        for version in versions
    )
    if numbers := [item.manifest.version for item in versions if item.has_unknown_survivors]:
        raise UnavailableError(
            f"survivors=null for version(s) {format_versions(numbers)}, because no reachable "
            "replica has their certificates or rosters. Start the other replicas, or see the "
            "warnings of `secagg status`"
        )


@app.command("get")
def download_model(
    directory: ClientPath,
    output: Annotated[Path, typer.Option(help="The safetensors file to write.")],
    version_text: Annotated[
        str | None,
        typer.Option("--version", metavar="N|TAG", help="A number or a tag. Default: the newest."),
    ] = None,
    tag: Annotated[
        str | None, typer.Option(metavar="NAME", help="The version that this tag names.")
    ] = None,
    follow: Annotated[
        bool,
        typer.Option(
            "--follow", help="Keep running, and replace the file when the tag or the head moves."
        ),
    ] = False,
    interval: Annotated[
        float, typer.Option(min=0.1, max=86_400, metavar="SECONDS", help="Of --follow's checks.")
    ] = 60.0,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Download a version and verify its digest."""
    import asyncio

    from secagg.administration.queries.client import ClusterClient
    from secagg.administration.queries.following import follow_model

    version = None if version_text is None else _parse_version(version_text)
    if isinstance(version, str) and tag is None:
        version, tag = None, version
    if version is not None and (tag is not None or follow):
        raise ConfigurationError(f"--version {version} excludes --tag and --follow")

    def print_download(manifest: "Manifest") -> None:
        digests = manifest.model.digest.hex()
        if manifest.frozen:
            digests += f" of the trained part, {manifest.frozen.digest.hex()} of the frozen part"
        print_line(f"Wrote version {manifest.version} to {output} (BLAKE3 {digests}).")

    def print_failure(cause: str) -> None:
        state = "is unchanged" if os.path.exists(output) else "does not exist"
        print_error(f"{cause}\n{output} {state}; retrying every {interval:g} s")

    def create_client() -> ClusterClient:
        return ClusterClient(directory, timeout_seconds=timeout, job=job)

    def print_warning(message: str) -> None:
        typer.echo(f"warning: {message}", err=True)

    if follow:
        reporters = print_download, print_failure, print_warning
        asyncio.run(follow_model(create_client, output, tag, interval, *reporters))
    selection = version if tag is None else tag
    with show_progress("Downloading") as report_progress:
        manifest = run_with_client(
            directory,
            timeout,
            lambda client: client.download_model(output, selection, report_progress),
            job=job,
        )
    print_download(manifest)


TagArgument = Annotated[str, typer.Argument(metavar="NAME")]


@app.command("tag")
def set_tag(
    directory: OperatorPath,
    name: TagArgument,
    version_text: Annotated[str, typer.Argument(metavar="VERSION", help="A number or a tag.")],
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Give a published version a name such as `production`, or move that name to it."""
    selection = _parse_version(version_text)

    async def change_tag(client: "ClusterClient") -> "tuple[int, Tag | None]":
        version = selection
        if isinstance(version, str):
            version = (await client.require_quorum().get_manifest(version)).version
        return version, await client.change_tag(name, version)

    version, previous = run_with_client(directory, timeout, change_tag, job=job)
    suffix = f", and named version {previous.version} before" if previous else ""
    print_line(f"The tag {name.lower()} names version {version}{suffix}.")


@app.command("untag")
def delete_tag(
    directory: OperatorPath,
    name: TagArgument,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Delete a tag. Its version remains."""
    run_with_client(directory, timeout, lambda client: client.change_tag(name, None), job=job)
    print_line(f"Deleted the tag {name.lower()}.")


@app.command("tags")
def list_tags(
    directory: ClientPath,
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """List the tags and their versions."""

    async def read_versions(client: "ClusterClient") -> dict[str, int]:
        return {name: tag.version for name, tag in sorted((await client.list_tags()).items())}

    versions = run_with_client(directory, timeout, read_versions, job=job)
    if as_json:
        print_json(versions)
    else:
        print_table(("TAG", "VERSION"), versions.items())


def _change_base(
    directory: Path,
    source: int | Path,
    accepts_disclosure: bool,
    timeout_seconds: float,
    frozen_patterns: list[str] | None = None,
    job: str = DEFAULT_JOB,
) -> None:
    from secagg.administration.control.base_change import change_base
    from secagg.administration.directories import FederationDirectory

    next_version = run_with_client(
        directory,
        timeout_seconds,
        lambda client: change_base(
            client,
            FederationDirectory(directory),
            source,
            accepts_disclosure=accepts_disclosure,
            frozen_patterns=frozen_patterns,
        ),
        job=job,
    )
    description = source if isinstance(source, Path) else f"version {source}"
    print_line(
        f"Version {next_version} will be trained from {description}. "
        f"Until it is published, version {next_version - 1} stays the newest."
    )


@app.command("revert")
def revert_model(
    directory: FederationPath,
    version: Annotated[int, typer.Option("--to", min=0, metavar="N", help="A published version.")],
    accepts_disclosure: AcceptDisclosure = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Train the next version from an earlier one. An open attempt is aborted."""
    _change_base(directory, version, accepts_disclosure, timeout, job=job)


@app.command("replace")
def replace_model(
    directory: FederationPath,
    file: Annotated[
        Path,
        typer.Argument(
            metavar="FILE", help="A safetensors file, or a checkpoint's directory or index."
        ),
    ],
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only compare FILE with the newest version.")
    ] = False,
    frozen: FrozenPatterns = None,
    no_frozen: NoFrozen = False,
    accepts_disclosure: AcceptDisclosure = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Train the next version from a file, which may have other tensors and shapes."""
    from secagg.administration.control.model_comparison import describe_replacement

    patterns = select_frozen_patterns(frozen, no_frozen)
    for line in run_with_client(
        directory, timeout, lambda client: describe_replacement(client, file, patterns), job=job
    ):
        print_line(line)
    if not dry_run:
        _change_base(directory, file, accepts_disclosure, timeout, patterns, job=job)


@app.command("verify")
def verify_versions(
    directory: ClientPath,
    model_count: Annotated[
        int | None,
        typer.Option(
            "--models", min=0, metavar="N", help="Download only the newest N models. Default: all."
        ),
    ] = None,
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
    job: Job = DEFAULT_JOB,
) -> None:
    """Verify the version chain, its survivor certificates and the digests of the models."""
    from secagg.administration.queries.verification import verify_chain

    with show_progress("Verifying") as report_progress:
        report = run_with_client(
            directory,
            timeout,
            lambda client: verify_chain(client, model_count, report_progress),
            job=job,
        )
    if as_json:
        print_json(report)
        return
    print_line(
        f"Verified versions 0 to {report.head_version}: every link, "
        f"{report.certificate_count} survivor certificate(s) and {report.model_count} model(s)."
    )
    if report.signed_base_count:
        print_line(
            f"The authority signed each of {report.signed_base_count} revert(s) and replacement(s)."
        )
    print_line(
        f"Head manifest digest, to compare with other members: {report.head_manifest_digest}"
    )
