"""A task's or an evaluator's side of the channel. It encodes each result in this process."""

import contextlib
import gc
import os
import sys
import traceback
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any

from secagg.protocol.evaluation import encode_metrics, encode_task_values
from secagg.protocol.task_values import EncodedValues, InvalidValuesError
from secagg.protocol.vector.model import Model
from secagg.site.processes.channel import Call, Channel, Failed, Packet, Ready, Values
from secagg.site.processes.trainer_host import create_failure, describe_exception
from secagg.site.processes.trainer_options import Role
from secagg.site.trainer_state import make_state_read_only
from secagg.site.trainers.frozen_tensors import FrozenTensors
from secagg.site.training import InvalidResultError

_NICENESS = 10
"""Where the cores are contended, a trainer gets nine times the CPU time of a function."""


def serve_function_calls(channel: Channel, function: Callable[..., Any], role: Role) -> None:
    """Return once the channel is shut down."""
    make_state_read_only()
    _lower_priority()
    process_id = os.getpid()
    with channel.socket:
        channel.send(Ready())
        while (packet := channel.receive()) is not None:
            answer: Values | Failed
            try:
                answer = _call_function(function, role, packet)
            except (InvalidValuesError, InvalidResultError) as error:
                answer = create_failure(str(error))
            except (Exception, SystemExit) as error:
                if os.getpid() != process_id:
                    raise
                description = f"the {role} raised {describe_exception(error)}"
                answer = create_failure(description, "".join(traceback.format_exception(error)))
            if os.getpid() != process_id:  # A process that the function forked returns here too.
                sys.exit()
            del packet
            gc.collect()  # The next call may be hours away, and a cycle may hold the model.
            for stream in (sys.stdout, sys.stderr):
                with contextlib.suppress(AttributeError, OSError, ValueError):
                    stream.flush()
            channel.answer_call(answer)


def _call_function(function: Callable[..., Any], role: Role, packet: Packet) -> Values:
    call = packet.message
    assert isinstance(call, Call)
    if role is Role.TASK:
        return _encode_result(function(call.context), encode_task_values, call.private_names)
    frozen = FrozenTensors()
    frozen.select_part(call.frozen_digest, packet.frozen_data)
    model = Model(packet.model_data).copy_arrays() | frozen.arrays
    context = replace(call.context, frozen_names=frozenset(frozen.arrays))
    return _encode_result(function(model, context), encode_metrics, call.private_names)


def _encode_result(
    result: object,
    encode_result: Callable[[object], EncodedValues],
    private_names: Sequence[str] | None,
) -> Values:
    """A private sum hides a failure as zeros, so one invalid value must not fail the others."""
    if private_names is None or not isinstance(result, Mapping):
        return Values(*encode_result(result))
    valid_values, problems = {}, []
    for name in (item for item in private_names if item in result):
        try:
            encode_result({name: result[name]})
            valid_values[name] = result[name]
        except InvalidValuesError as error:
            problems.append(str(error))
    if not valid_values:
        raise InvalidValuesError(
            "; ".join(problems) or f"the result has none of the names {list(private_names[:10])}"
        )
    return Values(*encode_result(valid_values), tuple(problems))


def _lower_priority() -> None:
    """Linux has a niceness for each thread, and with autogroups one for this process's session."""
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(OSError):
            os.setpriority(os.PRIO_PROCESS, int(thread_id), _NICENESS)
    with contextlib.suppress(OSError), open("/proc/self/autogroup", "w", encoding="ascii") as file:
        file.write(str(_NICENESS))
