"""What a failed call leaves in the federated tensors does not reach the next call."""

import pytest

from tests.adapters.test_pytorch_state import start_trainer
from tests.support.extras import import_extra

torch = import_extra("torch")


@pytest.mark.parametrize("dtype_name", ["float32", "float16"])
@pytest.mark.parametrize("failed_input", [float("nan"), 5.0])
def test_next_call_has_no_stale_gradient_or_cast(dtype_name, failed_input, tmp_path):
    dtype, inputs = getattr(torch, dtype_name), [1.0, failed_input, 1.0]
    module = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2).eval()).to(dtype)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.5)

    def fit(module, context):
        value = inputs.pop()
        module.float()(torch.full((1, 2), value)).sum().backward()
        if value != 1.0:
            raise OSError("unreadable batch")
        optimizer.step()
        optimizer.zero_grad()
        module.to(dtype)
        return 1

    run_call = start_trainer(module, tmp_path, fit, exclude=())
    expected = {name: array.tolist() for name, array in run_call().model.items()}
    with pytest.raises(OSError, match="unreadable batch"):
        run_call()

    assert {name: array.tolist() for name, array in run_call().model.items()} == expected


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
