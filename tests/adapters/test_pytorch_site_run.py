"""A PyTorch trainer with a module-level optimizer and a private head, under `secagg site run`."""

import subprocess

import pytest

from tests.support.commands import COMMAND, read_json_output, run_command
from tests.support.extras import import_extra
from tests.support.replica_group import wait_until
from tests.support.site_runs import list_site_paths, run_small_cluster

torch = import_extra("torch")
adapter = import_extra("secagg.adapters.pytorch")

TRAINER = """
import torch
from secagg.adapters.pytorch import create_trainer

torch.set_num_threads(1)
network = torch.nn.ModuleDict({"body": torch.nn.Linear(2, 2), "head": torch.nn.Linear(2, 1)})
network["head"].register_buffer("call_count", torch.zeros(()))
optimizer = torch.optim.Adam(network.parameters(), lr=0.01)

def fit(module, context):
    fault = {1: "nan", 3: "outlier"}.get(context.version) if context.site_id == "site-4" else None
    if fault == "outlier":
        optimizer.param_groups[0]["lr"] = 1e9
    optimizer.zero_grad()
    loss = (module["head"](module["body"](torch.ones(2))) - 100).square().sum()
    (loss * (torch.nan if fault == "nan" else 1)).backward()
    optimizer.step()
    module["head"].call_count += 1
    return 100

train = create_trainer(network, fit, exclude=["head.*"])
"""


def test_nan_gradient_and_finite_divergence_cost_one_version_each(tmp_path):
    (tmp_path / "trainer.py").write_text(TRAINER)
    exec(TRAINER.replace("torch.set_num_threads(1)", ""), namespace := {})
    network, model_path = namespace["network"], tmp_path / "model.safetensors"
    adapter.save_model(network, model_path, exclude=["head.*"])
    options = {"site_count": 4, "max_versions": 5}
    with run_small_cluster(tmp_path / "federation", model_path, **options) as federation:
        paths = list_site_paths(federation)
        command = [*COMMAND, "site", "run", "--trainer=trainer:train", "--until-version=5"]
        run_command("pause", federation.path)
        processes = [subprocess.Popen([*command, path], cwd=tmp_path) for path in paths]
        try:
            wait_until(lambda: count_connected_sites(federation) == 4, "the sites are connected")
            run_command("resume", federation.path)
            assert [process.wait(240) for process in processes] == [0] * 4
        finally:
            for process in processes:
                process.kill()
        versions = read_json_output("model", "list", paths[0])

    assert ["site-4" in item["survivors"] for item in versions[1:]] == [1, 0, 1, 0, 1]
    directory = paths[3] / "data/trainer"
    adapter.load_model(network, model_path, exclude=["head.*"], data_directory=directory)
    assert network["head"].call_count == 3
    rows = read_json_output("site", "state", "list", paths[3])
    assert [row["max_magnitude"] for row in rows] == pytest.approx([1, 2, 3])
    assert [row["non_finite_counts"] for row in rows] == [{}] * 3


def count_connected_sites(federation):
    return read_json_output("status", federation.path)["connected_site_count"]
