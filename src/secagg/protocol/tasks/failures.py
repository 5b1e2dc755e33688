"""Why a task has no result, or omits sites, in words that tell the operator what to do."""

from collections import Counter
from collections.abc import Mapping, Sequence

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Roster
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.tasks.request import TaskRequest

_MAX_NAMED_SITE_COUNT = 5
_DESCRIPTIONS = {
    TaskExclusion.NOT_OFFERED: "not running the task",
    TaskExclusion.NOT_CONNECTED: "not connected",
    TaskExclusion.UNAVAILABLE: "outside their available hours",
    TaskExclusion.NOT_SAMPLED: "not sampled",
    TaskExclusion.NO_GROUP: "in no usable fixed group",
    TaskExclusion.INCOMPLETE_GROUP: "omitted with another site of the same fixed group",
    TaskExclusion.FUNCTION_FAILED: "whose function failed or returned an invalid value",
    TaskExclusion.TIMED_OUT: "timed out",
    TaskExclusion.OTHER_LAYOUT: "with other names or shapes than most sites",
    TaskExclusion.RESTARTED: "restarted during the task",
    TaskExclusion.REFUSED_REQUEST: "refusing a request",
    TaskExclusion.INVALID_ANSWER: "with an invalid answer",
    TaskExclusion.MASKING_FAILED: "whose masks or shares were wrong",
    TaskExclusion.FAULT_ISOLATION: "omitted after corrupt sums",
    TaskExclusion.PRIVACY_BUDGET: "without privacy budget for another upload",
    TaskExclusion.REQUIRES_NOISE: "refusing an exact sum, because they have a privacy budget",
}
_LOGGED_AT_SITE = {
    TaskExclusion.FUNCTION_FAILED,
    TaskExclusion.OTHER_LAYOUT,
    TaskExclusion.REFUSED_REQUEST,
}


def find_sample_error(request: TaskRequest, organizations: Sequence[str]) -> str | None:
    """Return why sites of `organizations`, one item for each site, are too few for a sum."""
    if len(organizations) < request.min_sample_size:
        cause = (
            f"{len(organizations)} site(s) can be counted, "
            f"expected at least {request.min_sample_size}"
        )
        if request.max_colluding_sites + 2 == request.min_sample_size > request.min_site_count:
            cause += f" for max_colluding_sites={request.max_colluding_sites}"
        return cause
    if len(set(organizations)) < request.min_organizations:
        return (
            f"{len(set(organizations))} organization(s) can be counted, "
            f"expected at least min_organizations={request.min_organizations}"
        )
    [(name, site_count)] = Counter(organizations).most_common(1)
    if request.covers_organizations and site_count > len(organizations) - 2:
        return (
            f"the organization {name} has {site_count} of the {len(organizations)} site(s) that "
            "can be counted, expected at least 2 other sites"
        )
    return None


def describe_exclusions(
    roster: Roster,
    exclusions: Mapping[TaskExclusion, Sequence[int]],
    unlisted_counts: Mapping[TaskExclusion, int] | None = None,
) -> list[str]:
    """Return one line for each reason."""
    lines = []
    for reason in filter(exclusions.get, TaskExclusion):
        indexes = exclusions[reason]
        named = [index for index in indexes[:_MAX_NAMED_SITE_COUNT] if index < len(roster.sites)]
        names = [roster.sites[index].site_id for index in named]
        names += ["..."] * (len(indexes) > len(named))
        site_count = len(indexes) + (unlisted_counts or {}).get(reason, 0)
        lines.append(f"{site_count} site(s) {_DESCRIPTIONS[reason]}: {', '.join(names)}")
    return lines


def describe_failure(
    request: TaskRequest,
    roster: Roster,
    cause: str,
    exclusions: Mapping[TaskExclusion, Sequence[int]],
    *,
    is_scheduled: bool,
) -> str:
    lines = [cause, *(f"  {line}" for line in describe_exclusions(roster, exclusions))]
    if TaskExclusion.NOT_OFFERED in exclusions:
        option = "--evaluator " if request.is_evaluation else f"--task {request.name}="
        if (jobs := request.list_model_jobs()) not in ([], [DEFAULT_JOB]):
            option = "MODULE:FUNCTION ".join(f"--evaluator {job}=" for job in jobs)
        lines.append(f"A site takes part with `secagg site run ... {option}MODULE:FUNCTION`.")
    if TaskExclusion.PRIVACY_BUDGET in exclusions:
        lines.append("See `secagg privacy report`. A larger noise multiplier costs less budget.")
    if TaskExclusion.REQUIRES_NOISE in exclusions:
        remedy = "Add noise with --dp-clip-norm, or sign --exact"
        if is_scheduled:
            remedy = "Give this job differential privacy, or set evaluation_is_exact=true"
        lines.append(f"{remedy}, which no epsilon covers.")
    if _LOGGED_AT_SITE.intersection(exclusions):
        lines.append("Each site's log has the cause of its withdrawal.")
    if {TaskExclusion.REQUIRES_NOISE, TaskExclusion.INCOMPLETE_GROUP} <= exclusions.keys():
        lines.append("The task ended before the omitted sites had to answer; they may refuse too.")
    elif {TaskExclusion.NO_GROUP, TaskExclusion.INCOMPLETE_GROUP}.intersection(exclusions):
        option = "evaluation_accepts_disclosure=true" if is_scheduled else "--accept-disclosure"
        lines.append(
            "Only complete fixed groups are counted. `secagg authority regroup` changes them, and "
            f"{option} counts every site; each can disclose a site's values."
        )
    return "\n".join(lines)
