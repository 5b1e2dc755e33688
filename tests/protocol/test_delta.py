"""Grids and deltas: exact for any two models, compact along a chain, and blind to the mean."""

import math

import ml_dtypes
import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.errors import ProtocolError
from secagg.protocol.vector.delta import Delta, DeltaBlock, apply_delta, create_delta
from secagg.protocol.vector.grid import Grid, fit_grid_step
from secagg.protocol.vector.legacy_delta import LegacyDelta
from secagg.protocol.vector.model import DTYPE_NAMES
from secagg.protocol.wire import decode, encode
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation, compute_ulps, create_gaussian_results
from tests.protocol.membership_fixtures import create_model

FLOAT_DTYPES = [np.float64, np.float32, np.float16, ml_dtypes.bfloat16]
ALL_DTYPES = [np.dtype(name) for name in DTYPE_NAMES.values()]
SEEDS = st.integers(0, 2**32)
seeded = settings(derandomize=True, deadline=None, max_examples=60)


def create_random_values(dtype, generator, count=300):
    """Return finite values with uniformly random bits, both zeros and both extremes."""
    dtype = np.dtype(dtype)
    if dtype == np.bool_:
        return generator.random(count) < 0.5
    values = np.frombuffer(generator.bytes(count * dtype.itemsize), dtype).copy()
    if dtype.kind not in "iu":
        limit = ml_dtypes.finfo(dtype).max
        with np.errstate(invalid="ignore"):
            values[~np.isfinite(values)] = 1
        values[generator.permutation(count)[:4]] = [0.0, -0.0, limit, -limit]
    return values


def draw_step(tensor, generator):
    limits = tensor.float_limits
    exponent = generator.uniform(limits.minexp - limits.nmant - 2, limits.maxexp - 1)
    return fit_grid_step(tensor, 2.0**exponent)


