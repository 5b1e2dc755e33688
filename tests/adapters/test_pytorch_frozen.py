"""Frozen tensors in the PyTorch adapter, and the LoRA example on a small random Chronos-Bolt."""

import shutil
import subprocess
import sys
import time

import numpy as np
import pytest
from safetensors.numpy import load_file

from secagg import TrainContext
from secagg.model_parts import read_frozen_names
from secagg.protocol.vector.model import Model
from secagg.site.training import InvalidResultError
from tests.adapters.test_examples import EXAMPLES_DIRECTORY
from tests.support.commands import COMMAND, read_json_output, run_command
from tests.support.extras import import_extra
from tests.support.site_runs import list_site_paths, run_small_cluster

torch = import_extra("torch")
adapter = import_extra("secagg.adapters.pytorch")
BACKBONE_NAMES = {"0.weight", "0.bias"}


def create_module(seed):
    torch.manual_seed(seed)
    return torch.nn.Sequential(torch.nn.Linear(4, 4).requires_grad_(False), torch.nn.Linear(4, 1))


def call_trainer(trainer, source):
    model = {name: value.numpy().copy() for name, value in source.state_dict().items()}
    for name in BACKBONE_NAMES:
        model[name].flags.writeable = False
    context = TrainContext("site", 0, time.time() + 60, frozen_names=frozenset(BACKBONE_NAMES))
    return trainer(model, context)


@pytest.mark.parametrize(
    ("requires_grad", "options", "expected_names"),
    [
        pytest.param(None, {}, BACKBONE_NAMES, id="requires_grad"),
        pytest.param(True, {}, set(), id="all_trained"),
        pytest.param(False, {}, set(), id="no_parameter_requires_grad"),
        pytest.param(None, {"frozen": []}, set(), id="disabled"),
        pytest.param(None, {"frozen": ["*.bias"]}, {"0.bias", "1.bias"}, id="pattern"),
        pytest.param(None, {"exclude": ["0.bias"]}, {"0.weight"}, id="excluded"),
    ],
)
def test_saved_file_marks_frozen_tensors(requires_grad, options, expected_names, tmp_path):
    module, path = create_module(0), tmp_path / "model.safetensors"
    if requires_grad is not None:
        module.requires_grad_(requires_grad)

    adapter.save_model(module, path, **options)

    assert read_frozen_names(Model(path.read_bytes())) == expected_names


def test_module_trains_on_the_federation_values_in_every_call():
    source, module, seen_weights = create_module(0), create_module(1), []

    def fit(module, context):
        seen_weights.append(module[0].weight.clone())
        return 1

    trainer = adapter.create_trainer(module, fit)
    result = call_trainer(trainer, source)
    module[0].weight.data.zero_()
    call_trainer(trainer, source)
    call_trainer(trainer, replacement := create_module(2))

    assert result.model.keys() == {"1.weight", "1.bias"}
    for actual, expected in zip(seen_weights, (source, source, replacement), strict=True):
        assert torch.equal(actual, expected[0].weight)


def test_ordinary_fit_trains_only_the_tensors_that_the_federation_does_not_freeze():
    def fit(module, context):
        optimizer = torch.optim.AdamW(module.parameters())
        module(torch.ones(4)).backward()
        optimizer.step()
        return 1

    source, module = create_module(0), create_module(1).requires_grad_(True)

    result = call_trainer(adapter.create_trainer(module, fit), source)

    assert result.model["1.bias"] != source[1].bias.item()
    assert all(parameter.requires_grad for parameter in module.parameters())


@pytest.mark.parametrize("is_keyword", [False, True])
@pytest.mark.parametrize("optimizer_name", ["LBFGS", "AdamW"])
def test_step_with_a_closure_skips_the_frozen_tensors(optimizer_name, is_keyword):
    def fit(module, context):
        optimizer = getattr(torch.optim, optimizer_name)(module.parameters())

        def compute_loss():
            optimizer.zero_grad()
            (loss := (module(torch.ones(4)) - 3).square().sum()).backward()
            return loss

        optimizer.step(closure=compute_loss) if is_keyword else optimizer.step(compute_loss)
        return 1

    source, module = create_module(0), create_module(1).requires_grad_(True)

    result = call_trainer(adapter.create_trainer(module, fit), source)

    assert result.model["1.bias"] != source[1].bias.item()


