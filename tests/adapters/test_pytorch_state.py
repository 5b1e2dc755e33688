"""Every entry of a `state_dict()` is retained exactly, or refused by name."""

import contextlib
import copy
import itertools
import re
import shutil
from collections import OrderedDict
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from secagg import RestartRequiredError, TrainContext
from secagg.errors import SecaggError
from secagg.protocol.vector.model import Model
from secagg.site.trainer_state import record_call_start
from tests.support.commands import read_json_output
from tests.support.extras import import_extra
from tests.support.site_runs import run_sites, run_small_cluster

torch = import_extra("torch")
adapter = import_extra("secagg.adapters.pytorch")
nn = torch.nn
pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::UserWarning")
EXCLUDE = ["local.*"]
NUMPY_GLOBALS = [np.ndarray, np.dtype, np.dtypes.Float64DType, np.ones(1).__reduce__()[0]]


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


def announce_call(directory, *, previous_call_failed):
    """Do what the trainer's process does before each call."""
    record_call_start(TrainContext("site-1", 0, 0.0, directory, {}, previous_call_failed))


class RestartingScript:
    """Builds its module again if the adapter requires a restart, as a supervised script does."""

    def __init__(self, create_module, directory, fit, exclude=EXCLUDE):
        self._create_module, self._arguments = create_module, (directory, fit, exclude)
        self.restart_count = -1
        self.restart()

    def restart(self):
        self.restart_count += 1
        self.module = self._create_module()
        self._train = start_trainer(self.module, *self._arguments)

    def train(self):
        with contextlib.suppress(RestartRequiredError):
            return self._train()
        self.restart()
        return self._train()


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
    "float8": lambda seed: create_buffers(value=torch.randn(3).to(torch.float8_e4m3fn)),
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


def test_extra_state_that_is_loaded_in_place_is_retained(tmp_path):
    class Vocabulary(ExtraState):
        def set_extra_state(self, state):
            self.value.clear()
            self.value.update(state)

    def add_word(module, context):
        words = module["local"].value
        words[len(words)] = 1
        return len(words)

    train = start_trainer(create_network(Vocabulary({})), tmp_path, add_word)
    assert [train().sample_count for _ in range(3)] == [1, 2, 3]
    assert start_trainer(create_network(Vocabulary({})), tmp_path, add_word)().sample_count == 4


def test_call_does_not_replace_the_object_of_extra_state(tmp_path):
    train = start_trainer(module := create_network(ExtraState(words := {})), tmp_path)
    train(), train()
    assert module["local"].value is words


@pytest.mark.parametrize("value", [torch.inf, -torch.inf, torch.nan])
@pytest.mark.parametrize("initial_value", [0, -torch.inf])
@pytest.mark.parametrize("is_nested", [False, True])
def test_overflow_does_not_replace_the_saved_state(value, initial_value, is_nested, tmp_path):
    def restart_and_add(step):
        def fit(module, context):
            tensor = module["local"].value["items"][0] if is_nested else module["local"].value
            tensor[0] += step
            return 1, {"loss": tensor[0].item()}

        tensor = torch.tensor([0.0, initial_value])
        local = ExtraState({"items": [tensor]}) if is_nested else create_buffers(value=tensor)
        return start_trainer(create_network(local), tmp_path, fit)().metrics["loss"]

    assert restart_and_add(1) == 1
    with pytest.raises(SecaggError, match="NaN or infinity into 'local"):
        restart_and_add(value)
    assert restart_and_add(1) == 2


@pytest.mark.parametrize("create_value", [float, lambda value: torch.tensor([value]).to_sparse()])
def test_nan_outside_a_dense_tensor_is_not_saved(create_value, tmp_path):
    def fit(module, context):
        module["local"].value = {"mean": create_value(torch.nan)}
        return 1

    module = create_network(ExtraState({"mean": create_value(1.0)}))
    with pytest.raises(SecaggError, match="NaN or infinity into 'local"):
        start_trainer(module, tmp_path, fit)()


def test_newly_excluded_entry_is_reset_after_a_failed_call(tmp_path):
    start_trainer(create_counter(), tmp_path)()
    (module := create_counter())["local"].register_buffer("added", torch.zeros(1))
    steps = [torch.nan, 1]

    def fit(module, context):
        module["local"].added += steps.pop(0)
        return 1

    train = start_trainer(module, tmp_path, fit)
    with pytest.raises(SecaggError, match="NaN"):
        train()
    train()
    assert module["local"].added == 1


