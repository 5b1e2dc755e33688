import asyncio
from types import SimpleNamespace

import numpy as np
from safetensors.numpy import save, save_file

from secagg.administration.control.model_comparison import compare_models, describe_replacement
from secagg.errors import UnavailableError
from secagg.model_parts import split_model
from secagg.protocol.manifest import Manifest
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import create_blob_ref


def test_each_tensor_is_classified():
    old = dict.fromkeys(("same", "values", "shape", "dtype", "removed"), np.zeros((2, 3), "f4"))
    new = {
        "same": old["same"],
        "values": np.ones((2, 3), "f4"),
        "shape": np.zeros((3, 2), "f4"),
        "dtype": np.zeros((2, 3), "f2"),
        "added": np.zeros(4, "i8"),
    }

    comparison = compare_models(Model(save(old)), Model(save(new)))

    assert (comparison.identical_count, comparison.other_values_count) == (1, 1)
    assert sorted(comparison.layout_changes) == [
        "added is added: int64 [4]",
        "dtype changes from float32 [2, 3] to float16 [2, 3]",
        "removed is removed",
        "shape changes from float32 [2, 3] to float32 [3, 2]",
    ]


def test_unreadable_newest_model_does_not_prevent_a_replacement(tmp_path):
    class ClientWithoutModels:
        async def get_status(self):
            return SimpleNamespace(head_version=7, signed_base=None)

        async def get_manifest(self, version):
            return Manifest(version=version, model=create_blob_ref(0, b""), published_at=0.0)

        async def load_part(self, *arguments):
            raise UnavailableError("no replica has the file")

    save_file({"weight": np.zeros(2)}, path := tmp_path / "model.safetensors")

    [line] = asyncio.run(describe_replacement(ClientWithoutModels(), path))

    assert line.endswith("with version 7: no replica has the file")


def test_tensor_that_changes_its_part_keeps_the_layout():
    data = save(dict.fromkeys(("first", "second", "third"), np.zeros(2, "f4")))
    old, new = split_model(data, ["first"]), split_model(data, ["second"])

    comparison = compare_models(Model(old.trained), Model(new.trained), Model(new.frozen).tensors)

    assert comparison.layout_changes == []
    assert comparison.moves == ["first becomes trained: float32 [2]", "second becomes frozen"]
