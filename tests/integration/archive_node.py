"""A replica that kills all of its processes at one step of the archive.

The first core that reaches STEP while the file `kill-STEP` exists in the federation's directory
deletes that file, and is killed. A file `hold-STEP` keeps the leader from passing that step of the
entry, or from starting a deletion, before the test has renamed it to `kill-STEP`.
"""

import asyncio
import contextlib
import itertools
import os
import signal
import sys
from pathlib import Path

from secagg.configuration import NodeDirectory
from secagg.coordinator.leader.state_store import StateStore
from secagg.coordinator.process import run_child_process
from secagg.coordinator.supervisor.main import run_node
from secagg.logs import configure_logging
from secagg.storage.archive.destination import Destination
from secagg.storage.blobs import BlobStore

_CALL_COUNT = 3
"""A repeated step is interrupted after this many calls, so that it is partly done."""


def install_kill_points(marker_directory):
    counters = {}

    def reach_step(step, call_count=1):
        if (path := marker_directory / f"kill-{step}").exists() and (
            next(counters.setdefault(step, itertools.count(1))) >= call_count
        ):
            with contextlib.suppress(FileNotFoundError):
                path.unlink()
                os.killpg(0, signal.SIGKILL)

    async def wait_for_release(step_pattern):
        while any(marker_directory.glob(f"hold-{step_pattern}")):
            await asyncio.sleep(0.02)

    write_blob, read_blob = Destination.write_blob, Destination.read_blob
    commit_proposal, delete_blob = StateStore.commit_proposal, BlobStore.delete_blob

    async def write_and_kill(*arguments, **options):
        await write_blob(*arguments, **options)
        reach_step("upload", _CALL_COUNT)

    async def read_and_kill(*arguments):
        data = await read_blob(*arguments)
        reach_step("read_back", _CALL_COUNT)
        return data

    async def commit_and_kill(store, proposal, *arguments, **options):
        if is_archive_entry := any("/archive/" in key for key in proposal.records):
            await wait_for_release("before_entry")
            reach_step("before_entry")
            await wait_for_release("*")
            broadcast_state = store._broadcast_state
            store._broadcast_state = lambda *item: reach_step("entry") or broadcast_state(*item)
        await commit_proposal(store, proposal, *arguments, **options)
        if is_archive_entry:
            store._broadcast_state = broadcast_state

    def delete_and_kill(store, blob):
        delete_blob(store, blob)
        reach_step("deletion", _CALL_COUNT)

    Destination.write_blob, Destination.read_blob = write_and_kill, read_and_kill
    StateStore.commit_proposal, BlobStore.delete_blob = commit_and_kill, delete_and_kill


if __name__ == "__main__":
    marker_directory, *arguments = sys.argv[1:]
    if arguments[0] == "core":
        install_kill_points(Path(marker_directory))
        run_child_process(arguments)
    else:
        directory = NodeDirectory(Path(arguments[0]))
        configure_logging(directory.config.name)
        run_node(directory, core_program=["tests.integration.archive_node", marker_directory])
