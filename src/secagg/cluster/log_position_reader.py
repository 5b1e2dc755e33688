"""The log position of a running member, for peers whose requests a scan may outlast."""

import asyncio
from pathlib import Path

from secagg.cluster.etcd_wal import LogPosition, compute_segment_digests, read_log_position


class LogPositionReader:
    """One scan runs at a time, and its result is reused while the log has the same bytes."""

    def __init__(self, etcd_directory: Path) -> None:
        self._etcd_directory = etcd_directory
        self._task: asyncio.Task[LogPosition | None] | None = None
        self._digests: list[bytes] | None = None
        self._position: LogPosition | None = None

    async def read_position(self) -> LogPosition | None:
        """The result is from a read that began after this call, so it omits no earlier write."""
        while self._task is not None and not self._task.done():
            await asyncio.wait([self._task])
        self._task = asyncio.create_task(asyncio.to_thread(self._scan_if_changed))
        return await asyncio.shield(self._task)

    def _scan_if_changed(self) -> LogPosition | None:
        if (digests := compute_segment_digests(self._etcd_directory)) != self._digests:
            self._digests = None
            self._position = read_log_position(self._etcd_directory)
            if compute_segment_digests(self._etcd_directory) == digests:
                self._digests = digests
        return self._position
