"""The return to a history that an earlier `recover` or `restore` has discarded.

Its entries are in `ledger/forks`, or still in the chain below the recovery entry. No source ever
undoes a discard by itself, so the operator must ask for the return.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from secagg.administration.backups.version_selection import NO_VERSION, describe_versions
from secagg.administration.recovery.later_records import (
    describe_undone_records,
    list_undone_commands,
)
from secagg.administration.recovery.source_history import SourceHistory
from secagg.cluster.rebuild_rules import is_recovery_entry
from secagg.errors import ConfigurationError
from secagg.storage.ledger.entry import EntryHeader

_NAME_BYTES = 6


@dataclass(frozen=True)
class BranchRequest:
    """The options of `recover` that can select a discarded history."""

    versions: Mapping[str, int] = field(default_factory=dict)
    """The values of `--version`, by job."""
    name: str | None = None
    """The value of `--branch`."""
    offered_heads: Sequence[EntryHeader] | None = None
    """Those of the `forks` directories among the `--from` paths, or None without one."""

    def has_versions(self, history: SourceHistory) -> bool:
        items = self.versions.items()
        return all(version <= history.versions.get(job, NO_VERSION) for job, version in items)

    def is_return(self, current: SourceHistory) -> bool:
        is_explicit = self.name is not None or self.offered_heads is not None
        return is_explicit or not self.has_versions(current)


def get_branch_name(history: SourceHistory) -> str:
    return history.head.id.digest[:_NAME_BYTES].hex()


def select_branch(
    request: BranchRequest, current: SourceHistory, branches: Sequence[SourceHistory]
) -> SourceHistory:
    """Return the history to continue. Only `request.name` can give up anything of `current`."""
    for branch in branches:
        if get_branch_name(branch) == request.name:
            return branch
    candidates = _remove_prefixes(
        [item for item in branches if request.has_versions(item) and _has_surplus(item, current)]
    )
    diverged = [
        item
        for item in sorted(branches, key=lambda item: item.head.header.position, reverse=True)
        if request.has_versions(item) and _has_diverged(item, current)
    ]
    if request.name is not None:
        cause = f"no source has branch={request.name!r}"
    elif len(candidates) > 1:
        cause = f"the sources have {len(candidates)} discarded histories"
    elif candidates and (state := candidates[0].find_missing_head(current.states)):
        lost_version = describe_versions({state.job: state.head_manifest.version})
        cause = f"the discarded history lacks the current {lost_version}"
    elif candidates and (records := describe_undone_records(current, candidates[0])):
        cause = f"the discarded history lacks {records} of the current one"
    elif candidates:
        return candidates[0]
    elif diverged:
        cause = "each discarded history lacks versions or commands of the current one"
    elif request.has_versions(current):
        cause = (
            "no source has a discarded history with anything that the current one lacks. If the "
            "cluster has not restarted since a `recover` or `restore` on another replica, that is "
            "still pending, and takes effect at the next start: run this command there. Otherwise "
            "run it on a replica that held the discarded history, or offer its `forks` with --from"
        )
    else:
        return current  # The selection of the versions names the one that is missing.
    listed = {get_branch_name(item): item for item in (*candidates, *diverged)}
    options = "".join(
        f"\n  --branch {name} continues from {describe_versions(item.versions)}, with "
        f"{len(item.commands)} command(s) in its log"
        for name, item in listed.items()
    )
    raise ConfigurationError(
        f"nothing was changed, because {cause}. The current history has "
        f"{describe_versions(current.versions)}.{options}"
    )


def _has_surplus(branch: SourceHistory, current: SourceHistory) -> bool:
    """A restore keeps the log of the commands that it undoes, so only the chains show those."""
    if current.find_missing_head(branch.states):
        return True
    return (
        branch.versions == current.versions
        and _has_diverged(branch, current)
        and not list_undone_commands(current, branch)
    )


def _has_diverged(branch: SourceHistory, current: SourceHistory) -> bool:
    """Whether a cluster has committed records in `branch` that are outside the current chain."""
    header, chain_ids = branch.head.header, {item.id for item in current.chain.headers}
    return not is_recovery_entry(header) and header.chain_tip not in chain_ids


def _remove_prefixes(branches: Sequence[SourceHistory]) -> list[SourceHistory]:
    """Return the branches that no other one covers. Of equal ones, the latest stays."""
    remaining: list[SourceHistory] = []
    ranked = sorted(branches, key=lambda item: (item.version_count, item.head.header.position))
    for branch in reversed(ranked):
        if all(
            item.find_missing_head(branch.states)
            or (item.versions == branch.versions and list_undone_commands(branch, item))
            for item in remaining
        ):
            remaining.append(branch)
    return remaining
