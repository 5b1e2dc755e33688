"""What a site has sent and opened on each recent base, and the retry rule that follows from it."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import RunContext
from secagg.protocol.manifest import Statement
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import Document, encode
from secagg.site import value_histogram
from secagg.site.model_sketch import (
    SKETCH_BYTES,
    Shapes,
    compute_model_sketch,
    compute_sketch_distance,
    compute_sketch_norm,
    contains_shapes,
    find_common_buckets,
    get_sketched_shapes,
    has_equal_layout,
    is_step_covered,
)

_MAX_RECORD_COUNT = 256
_MAX_CROP_COUNT = 4
_MIN_SAMPLED_BUCKET_COUNT = 8
"""That each step changes, before samples overrule all values. Fewer often return by chance."""
_MAX_SET_BYTES = 512 * 1024
_FINGERPRINT_VALUE_COUNT = 4096
SIMILAR_STEP_FRACTION = 1 / 2
"""Of a step of training. With more, a model could be similar to two consecutive versions."""
_ROUNDING_TOLERANCE = 2**-8
"""Of a sketch's norm: that of bfloat16. It applies only while no step is known."""


class BaseRecord(Document, frozen=True):
    base: BaseId
    sums: KnownSums = KnownSums()
    """The sums for which this site has revealed shares."""
    update_fingerprint: bytes | None = None
    """Of the last update that it sent."""
    model_sketch: bytes = b""
    """Empty until the site has trained on this base."""
    predecessor: BaseId | None = None
    """The base that the site trained on before, if only training leads from it to this one."""
    shapes: Shapes | None = None
    """Of the sketched tensors. Of the records with equal shapes, only the newest has them."""
    cropped_sketches: tuple[bytes, ...] = ()
    """Of a signed base that extends earlier models, within those models' shapes."""
    histogram: bytes = b""
    origin_digest: bytes | None = None
    """Of the nearest model to a replacement, or of the one whose step its descendant repeats."""

    @property
    def has_sketch(self) -> bool:
        """A sketch of another size, from another build, counts as missing."""
        return len(self.model_sketch) == SKETCH_BYTES and bool(self.histogram)


def get_record(records: Iterable[BaseRecord], base: BaseId) -> BaseRecord:
    return next((item for item in records if item.base == base), BaseRecord(base))


def insert_record(records: Iterable[BaseRecord], record: BaseRecord) -> tuple[BaseRecord, ...]:
    """Return `record`, then as many of the newest records of other bases as fit."""
    result, byte_count = [record], 0
    for item in records:
        if item.base != record.base:
            byte_count += sum(map(len, item.sums.revealed_sets + item.sums.trailer_sets))
            if len(result) == _MAX_RECORD_COUNT or byte_count > _MAX_SET_BYTES:
                break
            is_duplicate = item.shapes is not None and item.shapes == record.shapes
            result.append(replace(item, shapes=None) if is_duplicate else item)
    return tuple(result)


def merge_record_sums(records: Iterable[BaseRecord]) -> KnownSums:
    sums = KnownSums()
    for item in records:
        sums = sums.merge_sums(item.sums)
    return sums


def find_known_sums(records: Sequence[BaseRecord], context: RunContext, base: BaseId) -> KnownSums:
    """Sums under another head count after a revert, but not after an unchanged model."""
    is_signed = context.descriptor.signed_base is not None
    return merge_record_sums(
        item
        for item in records
        if item.base == base or (is_signed and item.base.model_digest == base.model_digest)
    )


def create_sketched_record(
    records: Sequence[BaseRecord], base: BaseId, model: Model, *, is_signed: bool
) -> BaseRecord:
    """Return the record of `base`, with the fields that depend on the values of its `model`."""
    if (record := get_record(records, base)).has_sketch:
        return record
    previous = next((item.base for item in records if item.has_sketch), base)
    predecessor = previous if previous.version < base.version and not is_signed else None
    shapes = get_sketched_shapes(model)
    other_shapes = (item.shapes for item in records if item.shapes and item.shapes != shapes)
    crops = [item for item in other_shapes if is_signed and contains_shapes(shapes, item)]
    return replace(
        record,
        model_sketch=compute_model_sketch(model, shapes),
        histogram=value_histogram.compute_histogram(model),
        predecessor=predecessor,
        shapes=shapes,
        cropped_sketches=tuple(
            compute_model_sketch(model, item) for item in crops[:_MAX_CROP_COUNT]
        ),
    )


def _select_sketches(
    base: BaseRecord, base_sketch: bytes, other: BaseRecord
) -> tuple[bytes, bytes]:
    """At most one is cropped: two crops stay equal while only appended values are trained."""
    other_crops = other.cropped_sketches if base_sketch == base.model_sketch else ()
    for sketch in (other.model_sketch, *other_crops):
        if has_equal_layout(base_sketch, sketch):
            return base_sketch, sketch
    return base.model_sketch, other.model_sketch


