"""Encoding, summation and decoding against an exact oracle. docs/encoding.md states the floor."""

import io
import math

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.errors import ProtocolError
from secagg.protocol.operations import AbortReason
from secagg.protocol.vector.decoding import DecodedVersion, DecodingFailure, plan_decoding
from secagg.protocol.vector.error_bounds import decode_tensor_bounds
from secagg.protocol.vector.model import BLOCK_VALUES, DTYPE_NAMES, MAX_TENSOR_COUNT
from secagg.protocol.vector.summation import PartialSum, is_upload_intact
from secagg.protocol.vector.update import UnencodableUpdateError, UpdateChangedError
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation, create_gaussian_results, read_upload

FLOAT_DTYPES = [np.float64, np.float32, np.float16, ml_dtypes.bfloat16]
INTEGER_DTYPES = [np.dtype(name) for name in DTYPE_NAMES.values() if "int" in name]
ANY_CHANGE = {"min_changed_sites": 1}
SEEDS = st.integers(0, 2**32)
seeded = settings(derandomize=True, deadline=None, max_examples=40)


def create_aggregation(site_count=4, value_count=64, seed=0, *, is_identical=False, **options):
    base = {"weight": np.zeros(value_count, np.float32)}
    results = create_gaussian_results(base, site_count, 0.01, seed, is_identical=is_identical)
    return Aggregation(base, results, **options)


@pytest.mark.parametrize(
    ("survivors", "expected_mean", "expected_loss"),
    [([0, 1, 2, 3], [2.6, 3.8], 2.5), ([0, 1, 2], [0.4, 2.2], 2.5 / 2)],
)
def test_weighted_mean_covers_exactly_the_survivors(survivors, expected_mean, expected_loss):
    rows = [([1, -2], 1000, 0.5), ([3, 0], 3000, 2), ([-1, 4], 6000, 1), ([7, 7], 5000, 5)]
    results = [
        TrainResult({"weight": np.array(values, np.float32)}, count, {"loss": loss, "other": 1})
        for values, count, loss in rows
    ]
    aggregation = Aggregation({"weight": np.zeros(2, np.float32)}, results, survivors=survivors)

    version = aggregation.aggregate()

    assert version.model.get_values(0) == pytest.approx(expected_mean, abs=1e-5)
    assert version.metrics == {"loss": pytest.approx(expected_loss)}


@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
@seeded
@given(st.integers(-30, 30), st.integers(-3, 6), st.integers(3, 9), SEEDS)
def test_float_mean_meets_floor(dtype, exponent, base_exponent, site_count, seed):
    scale, base_scale = 10.0**exponent, 10.0 ** (exponent + base_exponent)
    if dtype is np.float16:
        scale, base_scale = 10.0 ** (exponent % 10 - 7), min(10.0**base_exponent, 1e3)
    generator = np.random.default_rng(seed)
    shapes = {"matrix": (3, 5), "scalar": (), "empty": (0, 3)}
    base = {
        name: np.asarray(base_scale * generator.normal(size=shape)).astype(dtype)
        for name, shape in shapes.items()
    }
    results = create_gaussian_results(base, site_count, scale, seed + 1)
    aggregation = Aggregation(base, results, policy_changes=ANY_CHANGE)

    version = aggregation.aggregate()

    aggregation.assert_accurate(version, 1e-5)


@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
@pytest.mark.parametrize("constant_exponent", [0.3, 0.6, 1.0])
@pytest.mark.parametrize("narrow_positions", [(), (0,)], ids=["full", "narrow"])
def test_large_constant_does_not_coarsen_other_values(dtype, constant_exponent, narrow_positions):
    constant = -(float(ml_dtypes.finfo(dtype).max) ** constant_exponent)
    base = {"transitions": np.zeros((40, 40), dtype)}
    results = create_gaussian_results(base, 4, 0.004, 0)
    for arrays in (base, *(result.model for result in results)):
        arrays["transitions"][0] = constant
    aggregation = Aggregation(base, results, narrow_positions)

    version = aggregation.aggregate()

    aggregation.assert_accurate(version, 1e-4 if narrow_positions else 1e-5)
    [bound] = decode_tensor_bounds(version.error_bounds.encoded_by_tensor)
    assert bound < 1e-5


