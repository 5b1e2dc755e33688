"""What a site has sent and opened in each recent round, and the retry check that follows."""

import math
from collections.abc import Iterable, Mapping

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
from secagg.site.training import TrainedUpdate

_FINGERPRINT_FORMAT_VERSION = 4
"""Fixed, so that an unchanged result keeps its stored fingerprint in a later release."""
_FINGERPRINT_VALUE_COUNT = 4096
MAX_EARLIER_RECORD_COUNT = 256
MAX_EARLIER_SET_BYTES = 256 * 2**10
MAX_EARLIER_METRIC_BYTES = 64 * 2**10


class BaseRecord(Document, frozen=True):
    base: BaseId
    sums: KnownSums = KnownSums()
    """The vectors for which this site has revealed shares."""
    update_fingerprint: bytes | None = None
    """Of the last update that it reported."""
    metrics: dict[str, float] | None = None
    """The finite metrics of that update's first report. Release 0.4.0 stored none."""

    def has_fingerprint(self, fingerprint: bytes) -> bool:
        """Release 0.4.0 stored only the first half."""
        return self.update_fingerprint in (fingerprint, fingerprint[:32])


class RepeatedUpdate:
    """An `Update` with the `metrics` of its first report, so that two sums show no difference."""

    def __init__(self, update: Update, metrics: Mapping[str, float]) -> None:
        self.sample_count, self.magnitudes = update.sample_count, update.magnitudes
        self.norms, self.signs, self.metrics = update.norms, update.signs, metrics
        self.read_segment = update.read_segment


def select_finite_metrics(update: Update) -> dict[str, float]:
    return {name: float(value) for name, value in update.metrics.items() if math.isfinite(value)}


def get_record(records: Iterable[BaseRecord], base: BaseId) -> BaseRecord:
    return next((item for item in records if item.base == base), BaseRecord(base))


def insert_record(records: Iterable[BaseRecord], record: BaseRecord) -> tuple[BaseRecord, ...]:
    """Return `record`, the records of other bases under its head, then those of earlier rounds.

    A base under the same head is the head's own model or one that the authority signed. All are
    kept, or a coordinator could erase a record by alternating between two of them. An earlier
    round runs again if a recovery loses its version, and then only the sites know its sums and
    their own results. Records without sums have their own limit, so they displace no sums.
    """
    kept = [record]
    earlier: list[BaseRecord] = []
    fingerprints: list[BaseRecord] = []
    set_bytes = 0
    for item in records:
        if item.base.head_digest == record.base.head_digest:
            if item.base != record.base:
                kept.append(item)
        elif item.sums.revealed_sets:
            set_bytes += sum(map(len, item.sums.revealed_sets))
            if set_bytes <= MAX_EARLIER_SET_BYTES:
                earlier.append(item)
        elif item.update_fingerprint is not None:
            fingerprints.append(item)
    older = (*earlier[:MAX_EARLIER_RECORD_COUNT], *fingerprints[:MAX_EARLIER_RECORD_COUNT])
    return (*kept, *_limit_metric_bytes(older))


def _limit_metric_bytes(records: tuple[BaseRecord, ...]) -> Iterable[BaseRecord]:
    """The oldest results become unknown, because they cannot be repeated without their metrics."""
    byte_count, expired_bases = 0, set()
    for item in sorted(records, key=lambda item: -item.base.version):
        byte_count += sum(len(name) + 10 for name in item.metrics or ())
        if item.metrics and byte_count > MAX_EARLIER_METRIC_BYTES:
            expired_bases.add(item.base)
    for item in records:
        is_expired = item.base in expired_bases
        yield replace(item, update_fingerprint=None, metrics=None) if is_expired else item


def list_survivor_indexes(context: RunContext, statement: Statement) -> list[int]:
    return [context.sample[position] for position in context.list_positions(statement.survivors)]


def require_permitted_survivors(context: RunContext, statement: Statement, sums: KnownSums) -> None:
    rule, survivors = RetryRule(context, sums), set(list_survivor_indexes(context, statement))
    if not rule.is_permitted(survivors):
        raise ProtocolError(
            f"the survivor set breaks the retry rule: with the {len(sums.revealed_sets)} sum(s) "
            f"that this site has opened, it exposes site_ids={rule.list_exposed_sites(survivors)}"
        )


def compute_update_fingerprint(secret: bytes, base: Model, update: Update) -> bytes:
    """Tells two results of a trainer apart. It reads all trained values, and so blocks.

    `secret` has 32 bytes. Without it, the fingerprint confirms no guess of the sample count.
    """
    hasher = blake3(secret, derive_key_context="secagg v1 update-fingerprint")
    sizes = [int(update.sample_count), *map(float, update.norms)]
    hasher.update(encode(sizes, _FINGERPRINT_FORMAT_VERSION))
    for segment in base.iterate_segments(0, min(base.parameter_count, _FINGERPRINT_VALUE_COUNT)):
        values = np.empty(segment.size)
        update.read_segment(segment, values)
        hasher.update(values.tobytes())
    first_half = hasher.digest()
    if isinstance(update, TrainedUpdate):  # Values of a simulation follow from their seeds.
        for trained_values in update.trained_values:
            hasher.update(trained_values.view(np.uint8).data)
    return first_half + hasher.digest()
