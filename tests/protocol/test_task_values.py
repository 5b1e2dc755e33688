import collections
import re
from decimal import Decimal
from fractions import Fraction

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from secagg.errors import ProtocolError
from secagg.protocol.evaluation import Ratio, add_quotients, encode_task_values
from secagg.protocol.task_values import (
    MAX_MAGNITUDE,
    MAX_SITE_COUNT,
    MAX_VALUE_COUNT,
    MIN_MAGNITUDE,
    ArraySpec,
    InvalidValuesError,
    decode_sums,
    describe_layout_difference,
    encode_values,
    get_encoded_size,
    validate_layout,
)

INTEGER_DTYPES = [f"{prefix}int{bits}" for prefix in ("", "u") for bits in (8, 16, 32, 64)]
FLOAT_DTYPES = [np.float16, np.float32, np.float64, np.longdouble, ml_dtypes.bfloat16, ">f4"]
FLOATS = st.one_of(
    st.builds(
        lambda mantissa, exponent, sign: sign * mantissa * 10.0**exponent,
        st.floats(1.01, 9.99),
        st.integers(-50, 49),
        st.sampled_from([-1, 1]),
    ),
    st.sampled_from([0.0, -0.0, MIN_MAGNITUDE, -MIN_MAGNITUDE, MAX_MAGNITUDE, -MAX_MAGNITUDE]),
)
INTEGERS = st.integers(-(2**64), 2**64) | st.integers(-(10**50), 10**50)


def sum_results(results, repetitions=1):
    encoded = [encode_values(result) for result in results]
    (layout,) = {item.layout for item in encoded}
    validate_layout(layout)
    size = get_encoded_size(layout)
    assert {len(item.data) for item in encoded} == {size}
    total = repetitions * sum(int.from_bytes(item.data, "little") for item in encoded)
    return decode_sums(layout, (total % 256**size).to_bytes(size, "little"))


def draw_rows(elements):
    return st.lists(st.lists(elements, min_size=4, max_size=4), min_size=1, max_size=6)


@given(draw_rows(FLOATS | INTEGERS.filter(lambda value: abs(value) < 10**49)))
def test_each_sum_is_right_relative_to_its_own_inputs(rows):
    sums = sum_results([{"values": row} for row in rows])["values"].tolist()

    for actual, column in zip(sums, zip(*rows, strict=True), strict=True):
        exact = [Fraction(value) for value in column]
        assert abs(Fraction(actual) - sum(exact)) <= sum(map(abs, exact)) / 10**9


@given(draw_rows(INTEGERS))
def test_integer_sums_are_exact(rows):
    sums = sum_results([{"values": row} for row in rows])["values"].tolist()

    assert sums == [sum(column) for column in zip(*rows, strict=True)]
    assert {type(item) for item in sums} == {int}


@pytest.mark.parametrize("dtype", [*INTEGER_DTYPES, ">i8"])
def test_extreme_integers_do_not_wrap(dtype):
    limits = np.iinfo(dtype)
    values = np.array([limits.min, limits.max, 1], dtype)

    sums = sum_results([{"values": values}] * 3)["values"]

    assert sums.tolist() == [3 * limits.min, 3 * limits.max, 3]


@pytest.mark.parametrize("dtype", FLOAT_DTYPES)
def test_floats_are_not_added_in_their_own_precision(dtype):
    results = [{"value": np.array([value], dtype)} for value in (32768, 0.001953125, 32768)]

    sums = sum_results(results)["value"]

    assert (sums.dtype, sums.tolist()) == (np.float64, [65536.001953125])


def test_largest_federation_does_not_overflow_a_slot():
    values = [MAX_MAGNITUDE, -MAX_MAGNITUDE, 0.0, MAX_MAGNITUDE]

    sums = sum_results([{"floats": values, "integer": -1}], MAX_SITE_COUNT)

    assert sums["floats"].tolist() == [MAX_SITE_COUNT * value for value in values]
    assert (sums["integer"].dtype, sums["integer"]) == (np.int64, -MAX_SITE_COUNT)


def test_sites_may_differ_in_key_order_dtype_and_memory_order():
    matrix = np.arange(6).reshape(2, 3)
    results = [
        {"sales": 0, "count": True, "matrix": matrix, "empty": []},
        {"empty": [], "matrix": np.asfortranarray(matrix), "count": np.uint8(2), "sales": 1.5},
        {"count": 3, "sales": Decimal("0.25"), "matrix": matrix.tolist(), "empty": []},
    ]

    sums = sum_results(results)

    assert {name: (array.dtype.name, array.tolist()) for name, array in sums.items()} == {
        "count": ("int64", 6),
        "empty": ("float64", []),
        "matrix": ("int64", (3 * matrix).tolist()),
        "sales": ("float64", 1.75),
    }


@pytest.mark.parametrize(
    "values", [[2**63 + 1, -1], [np.uint64(2**63 + 1), np.int64(-1)], (2**63 + 1, -1)]
)
def test_list_that_numpy_would_round_stays_exact(values):
    assert sum_results([{"values": values}])["values"].tolist() == [2**63 + 1, -1]


