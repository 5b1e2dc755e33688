"""Runs one asynchronous operation against the cluster."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import typer

from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.queries.client import ClusterClient

T = TypeVar("T")
_UNCONFIRMED_WARNING = (
    "warning: only replicas that wait for a quorum answered, so later versions may exist"
)


def run_with_client(
    directory: Path,
    timeout_seconds: float,
    operation: Callable[["ClusterClient"], Awaitable[T]],
    job: str = DEFAULT_JOB,
) -> T:
    import asyncio

    from secagg.administration.queries.client import ClusterClient

    async def run_operation() -> T:
        async with ClusterClient(directory, timeout_seconds=timeout_seconds, job=job) as client:
            result = await operation(client)
        if client.is_head_unconfirmed:
            typer.echo(_UNCONFIRMED_WARNING, err=True)
        return result

    return asyncio.run(run_operation())
