"""Runs one asynchronous operation against the cluster."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

if TYPE_CHECKING:
    from secagg.administration.client import ClusterClient

T = TypeVar("T")


def run_with_client(
    directory: Path, timeout_seconds: float, operation: Callable[["ClusterClient"], Awaitable[T]]
) -> T:
    import asyncio

    from secagg.administration.client import ClusterClient

    async def run_operation() -> T:
        async with ClusterClient(directory, timeout_seconds=timeout_seconds) as client:
            return await operation(client)

    return asyncio.run(run_operation())
