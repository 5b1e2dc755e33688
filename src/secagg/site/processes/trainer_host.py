"""The trainer's side of the channel. It calls the trainer on the current thread."""

import contextlib
import gc
import os
import sys
import traceback

import numpy as np

from secagg.protocol.vector.model import Model
from secagg.signal_exits import SignalExitGuard
from secagg.site.processes.allocator import copy_array
from secagg.site.processes.channel import Call, Channel, Failed, Ready, Returned
from secagg.site.training import InvalidResultError, Trainer, validate_result


class CallInterrupted(BaseException):
    """Raised inside a trainer whose site has stopped."""


def announce_and_serve_calls(channel: Channel, trainer: Trainer) -> None:
    with channel.socket:
        channel.send(Ready())
        serve_calls(channel, trainer)


def serve_calls(channel: Channel, trainer: Trainer) -> None:
    """Return once the channel is shut down."""
    while _serve_call(channel, trainer):
        gc.collect()  # Reference cycles, such as Flower's, hold copies of the model.
        for stream in (sys.stdout, sys.stderr):  # A signal may end this process at any time.
            with contextlib.suppress(AttributeError, OSError, ValueError):
                stream.flush()


def _serve_call(channel: Channel, trainer: Trainer) -> bool:
    packet = channel.receive()
    if packet is None or not isinstance(packet.message, Call):
        return False
    context, base, process_id = packet.message.context, Model(packet.model_data), os.getpid()
    header_size, tensors = base.header_bytes, base.tensors
    arrays = {name: copy_array(values) for name, values in base.get_arrays().items()}
    del packet, base  # A forked worker would inherit the mapping, and hold its memory for good.
    guard = SignalExitGuard((SystemExit, CallInterrupted))
    try:
        with guard.preserve_exit():
            returned_value = trainer(arrays, context)
        if os.getpid() != process_id:
            sys.exit()
        result = validate_result(tensors, returned_value)
    except BaseException as error:
        if os.getpid() != process_id or _is_stop_request(error, guard):
            raise
        if isinstance(error, InvalidResultError):
            failure = create_failure(str(error))
        else:
            description = f"trainer raised {_describe_exception(error)}"
            failure = create_failure(description, "".join(traceback.format_exception(error)))
    else:
        buffers = [values.reshape(-1).view(np.uint8).data for values in result.model.values()]
        channel.answer_call(
            Returned(result.sample_count, dict(result.metrics)), header_size, buffers
        )
        return True
    gc.collect()  # The trainer's frames may hold every descriptor, and the answer needs two.
    channel.answer_call(failure)
    return True


def _is_stop_request(error: BaseException, guard: SignalExitGuard) -> bool:
    """`sys.exit` in a trainer fails one call, unless a signal handler or Ctrl-C caused it."""
    interruptions = KeyboardInterrupt | CallInterrupted
    return not isinstance(error, Exception) and (
        guard.is_caused_by_handler(error)
        or any(isinstance(item, interruptions) for item in (error, error.__context__))
    )


def _describe_exception(error: BaseException) -> str:
    frame = traceback.extract_tb(error.__traceback__)[-1]
    return f"{type(error).__name__} at {frame.filename}:{frame.lineno}: {format_message(error)}"


def format_message(error: BaseException) -> str:
    """The `__str__` of a trainer's exception is user code too."""
    try:
        return str(error)
    except Exception as cause:
        return f"<__str__ raised {type(cause).__name__}>"


def create_failure(description: str, traceback_text: str = "") -> Failed:
    """A file name may hold surrogates, which MessagePack cannot encode."""
    texts = (description, traceback_text)
    return Failed(*(text.encode(errors="backslashreplace").decode() for text in texts))