def test_error_bounds_follow_each_tensor_and_take_under_one_byte_each():
    scales = 10.0 ** np.random.default_rng(0).uniform(-6, 0, MAX_TENSOR_COUNT)
    base = {f"{index:04d}": np.zeros(1, np.float32) for index in range(MAX_TENSOR_COUNT)}
    trained = {name: np.float32([scale]) for name, scale in zip(base, scales, strict=True)}

    version = Aggregation(base, [TrainResult(trained, 1000)] * 3).aggregate()

    frames = version.error_bounds.encoded_by_tensor
    assert sum(map(len, frames)) < MAX_TENSOR_COUNT
    assert np.all((decode_tensor_bounds(frames) / scales - 5e-6) ** 2 < 5e-6**2)


@pytest.mark.parametrize("dtype", FLOAT_DTYPES[1:])
def test_mean_of_largest_finite_values_stays_finite(dtype):
    limit = ml_dtypes.finfo(dtype).max
    base = {"weight": np.array([-limit, limit, 0], dtype)}
    aggregation = Aggregation(base, [TrainResult({"weight": -base["weight"]}, 2**48)] * 3)

    aggregation.assert_accurate(aggregation.aggregate(), 1e-5)


@pytest.mark.parametrize("dtype", INTEGER_DTYPES, ids=str)
@seeded
@given(seed=SEEDS)
def test_small_integer_changes_at_extremes_give_rounded_mean(dtype, seed):
    generator, limits = np.random.default_rng(seed), np.iinfo(dtype)

    def create_arrays():
        low, high = generator.integers(0, 9, (2, 8)).tolist()
        values = [limits.min + item for item in low] + [limits.max - item for item in high]
        return {"counter": np.array(values, dtype)}

    results = [TrainResult(create_arrays(), int(generator.integers(1, 4))) for _ in range(4)]

    version = Aggregation(create_arrays(), results).aggregate()

    total = sum(item.sample_count * item.model["counter"].astype(object) for item in results)
    count = sum(item.sample_count for item in results)
    expected = [
        quotient + (2 * remainder + quotient % 2 > count)
        for quotient, remainder in (divmod(value, count) for value in total)
    ]
    assert version.model.get_values(0).tolist() == expected
    assert version.error_bounds.overall == 0


@pytest.mark.parametrize("dtype", INTEGER_DTYPES, ids=str)
@pytest.mark.parametrize("sample_count", [1, 2**48])
def test_integer_change_across_whole_range_does_not_wrap(dtype, sample_count):
    base = np.array([np.iinfo(dtype).min, np.iinfo(dtype).max], dtype)
    results = [TrainResult({"counter": base[::-1]}, sample_count)] * 3
    aggregation = Aggregation({"counter": base}, results)

    aggregation.assert_accurate(aggregation.aggregate(), 1e-5)


def test_boolean_tensor_gets_weighted_majority():
    rows = [([1, 0, 1, 0], 5), ([0, 1, 1, 0], 2), ([0, 1, 0, 1], 2)]
    results = [TrainResult({"flags": np.array(row, np.bool_)}, count) for row, count in rows]

    version = Aggregation(
        {"flags": np.array([0, 1, 1, 0], np.bool_)}, results, policy_changes=ANY_CHANGE
    ).aggregate()

    assert version.model.get_values(0).view(np.uint8).tolist() == [1, 0, 1, 0]


@pytest.mark.parametrize("tolerance", [1e-9, 1e-7, 1e-6, 1e-5, 1e-4, 1e-3, 1e-2, 0.1])
@pytest.mark.parametrize("narrow_positions", [(), (1,)], ids=["full", "narrow"])
@pytest.mark.parametrize("has_slow_downloads", [False, True])
def test_signed_tolerance_is_the_floor_on_any_link(tolerance, narrow_positions, has_slow_downloads):
    base = {"weight": np.zeros(40_003), "counter": np.zeros(2000, np.int64)}
    aggregation = Aggregation(
        base,
        create_gaussian_results(base, 5, 1e9, 0),
        narrow_positions,
        survivors=range(4),
        has_slow_downloads=has_slow_downloads,
        policy_changes={"tolerance": tolerance},
    )

    version = aggregation.aggregate()

    aggregation.assert_accurate(version, tolerance)
    errors = np.abs(aggregation.compute_errors(version, "counter"))
    assert errors.max() <= 1e-5 * aggregation.compute_magnitudes()[0] + 0.5


