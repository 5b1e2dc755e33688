import json
import re

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy

import secagg
from secagg.errors import ConfigurationError
from secagg.model_files import load_model
from secagg.protocol.vector.model import DTYPE_NAMES, Model
from tests.support.commands import read_error_output, run_command
from tests.support.site_runs import run_sites, run_small_cluster

INDEX_NAME = "model.safetensors.index.json"
ARRAYS = {f"layers.{index}.weight": np.full((2, index), index, np.float32) for index in (1, 2, 3)}


def assert_arrays(data, expected):
    actual = Model(data).get_arrays()
    assert actual.keys() == expected.keys()
    for name, array in actual.items():
        assert (array.dtype.name, array.shape) == (expected[name].dtype.name, expected[name].shape)
        assert array.tolist() == expected[name].tolist()


@pytest.mark.parametrize("seed", range(20))
def test_array_of_any_memory_layout_is_saved_exactly(seed, tmp_path):
    generator, arrays = np.random.default_rng(seed), {}
    for name in DTYPE_NAMES.values():
        shape = tuple(generator.integers(1, 5, generator.integers(0, 4)))
        dtype = ml_dtypes.bfloat16
        if name != "bfloat16":
            dtype = np.dtype(name).newbyteorder(generator.choice(["<", ">"]))
        array = np.asarray(generator.integers(0, 100, shape)).astype(dtype)
        steps = tuple(slice(None, None, generator.choice([1, -1, 2])) for _ in shape)
        arrays[name] = array[(*steps, ...)].transpose(generator.permutation(len(shape)))
        arrays[f"{name}.broadcast"] = np.broadcast_to(arrays[name], (2, *arrays[name].shape))

    secagg.save_model(arrays, path := tmp_path / "model.safetensors")

    assert_arrays(load_model(path), arrays)


@pytest.mark.parametrize(
    ("arrays", "expected_message"),
    [
        ([np.zeros(1)], "arrays has type list, expected a mapping"),
        ({1: np.zeros(1)}, "tensor name 1 is invalid"),
        ({"classes": np.array(["a"])}, "'classes' has dtype <U1"),
        ({"rows": [[1], [1, 2]]}, "'rows' is not a NumPy array"),
    ],
)
def test_invalid_arrays_leave_the_file_unchanged(arrays, expected_message, tmp_path):
    (path := tmp_path / "model.safetensors").write_bytes(b"earlier")
    with pytest.raises(ConfigurationError, match=re.escape(expected_message)):
        secagg.save_model(arrays, path)
    assert path.read_bytes() == b"earlier"


def test_fortran_order_model_trains_from_its_own_values(tmp_path):
    coefficients = np.asfortranarray(np.arange(6.0).reshape(2, 3))  # As scikit-learn's `coef_`.
    secagg.save_model({"coefficients": coefficients}, path := tmp_path / "model.safetensors")

    def train(model, context):
        return secagg.TrainResult({"coefficients": model["coefficients"] + 1}, 100)

    with run_small_cluster(tmp_path / "federation", path) as federation:
        run_sites(federation, [train] * 3)
        run_command("model", "get", federation.path, "--output", path)

    actual = safetensors.numpy.load_file(path)["coefficients"]
    np.testing.assert_allclose(actual, [[1, 2, 3], [4, 5, 6]], atol=1e-4)


def test_other_format_is_refused_with_a_safe_remedy(tmp_path):
    np.savez(path := tmp_path / "model.npz", weight=np.zeros(3))
    with pytest.raises(ConfigurationError, match=r"save it with secagg\.save_model"):
        load_model(path)


def write_checkpoint(directory, name_format="model-{:05d}-of-00003.safetensors", arrays=ARRAYS):
    """Return the paths of the shards."""
    directory.mkdir(exist_ok=True)
    weight_map = {name: name_format.format(index) for index, name in enumerate(arrays, 1)}
    for name, file_name in weight_map.items():
        safetensors.numpy.save_file({name: arrays[name]}, directory / file_name, {"format": "pt"})
    (directory / INDEX_NAME).write_text(json.dumps({"metadata": {}, "weight_map": weight_map}))
    return [directory / name for name in weight_map.values()]


def test_commands_take_a_whole_checkpoint_and_refuse_one_shard(tmp_path):
    shard_path, *_ = write_checkpoint(checkpoint_path := tmp_path / "checkpoint")
    options = ("--sites=3", "--replicas=1", "--model")
    assert "one of 3 shards" in read_error_output("init", tmp_path / "a", *options, shard_path)
    run_command("init", tmp_path / "a", *options, checkpoint_path)

    output_path = tmp_path / "output.safetensors"
    with run_small_cluster(tmp_path / "b", checkpoint_path / INDEX_NAME) as federation:
        run_command("model", "get", federation.path, "--output", output_path)
        assert_arrays(output_path.read_bytes(), ARRAYS)
        write_checkpoint(checkpoint_path, arrays={name: -item for name, item in ARRAYS.items()})
        assert "shards" in read_error_output("model", "replace", federation.path, shard_path)
        result = run_command(
            "model", "replace", federation.path, checkpoint_path, "--accept-disclosure"
        )
        assert "3 have other values" in result.stdout


def test_shard_is_recognized_by_its_name_or_by_an_index(tmp_path):
    named_path, *_ = write_checkpoint(tmp_path / "named")
    (named_path.parent / INDEX_NAME).unlink()
    listed_path, *_ = write_checkpoint(tmp_path / "listed", "part{}.safetensors")

    for path in (named_path, named_path.parent, listed_path):
        with pytest.raises(ConfigurationError, match="one of 3 shards"):
            load_model(path)


@pytest.mark.parametrize("name", ["model.safetensors", "model-00001-of-00001.safetensors"])
def test_whole_file_is_taken_unchanged_from_its_directory(name, tmp_path):
    safetensors.numpy.save_file(ARRAYS, tmp_path / name, {"format": "pt"})
    assert load_model(tmp_path) == load_model(tmp_path / name) == (tmp_path / name).read_bytes()


DAMAGES = {
    "cannot read .*00002-of-00003": lambda path: path.unlink(),
    "cannot use shard 'model-00002": lambda path: path.write_bytes(path.read_bytes()[:-1]),
    r"lacks the tensors \['layers.2.weight'\] and has the unlisted tensors \['other'\]": (
        lambda path: secagg.save_model({"other": np.zeros(1)}, path)
    ),
    "is no index": lambda path: (path.parent / INDEX_NAME).write_text("{}"),
    "in its own directory": lambda path: (path.parent / INDEX_NAME).write_text(
        json.dumps({"weight_map": {"weight": "../model.safetensors"}})
    ),
    "pass the file itself": lambda path: secagg.save_model(ARRAYS, path.with_stem("other")),
}


@pytest.mark.parametrize("expected_message", DAMAGES)
def test_incomplete_or_ambiguous_checkpoint_is_refused(expected_message, tmp_path):
    DAMAGES[expected_message](write_checkpoint(tmp_path)[1])
    with pytest.raises(ConfigurationError, match=expected_message):
        load_model(tmp_path)
