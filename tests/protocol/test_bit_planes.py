"""Narrow uploads whose sites stop at different slices: their bytes, their sum and their limits."""

import functools
import io
import random
from types import SimpleNamespace

import numpy as np
import pytest

from secagg.errors import ProtocolError
from secagg.protocol.messages import Report
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.pacing import Pacing
from secagg.protocol.rounds.report_timing import ReportTiming
from secagg.protocol.rounds.slice_limits import plan_slice_limits
from secagg.protocol.rounds.state import UploadMeasurement
from secagg.protocol.settings import Settings
from secagg.protocol.vector.model import BLOCK_VALUES
from secagg.protocol.vector.noise import compute_noise, compute_truncation_noise
from secagg.protocol.vector.plane_writer import PlaneWriter
from secagg.protocol.vector.summation import is_upload_intact
from tests.protocol.aggregation import Aggregation, create_gaussian_results, read_upload

SITE_COUNT, NARROW_COUNT = 90, 18
RUN = bytes(32)


@functools.cache
def create_results(site_count, value_count, dtype):
    """No site changes the first 500 values. The odd sizes leave padding in the slices."""
    base = {"a": np.zeros(value_count + 3, dtype), "b": np.zeros(2001, dtype)}
    results = create_gaussian_results(base, site_count, 1.0, seed=0)
    for result in results:
        result.model["a"][:500] = 0
    return base, [type(item)(item.model, 1000) for item in results]


def create_aggregation(
    site_count=SITE_COUNT, narrow_count=NARROW_COUNT, value_count=5000, dtype=np.float32, **options
):
    base, results = create_results(site_count, value_count, dtype)
    aggregation = Aggregation(base, results, range(narrow_count), slice_limits={}, **options)
    return aggregation, aggregation.create_format()


def plan_limits(aggregation, upload_format, slice_counts, awaited=range(NARROW_COUNT), rate=0):
    """`slice_counts` are by position. A site without one has not reported."""
    reports = {
        position: Report(
            run=RUN,
            upload_offset=upload_format.list_slice_offsets(position)[count],
            upload_rate=rate,
        )
        for position, count in slice_counts.items()
    }
    size = len(aggregation.results)
    run = SimpleNamespace(
        upload_format=upload_format,
        uploaders=np.ones(size, np.bool_),
        state=SimpleNamespace(digest=RUN),
        context=SimpleNamespace(sample=range(size), size=size, policy=aggregation.policy),
        attempt=SimpleNamespace(settings=SimpleNamespace(heartbeat_seconds=1.0)),
    )
    presence = SimpleNamespace(get_report=lambda index: reports.get(index, Report()))
    return plan_slice_limits(run, upload_format.planes, presence, awaited)


class FullSlices:
    """The format of a large model, in which no slice is empty."""

    def __init__(self, upload_format):
        self._format = upload_format

    def __getattr__(self, name):
        return getattr(self._format, name)

    def list_slice_offsets(self, position):
        return range(10_000, 10_001 + 100 * self.planes.slice_count, 100)


@pytest.mark.parametrize("seed", range(12))
def test_limits_of_any_progress_meet_the_floor_with_any_survivors(seed):
    generator = random.Random(seed)
    aggregation, upload_format = create_aggregation(
        survivors=generator.sample(range(SITE_COUNT), generator.choice([60, SITE_COUNT])),
        has_slow_downloads=seed % 2 == 0,
        seed=seed,
    )
    planes, limits = upload_format.planes, None
    counts = dict.fromkeys(range(NARROW_COUNT), 0)
    rates = [generator.choice([1, 1, generator.uniform(0.1, 1)]) for _ in counts]
    while limits is None:
        position = generator.choices(range(NARROW_COUNT), rates)[0]
        counts[position] = min(counts[position] + 4, planes.slice_count)
        limits = plan_limits(aggregation, FullSlices(upload_format), counts)
    aggregation.slice_limits = dict(enumerate(limits))

    aggregation.assert_accurate(aggregation.aggregate(upload_format), 1e-4)
    assert min(limits[:NARROW_COUNT]) < planes.planned_slice_count


