"""Commits the state that a trainer's call saves, and only once that call has succeeded.

Invariant: the state files in `data/trainer` are those of a successful call. A call writes to a
pending directory, `data/generations/pending-*`, which no other reader opens. After a failed call
that directory gets a new name, so neither a late write nor a failed deletion reaches a later call.

A `SuccessMarker` says which of that directory's files are to be committed. The next holder of the
job's lock therefore completes an interrupted commit, and discards everything else. The marker
names the state that the files replace, so that they never replace a backup that the owner restored.

Only an upload commits a call that may still be rejected: the site may vanish and be counted, but
a retry has other limits. That commit is reverted, and repeated if a later retry counts the update.
"""

import contextlib
import errno
import hashlib
import logging
import secrets
import shutil
import threading
from pathlib import Path

from secagg.errors import ConfigurationError
from secagg.site.trainers.state_generations import (
    Generation,
    StateGenerations,
    identify_state,
    link_file,
    list_state_files,
)
from secagg.site.trainers.success_marker import (
    SuccessMarker,
    clear_marker,
    read_marker,
    write_marker,
)
from secagg.site.training import StateView
from secagg.storage.files import create_directory, sync_directory

logger = logging.getLogger(__name__)

_PENDING_PREFIX = "pending-"
_SNAPSHOT_PREFIX = "snapshot-"
_REVERT_PREFIX = "open-call-"
"""The number of the generation to return to follows. Release 0.4.0 had one during each call."""
_LEGACY_FAILURE_MARKER_NAME = "previous-call-failed"


def _read_digests(directory: Path) -> dict[str, bytes]:
    return {name: digest for name, (digest, _) in identify_state(directory).items()}


def _compute_state_id(*directories: Path) -> str:
    """A file of a later directory replaces that of an earlier one."""
    digests = {name: item for path in directories for name, item in _read_digests(path).items()}
    return hashlib.sha256(repr(sorted(digests.items())).encode()).hexdigest()


