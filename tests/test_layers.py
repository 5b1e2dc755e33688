import ast
from pathlib import Path

import pytest

import secagg

LAYERS = [
    {"__main__"},
    {"cli"},
    {"demo", "dashboard", "adapters"},
    {"simulation"},
    {"forecaster", "administration"},
    {"__init__"},
    {"coordinator", "site"},
    {"cluster"},
    {"transport"},
    {"identity"},
    {"storage"},
    {"configuration", "concurrency", "logs"},
    {"protocol"},
    {"errors"},
]
DEPTHS = {package: depth for depth, layer in enumerate(LAYERS) for package in layer}
IMPURE_MODULES = {"aiohttp", "asyncio", "datetime", "logging", "pathlib", "socket", "ssl", "time"}
SOURCE_DIRECTORY = Path(secagg.__file__).parent


def list_forbidden_imports(package, source):
    names = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    forbidden_names = []
    for name in names:
        root, target, *_ = [*name.split("."), "__init__"]
        if root == "secagg":
            target = target if target in DEPTHS else "__init__"
            is_allowed = target == package or DEPTHS[target] > DEPTHS[package]
        else:
            is_allowed = root != "pickle" and not (package == "protocol" and root in IMPURE_MODULES)
        if not is_allowed:
            forbidden_names.append(name)
    return forbidden_names


def test_imports_point_down_the_layers():
    violations = {}
    for path in SOURCE_DIRECTORY.rglob("*.py"):
        relative_path = path.relative_to(SOURCE_DIRECTORY)
        package = relative_path.parts[0].removesuffix(".py")
        if names := list_forbidden_imports(package, path.read_text()):
            violations[str(relative_path)] = names

    assert violations == {}


@pytest.mark.parametrize(
    ("package", "source"),
    [
        pytest.param("site", "from secagg.coordinator import node", id="other_role"),
        pytest.param("protocol", "import secagg.storage.blobs", id="upward"),
        pytest.param("storage", "from secagg import cli", id="upward_from_root"),
        pytest.param("protocol", "def run():\n    import time", id="clock_in_core"),
        pytest.param("cli", "import pickle", id="pickle"),
    ],
)
def test_forbidden_import_is_reported(package, source):
    assert len(list_forbidden_imports(package, source)) == 1
