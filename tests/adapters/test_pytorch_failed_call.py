"""What a failed call leaves in the federated tensors does not reach the next call."""

import contextlib

import pytest

from secagg import RestartRequiredError
from tests.adapters.test_pytorch_state import RestartingScript, announce_call, start_trainer
from tests.support.extras import import_extra

torch = import_extra("torch")


@pytest.mark.parametrize("dtype_name", ["float32", "float16"])
@pytest.mark.parametrize("failed_input", [float("nan"), 5.0])
def test_next_call_has_no_stale_gradient_or_cast(dtype_name, failed_input, tmp_path):
    dtype, inputs = getattr(torch, dtype_name), [1.0, failed_input, 1.0]

    def create_module():
        module = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2).eval())
        module.optimizer = torch.optim.SGD(module.to(dtype).parameters(), lr=0.5)
        return module

    def fit(module, context):
        value = inputs.pop()
        module.float()(torch.full((1, 2), value)).sum().backward()
        if value != 1.0:
            raise OSError("unreadable batch")
        module.optimizer.step()
        module.optimizer.zero_grad()
        module.to(dtype)
        return 1

    run_call = (script := RestartingScript(create_module, tmp_path, fit, exclude=())).train
    expected = {name: array.tolist() for name, array in run_call().model.items()}
    with pytest.raises(OSError, match="unreadable batch"):
        run_call()

    assert {name: array.tolist() for name, array in run_call().model.items()} == expected
    assert script.restart_count == (dtype_name != "float32")


class LinearWithOverride(torch.nn.Linear):
    def zero_grad(self):
        super().zero_grad()


def create_inference_gradient(weight):
    with torch.inference_mode():
        return torch.ones_like(weight)


@pytest.mark.parametrize(
    "create_gradient", [torch.ones_like, create_inference_gradient, lambda weight: (weight + 1).T]
)
def test_any_gradient_is_cleared(create_gradient, tmp_path):
    failures = [OSError("unreadable batch")]

    def fit(module, context):
        if failures:
            module.weight.grad = create_gradient(module.weight)
            raise failures.pop()
        return 1

    run_call = start_trainer(module := LinearWithOverride(2, 2), tmp_path, fit, exclude=())
    with pytest.raises(OSError, match="unreadable batch"):
        run_call()
    run_call()

    assert module.weight.grad is None or not module.weight.grad.any()


def create_adam_trainer(directory, optimizer_use="persistent"):
    """Return a function that runs one call. It fails in the given way, or returns the step."""
    module = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(module.weight)
    optimizers, failures = [torch.optim.Adam(module.parameters(), lr=1)], []

    def fit(module, context):
        if (failure := failures.pop()) == "before_step":
            raise OSError
        if optimizer_use == "created":
            optimizers.append(torch.optim.Adam(module.parameters(), lr=1))
        elif optimizer_use == "cleared":
            optimizers[-1].state.clear()
        module.weight.grad = torch.full((1, 1), -1e15 if failure == "outlier" else -1.0)
        with contextlib.suppress(Exception):
            optimizers[-1].step()
        if failure in ("after_step", "interrupted"):
            raise OSError if failure == "after_step" else KeyboardInterrupt
        return 1

    def run_call(failure=None, previous_call_failed=False):
        failures.append(failure)
        announce_call(directory, previous_call_failed=previous_call_failed)
        with contextlib.suppress(OSError, KeyboardInterrupt):
            return train().model["weight"].item()

    train = start_trainer(module, directory, fit, exclude=())
    return run_call


@pytest.mark.parametrize("failure", ["after_step", "outlier"])
def test_optimizer_that_a_failed_call_stepped_requires_a_restart(failure, tmp_path):
    run_call = create_adam_trainer(tmp_path)
    run_call(failure)

    for _ in range(2):
        with pytest.raises(RestartRequiredError, match=r"optimizer \(Adam\)"):
            run_call(previous_call_failed=True)


@pytest.mark.parametrize(
    ("optimizer_use", "failure"),
    [
        ("persistent", "before_step"),
        ("persistent", "interrupted"),
        ("created", "outlier"),
        ("cleared", "outlier"),
    ],
)
def test_failure_that_leaves_no_optimizer_state_needs_no_restart(optimizer_use, failure, tmp_path):
    run_call = create_adam_trainer(tmp_path, optimizer_use)
    run_call()
    run_call(failure)

    assert run_call(previous_call_failed=failure != "interrupted") == pytest.approx(1, abs=1e-4)


def test_failure_outside_the_adapter_needs_no_restart(tmp_path):
    run_call = create_adam_trainer(tmp_path)
    run_call()
    announce_call(tmp_path, previous_call_failed=False)  # This call raises before the adapter.

    assert run_call(previous_call_failed=True) == pytest.approx(1, abs=1e-4)
