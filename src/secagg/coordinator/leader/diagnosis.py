"""The problems that the leader can see: those of training, and those of the nodes that it links."""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from datetime import UTC, datetime

from msgspec.structs import replace

from secagg.coordinator.leader.failing_organizations import (
    MIN_MISSED_VERSION_COUNT,
    FailingOrganizations,
)
from secagg.identity.renewal import list_certificate_problems
from secagg.protocol.health import NodeSample
from secagg.protocol.jobs import DEFAULT_JOB, format_job_option
from secagg.protocol.membership import Policy, Roster
from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion, NodeStatus
from secagg.protocol.rounds.eligibility import can_fill_sample
from secagg.protocol.rounds.scheduling import exceeds_charged_aborts, get_idle_seconds
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.view import StateView
from secagg.protocol.tasks.transitions import exceeds_evaluation_aborts
from secagg.protocol.trainer_version import describe_trainer_version
from secagg.protocol.verdict import (
    MAX_NAMED_SITE_COUNT,
    Problem,
    ProblemCode,
    Verdict,
    find_shortfall,
)
from secagg.protocol.wire import unpack_indexes

STALLED_ABORT_COUNT = 3
"""Dropouts can abort two consecutive attempts of a sound federation, by two different rules."""
_MAX_NAMED_ORGANIZATION_COUNT = 5
_MAX_NAMED_VERSION_COUNT = 5
_MAX_COMMIT_SECONDS = 40.0
_SELF_CORRECTING_ABORTS = (
    AbortReason.MISSED_FLOOR,
    AbortReason.UPLOADS_DEFERRED,
    AbortReason.EARLY_PLAN_MISMATCH,
    AbortReason.UPGRADED,
    AbortReason.BASE_CHANGED,
)
_MISSING_SITE_ABORTS = (
    AbortReason.TOO_FEW_KEYS,
    AbortReason.TOO_FEW_PARTICIPANTS,
    AbortReason.TOO_FEW_SURVIVORS,
    AbortReason.TOO_FEW_MEMBERS,
    AbortReason.DEADLINE_PASSED,
)
_CONNECTION_REMEDY = "start these sites, and run `secagg site check` at those that do not connect"
_TRAINER_REMEDY = "read the trainer's error in the logs of these sites, and fix the trainer"
_TIME_REMEDY = "raise round_seconds, or shorten the training at these sites"
_REPAIR_REMEDY = "repair or replace its machine; it serves again once it has recovered"
_RESTART_REMEDY = (
    "start it and read its log; if its disk is lost or its key is revoked, run "
    "`secagg coordinator replace`"
)
REMEDY_BY_EXCLUSION = {
    Exclusion.NOT_CONNECTED: _CONNECTION_REMEDY,
    Exclusion.DISCONNECTED: _CONNECTION_REMEDY,
    Exclusion.AHEAD_OF_CLUSTER: "if versions were lost, run `secagg accept-loss` at these sites",
    Exclusion.LINK_TOO_SLOW: "raise round_seconds, or give these sites faster links",
    Exclusion.MISSED_DEADLINE: _TIME_REMEDY,
    Exclusion.TRAINING_TIMED_OUT: _TIME_REMEDY,
    Exclusion.TRAINING_FAILED: _TRAINER_REMEDY,
    Exclusion.TRAINER_CRASHED: _TRAINER_REMEDY,
    Exclusion.OUTLIER: (
        "read the size and its limit in the logs of these sites, and check their data; to count "
        "them anyway, raise admitted_sample_count or admitted_update_norm, or the max_ setting "
        "that the log names"
    ),
    Exclusion.DUPLICATE_IDENTITY: "stop the second process that uses each site's directory",
    Exclusion.RETRY_RULE: "reconnect the survivors of the last sum, or run `secagg retry allow`",
    Exclusion.RESULT_CHANGED: "if the retry aborts too, run `secagg retry allow`",
    Exclusion.RESULT_UNKNOWN: "if the retry aborts too, run `secagg retry allow`",
    Exclusion.RESTARTED: "read in the logs of these sites why they restart",
    Exclusion.REFUSED_REQUEST: "read in the logs of these sites which request they refused",
    Exclusion.FROZEN_PART_PENDING: "wait until these sites have downloaded the frozen part; their "
    "logs show the progress",
    Exclusion.CLOSED: "wait until these sites open, or widen their `--available` windows",
    Exclusion.NO_TRAINER: "restart these sites with a trainer for this job",
    Exclusion.PRIVACY_BUDGET: "see `secagg privacy report`; only the authority can sign a larger "
    "dp_max_epsilon",
    Exclusion.WRONG_TRAINER_VERSION: "deploy that trainer at these sites, and restart them with "
    "`--trainer-version`",
    Exclusion.SELF_CHECK_FAILED: "check the memory and the software of these sites",
    Exclusion.BAD_SHARES: "check the memory and the software of these sites",
    Exclusion.MISSED_FLOOR: "read in the logs of these sites why their uploads did not arrive",
    Exclusion.FAULT_ISOLATION: "check the memory and the software of the sites whose absence "
    "lets an attempt publish",
}


