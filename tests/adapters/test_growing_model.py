"""The manual's code for a growing embedding table, read from its pages and run."""

import re
from pathlib import Path

import pytest

from secagg import TrainContext
from secagg.errors import ConfigurationError
from secagg.protocol.vector.model import Model
from tests.support.commands import run_command
from tests.support.extras import import_extra
from tests.support.site_runs import run_sites, run_small_cluster

torch = import_extra("torch")
adapter = import_extra("secagg.adapters.pytorch")
DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


class Network(torch.nn.Module):
    def __init__(self, item_count):
        super().__init__()
        self.embedding, self.head = torch.nn.Embedding(item_count, 2), torch.nn.Linear(2, 1)


def fit(module, context):
    with torch.no_grad():
        module.embedding.weight += 1
    return 1


def run_code_block(page_name, heading):
    section = (DOCS_DIRECTORY / page_name).read_text().partition(f"# {heading}\n")[2]
    namespace = {"Network": Network, "fit": fit, "create_trainer": adapter.create_trainer}
    exec(re.search(r"```python\n(.*?)```", section, re.DOTALL)[1], namespace)
    return namespace


def test_table_grows_and_shrinks_under_one_trainer(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    trainers = [run_code_block("site/trainer.md", "A model that changes")["train"]] * 3
    adapter.save_model(initial := Network(5), path := tmp_path / "model.safetensors")

    with run_small_cluster(tmp_path / "federation", path) as federation:

        def train_version(version):
            run_command("settings", "set", federation.path, f"max_versions={version}")
            run_sites(federation, trainers, version)
            run_command("model", "get", federation.path, "--output", "newest.safetensors")
            return adapter.load_file("newest.safetensors")

        train_version(1)
        run_code_block("operating/change-model.md", "Grow an embedding table")
        larger = adapter.load_file("larger.safetensors")
        run_command(
            "model", "replace", federation.path, "larger.safetensors", "--accept-disclosure"
        )
        grown = train_version(2)
        run_command("model", "revert", federation.path, "--to", 0, "--accept-disclosure")
        reverted = train_version(3)

    assert grown["embedding.weight"].shape == (1005, 2)
    for actual, expected in (
        (grown["embedding.weight"], larger["embedding.weight"] + 1),
        (grown["embedding.weight"][:5], initial.embedding.weight + 2),
        (grown["head.weight"], initial.head.weight),
        (reverted["embedding.weight"], initial.embedding.weight + 1),
    ):
        torch.testing.assert_close(actual, expected, rtol=0, atol=1e-4)


def test_module_of_fixed_size_names_the_remedy(tmp_path):
    adapter.save_model(Network(6), path := tmp_path / "model.safetensors")
    model = Model(path.read_bytes()).copy_arrays()

    with pytest.raises(ConfigurationError, match="build the module from the shapes"):
        adapter.create_trainer(Network(5), fit)(model, TrainContext("site-1", 0, 0.0))
