"""The version from which `recover` or `restore` continues each job."""

from collections.abc import Mapping
from pathlib import Path

from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix

NO_VERSION = -1
"""The head of a job that does not exist. To select it is to discard the job."""

RequestedVersions = Mapping[str, int] | int | None
"""By job, or only that of the default job. Every job that is not named keeps its newest version."""


def parse_version_options(options: list[str]) -> dict[str, int]:
    """Parse the values of `--version`, each of which is `N`, `JOB=N` or `JOB=none`."""
    versions: dict[str, int] = {}
    for option in options:
        job, _, value = option.rpartition("=")
        job = job or DEFAULT_JOB
        if not value.isdecimal() and (value != "none" or job == DEFAULT_JOB):
            raise ConfigurationError(
                f"version={option!r} is invalid: expected N or JOB=N with N at least 0, or "
                f"JOB=none for a job other than {DEFAULT_JOB}"
            )
        if job in versions:
            raise ConfigurationError(f"--version names job={job!r} twice, expected once")
        versions[job] = NO_VERSION if value == "none" else int(value)
    return versions


def format_version_option(job: str, version: int) -> str:
    value = "none" if version == NO_VERSION else version
    return f"--version {value}" if job == DEFAULT_JOB else f"--version {job}={value}"


def describe_versions(versions: Mapping[str, int], prefix: str = "version ") -> str:
    return ", ".join(
        f"{prefix}{version}{format_job_suffix(job)}"
        for job, version in versions.items()
        if version != NO_VERSION
    )


def map_requested_versions(requested: RequestedVersions) -> dict[str, int]:
    return {DEFAULT_JOB: requested} if isinstance(requested, int) else dict(requested or {})


def select_versions(
    requested: RequestedVersions, head_versions: Mapping[str, int], source: Path
) -> dict[str, int]:
    """Return a version for each job of `head_versions`."""
    versions = map_requested_versions(requested)
    for job, version in versions.items():
        if job not in head_versions:
            raise ConfigurationError(
                f"{source} has no job={job!r}: expected one of {', '.join(head_versions)}"
            )
        if not (0 if job == DEFAULT_JOB else NO_VERSION) <= version <= head_versions[job]:
            raise ConfigurationError(
                f"{source} has no version={version}{format_job_suffix(job)}: "
                f"expected 0 to {head_versions[job]}"
            )
    return {**head_versions, **versions}
