"""The hook that lets a simulation hold the leader at a step of publication."""

import asyncio
import contextlib
import os

from secagg.protocol.rounds.view import RunView

_GATE_STEPS = ("restore", "unmask", "decode", "replicate", "commit", "published")


async def pass_gate(run: RunView, step: str) -> None:
    """Let a simulation inject a fault at an exact step, if SECAGG_PUBLISH_GATE names its socket."""
    path = os.environ.get("SECAGG_PUBLISH_GATE")
    if path and not run.upload_format.is_calibration:
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_unix_connection(path)
            with contextlib.closing(writer):
                line = f"{run.attempt.number} {_GATE_STEPS.index(step)} {len(_GATE_STEPS) - 1}\n"
                writer.write(line.encode())
                await reader.read()
