"""Applies `find_privacy_violation` to the policies of all jobs, before the authority signs."""

from secagg.administration.authority.record import AuthorityState
from secagg.administration.privacy.policy import PRIVACY_KEYS
from secagg.administration.queries.client import ClusterClient
from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Policy, verify_policy
from secagg.protocol.operations import ClusterStatus
from secagg.protocol.tasks.permission import find_privacy_violation
from secagg.protocol.tasks.request import create_scheduled_template

_SHARED_KEYS = (*PRIVACY_KEYS, "evaluate_every", "evaluation_is_exact", "sample_size")
"""Whether a value of these is permitted depends on the other jobs."""


def list_recorded_policies(state: AuthorityState) -> dict[str, Policy]:
    """Include the jobs that the cluster does not list, because a node could hide one."""
    return {job: state.select_job(job).policy for job in (DEFAULT_JOB, *state.jobs)}


async def require_recorded_jobs(
    client: ClusterClient, status: ClusterStatus, state: AuthorityState
) -> None:
    """Refuse a record that lacks a job of the cluster, or that job's policy."""
    policies = list_recorded_policies(state)
    for job in status.job_names:
        job_status = status if job == status.job else await client.select_job(job).get_status()
        key = state.operator_config.authority_key
        installed, recorded = verify_policy(key, job_status.signed_policy, job), policies.get(job)
        if recorded is None or (recorded.serial <= installed.serial and recorded != installed):
            raise ConfigurationError(
                f"this authority directory lacks the policy of job={job!r}, as after its restore, "
                "and cannot check the privacy limits of all jobs. Nothing was changed; run "
                "`secagg authority sync` first"
            )


async def review_policy_change(
    client: ClusterClient, status: ClusterStatus, previous: AuthorityState, state: AuthorityState
) -> list[str]:
    """Apply `check_policy_change` to the job of `status`. Nothing may delay a revocation."""
    old_policy, policy = (item.select_job(status.job).policy for item in (previous, state))
    if state.roster.revoked_keys == previous.roster.revoked_keys and any(
        getattr(old_policy, key) != getattr(policy, key) for key in _SHARED_KEYS
    ):
        await require_recorded_jobs(client, status, previous)
    return check_policy_change(previous, state, status.job)


def _list_evaluation_violations(state: AuthorityState) -> dict[str, str]:
    policies, violations = list_recorded_policies(state).values(), {}
    for policy in (item for item in policies if item.evaluate_every):
        request = create_scheduled_template(policy)
        if violation := find_privacy_violation(request, policies, is_scheduled=True):
            violations[policy.job] = violation
    return violations


def check_policy_change(previous: AuthorityState, state: AuthorityState, job: str) -> list[str]:
    """Refuse a policy of `job` that newly schedules forbidden evaluations.

    Return a note for each other job whose evaluations it forbids, so that adding privacy always
    succeeds. The leader then fails those evaluations.
    """
    if (previous.signed_policy, previous.jobs) == (state.signed_policy, state.jobs):
        return []
    known, notes = _list_evaluation_violations(previous), []
    for name, violation in _list_evaluation_violations(state).items():
        if name == job and name not in known:
            raise ConfigurationError(f"cannot schedule evaluations: {violation}")
        if name not in known:
            notes.append(f"The scheduled evaluations of the job {name} now fail: {violation}.")
    return notes