@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
@seeded
@given(seed=SEEDS)
def test_consecutive_indexes_have_increasing_values_and_round_trip(dtype, seed):
    generator = np.random.default_rng(seed)
    [tensor] = create_model({"weight": np.zeros(1, dtype)}).tensors
    grid, limits = Grid(tensor, draw_step(tensor, generator)), tensor.float_limits
    [last] = grid.compute_indexes(np.array([limits.max], dtype)).tolist()
    boundary = 1 << limits.nmant
    centers = [0, boundary // 2, boundary, last, int(generator.integers(last))]
    near = {min(center + offset, last) for center in centers for offset in range(-40, 40)}
    indexes = np.array(sorted(near | {-item for item in near}), f"i{tensor.dtype.itemsize}")

    values = grid.compute_values(indexes)

    assert np.all(values[1:] > values[:-1])
    assert np.array_equal(grid.compute_indexes(values), indexes)


@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
@seeded
@given(seed=SEEDS)
def test_changed_values_round_to_the_grid_and_small_changes_keep_the_base(dtype, seed):
    generator = np.random.default_rng(seed)
    [tensor] = create_model({"weight": np.zeros(1, dtype)}).tensors
    step = draw_step(tensor, generator)
    grid, limit = Grid(tensor, step), float(tensor.float_limits.max) / 4
    scales = 2.0 ** generator.uniform(-3, tensor.float_limits.nmant + 3, (2, 2000))
    with np.errstate(over="ignore"):
        base, changes = np.clip(generator.uniform(-1, 1, (2, 2000)) * scales * step, -limit, limit)
    base = base.astype(dtype)

    values = grid.add_changes(base, changes)

    errors = np.abs(values.astype(np.float64) - (base.astype(np.float64) + changes))
    assert np.all(errors <= step / 2 + 0.51 * compute_ulps(values))
    is_kept = np.abs(changes) <= step / 2
    assert values[is_kept].tobytes() == base[is_kept].tobytes()
    rebuilt = grid.compute_values(grid.compute_indexes(values))
    assert rebuilt[~is_kept].tobytes() == values[~is_kept].tobytes()


@seeded
@given(st.lists(st.sampled_from(ALL_DTYPES), min_size=1, max_size=4), st.integers(0, 3), SEEDS)
def test_delta_rebuilds_any_model_under_any_grids(dtypes, grid_count, seed):
    generator = np.random.default_rng(seed)
    base, target = (
        create_model({str(i): create_random_values(x, generator) for i, x in enumerate(dtypes)})
        for _ in range(2)
    )
    histories = [
        tuple(() if item.is_integer else (draw_step(item, generator),) for item in base.tensors)
        for _ in range(grid_count)
    ]

    delta = create_delta(base, target, [encode(Delta(grids, ())) for grids in histories])

    assert bytes(apply_delta(base, delta).data) == bytes(target.data)


def test_index_difference_of_half_the_range_is_not_coded_as_unchanged():
    base, target = (create_model({"weight": np.float16([value])}) for value in (2, -2))

    delta = create_delta(base, target, [encode(Delta(((2.0**-24,),), ()))])

    assert apply_delta(base, delta).get_values(0).tolist() == [-2]


@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
def test_means_that_round_to_one_model_give_one_delta(dtype):
    base = np.full(64, 1.5, dtype)
    ulp = compute_ulps(base)

    def aggregate(ulp_counts):
        trained = [(base.astype(np.float64) + count * ulp).astype(dtype) for count in ulp_counts]
        counts = (5003, 5011, 5021)
        results = [TrainResult({"w": x}, count) for x, count in zip(trained, counts, strict=True)]
        return Aggregation({"w": base}, results).aggregate()

    first, second = aggregate([3, 3, 4]), aggregate([3, -3, 8])

    assert bytes(first.model.data) == bytes(second.model.data)
    assert decode(first.delta, Delta).blocks == decode(second.delta, Delta).blocks


@pytest.mark.parametrize("changed_fraction", [1.0, 0.1], ids=["dense", "sparse"])
def test_delta_over_eight_versions_is_little_larger_than_over_one(changed_fraction):
    generator = np.random.default_rng(0)
    arrays = {"weight": generator.normal(0, 0.05, 2**15).astype(np.float32)}
    base, deltas = create_model(arrays), []
    for seed in range(8):
        results = create_gaussian_results(arrays, 4, generator.uniform(0.005, 0.01), seed)
        is_kept = generator.random(2**15) >= changed_fraction
        for result in results:
            result.model["weight"][is_kept] = arrays["weight"][is_kept]
        version = Aggregation(arrays, results, has_slow_downloads=True).aggregate()
        arrays = version.model.copy_arrays()
        deltas.append(version.delta)

    delta = create_delta(base, version.model, deltas)

    assert bytes(apply_delta(base, delta).data) == bytes(version.model.data)
    assert 8 * len(delta) / 2**15 < 14.5


LEGACY_BASE = create_model(
    {
        "a": np.float32([1, -2, 0.1]),
        "b": np.float16([0.5, 65504]),
        "c": np.int8([127, -3]),
        "d": np.float32([-0.0]),
    }
)
LEGACY_DELTA = bytes.fromhex(
    "0182a5737465707394cb3e98000000000000cb0000000000000000cb4044000000000000cb3ff0000000000000"
    "a6626c6f636b739193c41128b52ffd200841000058df0000010a0d04c41128b52ffd20084100000222000000000000"
    "c41128b52ffd20084100000002000000000000"
)


def test_delta_of_format_version_1_applies_and_joins_a_longer_delta():
    model = apply_delta(LEGACY_BASE, LEGACY_DELTA)

    expected = "8403803f289a01c0cdcccc3d00000080f0d0ff7b78ff"
    assert model.data[model.header_bytes :].hex() == expected
    joined = create_delta(LEGACY_BASE, model, [LEGACY_DELTA])
    assert bytes(apply_delta(LEGACY_BASE, joined).data) == bytes(model.data)


def test_delta_between_different_headers_is_refused():
    with pytest.raises(ProtocolError, match="different headers"):
        create_delta(LEGACY_BASE, create_model({"a": np.float32([1])}), [])


EMPTY_BLOCK, PLANE = DeltaBlock((), ()), zstandard.compress(bytes([2] * 4))
INVALID_DELTAS = {
    "tensor_count": (Delta(((), ()), (EMPTY_BLOCK,)), "grids of 2 tensors"),
    "block_count": (Delta(((),), ()), "0 blocks"),
    "nan_step": (Delta(((math.nan,),), (EMPTY_BLOCK,)), "invalid steps"),
    "infinite_step": (Delta(((math.inf,),), (EMPTY_BLOCK,)), "invalid steps"),
    "long_mantissa": (Delta(((0.1,),), (EMPTY_BLOCK,)), "invalid steps"),
    "selector": (Delta(((1.0,),), (DeltaBlock((), (PLANE,)),)), "selects a grid"),
    "plane_size": (Delta(((),), (DeltaBlock((zstandard.compress(bytes(9)),), ()),)), "4 values"),
    "plane_count": (Delta(((),), (DeltaBlock((PLANE,) * 5, ()),)), "5 byte planes"),
    "truncated_frame": (Delta(((),), (DeltaBlock((PLANE[:-1],), ()),)), "cannot decompress"),
    "legacy_step_count": (LegacyDelta((1.0, 1.0), ((),)), "2 steps"),
    "legacy_block_count": (LegacyDelta((1.0,), ()), "0 blocks"),
    "legacy_plane_size": (LegacyDelta((1.0,), ((zstandard.compress(bytes(10**6)),),)), "4 values"),
    "legacy_plane_count": (LegacyDelta((1.0,), ((PLANE,) * 9,)), "9 byte planes"),
    "legacy_truncated_frame": (LegacyDelta((1.0,), ((PLANE[:-1],),)), "cannot decompress"),
    "legacy_nan_step": (LegacyDelta((math.nan,), ((),)), "not finite"),
}


@pytest.mark.parametrize("name", INVALID_DELTAS)
def test_invalid_delta_is_refused(name):
    delta, message = INVALID_DELTAS[name]

    with pytest.raises(ProtocolError, match=message):
        apply_delta(create_model({"weight": np.zeros(4, np.float32)}), encode(delta))