def test_tenfold_tolerance_saves_three_bits_or_four():
    formats = [
        create_aggregation(30, 40_000, policy_changes={"tolerance": tolerance}).create_format()
        for tolerance in (1e-5, 1e-4, 1e-3, 1e-2)
    ]

    widths = [item.encoding.widths[0] for item in formats]
    assert set(-np.diff(widths)) <= {3, 4}
    assert [item.get_vector_size(0) for item in formats] == [5000 * width for width in widths]


@pytest.mark.parametrize("is_identical", [False, True], ids=["independent", "identical"])
@pytest.mark.parametrize("survivor_count", [600, 400])
def test_600_sites_meet_full_floor(is_identical, survivor_count):
    survivors = sorted(np.random.default_rng(1).permutation(600)[:survivor_count].tolist())
    aggregation = create_aggregation(600, 4096, is_identical=is_identical, survivors=survivors)

    aggregation.assert_accurate(aggregation.aggregate(), 1e-5)


@pytest.mark.parametrize("narrow_count", [1, 60, 600])
@pytest.mark.parametrize("has_slow_downloads", [False, True])
def test_narrow_uploads_meet_narrow_floor_without_bias(narrow_count, has_slow_downloads):
    aggregation = create_aggregation(
        600,
        8192,
        narrow_positions=range(narrow_count),
        has_slow_downloads=has_slow_downloads,
    )

    version = aggregation.aggregate()

    aggregation.assert_accurate(version, 1e-4)
    errors = aggregation.compute_errors(version, "weight")
    assert abs(errors.mean()) < 5 * errors.std() / math.sqrt(len(errors))


@pytest.mark.parametrize("narrow_count", [28, 115])
def test_narrow_uploads_publish_when_a_third_of_the_other_sites_drop(narrow_count):
    for change in np.linspace(1, 2, 7):
        results = [TrainResult({"weight": np.full(1025, -change)}, 1000)] * 600
        base = {"weight": np.zeros(1025)}
        aggregation = Aggregation(base, results, range(narrow_count), survivors=range(400))

        aggregation.assert_accurate(aggregation.aggregate(), 1e-4)


@pytest.mark.parametrize("change", [10**9, 12 * 10**8, 16 * 10**8])
def test_narrow_uploads_publish_large_integer_changes(change):
    results = [TrainResult({"counter": np.array([change])}, 1000)] * 600
    aggregation = Aggregation({"counter": np.array([0])}, results, range(115))

    aggregation.assert_accurate(aggregation.aggregate(), 1e-5)


@settings(derandomize=True, deadline=None)
@given(
    exponent=st.floats(-323, 280),
    sample_count=st.integers(1, 2**48),
    site_count=st.integers(3, 9),
    size=st.sampled_from([2, 1025]),
    narrow_count=st.integers(0, 3),
)
def test_sum_at_its_bound_is_published_at_any_scale(
    exponent, sample_count, site_count, size, narrow_count
):
    trained = {"weight": np.resize([1.0, -1.0], size) * 10.0**exponent}
    results = [TrainResult(trained, sample_count)] * site_count
    aggregation = Aggregation({"weight": np.zeros(size)}, results, range(narrow_count))

    aggregation.assert_accurate(aggregation.aggregate(), 1e-4 if narrow_count else 1e-5)


@pytest.mark.parametrize("ulp_count", [3, 100, 10**4, 10**6, 10**9])
def test_subnormal_updates_of_slow_sites_meet_the_floor(ulp_count):
    """No step is finer than one ulp, so dropped bits would exceed the floor."""
    generator, base = np.random.default_rng(0), {"weight": np.zeros(2000)}
    rows = generator.integers(-ulp_count, ulp_count, (10, 2000)) * 5e-324
    aggregation = Aggregation(base, [TrainResult({"weight": row}, 1) for row in rows], range(3))

    aggregation.assert_accurate(aggregation.aggregate(), 1e-4)


def test_values_that_cancel_are_published():
    results = [TrainResult({"weight": np.array([value])}, 1) for value in (1e4, -1e4, 3.0)]
    aggregation = Aggregation({"weight": np.zeros(1)}, results)

    aggregation.assert_accurate(aggregation.aggregate(), 1e-5)


