"""Each example, run with the commands of docs/quickstart.md."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from secagg.errors import ConfigurationError
from secagg.site.processes.trainer_main import load_trainer
from tests.support.commands import COMMAND, read_json_output, run_command
from tests.support.extras import import_extra
from tests.support.site_runs import list_site_paths, run_small_cluster

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


@pytest.mark.parametrize(
    ("name", "module_name"),
    [
        ("numpy_regression", "numpy"),
        ("pytorch_classifier", "torch"),
        ("flower_client", "flwr"),
        ("flower_app", "flwr"),
    ],
)
def test_example_trains_and_logs_each_round(name, module_name, tmp_path, monkeypatch):
    import_extra(module_name)
    monkeypatch.chdir(shutil.copytree(EXAMPLES_DIRECTORY / name, tmp_path / name))
    subprocess.run([sys.executable, "trainer.py"], check=True)
    model_path = Path("model.safetensors")
    with run_small_cluster(tmp_path / "federation", model_path, max_versions=3) as federation:
        paths, options = list_site_paths(federation), ("--trainer", "trainer:train")
        check = run_command("site", "check", paths[0], *options, "--evaluator", "trainer:evaluate")
        assert "will make the deadline" in check.stdout
        assert "ok       evaluator" in check.stdout
        processes = [
            subprocess.Popen(
                [*COMMAND, "site", "run", path, *options, "--until-version", "3"],
                stderr=subprocess.PIPE,
                text=True,
            )
            for path in paths
        ]
        try:
            logs = [process.communicate(timeout=240)[1] for process in processes]
        finally:
            for process in processes:
                process.kill()
        assert [process.returncode for process in processes] == [0, 0, 0], logs
        versions = read_json_output("model", "list", paths[0])

    losses = [version["metrics"]["loss"] for version in versions[1:]]
    assert losses[2] < losses[1] < losses[0]
    for expected in ("sampled on version 2", "trained on version 2", "newest version is 3"):
        assert logs[0].count(expected) == 1, logs[0]
    assert "upload committed" in logs[0]
    assert "cut off" not in logs[0]


def test_core_package_imports_no_extra():
    code = (
        "import sys, secagg.adapters.flower, secagg.cli.main, secagg.site.api;"
        "import secagg.site.checks.check;"
        "sys.exit(bool({'torch', 'flwr'} & sys.modules.keys()))"
    )
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


@pytest.mark.parametrize(
    ("module_name", "source", "expected_adapter"),
    [
        ("flwr", "from flwr.clientapp import ClientApp; app = ClientApp()", "flower"),
        ("torch", "import torch; app = torch.nn.Linear(1, 1)", "pytorch"),
    ],
)
def test_object_in_place_of_a_trainer_names_its_adapter(
    module_name, source, expected_adapter, tmp_path, monkeypatch
):
    import_extra(module_name)
    monkeypatch.setattr(sys, "path", list(sys.path))
    (tmp_path / f"{module_name}_object.py").write_text(source)

    with pytest.raises(ConfigurationError, match=f"adapters.{expected_adapter}.create_trainer"):
        load_trainer(f"{module_name}_object:app", str(tmp_path))
