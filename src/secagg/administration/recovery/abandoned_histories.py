"""What a recovery gives up of the histories that it does not continue, and what it takes over."""

import dataclasses
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from secagg.administration.backups.version_selection import NO_VERSION
from secagg.administration.recovery.discarded_versions import DiscardVersions, is_version_discarded
from secagg.administration.recovery.source_history import SourceHistory
from secagg.protocol.archive import (
    GROUP_SIZE,
    ArchivePolicy,
    create_ranges,
    list_archived_versions,
    list_groups,
)
from secagg.protocol.operations import ChangeArchive


def list_foreign_discards(
    chosen: SourceHistory,
    current: SourceHistory,
    abandoned: Sequence[SourceHistory],
    others: Iterable[SourceHistory],
) -> list[DiscardVersions]:
    """Return the versions that `chosen` lacks, as discards that nobody has accepted yet.

    `current` would continue without a return, so it always counts. Those of `abandoned` count
    unless `chosen` has discarded them already. The cluster has left the `others` earlier, so they
    count only if the next round would also repeat one of theirs.
    """
    discards = []
    for other in (*abandoned, *others):
        records = [] if other is current else chosen.list_commands_beyond(other)
        for job, newest_version in other.versions.items():
            version = chosen.find_last_common_version(other, job)
            is_repeated = version == chosen.versions.get(job)
            if (
                version < newest_version
                and (is_repeated or any(other is item for item in abandoned))
                and not any(is_version_discarded(item, version + 1, job) for item in records)
            ):
                discards.append(DiscardVersions(version, newest_version, False, job))
    return discards


def map_archived_versions(
    chosen: SourceHistory, abandoned: Iterable[SourceHistory]
) -> dict[str, set[int]]:
    """Return, by job, the versions of `chosen` whose files one of `abandoned` has archived."""
    versions: dict[str, set[int]] = {}
    for other in abandoned:
        for job, state in other.states.items():
            if (last_version := chosen.find_last_common_version(other, job)) != NO_VERSION:
                archived = list_archived_versions(state.archived_groups)
                versions.setdefault(job, set()).update(
                    version for version in archived if version <= last_version
                )
    return versions


def add_archived_groups(
    history: SourceHistory, archived_versions: Mapping[str, set[int]]
) -> SourceHistory:
    """`archived_versions` has a prefix of each group. Only a complete group stays archived."""
    states = dict(history.states)
    for job, versions in archived_versions.items():
        groups = [item // GROUP_SIZE for item in versions if (item + 1) % GROUP_SIZE == 0]
        groups += list_groups(states[job].archived_groups)
        states[job] = replace(states[job], archived_groups=create_ranges(groups))
    return dataclasses.replace(history, states=states)


def select_archive_policy(
    chosen: SourceHistory, abandoned: Iterable[SourceHistory]
) -> ArchivePolicy | None:
    """No recovery undoes an archive command, because that has moved the files of both histories."""
    own_policy = chosen.federation.archive_policy
    for other in abandoned:
        commands = (item.command for item in other.list_commands_beyond(chosen))
        policy = other.federation.archive_policy
        # A restore keeps an archive command in the log, but returns to the earlier serial.
        is_later = policy and (own_policy is None or policy.serial > own_policy.serial)
        if policy and (is_later or ChangeArchive.__name__ in commands):
            return policy
    return own_policy
