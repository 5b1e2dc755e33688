"""Base parts, extensions and rotation, from the planner to the published version."""

import io
import math

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.operations import AbortReason
from secagg.protocol.vector.decoding import DecodingFailure
from secagg.protocol.vector.encoding import Encoding, UploadFormat
from secagg.protocol.vector.model import BLOCK_VALUES
from secagg.protocol.vector.quantization import UpdateChangedError
from secagg.protocol.vector.rotation import compute_rotated_deviation, rotate_values, undo_rotation
from secagg.protocol.vector.summation import is_upload_intact
from secagg.protocol.wire import encode, pack_flags
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation, read_upload

SEEDS = st.integers(0, 2**32)
seeded = settings(derandomize=True, deadline=None, max_examples=30)


def create_round(base, seed, *, scale=0.01, site_count=20, narrow_count=4, **options):
    """`sparse` changes in four common values and 2% of its first half, and `frozen` nowhere."""
    generator = np.random.default_rng(seed)

    def train_tensor(name, values):
        if name == "frozen":
            return values
        if values.dtype.kind == "i":
            return values + generator.integers(3, size=values.size)
        changes = scale * generator.uniform(-1, 1, values.size)
        if name == "sparse":
            changes *= generator.random(values.size) < 0.02
            changes[:4], changes[values.size // 2 :] = scale, 0
        return (values.astype(np.float64) + changes).astype(values.dtype)

    results = [
        TrainResult({name: train_tensor(name, x) for name, x in base.items()}, 1000 + position)
        for position in range(site_count)
    ]
    return Aggregation(base, results, narrow_positions=range(narrow_count), **options)


def create_base(dtype=np.float32, **sizes):
    generator = np.random.default_rng(0)
    return {name: generator.normal(0, 0.05, size).astype(dtype) for name, size in sizes.items()}


def record_history(base, **options):
    return create_round(base, 0, **options).aggregate().scales


def count_base_bits(upload_format):
    return 8 * upload_format.get_vector_size(0) / upload_format.word_count


@seeded
@given(st.integers(1, 5000), SEEDS)
def test_rotation_is_orthonormal_and_spreads_any_vector(size, seed):
    generator = np.random.default_rng(seed)
    values = generator.normal(size=size)
    values[: generator.integers(size)] *= generator.choice([0, 1, 100])
    rotated, rotation_seed = values.copy(), generator.bytes(32)

    rotate_values(rotated, 7, rotation_seed)

    assert rotated @ rotated == pytest.approx(values @ values)
    assert np.abs(rotated).max() <= 5.6 * compute_rotated_deviation(values)
    undo_rotation(rotated, 7, rotation_seed)
    assert rotated == pytest.approx(values, abs=1e-10)


@pytest.mark.parametrize("dtype", [np.float64, np.float32, np.float16, ml_dtypes.bfloat16])
@pytest.mark.parametrize("narrow_count", [1, 4, 20])
def test_steady_round_is_published_without_extensions_and_equals_the_full_sum(dtype, narrow_count):
    base = create_base(dtype, dense=5000, sparse=20_000, frozen=3000, small=9)
    base["counter"] = np.arange(2000)
    scales = record_history(base, narrow_count=narrow_count)
    aggregation = create_round(base, 1, narrow_count=narrow_count)

    version = aggregation.aggregate(scales, missing_extensions=[0])

    aggregation.assert_accurate(version, 1e-4)
    assert version.delta == aggregation.aggregate(scales).delta
    upload_format = aggregation.create_format(scales)
    assert count_base_bits(upload_format) < 32 - upload_format.encoding.dropped_bits[0] - 6


def test_600_sites_rotate_only_the_sparse_tensor_and_keep_untouched_values():
    base = create_base(sparse=2**14 + 500, dense=2**11)
    options = {"site_count": 600, "narrow_count": 60}
    scales = record_history(base, **options)
    aggregation = create_round(base, 1, survivors=list(range(30, 600)), **options)

    version = aggregation.aggregate(scales, missing_extensions=range(60))

    aggregation.assert_accurate(version, 1e-4)
    untouched = version.model.copy_arrays()["sparse"][-8000:]
    assert untouched.tobytes() == base["sparse"][-8000:].tobytes()
    upload_format = aggregation.create_format(scales)
    assert [segment.size for segment in upload_format.rotated_segments] == [2**14 + 500]
    assert count_base_bits(upload_format) < 20


def test_rotation_does_not_concentrate_the_rounding_of_identical_sparse_updates():
    base = {"weight": np.zeros(BLOCK_VALUES // 4)}
    trained = {"weight": np.eye(1, BLOCK_VALUES // 4)[0] / 3}
    aggregation = Aggregation(base, [TrainResult(trained, 1000)] * 200, narrow_positions=[0])
    scales = aggregation.aggregate().scales
    assert aggregation.create_format(scales).rotated_segments

    version = aggregation.aggregate(scales, missing_extensions=[0])

    aggregation.assert_accurate(version, 1e-4)
    assert np.flatnonzero(version.model.get_values(0)).tolist() == [0]


@pytest.mark.parametrize("factor", [12, 100])
def test_jump_needs_the_extensions_and_publishes_with_them(factor):
    base = create_base(dense=5000, sparse=20_000)
    scales, aggregation = record_history(base), create_round(base, 1, scale=0.01 * factor)

    failure = aggregation.aggregate(scales, missing_extensions=[2])

    assert failure.needs_extensions
    aggregation.assert_accurate(aggregation.aggregate(scales), 1e-4)


def test_jump_beyond_the_headroom_of_a_rotated_tensor_is_no_corruption():
    base = create_base(sparse=20_000)
    scales = record_history(base)
    signs = np.random.default_rng(0).choice([-1, 1], 20_000)
    results = [TrainResult({"sparse": base["sparse"] + 2.0 * signs}, 1000)] * 20
    aggregation = Aggregation(base, results, narrow_positions=range(4))
    upload_format = aggregation.create_format(scales)
    assert upload_format.rotated_segments
    assert 2.0 * 20_000 / upload_format.encoding.steps[0] < 2**31

    failure = aggregation.aggregate(scales)

    assert (failure.reason, failure.needs_extensions) == (AbortReason.UPDATE_SCALE_CHANGED, False)
    aggregation.assert_accurate(aggregation.aggregate(failure.scales), 1e-4)
    assert aggregation.create_format(failure.scales).list_slots(0) == [0]


def test_jump_of_one_small_tensor_needs_no_extensions():
    base = create_base(dense=4 * BLOCK_VALUES, bias=2000)
    scales = record_history(base, site_count=3, narrow_count=1)
    results = create_round(base, 1, site_count=3).results
    for result in results:
        result.model["bias"] += 0.5
    aggregation = Aggregation(base, results, narrow_positions=[0])

    aggregation.assert_accurate(aggregation.aggregate(scales, missing_extensions=[0]), 1e-4)


@settings(derandomize=True, deadline=None, max_examples=30)
@given(
    dtype=st.sampled_from([np.float64, np.float32, ml_dtypes.bfloat16]),
    exponent=st.integers(-25, 25),
    sizes=st.tuples(st.integers(1001, 5000), st.integers(1001, 5000)),
    factors=st.lists(st.sampled_from([1e-3, 0.5, 1, 1, 3, 50]), min_size=3, max_size=3),
    site_count=st.integers(3, 12),
    data=st.data(),
)
def test_base_parts_give_the_version_of_the_whole_uploads_or_none(
    dtype, exponent, sizes, factors, site_count, data
):
    base = create_base(np.float64, dense=sizes[0], sparse=sizes[1])
    base = {name: (values * 10.0**exponent).astype(dtype) for name, values in base.items()}
    options = {"site_count": site_count, "narrow_count": data.draw(st.integers(1, site_count))}
    scales, delta = None, None
    for seed, factor in enumerate([1, *factors]):
        scale = 0.01 * factor * 10.0**exponent
        aggregation = create_round(base, seed, scale=scale, previous_delta=delta, **options)
        version = aggregation.aggregate(scales)
        if isinstance(version, DecodingFailure):
            assert version.reason is AbortReason.UPDATE_SCALE_CHANGED
            scales, version = version.scales, aggregation.aggregate(version.scales)

        early = aggregation.aggregate(scales, missing_extensions=[0])

        assert getattr(early, "needs_extensions", False) or early.delta == version.delta
        magnitudes = zip(
            (scales or version.scales).magnitudes, version.scales.magnitudes, strict=True
        )
        aggregation.assert_accurate(version, 1e-4, max([1, *(a / b for a, b in magnitudes if b)]))
        base, scales, delta = version.model.copy_arrays(), version.scales, version.delta


def test_run_whose_narrow_sites_all_drop_is_published():
    base = create_base(dense=5000, sparse=20_000)
    aggregation = create_round(base, 1, survivors=list(range(4, 20)))

    aggregation.assert_accurate(aggregation.aggregate(record_history(base)), 1e-4)


def test_run_without_narrow_sites_is_neither_split_nor_rotated():
    base = create_base(sparse=20_000)
    aggregation = create_round(base, 1, narrow_count=0)
    scales = record_history(base)

    encoding = aggregation.create_format(scales).encoding

    assert (encoding.base_bits, encoding.rotated) == (b"", b"")
    aggregation.assert_accurate(aggregation.aggregate(scales), 1e-5)


@pytest.mark.parametrize(
    ("factors", "max_miss_count"),
    [
        ([1, 2, 4, 8, 16, 32, 64], 1),
        ([0, 1, 0, 1, 0, 1, 0, 1], 2),
        ([1, 30, 1, 1, 30, 1, 30, 1, 30], 2),
    ],
    ids=["doubling", "intermittent", "alternating"],
)
def test_history_adapts_to_a_recurring_change(factors, max_miss_count):
    base = create_base(dense=4000, sparse=4000)
    scales, miss_count = record_history(base), 0
    for seed, factor in enumerate(factors, 1):
        aggregation = create_round(base, seed, scale=0.01 * factor)
        outcome = aggregation.aggregate(scales, missing_extensions=[0])
        miss_count += getattr(outcome, "needs_extensions", False)
        scales = aggregation.aggregate(scales).scales

    assert miss_count <= max_miss_count


@pytest.mark.parametrize("name", ["dense", "sparse"])
def test_repeating_change_narrows_the_base_part_and_its_end_needs_the_extensions(name):
    base, version, widths = create_base(**{name: 6000}), None, []
    first = create_round(base, 0)
    changes = [result.model[name] - base[name] for result in first.results]

    def create_next_round(sign, **options):
        arrays = version.model.copy_arrays() if version else base
        results = [TrainResult({name: arrays[name] + sign * x}, 1000) for x in changes]
        options = {"previous_delta": version and version.delta, **options}
        return Aggregation(arrays, results, narrow_positions=range(4), **options)

    for _ in range(7):
        aggregation, scales = create_next_round(1), version and version.scales
        version = aggregation.aggregate(scales, missing_extensions=[0])
        aggregation.assert_accurate(version, 1e-4)
        widths.append(count_base_bits(aggregation.create_format(version.scales)))

    assert widths[-1] <= widths[1] - 5
    for aggregation in (create_next_round(-1), create_next_round(1, previous_delta=None)):
        assert aggregation.aggregate(version.scales, missing_extensions=[0]).needs_extensions
        aggregation.assert_accurate(aggregation.aggregate(version.scales), 1e-4)


def create_split_format(aggregation, base_bits, rotated, dropped_bits=3):
    encoding = Encoding(
        modulus_bits=32,
        steps=(2.0**-10,) * len(aggregation.base.tensors),
        dropped_bits=bytes([dropped_bits, 0, 0]),
        metric_names=(),
        base_bits=bytes(base_bits),
        rotated=pack_flags(np.array(rotated, np.bool_)),
    )
    return UploadFormat(aggregation.membership.create_context(), encode(encoding), aggregation.base)


@seeded
@given(st.lists(st.integers(0, 40), min_size=1, max_size=5), st.booleans(), st.data())
def test_both_parts_add_up_to_the_unsplit_upload_from_any_offset(sizes, spans_blocks, data):
    sizes = [*sizes, 2 * BLOCK_VALUES * spans_blocks + 1]
    base = create_base(**{str(index): size for index, size in enumerate(sizes)})
    aggregation = create_round(base, 0, site_count=3, survivors=[0])
    count = len(aggregation.base.segments)
    widths = st.lists(st.integers(11, 32) | st.just(32), min_size=count, max_size=count)
    split_format = create_split_format(aggregation, data.draw(widths), [])
    unsplit_format = create_split_format(aggregation, [], [])

    words = aggregation.sum_uploads(split_format).words

    assert np.array_equal(words, aggregation.sum_uploads(unsplit_format).words)
    uploads = aggregation.create_uploads(split_format, 0)
    for slot, upload in reversed(list(zip(split_format.list_slots(0), uploads, strict=True))):
        offset = data.draw(st.integers(0, upload.size - 1))
        suffix, whole = read_upload(upload, offset), read_upload(upload)
        assert suffix == whole[offset:]
        assert is_upload_intact(split_format, slot, io.BytesIO(whole).read)
        assert upload.digest == whole[-16:]


def test_extension_outlives_a_change_of_the_update():
    aggregation = create_round(create_base(dense=100), 0, site_count=3)
    upload_format = create_split_format(aggregation, [20], [True])
    base_part, extension = aggregation.create_uploads(upload_format, 0)
    expected = read_upload(aggregation.create_uploads(upload_format, 0)[1])
    read_upload(base_part)

    aggregation.results[0].model["dense"][:] = math.nan

    assert read_upload(extension) == expected
    with pytest.raises(UpdateChangedError):
        read_upload(base_part)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"base_bits": bytes([20])}, "1 base_bits, expected 0 or 2"),
        ({"base_bits": bytes([20, 10])}, "outside 11 to 32"),
        ({"base_bits": bytes([33, 20])}, "outside 11 to 32"),
        ({"rotated": b"\x04"}, "does not encode 2 positions"),
        ({"rotated": b"\x03"}, "rotates the integer tensor 'counter'"),
    ],
)
def test_invalid_segment_table_is_refused(changes, message):
    aggregation = create_round({**create_base(dense=4), "counter": np.arange(2)}, 0, site_count=3)
    encoding = replace(create_split_format(aggregation, [20, 20], []).encoding, **changes)

    with pytest.raises(ProtocolError, match=message):
        UploadFormat(aggregation.membership.create_context(), encode(encoding), aggregation.base)