@pytest.mark.parametrize("kind", ["parameter", "extra_state"])
def test_state_file_holds_no_federated_value(kind, tmp_path):
    def fit(module, context):
        nn.utils.vector_to_parameters(values, module.parameters())
        if kind == "extra_state":
            module["local"].value = {"mean": [values[-2:]]}
        return 1

    values = torch.arange(8.0) + 1234.5
    local = nn.Linear(1, 1) if kind == "parameter" else ExtraState({})
    result = start_trainer(create_network(local), tmp_path, fit)()

    content = (tmp_path / "pytorch-state.bin").read_bytes()
    assert values[-1:].numpy().tobytes() in content
    assert not any(array.tobytes() in content for array in result.model.values())


LAYOUT_CHANGES = {
    "grown_buffer": lambda local: setattr(local, "bank", torch.randn(5)),
    "cast_buffer": lambda local: setattr(local, "bank", torch.randn(2, dtype=torch.float64)),
    "assigned_buffer": lambda local: setattr(local, "unset", torch.tensor([1, -torch.inf])),
    "removed_buffer": lambda local: setattr(local, "bank", None),
    "new_buffer": lambda local: local.register_buffer("added", torch.randn(2)),
    "grown_parameter": lambda local: setattr(local, "bias", nn.Parameter(torch.randn(4))),
    "new_parameter": lambda local: setattr(local, "added", nn.Parameter(torch.randn(4))),
}


def create_changeable_network():
    module = create_counter()
    module["local"].register_buffer("bank", torch.zeros(2))
    module["local"].register_buffer("unset", None)
    return module


@pytest.mark.parametrize("kind", LAYOUT_CHANGES)
def test_entry_whose_layout_fit_changes_survives_restarts(kind, tmp_path):
    def fit(module, context):
        LAYOUT_CHANGES[kind](module["local"])
        return 1

    start_trainer(trained := create_changeable_network(), tmp_path, fit)()

    for _ in range(2):
        start_trainer(restarted := create_changeable_network(), tmp_path)()
        assert describe_state(restarted.state_dict()) == describe_state(trained.state_dict())
        assert dict(restarted.named_parameters()).keys() == dict(trained.named_parameters()).keys()


@pytest.mark.parametrize("kind", LAYOUT_CHANGES)
def test_layout_change_of_a_failed_call_requires_a_restart_and_is_not_saved(kind, tmp_path):
    def fit(module, context):
        LAYOUT_CHANGES[kind](module["local"])
        module["local"].weight.data += 1
        raise OSError

    start_trainer(create_changeable_network(), tmp_path)()
    train = start_trainer(module := create_changeable_network(), tmp_path, fit)
    start_trainer(module, tmp_path)()
    expected = describe_state(module.state_dict())
    with pytest.raises(OSError):
        train()
    for _ in range(2):
        with pytest.raises(RestartRequiredError, match=r"changed \['local\..*restart the script"):
            train()

    start_trainer(restarted := create_changeable_network(), tmp_path)()
    assert describe_state(restarted.state_dict()) == expected


def test_nan_in_an_added_tensor_fails_only_one_call(tmp_path):
    initial_values = [1.0, torch.nan]

    def fit(module, context):
        if module["local"].unset is None:
            module["local"].unset = torch.tensor([initial_values.pop()])
        return 1

    script = RestartingScript(create_changeable_network, tmp_path, fit)
    with pytest.raises(SecaggError, match="NaN"):
        script.train()
    assert script.train().sample_count == 1
    assert script.module["local"].unset == 1


def test_state_file_of_release_0_3_is_restored(tmp_path):
    """Its `fit` set the head to 1, 5 and 7, pruned it, and grew the table."""
    fixture_path = Path(__file__).with_name("format-3-pytorch-state.bin")
    shutil.copy(fixture_path, tmp_path / "pytorch-state.bin")

    for _ in range(2):
        local = nn.ModuleDict({"head": nn.Linear(2, 1), "table": nn.Embedding(1, 2)})
        start_trainer(create_network(local), tmp_path)()

        assert local.head(torch.ones(2)) == 12
        assert local.table.weight.tolist() == [[0, 1], [2, 3], [4, 5]]
        assert local.table.num_embeddings == 3


