"""What the task agent needs of the site's jobs and of its owner's functions."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Protocol

from secagg.protocol.task_values import EncodedValues
from secagg.protocol.tasks.request import TaskRequest
from secagg.site.models.versions import VersionTracker
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Link
from secagg.site.rounds.guard import Guard


@dataclass(frozen=True)
class JobAccess:
    """The parts of one job that tasks use too."""

    connection: JobConnection
    link: Link
    versions: VersionTracker
    guard: Guard


@dataclass(frozen=True)
class TaskCall:
    request: TaskRequest
    """The authority has authorized it, including the digests of its models."""
    deadline: float
    """In Unix seconds of this site's clock."""
    job: JobAccess
    """That of an evaluation. For a sum, it is any of the site's jobs."""


class TaskFunctions(Protocol):
    @property
    def evaluator_jobs(self) -> Collection[str]: ...

    def has_function(self, request: TaskRequest) -> bool:
        """Whether the site's owner has named this task, or an evaluator for each model's job."""

    async def compute_values(self, call: TaskCall) -> EncodedValues:
        """Called at most once for a task, but concurrently for several.

        A SecaggError or an OSError makes the site withdraw. The end of the task cancels the call.
        """
