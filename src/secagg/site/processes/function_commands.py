"""The commands for the tasks and evaluators that a site's owner names in an option or in Python.

A function that is passed as an object also runs in its own process, which imports it by name, as
with the `spawn` method of `multiprocessing`. Otherwise its hang or crash would stop the trainer.
"""

import os
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from types import ModuleType
from typing import Any

import msgspec

from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB, validate_job_name
from secagg.protocol.tasks.request import validate_task_name
from secagg.site.processes.trainer_options import (
    OPTIONS_VARIABLE,
    Role,
    TrainerCommand,
    TrainerOptions,
)

Function = str | Callable[..., Any]
"""MODULE:FUNCTION, or a function that a module defines at its top level."""


def parse_function_options(
    tasks: Sequence[str],
    evaluators: Sequence[str],
    jobs: Sequence[str],
    arguments: Sequence[str],
    stdout: int | None = None,
) -> list[TrainerCommand]:
    """Parse `--task` and `--evaluator`. An evaluator without a job serves those of `jobs`."""
    task_references: dict[str, str] = {}
    for item in tasks:
        name, separator, reference = item.partition("=")
        if not separator:
            raise ConfigurationError(f"--task {item!r} is invalid: expected NAME=MODULE:FUNCTION")
        if name in task_references:
            raise ConfigurationError(f"task={name!r} has two functions, expected one")
        task_references[name] = reference
    evaluator_references: dict[str | None, str] = {}
    for item in evaluators:
        name, separator, reference = item.rpartition("=")
        if (job := name if separator else None) in evaluator_references:
            raise ConfigurationError(
                f"--evaluator {item!r} is a second one for the same job; name each one's job with "
                "JOB=MODULE:FUNCTION"
            )
        evaluator_references[job] = reference
    by_job = {job: item for job, item in evaluator_references.items() if job is not None}
    if None in evaluator_references:
        by_job = dict.fromkeys(jobs or [DEFAULT_JOB], evaluator_references[None]) | by_job
    commands = create_function_commands(task_references, by_job, jobs)
    return [replace(item, arguments=tuple(arguments), stdout=stdout) for item in commands]


def create_function_commands(
    tasks: Mapping[str, Function], evaluators: Mapping[str, Function], jobs: Sequence[str]
) -> list[TrainerCommand]:
    """A task's job is `default` if the site runs that, and otherwise the site's first job."""
    _require_main_guard()
    names = [*jobs, *evaluators] or [DEFAULT_JOB]
    first_job = DEFAULT_JOB if DEFAULT_JOB in names else names[0]
    return [
        replace(_create_command(item, Role.TASK), task=validate_task_name(name), job=first_job)
        for name, item in tasks.items()
    ] + [
        replace(_create_command(item, Role.EVALUATOR), job=validate_job_name(job))
        for job, item in evaluators.items()
    ]


def _create_command(function: Function, role: Role) -> TrainerCommand:
    """The function's process gets this one's search path, whichever process starts it."""
    environment = {name: os.environ.get(name) for name in ("PYTHONPATH", "OPENBLAS_NUM_THREADS")}
    if isinstance(function, str):
        return TrainerCommand(
            function, role=role, import_directory=os.getcwd(), environment=environment
        )
    if not callable(function):
        raise ConfigurationError(
            f"{role} has type {type(function).__name__}, expected a function or 'MODULE:FUNCTION'"
        )
    search_path = [os.path.abspath(entry) for entry in sys.path]
    environment["PYTHONPATH"] = os.pathsep.join(search_path)
    for module, name in _iterate_global_names(function):
        if module_name := _get_importable_name(module):
            return TrainerCommand(
                f"{module_name}:{name}",
                tuple(sys.argv[1:]),
                role=role,
                import_directory=search_path[0],
                environment=environment,
            )
    raise ConfigurationError(
        f"the {role} {getattr(function, '__qualname__', type(function).__name__)} cannot be "
        "imported by its own process; assign it to a name at the top level of a .py file"
    )


def _iterate_global_names(function: object) -> Iterator[tuple[ModuleType, str]]:
    """The defining module comes first. An adapter's result is named only by the user's module."""
    own_module = sys.modules.get(getattr(function, "__module__", ""))
    other_modules = [item for name, item in list(sys.modules.items()) if name != "__main__"]
    for module in [own_module, *other_modules, sys.modules.get("__main__")]:
        if module is not None and issubclass(type(module), ModuleType):
            # A plain attribute access would load a lazy module.
            names = object.__getattribute__(module, "__dict__")
            yield from ((module, name) for name, item in list(names.items()) if item is function)


def _get_importable_name(module: ModuleType) -> str | None:
    if module.__spec__ is not None:
        return module.__spec__.name
    path = Path(getattr(module, "__file__", None) or "")
    return path.stem if path.suffix == ".py" and "." not in path.stem else None


def _require_main_guard() -> None:
    options = os.environ.get(OPTIONS_VARIABLE)
    if options and msgspec.json.decode(options, type=TrainerOptions).role is not Role.TRAINER:
        raise ConfigurationError(
            "the module of a task or an evaluator starts a site when it is imported; put that "
            "call under `if __name__ == '__main__':`"
        )
