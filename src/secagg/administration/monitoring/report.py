"""The status report: what the leader, each replica and the local files say."""

import asyncio
import contextlib
import os
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from time import time as get_wall_time
from typing import Any

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from secagg.administration.authority.record import AuthorityState, read_authority_state
from secagg.administration.control.synchronization import is_synchronized
from secagg.administration.directories import FederationDirectory
from secagg.administration.monitoring.durations import AttemptDuration, list_durations
from secagg.administration.monitoring.site_expiries import merge_expiry_problems
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import request_all
from secagg.administration.settings import POLICY_KEYS
from secagg.cluster.status import SupervisorState, read_supervisor_status
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError, ProtocolError, SecaggError, UnavailableError
from secagg.identity.certificates import get_expiry, load_certificate
from secagg.identity.renewal import has_expired, list_certificate_problems
from secagg.identity.revocations import RevocationSet, load_revocations
from secagg.protocol.membership import Roster, verify_policy
from secagg.protocol.messages import Endpoint
from secagg.protocol.operations import (
    AttemptRecord,
    AttemptStatus,
    ClusterStatus,
    Exclusion,
    ReducedShares,
    SiteSoftware,
)
from secagg.protocol.storage_status import StorageStatus
from secagg.protocol.tasks.records import TaskStatus
from secagg.protocol.verdict import (
    NO_LEADER_PROBLEM,
    Problem,
    ProblemCode,
    Verdict,
    compute_verdict,
    create_unknown_storage_problem,
)
from secagg.protocol.wire import unpack_indexes
from secagg.release import SOFTWARE_VERSION

PROBE_GRACE_SECONDS = 1.0
"""How long a replica may take to answer after the leader's status has arrived."""
_STORAGE_TIMEOUT_SECONDS = 5.0
"""Likewise for the storage report of a replica that is known to run."""
MAX_DURATION_COUNT = 50
_DROPOUT_REASONS = (
    Exclusion.NOT_CONNECTED,
    Exclusion.DISCONNECTED,
    Exclusion.LINK_TOO_SLOW,
    Exclusion.MISSED_DEADLINE,
    Exclusion.RESTARTED,
    Exclusion.RETRY_RULE,
)
_FAILED_READ_PROBLEM = Problem(
    ProblemCode.STORAGE_UNKNOWN,
    "the leader answered, but a read of the cluster's records then failed on every replica",
    "repeat the command; if this lasts, check the replicas' disks, and read their logs",
    Verdict.STALLED,
)
_NO_QUORUM_PROBLEM = Problem(
    ProblemCode.NO_QUORUM,
    "a leader answered, but no majority of the replicas confirmed it, so this report may be "
    "outdated",
    "repeat the command; if this lasts, check that the replicas reach each other on all six ports, "
    "in both directions",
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
    software_version: str | None = None


@dataclass(frozen=True)
class ExcludedSite:
    site_id: str
    organization: str
    count: int
    last_attempt: int
    reasons: dict[str, int]


@dataclass(frozen=True)
class ExcludedGroup:
    """The sites of one organization that one attempt left out for one reason."""

    organization: str
    reason: Exclusion
    site_ids: list[str]


@dataclass(frozen=True)
class AbortReport:
    attempt: int
    ended_at: float
    reason: str
    message: str | None
    is_resolved: bool
    """Whether a version was published after it, so that the advice in `message` is outdated."""


@dataclass
class StatusReport:
    """Everything that `secagg status` shows. Its fields are the keys of `status --json`.

    The leader, each replica and the local files contribute independently, so a field keeps its
    default if its source did not answer.
    """

    time: float
    certificate_expiry: datetime
    verdict: Verdict = Verdict.STALLED
    problems: list[Problem] = field(default_factory=list)
    """The most severe first."""
    wall_time: float = field(default_factory=get_wall_time)
    """Of this machine. `time` is the cluster's, which dates only attempts."""
    software_version: str = SOFTWARE_VERSION
    site_id: str | None = None
    """Of the directory, if that is a site's."""
    job_names: tuple[str, ...] = ()
    """Of the whole federation. The other fields describe one job."""
    head_version: int | None = None
    head_digest: str | None = None
    signed_base: str | None = None
    """The revert or the replacement that the next version is trained from."""
    leader: str | None = None
    error: str | None = None
    """Why no leader answered, or why a read failed after its answer."""
    settings: dict[str, Any] | None = None
    connected_site_count: int | None = None
    enrolled_site_count: int | None = None
    closed_site_count: int = 0
    closed_site_ids: tuple[str, ...] = ()
    """The first of the connected sites whose windows would not cover a round that began now."""
    open_tasks: tuple[TaskStatus, ...] = ()
    reduced_shares: ReducedShares | None = None
    site_software: tuple[SiteSoftware, ...] = ()
    attempt: AttemptStatus | None = None
    waiting_reason: str | None = None
    last_abort: AbortReport | None = None
    nodes: list[NodeReport] = field(default_factory=list)
    recorded_attempt_count: int = 0
    last_attempt: int | None = None
    durations: list[AttemptDuration] = field(default_factory=list)
    """Of the latest attempts, the newest first."""
    excluded_now: list[ExcludedGroup] = field(default_factory=list)
    """By `last_attempt`."""
    excluded_sites: list[ExcludedSite] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)
    """The description of each problem."""

    @property
    def has_other_history(self) -> bool:
        return any(problem.code is ProblemCode.HISTORY_DIFFERS for problem in self.problems)


