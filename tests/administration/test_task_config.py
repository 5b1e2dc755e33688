"""The values that `Client.sum` and `Client.evaluate` pass to the sites."""

import enum

import numpy as np
import pytest

from secagg import Client
from secagg.administration.queries.reader import _convert_config
from secagg.errors import ConfigurationError
from tests.support.federations import create_small_federation


@pytest.mark.parametrize(
    "value", [None, [0, 10], (1,), np.zeros(2), {"a": 1}, b"a", 1j, np.timedelta64(3, "D")]
)
def test_unsupported_value_is_refused_by_its_key(tmp_path, value):
    client = Client(create_small_federation(tmp_path).path, timeout_seconds=1)

    with pytest.raises(ConfigurationError, match=r"config\['edges'\] has type"):
        client.sum("sales", config={"edges": value})
    with pytest.raises(ConfigurationError, match=r"config\['edges'\] has type"):
        client.evaluate(config={"edges": value})


def test_numbers_and_enumerations_arrive_as_plain_values():
    level = enum.Enum("Level", {"HIGH": 2}, type=int).HIGH

    config = _convert_config({"a": level, "b": np.float32(0.1), "c": np.True_, "d": "1"})

    assert repr(config) == "{'a': 2, 'b': 0.1, 'c': True, 'd': '1'}"
