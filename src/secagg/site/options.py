"""What a site's owner states when starting it, from the command line or the Python API."""

import numbers
from collections.abc import Collection, Mapping, Sequence
from typing import Self

import msgspec

from secagg.errors import ConfigurationError
from secagg.protocol.trainer_version import TRAINER_VERSION_RULE, is_trainer_version
from secagg.site.availability import Availability

_MIN_MBPS = 0.1
_MAX_MBPS = 100_000
_PAYLOAD_FRACTION = 0.95
"""Of a link's rate. The rest is for the headers of TCP, IP and Ethernet."""


class SiteOptions(msgspec.Struct, frozen=True, kw_only=True):
    max_rate: int | None = None
    """In bytes a second of TCP payload, in each direction."""
    availability: Availability = Availability()
    trainer_versions: dict[str, str] = {}
    """By job."""

    @classmethod
    def parse(cls, max_mbps: float | None, available: str | Sequence[str] | None) -> Self:
        if max_mbps is not None and (
            isinstance(max_mbps, bool)
            or not isinstance(max_mbps, numbers.Real)
            or not _MIN_MBPS <= max_mbps <= _MAX_MBPS
        ):
            raise ConfigurationError(
                f"max_mbps={max_mbps!r} is invalid: expected a number of megabits a second from "
                f"{_MIN_MBPS} to {_MAX_MBPS}"
            )
        texts = available if isinstance(available, list | tuple) else [available]
        return cls(
            max_rate=None if max_mbps is None else int(max_mbps * 1e6 / 8 * _PAYLOAD_FRACTION),
            availability=Availability.parse(() if available is None else texts),  # type: ignore[arg-type]
        )

    def parse_trainer_versions(self, assignments: Sequence[str], jobs: Sequence[str]) -> Self:
        """Each of `assignments` is JOB=VERSION, or VERSION if `jobs` has only one."""
        versions: dict[str, str] = {}
        for assignment in assignments:
            job, separator, version = assignment.partition("=")
            if not separator and len(jobs) != 1:
                raise ConfigurationError(
                    f"--trainer-version {assignment!r:.100} is invalid: expected JOB=VERSION, "
                    f"because this site trains {len(jobs)} jobs"
                )
            if not separator:
                job, version = jobs[0], assignment
            if job in versions:
                raise ConfigurationError(f"job={job!r} has two trainer versions, expected one")
            versions[job] = version
        return self.add_trainer_versions(versions, jobs)

    def add_trainer_versions(self, versions: Mapping[str, str], jobs: Collection[str]) -> Self:
        """`jobs` are those that the site runs."""
        for job, version in versions.items():
            if job not in jobs:
                raise ConfigurationError(
                    f"a trainer version is given for job={job!r:.100}, but this site runs only "
                    f"{', '.join(jobs)}"
                )
            if not is_trainer_version(version):
                raise ConfigurationError(
                    f"trainer_version={version!r:.100} is invalid: expected {TRAINER_VERSION_RULE}"
                )
        return msgspec.structs.replace(self, trainer_versions=dict(versions))
