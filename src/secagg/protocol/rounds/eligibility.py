"""Which of a job's connected sites a draw may take, from their reports.

A sample has a fixed size, so a draw fills it with other sites if too few are eligible. Such a site
applies the same rules itself and withdraws, so a stale report costs nothing but that site.
"""

from collections import Counter
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from secagg.protocol.messages import Report
from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.view import StateView
from secagg.protocol.trainer_version import matches_trainer_version

_CLOSING_TOLERANCE_SECONDS = 2.0
"""A report's delay must not make it differ from the previous one, or nodes would forward each."""
_CONDITIONS = {
    Exclusion.NO_TRAINER: "have a trainer for this job",
    Exclusion.AHEAD_OF_CLUSTER: "accept the newest version",
    Exclusion.CLOSED: "are open for a whole round",
    Exclusion.WRONG_TRAINER_VERSION: "state the required trainer_version",
    Exclusion.PRIVACY_BUDGET: "have privacy budget left",
    Exclusion.FROZEN_PART_PENDING: "have downloaded the frozen part",
}


def anchor_closing_time(report: Report, previous: Report | None, now: float) -> Report:
    """Replace `open_seconds` by a time of the cluster's clock, which a site does not know."""
    closes_at = now + report.open_seconds if report.open_seconds else 0.0
    known_time = previous.closes_at if previous else None
    if known_time is not None and abs(closes_at - known_time) < _CLOSING_TOLERANCE_SECONDS:
        closes_at = known_time
    return replace(report, open_seconds=None, closes_at=closes_at)


def has_other_eligibility(report: Report, previous: Report | None) -> bool:
    """Whether the leader needs `report` at once, even from an idle site."""
    previous = previous or Report()
    return (
        report.frozen_digest != previous.frozen_digest
        or report.refuses_head != previous.refuses_head
        or report.spent_rho != previous.spent_rho
        or report.closes_at != previous.closes_at
        or report.has_trainer != previous.has_trainer
        or report.trainer_version != previous.trainer_version
    )


def find_ineligibility(
    presence: Presence, index: int, view: StateView, opens_at: float
) -> Exclusion | None:
    """Return why an attempt that opens at `opens_at` cannot count the site, or None.

    The window must last until the attempt's deadline, because committee members answer until then.
    """
    report = presence.get_report(index)
    if not report.has_trainer:
        return Exclusion.NO_TRAINER
    if report.refuses_head:
        return Exclusion.AHEAD_OF_CLUSTER
    if not matches_trainer_version(view.policy.trainer_version, report.trainer_version):
        return Exclusion.WRONG_TRAINER_VERSION
    if presence.spending.is_budget_spent(view.policy, index):
        return Exclusion.PRIVACY_BUDGET
    ends_at = opens_at + view.state.settings.round_seconds
    if report.closes_at is not None and report.closes_at < ends_at:
        return Exclusion.CLOSED
    frozen = view.state.base_manifest.frozen
    if frozen is not None and report.frozen_digest != frozen.digest:
        return Exclusion.FROZEN_PART_PENDING
    return None


def list_ineligible_sites(
    presence: Presence, indexes: Iterable[int], view: StateView, opens_at: float
) -> dict[int, Exclusion]:
    return {
        index: reason
        for index in indexes
        if (reason := find_ineligibility(presence, index, view, opens_at))
    }


def select_eligible_sites(
    presence: Presence, indexes: Collection[int], view: StateView, opens_at: float
) -> Collection[int]:
    ineligible = list_ineligible_sites(presence, indexes, view, opens_at)
    return {index for index in indexes if index not in ineligible} if ineligible else indexes


def list_declining_sites(presence: Presence, view: StateView, now: float) -> set[int]:
    """Return the connected sites that would refuse an attempt even after a short wait."""
    indexes = filter(presence.has_report, presence.connected)
    reasons = list_ineligible_sites(presence, indexes, view, now)
    return {index for index in reasons if reasons[index] is not Exclusion.FROZEN_PART_PENDING}


def can_fill_sample(view: StateView, indexes: Iterable[int]) -> bool:
    """Whether these sites alone could publish a version."""
    roster, policy = view.roster, view.policy
    counts = Counter(
        roster.sites[item].organization for item in indexes if roster.is_enrolled(item)
    )
    usable_count = sum(min(count, policy.max_sites_per_organization) for count in counts.values())
    return usable_count >= policy.min_survivors and len(counts) >= policy.min_organizations


def describe_ineligible_sites(presence: Presence, view: StateView, now: float) -> str | None:
    """Return why no attempt can open, if the connected sites would suffice but for these rules."""
    connected, policy = presence.connected, view.policy
    if not (reasons := list_ineligible_sites(presence, connected, view, now)):
        return None
    if can_fill_sample(view, set(connected) - reasons.keys()):
        return None
    conditions = [text for reason, text in _CONDITIONS.items() if reason in reasons.values()]
    return (
        f"{len(connected) - len(reasons)} of {len(connected)} connected sites "
        f"{' and '.join(conditions)}, expected at least min_survivors={policy.min_survivors} of "
        f"min_organizations={policy.min_organizations}"
    )
