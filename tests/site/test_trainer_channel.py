"""Calls over a real channel to a host thread, and the handling of hung calls."""

import asyncio
import contextlib
import gc
import mmap
import os
import signal
import threading
import weakref
from pathlib import Path
from unittest import mock

import ml_dtypes
import numpy as np
import pytest

from secagg import TrainContext, TrainResult
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.vector.model import DTYPE_NAMES, Model
from secagg.site.processes import shared_memory
from secagg.site.processes.channel import Call, Channel, Failed, Packet, Returned
from secagg.site.processes.trainer_client import TrainerClient, TrainerProcess
from secagg.site.processes.trainer_host import serve_calls
from secagg.site.training import TrainerError
from tests.protocol.membership_fixtures import create_model

BASE = create_model({"weight": np.zeros(2, np.float32)})
CONTEXT = TrainContext("site", 0, 0.0)


def send_call(channel, call, model_data):
    with shared_memory.create_file(model_data) as descriptor:
        channel.send_call(call, descriptor)


@contextlib.contextmanager
def start_host(trainer):
    channel, host_socket = Channel.create_pair()
    thread = threading.Thread(target=serve_calls, args=(Channel(host_socket), trainer))
    thread.start()
    with channel.socket, host_socket:
        try:
            yield channel
        finally:
            channel.shut_down()
            thread.join()


@pytest.mark.parametrize("seed", range(20))
def test_arguments_and_result_cross_the_channel_unchanged(seed):
    generator = np.random.default_rng(seed)
    dtypes = [ml_dtypes.bfloat16 if name == "bfloat16" else name for name in DTYPE_NAMES.values()]
    shapes = [tuple(generator.integers(0, 5, generator.integers(0, 4))) for _ in dtypes]
    base, trained = (
        {
            f"tensor_{index}": np.asarray(generator.integers(0, 100, shape)).astype(dtype)
            for index, (dtype, shape) in enumerate(zip(dtypes, shapes, strict=True))
        }
        for _ in range(2)
    )
    context = TrainContext("site", seed, 1.5, Path(os.fsdecode(b"/\xff")), {"a": 1, "b": 1.0})
    metrics = {f"metric_{index}": float(index) for index in range(1000 * seed)}
    calls = []

    def train(arrays, context):
        calls.append((arrays, context))
        arrays = {name: np.asarray(values, order="F") for name, values in trained.items()}
        return TrainResult(arrays, 2**48, metrics)

    with start_host(train) as channel:
        send_call(channel, Call(context), create_model(base).data)
        message, data, _ = channel.receive()

    [(arrays, received_context)] = calls
    assert (received_context, message) == (context, Returned(2**48, metrics))
    for actual, expected in ((arrays, base), (Model(data).get_arrays(), trained)):
        for name, values in expected.items():
            np.testing.assert_array_equal(actual[name], values, strict=True)


def test_arrays_and_results_of_earlier_calls_never_change():
    retained_arrays = []

    def train(arrays, context):
        if context.version == 1:
            raise ValueError(os.fsdecode(b"\xff"))
        retained_arrays.append(arrays["weight"])
        arrays["weight"] += 1 + context.version
        return TrainResult(arrays, 1)

    packets = []
    with start_host(train) as channel:
        for version in range(3):
            send_call(channel, Call(TrainContext("site", version, 0.0)), BASE.data)
            packets.append(channel.receive())
    assert [values.tolist() for values in retained_arrays] == [[1, 1], [3, 3]]
    for values in retained_arrays:
        values.fill(np.nan)

    assert isinstance(failure := packets.pop(1).message, Failed) and "in train" in failure.traceback
    assert [Model(data).get_values(0).tolist() for _, data, _ in packets] == [[1, 1], [3, 3]]


def test_sealed_file_refuses_every_change():
    with shared_memory.create_file(b"base") as descriptor:
        shared_memory.overwrite_and_seal(descriptor, 1, [b"1", b"23"])

        with pytest.raises(PermissionError):
            os.pwrite(descriptor, b"x", 0)
        with pytest.raises(PermissionError):
            os.ftruncate(descriptor, 0)
        assert shared_memory.map_file(descriptor) == b"b123"


