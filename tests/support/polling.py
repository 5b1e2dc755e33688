"""Waiting for a condition without blocking the event loop."""

import asyncio

TIMEOUT_SECONDS = 120


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not condition():
            await asyncio.sleep(0.01)
