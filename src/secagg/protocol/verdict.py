"""The health verdict that `secagg status`, the dashboard and the metrics show.

Each problem is found by the one party that can see it: the leader, a replica or the client.
"""

from collections.abc import Iterable, Sequence
from enum import StrEnum

from secagg.protocol.parameters import MIN_SAMPLE_SIZE
from secagg.protocol.wire import Document

MAX_NAMED_SITE_COUNT = 20


class Verdict(StrEnum):
    """In the order of severity."""

    HEALTHY = "healthy"
    WARNING = "warning"
    STALLED = "stalled"

    @property
    def level(self) -> int:
        return list(Verdict).index(self)


class ProblemCode(StrEnum):
    NO_LEADER = "no_leader"
    NO_QUORUM = "no_quorum"
    HISTORY_DIFFERS = "history_differs"
    ROSTER_TOO_SMALL = "roster_too_small"
    TOO_FEW_SITES = "too_few_sites"
    ATTEMPTS_ABORT = "attempts_abort"
    ATTEMPT_OVERDUE = "attempt_overdue"
    DUPLICATE_IDENTITY = "duplicate_identity"
    SITES_AHEAD = "sites_ahead"
    FROZEN_PART_PENDING = "frozen_part_pending"
    WRONG_TRAINER_VERSION = "wrong_trainer_version"
    PRIVACY_BUDGET_SPENT = "privacy_budget_spent"
    ORGANIZATION_LEFT_OUT = "organization_left_out"
    MODEL_UNCHANGED = "model_unchanged"
    TENSORS_EXPOSED = "tensors_exposed"
    EVALUATION_FAILED = "evaluation_failed"
    PAUSED = "paused"
    JOB_STALLED = "job_stalled"
    JOB_ERROR = "job_error"
    NODE_DOWN = "node_down"
    NODE_DEGRADED = "node_degraded"
    OPEN_FILE_LIMIT = "open_file_limit"
    MIXED_SOFTWARE = "mixed_software"
    DISK_FILLING = "disk_filling"
    VERSIONS_MISSING = "versions_missing"
    REPAIR_PENDING = "repair_pending"
    STORAGE_UNKNOWN = "storage_unknown"
    ARCHIVE_UNAVAILABLE = "archive_unavailable"
    ARCHIVE_DAMAGED = "archive_damaged"
    ARCHIVE_BEHIND = "archive_behind"
    CERTIFICATE_EXPIRING = "certificate_expiring"
    AUTHORITY_UNSYNCHRONIZED = "authority_unsynchronized"


class Problem(Document, frozen=True):
    code: ProblemCode
    cause: str
    remedy: str
    severity: Verdict = Verdict.WARNING
    nodes: tuple[str, ...] = ()
    site_ids: tuple[str, ...] = ()
    """At most `MAX_NAMED_SITE_COUNT` of the `site_count` sites involved."""
    site_count: int = 0

    @property
    def description(self) -> str:
        return f"{self.cause}; {self.remedy}"


NO_LEADER_PROBLEM = Problem(
    ProblemCode.NO_LEADER,
    "no leader answers",
    "start or reconnect a majority of the replicas, and read their logs",
    Verdict.STALLED,
)


def create_unknown_storage_problem(name: str) -> Problem:
    return Problem(
        ProblemCode.STORAGE_UNKNOWN,
        f"{name} did not report whether it holds every version",
        "keep the other replicas running; if this lasts, check its disk, its link and its log",
        nodes=(name,),
    )


def create_stalled_job_problem(job: str, cause: str) -> Problem:
    """The default job's status and the metrics thus show a failure of any job."""
    return Problem(
        ProblemCode.JOB_STALLED,
        f"the job {job} is stalled, because {cause}",
        f"see `secagg status DIRECTORY --job {job}`",
    )


def compute_verdict(problems: Iterable[Problem]) -> Verdict:
    severities = (problem.severity for problem in problems)
    return max(severities, key=lambda severity: severity.level, default=Verdict.HEALTHY)


def find_shortfall(
    sample_size: int, min_organizations: int, organizations: Sequence[str]
) -> Problem | None:
    """`organizations` has one item for each enrolled site."""
    site_count, organization_count = len(organizations), len(set(organizations))
    if site_count < sample_size:
        cause = f"sample_size={sample_size} exceeds the {site_count} sites of the roster"
        remedy = (
            f"add sites or set sample_size={site_count}"
            if site_count >= MIN_SAMPLE_SIZE
            else f"add sites, because a sample needs at least {MIN_SAMPLE_SIZE}"
        )
    elif organization_count < min_organizations:
        cause = (
            f"min_organizations={min_organizations} exceeds the {organization_count} "
            "organizations of the roster"
        )
        remedy = (
            f"add organizations, or set min_organizations={organization_count} to accept that a "
            "version averages so few"
        )
    else:
        return None
    return Problem(ProblemCode.ROSTER_TOO_SMALL, cause, remedy, Verdict.STALLED)
