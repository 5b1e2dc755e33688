"""The numeric settings that an operator may edit in node.json."""

import json

import pytest

from secagg.configuration import NodeConfig, read_config
from secagg.errors import ConfigurationError
from tests.support.federations import create_small_federation


@pytest.mark.parametrize("value", [0, -1])  # NaN and infinity are not valid JSON.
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
