import itertools
import random
import re
import shutil
from pathlib import Path
from unittest import mock

import ml_dtypes
import numpy as np
import pytest

from secagg import TrainContext
from secagg.adapters import flower as adapter
from secagg.adapters.flower_values import convert_to_model
from secagg.adapters.state_summary import summarize_state
from secagg.errors import SecaggError
from secagg.site.processes.trainer_host import require_finite_model
from secagg.site.trainers.state_generations import StateGenerations
from secagg.site.trainers.state_store import StateStore
from tests.support.commands import read_json_output, run_command
from tests.support.extras import import_extra
from tests.support.site_runs import run_sites, run_small_cluster

flower = import_extra("flwr.app")
flower_client = import_extra("flwr.client")
strategy_utils = import_extra("flwr.serverapp.strategy.strategy_utils")
telemetry = import_extra("flwr.supercore.telemetry")
CONTEXT = TrainContext("site-1", 0, 0.0)


def create_record(arrays):
    return flower.ArrayRecord({key: flower.Array(array) for key, array in arrays.items()})


def create_content(record, metrics):
    return flower.RecordDict({"model": record, "metrics": flower.MetricRecord(metrics)})


def create_app(create_reply):
    app = flower_client.ClientApp()

    @app.train()
    def train(message, context):
        return flower.Message(create_reply(message.content, context), reply_to=message)

    return app


def create_initial_record():
    """Neither name order nor file order is the record's order."""
    return create_record(
        {"z.weight": np.ones((2, 3), np.float32), "b:0": np.zeros(2), "a": np.ones(2, np.float32)}
    )


def train_record(record, number):
    arrays = {
        key: array.numpy() + number * index for index, (key, array) in enumerate(record.items(), 1)
    }
    return create_content(create_record(arrays), {"num-examples": 10 * number, "loss": number})


def test_cluster_matches_flower_federated_averaging(tmp_path, monkeypatch):
    monkeypatch.setattr(telemetry, "create_event", create_event := mock.Mock())
    app = create_app(
        lambda content, context: train_record(content["arrays"], context.node_config["number"])
    )
    trainers = [adapter.create_trainer(app, node_config={"number": number}) for number in (1, 2, 3)]
    adapter.save_arrays(expected := create_initial_record(), path := tmp_path / "model.safetensors")
    with run_small_cluster(tmp_path / "federation", path, max_versions=2) as federation:
        run_sites(federation, trainers, until_version=2)
        run_command("model", "get", federation.path, "--output", path)
        metrics = read_json_output("model", "list", federation.path)[2]["metrics"]

    for _ in range(2):
        replies = [train_record(expected, number) for number in (1, 2, 3)]
        expected = strategy_utils.aggregate_arrayrecords(replies, "num-examples")
    actual = adapter.load_arrays(path)
    assert list(actual) == ["z.weight", "b:0", "a"]
    for key, array in actual.items():
        np.testing.assert_allclose(array.numpy(), expected[key].numpy(), rtol=1e-5, strict=True)
    assert metrics == {"loss": pytest.approx(14 / 6)}
    create_event.assert_not_called()


@pytest.mark.parametrize("seed", range(10))
def test_model_file_retains_keys_and_order(seed, tmp_path):
    keys = [*map(str, range(12)), "", ":", "a:b", "parameter_0001", "é"]
    keys = random.Random(seed).sample(keys, seed + 5)
    record = create_record({key: np.array(index) for index, key in enumerate(keys)})
    adapter.save_arrays(record, path := tmp_path / "model.safetensors")
    assert list(adapter.load_arrays(path).items()) == list(record.items())


def count_call(context):
    """Return the number of completed calls, which `context.state` holds."""
    counter = context.state.setdefault("counter", flower.ConfigRecord({"count": 0}))
    counter["count"] += 1
    context.state["head"] = flower.ArrayRecord([np.full(2, counter["count"], np.float16)])
    return counter["count"]


def create_client(kind, calls):
    """Each kind reports `count_call` as its loss, and adds `step` to the model."""

    def fit(parameters, config, context):
        calls.append((dict(config), context))
        count = count_call(context)
        return [array + context.run_config["step"] for array in parameters], 5, {"loss": count}

    def create_reply(content, context):
        arrays, _, metrics = fit(content["arrays"].to_numpy_ndarrays(), content["config"], context)
        return create_content(flower.ArrayRecord(arrays), metrics | {"num-examples": 5})

    def client_fn(context):
        class Client(flower_client.NumPyClient):
            def fit(self, parameters, config):
                return fit(parameters, config, context)

        return Client().to_client()

    if kind == "message":
        return create_app(create_reply)
    return client_fn if kind == "client_fn" else flower_client.ClientApp(client_fn=client_fn)


