"""Requests that any replica can answer. A dead or paused replica costs at most a short delay."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Coroutine, Sequence
from typing import Any, TypeVar

from secagg.concurrency import wait_for_event
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.transport.client import ArchiveUnavailableError
from secagg.transport.errors import ARCHIVE_LOAD_MESSAGE, ErrorCode, RequestError

HEDGE_DELAY_SECONDS = 0.3
"""The next replica is asked if the previous one has not answered within this time."""
RETRY_DELAY_SECONDS = 0.25

T = TypeVar("T")


class StaleReplicaError(UnavailableError):
    """A replica answered, but lacks a version that the client directory has seen."""


class MissingFileError(UnavailableError):
    """A replica answered that neither it nor its reachable peers have the requested file."""


class ArchiveOutageError(UnavailableError):
    """The replicas answer, but no bucket has supplied an archived file to them."""


def is_retriable(error: SecaggError) -> bool:
    """NOT_FOUND is included, because callers ask only for what some replica has announced."""
    if isinstance(error, RequestError):
        return error.code in (ErrorCode.NOT_FOUND, ErrorCode.BUSY)
    return isinstance(error, UnavailableError)


def _is_not_found(error: SecaggError) -> bool:
    return isinstance(error, RequestError) and error.code is ErrorCode.NOT_FOUND


def _is_archive_error(error: SecaggError) -> bool:
    """A load from a hung bucket can outlast the client's timeout."""
    is_loading = isinstance(error, RequestError) and error.message.endswith(ARCHIVE_LOAD_MESSAGE)
    return is_loading or isinstance(error, ArchiveUnavailableError)


async def _cancel_tasks(tasks: Collection[asyncio.Task[Any]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def request_all(
    endpoints: Sequence[Endpoint],
    send: Callable[[Endpoint], Coroutine[Any, Any, None]],
    timeout_seconds: float,
) -> dict[str, str]:
    """Run `send` for every endpoint for at most `timeout_seconds`.

    Return the cause of each failure by endpoint name, so that no partial result looks complete.
    """
    tasks = {endpoint.name: asyncio.create_task(send(endpoint)) for endpoint in endpoints}
    if tasks:
        try:
            await asyncio.wait(tasks.values(), timeout=timeout_seconds)
        finally:
            await _cancel_tasks(tasks.values())
    timeout_cause = f"no complete answer within timeout_seconds={timeout_seconds:g}"
    return {
        name: timeout_cause if task.cancelled() else str(task.exception())
        for name, task in tasks.items()
        if task.cancelled() or task.exception()
    }


async def request_first(
    endpoints: Sequence[Endpoint],
    send: Callable[[Endpoint], Awaitable[T]],
    timeout_seconds: float,
    *,
    retry_missing: bool = True,
) -> tuple[Endpoint, T]:
    """Return the first successful answer. `send` must bound its own waits.

    Failures are retried for `timeout_seconds`. A transfer that is making progress is not cut off.
    Without `retry_missing`, the retries end once every endpoint has answered NOT_FOUND.
    """
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_seconds
    has_failed = [asyncio.Event() for _ in endpoints]
    is_missing = [False] * len(endpoints)

    async def ask_endpoint(index: int) -> tuple[Endpoint, T]:
        if index:
            await wait_for_event(has_failed[index - 1], index * HEDGE_DELAY_SECONDS)
        while True:
            try:
                return endpoints[index], await send(endpoints[index])
            except SecaggError as error:
                has_failed[index].set()
                is_missing[index] |= _is_not_found(error)
                if all(is_missing) and not retry_missing:
                    raise
                if not is_retriable(error) or loop.time() + RETRY_DELAY_SECONDS > deadline:
                    raise
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    tasks = [asyncio.create_task(ask_endpoint(index)) for index in range(len(endpoints))]
    errors = []
    try:
        for next_result in asyncio.as_completed(tasks):
            try:
                return await next_result
            except SecaggError as error:
                if not is_retriable(error) and not isinstance(error, ProtocolError):
                    raise
                errors.append(error)
    finally:
        await _cancel_tasks(tasks)
    raise combine_errors(errors)


def combine_errors(errors: Sequence[SecaggError]) -> SecaggError:
    """Prefer an invalid answer or a refusal to mere unavailability."""
    for error in errors:
        if not is_retriable(error):
            return error
    causes = "".join(f"\n  {cause}" for cause in sorted(set(map(str, errors))))
    if any(isinstance(error, StaleReplicaError) for error in errors):
        return UnavailableError(
            "no replica that answers has every version that this directory has seen; start the "
            "other replicas, or, if the operator confirms that versions were lost in a restore or "
            f"a recovery, run `secagg accept-loss`:{causes}"
        )
    if any(map(_is_not_found, errors)):
        return MissingFileError(
            "no replica that answers has the requested files; start the other replicas, or see "
            f"the warnings of `secagg status`:{causes}"
        )
    if any(map(_is_archive_error, errors)):
        return ArchiveOutageError(
            "no replica that answers can read the archive; check its destinations with "
            f"`secagg archive status`:{causes}"
        )
    return UnavailableError(
        "no replica could answer; check that a majority of the replicas is running "
        f"(`secagg cluster up` or `secagg coordinator run`):{causes}"
    )
