"""The sums on other bases that a site reports with its keys.

No comparison recognizes every edit, so a replacement may be a copy of any recorded model.
Distances only rank those models, and decide for which sum a round may wait.
"""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from secagg.protocol.descriptor import RunContext
from secagg.protocol.rounds.known_sums import (
    MAX_POSSIBLE_SET_COUNT,
    BaseId,
    KnownSums,
    truncate_possible_sets,
)
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import pack_positions, unpack_indexes
from secagg.site.base_records import (
    SIMILAR_STEP_FRACTION,
    BaseRecord,
    create_sketched_record,
    find_similar_digests,
    get_record,
    insert_record,
    merge_record_sums,
)
from secagg.site.model_sketch import (
    compute_sketch_distance,
    compute_sketch_norm,
    compute_step_distance,
    find_dense_buckets,
    has_equal_layout,
)
from secagg.site.value_histogram import (
    compute_histogram_distance,
    has_common_values,
    is_significantly_nearer,
    is_significantly_smaller,
    subtract_histograms,
)

Step = tuple[BaseRecord, BaseRecord]
_MAX_RELATED_DISTANCE = 1 / 2
"""Of a sketch's norm. Independent models are about 1.4 norms apart."""


class RelatedSums(NamedTuple):
    """The fields of a `KeysAnswer` with these names."""

    similar_sums: KnownSums
    forked_sums: KnownSums
    possible_sets: tuple[bytes, ...]


def _iterate_steps(records: Sequence[BaseRecord]) -> Iterator[Step]:
    sketched = {item.base: item for item in records if item.has_sketch}
    for item in sketched.values():
        if item.predecessor in sketched:
            yield sketched[item.predecessor], item


def _iterate_ancestors(records: Sequence[BaseRecord], record: BaseRecord) -> Iterator[BaseRecord]:
    while record.predecessor:
        yield (record := get_record(records, record.predecessor))


def _find_frozen_bases(records: Sequence[BaseRecord]) -> set[BaseId]:
    """Return the bases that training left unchanged. One without a successor has its last step."""
    steps = [(start.base, end.base) for start, end in _iterate_steps(records)]
    changed = {start for start, end in steps if start.model_digest != end.model_digest}
    return {base for step in steps if step[0] not in changed for base in step} - changed


def _compute_relative_distance(base: BaseRecord, other: BaseRecord) -> float:
    pair = base.model_sketch, other.model_sketch
    buckets = find_dense_buckets(*pair, pair)
    if norm := compute_sketch_norm(base.model_sketch, buckets):
        return compute_sketch_distance(*pair, buckets) / norm
    return math.inf


def _list_other_layouts(records: Sequence[BaseRecord], base: BaseRecord) -> list[BaseRecord]:
    """Return the records whose sketches cannot be compared with that of the sketched `base`."""
    sketched = (item for item in records if item.has_sketch)
    return [item for item in sketched if not has_equal_layout(base.model_sketch, item.model_sketch)]


def _has_replacement(records: Sequence[BaseRecord], base: BaseRecord) -> bool:
    """Whether `records` show a replacement. If so, any of them may be an edited copy of `base`."""
    return any(item.origin_digest for item in records) or bool(_list_other_layouts(records, base))


def _is_related_model(base: BaseRecord, other: BaseRecord) -> bool:
    is_near = _compute_relative_distance(base, other) < _MAX_RELATED_DISTANCE
    return is_near or has_common_values(base.histogram, other.histogram)


def _may_undo_edit(records: Sequence[BaseRecord], base: BaseRecord) -> bool:
    """Whether a model related to `base` has an origin, or any record has another layout."""
    return bool(_list_other_layouts(records, base)) or any(
        item.base.model_digest != base.base.model_digest and _is_related_model(base, item)
        for item in records
        if item.has_sketch and item.origin_digest
    )