def list_training_problems(
    state: ClusterState,
    policy: Policy,
    roster: Roster,
    connected: Collection[int],
    software_versions: Mapping[int, str],
    now: float,
    online: Collection[int] = (),
) -> list[Problem]:
    """`connected` are the sites that train this job, and `online` those with any session."""
    organizations = [site.organization for site in roster.sites if not site.is_revoked]
    if shortfall := find_shortfall(policy.sample_size, policy.min_organizations, organizations):
        return [shortfall]
    if state.is_archived:
        return []
    if state.settings.paused:
        remedy = f"run `secagg resume{format_job_option(state.job)}`"
        return [Problem(ProblemCode.PAUSED, "training is paused", remedy)]
    if exceeds_charged_aborts(state):
        return [_describe_charged_aborts(state, policy, roster)]
    idle_seconds = get_idle_seconds(state, now)
    if state.attempt is None and idle_seconds == float("inf"):
        return []
    is_due = state.attempt is None and idle_seconds <= 0
    problems = (
        _find_absent_sites(policy, roster, connected, software_versions, is_due, online),
        _find_overdue_attempt(state, now),
        _find_aborts(state, policy, roster),
    )
    return [problem for problem in problems if problem]


def _name_sites(problem: Problem, roster: Roster, indexes: Sequence[int]) -> Problem:
    """The organization with the most of these sites comes first."""
    sites = [roster.sites[index] for index in indexes]
    counts = Counter(site.organization for site in sites)
    sites.sort(key=lambda site: (-counts[site.organization], site.organization))
    names = [
        f"{name} ({count})" for name, count in counts.most_common(_MAX_NAMED_ORGANIZATION_COUNT)
    ]
    if len(counts) > len(names):
        names.append(f"and {len(counts) - len(names)} more organization(s)")
    return replace(
        problem,
        cause=f"{problem.cause}: {', '.join(names)}",
        site_ids=tuple(site.site_id for site in sites[:MAX_NAMED_SITE_COUNT]),
        site_count=len(sites),
    )


def _find_absent_sites(
    policy: Policy,
    roster: Roster,
    connected: Collection[int],
    software_versions: Mapping[int, str],
    is_due: bool,
    online: Collection[int],
) -> Problem | None:
    enrolled = {index: site for index, site in enumerate(roster.sites) if not site.is_revoked}
    counts = Counter(site.organization for index, site in enrolled.items() if index in connected)
    usable_count = sum(min(count, policy.max_sites_per_organization) for count in counts.values())
    if usable_count >= policy.min_survivors and len(counts) >= policy.min_organizations:
        return None
    absent = [index for index in enrolled if index not in connected]
    cause = (
        f"a sample can hold {usable_count} connected site(s) of {len(counts)} organization(s), "
        f"expected at least min_survivors={policy.min_survivors} and "
        f"min_organizations={policy.min_organizations}. {len(absent)} site(s) are not connected"
    )
    severity = Verdict.STALLED if is_due else Verdict.WARNING
    remedy = _CONNECTION_REMEDY
    if other_job_count := sum(index in online for index in absent):
        cause += f" for this job, and {other_job_count} of them run only other jobs or tasks"
        option = "--trainer " if policy.job == DEFAULT_JOB else f"--job {policy.job}="
        remedy = f"restart those with `{option}MODULE:FUNCTION`; for any others, {remedy}"
    if outdated_count := sum(software_versions.get(index) == "" for index in absent):
        remedy = (
            f"upgrade the {outdated_count} of them that run an older release; otherwise {remedy}"
        )
    problem = Problem(ProblemCode.TOO_FEW_SITES, cause, remedy, severity)
    return _name_sites(problem, roster, absent)


