"""What a site has sent and opened on each recent base, and the retry rule that follows from it."""

from collections import Counter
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
from secagg.protocol.wire import Digest, Document, encode
from secagg.site.model_sketch import compute_model_sketch, compute_sketch_distance

_MAX_RECORD_COUNT = 256
_MAX_SET_BYTES = 512 * 1024
_FINGERPRINT_VALUE_COUNT = 4096
_MAX_SIMILAR_COUNT = 8
_SIMILAR_STEP_FRACTION = 1 / 2
"""Of `step_size`. With a larger one, a model could be similar to two consecutive versions."""
_ROUNDING_TOLERANCE = 2**-8
"""Of a sketch's norm: that of bfloat16. It applies only while no `step_size` is known."""


class BaseRecord(Document, frozen=True):
    base: BaseId
    sums: KnownSums = KnownSums()
    """The sums for which this site has revealed shares."""
    update_fingerprint: bytes | None = None
    """Of the last update that it sent."""
    model_sketch: bytes = b""
    """Empty until the site has trained on this base."""
    step_size: float | None = None
    """The latest measured distance between the sketches of consecutive versions."""
    similar_digests: tuple[Digest, ...] = ()
    """Of earlier bases' models with nearly the same values, the nearest first."""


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
            result.append(item)
    return tuple(result)


def _merge_sums(records: Iterable[BaseRecord]) -> KnownSums:
    sums = KnownSums()
    for item in records:
        sums = sums.merge_sums(item.sums)
    return sums


def find_known_sums(records: Sequence[BaseRecord], context: RunContext, base: BaseId) -> KnownSums:
    """Sums under another head count after a revert, but not after an unchanged model."""
    is_signed = context.descriptor.signed_base is not None
    return _merge_sums(
        item
        for item in records
        if item.base == base or (is_signed and item.base.model_digest == base.model_digest)
    )


def _list_comparable_records(
    records: Iterable[BaseRecord], base: BaseId, *, is_signed: bool
) -> list[BaseRecord]:
    """Only a signed base or a recovery returns to an earlier model; convergence does not count."""
    return [
        item
        for item in records
        if item.base != base and (is_signed or item.base.version >= base.version)
    ]


def _measure_step_size(
    records: Iterable[BaseRecord], base: BaseId, sketch: bytes, *, is_signed: bool
) -> float | None:
    if (previous := next((item for item in records if item.model_sketch), None)) is None:
        return None
    version_gap = base.version - previous.base.version
    if is_signed or version_gap <= 0:
        return previous.step_size
    return compute_sketch_distance(previous.model_sketch, sketch) / version_gap


def _is_similar(first: BaseRecord, second: BaseRecord) -> bool:
    step_sizes = [item.step_size for item in (first, second) if item.step_size is not None]
    sketch = first.model_sketch
    tolerance = (
        _SIMILAR_STEP_FRACTION * min(filter(None, step_sizes), default=0.0)
        if step_sizes
        else _ROUNDING_TOLERANCE * compute_sketch_distance(sketch, bytes(len(sketch)))
    )
    return compute_sketch_distance(sketch, second.model_sketch) < tolerance


def create_sketched_record(
    records: Sequence[BaseRecord], base: BaseId, model: Model, *, is_signed: bool
) -> BaseRecord:
    """Return the record of `base`, with the fields that depend on the values of its `model`."""
    if (record := get_record(records, base)).model_sketch:
        return record
    sketch = compute_model_sketch(model)
    step_size = _measure_step_size(records, base, sketch, is_signed=is_signed)
    record = replace(record, model_sketch=sketch, step_size=step_size)
    distances = {
        item.base.model_digest: compute_sketch_distance(sketch, item.model_sketch)
        for item in _list_comparable_records(records, base, is_signed=is_signed)
        if item.base.model_digest != base.model_digest and _is_similar(record, item)
    }
    digests = sorted(distances, key=distances.__getitem__)
    return replace(record, similar_digests=tuple(digests[:_MAX_SIMILAR_COUNT]))


def find_similar_sums(records: Sequence[BaseRecord], base: BaseId, *, is_signed: bool) -> KnownSums:
    """Return the sums on other bases whose models equal or nearly equal that of `base`."""
    candidates = _list_comparable_records(records, base, is_signed=is_signed)
    return _merge_sums(
        item
        for digest in (base.model_digest, *get_record(records, base).similar_digests)
        for item in candidates
        if item.base.model_digest == digest
    )


def _find_shifted_bases(records: Sequence[BaseRecord], base: BaseId) -> set[BaseId]:
    """Return the bases that `base` repeats if each version since the last revert repeated one.

    A revert shows as two bases with equal or similar models, whose versions differ by the shift.
    """
    records = [item for item in records if item.base != base]
    bases = [item.base for item in records]
    digest_counts = Counter(item.model_digest for item in bases)
    for index, reverted in enumerate(records):
        distance, digest = base.version - reverted.base.version, reverted.base.model_digest
        if distance > 0 and (digest_counts[digest] > 1 or reverted.similar_digests):
            older, digests = bases[index + 1 :], {digest, *reverted.similar_digests}
            versions = {item.version + distance for item in older if item.model_digest in digests}
            if versions:
                return {item for item in older if item.version in versions}
    return set()


def find_forked_sums(records: Sequence[BaseRecord], base: BaseId) -> KnownSums:
    """Return the sums that count if the head is a repetition. `records` start with the newest."""
    shifted = _find_shifted_bases(records, base)
    return _merge_sums(
        item
        for item in records
        if item.base in shifted
        or (item.base.version == base.version and item.base.head_digest != base.head_digest)
    )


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