@pytest.mark.parametrize("width", [0, 12])
def test_sum_beyond_the_plan_is_refused_before_its_vector_is_read(width):
    aggregation = create_aggregation(value_count=2000)
    upload_format = aggregation.create_format(widths=bytes([width]), segments=bytes([width > 0]))
    total = aggregation.sum_uploads(upload_format)
    trailer = aggregation.remove_masks(upload_format, total, range(4))

    failure = plan_decoding(
        upload_format,
        trailer,
        aggregation.base,
        aggregation.policy,
        survivor_positions=range(4),
        has_slow_downloads=False,
    )

    assert failure.reason is AbortReason.CHECKSUM_MISMATCH


def test_plan_that_omits_a_changed_segment_publishes_nothing():
    aggregation = create_aggregation(3, BLOCK_VALUES + 5)

    failure = aggregation.aggregate(aggregation.create_format(segments=b"\x01"))

    assert failure.reason is AbortReason.CHECKSUM_MISMATCH


@pytest.mark.parametrize("narrow_positions", [(), (0,)], ids=["full", "narrow"])
@pytest.mark.parametrize("changed_index", [BLOCK_VALUES, BLOCK_VALUES + 300, 2 * BLOCK_VALUES - 1])
def test_unchanged_segments_are_not_uploaded(narrow_positions, changed_index):
    base = {"embedding": np.full(3 * BLOCK_VALUES, -1, np.float32)}
    base["frozen"] = np.full(5000, -1, np.float32)
    results = [TrainResult({**base, "embedding": base["embedding"].copy()}, 7) for _ in range(3)]
    for result in results:
        result.model["embedding"][changed_index] = 0.5
    aggregation = Aggregation(base, results, narrow_positions)
    upload_format = aggregation.create_format()

    aggregation.assert_accurate(aggregation.aggregate(), 1e-4 if narrow_positions else 1e-5)
    assert upload_format.get_vector_size(1) == BLOCK_VALUES * upload_format.encoding.widths[0] // 8


@pytest.mark.parametrize(
    ("changed_count", "min_changed_sites", "is_published"),
    [(0, 3, True), (1, 3, False), (2, 3, False), (3, 3, True), (1, 1, True), (3, 4, False)],
)
def test_version_that_few_survivors_changed_is_refused(
    changed_count, min_changed_sites, is_published
):
    """Position 5 changes the model too, but vanishes after the plan."""
    base = {"weight": np.zeros(4)}
    rows = [1.0] * changed_count + [0.0] * (5 - changed_count) + [1.0]
    results = [TrainResult({"weight": np.full(4, value)}, 7) for value in rows]
    changes = {"min_changed_sites": min_changed_sites}
    aggregation = Aggregation(base, results, survivors=range(5), policy_changes=changes)

    outcome = aggregation.aggregate()

    if is_published:
        aggregation.assert_accurate(outcome, 1e-5)
        assert outcome.changed_site_count == changed_count
        assert outcome.rarely_changed_tensors == ("weight",) * (changed_count == 1)
    else:
        assert outcome.reason is AbortReason.TOO_FEW_CHANGED
        assert f"only {changed_count} of 5 survivors changed" in outcome.message


def test_model_that_no_site_changed_has_an_empty_vector():
    base = {"weight": np.ones(BLOCK_VALUES + 5, np.float32)}
    aggregation = Aggregation(base, [TrainResult(base, 7)] * 3, narrow_positions=[0])

    assert aggregation.create_format().get_vector_size(0) == 0
    assert bytes(aggregation.aggregate().model.data) == bytes(aggregation.base.data)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(data=st.data())
def test_flipped_bit_never_changes_published_version(data):
    aggregation = create_aggregation(3, 16)
    expected = aggregation.aggregate()
    size = len(PartialSum(aggregation.create_format()).data)
    [[_, high_width]] = aggregation.create_format().word_widths
    byte_index, bit_index = data.draw(st.integers(0, size - 1)), data.draw(st.integers(0, 7))

    def flip_bit(_, total):
        total.data[byte_index] ^= 1 << bit_index

    outcome = aggregation.aggregate(corrupt_sum=flip_bit)

    if isinstance(outcome, DecodedVersion):
        is_unused_bit = 64 <= byte_index < 128 and 8 * (byte_index % 4) + bit_index >= high_width
        is_estimate = 64 <= byte_index < 128 and 8 * (byte_index % 4) + bit_index < 6
        assert byte_index >= size - 3 or is_unused_bit or is_estimate
        assert outcome.delta == expected.delta
    else:
        assert outcome.reason is AbortReason.CHECKSUM_MISMATCH