def test_state_file_of_release_0_2_is_restored(tmp_path):
    """Its `fit` set the bias to 7, and assigned a buffer that was None."""
    fixture_path = Path(__file__).with_name("format-2-pytorch-state.bin")
    shutil.copy(fixture_path, tmp_path / "pytorch-state.bin")
    (module := create_counter())["local"].register_buffer("bank", None)

    assert start_trainer(module, tmp_path, increment_bias)().metrics["loss"] == 8
    assert module["local"].bank.tolist() == [0, 1, 2]


@pytest.mark.parametrize(
    ("first", "second", "difference"),
    [(slice(3), slice(3), 1e-6), (slice(3), slice(3), 4), (slice(3), slice(1, 4), 0.1)],
)
def test_shared_memory_for_different_values_is_refused(first, second, difference, tmp_path):
    model = create_buffers(first=torch.ones(3), second=torch.ones(3) + difference)
    adapter.save_model(model, path := tmp_path / "model.safetensors")
    storage = torch.zeros(4)
    module = create_buffers(first=storage[first], second=storage[second])

    expected_message = re.escape("'first' shares memory with ['second']")
    with pytest.raises(SecaggError, match=expected_message):
        start_trainer(module, tmp_path, exclude=())()
    with pytest.raises(SecaggError, match=expected_message):
        adapter.load_model(module, path)


def test_overlapping_views_may_differ_by_rounding(tmp_path):
    model = create_buffers(whole=torch.ones(4), part=torch.ones(2) + 1e-5)
    adapter.save_model(model, tmp_path / "model.safetensors")
    storage = torch.zeros(4)
    start_trainer(create_buffers(whole=storage, part=storage[:2]), tmp_path, exclude=())()
    assert storage.tolist() == pytest.approx([1] * 4, abs=2e-5)


def test_flat_storage_does_not_hide_a_load_hook(tmp_path):
    def change_bias(module, incompatible_keys):
        module.bias.data += 1e-5

    (module := nn.Linear(2, 2)).register_load_state_dict_post_hook(change_bias)
    nn.utils.vector_to_parameters(torch.ones(6), module.parameters())
    with pytest.raises(SecaggError, match="'bias' differs from the value"):
        start_trainer(module, tmp_path, exclude=())()


def test_load_hook_that_resets_an_excluded_tensor_is_refused(tmp_path):
    def reset_bias(module, incompatible_keys):
        module.bias.data.zero_()

    (module := create_counter())["local"].register_load_state_dict_post_hook(reset_bias)
    (train := start_trainer(module, tmp_path, increment_bias))()
    with pytest.raises(SecaggError, match=r"changes the excluded tensor 'local\.bias'"):
        train()
    assert start_trainer(create_counter(), tmp_path, increment_bias)().metrics["loss"] == 2


@pytest.mark.parametrize("value", [1.0, torch.nan])
def test_layer_that_a_failed_call_added_is_never_saved(value, tmp_path):
    def fit(module, context):
        module["local"].added = create_buffers(value=torch.tensor([value]))
        raise OSError

    start_trainer(create_counter(), tmp_path)()
    train = start_trainer(create_counter(), tmp_path, fit)
    for expected_error in (OSError, RestartRequiredError):
        with pytest.raises(expected_error):
            train()
    assert b"added" not in (tmp_path / "pytorch-state.bin").read_bytes()


def test_added_parameters_stay_frozen_and_tied(tmp_path):
    def fit(module, context):
        module["local"].frozen = nn.Parameter(torch.ones(1), requires_grad=False)
        module["local"].second = module["local"].first = nn.Parameter(torch.ones(1))
        return 1

    start_trainer(create_counter(), tmp_path, fit)()
    start_trainer(module := create_counter(), tmp_path)()
    assert not module["local"].frozen.requires_grad
    assert module["local"].second is module["local"].first


def test_buffer_that_the_code_changed_is_refused(tmp_path):
    start_trainer(create_network(create_buffers(value=torch.zeros(1))), tmp_path)()
    with pytest.raises(SecaggError, match="size mismatch"):
        start_trainer(create_network(create_buffers(value=torch.zeros(3))), tmp_path)()


def test_growing_tensor_in_extra_state_survives_restarts(tmp_path):
    def fit(module, context):
        size = 1 if module["local"].value is None else len(module["local"].value) + 1
        module["local"].value = torch.ones(size)
        return size

    for expected in ([1, 2], [3, 4]):
        train = start_trainer(create_network(ExtraState(None)), tmp_path, fit)
        assert [train().sample_count for _ in range(2)] == expected