def _find_overdue_attempt(state: ClusterState, now: float) -> Problem | None:
    attempt = state.attempt
    if attempt is None or now < attempt.deadline + attempt.settings.round_seconds:
        return None
    return Problem(
        ProblemCode.ATTEMPT_OVERDUE,
        f"attempt {attempt.number} is still in phase {attempt.run.phase}, "
        f"{now - attempt.deadline:.0f} s after its deadline",
        f"read the log of {state.leader}, and restart that node",
        Verdict.STALLED,
        nodes=(state.leader,),
    )


def list_frozen_part_problems(roster: Roster, indexes: Collection[int]) -> list[Problem]:
    """`indexes` are of the connected sites that lack the frozen part."""
    if not indexes:
        return []
    problem = Problem(
        ProblemCode.FROZEN_PART_PENDING,
        f"{len(indexes)} site(s) join no round until they hold the model's frozen part",
        REMEDY_BY_EXCLUSION[Exclusion.FROZEN_PART_PENDING],
    )
    return [_name_sites(problem, roster, sorted(indexes))]


def list_refused_head_problems(roster: Roster, indexes: Collection[int]) -> list[Problem]:
    """`indexes` are of the connected sites that refuse the job's head."""
    if not indexes:
        return []
    problem = Problem(
        ProblemCode.SITES_AHEAD,
        f"{len(indexes)} site(s) are not sampled, because they have seen versions that the "
        "cluster lacks",
        REMEDY_BY_EXCLUSION[Exclusion.AHEAD_OF_CLUSTER],
    )
    return [_name_sites(problem, roster, sorted(indexes))]


def list_trainer_version_problems(
    policy: Policy, roster: Roster, stated_versions: Mapping[int, str | None], *, is_blocking: bool
) -> list[Problem]:
    """`stated_versions` are by roster index, of the connected sites that state another version."""
    if not stated_versions:
        return []
    counts = Counter(map(describe_trainer_version, stated_versions.values()))
    versions = [
        f"{count} state {name}" for name, count in counts.most_common(_MAX_NAMED_VERSION_COUNT)
    ]
    problem = Problem(
        ProblemCode.WRONG_TRAINER_VERSION,
        f"{len(stated_versions)} site(s) are not sampled, because the job requires "
        f"trainer_version={policy.trainer_version!r} ({', '.join(versions)})",
        REMEDY_BY_EXCLUSION[Exclusion.WRONG_TRAINER_VERSION],
        Verdict.STALLED if is_blocking else Verdict.WARNING,
    )
    return [_name_sites(problem, roster, sorted(stated_versions))]


def list_privacy_budget_problems(
    view: StateView, connected: Collection[int], spent_indexes: Collection[int], now: float
) -> list[Problem]:
    """Spent budgets are routine while the other sites fill a sample, and after training."""
    idle_seconds = get_idle_seconds(view.state, now)
    if not spent_indexes or idle_seconds == float("inf"):
        return []
    if can_fill_sample(view, set(connected) - set(spent_indexes)):
        return []
    is_due = view.state.attempt is None and idle_seconds <= 0
    problem = Problem(
        ProblemCode.PRIVACY_BUDGET_SPENT,
        f"too few connected sites remain for a sample, because {len(spent_indexes)} site(s) have "
        "no privacy budget for another upload",
        REMEDY_BY_EXCLUSION[Exclusion.PRIVACY_BUDGET],
        Verdict.STALLED if is_due else Verdict.WARNING,
    )
    return [_name_sites(problem, view.roster, sorted(spent_indexes))]


def list_evaluation_problems(view: StateView) -> list[Problem]:
    state = view.state
    if not view.policy.evaluate_every or state.is_archived:
        return []
    if not exceeds_evaluation_aborts(state):
        if state.job not in (state.failed_evaluation_jobs or ()):
            return []
        remedy = f"remove the cause that `secagg evaluations{format_job_option(state.job)}` shows"
        cause = "the latest scheduled evaluation failed"
        return [Problem(ProblemCode.EVALUATION_FAILED, cause, remedy)]
    cause = (
        f"scheduled evaluations wait, because {state.evaluation_abort_counts[state.job]} of their "
        "attempts spent privacy budget without a result"
    )
    remedy = (
        "remove the cause that `secagg task list` shows, and run "
        f"`secagg retry allow{format_job_option(state.job)}`"
    )
    return [Problem(ProblemCode.ATTEMPTS_ABORT, cause, remedy)]


