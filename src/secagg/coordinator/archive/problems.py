"""The warnings that a replica's `ArchiveStatus` causes."""

from collections.abc import Iterator

from secagg.protocol.archive import ArchiveStatus
from secagg.protocol.verdict import Problem, ProblemCode
from secagg.storage.history import format_versions


def list_archive_problems(name: str, status: ArchiveStatus) -> Iterator[Problem]:
    if status.access_errors:
        yield Problem(
            ProblemCode.ARCHIVE_UNAVAILABLE,
            f"{name} cannot use the archive: {'; '.join(status.access_errors)}",
            "correct its archive.json or the destination; it deletes no file until then",
            nodes=(name,),
        )
    if status.lost_versions:
        yield Problem(
            ProblemCode.ARCHIVE_DAMAGED,
            f"no destination of {name} and no reachable replica has the files of the archived "
            f"version(s) {format_versions(status.lost_versions)}",
            "add any earlier destination to archive.json again, or run "
            "`secagg coordinator copy-files BACKUP NODE_DIRECTORY`",
            nodes=(name,),
        )
    if versions := set(status.damaged_versions) - set(status.lost_versions):
        yield Problem(
            ProblemCode.ARCHIVE_DAMAGED,
            f"{name} cannot verify or repair a destination's copy of the archived version(s) "
            f"{format_versions(versions)}",
            "see its log, and check that the destination permits reads and writes",
            nodes=(name,),
        )
    if status.transfer_error and not status.access_errors:
        yield Problem(
            ProblemCode.ARCHIVE_BEHIND,
            f"an archive transfer of {name} fails: {status.transfer_error}",
            "remove that cause, and the transfer repeats by itself",
            nodes=(name,),
        )
    elif status.is_behind and status.pending_version_count and not status.access_errors:
        yield Problem(
            ProblemCode.ARCHIVE_BEHIND,
            f"{name} has {status.pending_version_count} versions that wait for an archive transfer",
            "if the number does not fall, check max_mbps, the destinations' speed, and that a "
            "majority of the replicas has the same destinations",
            nodes=(name,),
        )