def _rank_models(records: Sequence[BaseRecord], base: BaseRecord) -> tuple[list[BaseRecord], bool]:
    """Return the other records, the nearest first, and whether `base` copies that one.

    It does if its histogram is significantly nearer than that of an adjacent or the next model.
    """
    ranked = [item for item in records if item.has_sketch and item.base != base.base]
    ranked.sort(key=lambda item: compute_histogram_distance(base.histogram, item.histogram))
    pairs = [pair for step in _iterate_steps(ranked) for pair in (step, step[::-1])]
    if any(
        near.base.model_digest == ranked[0].base.model_digest
        and has_common_values(base.histogram, near.histogram)
        and is_significantly_nearer(base.histogram, near.histogram, far.histogram)
        for near, far in (*pairs, *itertools.pairwise(ranked[:2]))
    ):
        return ranked, True

    # A change of every value leaves nothing of the histogram, but it keeps the positions.
    return sorted(ranked, key=lambda item: _compute_relative_distance(base, item)), False


def _list_edited_copies(records: Sequence[BaseRecord], head: BaseRecord) -> list[BaseRecord]:
    """Return the replacements of the unsigned `head` that copy it. A restore undoes them."""
    copies = []
    for item in records if head.has_sketch else ():
        is_replacement = item.has_sketch and item.origin_digest and not item.predecessor
        if is_replacement and item.base.version == head.base.version and item.base != head.base:
            ranked, is_copy = _rank_models(insert_record(records, head), item)
            if is_copy and ranked[0].base == head.base:
                copies.append(item)
    return copies


def _is_repeated_step(step: Step, earlier: Step) -> bool:
    """An edit cancels out of a step, so an edited model repeats the steps of its original."""
    change, earlier_change = (
        subtract_histograms(end.histogram, start.histogram) for start, end in (step, earlier)
    )
    # Either step may have further values, which the edit added or removed.
    if any(
        is_significantly_smaller(change - earlier_change, item) for item in (change, earlier_change)
    ):
        return True
    is_origin = step[0].origin_digest == earlier[0].base.model_digest
    if not (is_origin and _is_related_model(step[0], earlier[0])):
        return False  # By position, any two steps of a slowly changing gradient are close.
    pair, earlier_pair = ((start.model_sketch, end.model_sketch) for start, end in (step, earlier))
    buckets = find_dense_buckets(pair[0], earlier_pair[0], pair)
    distance = compute_step_distance(pair, earlier_pair, buckets)
    return distance < SIMILAR_STEP_FRACTION * compute_sketch_distance(*earlier_pair, buckets)


def create_compared_record(
    records: Sequence[BaseRecord], base: BaseId, model: Model, signed_base: SignedBase | None
) -> BaseRecord:
    """Return the sketched record of `base`, with its `origin_digest`."""
    if (record := get_record(records, base)).has_sketch:
        return record
    record = create_sketched_record(records, base, model, is_signed=signed_base is not None)
    for item in records if signed_base else ():
        if item.base.model_digest == base.model_digest and item.origin_digest:
            return replace(record, origin_digest=item.origin_digest)
    origins: list[BaseRecord] = []
    edits = records
    if signed_base and any(
        item.has_sketch and item.base.model_digest == base.model_digest for item in records
    ):  # A recorded model needs an origin only if it was replaced.
        edits = [item for item in records if item.base.version == signed_base.source_version]
        edits += _list_other_layouts(records, record)
    if signed_base and (signed_base.source_version is None or _may_undo_edit(edits, record)):
        origins, _ = _rank_models(records, record)
    elif record.predecessor and (start := get_record(records, record.predecessor)).origin_digest:
        # Each earlier step is repeated once at most, so that an oscillation ends the sequence.
        ancestors = list(_iterate_ancestors(records, record))
        used = {key for item in ancestors for key in (item.origin_digest, item.base.model_digest)}
        steps = (step for step in _iterate_steps(records) if step[1].base.model_digest not in used)
        origins = [step[1] for step in steps if _is_repeated_step((start, record), step)]
    if not signed_base and not origins:
        origins = _list_edited_copies(records, record)
    return replace(record, origin_digest=origins[0].base.model_digest) if origins else record


