"""The status report: what the leader, each replica and the local files say."""

import contextlib
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import msgspec

from secagg.administration.authority import read_authority_state
from secagg.administration.client import ClusterClient
from secagg.administration.directories import FederationDirectory
from secagg.administration.failover import request_all
from secagg.administration.policy import describe_shortfall
from secagg.administration.settings import POLICY_KEYS
from secagg.administration.synchronization import is_synchronized
from secagg.cluster.status import read_supervisor_status
from secagg.errors import SecaggError, UnavailableError
from secagg.identity.certificates import get_expiry
from secagg.identity.renewal import is_expiring
from secagg.protocol.membership import Roster, verify_policy
from secagg.protocol.messages import Endpoint
from secagg.protocol.operations import AttemptRecord, AttemptStatus, ClusterStatus, Exclusion
from secagg.protocol.storage_status import StorageStatus
from secagg.protocol.wire import unpack_indexes
from secagg.storage.history import format_versions

DISK_WARNING_PERIOD = timedelta(days=14)
PROBE_GRACE_SECONDS = 1.0
"""How long a replica may take to answer after the leader's status has arrived."""
_DROPOUT_REASONS = (
    Exclusion.NOT_CONNECTED,
    Exclusion.DISCONNECTED,
    Exclusion.LINK_TOO_SLOW,
    Exclusion.MISSED_DEADLINE,
    Exclusion.RESTARTED,
    Exclusion.RETRY_RULE,
)


@dataclass
class NodeReport:
    name: str
    role: str = "aggregator"
    state: str = "unreachable"
    """leader, following, degraded, reachable (answers, but follows no leader) or unreachable."""
    head_version: int | None = None
    site_count: int | None = None
    certificate_expiry: datetime | None = None
    supervisor: str | None = None
    storage: StorageStatus | None = None


@dataclass(frozen=True)
class ExcludedSite:
    site_id: str
    organization: str
    count: int
    last_attempt: int
    reasons: dict[str, int]


@dataclass(frozen=True)
class AbortReport:
    attempt: int
    ended_at: float
    reason: str
    message: str | None


@dataclass
class StatusReport:
    time: float
    certificate_expiry: datetime
    head_version: int | None = None
    signed_base: str | None = None
    """The revert or the replacement that the next version is trained from."""
    leader: str | None = None
    error: str | None = None
    """Why no leader answered."""
    settings: dict[str, Any] | None = None
    connected_site_count: int | None = None
    enrolled_site_count: int | None = None
    attempt: AttemptStatus | None = None
    waiting_reason: str | None = None
    last_abort: AbortReport | None = None
    nodes: list[NodeReport] = field(default_factory=list)
    recorded_attempt_count: int = 0
    excluded_sites: list[ExcludedSite] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)


def collect_settings(status: ClusterStatus, authority_key: bytes) -> dict[str, Any]:
    policy = verify_policy(authority_key, status.signed_policy)
    policy_values = {
        key: getattr(policy, key) for key in (*POLICY_KEYS, "max_sites_per_organization")
    }
    return msgspec.structs.asdict(status.settings) | policy_values


def count_exclusions(records: Iterable[AttemptRecord], roster: Roster) -> list[ExcludedSite]:
    """Return the sampled sites that were left out, the most recent first.

    Among those of one attempt, a site with a bug precedes the dropouts, which every round has.
    """
    reasons_by_index: dict[int, Counter[str]] = defaultdict(Counter)
    latest_by_index: dict[int, tuple[int, bool]] = defaultdict(lambda: (0, False))
    for record in records:
        for reason, packed_indexes in record.exclusions.items():
            for index in unpack_indexes(packed_indexes):
                reasons_by_index[index][reason.value] += 1
                latest = (record.attempt, reason not in _DROPOUT_REASONS)
                latest_by_index[index] = max(latest_by_index[index], latest)
    indexes = sorted(
        (index for index in range(len(roster.sites)) if index in reasons_by_index),
        key=lambda index: (latest_by_index[index], reasons_by_index[index].total()),
        reverse=True,
    )
    return [
        ExcludedSite(
            roster.sites[index].site_id,
            roster.sites[index].organization,
            reasons_by_index[index].total(),
            latest_by_index[index][0],
            dict(reasons_by_index[index].most_common()),
        )
        for index in indexes
    ]


async def collect_report(client: ClusterClient, path: Path) -> StatusReport:
    """Without a leader, the report holds what the replicas and the files under `path` say."""
    report = StatusReport(time.time(), get_expiry(client.directory))
    endpoints = client.directory.config.endpoints
    report.nodes = [NodeReport(endpoint.name, "replica") for endpoint in endpoints]
    federation = FederationDirectory(path)
    try:
        await _add_leader_status(report, client, federation)
    except UnavailableError as error:
        report.error = str(error)
    await _probe_replicas(report, client, endpoints)
    _add_local_nodes(report, federation)
    for node in report.nodes:
        report.warnings += list_storage_warnings(node.name, node.storage) if node.storage else []
    expiries = [(client.directory.config.name, report.certificate_expiry)]
    expiries += [
        (node.name, node.certificate_expiry) for node in report.nodes if node.certificate_expiry
    ]
    report.warnings += [
        f"the certificate of {name} ends on {expiry:%Y-%m-%d}; run `secagg authority renew`"
        for name, expiry in expiries
        if is_expiring(expiry)
    ]
    return report