def list_opening_problems(overdue_seconds: float, waiting_reason: str | None) -> list[Problem]:
    """For a wait that no result of `list_training_problems` explains."""
    if not overdue_seconds or waiting_reason is None:
        return []
    cause = f"no attempt has opened, {overdue_seconds:.0f} s after it was due"
    return [Problem(ProblemCode.ATTEMPT_OVERDUE, cause, waiting_reason, Verdict.STALLED)]


def list_blocked_leader_problems(state: ClusterState, blocked_seconds: float) -> list[Problem]:
    """The leader plans no step while it commits one. An open attempt has its own deadline."""
    if state.attempt is not None or blocked_seconds <= _MAX_COMMIT_SECONDS:
        return []
    return [
        Problem(
            ProblemCode.ATTEMPT_OVERDUE,
            f"no attempt can open, because a commit has been pending for {blocked_seconds:.0f} s",
            f"check that the disk of {state.leader} is writable and has free space, then restart "
            "that node",
            Verdict.STALLED,
            nodes=(state.leader,),
        )
    ]


def _list_undo_remedies(state: ClusterState, policy: Policy) -> Iterator[str]:
    """The authority's changes since the newest version, which can make every trainer fail."""
    head = state.head_manifest
    if state.signed_base is not None:
        yield (
            f"cancel the {state.signed_base.description} with "
            f"`secagg model revert --to {head.version}`"
        )
    if policy.trainer_config != head.trainer_config:
        yield f"check `secagg config show`, whose values have changed since version {head.version}"


def _find_aborts(state: ClusterState, policy: Policy, roster: Roster) -> Problem | None:
    record, abort_count = state.last_attempt, state.abort_count
    is_stalled = abort_count >= STALLED_ABORT_COUNT
    if record is None or record.abort_reason is None:
        return None
    if record.abort_reason in _SELF_CORRECTING_ABORTS and not is_stalled:
        return None
    problem = Problem(
        ProblemCode.ATTEMPTS_ABORT,
        f"{abort_count} consecutive attempt(s) aborted, the last with {record.abort_reason}",
        record.abort_message or "read the leader's log",
        Verdict.STALLED if is_stalled else Verdict.WARNING,
    )
    if record.abort_reason is AbortReason.OUTLIERS:
        return _describe_outliers(problem, record, roster)
    if record.abort_reason not in _MISSING_SITE_ABORTS or not record.exclusions:
        return problem
    reason, packed_indexes = max(record.exclusions.items(), key=lambda item: len(item[1]))
    indexes = unpack_indexes(packed_indexes)
    cause = f"{problem.cause}. It left out {len(indexes)} site(s) as {reason}"
    remedies = [REMEDY_BY_EXCLUSION[reason]]
    if reason in (Exclusion.TRAINING_FAILED, Exclusion.TRAINER_CRASHED):
        remedies += _list_undo_remedies(state, policy)
    problem = replace(problem, cause=cause, remedy="; or ".join(remedies))
    return _name_sites(problem, roster, indexes)


def _describe_charged_aborts(state: ClusterState, policy: Policy, roster: Roster) -> Problem:
    problem = _find_aborts(state, policy, roster) or Problem(
        ProblemCode.ATTEMPTS_ABORT,
        "The leader's log has the causes",
        "remove the cause of those aborts",
    )
    return replace(
        problem,
        cause=f"training waits, because {state.retry.charged_abort_count} attempts spent privacy "
        f"budget without a version. {problem.cause}",
        remedy=f"{problem.remedy}. Then run `secagg retry allow{format_job_option(state.job)}`",
        severity=Verdict.STALLED,
    )


def _describe_outliers(problem: Problem, record: AttemptRecord, roster: Roster) -> Problem:
    """The federation has too few other sites, so it waits until these are fixed or admitted.

    The abort message is the remedy: it names each size, its limit and the signed setting.
    """
    indexes = unpack_indexes(record.exclusions.get(Exclusion.OUTLIER, b""))
    cause = (
        f"{problem.cause}. Too few other sites remain, so training waits for {len(indexes)} "
        "outlier(s)"
    )
    return _name_sites(replace(problem, cause=cause), roster, indexes)


