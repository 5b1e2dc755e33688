"""The names of jobs, and the URL paths and ledger keys that contain them.

A *job* is one model with its own versions, policy and rounds. All jobs of a federation share its
nodes, its roster and its credentials. The job `default` exists from `secagg init` on, and its paths
and keys contain no name, because releases without jobs stored and requested them that way.
"""

import re
from collections.abc import Iterable
from typing import Annotated

import msgspec

from secagg.errors import ConfigurationError

DEFAULT_JOB = "default"
MAX_JOB_COUNT = 16
"""Of those that are not archived. Each core holds their models."""
MAX_TOTAL_JOB_COUNT = 64
"""With the archived ones. Every process holds a view of each, and every ledger entry names it."""
_JOB_NAME_PATTERN = "[a-z][a-z0-9_-]{0,31}"
"""Safe as a file name on a case-insensitive disk, as a URL segment and as a metric label."""

JobName = Annotated[str, msgspec.Meta(pattern=rf"\A{_JOB_NAME_PATTERN}\Z")]


def validate_job_name(name: str) -> str:
    if not re.fullmatch(_JOB_NAME_PATTERN, name):
        raise ConfigurationError(
            f"job={name!r} is invalid: expected a lowercase letter, and then at most 31 lowercase "
            "letters, digits, hyphens or underscores"
        )
    return name


def format_job_option(job: str) -> str:
    """Return what a command in a message needs after its name to select `job`."""
    return "" if job == DEFAULT_JOB else f" --job {job}"


def format_job_suffix(job: str) -> str:
    """Return what follows a version or a file in a message, to say that it belongs to `job`."""
    return "" if job == DEFAULT_JOB else f" of job {job}"


def describe_unknown_job(job: str, job_names: Iterable[str]) -> str:
    return f"the federation has no job={job!r}: expected one of {', '.join(job_names)}"


def get_job_path(job: str, path: str) -> str:
    """Return the URL path under which `job` has what `path` names for the default job."""
    return path if job == DEFAULT_JOB else f"/v1/jobs/{job}{path.removeprefix('/v1')}"


def get_job_key(job: str, key: str) -> str:
    """Return the ledger key under which `job` has what `key` names for the default job."""
    return key if job == DEFAULT_JOB else f"secagg/jobs/{job}{key.removeprefix('secagg')}"
