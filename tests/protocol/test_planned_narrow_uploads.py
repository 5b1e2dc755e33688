"""Consecutive rounds with slow sites, from the production planner to the published version."""

import dataclasses
import io

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import BLOCK_VALUES
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.summation import is_upload_intact
from secagg.protocol.wire import encode
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation, create_gaussian_results, read_upload
from tests.protocol.membership_fixtures import create_model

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


@pytest.mark.parametrize("dtype", [np.float64, np.float32, np.float16, ml_dtypes.bfloat16])
@pytest.mark.parametrize("narrow_count", [0, 1, 4, 20])
def test_steady_round_meets_its_floor(dtype, narrow_count):
    base = create_base(dtype, dense=5000, sparse=20_000, frozen=3000, small=9)
    base["counter"] = np.arange(2000)
    aggregation = create_round(base, 1, narrow_count=narrow_count)

    aggregation.assert_accurate(aggregation.aggregate(), 1e-4 if narrow_count else 1e-5)


@pytest.mark.parametrize(
    "options",
    [{"scale": 0.12}, {"scale": 1.0}, {"survivors": list(range(4, 20))}],
    ids=["12_fold_jump", "100_fold_jump", "all_narrow_sites_drop"],
)
def test_changed_round_is_published_in_one_attempt(options):
    base = create_base(dense=5000, sparse=20_000)
    aggregation = create_round(base, 1, **options)

    aggregation.assert_accurate(aggregation.aggregate(), 1e-4)


def test_identical_sparse_updates_change_only_their_value():
    base = {"weight": np.zeros(BLOCK_VALUES // 4)}
    trained = {"weight": np.eye(1, BLOCK_VALUES // 4)[0] / -3}
    aggregation = Aggregation(base, [TrainResult(trained, 1000)] * 200, narrow_positions=[0])

    version = aggregation.aggregate()

    aggregation.assert_accurate(version, 1e-4)
    assert np.flatnonzero(version.model.get_values(0)).tolist() == [0]


@seeded
@given(
    dtype=st.sampled_from([np.float64, np.float32, ml_dtypes.bfloat16]),
    exponent=st.integers(-25, 25),
    sizes=st.tuples(st.integers(1001, 5000), st.integers(1001, 5000)),
    factors=st.lists(st.sampled_from([1e-3, 0.5, 1, 1, 3, 50]), min_size=3, max_size=3),
    site_count=st.integers(3, 12),
    data=st.data(),
)
def test_each_of_four_rounds_meets_the_floor_in_one_attempt(
    dtype, exponent, sizes, factors, site_count, data
):
    base = create_base(np.float64, dense=sizes[0], sparse=sizes[1])
    base = {name: (values * 10.0**exponent).astype(dtype) for name, values in base.items()}
    options = {"site_count": site_count, "narrow_count": data.draw(st.integers(1, site_count))}
    for seed, factor in enumerate([1, *factors]):
        aggregation = create_round(base, seed, scale=0.01 * factor * 10.0**exponent, **options)
        version = aggregation.aggregate()

        aggregation.assert_accurate(version, 1e-4)
        base = version.model.copy_arrays()


@seeded
@given(st.lists(st.integers(0, 40), min_size=1, max_size=5), st.booleans(), st.data())
def test_narrow_upload_with_wide_tensors_resumes_at_any_offset(sizes, spans_blocks, data):
    sizes = [*sizes, 1, 2 * BLOCK_VALUES * spans_blocks + 1]
    base = create_base(**{str(index): size for index, size in enumerate(sizes)})
    aggregation = create_round(base, 0, site_count=3, narrow_count=1)
    upload_format = aggregation.create_format()
    assert upload_format.word_count > upload_format.value_count and upload_format.is_narrow(0)
    upload = aggregation.create_upload(upload_format, 0)
    # The high words end the vector, and a uniform offset would rarely be among them.
    vector_size = upload_format.get_vector_size(0)
    offset = data.draw(
        st.integers(0, upload.size - 1)
        | st.integers(max(0, vector_size - 4 * sizes[0]), vector_size)
    )

    suffix, whole = read_upload(upload, offset), read_upload(upload)

    assert suffix == whole[offset:]
    assert is_upload_intact(upload_format, 0, io.BytesIO(whole).read)
    assert upload.digest == whole[-16:]


@pytest.mark.parametrize("refined_phase_count", [1, 8, 15])
@pytest.mark.parametrize("survivors", [range(6), range(4), range(1, 6)])
def test_narrow_sites_that_take_turns_at_a_finer_width_are_decoded(refined_phase_count, survivors):
    base = create_base(dense=3 * BLOCK_VALUES + 5)
    aggregation = create_round(base, 0, site_count=6, narrow_count=4, survivors=survivors)
    upload_format = aggregation.create_format(refined_phase_count=refined_phase_count)

    version = aggregation.aggregate(upload_format)

    aggregation.assert_accurate(version, 1e-4)
    errors = aggregation.compute_errors(version, "dense")
    assert abs(errors.mean()) < 5 * errors.std() / np.sqrt(len(errors))
    dropped_bits = {upload_format.get_dropped_bits(3, index) for index in range(16)}
    assert dropped_bits == {upload_format.encoding.dropped_bits - item for item in (0, 1)}


def test_narrow_site_drops_bits_of_a_sum_that_needs_two_words():
    base = create_base(np.float64, dense=5000)
    aggregation = create_round(base, 0, narrow_count=1, policy_changes={"tolerance": 1e-9})
    upload_format = aggregation.create_format()

    aggregation.assert_accurate(aggregation.aggregate(upload_format), 1e-9)
    assert len(upload_format.word_widths[0]) == 2
    assert upload_format.get_vector_size(0) < upload_format.get_vector_size(1)


@pytest.mark.parametrize("narrow_count", [45, 60, 75])
def test_slow_class_of_the_alliance_uploads_under_21_bits(narrow_count):
    """Only the plan is needed, so each site's result is measured on a small model."""
    small_base = {"weight": np.zeros(2000, np.float32)}
    aggregation = Aggregation(small_base, create_gaussian_results(small_base, 600, 0.01, 0))
    base = create_model({"weight": np.zeros(16 * BLOCK_VALUES, np.float32)})

    encoding = plan_encoding(
        base,
        aggregation.sizes,
        dataclasses.replace(aggregation.bounds, changed_flags=(True,) * 16),
        aggregation.policy,
        site_count=600,
        narrow_positions=range(narrow_count),
        metric_names=(),
    )

    upload_format = UploadFormat(aggregation.membership.create_context(), encode(encoding), base)
    bits = [8 * upload_format.get_upload_size(item) / base.parameter_count for item in range(600)]
    assert max(bits[:narrow_count]) < 20.6
    assert max(bits) < 25.1
