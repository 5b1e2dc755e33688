"""A site that restarts, or whose call fails, computes what an uninterrupted site does."""

import itertools

import pytest

from secagg.errors import ConfigurationError, SecaggError
from tests.adapters.test_pytorch_state import (
    RestartingScript,
    create_network,
    describe_state,
    start_trainer,
)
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
CODE_CHANGES = {"added_layer", "weight_norm", "parametrized"}
"""The state file holds no code, so the script makes these before it creates the trainer."""


def run_calls(kind, directory, fault=None, fault_index=None, is_replaced=False):
    """Return the loss and the excluded state after each successful call."""
    pending_faults, results = [], []

    def fit(module, context):
        local, current_fault = module["local"], pending_faults and pending_faults.pop()
        torch.manual_seed(0)
        if local.call_index == CHANGE_INDEX and kind not in CODE_CHANGES:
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

    def create_module():
        torch.manual_seed(next(seeds))
        module = create_network(LocalLayers(kind == "lazy"))
        if kind in CODE_CHANGES:
            CHANGES[kind](module["local"])
        return module

    directory.mkdir()
    seeds = itertools.count()
    script = RestartingScript(create_module, directory, fit)
    for index in range(CALL_COUNT):
        if fault == "restart" and index >= fault_index:
            script.restart()
        elif index == fault_index:
            pending_faults.append(fault)
            with pytest.raises(OSError if fault == "exception" else SecaggError):
                script.train()
            if is_replaced:
                script.restart()
        loss = script.train().metrics["loss"]
        results.append((loss, describe_initialized_state(script.module["local"])))
    return results


def describe_initialized_state(module):
    state = module.state_dict().items()
    return describe_state({name: item for name, item in state if not nn.parameter.is_lazy(item)})


@pytest.mark.parametrize("kind", CHANGES)
@pytest.mark.parametrize("fault_index", [CHANGE_INDEX, CHANGE_INDEX + 1])
@pytest.mark.parametrize(
    ("fault", "is_replaced"),
    [("restart", True), *itertools.product(["exception", "divergence"], [False, True])],
)
def test_fault_changes_no_later_result(kind, fault, fault_index, is_replaced, tmp_path):
    """`is_replaced` stands for `site run`. Otherwise the adapter decides, as under `Site.run`."""
    expected = run_calls(kind, tmp_path / "control")

    assert run_calls(kind, tmp_path / "fault", fault, fault_index, is_replaced) == expected


UNRESTORABLE_CHANGES = {
    **{kind: CHANGES[kind] for kind in sorted(CODE_CHANGES)},
    "deleted_layer": lambda local: delattr(local, "norm"),
    "other_class": lambda local: setattr(local, "norm", nn.GroupNorm(1, 2)),
    "spectral_norm": lambda local: nn.utils.spectral_norm(local.table),
}


@pytest.mark.parametrize("kind", UNRESTORABLE_CHANGES)
def test_change_that_a_restart_could_not_restore_fails_its_own_call(kind, tmp_path):
    def fit(module, context):
        UNRESTORABLE_CHANGES[kind](module["local"])
        return 1

    start_trainer(trained := create_network(LocalLayers(False)), tmp_path)()
    with pytest.raises(ConfigurationError, match=r"of \['local\..*before create_trainer"):
        start_trainer(create_network(LocalLayers(False)), tmp_path, fit)()
    start_trainer(restarted := create_network(LocalLayers(False)), tmp_path)()

    assert describe_state(restarted.state_dict()) == describe_state(trained.state_dict())


SUBMODULE_CHANGES = {
    "aliased": lambda layers: layers.__setitem__(0, layers[1]),
    "deleted": lambda layers: layers.__delitem__(0),
    "wrapped": lambda layers: layers.__setitem__(0, nn.Sequential(layers[0])),
    "unparametrized": lambda layers: layers.__setitem__(2, nn.Linear(2, 2)),
    "shared_memory": lambda layers: setattr(layers[0].weight, "data", layers[1].weight.data),
}


@pytest.mark.parametrize("kind", SUBMODULE_CHANGES)
def test_submodule_returns_after_a_failed_call(kind, tmp_path):
    changes = [None, SUBMODULE_CHANGES[kind], None]

    def create_module():
        layers = nn.ModuleList(nn.Linear(2, 2) for _ in range(3))
        nn.utils.parametrizations.weight_norm(layers[2])
        return create_network(layers)

    def fit(module, context):
        if change := changes.pop():
            module["local"][0].bias.data += 1
            change(module["local"])
            raise OSError
        return 1

    script = RestartingScript(create_module, tmp_path, fit)
    script.train()
    expected = describe_state(script.module.state_dict())
    with pytest.raises(OSError):
        script.train()
    script.train()

    assert describe_state(script.module.state_dict()) == expected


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


def test_site_is_not_counted_without_the_setup_of_a_diverged_first_call(tmp_path):
    losses, process_state = [2.0, torch.nan], {}

    def create_module():
        process_state["needs_setup"] = True
        return create_network(nn.Linear(1, 1))

    def fit(module, context):
        if process_state.pop("needs_setup", False):
            module["local"].mean = 3
        module["local"].register_buffer("loss_sum", torch.tensor(losses.pop()))
        return getattr(module["local"], "mean", 1)

    script = RestartingScript(create_module, tmp_path, fit)
    with pytest.raises(SecaggError, match="NaN"):
        script.train()

    assert script.train().sample_count == 3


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

    script = RestartingScript(lambda: nn.Linear(2, 1), tmp_path, fit, exclude=())
    with pytest.raises(OSError):
        script.train()

    assert (script.train().model["weight"] == 0).sum() == 1


def test_added_parameter_of_a_persistent_optimizer_is_trained_after_divergence(tmp_path):
    optimizers, factors = [], [1.0, torch.nan]

    def create_module():
        optimizers.clear()
        return create_network(nn.Linear(1, 1))

    def fit(module, context):
        if not hasattr(module["local"], "added"):
            module["local"].added = nn.Parameter(torch.zeros(()))
        if not optimizers:
            optimizers.append(torch.optim.SGD(module.parameters(), lr=1))
        module.zero_grad()
        (module["local"].added * factors.pop()).backward()
        optimizers[0].step()
        return 1

    script = RestartingScript(create_module, tmp_path, fit)
    with pytest.raises(SecaggError, match="NaN"):
        script.train()
    script.train()

    assert script.module["local"].added == -1