def collect_settings(status: ClusterStatus, authority_key: bytes) -> dict[str, Any]:
    policy = verify_policy(authority_key, status.signed_policy, status.job)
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
        for reason, packed_indexes in record.failures.items():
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


def group_exclusions(record: AttemptRecord, roster: Roster) -> list[ExcludedGroup]:
    """Return sites with a bug before the dropouts, and then the largest groups first."""
    site_ids: dict[tuple[str, Exclusion], list[str]] = defaultdict(list)
    for reason, packed_indexes in record.failures.items():
        for index in unpack_indexes(packed_indexes):
            if index < len(roster.sites):
                site = roster.sites[index]
                site_ids[site.organization, reason].append(site.site_id)
    return sorted(
        (ExcludedGroup(*key, items) for key, items in site_ids.items()),
        key=lambda group: (group.reason in _DROPOUT_REASONS, -len(group.site_ids)),
    )


async def collect_report(client: ClusterClient, path: Path) -> StatusReport:
    """Without a leader, the report holds what the replicas and the files under `path` say."""
    report = StatusReport(get_wall_time(), get_expiry(client.directory))
    endpoints = client.directory.config.endpoints
    report.nodes = [NodeReport(endpoint.name, "replica") for endpoint in endpoints]
    federation = FederationDirectory(path)
    authority = _read_authority(report, federation.authority_path)
    unconfirmed_read_count = client.unconfirmed_read_count
    try:
        await _add_leader_status(report, client, authority)
        if client.unconfirmed_read_count > unconfirmed_read_count:
            report.problems.append(_NO_QUORUM_PROBLEM)
    except UnavailableError as error:
        report.error = str(error)
    await _probe_replicas(report, client, endpoints)
    report.problems += _list_supervisor_problems(report)  # A local status file may be outdated.
    _add_local_nodes(report, federation, load_revocations(client.directory))
    own_problems = list_certificate_problems(
        client.directory.config.name, report.certificate_expiry
    )
    if report.error and has_expired(report.certificate_expiry):
        # The nodes refuse this directory, so nothing is known about the leader.
        own_problems = [msgspec.structs.replace(own_problems[0], severity=Verdict.STALLED)]
    elif report.error and not report.has_other_history:
        problem = _FAILED_READ_PROBLEM if report.leader else NO_LEADER_PROBLEM
        names = tuple(node.name for node in report.nodes if node.state == "unreachable")
        cause = problem.cause + (f"; unreachable: {', '.join(names)}" if names else "")
        report.problems.append(msgspec.structs.replace(problem, cause=cause, nodes=names))
    for node in report.nodes:
        if node.storage:
            report.problems += node.storage.problems
        elif node.role == "replica" and node.state != "unreachable":
            report.problems.append(create_unknown_storage_problem(node.name))
        if node.certificate_expiry:
            report.problems += list_certificate_problems(node.name, node.certificate_expiry)
    report.problems += own_problems + _list_operator_problems(
        authority, client.directory.config.name
    )
    if authority:
        report.problems = merge_expiry_problems(report.problems, authority)
    # The leader and a local file can both show that a node's certificate ends.
    report.problems = sorted(dict.fromkeys(report.problems), key=lambda item: -item.severity.level)
    report.verdict = compute_verdict(report.problems)
    report.warnings = [problem.description for problem in report.problems]
    return report