def test_closure_gets_the_arguments_of_its_optimizer():
    class LineSearch(torch.optim.SGD):
        def step(self, closure):
            return closure(2, offset=1)

    def fit(module, context):
        return LineSearch(module.parameters()).step(lambda count, offset: count + offset)

    module = create_module(1).requires_grad_(True)

    assert call_trainer(adapter.create_trainer(module, fit), create_module(0)).sample_count == 3


def test_checkpointed_layer_behind_a_frozen_one_is_trained():
    checkpoint = import_extra("torch.utils.checkpoint").checkpoint

    def fit(module, context):
        checkpoint(module[1], module[0](torch.ones(4)), use_reentrant=True).backward()
        torch.optim.SGD(module[1].parameters(), lr=1).step()
        return 1

    source, module = create_module(0), create_module(1).requires_grad_(True)

    result = call_trainer(adapter.create_trainer(module, fit), source)

    assert result.model["1.bias"] == pytest.approx(source[1].bias.item() - 1)


def test_fit_that_changes_a_frozen_tensor_is_refused():
    def fit(module, context):
        module[0].bias.data[3] += 1e-3
        return 1

    with pytest.raises(InvalidResultError, match=r"frozen tensor '0\.bias' differs"):
        call_trainer(adapter.create_trainer(create_module(0), fit), create_module(0))


def test_lora_example_trains_only_its_adapters(tmp_path, monkeypatch):
    bolt, transformers = import_extra("chronos.chronos_bolt"), import_extra("transformers")
    import_extra("peft")
    monkeypatch.chdir(shutil.copytree(EXAMPLES_DIRECTORY / "demand_forecaster", tmp_path / "copy"))
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    config = transformers.T5Config(
        d_model=16, d_ff=32, d_kv=8, num_heads=2, num_layers=1, decoder_start_token_id=0
    )
    config.chronos_config = {
        "context_length": 128,
        "prediction_length": 32,
        "input_patch_size": 16,
        "input_patch_stride": 16,
        "quantiles": [0.1, 0.5, 0.9],
        "use_reg_token": True,
    }
    bolt.ChronosBoltModelForForecasting(config).save_pretrained("pretrained")
    subprocess.run([sys.executable, "chronos_lora.py", "--pretrained", "pretrained"], check=True)
    model_path = tmp_path / "copy/model.safetensors"
    with run_small_cluster(tmp_path / "federation", model_path, max_versions=2) as federation:
        sales_names = [f"{site_id}.csv" for site_id in federation.site_ids]
        subprocess.run([sys.executable, "sample_sales.py", *sales_names], check=True)
        options = ["--trainer=chronos_lora:train", "--until-version=2", "--"]
        processes = [
            subprocess.Popen([*COMMAND, "site", "run", path, *options, "--sales={site_id}.csv"])
            for path in list_site_paths(federation)
        ]
        try:
            assert [process.wait(400) for process in processes] == [0, 0, 0]
        finally:
            for process in processes:
                process.kill()
        versions = read_json_output("model", "list", federation.path)
        run_command("model", "get", federation.path, "--output", "trained.safetensors")
        options = ["--evaluator=chronos_lora:evaluate", "--", "--sales={site_id}.csv"]
        check = run_command("site", "check", list_site_paths(federation)[0], *options)

    assert "numerator/wape" in check.stdout
    initial, trained = load_file(model_path), load_file("trained.safetensors")
    assert trained.keys() == initial.keys()
    changed_names = {name for name in initial if not np.array_equal(initial[name], trained[name])}
    assert any("lora_B" in name for name in changed_names)
    assert all("lora_" in name for name in changed_names)
    assert versions[2]["size_bytes"] < versions[2]["frozen_size_bytes"]