@pytest.mark.parametrize("kind", ["message", "client_fn", "client_fn_app"])
def test_app_receives_configuration_and_state_after_restart(kind, tmp_path):
    calls, model = [], {"parameter_0000:weight": np.zeros(2), "parameter_0001:bias": np.ones(1)}

    def restart_and_train(version, step):
        train = adapter.create_trainer(
            create_client(kind, calls),
            config=lambda number: {"rate": 1 / number},
            run_config={"step": 1, "epochs": 3},
            node_config={"partition-id": 7},
        )
        return train(model, TrainContext("site-1", version, 0.0, tmp_path, {"step": step}))

    assert restart_and_train(0, 2).metrics == {"loss": 1}
    with pytest.raises(SecaggError, match="NaN"):
        restart_and_train(1, np.nan)
    result = restart_and_train(1, 4)

    assert (result.sample_count, result.metrics) == (5, {"loss": 2})
    np.testing.assert_equal(result.model, {name: array + 4 for name, array in model.items()})
    config, context = calls[-1]
    round_keys = ["server-round"] if kind == "message" else ["server_round", "current_round"]
    assert config == {**dict.fromkeys(round_keys, 2), "rate": 0.5, "step": 4}
    assert context.run_config == {"step": 4, "epochs": 3}
    assert context.node_config == {"partition-id": 7}
    assert context.node_id == calls[0][1].node_id


def test_state_is_held_in_memory_without_data_directory():
    train = adapter.create_trainer(create_client("message", []), run_config={"step": 1})
    losses = [train({"parameter_0000": np.zeros(1)}, CONTEXT).metrics["loss"] for _ in range(2)]
    assert losses == [1, 2]


def test_mods_and_lifespan_run_and_reply_is_matched_by_key():
    events = []

    def record_call(message, context, call_next):
        events.append("mod")
        return call_next(message, context)

    app = flower_client.ClientApp(mods=[record_call])

    @app.lifespan()
    def record_lifespan(context):
        events.append("enter")
        yield
        events.append("exit")

    @app.train()
    def reverse_keys(message, context):
        record = flower.ArrayRecord(dict(reversed(list(message.content["arrays"].items()))))
        return flower.Message(create_content(record, {"num-examples": 1}), reply_to=message)

    model = {"parameter_0000:b": np.zeros(1), "parameter_0001:a": np.ones(1)}
    np.testing.assert_equal(adapter.create_trainer(app)(model, CONTEXT).model, model)
    assert events == ["enter", "mod", "exit"]


@pytest.mark.parametrize(
    ("reply", "expected_message"),
    [
        (flower.RecordDict(), "expected one of each"),
        (create_content(flower.ArrayRecord([np.zeros(1)]), {}), "lacks 'num-examples'"),
        (
            create_content(create_record({"other": np.zeros(1)}), {"num-examples": 1}),
            "lacks arrays ['weight'] and has unknown arrays ['other']",
        ),
        (flower.Error(2, "no records"), "replied with an error: no records"),
    ],
)
def test_invalid_reply_is_refused(reply, expected_message):
    train = adapter.create_trainer(create_app(lambda *_: reply))
    with pytest.raises((SecaggError, RuntimeError), match=re.escape(expected_message)):
        train({"parameter_0000:weight": np.zeros(1)}, CONTEXT)


def test_client_without_fit_and_bfloat16_model_are_refused():
    train = adapter.create_trainer(lambda context: flower_client.Client())
    with pytest.raises(RuntimeError, match="does not implement `fit`"):
        train({"parameter_0000": np.zeros(1)}, CONTEXT)
    with pytest.raises(SecaggError, match="'weight' has dtype bfloat16"):
        train({"parameter_0000:weight": np.zeros(1, ml_dtypes.bfloat16)}, CONTEXT)


