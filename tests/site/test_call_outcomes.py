"""Which state each verdict on a call's update leaves to tasks and to the next call."""

import asyncio
import contextlib
import dataclasses
import functools
import threading
from unittest import mock

import numpy as np
import pytest
import safetensors.numpy

from secagg import TrainContext, load_state, save_state
from secagg.protocol.vector.model import Model
from secagg.site.processes.channel import Packet, Returned
from secagg.site.processes.trainer_client import TrainerClient, TrainerProcess
from secagg.site.trainers.state_store import StateStore
from secagg.site.training import InvalidResultError


def create_model(value):
    return Model(safetensors.numpy.save({"weight": np.full(4, value, np.float64)}))


class FakeSite:
    """Its trainer saves the change that it makes to the model as its state."""

    def __init__(self, path):
        self._path = path
        self._context = TrainContext("site", 0, 1e12, path / "trainer")
        self.has_started, self.may_return = asyncio.Event(), asyncio.Event()
        self.may_return.set()
        self.call_starts = []
        self.base_value, self.version = 5, 0
        self.restart()

    def restart(self):
        self.control = mock.AsyncMock(replace_process=mock.Mock())
        self.control.wait_until_ready.return_value = False
        self.store = StateStore(self._path)
        self.store.recover_state()
        process = TrainerProcess(self._exchange, self.control)
        self.client = TrainerClient(process, lambda: 600, self.store)

    async def _exchange(self, call, descriptor):
        context = call.context
        self.call_starts.append((float(load_state(context) or 0), context.previous_call_failed))
        save_state(context, repr(context.config["change"]).encode())
        self.has_started.set()
        await self.may_return.wait()
        trained = create_model(self.base_value + context.config["change"])
        return Packet(Returned(context.config["count"], {}), memoryview(trained.data))

    async def train(self, change, count=10):
        self.version += 1
        config = {"change": change, "count": count}
        context = dataclasses.replace(self._context, version=self.version, config=config)
        return (await self.client.produce_update(create_model(self.base_value), context)).verdicts

    async def abandon_call(self, change, count):
        self.has_started.clear()
        self.may_return.clear()
        task = asyncio.create_task(self.train(change, count))
        await self.has_started.wait()
        task.cancel()
        await asyncio.wait([task])
        self.may_return.set()

    def read_state(self):
        return float(load_state(self._context) or 0)

    async def get_next_start(self):
        await self.train(1)
        await self.client.aclose()
        return self.call_starts[-1]


def run_in_event_loop(test):
    return functools.wraps(test)(lambda **arguments: asyncio.run(test(**arguments)))


@pytest.mark.parametrize("ending", ["release", "stop", "kill", "late"])
@pytest.mark.parametrize(
    ("first_change", "change", "count", "is_kept"),
    [
        pytest.param(0.01, 2, 10, True, id="usual"),
        pytest.param(0.01, 0, 1, True, id="idle"),
        pytest.param(0.01, 100, 10, False, id="diverged"),
        pytest.param(0.01, 0.02, 10**6, False, id="count"),
        pytest.param(0, 100, 10**6, True, id="no_reference"),
        pytest.param(0, 1e300, 10, False, id="diverged_without_reference"),
    ],
)
@run_in_event_loop
async def test_call_without_a_verdict_is_compared_with_the_last_upload(
    first_change, change, count, is_kept, ending, tmp_path
):
    site = FakeSite(tmp_path)
    await (await site.train(first_change)).accept_call()
    await site.client.aclose()
    site.restart()

    if ending == "late":
        await site.abandon_call(change, count)
    else:
        verdicts = await site.train(change, count)
        assert site.read_state() == first_change
        if ending == "release":
            verdicts.release_call()
        else:
            if ending == "stop":
                await site.client.aclose()
            site.restart()

    assert await site.get_next_start() == (change if is_kept else first_change, not is_kept)
    is_replaced = not is_kept and ending in ("release", "late")
    assert site.control.replace_process.call_count == is_replaced


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("base_value", "change", "next_base_value", "is_kept"),
    [
        pytest.param(0, 1e4, 1e4, True, id="large_scale"),
        pytest.param(0.01, 1e9, 1e9, True, id="small_initial_model"),
        pytest.param(0, 1e4, 0, True, id="no_version_yet"),
        pytest.param(0.002, 1000, 0.003, False, id="small_scale"),
        pytest.param(0, 1e12, 1, False, id="first_round"),
    ],
)
@run_in_event_loop
async def test_first_call_without_a_verdict_is_compared_with_the_next_base(
    base_value, change, next_base_value, is_kept, is_restarted, tmp_path
):
    site = FakeSite(tmp_path)
    site.base_value = base_value
    (await site.train(change)).release_call()
    if is_restarted:
        await site.client.aclose()
        site.restart()
    site.base_value = next_base_value

    assert await site.get_next_start() == (change if is_kept else 0, not is_kept)
    assert site.control.replace_process.call_count == (not is_kept and not is_restarted)


@pytest.mark.parametrize("has_upload", [False, True])
@run_in_event_loop
async def test_repeated_size_is_left_to_an_attempt(has_upload, tmp_path):
    """Otherwise a trainer whose first call is slow would never be punctual."""
    site = FakeSite(tmp_path)
    if has_upload:
        await (await site.train(0.01)).accept_call()

    for _ in range(2 + has_upload):
        (await site.train(1e6)).release_call()

    assert await site.get_next_start() == (1e6, False)


