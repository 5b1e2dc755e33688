"""Uploads on disk until their checkpoint commits: `RUN_SEQUENCE_NUMBER/POSITION.part|.done`.

A site sends the same bytes at an offset every time, so concurrent writers of one file, such as a
stale connection, a mirror and a resumed upload, cannot conflict. Nothing here is fsynced: a `.done`
file passed its digest check, which a restarted core repeats.
"""

import contextlib
import os
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

from secagg.protocol.rounds.view import RunView
from secagg.transport.errors import ErrorCode, RequestError

# Fractions of the usable disk. A slow or resumed upload cannot afford to wait, so it may use more.
_DISK_FRACTION = 0.25
_URGENT_DISK_FRACTION = 0.7
_MIN_UNCOMMITTED_COUNT = 32
_MIN_UNCOMMITTED_BYTES = 2**30
_BACKLOG_FRACTION = 0.025
"""Of `round_seconds`: the longest delay that a backlog adds on a node that commits nothing."""


def get_max_uncommitted_count(run: RunView) -> int:
    """Return the number of added uploads at which a checkpoint is due."""
    return max(_MIN_UNCOMMITTED_COUNT, _MIN_UNCOMMITTED_BYTES // run.upload_format.sum_size)


@dataclass(frozen=True)
class StagedUpload:
    partial_path: Path
    complete_path: Path

    def get_size(self) -> int | None:
        """Return None if the upload has no file."""
        # The complete file is tried again in case a rename happened in between.
        for path in (self.complete_path, self.partial_path, self.complete_path):
            try:
                return path.stat().st_size
            except FileNotFoundError:
                continue
        return None

    def open_partial(self) -> int:
        try:
            self.partial_path.parent.mkdir(parents=True, exist_ok=True)
            return os.open(self.partial_path, os.O_RDWR | os.O_CREAT, 0o600)
        except (FileNotFoundError, FileExistsError):
            # The core saw the phase end before this process, and is deleting the run's directory.
            raise RequestError(ErrorCode.UPLOAD_CLOSED, "the upload phase has closed") from None

    def read_range(self, offset: int, size: int) -> bytes:
        for path in (self.partial_path, self.complete_path):
            try:
                with path.open("rb", buffering=0) as file:
                    return os.pread(file.fileno(), size, offset)
            except FileNotFoundError:
                continue
        return b""

    def delete(self) -> None:
        self.partial_path.unlink(missing_ok=True)
        self.complete_path.unlink(missing_ok=True)


class Staging:
    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory

    def _get_run_directory(self, run: RunView) -> Path:
        return self._directory / str(run.context.descriptor.sequence_number)

    def get_upload(self, run: RunView, position: int) -> StagedUpload:
        directory = self._get_run_directory(run)
        return StagedUpload(directory / f"{position}.part", directory / f"{position}.done")

    def list_uploads(self, run: RunView) -> dict[int, bool]:
        """Return whether each staged position is complete."""
        try:
            names = sorted(os.listdir(self._get_run_directory(run)), reverse=True)
        except FileNotFoundError:
            return {}
        return {int(name[:-5]): name.endswith(".done") for name in names}

    def has_backlog(self, run: RunView) -> bool:
        """Whether more complete uploads are on disk than the next checkpoint needs.

        False if one is overdue: a site leaves a node that commits nothing only after its upload.
        """
        if sum(self.list_uploads(run).values()) <= get_max_uncommitted_count(run):
            return False
        settings = run.attempt.settings
        wait_seconds = min(settings.silence_seconds, _BACKLOG_FRACTION * settings.round_seconds)
        overdue_before = time.time() - wait_seconds
        for path in self._get_run_directory(run).glob("*.done"):
            with contextlib.suppress(FileNotFoundError):
                if path.stat().st_mtime < overdue_before:
                    return False
        return True

    def has_free_space(self, run: RunView, upload_size: int, *, is_urgent: bool = False) -> bool:
        """Whether the live uploads and one more fit in their fraction of the usable space."""
        disk_fraction = _URGENT_DISK_FRACTION if is_urgent else _DISK_FRACTION
        free_size = shutil.disk_usage(self._directory).free
        if (len(self.list_uploads(run)) + 1) * upload_size <= disk_fraction * free_size:
            return True
        # The partial file of a vanished site will not grow, so it reserves nothing.
        abandoned_before = time.time() - 2 * run.attempt.settings.silence_seconds
        live_count, usable_size = 0, free_size
        for path in self._get_run_directory(run).glob("*"):
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                if path.suffix == ".done" or status.st_mtime >= abandoned_before:
                    live_count += 1
                    usable_size += status.st_size
        return (live_count + 1) * upload_size <= (disk_fraction if live_count else 1) * usable_size

    def delete_runs_before(self, sequence_number: int) -> None:
        for path in self._directory.iterdir():
            if int(path.name) < sequence_number:
                shutil.rmtree(path, ignore_errors=True)
