"""A site that restarts, or whose call fails, computes what an uninterrupted site does."""

import pytest

from secagg.errors import ConfigurationError, SecaggError
from tests.adapters.test_pytorch_state import create_network, describe_state, start_trainer
from tests.support.extras import import_extra

torch = import_extra("torch")
prune = import_extra("torch.nn.utils.prune")
nn = torch.nn
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")
CALL_COUNT, CHANGE_INDEX = 4, 1


class LocalLayers(nn.Module):
    def __init__(self, has_lazy_layers):
        super().__init__()
        self.head, self.table, self.norm = nn.Linear(4, 1), nn.Embedding(2, 4), nn.LayerNorm(2)
        self.pruned = prune.l1_unstructured(nn.Linear(4, 1), "weight", 1)
        self.first, self.second = nn.Linear(4, 1), nn.Linear(4, 1)
        self.second.weight, self.same_layer = self.first.weight, self.second
        self.register_buffer("alias", self.head.weight.detach())
        self.register_buffer("view", self.table.weight.detach()[0])
        self.register_buffer("expanded", torch.ones(1).expand(4))
        self.register_buffer("plain", torch.ones(4))
        self.register_buffer("unset", None)
        self.register_buffer("call_index", torch.tensor(0))
        self.layers, self.offsets = nn.ModuleList(), nn.ParameterDict()
        if has_lazy_layers:
            self.lazy = nn.Sequential(nn.LazyLinear(2), nn.LazyBatchNorm1d().eval())

    def forward(self):
        rows = self.table(torch.arange(self.table.num_embeddings))
        layers = self.head, self.pruned, self.first, self.second, self.same_layer, *self.layers
        outputs = [layer(rows) for layer in layers]
        outputs += [self.norm(torch.randn(self.norm.normalized_shape)), *self.offsets.values()]
        if hasattr(self, "lazy") and self.call_index >= CHANGE_INDEX:
            outputs.append(self.lazy(rows))
        return sum((output - 1).square().mean() for output in outputs)


def assign_in_inference_mode(local):
    with torch.inference_mode():
        local.plain, local.unset = local.plain + 1, torch.ones(2)


def grow_embedding(local):
    local.table = nn.Embedding(local.table.num_embeddings + 3, 4)


CHANGES = {
    "lazy": lambda local: None,
    "pruned": lambda local: prune.l1_unstructured(local.head, "weight", 2),
    "pruned_first": lambda local: prune.l1_unstructured(local.first, "weight", 2),
    "pruned_second": lambda local: prune.l1_unstructured(local.second, "weight", 2),
    "pruned_again": lambda local: prune.l1_unstructured(local.pruned, "weight", 1),
    "pruning_removed": lambda local: prune.remove(local.pruned, "weight"),
    "alias_replaced": lambda local: setattr(local, "alias", local.alias + 1),
    "alias_cloned": lambda local: setattr(local, "alias", local.alias.clone()),
    "view_replaced": lambda local: setattr(local, "view", local.view + 1),
    "expanded_replaced": lambda local: setattr(local, "expanded", torch.randn(4)),
    "expanded_again": lambda local: setattr(local, "expanded", torch.randn(1).expand(4)),
    "newly_expanded": lambda local: setattr(local, "plain", torch.randn(1).expand(4)),
    "inference_mode": assign_in_inference_mode,
    "resized_embedding": grow_embedding,
    "resized_norm": lambda local: setattr(local, "norm", nn.LayerNorm(3)),
    "added_layer": lambda local: local.layers or local.layers.append(nn.Linear(4, 2)),
    "weight_norm": lambda local: nn.utils.weight_norm(local.table),
    "parametrized": lambda local: nn.utils.parametrizations.weight_norm(local.table),
    "added_key": lambda local: local.offsets.setdefault("a", nn.Parameter(torch.zeros(1))),
}
UNSAVED_KINDS = {"added_layer", "weight_norm", "parametrized"}
NEEDS_CODE = pytest.mark.xfail(
    strict=True, raises=ConfigurationError, reason="PROM-58: submodules and hooks are not saved"
)
RETAINS_NAN = pytest.mark.xfail(
    strict=True, raises=SecaggError, reason="PROM-40: the added tensor retains NaN"
)


