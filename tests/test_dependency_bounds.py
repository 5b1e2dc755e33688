import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement


def get_requirement(package):
    metadata = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())
    (requirement,) = (item for item in metadata["project"]["dependencies"] if package in item)
    return requirement


@pytest.mark.parametrize("package", ["aiohttp", "pyopenssl"])
def test_package_whose_private_names_are_used_has_an_upper_bound(package):
    assert "<" in get_requirement(package)


def test_safetensors_without_offset_keys_is_excluded():
    assert "0.5.3" not in Requirement(get_requirement("safetensors")).specifier


def test_flower_that_requires_cryptography_below_45_is_excluded():
    metadata = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())
    [requirement] = metadata["project"]["optional-dependencies"]["flower"]
    assert "1.26.0" not in Requirement(requirement).specifier