def test_each_block_gets_the_bias_of_its_own_slices():
    aggregation, upload_format = create_aggregation(12, 3, 2 * BLOCK_VALUES + 9)
    planned_count = upload_format.planes.planned_slice_count
    aggregation.slice_limits = {0: planned_count + 1, 1: planned_count + 2, 2: planned_count + 19}

    aggregation.assert_accurate(aggregation.aggregate(upload_format), 1e-4)


def test_values_of_two_words_may_have_planes():
    aggregation, upload_format = create_aggregation(
        dtype=np.float64, policy_changes={"tolerance": 1e-9}
    )
    planned_count = upload_format.planes.planned_slice_count
    aggregation.slice_limits = dict.fromkeys(range(NARROW_COUNT), planned_count)

    assert upload_format.encoding.widths[0] > 32
    aggregation.assert_accurate(aggregation.aggregate(upload_format), 1e-9)


def test_sites_that_stop_too_early_are_not_published():
    aggregation, upload_format = create_aggregation()
    aggregation.slice_limits = dict.fromkeys(range(NARROW_COUNT), 0)

    assert aggregation.aggregate(upload_format).reason is AbortReason.MISSED_FLOOR


def test_site_that_omits_its_counters_is_not_published(monkeypatch):
    aggregation, upload_format = create_aggregation()
    monkeypatch.setattr(PlaneWriter, "list_counter_indexes", lambda self: [])

    assert aggregation.aggregate(upload_format).reason is AbortReason.CHECKSUM_MISMATCH


@pytest.mark.parametrize("seed", range(10))
def test_no_limit_changes_a_byte_that_was_read(seed):
    aggregation, upload_format = create_aggregation(12, 3, 2 * BLOCK_VALUES + 9)
    generator, upload, pieces = random.Random(seed), aggregation.create_upload(upload_format, 1), []
    offsets = upload_format.list_slice_offsets(1)
    offset = offsets[0] - 1
    while offset < upload.size:
        pieces.append((offset, bytes(upload.read_from(offset))))
        if generator.random() < 0.3:
            upload.limit_slices(generator.randrange(len(offsets)))
        offset += generator.randrange(50_000)

    data, omitted = read_upload(upload), upload.planes.omitted_range

    assert all(data[offset : offset + len(piece)] == piece for offset, piece in pieces)
    assert not any(data[omitted.start : omitted.stop])
    assert is_upload_intact(upload_format, 1, io.BytesIO(data).read)


def test_planned_slices_have_the_size_of_an_upload_without_planes():
    aggregation, upload_format = create_aggregation(12, 3, 2 * BLOCK_VALUES + 9)
    fixed_format = aggregation.create_format(min_dropped_bits=0, max_dropped_bits=0)

    for position in (0, 2, 11):
        extra_size = upload_format.get_planned_size(position) - fixed_format.get_upload_size(
            position
        )
        assert 0 < extra_size < 400  # The trailer's counters, and padding.


def test_limits_wait_until_the_noise_is_within_the_plan():
    aggregation, upload_format = create_aggregation()
    upload_format, planes = FullSlices(upload_format), upload_format.planes
    planned_count = planes.planned_slice_count
    counts = dict.fromkeys(range(NARROW_COUNT), planned_count - 16)

    assert plan_limits(aggregation, upload_format, counts) is None
    limits = plan_limits(aggregation, upload_format, counts, rate=10**9)
    assert set(limits[:NARROW_COUNT]) == {planned_count}


def test_absent_site_keeps_its_planned_share():
    aggregation, upload_format = create_aggregation()
    upload_format, planes = FullSlices(upload_format), upload_format.planes
    counts = dict.fromkeys(range(3, NARROW_COUNT), planes.slice_count) | {1: 5, 2: 20}

    limits = plan_limits(aggregation, upload_format, counts, awaited=[2])

    assert list(limits[:4]) == [planes.planned_slice_count] * 2 + [20, planes.slice_count]


@pytest.mark.parametrize("counts", [{8: 1, 3: 40}, {8: 1, 7: 2, 5: 9, 3: 40}, {5: 60}])
def test_truncation_noise_covers_the_errors(counts):
    generator, noise = np.random.default_rng(0), compute_truncation_noise(counts | {0: 1})
    errors = -sum(
        generator.integers(2**bits, size=(count, 200_000)).sum(axis=0)
        for bits, count in counts.items()
    )

    assert errors.mean() == pytest.approx(noise.bias, abs=1)
    assert noise.expected / 2 < np.abs(errors - noise.bias).max() < noise.expected
    assert (noise.expected < compute_noise(counts | {0: 1}).expected) == (8 in counts)


