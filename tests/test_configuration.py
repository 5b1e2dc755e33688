"""The edits that an operator may make to node.json."""

import json
import re

import pytest

from secagg.configuration import NodeConfig, read_config
from secagg.errors import ConfigurationError
from tests.support.federations import create_small_federation


@pytest.mark.parametrize("value", [0, -1])
@pytest.mark.parametrize("key", ["monitoring.port", "listen_ports.site", "worker_count"])
def test_number_out_of_range_is_refused_with_its_key(tmp_path, key, value):
    create_small_federation(tmp_path / "federation")
    [path] = tmp_path.rglob("node.json")
    config = json.loads(path.read_text()) | {"monitoring": {}}
    section, _, name = key.rpartition(".")
    (config[section] if section else config)[name] = value
    path.write_text(json.dumps(config))

    with pytest.raises(ConfigurationError, match=key):
        read_config(path, NodeConfig)


@pytest.mark.parametrize(
    ("pattern", "replacement", "expected_message"),
    [
        ('"format_version": 1,', '"format_version": 1, // comment', "line 2 column 24"),
        ('"authority_key": "....', '"authority_key": "', "length >= 32.*authority_key"),
        ('"worker_count": null', '"worker_count": NaN', "got `float`.*worker_count"),
    ],
)
def test_editing_mistake_is_refused_with_its_location(
    tmp_path, pattern, replacement, expected_message
):
    create_small_federation(tmp_path / "federation")
    [path] = tmp_path.rglob("node.json")
    path.write_text(re.sub(pattern, replacement, path.read_text()))

    with pytest.raises(ConfigurationError, match=expected_message):
        read_config(path, NodeConfig)
