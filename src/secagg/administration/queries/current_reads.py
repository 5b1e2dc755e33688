"""The one path on which a client reads data that can change: heads, tags, records and entries.

An answer that the leader has confirmed with a majority wins. Any other is used only once every
replica has answered, failed or timed out, so the result does not depend on round-trip times.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from secagg.administration.queries.failover import is_retriable, request_first
from secagg.concurrency import run_until_first_returns
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.protocol.reads import MAX_CONFIRMATION_SECONDS, Quorum, ReadPosition
from secagg.transport.errors import RequestError, RequestTimeoutError

NO_QUORUM_WARNING = (
    "no quorum of the replicas confirmed this answer, so later versions may exist, or other later "
    "changes, and a `recover` or `restore` may have discarded it"
)
MAX_ELECTION_SECONDS = 10.0
"""How long a read waits for replicas that reach a majority, but no leader."""
OUTAGE_MEMORY_SECONDS = 10.0
"""For this time after a read has waited in vain, further reads do not repeat the same waits."""
_ROUND_TRIP_MARGIN_SECONDS = 1.0

T = TypeVar("T")


@dataclass(frozen=True)
class Answer(Generic[T]):
    endpoint: Endpoint
    position: ReadPosition
    value: T


@dataclass
class Outage:
    """What the reads of one client have waited for in vain."""

    expires_at: float = float("-inf")
    silent_endpoints: set[Endpoint] = field(default_factory=set)


async def request_with_fallback(
    send_confirming: Callable[[], Awaitable[T]],
    send_plain: Callable[[], Awaitable[T]],
    timeout_seconds: float,
) -> T:
    """Ask one replica for a confirmed answer, and use its own state if that request times out.

    The replica does that itself after `MAX_CONFIRMATION_SECONDS`, which a short timeout precedes.
    """
    if timeout_seconds > MAX_CONFIRMATION_SECONDS + _ROUND_TRIP_MARGIN_SECONDS:
        return await send_confirming()

    async def fetch_fallback() -> T:
        await asyncio.sleep(timeout_seconds / 2)
        return await send_plain()

    fallback = asyncio.create_task(fetch_fallback())
    try:
        return await send_confirming()
    except RequestTimeoutError:
        if not fallback.done() or fallback.exception():
            raise
        return fallback.result()
    finally:
        fallback.cancel()
        await asyncio.gather(fallback, return_exceptions=True)


async def request_current(
    endpoints: Sequence[Endpoint],
    send: Callable[[Endpoint], Awaitable[Answer[T]]],
    validate_answer: Callable[[Answer[T]], None],
    timeout_seconds: float,
    outage: Outage | None,
) -> Answer[T]:
    """Return a confirmed answer, or else the latest of the others. Without `outage`, never those.

    `validate_answer` raises for an answer that the directory's watermark excludes.
    """
    loop = asyncio.get_running_loop()
    is_known_outage = outage is not None and loop.time() < outage.expires_at
    election_deadline = loop.time() + (0 if is_known_outage else MAX_ELECTION_SECONDS)
    awaited = set(endpoints) - (outage.silent_endpoints if outage and is_known_outage else set())
    answers: dict[Endpoint, Answer[T]] = {}
    refusals: list[RequestError] = []
    silent_endpoints: set[Endpoint] = set()
    allows_unconfirmed, is_settled = outage is not None, asyncio.Event()

    async def ask_replica(endpoint: Endpoint) -> Answer[T]:
        nonlocal allows_unconfirmed
        quorum = Quorum.ABSENT
        try:
            answer = await send(endpoint)
            quorum = answer.position.quorum
            # The watermark may exclude the quorum's answer, which no other may then replace.
            allows_unconfirmed &= quorum is not Quorum.CONFIRMED
            validate_answer(answer)
            if quorum is Quorum.CONFIRMED:
                return answer
            answers[endpoint] = answer
            raise UnavailableError(f"{endpoint.name} has no quorum")
        except SecaggError as error:
            if isinstance(error, RequestTimeoutError):
                silent_endpoints.add(endpoint)
            if isinstance(error, RequestError) and not is_retriable(error):
                refusals.append(error)  # A replica that is cut off may lack the job, or this site.
                error = UnavailableError(error.message)
            if quorum is Quorum.PENDING and loop.time() < election_deadline:
                awaited.add(endpoint)
            else:
                awaited.discard(endpoint)
            if not awaited and (refusals or (answers and allows_unconfirmed)):
                is_settled.set()
            raise error from None

    async def wait_until_settled() -> tuple[Endpoint, Answer[T]]:
        await is_settled.wait()
        raise UnavailableError("no replica has a quorum")

    try:
        _, confirmed = await run_until_first_returns(
            request_first(endpoints, ask_replica, timeout_seconds), wait_until_settled()
        )
    except SecaggError:
        if refusals:
            raise refusals[0] from None
        if not (outage and answers and allows_unconfirmed):
            raise
        if not is_known_outage:
            outage.expires_at = loop.time() + OUTAGE_MEMORY_SECONDS
            outage.silent_endpoints = silent_endpoints
        return max(answers.values(), key=lambda answer: answer.position.sequence_number)
    return confirmed