def test_packed_sum_is_overwritten_only_after_its_last_view_is_gone():
    def pack_repeatedly(upload_format, total):
        first = np.frombuffer(total.pack()[1:], np.uint8)
        expected = first.copy()
        total.words += 1
        second = total.pack()
        address = np.frombuffer(second, np.uint8).ctypes.data
        assert np.array_equal(first, expected) and second[1:] != expected.data
        del second
        total.words -= 1
        other = np.empty(upload_format.sum_size, np.uint8)  # It would take the freed memory.

        third = np.frombuffer(total.pack(), np.uint8)

        assert third.ctypes.data == address != other.ctypes.data
        assert np.array_equal(third[1:], expected)

    assert isinstance(create_aggregation().aggregate(corrupt_sum=pack_repeatedly), DecodedVersion)


@pytest.mark.parametrize("fault", ["double_count", "vector_counted_twice", "missed_mask"])
def test_wrong_sum_aborts(fault):
    aggregation = create_aggregation()

    def count_twice(upload_format, total):
        extra = PartialSum(upload_format)
        upload = read_upload(aggregation.create_upload(upload_format, 0))
        extra.add_upload(0, io.BytesIO(upload).read)
        if fault == "vector_counted_twice":
            aggregation.remove_masks(upload_format, extra, [0])
            extra.data[extra.words.nbytes :] = bytes(upload_format.trailer.size)
        total.add_partial_sums([extra.pack()])

    if fault == "missed_mask":
        outcome = aggregation.aggregate(unmasked_positions=[0, 1, 2])
    else:
        outcome = aggregation.aggregate(corrupt_sum=count_twice)

    assert isinstance(outcome, DecodingFailure)
    assert outcome.reason is AbortReason.CHECKSUM_MISMATCH


@pytest.mark.parametrize("dtype", [*FLOAT_DTYPES, np.int64])
@pytest.mark.parametrize("values", [[0.0, -0.0, 0.0], [1.5, -0.0, -3.0]], ids=["zero", "nonzero"])
@pytest.mark.parametrize("narrow_positions", [(), (0,)], ids=["full", "narrow"])
def test_frozen_tensor_stays_identical_and_can_be_unfrozen(dtype, values, narrow_positions):
    active = create_aggregation()
    base = {**active.base_arrays, "frozen": np.array(values).astype(dtype)}

    def create_round(frozen):
        results = [TrainResult({**item.model, "frozen": frozen}, 7) for item in active.results]
        return Aggregation(base, results, narrow_positions)

    version = create_round(base["frozen"]).aggregate()
    unfrozen = create_round((base["frozen"] + (1 if dtype is np.int64 else 0.03)).astype(dtype))

    assert version.model.copy_arrays()["frozen"].tobytes() == base["frozen"].tobytes()
    unfrozen.assert_accurate(unfrozen.aggregate(), 1e-5)


@pytest.mark.parametrize("smallest_value", [0.02, 1e-5])
@pytest.mark.parametrize("ulp_count", [0, 1, 2, 3])
@pytest.mark.parametrize("changed_count", [1, 3])
def test_tensor_that_changes_by_a_few_ulps_is_published(smallest_value, ulp_count, changed_count):
    """A bias before batch normalization changes only by rounding."""
    active, bias = create_aggregation(3), np.float32([smallest_value, -0.2, 0.7])
    biases = [bias + ulp_count * np.spacing(bias)] * changed_count + [bias] * 2
    results = [
        TrainResult({**item.model, "bias": values}, 7)
        for item, values in zip(active.results, biases, strict=False)
    ]
    aggregation = Aggregation({**active.base_arrays, "bias": bias}, results)

    aggregation.assert_accurate(aggregation.aggregate(), 1e-5)