@pytest.mark.parametrize("reference", ["page", "mapping"])
def test_file_is_sealed_although_it_has_another_reference(reference):
    with shared_memory.create_file(b"base") as descriptor, contextlib.ExitStack() as stack:
        if reference == "page":
            for pipe_descriptor in (pipe := os.pipe()):
                stack.callback(os.close, pipe_descriptor)
            os.sendfile(pipe[1], descriptor, 0, 4)  # The pipe refers to the page until it is read.
        else:
            stack.enter_context(mmap.mmap(descriptor, 0))

        assert shared_memory.overwrite_and_seal(descriptor, 1, [b"123"])

        with pytest.raises(PermissionError):
            os.pwrite(descriptor, b"x", 0)
        with pytest.raises(PermissionError):
            mmap.mmap(descriptor, 0)
        assert shared_memory.map_file(descriptor) == b"b123"


def test_result_that_changes_during_the_copy_is_refused(monkeypatch):
    weight, compare_memory = np.zeros(2, np.float32), shared_memory._memcmp

    def write_and_compare(*arguments):
        weight[1] = 1  # As a thread does that runs native code.
        return compare_memory(*arguments)

    monkeypatch.setattr(shared_memory, "_memcmp", write_and_compare)
    with start_host(lambda *_: TrainResult({"weight": weight}, 1)) as channel:
        send_call(channel, Call(CONTEXT), BASE.data)
        assert "changed while it was copied" in channel.receive().message.description
        send_call(channel, Call(CONTEXT), BASE.data)
        assert channel.receive().message == Returned(1, {})


def test_reference_cycle_of_one_call_is_released_before_the_next():
    references = []

    def train(arrays, context):
        retained_count = sum(reference() is not None for reference in references)
        references.append(weakref.ref(arrays["weight"]))
        (cycle := [arrays]).append(cycle)
        return TrainResult(arrays, 1 + retained_count)

    gc.disable()
    try:
        with start_host(train) as channel:
            for _ in range(3):
                send_call(channel, Call(CONTEXT), BASE.data)
                assert channel.receive().message == Returned(1, {})
    finally:
        gc.enable()


@pytest.mark.parametrize("is_installed_by_call", [False, True])
@pytest.mark.parametrize("error_type", [SystemExit, BaseException])
def test_exit_of_a_handler_that_uninstalls_itself_ends_the_host(is_installed_by_call, error_type):
    def exit_once(signal_number, frame):
        if not is_installed_by_call:
            del frame
        signal.signal(signal_number, signal.SIG_DFL)
        raise error_type(42)

    def train(arrays, context):
        channel.shut_down()
        if is_installed_by_call:
            signal.signal(signal.SIGUSR2, exit_once)
        signal.raise_signal(signal.SIGUSR2)

    if not is_installed_by_call:
        signal.signal(signal.SIGUSR2, exit_once)
    channel, host_socket = Channel.create_pair()
    with channel.socket, host_socket, pytest.raises(error_type, match="42"):
        send_call(channel, Call(CONTEXT), BASE.data)
        serve_calls(Channel(host_socket), train)


class HungProcess:
    """Its calls return once `may_return` is set."""

    def __init__(self):
        self.may_return = asyncio.Event()
        self.call_count, self.lifetimes = 0, []

    async def exchange(self, call, descriptor):
        self.call_count += 1
        self._started_at = asyncio.get_running_loop().time()
        await self.may_return.wait()
        return Packet(Returned(7, {}), shared_memory.map_file(descriptor))

    async def kill_process(self):
        self.lifetimes.append(asyncio.get_running_loop().time() - self._started_at)

    async def wait_until_ready(self, timeout_seconds):
        return False


async def assert_times_out(client):
    with pytest.raises(TrainerError) as failure:
        await client.produce_update(BASE, CONTEXT)
    assert failure.value.reason is WithdrawalReason.TRAINING_TIMED_OUT