@pytest.mark.parametrize("seed", range(5))
def test_list_reply_is_never_matched_to_permuted_numeric_keys(seed):
    keys = random.Random(seed).sample(range(12), 12)
    model = convert_to_model({str(key): np.full(1, float(key)) for key in keys})
    expected = {name: array + 1 for name, array in model.items()}

    class Client(flower_client.NumPyClient):
        def fit(self, parameters, config):
            return [array + 1 for array in parameters], 1, {}

    def train_client(client, **options):
        return adapter.create_trainer(client, **options)(model, CONTEXT).model

    options = {"run_config": {"step": 1}}
    np.testing.assert_equal(train_client(Client()), expected)
    np.testing.assert_equal(train_client(create_client("client_fn", []), **options), expected)
    with pytest.raises(SecaggError, match="the reply is ambiguous"):
        train_client(create_client("message", []), **options)
    app = create_app(lambda content, _: create_content(content["arrays"], {"num-examples": 1}))
    np.testing.assert_equal(train_client(app), model)


@pytest.mark.parametrize("value", [np.inf, np.nan])
def test_overflow_does_not_replace_the_saved_state(value):
    steps = [1, value, 1]

    def create_reply(content, context):
        [head] = context.state.get("head", flower.ArrayRecord([np.zeros(1)])).to_numpy_ndarrays()
        context.state["head"] = flower.ArrayRecord([head + steps.pop(0)])
        return create_content(content["arrays"], {"num-examples": 1, "loss": head.item()})

    train, model = adapter.create_trainer(create_app(create_reply)), {"parameter_0000": np.ones(1)}
    train(model, CONTEXT)
    with pytest.raises(SecaggError, match="NaN or infinity into 'head"):
        train(model, CONTEXT)
    assert train(model, CONTEXT).metrics == {"loss": 1}


def test_state_may_cache_records_with_missing_values():
    def create_reply(content, context):
        context.state.setdefault("sales", flower.ArrayRecord([np.array([1, np.nan])]))
        return create_content(content["arrays"], {"num-examples": 2})

    train = adapter.create_trainer(create_app(create_reply))
    for _ in range(2):
        assert train({"parameter_0000": np.ones(1)}, CONTEXT).sample_count == 2


def run_site_call(app, directory, version=0):
    """Return whether the call succeeds. Only then commit its state, as `site run` does."""
    store = StateStore(directory / "data")
    store.generations.trainer_directory.mkdir(parents=True, exist_ok=True)
    store.recover_state()
    view, _ = store.begin_call(version)
    context = TrainContext("site-1", version, 0.0, view.data_directory, state_view=view)
    try:
        result = adapter.create_trainer(app)({"parameter_0000": np.ones(1)}, context)
        require_finite_model(result.model)
    except (SecaggError, OSError):
        return False
    store.commit_call()
    return True


def restore_last_generation_without(array_name, directory):
    """Do what an operator does with `site state list` and `site state restore`."""
    generations = StateGenerations(directory / "data")
    candidates = [
        item
        for item in generations.list_generations()
        if array_name not in (summarize_state(item.path).non_finite_counts or {})
    ]
    generations.restore_generation(candidates[-1] if candidates else None)


def test_nan_in_a_new_array_does_not_fail_every_later_call(tmp_path):
    initial_values = [1.0, np.nan, None]

    def create_reply(content, context):
        context.state["setup"] = flower.ArrayRecord([np.zeros(1)])
        arrays = context.state.get("head", content["arrays"])
        if "head" not in context.state and (value := initial_values.pop()) is not None:
            context.state["head"] = flower.ArrayRecord([np.array([value])])
        (array,) = arrays.to_numpy_ndarrays()
        reply = flower.ArrayRecord({key: flower.Array(array) for key in content["arrays"]})
        return create_content(reply, {"num-examples": 2})

    app = create_app(create_reply)
    assert [run_site_call(app, tmp_path) for _ in range(4)] == [True, True, False, False]
    restore_last_generation_without("head.0", tmp_path)
    assert [run_site_call(app, tmp_path) for _ in range(2)] == [True, True]


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("raises", [False, True])
@pytest.mark.parametrize("failed_indexes", [{2}, {2, 3}, {2, 3, 4}, {3, 4}])
def test_failed_calls_never_undo_a_successful_one(value, raises, failed_indexes, tmp_path):
    seen_counts, call_indexes = [], iter(range(7))

    def create_reply(content, context):
        assert set(context.state) <= {"calls", "sales"}
        if (index := next(call_indexes)) in failed_indexes:
            if raises:
                raise OSError
            arrays = {key: flower.Array(np.array([np.nan])) for key in content["arrays"]}
            return create_content(flower.ArrayRecord(arrays), {"num-examples": 2})
        seen_counts.append(context.state.get("calls", {"count": 0})["count"])
        context.state["calls"] = flower.ConfigRecord({"count": seen_counts[-1] + 1})
        if index >= 1:
            context.state["sales"] = flower.ArrayRecord([np.full(index, value)])
        return create_content(content["arrays"], {"num-examples": 2})

    for _ in range(7):
        run_site_call(create_app(create_reply), tmp_path)
    assert seen_counts == list(range(7 - len(failed_indexes)))


