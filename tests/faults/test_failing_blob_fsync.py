"""An fsync that fails only for blobs. If the ledger's fails too, no commit can expose a bug."""

import asyncio
import os
import subprocess
import time
from pathlib import Path

import pytest

from secagg.simulation.records import history as events
from tests.faults.test_failing_disks import BLOB_WRITERS, CAN_TRACE, OBSERVATION_SECONDS
from tests.support.fault_scripts import check_script


def is_traced(process):
    return "TracerPid:\t0\n" not in Path(f"/proc/{process.pid}/status").read_text()


@pytest.mark.skipif(not CAN_TRACE, reason="needs strace, root")
def test_no_upload_is_acknowledged_until_a_majority_has_synced_its_blob(tmp_path):
    async def script(control):
        names = control.names[:2]
        await control.publish_until(1)
        await control.train_until(2)
        await control.wait_for_status(
            "the upload phase", lambda status: status.attempt and status.attempt.phase == "upload"
        )
        attempt = (await control.client.get_status()).attempt.attempt
        processes = [item for name in names for item in control.list_processes(name, *BLOB_WRITERS)]
        command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "inject=fsync:error=EIO"]
        command += ["-e", "trace=fsync", *(f"-p{item.pid}" for item in processes)]
        for name in names:
            command += ["-P", control.cluster.nodes[name].blob_directory.resolve() / str(attempt)]

        def has_new_event(event_type):
            return any(item.time > failed_at for item in control.history.list_events(event_type))

        with control.record_fault(*names), subprocess.Popen(command) as tracer:
            try:
                await control.wait_until("strace", lambda: all(map(is_traced, processes)))
                failed_at = time.time()
                await control.wait_until("uploads", lambda: has_new_event(events.UploadReceived))
                await asyncio.sleep(OBSERVATION_SECONDS)
                assert not has_new_event(events.UploadCommitted)
                assert (await control.client.get_manifest()).version == 1
            finally:
                tracer.kill()
        await control.wait_for_version(2)

    # An upload takes 10 s, so the disks fail after the plan and before any upload ends.
    check_script(tmp_path, script, 2, replica_count=3, up_mbps=0.25)