@pytest.mark.parametrize("outlier_count", [1, 3])
@run_in_event_loop
async def test_outliers_preserve_the_states_of_healthy_late_calls(outlier_count, tmp_path):
    site = FakeSite(tmp_path)
    for change in (1, 2, 3):
        await site.abandon_call(change, 10)

    for _ in range(outlier_count):
        (await site.train(1e9)).reject_call(is_retained=False)

    assert await site.get_next_start() == (3, True)
    assert site.call_starts[4:] == [(3, True)] * outlier_count


@run_in_event_loop
async def test_reverted_state_remains_as_a_generation(tmp_path):
    site = FakeSite(tmp_path)
    (await site.train(1e12)).release_call()

    assert await site.get_next_start() == (0, True)
    paths = [item.path for item in site.store.generations.list_generations()]
    assert 1e12 in [float(load_state(TrainContext("site", 0, 0.0, path))) for path in paths]


@pytest.mark.parametrize(("next_version", "is_base_signed"), [(0, False), (2, True)])
@run_in_event_loop
async def test_return_to_a_small_model_reverts_no_state(next_version, is_base_signed, tmp_path):
    site = FakeSite(tmp_path)
    (await site.train(1)).release_call()
    site.base_value, site.version = 1e-4, next_version - 1
    site._context = dataclasses.replace(site._context, is_base_signed=is_base_signed)

    assert await site.get_next_start() == (1, False)


@run_in_event_loop
async def test_diverged_state_is_reverted_one_version_after_a_discard(tmp_path):
    site = FakeSite(tmp_path)
    site.version = 7
    (await site.train(1e12)).release_call()
    site.version = 0
    (await site.train(1e12)).reject_call(is_retained=False)

    assert await site.get_next_start() == (0, True)


@run_in_event_loop
async def test_small_initial_model_reverts_no_state_in_a_retry(tmp_path):
    site = FakeSite(tmp_path)
    site.base_value = 1e-4
    (await site.train(1)).release_call()
    site.version -= 1

    assert await site.get_next_start() == (1, False)


_UNDETECTED_DIVERGENCE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="WRONG-71: an unchecked update below 2,500 times the model's norm keeps its state",
)


@pytest.mark.parametrize("is_confirmed", [pytest.param(False, marks=_UNDETECTED_DIVERGENCE), True])
@run_in_event_loop
async def test_outlier_reverts_only_a_provisional_state(is_confirmed, tmp_path):
    (tmp_path / "trainer").mkdir()
    save_state(TrainContext("site", 0, 0.0, tmp_path / "trainer"), b"7")
    site = FakeSite(tmp_path)
    verdicts = await site.train(100)
    if is_confirmed:
        await verdicts.accept_call()
    await site.client.aclose()
    site.restart()

    (await site.train(200)).reject_call(is_retained=False)

    assert await site.get_next_start() == (100 if is_confirmed else 7, True)
    paths = [item.path for item in site.store.generations.list_generations()]
    assert b"100" in [load_state(TrainContext("site", 0, 0.0, path)) for path in paths]


@run_in_event_loop
async def test_state_that_replaced_a_provisional_one_is_not_reverted(tmp_path):
    site = FakeSite(tmp_path)
    await site.train(1e12)
    await site.client.aclose()
    save_state(TrainContext("site", 0, 0.0, tmp_path / "trainer"), b"7")
    site.restart()

    assert await site.get_next_start() == (7, False)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    "verdict_names",
    ["upload", "outlier", "upload outlier", "outlier upload", "upload outlier upload"],
)
@run_in_event_loop
async def test_last_verdict_decides(verdict_names, is_restarted, tmp_path):
    site = FakeSite(tmp_path)
    await (await site.train(1)).accept_call()
    verdicts = await site.train(1e6)

    for name in verdict_names.split():
        if name == "upload":
            await verdicts.accept_call()
            assert site.read_state() == 1e6
        else:
            verdicts.reject_call(is_retained=True)
    assert not site.control.replace_process.called
    if is_restarted:
        await site.client.aclose()
        site.restart()

    is_counted = verdict_names.endswith("upload")
    assert await site.get_next_start() == (1e6 if is_counted else 1, not is_counted)
    assert site.control.replace_process.call_count == (not is_counted and not is_restarted)


@run_in_event_loop
async def test_invalid_result_is_never_committed(tmp_path):
    site = FakeSite(tmp_path)

    with pytest.raises(InvalidResultError):
        await site.train(float("inf"))

    assert await site.get_next_start() == (0, True)


@run_in_event_loop
async def test_commit_ends_before_the_client_closes(tmp_path, monkeypatch):
    """The agent releases the job's lock afterward."""
    site, may_commit = FakeSite(tmp_path), threading.Event()
    verdicts, commit_call = await site.train(1e6), site.store.commit_call
    monkeypatch.setattr(site.store, "commit_call", lambda: may_commit.wait(60) and commit_call())
    task = asyncio.create_task(verdicts.accept_call())
    await asyncio.sleep(0)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
    asyncio.get_running_loop().call_later(0.05, may_commit.set)

    await site.client.aclose()

    assert site.read_state() == 1e6