def _read_authority(report: StatusReport, path: Path) -> AuthorityState | None:
    try:
        return read_authority_state(path) if os.access(path, os.R_OK) else None
    except (ConfigurationError, OSError) as error:
        remedy = "make no signed change until the authority is restored"
        report.problems.append(Problem(ProblemCode.AUTHORITY_UNSYNCHRONIZED, str(error), remedy))
        return None


def _list_operator_problems(authority: AuthorityState | None, own_name: str) -> list[Problem]:
    """Only the authority's record has the certificates of the other operators."""
    return [
        problem
        for name, pem in (authority.operators.items() if authority else ())
        if name != own_name
        for problem in list_certificate_problems(
            name, x509.load_pem_x509_certificate(pem).not_valid_after_utc
        )
    ]


def _list_supervisor_problems(report: StatusReport) -> list[Problem]:
    """A core follows the leader and stores entries even while its etcd member does not run."""
    down_names = {
        name
        for problem in report.problems
        if problem.code in (ProblemCode.NODE_DOWN, ProblemCode.NODE_DEGRADED)
        for name in problem.nodes
    }
    return [
        Problem(
            ProblemCode.NODE_DOWN,
            f"{node.name} cannot stand in for another replica; its supervisor is {node.supervisor}",
            "keep the other replicas running; if this lasts, read its log",
            nodes=(node.name,),
        )
        for node in report.nodes
        if report.leader
        and node.supervisor
        and not node.supervisor.startswith(SupervisorState.SERVING)
        and node.name not in down_names
    ]


def _add_history_problem(report: StatusReport, cause: str) -> None:
    remedy = (
        "if the operator restored a backup, run `secagg accept-loss` on this directory with the "
        "values that `secagg restore` printed; otherwise do not trust this cluster"
    )
    if not report.has_other_history:
        report.problems.append(Problem(ProblemCode.HISTORY_DIFFERS, cause, remedy, Verdict.STALLED))


def _get_node_report(report: StatusReport, name: str) -> NodeReport:
    if all(node.name != name for node in report.nodes):
        report.nodes.append(NodeReport(name))
    return next(node for node in report.nodes if node.name == name)


