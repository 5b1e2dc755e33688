"""`secagg init` with a model that exceeds the process's memory."""

import json
import os
import resource

import pytest

from tests.support.commands import read_error_output

ADDRESS_SPACE_BYTES = 2**30


@pytest.mark.parametrize("size", [ADDRESS_SPACE_BYTES // 2, ADDRESS_SPACE_BYTES * 2])
def test_oversized_model_is_refused_with_the_cause(tmp_path, size):
    tensor = {"dtype": "U8", "shape": [size], "data_offsets": [0, size]}
    header, path = json.dumps({"weight": tensor}).encode(), tmp_path / "model.safetensors"
    path.write_bytes(len(header).to_bytes(8, "little") + header)
    os.truncate(path, 8 + len(header) + size)

    output = read_error_output(
        *("init", tmp_path / "federation", "--model", path, "--sites=3", "--replicas=1"),
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE_BYTES,) * 2),
    )

    assert f"{path} does not fit in memory" in output
    assert not (tmp_path / "federation").exists()
