import asyncio
import math
import sys

import ml_dtypes
import numpy as np
import pytest

from secagg.protocol.vector.model import Segment
from secagg.site.training import (
    InvalidResultError,
    TrainContext,
    TrainedUpdate,
    TrainerRunner,
    TrainResult,
)
from tests.protocol.membership_fixtures import create_model

ARRAYS = {"weight": np.zeros(2, np.float32), "counter": np.zeros(2, np.uint8)}
BASE = create_model(ARRAYS)
CONTEXT = TrainContext("site", 0, 0.0)


@pytest.mark.parametrize(
    ("arrays", "expected_message"),
    [
        ({"extra": np.zeros(1)}, r"unknown tensors \['extra'\]"),
        ({"weight": np.full((1, 2), 731.0)}, r"shape \(1, 2\), expected \(2,\)"),
        ({"weight": np.array([731, np.nan])}, "NaN or infinity"),
        ({"weight": np.array([731, -np.inf])}, "NaN or infinity"),
        ({"weight": np.array([731, 1e300])}, "NaN or infinity"),
        ({"weight": np.array([731, 1j])}, "dtype complex128"),
        ({"weight": ["731", "1"]}, "dtype <U3"),
        ({"weight": [[731], [1, 2]]}, "does not convert"),
        ({"weight": np.ma.array([731.0, 1], mask=[1, 0])}, "has masked values"),
        ({"weight": None}, "shape"),
        ({"counter": np.array([731, 1])}, "values that are not uint8"),
        ({"counter": np.array([-1, 1])}, "values that are not uint8"),
        ({"counter": np.array([0.731, 1])}, "values that are not uint8"),
    ],
)
def test_invalid_tensor_is_refused_without_disclosing_values(arrays, expected_message):
    with pytest.raises(InvalidResultError, match=expected_message) as refusal:
        TrainedUpdate(BASE, TrainResult({**ARRAYS, **arrays}, 1))

    assert "731" not in str(refusal.value)


@pytest.mark.parametrize(
    ("result", "expected_message"),
    [
        ((ARRAYS, 1), "trainer returned tuple"),
        (TrainResult({"weight": ARRAYS["weight"]}, 1), r"lacks tensors \['counter'\]"),
        *(
            (TrainResult(ARRAYS, count), "sample_count")
            for count in (0, -1, 1.5, 2**48 + 1, float("nan"), float("inf"), "3", None, np.ones(2))
        ),
    ],
)
def test_invalid_result_is_refused(result, expected_message):
    with pytest.raises(InvalidResultError, match=expected_message):
        TrainedUpdate(BASE, result)


@pytest.mark.parametrize(
    "weight",
    [
        [1, -2],
        np.array([1, -2], ">f4"),
        np.array([1, -2], ml_dtypes.bfloat16),
        np.array([-2.0, 0, 1])[::-2],
    ],
    ids=["list", "big_endian", "bfloat16", "strided_float64"],
)
def test_convertible_tensor_is_accepted(weight):
    update = TrainedUpdate(BASE, TrainResult({**ARRAYS, "weight": weight}, np.int32(3)))
    index, values = [tensor.name for tensor in BASE.tensors].index("weight"), np.empty(2)

    update.read_segment(Segment(index, 0, 2, 0), values)

    assert (values.tolist(), update.magnitudes[index], update.sample_count) == ([1, -2], 2, 3)


@pytest.mark.parametrize("count", [1000.0, np.float32(1000), np.float16(1000), np.array(1000.0)])
def test_integral_sample_count_of_any_type_is_accepted(count):
    sample_count = TrainedUpdate(BASE, TrainResult(ARRAYS, count)).sample_count

    assert (sample_count, type(sample_count)) == (1000, int)


@pytest.mark.parametrize(
    ("metrics", "expected_metrics"),
    [
        *(
            ({"loss": np.float32(2), "other": value}, {"loss": 2.0})
            for value in ("high", None, 10**400, [0.5, 0.7], np.ones(2), {"a": 1}, 1j)
        ),
        ({"loss": 2, 3: 1.0, "\ud800": 1.0}, {"loss": 2.0}),
        ([1.0], {}),
        (None, {}),
    ],
)
def test_metric_that_cannot_be_averaged_is_omitted(metrics, expected_metrics):
    assert TrainedUpdate(BASE, TrainResult(ARRAYS, 1, metrics)).metrics == expected_metrics


@pytest.mark.parametrize("scale", [0.0, 1e-300, 1.0, 1e300, 1e307])
def test_norm_neither_overflows_nor_underflows(scale):
    values = scale * np.random.default_rng(0).uniform(-1, 1, 150_000)
    base = create_model({"weight": np.zeros_like(values)})

    update = TrainedUpdate(base, TrainResult({"weight": values}, 1))

    expected_norm = min(math.hypot(*values), sys.float_info.max)
    assert update.norms == [pytest.approx(expected_norm, rel=1e-12, abs=0)]


def test_trainer_may_modify_its_arrays_without_changing_base():
    def train(arrays, context):
        arrays["weight"] += 4
        return TrainResult(arrays, 1)

    update = asyncio.run(TrainerRunner(train).produce_update(BASE, CONTEXT))

    assert sorted(update.magnitudes) == [0, 4]
    assert not BASE.copy_arrays()["weight"].any()


@pytest.mark.parametrize("error_type", [ValueError, SystemExit, StopIteration])
def test_trainer_exception_becomes_runtime_error(error_type):
    def train(arrays, context):
        raise error_type

    with pytest.raises(RuntimeError, match=f"trainer raised {error_type.__name__}"):
        asyncio.run(TrainerRunner(train).produce_update(BASE, CONTEXT))