async def abandon_call(client, process):
    call_count = process.call_count
    task = asyncio.create_task(client.produce_update(BASE, CONTEXT))
    while process.call_count == call_count:
        await asyncio.sleep(0)
    task.cancel()


def test_each_replacement_doubles_the_time_until_the_next():
    async def script():
        process, timeout_seconds = HungProcess(), 0.02
        client = TrainerClient(TrainerProcess(process.exchange, process), lambda: timeout_seconds)
        for factor in (1, 2, 4, 8):
            await assert_times_out(client)
            assert process.lifetimes[-1] >= (factor - 0.5) * timeout_seconds
        process.may_return.set()
        timeout_seconds = 60
        assert (await client.produce_update(BASE, CONTEXT)).sample_count == 7

        # After a call in time, the next hung one is replaced at once, and the site takes part.
        process.may_return.clear()
        timeout_seconds = 0.02
        await abandon_call(client, process)
        await abandon_call(client, process)
        assert len(process.lifetimes) == 5
        await client.aclose()

    asyncio.run(script())


@pytest.mark.parametrize(("returned_at", "is_called"), [(50, True), (95, False), (120, False)])
def test_call_is_skipped_if_an_abandoned_one_used_up_its_time(returned_at, is_called, monkeypatch):
    clock = mock.Mock()
    monkeypatch.setattr("secagg.site.processes.trainer_client.time", clock, raising=False)

    async def script():
        process, clock.time.return_value = HungProcess(), 0
        client = TrainerClient(TrainerProcess(process.exchange), lambda: 600)
        await abandon_call(client, process)
        task = asyncio.create_task(client.produce_update(BASE, TrainContext("site", 0, 100.0)))
        await asyncio.sleep(0)
        clock.time.return_value = returned_at
        process.may_return.set()
        with contextlib.nullcontext() if is_called else pytest.raises(TrainerError, match="left"):
            await task
        assert process.call_count == 1 + is_called

    asyncio.run(script())


def test_call_that_cannot_be_replaced_is_never_joined_by_another():
    async def script():
        process = HungProcess()
        client = TrainerClient(TrainerProcess(process.exchange), lambda: 0.02)
        await abandon_call(client, process)
        for _ in range(3):
            await assert_times_out(client)
        assert process.call_count == 1
        await client.aclose()

    asyncio.run(script())


def test_abandoned_call_does_not_retain_its_base():
    async def script():
        process, buffer = HungProcess(), np.frombuffer(BASE.data, np.uint8).copy()
        client = TrainerClient(TrainerProcess(process.exchange), lambda: 600)
        task = asyncio.create_task(client.produce_update(Model(buffer.data), CONTEXT))
        while not process.call_count:
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        reference = weakref.ref(buffer)
        del task, buffer
        await asyncio.get_running_loop().shutdown_default_executor()
        gc.collect()
        assert reference() is None
        await client.aclose()

    asyncio.run(script())


def test_exception_whose_str_raises_fails_only_its_call():
    class UnprintableError(Exception):
        def __str__(self):
            return self.missing_attribute

    def train(arrays, context):
        raise UnprintableError

    with start_host(train) as channel:
        channel.socket.settimeout(30)
        for _ in range(2):
            send_call(channel, Call(CONTEXT), BASE.data)
            message = channel.receive().message
            assert isinstance(message, Failed) and "__str__ raised AttributeError" in repr(message)


def test_memory_is_released_in_each_round_while_a_call_hangs(monkeypatch):
    release_memory = mock.Mock()
    monkeypatch.setattr("secagg.site.processes.trainer_client.release_free_memory", release_memory)

    async def script():
        process = HungProcess()
        client = TrainerClient(TrainerProcess(process.exchange), lambda: 0.02)
        await abandon_call(client, process)
        for _ in range(3):
            await assert_times_out(client)
        await client.aclose()

    asyncio.run(script())
    assert release_memory.call_count == 4