def test_script_module_is_restored(tmp_path):
    def fit(module, context):
        module.local.bias.data += 1
        return int(module.local.bias.item())

    for expected in (1, 2):
        module = torch.jit.script(nn.Sequential(OrderedDict(create_counter().items())))
        assert start_trainer(module, tmp_path, fit)().sample_count == expected


@pytest.mark.parametrize(
    ("before", "after"),
    [
        (torch.tensor([0, torch.nan]), torch.full([2], torch.nan)),
        (2.0, torch.inf),
        (np.ones(2), np.array([1, np.nan])),
        (SimpleNamespace(scale=torch.ones(1)), SimpleNamespace(scale=torch.tensor([torch.nan]))),
    ],
)
def test_further_non_finite_value_is_not_saved(before, after, tmp_path):
    def fit(module, context):
        module["local"].value = after
        return 1

    with (
        torch.serialization.safe_globals([SimpleNamespace, *NUMPY_GLOBALS]),
        pytest.raises(SecaggError, match="NaN or infinity into 'local"),
    ):
        start_trainer(create_network(ExtraState(before)), tmp_path, fit)()


def test_further_rank_discards_a_call_that_failed_in_rank_0(tmp_path, monkeypatch):
    start_trainer(create_counter(), tmp_path, increment_bias)()
    monkeypatch.setattr("secagg.site.processes.ranks._is_further_rank", True)
    train, losses = start_trainer(create_counter(), tmp_path, increment_bias), []
    for _ in range(3):
        announce_call(tmp_path, previous_call_failed=True)
        losses.append(train().metrics["loss"])
    assert losses == [2, 2, 2]


@pytest.mark.parametrize("container_type", [nn.ParameterDict, nn.ParameterList])
def test_container_lists_its_added_parameters_after_a_restart(container_type, tmp_path):
    def create_module():
        initial = nn.Parameter(torch.zeros(1))
        is_list = container_type is nn.ParameterList
        return create_network(container_type([initial] if is_list else {"initial": initial}))

    def fit(module, context):
        parameters = [nn.Parameter(torch.randn(1)) for _ in range(12)]
        if container_type is nn.ParameterList:
            module["local"].extend(parameters)
        else:
            module["local"].update([(f"key{index}", item) for index, item in enumerate(parameters)])
            del module["local"]["initial"]
        return 1

    def list_items(module):
        local = module["local"]
        items = enumerate(local) if container_type is nn.ParameterList else local.items()
        return [describe_state(item) for item in items]

    start_trainer(trained := create_module(), tmp_path, fit)()

    for _ in range(2):
        start_trainer(restarted := create_module(), tmp_path)()
        assert list_items(restarted) == list_items(trained)


def create_containers():
    local = nn.Module()
    local.plain = nn.Parameter(torch.zeros(1))
    local.biases = nn.ParameterDict([(key, nn.Parameter(torch.zeros(1))) for key in "abc"])
    local.heads = nn.ParameterList(nn.Parameter(torch.zeros(1)) for _ in range(12))
    return create_network(local)


def describe_containers(module):
    local = module["local"]
    parameters = {
        name: (item.item(), item.requires_grad) for name, item in local.named_parameters()
    }
    return parameters, sorted(local.biases.keys()), len(local.heads), hasattr(local, "plain")


REMOVALS = {
    "deleted_key": lambda local: local.biases.pop("a"),
    "cleared_key": lambda local: local.biases.update({"a": None}),
    "shortened_list": lambda local: setattr(local, "heads", local.heads[:1]),
    "cleared_item": lambda local: local.heads.__setitem__(11, None),
    "deleted_attribute": lambda local: delattr(local, "plain"),
    "cleared_attribute": lambda local: setattr(local, "plain", None),
}


@pytest.mark.parametrize("kind", REMOVALS)
def test_removed_parameter_returns_after_a_failure_and_not_after_a_restart(kind, tmp_path):
    steps = ["remove", "check", "fail", "train"]

    def fit(module, context):
        if (step := steps.pop()) == "train":
            for parameter in module["local"].parameters():
                parameter.data += 1
        elif step != "check":
            REMOVALS[kind](module["local"])
        if step == "fail":
            raise OSError
        return 1

    script = RestartingScript(create_containers, tmp_path, fit)
    script.train()
    expected = describe_containers(script.module)
    with pytest.raises(OSError):
        script.train()
    script.train()
    assert describe_containers(module := script.module) == expected

    script.train()
    for _ in range(2):
        start_trainer(restarted := create_containers(), tmp_path)()
        assert describe_containers(restarted) == describe_containers(module)


