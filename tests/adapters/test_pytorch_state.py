"""Every entry of a `state_dict()` is retained exactly, or refused by name."""

import copy
import re

import pytest

from secagg import TrainContext
from secagg.errors import SecaggError
from secagg.protocol.vector.model import Model
from tests.support.commands import read_json_output
from tests.support.extras import import_extra
from tests.support.site_runs import run_sites, run_small_cluster

torch = import_extra("torch")
adapter = import_extra("secagg.adapters.pytorch")
nn = torch.nn
pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::UserWarning")
EXCLUDE = ["local.*"]


class ExtraState(nn.Module):
    def __init__(self, value):
        super().__init__()
        self.value = value

    def get_extra_state(self):
        return self.value

    def set_extra_state(self, state):
        self.value = state


def create_buffers(**tensors):
    module = nn.Module()
    for name, tensor in tensors.items():
        module.register_buffer(name, tensor)
    return module


def create_network(local):
    return nn.ModuleDict({"body": nn.Linear(2, 2), "local": local})


def create_observer(seed):
    observer = torch.ao.quantization.PerChannelMinMaxObserver(eps=2.0 ** -(12 + seed))
    if seed == 0:
        observer(torch.randn(3, 2))  # Resizes min_val and max_val.
    return observer


def create_quantized(seed):
    return torch.ao.quantization.quantize_dynamic(nn.Sequential(nn.Linear(4, 3)))


def describe_state(value):
    """Return a value that `==` compares exactly."""
    if isinstance(value, torch.Tensor):
        dense = value.dequantize() if value.is_quantized else value.to_dense()
        return value.dtype, value.layout, repr(dense.tolist())
    if isinstance(value, dict):
        return {name: describe_state(item) for name, item in value.items()}
    return [describe_state(item) for item in value] if isinstance(value, tuple) else value


def start_trainer(module, directory, fit=lambda *_: 1, exclude=EXCLUDE):
    """Return a function that trains one round, as a newly started site does."""
    if not (path := directory / "model.safetensors").exists():
        adapter.save_model(module, path, exclude=exclude)
    train = adapter.create_trainer(module, fit, exclude=exclude)
    context = TrainContext("site-1", 0, 0.0, directory)
    return lambda: train(Model(path.read_bytes()).copy_arrays(), context)


def increment_bias(module, context):
    module["local"].bias.data += 1
    return 1, {"loss": module["local"].bias.item()}


def create_counter():
    module = create_network(nn.Linear(1, 1))
    nn.init.zeros_(module["local"].bias)
    return module


def test_restarted_sites_continue_from_excluded_state(tmp_path):
    adapter.save_model(create_counter(), path := tmp_path / "model.safetensors", exclude=EXCLUDE)
    with run_small_cluster(tmp_path / "federation", path, max_versions=2) as federation:
        for version in (1, 2):
            trainers = [
                adapter.create_trainer(create_counter(), increment_bias, exclude=EXCLUDE)
                for _ in range(3)
            ]
            run_sites(federation, trainers, until_version=version)
        versions = read_json_output("model", "list", federation.path)
    # A site may also have trained on version 1 before it stopped.
    assert versions[1]["metrics"]["loss"] == pytest.approx(1)
    assert versions[2]["metrics"]["loss"] > 1.99


LOCAL_MODULES = {
    "linear": lambda seed: nn.Linear(2, 3, dtype=torch.bfloat16),
    "observer": create_observer,
    "quantized": create_quantized,
    "sparse": lambda seed: create_buffers(value=torch.randn(3, 3).relu().to_sparse()),
    "complex": lambda seed: create_buffers(value=torch.randn(3, dtype=torch.complex64)),
    "non_finite": lambda seed: create_buffers(value=torch.tensor([seed, torch.nan, -torch.inf])),
    "expanded": lambda seed: create_buffers(value=torch.ones(1).expand(3), other=torch.randn(1)),
    "tied": lambda seed: create_buffers(value=(value := torch.randn(2, 3)), other=value.T),
    "extra_state": lambda seed: ExtraState({"step": seed, "mean": torch.randn(2)}),
}


@pytest.mark.parametrize("kind", LOCAL_MODULES)
def test_excluded_state_survives_restart_exactly(kind, tmp_path):
    torch.manual_seed(0)
    first, restarted, deployed = (create_network(LOCAL_MODULES[kind](seed)) for seed in range(3))
    expected = describe_state(first.state_dict())
    assert describe_state(restarted["local"].state_dict()) != describe_state(
        first["local"].state_dict()
    )

    assert start_trainer(first, tmp_path)().model.keys() == {"body.weight", "body.bias"}
    start_trainer(restarted, tmp_path)()
    path = tmp_path / "model.safetensors"
    adapter.load_model(deployed, path, exclude=EXCLUDE, data_directory=tmp_path)

    for module in (first, restarted, deployed):
        assert describe_state(module.state_dict()) == expected


@pytest.mark.parametrize("completed_count", [0, 1])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("failure", ["exception", "body", "local"])
def test_failed_call_does_not_change_excluded_state(failure, restarts, completed_count, tmp_path):
    outcomes = [None] * completed_count + [failure, None]

    def fit(module, context):
        result = increment_bias(module, context)
        if (outcome := outcomes.pop(0)) == "exception":
            raise SecaggError("exception")
        if outcome:
            module[outcome].bias.data.fill_(torch.nan)
        return result

    train = start_trainer(create_counter(), tmp_path, fit)
    for _ in range(completed_count):
        train()
    with pytest.raises(SecaggError, match=failure):
        train()
    if restarts:
        train = start_trainer(create_counter(), tmp_path, fit)
    assert train().metrics["loss"] == completed_count + 1


