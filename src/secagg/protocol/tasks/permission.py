"""What a federation with private jobs permits beside their rounds.

Sites have one budget for all jobs and tasks. So while any job is private, a task is either private
under the assumptions of every such job, or explicitly exact. The authority applies this rule before
it signs a task or a policy, and the leader applies it to the installed policies before any task.
"""

from collections.abc import Iterable

from secagg.protocol.jobs import format_job_option
from secagg.protocol.membership import Policy
from secagg.protocol.tasks.request import TaskRequest


def find_privacy_violation(
    request: TaskRequest, policies: Iterable[Policy], *, is_scheduled: bool = False
) -> str | None:
    """Return why `policies`, which are those of all jobs, forbid `request`, or None.

    A scheduled evaluation has the budget and the colluders of its job's rounds.
    """
    private_policies = [item for item in policies if item.is_private]
    if not private_policies:
        return None
    largest = max(private_policies, key=lambda item: item.dp_max_rho)
    if (privacy := request.privacy) is None:
        if request.waives_privacy:
            return None
        remedy = "Add noise with --dp-clip-norm NAME=NORM for each name, or sign --exact"
        if is_scheduled:
            remedy = (
                f"Give the job {request.job} differential privacy, or run `secagg settings set "
                f"DIRECTORY{format_job_option(request.job)}` with evaluation_is_exact=true or "
                "evaluate_every=never"
            )
        return (
            f"the job {largest.job} has differential privacy, and no epsilon would cover exact "
            f"sums. {remedy}"
        )
    if privacy.max_rho > largest.dp_max_rho:
        return (
            f"dp_max_epsilon={privacy.max_epsilon:g} at dp_delta={privacy.delta} exceeds the "
            f"budget of the job {largest.job}, dp_max_epsilon={largest.dp_max_epsilon} at "
            f"dp_delta={largest.dp_delta}. Sites have one budget, so raise that setting first"
        )
    if is_scheduled:
        return None
    for policy in sorted(private_policies, key=lambda item: -item.max_colluding_sites):
        suffix = f"would void the guarantee of the job {policy.job}"
        if policy.max_colluding_sites > request.max_colluding_sites:
            return (
                f"max_colluding_sites={request.max_colluding_sites} {suffix}: expected at least "
                f"{policy.max_colluding_sites}"
            )
        if policy.threat_model == "malicious" != request.threat_model:
            return f"threat_model={request.threat_model} {suffix}"
        if policy.covers_organizations and not request.covers_organizations:
            return f"noise that does not allow for a whole organization {suffix}"
    return None
