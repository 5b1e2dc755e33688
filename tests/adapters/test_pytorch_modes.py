"""A layer may derive values when its mode changes, so entries move only in training mode."""

from unittest import mock

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from secagg import TrainContext
from tests.support.extras import import_extra

torch = import_extra("torch")
adapter = import_extra("secagg.adapters.pytorch")
CONTEXT = TrainContext("site-1", 0, 0.0)


class FoldingLayer(torch.nn.Module):
    """In evaluation mode, `weight` includes `offset`."""

    def __init__(self):
        super().__init__()
        self.weight, self.offset = (torch.nn.Parameter(torch.ones(1)) for _ in range(2))
        self.dropout = torch.nn.Dropout()

    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += -self.offset.data if mode else self.offset.data
        return super().train(mode)

    def forward(self):
        return (self.weight + self.offset if self.training else self.weight).item()


def create_model(offset):
    return {"weight": np.float32([10]), "offset": np.float32([offset])}


def test_evaluator_scores_each_model_alike():
    evaluate = adapter.create_evaluator(FoldingLayer(), lambda module, _: {"output": module()})

    assert [evaluate(create_model(item), CONTEXT)["output"] for item in (2, 5, 2)] == [12, 15, 12]


def test_fit_may_end_in_evaluation_mode():
    train = adapter.create_trainer(FoldingLayer(), lambda module, _: (1, {"y": module.eval()()}))

    results = [train(create_model(offset), CONTEXT) for offset in (2, 5)]

    assert [item.metrics["y"] for item in results] == [12, 15]
    assert [item.model for item in results] == [create_model(2), create_model(5)]


@pytest.mark.parametrize("is_training", [False, True])
def test_files_do_not_depend_on_the_mode_and_preserve_it(is_training, tmp_path):
    module, path = FoldingLayer().train(is_training), tmp_path / "model.safetensors"
    module.dropout.train(not is_training)
    save_file(create_model(5), path)

    adapter.load_model(module, path)
    adapter.save_model(module, path)

    assert (module(), load_file(path)) == (15, create_model(5))
    assert (module.training, module.dropout.training) == (is_training, not is_training)


def test_submodule_that_refuses_train_works_beside_one_in_evaluation_mode():
    module = torch.nn.Sequential(FoldingLayer().eval(), torch.nn.Identity())
    module[1].train = mock.Mock(side_effect=NotImplementedError)  # As after `torch.export`.
    train = adapter.create_trainer(module, lambda module, _: (1, {"y": module[0]()}))

    result = train({f"0.{name}": value for name, value in create_model(2).items()}, CONTEXT)

    assert result.metrics == {"y": 12}


def test_submodule_may_disable_its_train_method():
    def disabled_train(self, mode=True):
        return self

    module = FoldingLayer()
    module.dropout.eval().train = disabled_train  # As an attribute, it gets the mode as `self`.
    train = adapter.create_trainer(module, lambda module, _: (1, {"y": module()}))

    assert train(create_model(2), CONTEXT).metrics == {"y": 12}