def test_added_parameter_that_a_later_call_freezes_stays_frozen(tmp_path):
    def fit(module, context):
        if hasattr(module["local"], "added"):
            module["local"].added.requires_grad_(False)
        else:
            module["local"].added = nn.Parameter(torch.ones(1))
        return 1

    train = start_trainer(create_counter(), tmp_path, fit)
    for _ in range(2):
        train()
    start_trainer(module := create_counter(), tmp_path)()
    assert not module["local"].added.requires_grad


def create_tied_network(groups):
    """`groups` holds, for each of the names a, b and c, the index of its tensor."""
    local, parameters = nn.Module(), [nn.Parameter(torch.zeros(1)) for _ in groups]
    for name, group in zip("abc", groups, strict=True):
        local.register_parameter(name, parameters[group])
    return create_network(local)


def describe_ties(module):
    parameters = [getattr(module["local"], name) for name in "abc"]
    return [(item.item(), [item is other for other in parameters]) for item in parameters]


@pytest.mark.parametrize(
    ("before", "after"),
    list(itertools.permutations([(0, 0, 0), (0, 0, 1), (0, 1, 0), (0, 1, 1), (0, 1, 2)], 2)),
)
def test_ties_that_fit_changes_survive_restarts(before, after, tmp_path):
    def fit(module, context):
        parameters = [nn.Parameter(torch.tensor([float(index)])) for index in range(3)]
        for name, group in zip("abc", after, strict=True):
            setattr(module["local"], name, parameters[group])
        return 1

    start_trainer(trained := create_tied_network(before), tmp_path, fit)()

    for _ in range(2):
        start_trainer(restarted := create_tied_network(before), tmp_path)()
        assert describe_ties(restarted) == describe_ties(trained)


def test_tie_that_the_code_added_is_refused_in_every_call(tmp_path):
    def fit(module, context):
        module["local"].a.data += 1
        module["local"].b.data += 2
        return 1

    start_trainer(create_tied_network((0, 1, 2)), tmp_path, fit)()
    train = start_trainer(create_tied_network((0, 0, 2)), tmp_path)
    for _ in range(3):
        with pytest.raises(SecaggError, match="values of 'local"):
            train()


TIE_AND_ORDER_CHANGES = {
    "untied_first_name": lambda local: setattr(local, "first", nn.Parameter(torch.randn(2))),
    "untied_second_name": lambda local: setattr(local, "second", nn.Parameter(torch.randn(2))),
    "resized_second_name": lambda local: setattr(local, "second", nn.Parameter(torch.randn(3))),
    "deleted_first_name": lambda local: delattr(local, "first"),
    "new_tie": lambda local: setattr(local, "third", local.first),
    "moved_tie": lambda local: setattr(local, "first", local.third),
    "removed_key": lambda local: local.heads.pop("z"),
    "moved_key": lambda local: local.heads.update({"z": local.heads.pop("z")}),
}


def create_network_with_heads(keys="zyx"):
    local = nn.Module()
    local.first = local.second = nn.Parameter(torch.ones(2))
    local.third = nn.Parameter(torch.zeros(2))
    local.heads = nn.ParameterDict([(key, nn.Parameter(torch.randn(2))) for key in keys])
    local.heads["t"] = local.first
    return create_network(local)


@pytest.mark.parametrize("kind", TIE_AND_ORDER_CHANGES)
def test_failed_call_changes_no_tie_and_no_key_order(kind, tmp_path):
    changes = [None, TIE_AND_ORDER_CHANGES[kind], None]

    def fit(module, context):
        if change := changes.pop():
            change(module["local"])
            raise OSError
        return 1

    def describe_parameters():
        items = list(script.module["local"].named_parameters(remove_duplicate=False))
        return [
            (name, value.tolist(), [value is other for _, other in items]) for name, value in items
        ]

    script = RestartingScript(create_network_with_heads, tmp_path, fit)
    script.train()
    expected = describe_parameters()
    with pytest.raises(OSError):
        script.train()
    script.train()

    assert list(script.module["local"].heads) == list("zyxt")
    assert describe_parameters() == expected