class StateStore:
    """The saved state of one job. Thread-safe.

    The holder of the job's lock calls `recover_state`, and for each call `begin_call`, any number
    of `record_outcome` and `commit_call`, and `end_call`. If the disk fails, the outcome remains in
    memory, and neither a call nor a snapshot starts from a state that contradicts it.
    """

    def __init__(self, job_directory: Path) -> None:
        self.generations = StateGenerations(job_directory)
        self._directory = self.generations.directory
        self._lock = threading.RLock()
        self._pending_directory = self._create_path(_PENDING_PREFIX)
        self._call_id = ""
        self._needs_recovery = False
        self._has_succeeded = True
        """Whether the latest call's state is to be kept."""
        self._is_call_open = False
        self._base_version: int | None = None
        self._revert_number: int | None = None
        """Once the open call is committed, the generation that it replaced. 0 is no state."""

    def _create_path(self, prefix: str) -> Path:
        return self._directory / f"{prefix}{secrets.token_hex(8)}"

    def recover_state(self) -> None:
        """Complete or discard what the previous holder of the job's lock left."""
        with self._lock:
            self._needs_recovery = True
            self._apply_revert_markers()
            if (legacy_path := self._directory / _LEGACY_FAILURE_MARKER_NAME).exists():
                self._has_succeeded = False
                legacy_path.unlink()
            if paths := {path.name: path for path in self._directory.glob(f"{_PENDING_PREFIX}*")}:
                try:
                    marker = read_marker(self._directory)
                except OSError:
                    if any(map(list_state_files, paths.values())):
                        raise  # The marker may approve these files, so they are not discarded.
                    marker = None
                path = paths.get(marker.directory_name) if marker else None
                if not (marker and path and self._complete_commit(path, marker)):
                    self._has_succeeded = False
            clear_marker(self._directory)
            self._delete_directories(_SNAPSHOT_PREFIX)
            self._replace_pending_directory()
            self.generations.separate_current_files()
            self._needs_recovery = False

    def begin_call(self, base_version: int) -> tuple[StateView, bool]:
        """Return the call's view of the state, and whether the previous call failed."""
        with self._lock:
            self._repair_state()
            self.end_call()
            if self._has_succeeded:
                self._commit_pending_files()  # A thread may save after its call has returned.
            has_failed = not self._has_succeeded
            self.generations.prepare_next_save()
            clear_marker(self._directory)
            with contextlib.suppress(OSError):  # Only a trainer that saves needs the directory.
                create_directory(self._pending_directory)
            self._has_succeeded = False
            self._is_call_open = True
            self._call_id = secrets.token_hex(8)
            self._base_version = base_version
            view = StateView(self.generations.trainer_directory, self._pending_directory)
            return view, has_failed

    def record_outcome(self, *, has_succeeded: bool) -> None:
        """Set what `end_call` does, or the next agent if this one ends. It may change again."""
        with self._lock:
            self._has_succeeded = has_succeeded
            if has_succeeded:
                self._create_marker()
            else:
                clear_marker(self._directory)
                self._repair_state()

    def commit_call(self) -> None:
        """Make the open call's state durable and visible. Idempotent."""
        with self._lock:
            self._repair_state()
            self._has_succeeded = True
            self._commit_pending_files()

    def end_call(self) -> None:
        """Commit or discard the open call's state for good. Idempotent."""
        with self._lock:
            if not self._is_call_open:
                return
            if self._has_succeeded:
                try:
                    self._commit_pending_files()
                except OSError as error:
                    # Only the trainer could free a full volume, and it needs a call for that.
                    is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
                    if not is_full or self._revert_number is not None:
                        raise
                    logger.error("discarding the state of a call that is not counted: %s", error)
                    self._has_succeeded = False
            if not self._has_succeeded:
                clear_marker(self._directory)
                self._repair_state()
                self._replace_pending_directory()
            self._is_call_open = False
            self._revert_number = None

    def read_state_id(self, *, includes_pending: bool = False) -> str:
        with self._lock:
            pending_directories = [self._pending_directory] if includes_pending else []
            return _compute_state_id(self.generations.trainer_directory, *pending_directories)

    def restore_state(self, state_id: str) -> bool:
        """Fail the calls that followed `state_id`. Return False if no generation holds it."""
        with self._lock:
            self._repair_state()
            self.end_call()
            by_state_id: dict[str, Generation | None] = {}
            for generation in self.generations.list_generations():
                with contextlib.suppress(OSError):
                    by_state_id[_compute_state_id(generation.path)] = generation
            by_state_id[_compute_state_id()] = None
            if state_id not in by_state_id:
                return False
            self._has_succeeded = False
            clear_marker(self._directory)
            self._replace_pending_directory()
            self.generations.restore_generation(by_state_id[state_id])
            return True

    def create_snapshot(self) -> StateView:
        """Return the committed state, which no later commit changes. The caller deletes it."""
        with self._lock:
            self._repair_state()
            create_directory(self.generations.trainer_directory)  # The site may have no trainer.
            create_directory(self._directory)
            (path := self._create_path(_SNAPSHOT_PREFIX)).mkdir(mode=0o700)
            try:
                for source_path in list_state_files(self.generations.trainer_directory):
                    link_file(source_path, path / source_path.name)
            except OSError:
                shutil.rmtree(path, ignore_errors=True)
                raise
            return StateView(self.generations.trainer_directory, path, is_snapshot=True)

    def _create_marker(self) -> None:
        path = self._pending_directory
        try:
            current = _read_digests(self.generations.trainer_directory)
            marker = SuccessMarker(path.name, self._call_id, _read_digests(path), current)
            write_marker(self._directory, marker)
        except OSError:
            if list_state_files(path):
                raise

    def _complete_commit(self, directory: Path, marker: SuccessMarker) -> bool:
        """Commit the approved files if none is missing, and each replaces what `marker` names."""
        pending = _read_digests(directory)
        for name, digest in list(pending.items()):
            if not marker.is_file_approved(directory / name, digest):
                (directory / name).unlink()
                del pending[name]
        if not pending:
            return True
        current = _read_digests(self.generations.trainer_directory)
        for name, digest in (marker.approved_digests | pending).items():
            is_current = current.get(name) in (digest, marker.approved_digests.get(name, digest))
            is_replaced = name in pending and current.get(name) == marker.replaced_digests.get(name)
            if not (is_current or is_replaced):
                return False
        self._commit_files(directory)
        return True

    def _commit_pending_files(self) -> None:
        self._create_marker()
        replaced_number = self._commit_files(self._pending_directory)
        if self._is_call_open and self._revert_number is None:
            self._revert_number = replaced_number

    def _commit_files(self, directory: Path) -> int | None:
        """Return the number of the replaced generation, or None if the state is unchanged."""
        if not (paths := list_state_files(directory)):
            return None
        has_state = bool(list_state_files(self.generations.trainer_directory))
        replaced = self.generations.move_files_in(paths, self._base_version)
        sync_directory(directory)
        return (replaced.number if replaced else None) if has_state else 0

    def _replace_pending_directory(self) -> None:
        """An empty directory without the marker tells the next agent of the failure."""
        self._pending_directory = self._create_path(_PENDING_PREFIX)
        self._delete_directories(_PENDING_PREFIX)
        if not self._has_succeeded:
            with contextlib.suppress(OSError):
                self._pending_directory.mkdir(mode=0o700)

    def _delete_directories(self, prefix: str) -> None:
        for path in self._directory.glob(f"{prefix}*"):
            shutil.rmtree(path, ignore_errors=True)

    def _repair_state(self) -> None:
        """Complete a failed recovery, and revert the commit of a call that was rejected."""
        if self._needs_recovery:
            self.recover_state()
        if self._has_succeeded or self._revert_number is None:
            return
        for path in list_state_files(self.generations.trainer_directory):
            if not (pending_path := self._pending_directory / path.name).exists():
                link_file(path, pending_path)
        (self._directory / f"{_REVERT_PREFIX}{self._revert_number}").touch()
        sync_directory(self._directory)
        self._apply_revert_markers()
        self._revert_number = None

    def _is_outdated(self, revert_marker_path: Path, number: int) -> bool:
        """A backup may retain the marker of a call after which later generations were recorded."""
        if not (generations := self.generations.list_generations()):
            return False
        if number:
            return number < generations[-1].number
        return revert_marker_path.stat().st_mtime < generations[-1].path.stat().st_mtime

    def _apply_revert_markers(self) -> None:
        for marker_path in self._directory.glob(f"{_REVERT_PREFIX}*"):
            number = int(marker_path.name.removeprefix(_REVERT_PREFIX))
            if self._needs_recovery and self._is_outdated(marker_path, number):
                marker_path.unlink()
                continue
            generation = Generation(number, self._directory / str(number)) if number else None
            if self._needs_recovery:  # The owner may have replaced the files since then.
                self.generations.copy_interrupted_state(generation)
            try:
                self.generations.install_generation(generation)
            except ConfigurationError as error:
                logger.error("cannot revert the state of a failed call: %s", error)
            self._has_succeeded = False
            marker_path.unlink()
            sync_directory(self._directory)
