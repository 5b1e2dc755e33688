"""The acceptance that `recover` and `restore` need to discard versions, and its audit record.

Sites then train again from a model that they have already trained from, as after a revert.
"""

import itertools
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace

from secagg.administration.backups.version_selection import (
    NO_VERSION,
    RequestedVersions,
    map_requested_versions,
)
from secagg.configuration import NodeConfig
from secagg.protocol.differencing import require_disclosure_acceptance
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.protocol.membership import verify_policy, verify_roster
from secagg.protocol.operations import AuditRecord
from secagg.protocol.rounds.state import FederationState, get_audit_key
from secagg.protocol.wire import encode


@dataclass(frozen=True)
class DiscardVersions:
    """The versions after `version` are given up. With `NO_VERSION`, the job is."""

    version: int
    newest_version: int | None
    """None if the command cannot read them, as in a store of an earlier release.

    It equals `version` if the operator has accepted the disclosure for versions that no source has.
    """
    accepts_disclosure: bool
    job: str = DEFAULT_JOB

    def require_acceptance(
        self, config: NodeConfig, signed_policy: bytes, signed_roster: bytes
    ) -> None:
        """Raise `ConfigurationError` if the federation's samples may disclose an update."""
        require_disclosure_acceptance(
            f"discarding the versions after version {self.version}{format_job_suffix(self.job)}",
            verify_policy(config.authority_key, signed_policy, self.job).sample_size,
            verify_roster(config.authority_key, signed_roster),
            is_accepted=self.accepts_disclosure,
        )

    def create_records(self, config: NodeConfig, state: FederationState) -> dict[str, bytes]:
        """No command may ever use the sequence number of `state`."""
        record = AuditRecord(
            sequence_number=state.sequence_number,
            time=state.updated_at,
            operator=config.name,
            key_fingerprint="",
            command=type(self).__name__,
            values={
                "version": self.version,
                "newest_version": self.newest_version,
                "accepts_disclosure": self.accepts_disclosure,
            }
            | ({} if self.job == DEFAULT_JOB else {"job": self.job}),
        )
        return {get_audit_key(record.sequence_number): encode(record)}


def complete_discards(
    discards: Iterable[DiscardVersions],
    versions: Mapping[str, int],
    requested: RequestedVersions,
    commands: Iterable[AuditRecord],
    accepts_disclosure: bool,
) -> list[DiscardVersions]:
    """Return `discards` without duplicates, and with the operator's acceptance.

    Without any discard, an acceptance concerns versions that lost disks held, and gets a record for
    each job of `versions`. A repeated command has no discard either, and must not cover more jobs.
    So `requested` limits the jobs, and so do the discards with which the log `commands` ends.
    """
    merged: dict[tuple[str, int], DiscardVersions] = {}
    for item in sorted(discards, key=lambda item: item.newest_version or 0):
        merged[item.job, item.version] = replace(item, accepts_disclosure=accepts_disclosure)
    if merged or not accepts_disclosure:
        return [merged[key] for key in sorted(merged)]
    jobs, pending_heads = (
        map_requested_versions(requested) or versions,
        _find_pending_heads(commands),
    )
    return [
        DiscardVersions(version, version, True, job)
        for job, version in versions.items()
        if version != NO_VERSION
        and job in jobs
        and (not pending_heads or (job, version) in pending_heads)
    ]


def _find_pending_heads(commands: Iterable[AuditRecord]) -> set[tuple[object, object]]:
    """Return the job and the kept version of each discard that no `authority sync` has followed."""
    records = sorted(commands, key=lambda item: item.sequence_number, reverse=True)
    pending = itertools.takewhile(lambda item: item.command == DiscardVersions.__name__, records)
    return {(item.values.get("job", DEFAULT_JOB), item.values["version"]) for item in pending}


def is_version_discarded(record: AuditRecord, version: int, job: str = DEFAULT_JOB) -> bool:
    """Whether this record of the command log gives up `version`."""
    if record.command != DiscardVersions.__name__ or record.values.get("job", DEFAULT_JOB) != job:
        return False
    kept_version, newest_version = record.values["version"], record.values["newest_version"]
    is_known = not isinstance(newest_version, int) or version <= newest_version
    return isinstance(kept_version, int) and kept_version < version and is_known
