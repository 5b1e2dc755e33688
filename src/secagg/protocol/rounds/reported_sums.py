"""The opened sets that sites report with their keys. After a restore, only they know them."""

from collections import defaultdict
from collections.abc import Mapping

from secagg.protocol.descriptor import RunContext
from secagg.protocol.rounds.known_sums import KnownSums, is_possible_set


def select_credible_sums(context: RunContext, reports: Mapping[int, KnownSums]) -> KnownSums:
    """`reports` are by position.

    One faulty site must not stop training, so a set needs two witnesses, of two organizations if
    the policy has them. Members whose refusal would abort the run anyway are believed alone.
    """
    witnesses: dict[bytes, set[int]] = defaultdict(set)
    for position, sums in sorted(reports.items()):
        for item in sums.revealed_sets:
            witnesses[item].add(position)
    members = reports.keys() & set(context.committee)

    def is_credible(item: bytes, positions: set[int]) -> bool:
        if not is_possible_set(item):
            return False
        organizations = {context.sites[position].organization for position in positions}
        return len(members - positions) < context.parameters.threshold or (
            len(positions) >= 2 and len(organizations) >= min(2, context.policy.min_organizations)
        )

    return KnownSums(
        tuple(item for item, positions in witnesses.items() if is_credible(item, positions))
    )
