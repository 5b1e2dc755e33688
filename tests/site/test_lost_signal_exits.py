"""A signal handler's exit ends the trainer's host even if the interrupted code loses it."""

import contextlib
import faulthandler
import importlib
import signal
import sys
import time

import pytest

from secagg import TrainResult, signal_exits
from secagg.site.processes.channel import Call, Channel
from secagg.site.processes.interruption import InterruptibleTrainer
from secagg.site.processes.trainer_host import CallInterrupted, serve_calls
from tests.site.test_trainer_channel import BASE, CONTEXT, send_call


@pytest.fixture(autouse=True)
def restore_handlers(monkeypatch):
    monkeypatch.setattr(signal_exits, "REPEAT_INTERVAL_SECONDS", 0.02)
    signal_numbers = (signal.SIGINT, signal.SIGTERM, signal.SIGUSR2)
    handlers = {number: signal.getsignal(number) for number in signal_numbers}
    signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    for number, handler in handlers.items():
        signal.signal(number, handler)


@pytest.fixture
def import_with_signal(tmp_path, monkeypatch):
    """The module treats an exception as the initialization of NumPy's extensions does."""

    def import_module(signal_number, except_statement="pass"):
        (tmp_path / "interrupted_extension.py").write_text(
            f"import signal\ntry:\n    signal.raise_signal({int(signal_number)})\n"
            f"except BaseException:\n    {except_statement}\n"
        )
        monkeypatch.syspath_prepend(tmp_path)
        importlib.import_module("interrupted_extension")

    yield import_module
    sys.modules.pop("interrupted_extension", None)


def exit_once(signal_number, frame):
    signal.signal(signal_number, signal.SIG_IGN)
    sys.exit(42)


def serve_one_call(operation):
    def train(arrays, context):
        channel.shut_down()
        operation()
        return TrainResult(arrays, 1)

    channel, host_socket = Channel.create_pair()
    with channel.socket, host_socket:
        send_call(channel, Call(CONTEXT), BASE.data)
        serve_calls(Channel(host_socket), train)


@pytest.mark.parametrize("is_installed_by_call", [False, True])
@pytest.mark.parametrize("except_statement", ["pass", "raise ImportError from None"])
@pytest.mark.parametrize(
    ("signal_number", "handler", "expected_error"),
    [
        (signal.SIGTERM, exit_once, SystemExit),
        (signal.SIGUSR2, exit_once, SystemExit),
        (signal.SIGTERM, signal.default_int_handler, KeyboardInterrupt),
        (signal.SIGINT, signal.default_int_handler, KeyboardInterrupt),
    ],
)
def test_exit_during_an_import_ends_the_host(
    import_with_signal,
    signal_number,
    handler,
    expected_error,
    except_statement,
    is_installed_by_call,
):
    def run_import():
        if is_installed_by_call:
            signal.signal(signal_number, handler)
        import_with_signal(signal_number, except_statement)

    signal.signal(signal_number, signal.SIG_IGN if is_installed_by_call else handler)
    with pytest.raises(expected_error):
        serve_one_call(run_import)


def test_exit_in_a_finalizer_ends_a_call_that_blocks():
    class Resource:
        def __del__(self):
            signal.raise_signal(signal.SIGTERM)

    def finalize_and_block():
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(sys, "unraisablehook", lambda _: None)
            Resource()
        time.sleep(30)
        completed_steps.append("sleep")

    completed_steps = []
    signal.signal(signal.SIGTERM, exit_once)
    with pytest.raises(SystemExit, match="42"):
        serve_one_call(finalize_and_block)
    assert not completed_steps


def test_discarded_interruption_by_a_stopped_site_is_repeated():
    def discard_and_block(arrays, context):
        with contextlib.suppress(CallInterrupted):
            trainer.interrupt()
        time.sleep(30)
        completed_steps.append("sleep")

    completed_steps, trainer = [], InterruptibleTrainer(discard_and_block)
    with trainer.handle_interrupt_signal(), pytest.raises(CallInterrupted):
        serve_one_call(lambda: trainer.call({}, CONTEXT))
    assert not completed_steps


def test_cleanup_after_an_exit_completes_and_may_change_the_exit_code():
    def exit_after_cleanup():
        try:
            signal.raise_signal(signal.SIGTERM)
        finally:
            time.sleep(10 * signal_exits.REPEAT_INTERVAL_SECONDS)
            sys.exit(43)

    signal.signal(signal.SIGTERM, exit_once)
    with pytest.raises(SystemExit, match="43"):
        serve_one_call(exit_after_cleanup)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGUSR2])
def test_trainer_may_catch_the_interrupt_of_its_own_timeout(signal_number):
    def catch_interrupt():
        with contextlib.suppress(KeyboardInterrupt):
            signal.raise_signal(signal_number)

    signal.signal(signal_number, signal.default_int_handler)
    try:
        serve_one_call(catch_interrupt)
    except KeyboardInterrupt:
        pytest.fail("the host raised a KeyboardInterrupt that the trainer had caught")


def test_exit_after_a_caught_timeout_fails_one_call():
    class QueryTimeout(BaseException):
        pass

    def raise_timeout(signal_number, frame):
        raise QueryTimeout

    def exit_after_timeout():
        try:
            signal.raise_signal(signal.SIGUSR2)
        except QueryTimeout:
            sys.exit("the query timed out")

    signal.signal(signal.SIGUSR2, raise_timeout)
    try:
        serve_one_call(exit_after_timeout)
    except SystemExit:
        pytest.fail("the trainer's own sys.exit ended the host")


def test_trainer_and_script_see_their_own_handlers():
    def replace_handler():
        handlers.append(signal.getsignal(signal.SIGINT))
        handlers.append(signal.signal(signal.SIGINT, exit_once))

    handlers = []
    serve_one_call(replace_handler)

    assert handlers == [signal.default_int_handler] * 2
    assert signal.getsignal(signal.SIGINT) is exit_once


def test_native_handler_stays_installed(tmp_path):
    signal.signal(signal.SIGUSR2, lambda *_: None)
    with (tmp_path / "stacks").open("w") as output:
        faulthandler.register(signal.SIGUSR2, output, all_threads=False, chain=True)
        try:
            serve_one_call(lambda: signal.raise_signal(signal.SIGUSR2))
            signal.raise_signal(signal.SIGUSR2)
        finally:
            faulthandler.unregister(signal.SIGUSR2)

    assert (tmp_path / "stacks").read_text().count("most recent call first") == 2
