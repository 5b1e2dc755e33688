"""Tasks and evaluators in their real processes, without a cluster."""

import asyncio
import contextlib
import functools
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import psutil
import pytest
import safetensors.numpy
from hypothesis import given
from hypothesis import strategies as st

from secagg import Ratio, TrainContext, load_state, save_state
from secagg.concurrency import Notifier
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.evaluation import compute_metrics, encode_metrics, join_model_metrics
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.task_values import InvalidValuesError, decode_sums
from secagg.protocol.tasks.request import TaskModel
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import create_blob_ref
from secagg.site.models.frozen_cache import FrozenPart, ModelWithFrozenPart
from secagg.site.processes.function_client import FunctionClient
from secagg.site.processes.function_commands import create_function_commands, parse_function_options
from secagg.site.tasks.models import EvaluationModels
from secagg.site.training import TrainerError
from secagg.transport.errors import ErrorCode, RequestError
from tests.support.commands import read_json_output, run_command
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until
from tests.support.site_runs import list_site_paths, run_small_cluster

MODULE_SOURCE = """
import os, signal, sys, time
import secagg

def count(context):
    action = context.config.get("action")
    (context.data_directory / "process-id").write_text(str(os.getpid()))
    if action == "raise":
        raise KeyError("store")
    if action == "exit":
        sys.exit(3)
    if action == "crash":
        os.kill(os.getpid(), signal.SIGKILL)
    if action == "hang":
        time.sleep(1000)
    secagg.save_state(context, b"from the task")
    return {"count": 7.31e60 if action == "overflow" else 29, "niceness": os.nice(0)}

def return_invalid_values(*arguments):
    return {"days": 200, "auc": float("nan"), "unnamed": float("inf"), "": "text"}

def get_deadline(context):
    return {"deadline": context.deadline}

def evaluate(model, context):
    model["weight"] += 1
    assert context.frozen_names == model.keys() - {"weight"}
    return {"mean": secagg.Ratio((model["weight"] * model.get("base", 1)).sum(), 2)}

def train(model, context):
    return secagg.TrainResult({"weight": model["weight"] + 1}, 1)

def return_text(context):
    return {"count": "29"}
"""


@pytest.fixture
def directory(tmp_path, monkeypatch):
    (tmp_path / "functions.py").write_text(MODULE_SOURCE)
    monkeypatch.chdir(tmp_path)
    federation = create_small_federation(tmp_path / "federation")
    return federation.get_site_directory(federation.site_ids[0])


def run_in_event_loop(test):
    return functools.wraps(test)(lambda **arguments: asyncio.run(test(**arguments)))


def create_context(path, seconds=120, **config):
    return TrainContext("site-1", 4, time.time() + seconds, path, config)


@contextlib.asynccontextmanager
async def run_client(directory, tasks=(), evaluators=()):
    [command] = parse_function_options(tasks, evaluators, [], ())
    client = FunctionClient(directory, command)
    task = asyncio.create_task(client.run())
    try:
        yield client
    finally:
        task.cancel()
        await asyncio.wait([task])


@pytest.mark.parametrize(
    ("action", "expected_reason", "expected_message"),
    [
        ("raise", WithdrawalReason.TRAINING_FAILED, r"the task raised KeyError at .*functions.py"),
        ("exit", WithdrawalReason.TRAINING_FAILED, "the task raised SystemExit"),
        (
            "overflow",
            WithdrawalReason.TRAINING_FAILED,
            "'count' holds a value that is out of range",
        ),
        ("crash", WithdrawalReason.TRAINER_CRASHED, "the task's process was ended by signal 9"),
        ("hang", WithdrawalReason.TRAINING_TIMED_OUT, "the task has not returned within"),
    ],
)
@run_in_event_loop
async def test_failed_call_is_followed_by_a_new_process(
    directory, tmp_path, action, expected_reason, expected_message
):
    async with run_client(directory, ["count=functions:count"]) as client:
        await client.call_function(create_context(tmp_path))
        process_id = int((tmp_path / "process-id").read_text())
        context = create_context(tmp_path, 1 if action == "hang" else 120, action=action)
        with pytest.raises(TrainerError, match=expected_message) as caught:
            await client.call_function(context)
        await wait_until(lambda: not psutil.pid_exists(process_id))
        values = await client.call_function(create_context(tmp_path))

    assert caught.value.reason is expected_reason
    assert decode_sums(*values)["count"] == 29


