"""Runs one asynchronous operation against the cluster."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import typer

from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.queries.client import ClusterClient

T = TypeVar("T")


def run_with_client(
    directory: Path,
    timeout_seconds: float,
    operation: Callable[["ClusterClient"], Awaitable[T]],
    job: str = DEFAULT_JOB,
) -> T:
    import asyncio

    from secagg.administration.queries.client import ClusterClient
    from secagg.administration.queries.current_reads import NO_QUORUM_WARNING

    async def run_operation() -> T:
        async with ClusterClient(directory, timeout_seconds=timeout_seconds, job=job) as client:
            try:
                return await operation(client)
            finally:
                if client.has_unconfirmed_read:
                    typer.echo(f"warning: {NO_QUORUM_WARNING}", err=True)

    return asyncio.run(run_operation())
