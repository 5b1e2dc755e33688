"""A core that waits for the simulator at each step of a publication, so that a fault can hit it.

Usage: `python -m secagg.simulation.nodes.gated_core GATE_SOCKET core DIRECTORY WORKER_COUNT`.
"""

import asyncio
import contextlib
import functools
import sys

from secagg.coordinator.process import run_child_process
from secagg.protocol.rounds.view import RunView

_STEPS = ("restore", "unmask", "decode", "replicate", "commit", "published")


async def wait_at_gate(gate_path: str, run: RunView, step: str) -> None:
    """Return when the simulator closes the connection."""
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_unix_connection(gate_path)
        with contextlib.closing(writer):
            job, attempt = run.context.policy.job, run.attempt.number
            writer.write(f"{job} {attempt} {_STEPS.index(step)} {len(_STEPS) - 1}\n".encode())
            await reader.read()


def main() -> None:
    run_child_process(sys.argv[2:], functools.partial(wait_at_gate, sys.argv[1]))


if __name__ == "__main__":
    main()