@run_in_event_loop
async def test_task_yields_the_processor_and_leaves_the_trainers_state(directory, tmp_path):
    context = create_context(tmp_path)
    save_state(context, b"from the trainer")

    async with run_client(directory, ["count=functions:count"]) as client:
        values = await client.call_function(context)

    assert decode_sums(*values)["niceness"] >= 10
    assert load_state(context) == b"from the trainer"


@run_in_event_loop
async def test_evaluator_gets_a_copy_of_the_model_with_its_frozen_part(directory, tmp_path):
    frozen = safetensors.numpy.save({"base": np.array([10.0, 100.0])})
    trained = Model(safetensors.numpy.save({"weight": np.array([1.0, 2.0])}))
    model = ModelWithFrozenPart(trained.data, FrozenPart(create_blob_ref(0, frozen), [frozen]))

    async with run_client(directory, evaluators=["functions:evaluate"]) as client:
        results = [await client.call_function(create_context(tmp_path), model) for _ in range(2)]

    sums = decode_sums(*join_model_metrics(results))
    assert [compute_metrics(sums, index) for index in range(2)] == [{"mean": 160.0}] * 2


@pytest.mark.parametrize("is_evaluator", [False, True])
@run_in_event_loop
async def test_invalid_value_of_a_private_call_omits_no_other_name(
    directory, tmp_path, is_evaluator, caplog
):
    name = "functions:return_invalid_values"
    options = ([], [name]) if is_evaluator else ([f"values={name}"], [])
    model = Model(safetensors.numpy.save({"weight": np.ones(2)})) if is_evaluator else None

    async with run_client(directory, *options) as client:
        context = create_context(tmp_path)
        values = await client.call_function(context, model, None, ("auc", "days", "absent"))
        with pytest.raises(TrainerError, match="'auc' holds NaN"):
            await client.call_function(context, model, None, ("auc",))

    assert decode_sums(*values) == {"sum/days" if is_evaluator else "days": 200}
    assert "'auc' holds NaN" in caplog.text and "unnamed" not in caplog.text


@run_in_event_loop
async def test_missing_function_is_a_configuration_error(directory):
    [command] = parse_function_options([], ["functions:missing"], [], ())

    with pytest.raises(ConfigurationError, match=r"evaluator module 'functions' .* no function"):
        await FunctionClient(directory, command).run()


@run_in_event_loop
async def test_budget_of_a_call_starts_with_the_call(directory, tmp_path):
    async with run_client(directory, ["deadline=functions:get_deadline"]) as client:
        started_at = time.time()
        values = await client.call_function(create_context(tmp_path), None, 5000)

    assert started_at <= decode_sums(*values)["deadline"] - 5000 <= time.time()


@pytest.mark.parametrize(
    "error", [RequestError(ErrorCode.NOT_FOUND, "no open task"), UnavailableError("reset")]
)
@run_in_event_loop
async def test_failed_download_of_a_model_is_not_blamed_on_the_node(error, tmp_path):
    """`connection.call` would change the site's node after a few errors."""
    job = mock.Mock()
    job.connection.changed = Notifier()
    job.connection.heartbeat_seconds = 1
    job.connection.call = lambda operation: operation(mock.Mock())
    job.connection.client.open_response.side_effect = error
    job.link.download.wait_for_turn = mock.AsyncMock()
    item = TaskModel("1", 1, create_blob_ref(0, b"model"))

    task = asyncio.create_task(EvaluationModels(job, tmp_path).fetch_model(item))
    await wait_until(lambda: task.done() or job.connection.client.open_response.call_count > 1)

    assert task.cancel()
    job.connection.move_to_next_node.assert_not_called()


def test_site_check_calls_the_functions_without_a_trainer(directory, tmp_path):
    with run_small_cluster(tmp_path / "cluster", {"weight": np.zeros(2)}) as federation:
        command = ("site", "check", list_site_paths(federation)[0])
        findings = read_json_output(
            *command, "--task", "count=functions:count", "--evaluator", "functions:evaluate"
        )
        failure = run_command(*command, "--task", "a=functions:return_text", expected_exit_code=1)

    assert [item["check"] for item in findings[-2:]] == ["task", "evaluator"]
    assert findings[-2]["detail"].endswith("bytes for count, niceness")
    assert "a: 'count' has type str" in failure.stdout


