"""The sums that sites report with their keys. After a restore, only they know them."""

import statistics
from collections import defaultdict
from collections.abc import Mapping

from secagg.protocol.descriptor import RunContext
from secagg.protocol.messages import KeysAnswer
from secagg.protocol.rounds.known_sums import KnownSums, truncate_possible_sets
from secagg.protocol.rounds.retry_rule import RetryRule, merge_inferred_sums
from secagg.protocol.wire import unpack_indexes


def select_reported_sums(
    context: RunContext,
    answers: Mapping[int, KeysAnswer],
    known_sums: KnownSums,
    *,
    includes_forks: bool,
) -> KnownSums:
    """Return the sets to add to `known_sums`. `answers` are by position."""
    sums = select_enforced_sums(context, answers)
    is_signed = context.descriptor.signed_base is not None
    forked = {
        key: item.forked_sums if includes_forks else KnownSums() for key, item in answers.items()
    }
    similar = {key: item.similar_sums for key, item in answers.items()}
    if not is_signed:
        similar = {key: item.merge_sums(forked[key]) for key, item in similar.items()}
    sums = merge_inferred_sums(
        context, known_sums.merge_sums(sums), _select_credible_sums(context, similar)
    )
    if is_signed:  # The origin of a replacement is an estimate, so its set must stay permitted.
        for item in _select_credible_sums(context, forked).revealed_sets:
            if RetryRule(context, sums).is_permitted(set(unpack_indexes(item))):
                sums = sums.merge_sums(KnownSums((item,)))
    return sums.subtract_sums(known_sums)


def select_possible_sets(
    context: RunContext, answers: Mapping[int, KeysAnswer], recent_sets: tuple[bytes, ...] = ()
) -> tuple[bytes, ...]:
    """Return the credible `possible_sets` by their median rank, then the leader's `recent_sets`."""
    ranks: dict[bytes, list[int]] = defaultdict(list)
    for answer in answers.values():
        for rank, item in enumerate(answer.possible_sets):
            ranks[item].append(rank)
    reports = {key: KnownSums((), item.possible_sets) for key, item in answers.items()}
    items = _select_credible_sums(context, reports).trailer_sets
    ranked = sorted(items, key=lambda item: statistics.median(ranks[item]))
    return truncate_possible_sets(dict.fromkeys((*ranked, *recent_sets)))


def select_enforced_sums(context: RunContext, answers: Mapping[int, KeysAnswer]) -> KnownSums:
    """Return the sums against which the members check a statement, before any waiver."""
    return _select_credible_sums(context, {key: item.known_sums for key, item in answers.items()})


def _select_credible_sums(context: RunContext, reports: Mapping[int, KnownSums]) -> KnownSums:
    """`reports` are by position. The result's `trailer_sets` include its `revealed_sets`.

    One faulty site must not stop training, so a set needs two reporters, of two organizations if
    the policy has them. Members whose refusal would abort the run anyway are believed alone.
    """
    revealers: dict[bytes, set[int]] = defaultdict(set)
    reporters: dict[bytes, set[int]] = defaultdict(set)
    for position, sums in sorted(reports.items()):
        for item in sums.revealed_sets:
            revealers[item].add(position)
        for item in sums.revealed_sets + sums.trailer_sets:
            reporters[item].add(position)
    members = reports.keys() & set(context.committee)

    def is_credible(item: bytes, positions: set[int]) -> bool:
        if not item or len(item) % 4 or not _is_ascending(unpack_indexes(item)):
            return False
        organizations = {context.sites[position].organization for position in positions}
        return len(members - positions) < context.parameters.threshold or (
            len(positions) >= 2 and len(organizations) >= min(2, context.policy.min_organizations)
        )

    return KnownSums(
        tuple(item for item, positions in revealers.items() if is_credible(item, positions)),
        tuple(item for item, positions in reporters.items() if is_credible(item, positions)),
    )


def _is_ascending(indexes: list[int]) -> bool:
    return indexes == sorted(set(indexes))