def list_marks(kind, fault, fault_index):
    if fault == "divergence" and fault_index == CHANGE_INDEX:
        return [RETAINS_NAN] * (kind in ("lazy", "added_layer", "added_key"))
    return [NEEDS_CODE] * (fault == "restart" and kind in UNSAVED_KINDS)


def run_calls(kind, directory, fault=None, fault_index=None):
    """Return the loss and the excluded state after each successful call."""
    pending_faults, results = [], []

    def fit(module, context):
        local, current_fault = module["local"], pending_faults and pending_faults.pop()
        torch.manual_seed(0)
        if local.call_index == CHANGE_INDEX:
            CHANGES[kind](local)
        torch.manual_seed(0)
        module.zero_grad()
        loss = local()
        if current_fault == "exception":
            raise OSError
        (loss * (torch.nan if current_fault == "divergence" else 1)).backward()
        torch.optim.SGD(local.parameters(), lr=0.01).step()
        local.call_index += 1
        return 1, {"loss": loss.item()}

    directory.mkdir()
    for index in range(CALL_COUNT):
        if index == 0 or (fault == "restart" and index >= fault_index):
            torch.manual_seed(index)
            module = create_network(LocalLayers(kind == "lazy"))
            train = start_trainer(module, directory, fit)
        if index == fault_index and fault != "restart":
            pending_faults.append(fault)
            with pytest.raises(OSError if fault == "exception" else SecaggError):
                train()
        results.append((train().metrics["loss"], describe_initialized_state(module["local"])))
    return results


def describe_initialized_state(module):
    state = module.state_dict().items()
    return describe_state({name: item for name, item in state if not nn.parameter.is_lazy(item)})


@pytest.mark.parametrize(
    ("kind", "fault", "fault_index"),
    [
        pytest.param(kind, fault, index, marks=list_marks(kind, fault, index))
        for kind in CHANGES
        for fault in ("restart", "exception", "divergence")
        for index in (CHANGE_INDEX, CHANGE_INDEX + 1)
    ],
)
def test_fault_changes_no_later_result(kind, fault, fault_index, tmp_path):
    expected = run_calls(kind, tmp_path / "control")

    assert run_calls(kind, tmp_path / "fault", fault, fault_index) == expected


SUBMODULE_CHANGES = {
    "aliased": lambda layers: layers.__setitem__(0, layers[1]),
    "deleted": lambda layers: layers.__delitem__(0),
    "wrapped": lambda layers: layers.__setitem__(0, nn.Sequential(layers[0])),
    "unparametrized": lambda layers: layers.__setitem__(2, nn.Linear(2, 2)),
}


@pytest.mark.parametrize("kind", SUBMODULE_CHANGES)
def test_submodule_returns_after_a_failed_call(kind, tmp_path):
    layers = nn.ModuleList(nn.Linear(2, 2) for _ in range(3))
    nn.utils.parametrizations.weight_norm(layers[2])
    changes, expected = (
        [SUBMODULE_CHANGES[kind]],
        (list(layers), describe_state(layers.state_dict())),
    )

    def fit(module, context):
        if changes:
            layers[0].bias.data += 1
            changes.pop()(layers)
            raise OSError
        return 1

    train = start_trainer(create_network(layers), tmp_path, fit)
    with pytest.raises(OSError):
        train()
    train()

    assert (list(layers), describe_state(layers.state_dict())) == expected


def test_pruned_weight_is_restored_before_the_first_forward_pass(tmp_path):
    layers = [prune.l1_unstructured(nn.Linear(4, 1), "weight", 1) for _ in range(2)]

    for layer in layers:
        start_trainer(create_network(layer), tmp_path)()

    assert layers[1].weight.tolist() == layers[0].weight.tolist()


def test_federated_buffer_from_inference_mode_receives_the_model(tmp_path):
    def fit(module, context):
        with torch.inference_mode():
            module.running_mean = module.running_mean + 1
        return 1

    train = start_trainer(nn.BatchNorm1d(1), tmp_path, fit, exclude=())

    assert [train().model["running_mean"].item() for _ in range(3)] == [1, 1, 1]


