"""The text of the aborts that can stop training. Each names the cause and the remedy."""

from collections.abc import Iterable, Mapping

from secagg.protocol.descriptor import RunContext
from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.view import RunView
from secagg.protocol.vector.outliers import Size, describe_remedy
from secagg.protocol.verdict import MAX_NAMED_SITE_COUNT

_RETRAINED_EXCLUSIONS = {Exclusion.RESULT_CHANGED, Exclusion.RESULT_UNKNOWN}


def _format_site_ids(site_ids: list[str]) -> str:
    omitted_count = len(site_ids) - MAX_NAMED_SITE_COUNT
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return f"site_ids={site_ids[:MAX_NAMED_SITE_COUNT]}{suffix}"


def format_sites(context: RunContext, positions: Iterable[int]) -> str:
    return _format_site_ids([context.sites[position].site_id for position in sorted(positions)])


def describe_phase_failure(phase: Phase, cause: str) -> str:
    return (
        f"phase {phase} failed: {cause}; the round is retried. "
        "`secagg status` lists the missing sites"
    )


def describe_deferral(context: RunContext, late_positions: Iterable[int]) -> str:
    return (
        f"the last trainers left too little time for the uploads of "
        f"{format_sites(context, late_positions)}, and no earlier round predicted a plan under "
        "which they could start sooner; no action is needed, the next attempt uploads these results"
    )


def describe_early_plan_mismatch(cause: str) -> str:
    return (
        f"uploads started under a plan from the previous round, but {cause}; "
        "no action is needed, the retry measures its plan"
    )


def describe_outliers(run: RunView, sizes: Mapping[int, Size], set_error: str) -> str:
    """`sizes` has the exceeded size for each outlier's position."""
    causes: list[str] = []
    remedies: dict[str, None] = {}
    for size in sorted(set(sizes.values())):
        positions = [position for position, item in sizes.items() if item is size]
        # A site checks the signed maximum before it reports, and the measured limits afterward.
        if size in run.limits and any(run.reporters[position] for position in positions):
            limit, remedy = f"limit={run.limits[size]:.3g}", describe_remedy(size)
        else:
            setting = "max_sample_count" if size is Size.SAMPLE_COUNT else "max_update_norm"
            limit, remedy = f"the policy's {setting}", f"sign a higher {setting}"
        causes.append(f"the {size} of {format_sites(run.context, positions)} exceeds {limit}")
        remedies[remedy] = None
    return (
        f"training waits for outliers: {'; '.join(causes)}. Without them, {set_error}. Each such "
        "site's log states its size. Fix its trainer or its data. If its result is correct, "
        + ", and ".join(remedies)
    )


def describe_retry_refusal(
    context: RunContext, rule: RetryRule, positions: Iterable[int], reasons: Iterable[Exclusion]
) -> str:
    """`positions` are the available sites, and `reasons` those of the others."""
    indexes = {context.sample[position] for position in positions}
    cause = (
        f"it can record no more than the {len(rule.revealed_sets)} sums of this round"
        if rule.is_full
        else "with the sums already revealed on this base, theirs would expose the results of "
        f"{_format_site_ids(rule.list_exposed_sites(indexes))}"
    )
    remedy = (
        "The others have trained again and cannot send their earlier results, so"
        if (distinct_reasons := set(reasons)) and distinct_reasons <= _RETRAINED_EXCLUSIONS
        else "The retry leaves out more sites if it can spare them. Otherwise bring back the "
        "missing sites, or"
    )
    return (
        f"the retry rule permits no survivor set of the {len(indexes)} remaining sites: "
        f"{cause}. {remedy} accept the exposure with `secagg retry allow`"
    )