def list_change_problems(record: AttemptRecord | None) -> Iterator[Problem]:
    """Warn about the version that `record` published, also after training has ended."""
    if record is None or record.version is None:
        return
    if record.changed_site_count == 0:
        yield Problem(
            ProblemCode.MODEL_UNCHANGED,
            f"none of the {record.survivor_count} sites of version {record.version} changed the "
            "model",
            "check that the trainer returns the trained values, and that its learning rate is "
            "above 0",
        )
    if record.exposed_tensors:
        yield Problem(
            ProblemCode.TENSORS_EXPOSED,
            f"version {record.version} discloses the updates of tensors that only one or two "
            f"sites changed, such as {', '.join(record.exposed_tensors)}",
            "if these updates are confidential, make those sites return the tensors unchanged, or "
            "make more sites train them",
        )


def list_duplicate_problems(roster: Roster, indexes: Sequence[int]) -> Iterator[Problem]:
    if indexes:
        problem = Problem(
            ProblemCode.DUPLICATE_IDENTITY,
            f"{len(indexes)} site(s) are left out, because several processes use one identity",
            REMEDY_BY_EXCLUSION[Exclusion.DUPLICATE_IDENTITY],
        )
        yield _name_sites(problem, roster, indexes)


def list_organization_problems(
    roster: Roster, organizations: FailingOrganizations
) -> Iterator[Problem]:
    exclusions = organizations.list_exclusions(roster)
    for reason, _ in Counter(exclusions.values()).most_common():
        problem = Problem(
            ProblemCode.ORGANIZATION_LEFT_OUT,
            f"at least {MIN_MISSED_VERSION_COUNT} versions in a row left out every sampled site of "
            f"these organizations, most recently as {reason}",
            REMEDY_BY_EXCLUSION[reason],
        )
        indexes = [index for index, item in exclusions.items() if item is reason]
        yield _name_sites(problem, roster, indexes)


def list_node_problems(nodes: Sequence[NodeStatus], leader: str) -> Iterator[Problem]:
    for node in nodes:
        if node.certificate_expires_at is not None:
            expiry = datetime.fromtimestamp(node.certificate_expires_at, UTC)
            yield from list_certificate_problems(node.name, expiry)
        if node.degradation:
            yield Problem(
                ProblemCode.NODE_DEGRADED,
                f"{node.name} counts as lost, because {node.degradation}",
                _REPAIR_REMEDY if node.is_connected else _RESTART_REMEDY,
                nodes=(node.name,),
            )
        elif not node.is_connected and node.name != leader:
            yield Problem(
                ProblemCode.NODE_DOWN,
                f"{node.name} does not follow the leader",
                _RESTART_REMEDY,
                nodes=(node.name,),
            )
        elif node.is_removed:
            yield Problem(
                ProblemCode.NODE_DOWN,
                f"{node.name} has not caught up, so it cannot stand in for another replica",
                "keep the other replicas running; if this lasts, check its disk and its log",
                nodes=(node.name,),
            )
    versions = {node.name: node.software_version for node in nodes if node.software_version}
    if len(set(versions.values())) > 1:
        yield Problem(
            ProblemCode.MIXED_SOFTWARE,
            "the nodes run different releases: "
            + ", ".join(f"{name} {version}" for name, version in versions.items()),
            "upgrade and restart the nodes with the older one",
            nodes=tuple(versions),
        )


def list_capacity_problems(samples: Mapping[str, NodeSample]) -> Iterator[Problem]:
    for name, sample in sorted(samples.items()):
        if any(report.is_refusing_sites for report in sample.workers):
            yield Problem(
                ProblemCode.OPEN_FILE_LIMIT,
                f"{name} refuses further sites, because of its limit on open files",
                "raise its hard limit (`ulimit -n`, LimitNOFILE) or worker_count, and restart it",
                nodes=(name,),
            )


def list_job_error_problems(
    samples: Mapping[str, NodeSample], job: str, roster: Roster, site_indexes: Sequence[int]
) -> Iterator[Problem]:
    """The default job's status shows the nodes' errors of every job."""
    for name, sample in sorted(samples.items()):
        errors = {item for report in sample.reports for item in report.job_errors.items()}
        for failed_job, description in sorted(errors):
            if job in (DEFAULT_JOB, failed_job):
                yield Problem(
                    ProblemCode.JOB_ERROR,
                    f"the job {failed_job} has an error on {name}: {description}",
                    "read that node's log",
                    nodes=(name,),
                )
    if site_indexes:
        yield Problem(
            ProblemCode.JOB_ERROR,
            f"{len(site_indexes)} site(s) restarted this job after an error",
            "read the logs of these sites",
            site_ids=tuple(roster.sites[i].site_id for i in site_indexes[:MAX_NAMED_SITE_COUNT]),
            site_count=len(site_indexes),
        )
