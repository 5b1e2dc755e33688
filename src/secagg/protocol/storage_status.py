"""The answer to `GET /v1/storage`: one replica's report on its copy of the history."""

from secagg.protocol.archive import ArchiveStatus
from secagg.protocol.verdict import Problem
from secagg.protocol.wire import Document


class RepairStatus(Document, frozen=True):
    incomplete_versions: tuple[int, ...] = ()
    """Those with a file that the replica can neither read nor copy from a peer."""
    pending_version_count: int = 0
    """How many versions it has yet to check or copy, unless they are merely the newest ones."""
    checked_version_count: int = 0
    """It holds this many versions from version 0 on, except `incomplete_versions`."""
    missing_files: tuple[str, ...] = ()
    """Like `incomplete_versions`, for the rosters, the renewals and the next round's base."""
    write_error: str | None = None
    """Why its own disk did not store one of those files."""
    record_error: str | None = None
    """Why it cannot list the versions that it has yet to check."""
    archive: ArchiveStatus | None = None
    """None unless an archive was ever started. The other fields ignore the files in it."""


class StorageStatus(Document, frozen=True, kw_only=True):
    free_bytes: int
    bytes_per_version: int
    seconds_until_full: float | None
    """At the current pace of training. None if `max_versions` is reached first."""
    repair: RepairStatus
    problems: tuple[Problem, ...] = ()
    job_names: tuple[str, ...] = ()
    """All jobs of the federation. The other fields describe the one that was requested."""

    @property
    def has_archive_error(self) -> bool:
        return bool(self.repair.archive and self.repair.archive.access_errors)