@pytest.mark.parametrize(("is_moved_by_fit", "expected"), [(True, "yxtz"), (False, "xzyt")])
def test_restart_restores_only_a_key_order_that_fit_changed(is_moved_by_fit, expected, tmp_path):
    def fit(module, context):
        if is_moved_by_fit:
            TIE_AND_ORDER_CHANGES["moved_key"](module["local"])
        return 1

    start_trainer(create_network_with_heads(), tmp_path, fit)()
    start_trainer(restarted := create_network_with_heads("xzy"), tmp_path)()

    assert list(restarted["local"].heads) == list(expected)


def copy_frozen(value):
    return copy.deepcopy(value).requires_grad_(False)


REFERENCE_CHANGES = {
    "copied_module": (lambda head: head, copy_frozen),
    "copied_layer": (lambda head: head[0], lambda head: copy_frozen(head[0])),
    "copied_parameter": (lambda head: head[0].weight, lambda head: copy_frozen(head[0].weight)),
    "tied_parameter": (lambda head: copy_frozen(head[0].weight), lambda head: head[0].weight),
}


@pytest.mark.parametrize("name", ["anchor", "previous"])
@pytest.mark.parametrize("step", [0, 1])
@pytest.mark.parametrize("kind", REFERENCE_CHANGES)
def test_layer_retains_its_parameters_if_fit_reties_another_name(kind, step, name, tmp_path):
    create_initial, create_later = REFERENCE_CHANGES[kind]

    def create_module():
        local = nn.Module()
        local.head = nn.Sequential(nn.Linear(2, 1))
        setattr(local, name, create_initial(local.head))
        return create_network(local)

    def fit(module, context):
        setattr(module["local"], name, create_later(module["local"].head))
        module["local"].head[0].weight.data += step
        return 1

    def describe_parameters(module):
        items = list(module["local"].named_parameters(remove_duplicate=False))
        return {
            key: (value.requires_grad, value.tolist(), {k for k, v in items if v is value})
            for key, value in items
        }

    start_trainer(trained := create_module(), tmp_path, fit)()
    for _ in range(2):
        restarted = create_module()
        parameters = list(restarted["local"].head.parameters())
        start_trainer(restarted, tmp_path)()

        assert describe_parameters(restarted) == describe_parameters(trained)
        assert list(map(id, restarted["local"].head.parameters())) == list(map(id, parameters))
        start_trainer(trained := create_module(), tmp_path, fit)()


def test_buffer_that_no_longer_shares_a_parameters_memory_survives_a_restart(tmp_path):
    def create_module():
        local = nn.Linear(2, 1)
        local.register_buffer("average", local.weight.detach())
        return create_network(local)

    def fit(module, context):
        module["local"].average = module["local"].average + 1
        return 1

    start_trainer(create_module(), tmp_path, fit)()
    start_trainer(create_module(), tmp_path)()


def prune_layer(module, context):
    import_extra("torch.nn.utils.prune").l1_unstructured(module["local"], "weight", 1)
    return 1


def test_pruned_layer_survives_a_restart(tmp_path):
    start_trainer(create_network(nn.Linear(2, 1)), tmp_path, prune_layer)()
    start_trainer(create_network(nn.Linear(2, 1)), tmp_path)()


@pytest.mark.filterwarnings("ignore::FutureWarning")
def test_normalized_layer_is_refused_by_name_until_the_code_adds_its_hook(tmp_path):
    def normalize_layer(module, context):
        nn.utils.weight_norm(module["local"])
        return 1

    with pytest.MonkeyPatch.context() as patch:  # Release 0.3.0 saved such a state.
        patch.setattr(adapter.ExcludedState, "_require_restorable_layers", lambda *_: None)
        start_trainer(trained := create_network(nn.Linear(2, 1)), tmp_path, normalize_layer)()
    train = start_trainer(create_network(nn.Linear(2, 1)), tmp_path)
    for _ in range(2):
        with pytest.raises(SecaggError, match=r"hook that computes 'local\.weight'"):
            train()

    normalize_layer(restarted := create_network(nn.Linear(2, 1)), None)
    start_trainer(restarted, tmp_path)()

    assert restarted["local"](torch.ones(2)) == trained["local"](torch.ones(2))