@pytest.mark.parametrize("tolerance", [1e-5, 1e-3])
def test_tensors_across_block_boundaries_are_decoded(tolerance):
    sizes = {"first": BLOCK_VALUES - 3, "second": 7, "third": 2 * BLOCK_VALUES + 11}
    base = {name: np.ones(size, np.float32) for name, size in sizes.items()}
    results = create_gaussian_results(base, 3, 0.1, 0)
    aggregation = Aggregation(base, results, [2], policy_changes={"tolerance": tolerance})

    aggregation.assert_accurate(aggregation.aggregate(), tolerance)


@pytest.mark.parametrize("narrow_count", [0, 3])
def test_upload_resumes_at_any_offset_with_identical_bytes(narrow_count):
    aggregation = create_aggregation(3, BLOCK_VALUES + 5, narrow_positions=range(narrow_count))
    upload_format = aggregation.create_format()
    upload = aggregation.create_upload(upload_format, 1)
    boundaries = [ranges[-1].end_offset for ranges in upload_format.list_ranges_by_block(1)]
    offsets = [upload.size - 1, *(item + shift for item in boundaries for shift in (1, 0, -1)), 1]
    offsets += np.random.default_rng(0).integers(0, upload.size, 10).tolist()

    suffixes = [read_upload(upload, offset) for offset in offsets]

    whole = read_upload(upload)
    assert is_upload_intact(upload_format, 1, io.BytesIO(whole).read)
    assert not is_upload_intact(upload_format, 0, io.BytesIO(whole).read)
    for offset in offsets:
        flipped = bytearray(whole)
        flipped[offset] ^= 1
        for corrupt in (flipped, whole[:offset]):
            assert PartialSum(upload_format).add_upload(1, io.BytesIO(corrupt).read) is None
    for offset, suffix in zip(offsets, suffixes, strict=True):
        assert bytes(suffix) == bytes(whole[offset:])


@pytest.mark.parametrize(("factor", "offset"), [(1, 0.01), (0.5, 0)])
def test_upload_refuses_second_vector_under_same_masks(factor, offset):
    aggregation = create_aggregation()
    upload = aggregation.create_upload(aggregation.create_format(), 0)
    read_upload(upload)
    weight = aggregation.results[0].model["weight"]
    weight[3] = factor * weight[3] + offset

    with pytest.raises(UpdateChangedError, match="modified after the trainer returned it"):
        upload.read_from(0)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e30, -0.05, 0.0])
@pytest.mark.parametrize(
    "changes",
    [{}, {"steps": (1e-40,)}, {"segments": b"\0"}],
    ids=["encoded", "sent_as_noise", "omitted"],
)
def test_upload_of_values_overwritten_before_the_first_read_never_completes(value, changes):
    aggregation = create_aggregation()
    upload_format = aggregation.create_format(**changes)
    upload = aggregation.create_upload(upload_format, 0)
    aggregation.results[0].model["weight"][:] = value

    with pytest.raises(UpdateChangedError):
        read_upload(upload)


def test_update_that_no_step_can_encode_is_refused_before_the_report():
    results = [TrainResult({"weight": np.array([1e308])}, 1000)] * 3

    with pytest.raises(UnencodableUpdateError, match=r"'weight'.*no step can encode it"):
        Aggregation({"weight": np.zeros(1)}, results).create_format()


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"steps": ()}, "0 steps, expected 1"),
        ({"steps": (math.nan,)}, "a step outside"),
        ({"steps": (0.0,)}, "a step outside"),
        ({"widths": b""}, "0 widths, expected 1"),
        ({"widths": bytes([63])}, "width=63"),
        ({"widths": bytes([0])}, "uploaded with width=0"),
        ({"widths": bytes([4]), "dropped_bits": 4}, "width=4, expected at least 5"),
        ({"dropped_bits": 9}, "dropped_bits=9"),
        ({"dropped_bits": -1}, "dropped_bits=-1"),
        ({"dropped_bits": 0, "refined_phase_count": 1}, "refined_phase_count=1"),
        ({"segments": b"\x02"}, "does not encode 1 positions"),
        ({"narrow_tensors": b""}, "does not encode 1 positions"),
        ({"narrow_positions": b"\x10"}, "does not encode 4 positions"),
        ({"metric_names": ("loss",) * 33}, "metric_count=33"),
    ],
)
def test_invalid_encoding_is_refused(changes, expected_message):
    aggregation = create_aggregation(value_count=2000, narrow_positions=[0])

    with pytest.raises(ProtocolError, match=expected_message):
        aggregation.create_format(**changes)
