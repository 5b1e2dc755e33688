"""The answer to `GET /v1/storage`: one replica's report on its copy of the history."""

from secagg.protocol.verdict import Problem
from secagg.protocol.wire import Document


class RepairStatus(Document, frozen=True):
    incomplete_versions: tuple[int, ...] = ()
    """Those with a file that the replica lacks and no reachable peer has."""
    pending_version_count: int = 0
    """How many versions it has yet to check or copy after a start."""


class StorageStatus(Document, frozen=True, kw_only=True):
    free_bytes: int
    bytes_per_version: int
    seconds_until_full: float | None
    """At the current pace of training. None if `max_versions` is reached first."""
    repair: RepairStatus
    problems: tuple[Problem, ...] = ()
