"""A child's heartbeats to its supervisor: one JSON line with the degraded nodes, on stdout."""

import asyncio
import contextlib
import os
import sys
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from secagg.concurrency import (
    Notifier,
    get_monotonic_time,
    run_until_first_returns,
    sleep_excluding_stalls,
    wait_until_cancelled,
)
from secagg.protocol.health import Degradations

HEARTBEAT_SECONDS = 5.0
MIN_HANG_SECONDS = 30.0
_RECOVERY_TIMEOUT_COUNT = 20
"""A process that ran for this many timeouts before it hung was not killed for being slow."""


async def send_heartbeats_forever(
    get_degradations: Callable[[], Degradations], changed: Notifier
) -> NoReturn:
    descriptor = sys.stdout.fileno()
    os.set_blocking(descriptor, False)
    while True:
        sent = get_degradations()
        with contextlib.suppress(BlockingIOError, BrokenPipeError):
            os.write(descriptor, msgspec.json.encode(sent) + b"\n")
        await changed.wait_until(lambda: get_degradations() != sent, HEARTBEAT_SECONDS)  # noqa: B023


async def read_heartbeat(stream: asyncio.StreamReader | None) -> Degradations:
    """Skip any other output, and never return after the end of `stream`."""
    while stream is not None and not stream.at_eof():
        with contextlib.suppress(ValueError):  # An overlong line, or a `msgspec.DecodeError`.
            return msgspec.json.decode(await stream.readline(), type=Degradations)
    await wait_until_cancelled()


class HangDetector:
    """Each hang doubles the timeout, so that an overloaded machine ends up killing nothing."""

    def __init__(self) -> None:
        self._timeout_seconds = MIN_HANG_SECONDS

    async def wait_for_hang(self, wait_for_progress: Callable[[], Awaitable[object]]) -> str:
        """Return a description of the hang. The first progress may take any time."""

        async def confirm_progress() -> bool:
            await wait_for_progress()
            return True

        await wait_for_progress()
        started_at = get_monotonic_time()
        while await run_until_first_returns(
            confirm_progress(), sleep_excluding_stalls(self._timeout_seconds)
        ):
            if get_monotonic_time() - started_at > _RECOVERY_TIMEOUT_COUNT * self._timeout_seconds:
                self._timeout_seconds = MIN_HANG_SECONDS
        description = f"made no progress for {self._timeout_seconds:g} s"
        self._timeout_seconds *= 2
        return description
