"""Which of the user's functions a process runs, and how `trainer_child` tells `trainer_main`."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import StrEnum

import msgspec

from secagg.protocol.jobs import DEFAULT_JOB

OPTIONS_VARIABLE = "SECAGG_TRAINER_OPTIONS"


class Role(StrEnum):
    TRAINER = "trainer"
    TASK = "task"
    EVALUATOR = "evaluator"


@dataclass(frozen=True)
class TrainerCommand:
    reference: str
    """MODULE:FUNCTION."""
    arguments: Sequence[str] = ()
    """The function's `sys.argv[1:]`."""
    stdout: int | None = None
    """A descriptor; the default is the agent's."""
    job: str = DEFAULT_JOB
    role: Role = Role.TRAINER
    task: str = ""
    """The name under which the site offers a task."""
    import_directory: str | None = None
    """The default is the working directory."""
    environment: dict[str, str | None] = field(default_factory=dict)
    """Changes to the agent's variables. None deletes one."""


class TrainerOptions(msgspec.Struct, frozen=True, kw_only=True):
    reference: str
    """MODULE:FUNCTION."""
    role: Role
    import_directory: str
    site_id: str
    site_directory: str
    agent_process_id: int
    channel_descriptor: int
    lifetime_descriptor: int
    """A pipe that ends with the agent."""
