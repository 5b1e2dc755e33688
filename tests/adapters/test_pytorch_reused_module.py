"""One module that a script uses for several jobs, or across `site state restore`."""

import pytest

from secagg import RestartRequiredError, TrainContext
from secagg.configuration import get_job_directory
from secagg.errors import ConfigurationError
from secagg.protocol.vector.model import Model
from secagg.site.trainer_state import PYTORCH_STATE_NAME
from tests.adapters.test_pytorch_state import (
    EXCLUDE,
    adapter,
    create_counter,
    increment_bias,
    torch,
)


def create_caller(tmp_path, create_function=adapter.create_trainer, function=increment_bias):
    """Return a function that runs one call in the directory of a job."""
    module = create_counter()
    adapter.save_model(module, path := tmp_path / "model.safetensors", exclude=EXCLUDE)
    site_function = create_function(module, function, exclude=EXCLUDE)

    def run_call(job="default"):
        directory = get_job_directory(tmp_path, job) / "trainer"
        directory.mkdir(parents=True, exist_ok=True)
        context = TrainContext("site-1", 0, 0.0, directory)
        return site_function(Model(path.read_bytes()).copy_arrays(), context)

    return run_call


@pytest.mark.parametrize("has_earlier_process", [False, True])
def test_each_job_continues_from_its_own_entries(has_earlier_process, tmp_path):
    if has_earlier_process:
        create_caller(tmp_path)()
    train = create_caller(tmp_path)

    biases = [train(job).metrics["loss"] for job in ("default", "default", "trial", "default")]

    offset = int(has_earlier_process)
    assert biases == [1 + offset, 2 + offset, 1, 3 + offset]


def test_replaced_state_file_is_loaded(tmp_path):
    train, state_path = create_caller(tmp_path), tmp_path / "trainer" / PYTORCH_STATE_NAME
    train()
    first_state = state_path.read_bytes()
    train()

    state_path.write_bytes(first_state)
    assert train().metrics["loss"] == 2
    state_path.unlink()
    assert train().metrics["loss"] == 1


def test_evaluator_without_a_state_uses_the_initial_entries(tmp_path):
    create_caller(tmp_path)()
    evaluate = create_caller(
        tmp_path, adapter.create_evaluator, lambda module, _: {"bias": module["local"].bias.item()}
    )

    assert [evaluate(job)["bias"] for job in ("default", "trial", "default")] == [1, 0, 1]


@pytest.mark.parametrize(
    "change", ["values", "lazy", "new_buffer", "empty_buffer", "resized", "script"]
)
def test_evaluator_scores_each_model_with_the_same_initial_head(change, tmp_path):
    head = torch.nn.LazyLinear(1) if change == "lazy" else torch.nn.Linear(2, 1)
    head = torch.jit.script(head) if change == "script" else head
    module = torch.nn.ModuleDict({"body": torch.nn.Linear(1, 2), "head": head})
    if change in ("empty_buffer", "resized"):
        head.register_buffer("history", torch.ones(1) if change == "resized" else None)
    adapter.save_model(module, path := tmp_path / "model.safetensors", exclude=["head.*"])

    def score(module, context):
        values = {"output": head(module["body"](torch.ones(1))).item()}
        values["history"] = repr(getattr(head, "history", "absent"))
        head.bias += 1
        if change not in ("values", "lazy", "script"):
            head.register_buffer("history", torch.ones(3))
        return values

    evaluate = adapter.create_evaluator(module, score, exclude=["head.*"])
    context = TrainContext("site-1", 0, 0.0, tmp_path)

    results = [evaluate(Model(path.read_bytes()).copy_arrays(), context) for _ in range(3)]

    assert results == results[:1] * 3


def test_tensor_that_another_job_created_requires_a_restart(tmp_path):
    def fit(module, context):
        module["local"].register_buffer("mean", torch.ones(2))
        return 1

    train = create_caller(tmp_path, function=fit)
    train()

    for _ in range(2):
        with pytest.raises(RestartRequiredError, match=r"local\.mean"):
            train("trial")
    assert train().sample_count == 1


def test_load_model_needs_the_job_once_another_job_has_entries(tmp_path):
    def load_bias(directory, **options):
        module, path = create_counter(), tmp_path / "model.safetensors"
        adapter.load_model(
            module, path, exclude=EXCLUDE, data_directory=tmp_path / directory, **options
        )
        return module["local"].bias.item()

    train = create_caller(tmp_path)
    train()
    assert load_bias("trainer") == 1
    train("demand")
    train("demand")

    with pytest.raises(ConfigurationError, match=r"\['default', 'demand'\].*job=NAME"):
        load_bias("trainer")
    assert load_bias("jobs/demand/trainer") == 2
    for directory in ("trainer", "jobs/demand/trainer"):
        assert [load_bias(directory, job=job) for job in ("default", "demand")] == [1, 2]