def test_largest_result_has_each_value_right():
    generator = np.random.default_rng(0)
    rows = generator.normal(size=(3, MAX_VALUE_COUNT)) * np.resize([1e12, 1e-12], MAX_VALUE_COUNT)

    sums = sum_results([{"values": row} for row in rows])["values"]

    assert (np.abs(sums - rows.sum(axis=0)) <= 1e-15 * np.abs(rows).sum(axis=0)).all()


@pytest.mark.parametrize(
    ("result", "expected_message"),
    [
        pytest.param({"x": [1.0, 7.31e50]}, "'x' holds a value that is out of range", id="large"),
        pytest.param({"x": -731 * 10**60}, "out of range", id="large_integer"),
        pytest.param({"x": 731 * 10**400}, "out of range", id="integer_beyond_float64"),
        pytest.param({"x": -7.31e-51}, "out of range", id="small"),
        pytest.param({"x": Decimal("7.31e-400")}, "out of range", id="underflow"),
        pytest.param({"x": [731.0, np.nan]}, "'x' holds NaN or infinity", id="nan"),
        pytest.param({"x": -np.inf}, "NaN or infinity", id="infinity"),
        pytest.param({"x": "731"}, "'x' has type str", id="text"),
        pytest.param({"x": [731, None]}, "missing values", id="none"),
        pytest.param({"x": np.ma.array([731, 1], mask=[1, 0])}, "missing values", id="masked"),
        pytest.param(
            {"x": collections.deque([np.ma.array([731, 1], mask=[1, 0])])},
            "missing values",
            id="masked_row_of_a_deque",
        ),
        pytest.param(
            {"x": [(np.ma.array([731, 1], mask=[1, 0]),)]}, "missing values", id="masked_row"
        ),
        pytest.param({"x": [[731], [1, 2]]}, "rectangular", id="ragged"),
        pytest.param({"x": 731j}, "real number", id="complex"),
        pytest.param({"x": np.timedelta64(731, "s")}, "real number", id="duration"),
        pytest.param({"x": {"y": 731}}, "'x' has type dict", id="nested"),
        pytest.param({731: 1}, "a name has type int", id="name_type"),
        pytest.param({"731\n": 1}, "printable", id="name"),
        pytest.param([731], "returned list", id="no_dictionary"),
        pytest.param({}, "0 arrays", id="empty"),
        pytest.param({"x": np.ones(100_000), "y": 731}, "100,001 values", id="too_many"),
    ],
)
def test_invalid_result_is_refused_without_its_value(result, expected_message):
    with pytest.raises(InvalidValuesError, match=re.escape(expected_message)) as caught:
        encode_values(result)

    assert not re.search(r"7\.?31", str(caught.value))
    assert caught.value.__cause__ is None


@pytest.mark.parametrize(
    "layout",
    [
        pytest.param((ArraySpec("b", ()), ArraySpec("a", ())), id="unsorted"),
        pytest.param((ArraySpec("a", ()), ArraySpec("a", ())), id="repeated"),
        pytest.param((ArraySpec("a", (2**40, 2**40)),), id="large"),
        pytest.param((ArraySpec("a", (0, 2**62, 2**62)),), id="large_and_empty"),
        pytest.param((ArraySpec("a", (1,) * 33),), id="dimensions"),
    ],
)
def test_invalid_layout_is_refused(layout):
    with pytest.raises(ProtocolError, match="invalid layout"):
        validate_layout(layout)


@given(st.binary(min_size=100, max_size=100))
def test_any_bytes_decode_or_are_refused(data):
    try:
        assert np.isfinite(decode_sums((ArraySpec("a", (2,)),), data)["a"].astype(float)).all()
    except ProtocolError as error:
        assert "has a fraction" in str(error)


def test_layout_difference_names_the_arrays():
    actual = encode_values({"a": 0, "b": 1}).layout
    expected = encode_values({"a": [0, 1], "c": 1}).layout

    assert describe_layout_difference(actual, expected) == (
        "'a' has shape (), expected (2,); 'b' is unexpected; 'c' is missing"
    )


def test_name_may_hold_any_space_and_an_invalid_character_is_named():
    assert len(encode_values({"fresh\xa0produce": 1, "a\u3000b": 1}).layout) == 2
    with pytest.raises(InvalidValuesError, match=r"U\+200B"):
        encode_values({"fresh\u200bproduce": 1})


def test_ratio_of_a_task_is_divided_after_the_sum():
    values = {"mean": Ratio(np.array([5, 1]), 2), "none": Ratio(1, 0), "days": 3}

    sums = add_quotients(decode_sums(*encode_task_values(values)))

    assert sums["mean"].tolist() == [2.5, 0.5]
    assert np.isnan(sums["none"])
    assert (sums["mean (denominator)"], sums["days"], len(sums)) == (2, 3, 7)
    with pytest.raises(InvalidValuesError, match="ratio's part"):
        encode_task_values(values | {"mean (numerator)": 1})
