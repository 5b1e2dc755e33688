"""SIGTERM ends the trainer's host even if the interrupted code loses its handler's exit."""

import contextlib
import faulthandler
import importlib
import os
import signal
import socket
import sys
import threading
import time

import pytest

from secagg import TrainResult
from secagg.site.processes import interruption
from secagg.site.processes.channel import Call, Channel
from secagg.site.processes.interruption import CallInterrupted, CallInterrupter
from secagg.site.processes.trainer_host import serve_calls
from tests.site.test_trainer_channel import BASE, CONTEXT, send_call


@pytest.fixture(autouse=True)
def restore_handlers(monkeypatch):
    monkeypatch.setattr(interruption, "STOP_TIMEOUT_SECONDS", 0.02)
    signal_numbers = (signal.SIGINT, signal.SIGTERM, signal.SIGUSR2, signal.SIGVTALRM)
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


def serve_one_call(operation, interrupter=None):
    def train(arrays, context):
        channel.shut_down()
        operation()
        return TrainResult(arrays, 1)

    channel, host_socket = Channel.create_pair()
    with channel.socket, host_socket:
        send_call(channel, Call(CONTEXT), BASE.data)
        serve_calls(Channel(host_socket), train, interrupter)


@pytest.mark.parametrize("is_installed_by_call", [False, True])
@pytest.mark.parametrize("except_statement", ["pass", "raise ImportError from None"])
@pytest.mark.parametrize("handler", [exit_once, signal.default_int_handler, lambda *_: None])
def test_sigterm_during_an_import_ends_the_host(
    import_with_signal, handler, except_statement, is_installed_by_call
):
    def run_import():
        if is_installed_by_call:
            signal.signal(signal.SIGTERM, handler)
        import_with_signal(signal.SIGTERM, except_statement)

    signal.signal(signal.SIGTERM, signal.SIG_IGN if is_installed_by_call else handler)
    with pytest.raises(SystemExit, match="143"):
        serve_one_call(run_import)


@pytest.mark.parametrize(
    ("signal_number", "handler", "expected_error"),
    [
        (signal.SIGUSR2, lambda *_: sys.exit(42), SystemExit),
        (signal.SIGINT, signal.default_int_handler, KeyboardInterrupt),
    ],
)
def test_other_signal_ends_the_host_once_it_is_repeated(
    import_with_signal, signal_number, handler, expected_error
):
    def lose_and_repeat():
        import_with_signal(signal_number)
        signal.raise_signal(signal_number)

    signal.signal(signal_number, handler)
    with pytest.raises(expected_error):
        serve_one_call(lose_and_repeat)


def test_sigterm_ends_an_idle_host_whose_handler_returns():
    signal.signal(signal.SIGTERM, lambda *_: None)
    channel, host_socket = Channel.create_pair()

    def send_sigterm_after_a_call():
        send_call(channel, Call(CONTEXT), BASE.data)
        channel.receive()
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=send_sigterm_after_a_call).start()
    with channel.socket, host_socket, pytest.raises(SystemExit, match="143"):
        serve_calls(Channel(host_socket), lambda arrays, _: TrainResult(arrays, 1))


def test_slow_sigterm_handler_is_not_interrupted():
    def save_and_exit(signal_number, frame):
        signal.signal(signal_number, signal.SIG_IGN)
        time.sleep(10 * interruption.STOP_TIMEOUT_SECONDS)
        sys.exit(42)

    signal.signal(signal.SIGTERM, save_and_exit)
    with pytest.raises(SystemExit, match="42"):
        serve_one_call(lambda: signal.raise_signal(signal.SIGTERM))


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_sigterm_of_a_forked_worker_does_not_end_the_host():
    def terminate_worker():
        if (process_id := os.fork()) == 0:
            signal.raise_signal(signal.SIGTERM)
        exit_codes.append(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))

    exit_codes = []
    signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
    serve_one_call(terminate_worker)
    assert exit_codes == [7]


def test_event_loop_of_the_script_still_gets_its_signals():
    reader, writer = socket.socketpair()
    with reader, writer:
        writer.setblocking(False)
        signal.signal(signal.SIGUSR2, lambda *_: None)
        previous_descriptor = signal.set_wakeup_fd(writer.fileno())
        try:
            serve_one_call(lambda: signal.raise_signal(signal.SIGUSR2))
        finally:
            assert signal.set_wakeup_fd(previous_descriptor) == writer.fileno()
        assert reader.recv(2, socket.MSG_DONTWAIT) == bytes([signal.SIGUSR2])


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
    with pytest.raises(SystemExit, match="143"):
        serve_one_call(finalize_and_block)
    assert not completed_steps


def test_discarded_interruption_by_a_stopped_site_is_repeated():
    def discard_and_block():
        with contextlib.suppress(CallInterrupted):
            interrupter.interrupt_call()
            time.sleep(30)
        time.sleep(30)
        completed_steps.append("sleep")

    completed_steps = []
    serve_one_call(discard_and_block, interrupter := CallInterrupter())
    assert not completed_steps


def test_cleanup_after_an_exit_completes_and_may_change_the_exit_code():
    def exit_after_cleanup():
        try:
            signal.raise_signal(signal.SIGTERM)
        finally:
            time.sleep(10 * interruption.STOP_TIMEOUT_SECONDS)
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
            signal.raise_signal(signal.SIGVTALRM)
        except QueryTimeout:
            sys.exit("the query timed out")

    signal.signal(signal.SIGVTALRM, raise_timeout)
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