def find_similar_digests(records: Sequence[BaseRecord], base: BaseId) -> set[bytes]:
    sketched = {item.base.model_digest: item for item in records if item.has_sketch}
    digests = {base.model_digest}
    if (record := sketched.get(base.model_digest)) is None:
        return digests
    dense_digests = set[bytes]()
    comparisons = [
        ({key: (record.model_sketch, item.model_sketch) for key, item in sketched.items()}, False)
    ]
    for sketch in (record.model_sketch, *record.cropped_sketches):
        pairs = {key: _select_sketches(record, sketch, item) for key, item in sketched.items()}
        dense_digests.update(key for key, pair in pairs.items() if has_equal_layout(*pair))
        comparisons.append((pairs, True))
    # Any comparison suffices: samples miss a few trained values, but also a few edited ones.
    for pairs, prefers_dense in comparisons:
        digests |= _compare_pairs(records, base, pairs, dense_digests, prefers_dense=prefers_dense)
    return digests


def _compare_pairs(
    records: Sequence[BaseRecord],
    base: BaseId,
    pairs: dict[bytes, tuple[bytes, bytes]],
    dense_digests: set[bytes],
    *,
    prefers_dense: bool,
) -> set[bytes]:
    """A similar model is closer than half of each step to or from it, `base` or a nearer one."""
    sketches = {item.base.model_digest: item.model_sketch for item in records if item.has_sketch}
    digests = {base.model_digest}
    steps: dict[bytes, list[tuple[bytes, bytes, int]]] = defaultdict(list)
    for item in records:
        if item.has_sketch and (start := item.predecessor) and start.model_digest in sketches:
            version_gap = item.base.version - start.version
            for digest in (start.model_digest, item.base.model_digest):
                steps[digest].append((sketches[start.model_digest], item.model_sketch, version_gap))
    buckets = {
        key: find_common_buckets(
            *pair,
            [step[:2] for step in steps[key] + steps[base.model_digest]],
            prefers_dense=prefers_dense,
        )
        for key, pair in pairs.items()
    }
    distances = {key: compute_sketch_distance(*pair, buckets[key]) for key, pair in pairs.items()}
    nearer_steps = steps[base.model_digest]
    for digest in sorted(sketches.keys() - digests, key=lambda key: (distances[key], key)):
        min_count = _MIN_SAMPLED_BUCKET_COUNT if digest in dense_digests else 1
        own_steps = steps[base.model_digest] + steps[digest]
        if not all(is_step_covered(step[:2], buckets[digest], min_count) for step in own_steps):
            continue
        step_sizes = [
            compute_sketch_distance(first, second, buckets[digest]) / version_gap
            for first, second, version_gap in nearer_steps + steps[digest]
        ]
        tolerance = (
            SIMILAR_STEP_FRACTION * min(filter(None, step_sizes), default=0.0)
            if step_sizes
            else _ROUNDING_TOLERANCE * compute_sketch_norm(pairs[digest][0], buckets[digest])
        )
        is_equal = not step_sizes and pairs[digest][0] == pairs[digest][1]
        if distances[digest] < tolerance or is_equal:
            digests.add(digest)
            nearer_steps = nearer_steps + steps[digest]
    return digests


def list_survivor_indexes(context: RunContext, statement: Statement) -> list[int]:
    return [context.sample[position] for position in context.list_positions(statement.survivors)]


def require_permitted_survivors(context: RunContext, statement: Statement, sums: KnownSums) -> None:
    rule, survivors = RetryRule(context, sums), set(list_survivor_indexes(context, statement))
    if not rule.is_permitted(survivors):
        raise ProtocolError(
            f"the survivor set breaks the retry rule: with the {len(rule.known_sets)} sum(s) that "
            f"this site has opened, it exposes site_ids={rule.list_exposed_sites(survivors)}"
        )


def compute_update_fingerprint(secret: bytes, base: Model, update: Update) -> bytes:
    """Tells two results of a trainer apart, without a pass over all values.

    `secret` has 32 bytes. Without it, the fingerprint confirms no guess of the sample count.
    """
    hasher = blake3(secret, derive_key_context="secagg v1 update-fingerprint")
    hasher.update(encode([int(update.sample_count), *map(float, update.norms)]))
    for segment in base.iterate_segments(0, min(base.parameter_count, _FINGERPRINT_VALUE_COUNT)):
        values = np.empty(segment.size)
        update.read_segment(segment, values)
        hasher.update(values.tobytes())
    return hasher.digest()