def test_sites_train_while_their_evaluators_import_hangs(directory, tmp_path):
    (tmp_path / "hung.py").write_text("import time\ntime.sleep(1000)")
    options = ["--trainer=functions:train", "--evaluator=hung:evaluate", "--until-version=1"]

    with run_small_cluster(tmp_path / "cluster", {"weight": np.zeros(2)}) as federation:
        commands = [["site", "run", path, *options] for path in list_site_paths(federation)]
        with ThreadPoolExecutor(len(commands)) as executor:
            results = list(executor.map(lambda command: run_command(*command), commands))

    assert all("the newest version is 1" in result.stderr for result in results)


def test_evaluator_without_a_job_serves_the_trained_jobs():
    commands = parse_function_options([], ["b=m:second", "m:first"], ["a", "b"], ())

    assert {item.job: item.reference for item in commands} == {"a": "m:first", "b": "m:second"}


@pytest.mark.parametrize(
    ("tasks", "evaluators", "expected_message"),
    [
        (["m:f"], [], "expected NAME=MODULE:FUNCTION"),
        (["a=m:f", "a=m:g"], [], "two functions"),
        (["a b=m:f"], [], "'a b' is invalid"),
        ([], ["m:f", "m:g"], "a second one"),
        ([], ["A=m:f"], "job='A' is invalid"),
    ],
)
def test_invalid_option_is_refused(tasks, evaluators, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        parse_function_options(tasks, evaluators, [], ())


def test_local_function_is_refused():
    with pytest.raises(ConfigurationError, match="top level"):
        create_function_commands({"count": lambda context: {}}, {}, [])


def test_script_without_a_main_guard_is_told_so(directory, tmp_path):
    (tmp_path / "my-script.py").write_text(
        "import secagg\ndef count(context): return {}\n"
        f"secagg.Site({str(directory.path)!r}).run(print, tasks={{'count': count}})"
    )

    result = subprocess.run(
        [sys.executable, "my-script.py"], capture_output=True, text=True, timeout=120
    )

    assert "put that call under `if __name__ == '__main__':`" in result.stderr


@given(st.lists(st.lists(st.integers(-9, 9), min_size=6, max_size=6), min_size=1, max_size=4))
def test_ratios_are_divided_after_the_sum_for_each_model(rows):
    results = [
        join_model_metrics(
            [
                encode_metrics({"a/b": Ratio(row[index], row[index + 1] / 2), "n": row[index + 2]})
                for index in (0, 3)
            ]
        )
        for row in rows
    ]
    size = len(results[0].data)
    total = sum(int.from_bytes(item.data, "little") for item in results) % 256**size
    sums, totals = decode_sums(results[0].layout, total.to_bytes(size, "little")), np.sum(rows, 0)

    for model_index, (numerator, denominator, count) in enumerate(totals.reshape(2, 3).tolist()):
        metrics = compute_metrics(sums, model_index)
        assert metrics == {"a/b": 2 * numerator / denominator if denominator else None, "n": count}
        assert type(metrics["n"]) is int


def test_only_the_elements_with_a_zero_denominator_are_undefined():
    values = encode_metrics({"wape": Ratio([1, 2], [0, 4]), "share": Ratio([1, 3], 4)})

    metrics = compute_metrics(decode_sums(*join_model_metrics([values])), 0)

    assert metrics == {"share": [0.25, 0.75], "wape": [None, 0.5]}


@pytest.mark.parametrize(
    ("metrics", "expected_message"),
    [
        ({"wape": (1.0, 2.0)}, "'wape' is a tuple, expected secagg.Ratio"),
        ({"wape": Ratio([1, 2], [1, 2, 3])}, r"denominator of 'wape' has shape \(3,\)"),
        ({"wape": Ratio(np.nan, 1)}, "'wape' holds NaN"),
        (0.5, "the evaluator returned float"),
    ],
)
def test_invalid_metrics_are_refused(metrics, expected_message):
    with pytest.raises(InvalidValuesError, match=expected_message):
        encode_metrics(metrics)
