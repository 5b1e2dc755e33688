import pytest

from tests.site.scenario import Scenario


@pytest.fixture
def scenario(tmp_path, caplog):
    return Scenario(tmp_path / "federation", caplog)