def list_storage_warnings(name: str, storage: StorageStatus) -> list[str]:
    warnings, repair, seconds = [], storage.repair, storage.seconds_until_full
    if repair.incomplete_versions:
        warnings.append(
            f"{name} lacks files of version(s) {format_versions(repair.incomplete_versions)}, and "
            "no reachable replica has them; start the other replicas, or run "
            "`cp -r BACKUP/blobs/. NODE_DIRECTORY/data/blobs`"
        )
    if repair.pending_version_count:
        warnings.append(
            f"{name} is still checking or copying {repair.pending_version_count} versions"
        )
    if seconds is not None and seconds < DISK_WARNING_PERIOD.total_seconds():
        warnings.append(
            f"the disk of {name} will be full in {seconds / 86_400:.1f} days: it has "
            f"{storage.free_bytes / 2**20:,.0f} MiB free, and a version takes "
            f"{storage.bytes_per_version / 2**20:,.1f} MiB; enlarge it"
        )
    return warnings


def _get_node_report(report: StatusReport, name: str) -> NodeReport:
    if all(node.name != name for node in report.nodes):
        report.nodes.append(NodeReport(name))
    return next(node for node in report.nodes if node.name == name)


async def _add_leader_status(
    report: StatusReport, client: ClusterClient, federation: FederationDirectory
) -> None:
    status = await client.get_status()
    report.signed_base = status.signed_base.description if status.signed_base else None
    report.time, report.leader, report.head_version = (
        status.time,
        status.leader,
        status.head_version,
    )
    report.settings = collect_settings(status, client.directory.config.authority_key)
    report.attempt, report.waiting_reason = status.attempt, status.waiting_reason
    report.connected_site_count = status.connected_site_count
    for node_status in status.nodes:
        node = _get_node_report(report, node_status.name)
        node.site_count = node_status.site_count
        if node_status.certificate_expires_at is not None:
            node.certificate_expiry = datetime.fromtimestamp(
                node_status.certificate_expires_at, UTC
            )
        if node_status.is_connected:
            node.state = "degraded" if node_status.degradation else "following"
        if node_status.degradation:
            report.warnings.append(f"{node.name} counts as lost, because {node_status.degradation}")
    _get_node_report(report, status.leader).state = "leader"
    if status.renewals_digest is not None:
        await client.install_renewal()
        report.certificate_expiry = get_expiry(client.directory)
    if status.first_site_expiry is not None:
        expires_at, site_id = status.first_site_expiry
        report.warnings.append(
            f"the certificates of {status.expiring_site_count} site(s) end within 30 days, first "
            f"that of {site_id} on {datetime.fromtimestamp(expires_at, UTC):%Y-%m-%d}; "
            "run `secagg authority renew --all`"
        )
    roster = await client.get_roster(status.roster_digest)
    organizations = [entry.organization for entry in roster.sites if not entry.is_revoked]
    report.enrolled_site_count = len(organizations)
    policy = verify_policy(client.directory.config.authority_key, status.signed_policy)
    if shortfall := describe_shortfall(policy, organizations):
        report.warnings.append(f"no version can be published, because {shortfall}")
    records = await client.list_attempts()
    report.recorded_attempt_count = len(records)
    report.excluded_sites = count_exclusions(records, roster)
    for record in sorted(records, key=lambda record: record.attempt):
        if record.abort_reason:
            report.last_abort = AbortReport(
                record.attempt, record.ended_at, record.abort_reason, record.abort_message
            )
    path = federation.authority_path
    if os.access(path, os.R_OK) and not is_synchronized(read_authority_state(path), status):
        report.warnings.append(
            "the cluster lacks the authority's latest changes; run `secagg authority sync`"
        )


async def _probe_replicas(
    report: StatusReport, client: ClusterClient, endpoints: Sequence[Endpoint]
) -> None:
    async def probe_replica(endpoint: Endpoint) -> None:
        node = _get_node_report(report, endpoint.name)
        with contextlib.suppress(SecaggError):
            node.head_version = (await client.get_replica_head(endpoint)).manifest.version
            if node.state == "unreachable":
                node.state = "reachable"
            node.storage = await client.get_storage_status(endpoint)

    await request_all(endpoints, probe_replica, PROBE_GRACE_SECONDS)
    versions = [node.head_version for node in report.nodes if node.head_version is not None]
    if versions and report.head_version is None:
        client.watermark.record_version(max(versions))
        report.head_version = client.watermark.read_version()


def _add_local_nodes(report: StatusReport, federation: FederationDirectory) -> None:
    for directory in federation.node_directories:
        node = _get_node_report(report, directory.config.name)
        if directory.certificate_path.exists():
            node.certificate_expiry = get_expiry(directory)
        if status := read_supervisor_status(directory):
            node.supervisor = f"{status.state}: {status.reason}" if status.reason else status.state