def test_setup_of_a_diverged_first_call_stays(tmp_path):
    losses = [2.0, torch.nan]

    def fit(module, context):
        if len(losses) == 2:
            module["local"].mean = 3
        module["local"].register_buffer("loss_sum", torch.tensor(losses.pop()))
        return getattr(module["local"], "mean", 1)

    train = start_trainer(create_network(nn.Linear(1, 1)), tmp_path, fit)
    with pytest.raises(SecaggError, match="NaN"):
        train()

    assert train().sample_count == 3


@pytest.mark.parametrize("has_gradient", [False, True])
def test_pruned_weight_is_restored_in_its_gradient_mode(has_gradient, tmp_path):
    """`copy.deepcopy` refuses the weight with a gradient, and a loss on it needs one."""
    modes = []

    def fit(module, context):
        modes.append(module["local"].weight.requires_grad)
        with torch.set_grad_enabled(has_gradient):
            module["local"](torch.ones(4))
        return 1

    for _ in range(2):
        layer = prune.l1_unstructured(nn.Linear(4, 1), "weight", 1)
        start_trainer(create_network(layer), tmp_path, fit)()

    assert modes[1] is has_gradient


def test_submodule_may_override_named_parameters(tmp_path):
    class Head(nn.Linear):
        def named_parameters(self, prefix="", recurse=True):
            return super().named_parameters(prefix, recurse)

    assert start_trainer(create_network(Head(1, 1)), tmp_path, lambda *_: 5)().sample_count == 5


def test_pruning_of_a_federated_layer_is_undone_after_a_failed_call(tmp_path):
    errors = [OSError]

    def fit(module, context):
        prune.l1_unstructured(module, "weight", 1)
        if errors:
            raise errors.pop()
        prune.remove(module, "weight")
        return 1

    train = start_trainer(nn.Linear(2, 1), tmp_path, fit, exclude=())
    with pytest.raises(OSError):
        train()

    assert (train().model["weight"] == 0).sum() == 1


@pytest.mark.xfail(strict=True, raises=SecaggError, reason="PROM-40: an optimizer retains the NaN")
def test_added_parameter_of_a_persistent_optimizer_is_trained_after_divergence(tmp_path):
    optimizers, factors = [], [1.0, torch.nan]

    def fit(module, context):
        if not hasattr(module["local"], "added"):
            module["local"].added = nn.Parameter(torch.zeros(()))
        if not optimizers:
            optimizers.append(torch.optim.SGD(module.parameters(), lr=1))
        module.zero_grad()
        (module["local"].added * factors.pop()).backward()
        optimizers[0].step()
        return 1

    train = start_trainer(module := create_network(nn.Linear(1, 1)), tmp_path, fit)
    with pytest.raises(SecaggError, match="NaN"):
        train()
    train()

    assert module["local"].added == -1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROM-58: submodules are not saved")
def test_deleted_submodule_stays_deleted_after_a_restart(tmp_path):
    def fit(module, context):
        del module["local"]["south"]
        return 1

    heads = [nn.ModuleDict({"north": nn.Linear(1, 1), "south": nn.Linear(1, 1)}) for _ in range(2)]
    start_trainer(create_network(heads[0]), tmp_path, fit)()
    start_trainer(create_network(heads[1]), tmp_path, lambda *_: 1)()

    assert list(heads[1]) == ["north"]


@pytest.mark.xfail(strict=True, raises=SecaggError, reason="PROM-58: the memory stays shared")
def test_memory_that_a_failed_call_shared_is_separated(tmp_path):
    layers, errors = nn.ModuleList(nn.Linear(2, 2) for _ in range(2)), [OSError]
    expected = describe_state(layers.state_dict())

    def fit(module, context):
        if errors:
            layers[0].weight.data = layers[1].weight.data
            raise errors.pop()
        return 1

    train = start_trainer(create_network(layers), tmp_path, fit)
    with pytest.raises(OSError):
        train()
    train()

    assert describe_state(layers.state_dict()) == expected