def _can_repeat_set(records: Sequence[BaseRecord], context: RunContext, item: bytes) -> bool:
    """Whether this run admits the set `item`, and its sites were all in the newest sum."""
    newest = next(sets[-1] for record in records if (sets := record.sums.revealed_sets))
    indexes = set(unpack_indexes(item))
    if not indexes <= set(unpack_indexes(newest)).intersection(context.sample):
        return False
    bitmap = pack_positions((context.position_by_index[index] for index in indexes), context.size)
    return context.find_survivor_error(context.unpack(bitmap)) is None


def _precedes_revocation(
    records: Sequence[BaseRecord], context: RunContext, record: BaseRecord
) -> bool:
    """Whether `record` has no successor, and has a sum with a site that was revoked since.

    An edit of its unrecorded successor looks like a copy of it, and would wait for that site.
    """
    if any(item.predecessor == record.base for item in records):
        return False
    revoked = {index for index, site in enumerate(context.roster.sites) if site.is_revoked}
    return bool(revoked) and any(
        revoked.intersection(unpack_indexes(item)) for item in record.sums.revealed_sets
    )


def _has_conflict(context: RunContext, revealed_sets: tuple[bytes, ...], item: bytes) -> bool:
    rule, indexes = RetryRule(context, KnownSums(revealed_sets)), set(unpack_indexes(item))
    return any(rule.compute_shortfall(minimum, indexes) for minimum in rule.required_differences)


def find_related_sums(
    records: Sequence[BaseRecord], context: RunContext, base: BaseId
) -> RelatedSums:
    """Only a signed base, a recovery or a repetition returns to an earlier model.

    The leader knows of the last two. Otherwise training that has converged stays outside the rule.
    """
    record, signed_base = get_record(records, base), context.descriptor.signed_base
    others = [item for item in records if item.base != base]
    if signed_base is None:  # These would count in every later round of a stationary model.
        ignored = {item for item in _find_frozen_bases(records) if item.version < base.version}
        others = [item for item in others if item.base not in ignored]

    def merge_sums(digests: set[bytes]) -> KnownSums:
        return merge_record_sums(item for item in others if item.base.model_digest in digests)

    digests = find_similar_digests(records, base)
    similar_sums = merge_sums(digests)
    possible = [item for item in others if item.origin_digest in digests]
    if record.has_sketch and _has_replacement(records, record):
        possible += _rank_models(records, record)[0]
    # No site has trained on a head that was replaced, so a revert to it has no similar record.
    is_unknown_model = signed_base and (
        signed_base.source_version is None
        or (record.has_sketch and not similar_sums and _may_undo_edit(records, record))
    )
    if is_unknown_model and record.has_sketch:
        possible, is_copy = _rank_models(records, record)
        if is_copy and not _precedes_revocation(records, context, possible[0]):
            origin_sums = merge_sums(find_similar_digests(possible, possible[0].base))
        else:  # The nearest model may be the head, which has no sum.
            related = (item for item in possible[:2] if _is_related_model(record, item))
            nearest = () if similar_sums else merge_record_sums(related).revealed_sets[:1]
            origin_sums = KnownSums(
                tuple(item for item in nearest if _can_repeat_set(records, context, item))
            )
    else:
        copies = (item for item in records if item.base.model_digest == base.model_digest)
        edited_copies = [] if signed_base else _list_edited_copies(records, record)
        origin_sums = merge_sums(
            {item.origin_digest for item in copies if item.origin_digest and item.predecessor}
            | {item.base.model_digest for item in edited_copies}
        )
    # A base without a recorded sum takes an entry too, or every site would report its own sets.
    entries = dict.fromkeys(
        entry
        for item in possible
        for entry in item.sums.revealed_sets + item.sums.trailer_sets or (item.base,)
    )
    # A set that conflicts with a sum on this model is from an unrelated one, or exposed already.
    # It would rule out the repetition of that sum, which reveals nothing.
    repeated_sets = () if is_unknown_model else similar_sums.revealed_sets
    possible_sets = truncate_possible_sets(
        item
        for item in list(entries)[:MAX_POSSIBLE_SET_COUNT]
        if isinstance(item, bytes) and not _has_conflict(context, repeated_sets, item)
    )
    if signed_base:
        return RelatedSums(similar_sums, origin_sums, possible_sets)
    return RelatedSums(KnownSums(), similar_sums.merge_sums(origin_sums), possible_sets)