@pytest.mark.parametrize(
    "changes", [{"max_dropped_bits": 9}, {"max_dropped_bits": 1}, {"min_dropped_bits": 8}]
)
def test_planes_must_surround_the_planned_bits(changes):
    aggregation, _ = create_aggregation()

    with pytest.raises(ProtocolError, match=next(iter(changes))):
        aggregation.create_format(**changes)


@pytest.mark.parametrize(
    ("late_mbps", "other_mbps", "plane_bits", "is_deferred"),
    [
        ([1.14, 1.2, 1.28], 1.9, 1, False),
        ([1.14, 1.2, 1.28], 1.9, 0, True),  # The last plan had no planes.
        ([1.14, 1.2, 1.28], 1.4, 1, True),  # No site has time for extra slices.
        ([1.05], 1.9, 1, True),  # Its blocks alone are late.
        ([1.14] * 6, 1.9, 1, True),  # Together they need too much noise.
    ],
)
def test_deferral_allows_for_omitted_slices(late_mbps, other_mbps, plane_bits, is_deferred):
    """The main job with 42 further slow links, after a last report at 226 s."""
    bit_size, settings = 2_500_000, Settings(round_seconds=600)
    last_upload = UploadMeasurement(
        100, 25 * bit_size, 20 * bit_size, plane_bits * bit_size, 3 * plane_bits * bit_size
    )
    pacing = Pacing(
        window_seconds=570,
        small_sum_seconds=15,
        base_version=1,
        model_size=32 * bit_size,
        delta_size=12 * bit_size,
        upload_size=last_upload.byte_count,
        narrow_upload_size=last_upload.narrow_byte_count,
    )
    rates = [int(mbps * 125_000) for mbps in late_mbps + [other_mbps] * 42]
    timing = ReportTiming(
        SimpleNamespace(
            state=SimpleNamespace(last_upload=last_upload), pacing=pacing, expected_pacing=pacing
        ),
        SimpleNamespace(
            attempt=SimpleNamespace(settings=settings), context=SimpleNamespace(sample=rates)
        ),
        SimpleNamespace(get_report=lambda rate: Report(download_rate=rate, upload_rate=rate)),
        now=226,
    )

    assert bool(timing.list_late_uploads(range(len(rates)), 570)) == is_deferred


def test_layout_follows_the_specification():
    """The masked words come from the same site's upload at full width. See docs/protocol/."""
    aggregation, upload_format = create_aggregation(12, 3, 2 * BLOCK_VALUES + 9)
    encoding, rank, slice_limit = upload_format.encoding, 2, 19
    full_format = aggregation.create_format(narrow_positions=bytes(2))
    data = np.frombuffer(read_upload(aggregation.create_upload(full_format, rank)), np.uint8)
    blocks, narrow_segments = b"", []
    for segment in aggregation.base.segments:
        width = encoding.widths[segment.tensor_index]
        is_narrow = upload_format.narrow_flags[segment.tensor_index]
        word_width = min(width, 32)
        packed, data = np.split(data, [-(-segment.size * word_width // 8)])
        bits = np.unpackbits(packed, count=segment.size * word_width, bitorder="little")
        bits = bits.reshape(segment.size, word_width)
        kept_bits = bits[:, encoding.max_dropped_bits * is_narrow :]
        blocks += np.packbits(kept_bits, bitorder="little").tobytes()
        if is_narrow:
            narrow_segments.append((segment.vector_offset // BLOCK_VALUES, bits))
    slices = b"".join(
        np.packbits(
            bits[:, encoding.max_dropped_bits - 1 - index // 16] * (index < slice_limit),
            bitorder="little",
        ).tobytes()
        for index in range(16 * (encoding.max_dropped_bits - encoding.min_dropped_bits))
        for block_index, bits in narrow_segments
        if (rank + block_index) % 16 == index % 16
    )
    upload = aggregation.create_upload(upload_format, rank)
    upload.limit_slices(slice_limit)

    vector = bytes(read_upload(upload)[: upload_format.get_vector_size(rank)])

    assert vector.startswith(blocks) and vector.endswith(slices) and any(slices)
