"""The systemd units in deploy/."""

from pathlib import Path

import pytest

UNIT_DIRECTORY = Path(__file__).parents[1] / "deploy"


@pytest.mark.parametrize("role", ["coordinator", "site"])
def test_service_outlives_a_child_that_is_killed_for_memory(role):
    text = (UNIT_DIRECTORY / f"secagg-{role}.service").read_text()

    service_lines = text.partition("[Service]")[2].partition("[Install]")[0].splitlines()

    assert "OOMPolicy=continue" in service_lines
