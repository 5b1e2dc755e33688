"""Splitting a model into its trained part and its frozen part, and joining them."""

import ml_dtypes
import numpy as np
import pytest
import safetensors
from hypothesis import given, settings
from hypothesis import strategies as st
from safetensors.numpy import save

from secagg.errors import ConfigurationError
from secagg.model_parts import (
    FROZEN_NAMES_KEY,
    iterate_joined_chunks,
    read_frozen_names,
    split_model,
)
from secagg.protocol.vector.model import Model

ARRAYS = {"base.weight": np.arange(6.0).reshape(2, 3), "base.bias": np.ones(2), "head": np.ones(3)}
DTYPES = [np.float64, np.float32, ml_dtypes.bfloat16, np.int8, np.bool_]
LAYOUTS = st.tuples(st.sampled_from(DTYPES), st.lists(st.integers(0, 3), max_size=3), st.booleans())


def read_tensors(data):
    return dict(safetensors.deserialize(bytes(data)))


@settings(derandomize=True, max_examples=60, deadline=None)
@given(st.dictionaries(st.text('a.é["*', min_size=1, max_size=4), LAYOUTS, max_size=6))
def test_joined_parts_equal_the_model_and_split_into_the_same_parts(layouts):
    generator = np.random.default_rng(0)
    arrays = {
        name: np.asarray(generator.uniform(0, 9, shape)).astype(dtype)
        for name, (dtype, shape, _) in layouts.items()
    } | {"head": np.ones(3, np.float16), "base": np.ones(1, np.int8)}
    names = {"base"} | {name for name, (*_, is_frozen) in layouts.items() if is_frozen}

    parts = split_model(data := save(arrays), sorted(names))
    joined = b"".join(iterate_joined_chunks(*parts))

    assert read_tensors(parts.frozen).keys() == names
    assert read_tensors(parts.trained).keys() == arrays.keys() - names
    assert read_tensors(joined) == read_tensors(data)
    assert split_model(joined, None) == parts


def test_digests_follow_the_frozen_values():
    parts = split_model(save(ARRAYS), ["base.*"])
    other_head = split_model(save(ARRAYS | {"head": np.zeros(9, "f4")}, {"a": "b"}), ["base.*"])
    other_base = split_model(save(ARRAYS | {"base.bias": np.zeros(2)}), ["base.*"])

    assert other_head.frozen == parts.frozen
    assert other_base.frozen != parts.frozen
    assert other_base.trained != parts.trained


@pytest.mark.parametrize(
    ("marker", "patterns", "expected_names"),
    [
        pytest.param(None, None, {"base.bias"}, id="default_names"),
        pytest.param('["base.weight"]', None, {"base.weight"}, id="marker"),
        pytest.param("[]", None, set(), id="empty_marker"),
        pytest.param('["base.weight"]', ["head"], {"head"}, id="patterns"),
        pytest.param('["base.weight"]', [], set(), id="no_patterns"),
    ],
)
def test_selection_of_frozen_tensors(marker, patterns, expected_names):
    data = save(ARRAYS, marker and {FROZEN_NAMES_KEY: marker})

    parts = split_model(data, patterns, {"base.bias", "removed"})

    assert read_frozen_names(Model(parts.trained)) == expected_names
    assert read_tensors(parts.trained).keys() == ARRAYS.keys() - expected_names
    assert (parts.frozen is None) == (not expected_names)


def test_model_without_frozen_tensors_keeps_its_bytes():
    assert split_model(data := save(ARRAYS), None) == (data, None)


@pytest.mark.parametrize(
    ("marker", "patterns", "expected_message"),
    [
        pytest.param(None, ["encoder.*"], "matches no tensor", id="unknown_pattern"),
        pytest.param(None, ["*"], "all 11 parameters are frozen", id="nothing_trained"),
        pytest.param("{", None, "metadata entry 'secagg.frozen' is invalid", id="invalid_marker"),
    ],
)
def test_invalid_selection_is_refused(marker, patterns, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        split_model(save(ARRAYS, marker and {FROZEN_NAMES_KEY: marker}), patterns)
