import ast
import graphlib
from pathlib import Path

import pytest

import secagg

LAYERS = [
    {"__main__"},
    {"cli"},
    {"demo", "dashboard", "adapters"},
    {"simulation"},
    {"forecaster"},
    {"__init__"},
    {"administration"},
    {"coordinator", "site"},
    {"cluster"},
    {"transport"},
    {"identity", "model_files", "model_parts"},
    {"storage", "restarts"},
    {
        "configuration",
        "concurrency",
        "connection_pool",
        "core_dumps",
        "init_process",
        "logs",
        "memory_files",
        "release",
        "signal_exits",
    },
    {"protocol"},
    {"errors"},
]
DEPTHS = {package: depth for depth, layer in enumerate(LAYERS) for package in layer}
IMPURE_MODULES = {
    *("aiohttp", "asyncio", "http", "socket", "ssl", "urllib", "uvloop"),
    *("datetime", "time"),
    *("fcntl", "logging", "pathlib", "shutil", "sqlite3", "subprocess", "tempfile"),
}
SOURCE_DIRECTORY = Path(secagg.__file__).parent


def list_imports(source):
    names = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            prefix = "." * node.level + (f"{node.module}." if node.module else "")
            names += [prefix + alias.name for alias in node.names]
    return names


def list_forbidden_imports(package, source):
    forbidden_names = []
    for name in list_imports(source):
        root, target, *_ = [*name.split("."), "__init__"]
        if name.startswith("."):
            is_allowed = False  # A relative import does not name its layer.
        elif root == "secagg":
            target = target if target in DEPTHS else "__init__"
            is_allowed = target == package or DEPTHS[target] > DEPTHS[package]
        else:
            is_allowed = root != "pickle" and not (package == "protocol" and root in IMPURE_MODULES)
        if not is_allowed:
            forbidden_names.append(name)
    return forbidden_names


def find_import_cycle(source_by_module):
    graph = {
        module: {
            name if name in source_by_module else name.rpartition(".")[0]
            for name in list_imports(source)
        }
        for module, source in source_by_module.items()
    }
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        return error.args[1]
    return None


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
        pytest.param("site", "from ..coordinator import node", id="relative"),
        pytest.param("site", "from .. import coordinator", id="relative_from_root"),
        pytest.param("protocol", "import sqlite3", id="disk_in_core"),
        pytest.param("protocol", "def run():\n    import time", id="clock_in_core"),
        pytest.param("cli", "import pickle", id="pickle"),
    ],
)
def test_forbidden_import_is_reported(package, source):
    assert len(list_forbidden_imports(package, source)) == 1


def test_modules_have_no_import_cycle():
    source_by_module = {}
    for path in (*SOURCE_DIRECTORY.rglob("*.py"), *SOURCE_DIRECTORY.rglob("*.pyi")):
        parts = path.relative_to(SOURCE_DIRECTORY.parent).with_suffix("").parts
        source_by_module[".".join(parts).removesuffix(".__init__")] = path.read_text()

    assert find_import_cycle(source_by_module) is None


def test_import_cycle_is_reported():
    source_by_module = {
        "secagg.site.agent": "from secagg.site.rounds.runs import RunHandler",
        "secagg.site.rounds.runs": "def run():\n    from secagg.site import agent",
    }

    assert set(find_import_cycle(source_by_module)) == source_by_module.keys()
