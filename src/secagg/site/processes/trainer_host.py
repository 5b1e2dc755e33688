"""The trainer's side of the channel. It calls the trainer on the current thread."""

import contextlib
import gc
import os
import sys
import traceback
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.protocol.vector.model import Model
from secagg.site.processes.allocator import copy_array
from secagg.site.processes.channel import Call, Channel, Failed, Ready, Returned
from secagg.site.processes.interruption import CallInterrupted, CallInterrupter
from secagg.site.trainer_state import RestartRequiredError, record_call_start
from secagg.site.trainers.frozen_tensors import FrozenTensors
from secagg.site.training import InvalidResultError, Trainer, validate_result

_RESERVED_DESCRIPTOR_COUNT = 4


def announce_and_serve_calls(channel: Channel, trainer: Trainer) -> None:
    with channel.socket:
        channel.send(Ready())
        serve_calls(channel, trainer)


def serve_calls(
    channel: Channel, trainer: Trainer, interrupter: CallInterrupter | None = None
) -> None:
    """Return once the channel is shut down. After SIGTERM, raise `SystemExit` instead."""
    interrupter = interrupter or CallInterrupter()
    frozen = FrozenTensors()
    with interrupter.handle_signals(channel.shut_down), contextlib.suppress(CallInterrupted):
        while _serve_call(channel, trainer, interrupter, frozen):
            gc.collect()  # Reference cycles, such as Flower's, hold copies of the model.
            for stream in (sys.stdout, sys.stderr):  # A signal may end this process at any time.
                with contextlib.suppress(AttributeError, OSError, ValueError):
                    stream.flush()


def _serve_call(
    channel: Channel, trainer: Trainer, interrupter: CallInterrupter, frozen: FrozenTensors
) -> bool:
    packet = channel.receive()
    if packet is None or not isinstance(packet.message, Call):
        return False
    context, base, process_id = packet.message.context, Model(packet.model_data), os.getpid()
    header_size, tensors = base.header_bytes, base.tensors
    arrays = {name: copy_array(values) for name, values in base.get_arrays().items()}
    frozen.select_part(packet.message.frozen_digest, packet.frozen_data)
    context = replace(context, frozen_names=frozenset(frozen.arrays))
    arrays |= frozen.arrays
    del packet, base  # A forked worker would inherit the mapping, and hold its memory for good.
    record_call_start(context)
    try:
        with _reserve_descriptors(), interrupter.permit_interruption():
            returned_value = trainer(arrays, context)
        if os.getpid() != process_id:
            sys.exit()
        result = validate_result(tensors, frozen.remove_from_result(returned_value))
        require_finite_model(result.model)
    except BaseException as error:
        if os.getpid() != process_id or interrupter.is_stop_request(error):
            raise
        if isinstance(error, InvalidResultError | RestartRequiredError):
            channel.answer_call(create_failure(str(error)))
        else:
            description = f"trainer raised {describe_exception(error)}"
            traceback_text = "".join(traceback.format_exception(error))
            channel.answer_call(create_failure(description, traceback_text))
        if isinstance(error, RestartRequiredError):
            raise
    else:
        buffers = [values.reshape(-1).view(np.uint8).data for values in result.model.values()]
        channel.answer_call(
            Returned(result.sample_count, dict(result.metrics)), header_size, buffers
        )
    return True


@contextlib.contextmanager
def _reserve_descriptors() -> Iterator[None]:
    """A trainer may use up all descriptors. Formatting its error and answering need some."""
    with contextlib.ExitStack() as stack:
        for _ in range(_RESERVED_DESCRIPTOR_COUNT):
            stack.enter_context(open(os.devnull, "rb", buffering=0))
        yield


def require_finite_model(model: Mapping[str, NDArray[Any]]) -> None:
    """A late call must fail here too, although the agent never reads its result."""
    for name, values in model.items():
        if values.dtype.kind not in "iub" and not np.isfinite(values).all():
            raise InvalidResultError(f"tensor {name!r} holds NaN or infinity")


def describe_exception(error: BaseException) -> str:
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
