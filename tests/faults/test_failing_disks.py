"""A disk that refuses writes or fails fsync acknowledges nothing and stops no round."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import psutil
import pytest

from secagg.simulation.records import history as events
from tests.support.fault_scripts import check_script, wait_for_training

BLOB_WRITERS = ("core", "worker")
ALL_PROCESSES = (*BLOB_WRITERS, "etcd", "supervisor")
MAX_FILE_BYTES = 200_000
"""Enough for the logs, and half of an upload or a model."""
OBSERVATION_SECONDS = 5.0
LAST_CHUNK_SECONDS = 10.0
"""`UploadEnding` precedes the last chunk, which takes up to this long at 0.25 Mbps."""


@contextlib.asynccontextmanager
async def limit_file_size(control, names, roles):
    """Writes fail with EFBIG, where a full disk would return ENOSPC."""

    def set_limit(limit):
        for name in names:
            for process in control.list_processes(name, *roles):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.rlimit(psutil.RLIMIT_FSIZE, (limit, psutil.RLIM_INFINITY))

    set_limit(MAX_FILE_BYTES)
    yield
    set_limit(psutil.RLIM_INFINITY)


@contextlib.asynccontextmanager
async def fail_fsync(control, names, roles):
    def is_traced(process):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return "TracerPid:\t0\n" not in Path(f"/proc/{process.pid}/status").read_text()
        return True

    processes = [process for name in names for process in control.list_processes(name, *roles)]
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync"]
    command += ["-e", "inject=fsync,fdatasync:error=EIO", *(f"-p{item.pid}" for item in processes)]
    with subprocess.Popen(command) as tracer:
        try:
            await control.wait_until("strace", lambda: all(map(is_traced, processes)))
            yield
        finally:
            tracer.kill()


CAN_TRACE = shutil.which("strace") and os.geteuid() == 0
FAILURES = [
    limit_file_size,
    pytest.param(fail_fsync, marks=pytest.mark.skipif(not CAN_TRACE, reason="needs strace, root")),
]


@pytest.mark.parametrize("inject_failure", FAILURES)
@pytest.mark.parametrize("roles", [BLOB_WRITERS, ALL_PROCESSES], ids=["blobs", "everything"])
@pytest.mark.parametrize("target", ["leader", "follower"])
def test_rounds_continue_on_the_other_replicas(tmp_path, inject_failure, roles, target):
    async def script(control):
        await control.publish_until(1)
        name = await control.select_replica(target)
        await control.train_until(3)
        await wait_for_training(control)
        with control.record_fault(name):
            async with inject_failure(control, [name], roles):
                await control.wait_for_version(3)
        await control.wait_for_recovery()
        await control.publish_until(4)

    check_script(tmp_path, script, 4, train_seconds=1)


@pytest.mark.parametrize("inject_failure", FAILURES)
@pytest.mark.parametrize("replica_count", [1, 3])
def test_nothing_is_acknowledged_without_a_writable_majority(
    tmp_path, inject_failure, replica_count
):
    async def script(control):
        names = control.names[: replica_count // 2 + 1]
        await control.publish_until(1)
        await control.train_until(2)
        await control.wait_for_status(
            "the upload phase", lambda status: status.attempt and status.attempt.phase == "upload"
        )

        def list_new_uploads(event_type):
            items = control.history.list_events(event_type)
            return {(item.run, item.site) for item in items if item.time > failed_at}

        with control.record_fault(*names):
            async with inject_failure(control, names, BLOB_WRITERS):
                failed_at = time.time()
                # A node with a file size limit never holds a whole upload.
                is_limited = inject_failure is limit_file_size
                event_type = events.UploadEnding if is_limited else events.UploadReceived
                await control.wait_until("uploads", lambda: list_new_uploads(event_type))
                await asyncio.sleep(OBSERVATION_SECONDS + is_limited * LAST_CHUNK_SECONDS)
                assert not list_new_uploads(events.UploadCommitted)
                assert (await control.client.get_manifest()).version == 1
        await control.wait_for_version(2)

    # An upload takes 10 s, so the disks fail after the plan and before any upload ends.
    check_script(tmp_path, script, 2, replica_count=replica_count, up_mbps=0.25)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.skipif(not CAN_TRACE, reason="needs strace, root")
def test_no_sum_opens_until_a_majority_has_stored_the_reports(tmp_path, replica_count):
    async def script(control):
        names = control.names[: replica_count // 2 + 1]
        await control.publish_until(1)
        await control.train_until(2)
        await wait_for_training(control)
        with control.record_fault(*names):
            async with fail_fsync(control, names, BLOB_WRITERS):
                await asyncio.sleep(train_seconds + OBSERVATION_SECONDS)
                assert (await control.client.get_status()).attempt.phase == "report"
        await control.wait_for_version(2)

    train_seconds = 5
    check_script(tmp_path, script, 2, replica_count=replica_count, train_seconds=train_seconds)