def test_change_between_calls_is_retained(tmp_path):
    train = start_trainer(module := create_counter(), tmp_path, increment_bias)
    train()
    module["local"].bias.data.fill_(10)
    assert train().metrics["loss"] == 11


@pytest.mark.parametrize(
    ("local", "expected_message"),
    [
        (nn.Linear(2, 1), "size mismatch for local.weight"),
        (nn.Linear(1, 1, dtype=torch.float16), "dtype, shape or values of 'local.weight'"),
        (nn.Linear(1, 1, bias=False), "['local.bias'] are no longer excluded"),
    ],
)
def test_mismatched_state_file_is_refused_and_retained(local, expected_message, tmp_path):
    start_trainer(create_counter(), tmp_path, increment_bias)()
    train = start_trainer(create_network(local), tmp_path)
    for _ in range(2):
        with pytest.raises(SecaggError, match=f"pytorch-state.bin.*{re.escape(expected_message)}"):
            train()
    assert start_trainer(create_counter(), tmp_path, increment_bias)().metrics["loss"] == 2


def test_missing_or_unloadable_state_is_refused(tmp_path):
    module = create_network(ExtraState(ExtraState(1)))
    with pytest.raises(SecaggError, match=r"'local\._extra_state' cannot be saved"):
        start_trainer(module, tmp_path)()
    path = tmp_path / "model.safetensors"
    with pytest.raises(SecaggError, match=r"holds no pytorch-state\.bin"):
        adapter.load_model(module, path, exclude=EXCLUDE, data_directory=tmp_path)


@pytest.mark.parametrize(
    ("create_local", "expected_message"),
    [
        (create_quantized, "'local.0._packed_params._packed_params' is a tuple"),
        (LOCAL_MODULES["sparse"], "'local.value' is torch.sparse_coo"),
        (LOCAL_MODULES["complex"], "'local.value' is torch.complex64"),
        (LOCAL_MODULES["extra_state"], "'local._extra_state' is a dict"),
        (lambda _: nn.LazyLinear(2), "'local.weight' is uninitialized"),
        (lambda _: nn.Linear(2, 2, device="meta"), "'local.weight' is uninitialized"),
        (
            lambda _: ExtraState(torch.quantize_per_tensor(torch.ones(2), 0.1, 0, torch.qint8)),
            "'local._extra_state' is quantized",
        ),
    ],
)
def test_entry_that_cannot_be_averaged_is_refused(create_local, expected_message, tmp_path):
    with pytest.raises(SecaggError, match=re.escape(expected_message)):
        adapter.save_model(create_network(create_local(0)), tmp_path / "model.safetensors")


def test_federated_observer_and_extra_state_round_trip(tmp_path):
    def create_module(seed):
        observer = torch.ao.quantization.MinMaxObserver(eps=2.0 ** -(12 + seed))
        observer(torch.randn(4))
        return nn.Sequential(observer, ExtraState(torch.randn(2)))

    expected, actual = create_module(0), create_module(1)
    adapter.save_model(expected, tmp_path / "model.safetensors")
    result = start_trainer(actual, tmp_path, exclude=())()
    assert describe_state(actual.state_dict()) == describe_state(expected.state_dict())
    assert result.model["0.eps"] == 2**-12
    assert [path.name for path in tmp_path.iterdir()] == ["model.safetensors"]


def test_module_that_changes_loaded_value_is_refused(tmp_path):
    def reset_bias(module, incompatible_keys):
        module.bias.data.zero_()

    (module := nn.Linear(2, 2)).register_load_state_dict_post_hook(reset_bias)
    with pytest.raises(SecaggError, match="'bias' differs from the value"):
        start_trainer(module, tmp_path, exclude=())()


@pytest.mark.parametrize(
    ("name", "tensor", "expected_message"),
    [
        ("value", torch.ones(1), "shape (1,), expected"),
        ("value", torch.ones(3, dtype=torch.float64), "dtype torch.float64"),
        ("added", torch.ones(3), "only the module has ['added']"),
        ("alias", torch.ones(3), "only the module has ['alias']"),
    ],
)
def test_fit_that_changes_structure_is_refused(name, tensor, expected_message, tmp_path):
    def fit(module, context):
        module.register_buffer(name, tensor)
        return 1

    module = create_buffers(value=(value := torch.zeros(3)), alias=value)
    if name == "value":
        del module.alias
    with pytest.raises(SecaggError, match=re.escape(expected_message)):
        start_trainer(module, tmp_path, fit, exclude=())()


def test_excluded_view_must_not_overlap_federated_tensor(tmp_path):
    table = torch.randn(4, 4)
    module = create_buffers(left=table[:, :2], right=table[:, 2:], row=table[0, :2])
    with pytest.raises(SecaggError, match=re.escape("'left' overlaps the excluded ['row']")):
        adapter.save_model(module, tmp_path / "model.safetensors", exclude=["row"])

    expected = copy.deepcopy(module.state_dict())
    start_trainer(module, tmp_path, exclude=["right"])()
    table.zero_()
    start_trainer(module, tmp_path, exclude=["right"])()
    assert describe_state(module.state_dict()) == describe_state(expected)
