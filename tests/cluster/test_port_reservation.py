import asyncio
import shutil

import pytest

from secagg.cluster.supervisor import _reserve_site_port, run_supervisor
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from tests.support.federations import create_small_federation


def test_second_node_on_the_same_port_is_refused(tmp_path):
    [node] = create_small_federation(tmp_path / "federation", replica_count=1).node_directories
    copy = NodeDirectory(shutil.copytree(node.path, tmp_path / "copy"))

    with _reserve_site_port(node.config), pytest.raises(ConfigurationError, match="another node"):
        asyncio.run(run_supervisor(copy, {}))
