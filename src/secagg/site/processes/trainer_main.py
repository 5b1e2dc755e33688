"""The process of a task or an evaluator, or of a trainer under `site run` and `site check`.

Its options are in the environment, so that `sys.argv` holds only the trainer's own arguments, and
so that a framework can start further ranks by repeating this command.
"""

import faulthandler
import importlib
import operator
import os
import signal
import socket
import sys
import traceback
from pathlib import Path
from typing import cast

import msgspec

from secagg.errors import ConfigurationError
from secagg.logs import configure_logging
from secagg.site.processes.channel import Channel
from secagg.site.processes.function_host import serve_function_calls
from secagg.site.processes.lifetime import STACK_DUMP_SIGNAL, end_group_with_pipe, exit_with_parent
from secagg.site.processes.ranks import connect_as_rank
from secagg.site.processes.trainer_host import (
    announce_and_serve_calls,
    create_failure,
    format_message,
)
from secagg.site.processes.trainer_options import OPTIONS_VARIABLE, Role, TrainerOptions
from secagg.site.training import Trainer

_ADAPTER_BY_CLASS = {("flwr", "ClientApp"): "flower", ("torch", "Module"): "pytorch"}
"""These are callable, but not with a trainer's arguments."""


def load_trainer(reference: str, import_directory: str, role: Role = Role.TRAINER) -> Trainer:
    module_name, _, function_name = reference.partition(":")
    if not module_name or not function_name or "/" in module_name or module_name.endswith(".py"):
        raise ConfigurationError(
            f"{role}={reference!r} is invalid: expected MODULE:FUNCTION, such as my_model:train "
            "for the function train in my_model.py of the working directory"
        )
    sys.path.insert(0, import_directory)
    try:
        module = importlib.import_module(module_name)
    except (Exception, SystemExit) as error:
        frames = traceback.extract_tb(error.__traceback__)[1:]
        frames = [frame for frame in frames if "importlib" not in frame.filename]
        location = (
            f"at {frames[-1].filename}:{frames[-1].lineno}"
            if frames
            else f"from {import_directory}"
        )
        raise ConfigurationError(
            f"cannot import {role} module {module_name!r} {location}: "
            f"{type(error).__name__}: {format_message(error)}"
        ) from None
    try:
        trainer = operator.attrgetter(function_name)(module)
    except AttributeError:
        trainer = None
    if not callable(trainer):
        raise ConfigurationError(
            f"{role} module {module_name!r} ({module.__file__}) has no function {function_name!r}"
        )
    for base in type(trainer).__mro__:
        adapter = _ADAPTER_BY_CLASS.get((base.__module__.partition(".")[0], base.__name__))
        if adapter and role is not Role.TASK:
            raise ConfigurationError(
                f"{role}={reference!r} is a {base.__name__}, expected a function; pass the "
                f"result of secagg.adapters.{adapter}.create_{role}"
            )
    return cast(Trainer, trainer)


def main() -> None:
    options = msgspec.json.decode(os.environ[OPTIONS_VARIABLE], type=TrainerOptions)
    if os.getppid() == options.agent_process_id:
        end_group_with_pipe(options.lifetime_descriptor)
        exit_with_parent(options.agent_process_id)
        channel: Channel | None = Channel(socket.socket(fileno=options.channel_descriptor))
    else:
        channel = connect_as_rank(Path(options.site_directory))
    if channel is None:
        sys.exit("secagg: the parent of this trainer process is neither its agent nor rank 0")
    if options.role is not Role.TRAINER:  # The agent under `Site.run` ignores it.
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    faulthandler.enable()
    faulthandler.register(STACK_DUMP_SIGNAL, chain=True)
    configure_logging(options.site_id)
    try:
        trainer = load_trainer(options.reference, options.import_directory, options.role)
    except ConfigurationError as error:
        channel.send(create_failure(str(error)))
        return
    if options.role is Role.TRAINER:
        announce_and_serve_calls(channel, trainer)
    else:
        serve_function_calls(channel, trainer, options.role)


if __name__ == "__main__":
    main()
