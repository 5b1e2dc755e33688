"""The text files that users save, as editors encode them."""

import os
from functools import partial

import pytest

from secagg.administration.provisioning.enrollment import Invitation
from secagg.administration.roster import read_roster
from secagg.configuration import ClientConfig, NodeConfig, read_config
from secagg.errors import ConfigurationError
from secagg.simulation.workload.scenario import read_scenario
from tests.support.federations import create_small_federation

READERS = {
    "node.json": partial(read_config, config_type=NodeConfig),
    "client.json": partial(read_config, config_type=ClientConfig),
    "invitation.json": partial(read_config, config_type=Invitation),
    "roster.csv": read_roster,
    "scenario.toml": read_scenario,
}


@pytest.fixture(params=READERS)
def path(request, tmp_path):
    create_small_federation(tmp_path / "federation")
    (tmp_path / "roster.csv").write_text("site_id,organization\nstore-1,Acme\n")
    (tmp_path / "scenario.toml").write_text(
        "versions = 1\n[federation]\nsites = 3\n[model]\nparameters = 100\n"
    )
    return next(tmp_path.rglob(request.param))


def test_byte_order_mark_and_crlf_do_not_change_the_content(path):
    expected = READERS[path.name](path)
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")

    assert READERS[path.name](path) == expected


def test_utf_16_is_refused_with_the_remedy(path):
    path.write_text(path.read_text(), encoding="utf-16")

    with pytest.raises(ConfigurationError, match=rf"{path.name}: line 1 is not UTF-8 text; save"):
        READERS[path.name](path)


def test_oversized_file_is_refused_with_its_size(path):
    os.truncate(path, 2**29)

    with pytest.raises(ConfigurationError, match=f"{path.name} has {2**29} bytes"):
        READERS[path.name](path)
