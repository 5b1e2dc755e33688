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
