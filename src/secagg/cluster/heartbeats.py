"""A child's heartbeats to its supervisor: one JSON line with the degraded nodes, on stdout.

A revocation that the child cannot store reaches the supervisor as a line with a base64 string.

The supervisor replaces a child that stays silent. Each consecutive hang doubles the timeout, so
that the supervisor of an overloaded machine stops killing its children.
"""

import asyncio
import contextlib
import os
import sys
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from secagg.concurrency import (
    Notifier,
    get_aligned_delay,
    get_monotonic_time,
    run_until_first_returns,
    sleep_aligned,
    wait_until_cancelled,
)
from secagg.identity.revocations import RevocationSet
from secagg.protocol.health import Degradations

HEARTBEAT_SECONDS = 4.0
MIN_HANG_SECONDS = 30.0
MIN_START_SECONDS = 120.0
_REVOCATION_POLL_SECONDS = 2.0
_TIMEOUT_STEP_COUNT = 15
_RECOVERY_TIMEOUT_COUNT = 20
"""A process that ran for this many timeouts before it hung was not killed for being slow."""
_LINE_DECODER: msgspec.json.Decoder[Degradations | bytes] = msgspec.json.Decoder(
    Degradations | bytes
)


def _write_line(message: Degradations | bytes) -> None:
    descriptor = sys.stdout.fileno()
    os.set_blocking(descriptor, False)
    with contextlib.suppress(BlockingIOError, BrokenPipeError):
        os.write(descriptor, msgspec.json.encode(message) + b"\n")


async def send_unstored_revocations_forever(revocations: RevocationSet) -> NoReturn:
    while True:
        for entry in revocations.unstored_entries:
            _write_line(entry)
        await sleep_aligned(_REVOCATION_POLL_SECONDS)


async def send_heartbeats_forever(
    get_degradations: Callable[[], Degradations], changed: Notifier
) -> NoReturn:
    while True:
        _write_line(sent := get_degradations())
        delay_seconds = get_aligned_delay(HEARTBEAT_SECONDS)
        await changed.wait_until(lambda: get_degradations() != sent, delay_seconds)


async def read_heartbeat(stream: asyncio.StreamReader | None) -> Degradations | bytes:
    """Skip any other output, and never return after the end of `stream`."""
    while stream is not None and not stream.at_eof():
        with contextlib.suppress(ValueError, msgspec.DecodeError):  # An overlong or invalid line.
            return _LINE_DECODER.decode(await stream.readline())
    await wait_until_cancelled()


async def _count_steps(seconds: float) -> None:
    """Sleep for at least `seconds`. A stall of this process counts as one step."""
    for _ in range(_TIMEOUT_STEP_COUNT + 1):
        await sleep_aligned(seconds / _TIMEOUT_STEP_COUNT)


class HangDetector:
    """Each hang doubles the timeout, so that an overloaded machine ends up killing nothing."""

    def __init__(self) -> None:
        self._timeout_seconds = MIN_HANG_SECONDS
        self._start_timeout_seconds = MIN_START_SECONDS

    async def wait_for_hang(self, wait_for_progress: Callable[[], Awaitable[object]]) -> str:
        """Return a description of the hang. The first progress has its own, longer timeout."""

        async def confirm_progress() -> bool:
            await wait_for_progress()
            return True

        if not await run_until_first_returns(
            confirm_progress(), _count_steps(self._start_timeout_seconds)
        ):
            description = f"did not start within {self._start_timeout_seconds:g} s"
            self._start_timeout_seconds *= 2
            return description
        self._start_timeout_seconds = MIN_START_SECONDS
        started_at = get_monotonic_time()
        while await run_until_first_returns(
            confirm_progress(), _count_steps(self._timeout_seconds)
        ):
            if get_monotonic_time() - started_at > _RECOVERY_TIMEOUT_COUNT * self._timeout_seconds:
                self._timeout_seconds = MIN_HANG_SECONDS
        description = f"made no progress for {self._timeout_seconds:g} s"
        self._timeout_seconds *= 2
        return description
