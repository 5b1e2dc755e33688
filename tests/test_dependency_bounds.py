import tomllib
from pathlib import Path

import pytest


@pytest.mark.parametrize("package", ["aiohttp", "pyopenssl"])
def test_package_whose_private_names_are_used_has_an_upper_bound(package):
    metadata = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())
    (requirement,) = (item for item in metadata["project"]["dependencies"] if package in item)
    assert "<" in requirement