async def _add_leader_status(
    report: StatusReport, client: ClusterClient, authority: AuthorityState | None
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
    report.closed_site_count = status.closed_site_count
    report.closed_site_ids = status.closed_site_ids
    report.job_names = status.job_names
    report.open_tasks = status.open_tasks
    report.reduced_shares = status.reduced_shares
    report.site_software = status.site_software
    report.problems += status.problems
    for node_status in status.nodes:
        node = _get_node_report(report, node_status.name)
        node.site_count = node_status.site_count
        if node_status.certificate_expires_at is not None:
            node.certificate_expiry = datetime.fromtimestamp(
                node_status.certificate_expires_at, UTC
            )
        node.software_version = node_status.software_version
        if node_status.is_connected:
            node.state = "degraded" if node_status.degradation else "following"
    _get_node_report(report, status.leader).state = "leader"
    report.certificate_expiry = get_expiry(client.directory)  # It may have been renewed.
    roster = await client.get_roster(status.roster_digest)
    report.enrolled_site_count = sum(not entry.is_revoked for entry in roster.sites)
    if (name := client.directory.config.name) in roster.index_by_site_id:
        report.site_id = name
    _add_attempts(report, await client.list_attempts(), roster)
    if authority and not is_synchronized(authority, status):
        report.problems.append(
            Problem(
                ProblemCode.AUTHORITY_UNSYNCHRONIZED,
                "the cluster lacks the authority's latest changes",
                "run `secagg authority sync`",
            )
        )
    try:
        head = await client.get_head()
        if head.manifest.version > status.head_version:  # That attempt has published meanwhile.
            report.attempt = None
        report.head_version, report.head_digest = head.manifest.version, head.digest.hex()
    except ProtocolError as error:
        _add_history_problem(report, str(error))


def _add_attempts(report: StatusReport, records: Sequence[AttemptRecord], roster: Roster) -> None:
    """`records` are in the order of their attempts."""
    report.recorded_attempt_count = len(records)
    report.durations = list_durations(records[-MAX_DURATION_COUNT:])
    report.excluded_sites = count_exclusions(records, roster)
    if records:
        report.last_attempt = records[-1].attempt
        report.excluded_now = group_exclusions(records[-1], roster)
    for record in records:
        if record.abort_reason:
            report.last_abort = AbortReport(
                record.attempt,
                record.ended_at,
                record.abort_reason,
                record.abort_message,
                is_resolved=record is not records[-1],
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

    async def read_supervisor(endpoint: Endpoint) -> None:
        _get_node_report(report, endpoint.name).supervisor = await client.get_supervisor_status(
            endpoint
        )

    async def read_storage(endpoint: Endpoint) -> None:
        if (node := _get_node_report(report, endpoint.name)).state != "unreachable":
            node.storage = await client.get_storage_status(endpoint)

    async def detect_rollback(endpoint: Endpoint) -> None:
        seen_version = client.watermark.read_version()
        with contextlib.suppress(SecaggError):
            status = await client.get_replica_status(endpoint)
            if status.head_version < seen_version:
                report.leader, report.head_version = status.leader, status.head_version
                _add_history_problem(
                    report,
                    f"the cluster is at version {status.head_version}, but this directory has "
                    f"seen version {seen_version}",
                )

    await asyncio.gather(
        request_all(endpoints, probe_replica, PROBE_GRACE_SECONDS),
        request_all(endpoints, read_supervisor, PROBE_GRACE_SECONDS),
    )
    await request_all(endpoints, read_storage, _STORAGE_TIMEOUT_SECONDS)
    if report.leader is None and any(node.state == "reachable" for node in report.nodes):
        await request_all(endpoints, detect_rollback, PROBE_GRACE_SECONDS)
    versions = [node.head_version for node in report.nodes if node.head_version is not None]
    if versions and report.head_version is None:
        client.watermark.record_version(max(versions))
        report.head_version = client.watermark.read_version()


def _add_local_nodes(
    report: StatusReport, federation: FederationDirectory, revocations: RevocationSet
) -> None:
    for directory in federation.node_directories:
        try:
            _add_local_node(report, directory, revocations)
        except (OSError, ConfigurationError) as error:
            _get_node_report(report, directory.path.name).supervisor = f"unknown: {error}"


def _add_local_node(
    report: StatusReport, directory: NodeDirectory, revocations: RevocationSet
) -> None:
    node = _get_node_report(report, directory.config.name)
    if directory.certificate_path.exists():
        certificate = load_certificate(directory.certificate_path)
        if revocations.describe_refusal(certificate.public_bytes(Encoding.DER)):
            return  # Its successor runs from another directory.
        node.certificate_expiry = node.certificate_expiry or certificate.not_valid_after_utc
    if status := read_supervisor_status(directory):
        node.supervisor = status.description
