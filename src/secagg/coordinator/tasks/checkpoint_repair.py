"""A replica fetches the checkpoints and candidate models of open tasks, if it lacks them."""

import asyncio
import logging
from typing import NoReturn

from secagg.concurrency import repeat_forever
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.wire import BlobRef

logger = logging.getLogger(__name__)

_GRACE_SECONDS = 1.0
"""The leader's own copy to this replica may end after the commit."""


class CheckpointRepairer:
    """Part of a `BlobRepairer`. Only the default job's directory holds checkpoints."""

    def __init__(self, services: NodeServices) -> None:
        self._services = services
        self._failed_blobs: set[BlobRef] = set()

    def _list_current_blobs(self) -> dict[BlobRef, bytes]:
        """With the task's ID. A read-only replica's state may name superseded checkpoints."""
        state = self._services.follower.state
        if state is None or state.job != DEFAULT_JOB or self._services.is_read_only:
            return {}
        return {
            blob: item.task_id
            for item in state.open_tasks
            for blob in (*item.list_checkpoint_blobs(), *item.task.request.list_uploaded_files())
        }

    def list_missing_files(self) -> list[str]:
        current = self._list_current_blobs()
        task_ids = {current[blob] for blob in self._failed_blobs if blob in current}
        return [f"a file of task {task_id.hex()}" for task_id in sorted(task_ids)]

    async def run(self) -> NoReturn:
        async def repair_checkpoints() -> None:
            await self._services.follower.changed.wait_until(self._list_current_blobs)
            await self.fetch_missing_blobs(_GRACE_SECONDS)

        await repeat_forever(repair_checkpoints, 0.0)

    async def fetch_missing_blobs(self, delay_seconds: float = 0.0) -> None:
        """Skip the blobs that a later checkpoint supersedes within `delay_seconds`."""
        if not (candidates := list(self._list_current_blobs())):
            return
        await asyncio.sleep(delay_seconds)
        blobs, failed_blobs = self._services.blobs, set()
        for blob in candidates:
            is_stored = await asyncio.to_thread(blobs.local.has_blob, blob)
            if not is_stored and blob in self._list_current_blobs():
                try:
                    await blobs.verify_blob(blob)
                except (UnavailableError, OSError) as error:
                    logger.debug("cannot repair a task's checkpoint yet: %s", error)
                    failed_blobs.add(blob)
        self._failed_blobs = failed_blobs