def test_state_file_of_release_0_3_opens_with_its_fallback(tmp_path):
    """Its first call saved [1, 2], and its second [1, NaN]."""
    seen_heads = []

    def create_reply(content, context):
        assert list(context.state) == ["head"]
        seen_heads.extend(context.state["head"].to_numpy_ndarrays())
        return create_content(content["arrays"], {"num-examples": 1})

    (directory := tmp_path / "data/trainer").mkdir(parents=True)
    path = directory / "flower-state.bin"
    shutil.copy(Path(__file__).with_name("format-3-flower-state.bin"), path)
    for _ in range(2):
        run_site_call(create_app(create_reply), tmp_path)
    (directory / "flower-state.fallback.bin").replace(path)
    run_site_call(create_app(create_reply), tmp_path)

    np.testing.assert_array_equal(seen_heads, [[1, np.nan], [1, np.nan], [1, 2]])


def test_cache_of_fixed_size_may_gain_missing_values():
    sales, seen_windows = [1, 2, 3, np.nan, np.nan, 4, 5, 6, 7], []
    windows = [sales[index : index + 3] for index in range(7)]

    def create_reply(content, context):
        seen_windows.extend(context.state.get("sales", flower.ArrayRecord()).to_numpy_ndarrays())
        context.state["sales"] = flower.ArrayRecord([np.array(windows[len(seen_windows)], float)])
        return create_content(content["arrays"], {"num-examples": 2})

    train = adapter.create_trainer(create_app(create_reply))
    for _ in windows:
        train({"parameter_0000": np.ones(1)}, CONTEXT)

    np.testing.assert_array_equal(seen_windows, windows[:-1])


def train_rows(directory, diverged_index, *, accepts_nan=False, failed_indexes=(), has_cache=False):
    """Each call increments the next of 4 rows. Return the rows before each successful call.

    The operator restores the last finite rows after 16 calls, unless the app `accepts_nan`.
    """
    call_indexes, seen_rows, results = itertools.count(), [], []

    def create_reply(content, context):
        initial = flower.ArrayRecord([np.zeros(4), np.zeros(1, int), np.zeros(30)])
        rows, cursor, cache = context.state.get("private", initial).to_numpy_ndarrays()
        index, row_index = next(call_indexes), cursor[0] % 4
        if index in failed_indexes or (np.isnan(rows[row_index]) and not accepts_nan):
            raise OSError
        seen_rows.append(rows.copy())
        rows[row_index] += np.nan if index == diverged_index else 1
        cache[cursor] = np.nan if has_cache else 0
        context.state["private"] = flower.ArrayRecord([rows, cursor + 1, cache])
        return create_content(content["arrays"], {"num-examples": 1})

    for version in range(24):
        if version == 16 and not accepts_nan:
            restore_last_generation_without("private.0", directory)
        if run_site_call(create_app(create_reply), directory, version):
            results.append(seen_rows[-1].tolist())
    return results


@pytest.mark.parametrize(("diverged_index", "has_cache"), [(1, False), (5, False), (5, True)])
def test_site_recovers_from_a_diverged_row_that_a_later_call_reads(
    diverged_index, has_cache, tmp_path
):
    results = train_rows(tmp_path, diverged_index, has_cache=has_cache)

    assert len(results) == diverged_index + 4 + 8
    assert results[-8] == results[diverged_index]
    assert sum(results[-1]) == diverged_index + 7


def test_site_recovers_from_a_row_that_diverged_in_its_first_call(tmp_path):
    results = train_rows(tmp_path, 0)

    assert results[-8] == [0, 0, 0, 0]
    assert sum(results[-1]) == 7


@pytest.mark.parametrize("failed_indexes", [(8, 9, 11), *(range(8, stop) for stop in range(9, 17))])
def test_outage_replaces_no_missing_value(failed_indexes, tmp_path):
    results = train_rows(tmp_path, 5, accepts_nan=True, failed_indexes=failed_indexes)

    assert np.isnan([rows[1] for rows in results[6:]]).all()
    assert len(results) == 24 - len(failed_indexes)
