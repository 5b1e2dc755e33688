"""A replica's etcd directory together with its guard state."""

import asyncio
import contextlib
import errno
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from secagg.cluster.admission import DiskCondition, DiskOrder, GuardState
from secagg.cluster.etcd_database import get_database_path
from secagg.cluster.etcd_process import get_peer_url, runs_etcd_member
from secagg.cluster.etcd_wal import LogPosition, has_log, read_log_position
from secagg.cluster.override_record import OverrideRecord
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.storage.files import (
    CorruptFileError,
    delete_temporary_files,
    lock_directory,
    read_state_file,
    sync_directory,
    write_durably,
    write_state_file,
)


def lock_node_directory(directory: NodeDirectory) -> contextlib.AbstractContextManager[None]:
    message = f"a coordinator is already running in {directory.path}; stop it first"
    return lock_directory(directory.path, message)


def _has_log_or_database(etcd_directory: Path) -> bool:
    return has_log(etcd_directory) or get_database_path(etcd_directory).exists()


class _ReleasedState(msgspec.Struct, frozen=True):
    is_forced: bool = False
    """How 0.1.0 and 0.2.0 marked the disk of an override until a majority had joined it."""


class GuardedDisk:
    def __init__(self, directory: NodeDirectory) -> None:
        self.path = directory.data_directory / "consensus"
        self.etcd_directory = self.path / "etcd"
        self._state_path = self.path / "guard.json"
        self._anchor_path = self.path / "anchor"
        self._name = directory.config.name
        self._peer_url = get_peer_url(directory.config.address)
        self._write_lock = asyncio.Lock()
        self.state = GuardState()
        self.condition = DiskCondition.UNUSABLE
        self.loaded_log_position: LogPosition | None = None
        """From `load_state`. Whoever starts etcd resets it."""
        self._may_have_store = False

    @property
    def has_unranked_log(self) -> bool:
        """Whether the disk may hold writes, although no member can start on it."""
        is_learner = self.state.is_unchecked_copy and not self.state.peer_url
        return self.condition is DiskCondition.UNUSABLE and self._may_have_store and not is_learner

    def load_state(self) -> None:
        """Set `state` and `condition` from the files."""
        self.path.mkdir(parents=True, exist_ok=True)
        delete_temporary_files(self.path)
        try:
            self.state = self.read_state()
            self.loaded_log_position = read_log_position(self.etcd_directory)
            self._may_have_store = _has_log_or_database(self.etcd_directory)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            self.condition, self._may_have_store = DiskCondition.UNUSABLE, True
            return
        has_entries = self.loaded_log_position is not None
        if self.state.is_new:
            # An interrupted first boot leaves a log, in which this member may have voted.
            self.condition = DiskCondition.PRESENT if has_entries else DiskCondition.NEW
        elif not has_entries or self.state.peer_url != self._peer_url:
            self.condition = DiskCondition.UNUSABLE
        elif self.state.file_identity != self._read_file_identity():
            self.condition = DiskCondition.COPIED
        else:
            self.condition = DiskCondition.PRESENT

    async def reload_state(self) -> None:
        async with self._write_lock:
            await asyncio.to_thread(self.load_state)

    def read_state(self) -> GuardState:
        """A corrupt file counts as a missing one."""
        try:
            data = read_state_file(self._state_path)
            state = msgspec.json.decode(data, type=GuardState)
            if msgspec.json.decode(data, type=_ReleasedState).is_forced:
                state = replace(state, member_names=frozenset({self._name}), voter_count=1)
        except (FileNotFoundError, CorruptFileError, msgspec.DecodeError, UnicodeDecodeError):
            return GuardState()
        if state.format_version != GuardState().format_version:
            raise ConfigurationError(
                f"{self._state_path} has format_version={state.format_version}, "
                f"expected {GuardState().format_version}; upgrade secagg"
            )
        return state

    def _read_file_identity(self) -> tuple[int, int] | None:
        try:
            status = self._anchor_path.stat()
        except FileNotFoundError:
            return None
        return status.st_ino, status.st_ctime_ns

    def write_state(self, state: GuardState) -> None:
        write_state_file(self._state_path, msgspec.json.encode(state))
        self.state = state

    async def update_state(self, transform: Callable[[GuardState], GuardState]) -> None:
        """Durably replace `state` with `transform(state)`, which runs on a worker thread."""

        async def run_update() -> None:
            async with self._write_lock:
                state = await asyncio.to_thread(transform, self.state)
                if state != self.state:
                    await asyncio.to_thread(self.write_state, state)

        # A cancelled caller must not release the lock while the thread still writes.
        await asyncio.shield(run_update())

    async def is_unchanged(self) -> bool:
        """Return whether the files are still the ones that this supervisor verified."""
        async with self._write_lock:
            return await asyncio.to_thread(
                lambda: (
                    has_log(self.etcd_directory)
                    and self._read_file_identity() == self.state.file_identity
                    and self.read_state().revision >= self.state.revision
                )
            )

    def claim_files(self, state: GuardState) -> GuardState:
        """Return `state` bound to the current files and address."""
        if self._read_file_identity() != state.file_identity:
            write_durably(self._anchor_path, os.urandom(16))
            for path in (self.etcd_directory, *self.path.parents[:2]):
                sync_directory(path)
        identity = self._read_file_identity() or (0, 0)
        return replace(state, is_new=False, peer_url=self._peer_url, file_identity=identity)

    def discard_log(self) -> None:
        """Move the etcd directory to `etcd.discarded`, where no unchecked copy replaces a log."""
        discarded_directory = self.path / "etcd.discarded"
        keeps_earlier_log = self.state.is_unchecked_copy and _has_log_or_database(
            discarded_directory
        )
        if _has_log_or_database(self.etcd_directory) and not keeps_earlier_log:
            shutil.rmtree(discarded_directory, ignore_errors=True)
            self.etcd_directory.rename(discarded_directory)
        shutil.rmtree(self.etcd_directory, ignore_errors=True)
        sync_directory(self.path)


def prepare_first_boot(directory: NodeDirectory) -> None:
    """Mark the data directory as new, which distinguishes it from a wiped one.

    Call this only when the cluster is created, never for a replacement machine.
    """
    if not runs_etcd_member(directory.config):
        return
    disk = GuardedDisk(directory)
    disk.load_state()
    if has_log(disk.etcd_directory):
        raise ConfigurationError(f"{directory.data_directory} already holds a cluster's state")
    disk.write_state(GuardState(is_new=True))
    sync_directory(directory.data_directory)
    sync_directory(directory.path)


def accept_local_state(
    directory: NodeDirectory,
    superseded_generation: int = 0,
    version_count: int = 0,
    source_order: DiskOrder | None = None,
) -> None:
    """Declare this stopped replica's disk authoritative after the loss of the quorum.

    Its log must already be that of a cluster of one, so that a start, however often it is repeated,
    overrides nothing. Every other replica discards its own log and rejoins. Writes that this disk
    does not hold are lost.
    """
    if not runs_etcd_member(directory.config):
        raise ConfigurationError(f"{directory.path} is not a replica of a replicated cluster")
    with lock_node_directory(directory):
        disk = GuardedDisk(directory)
        disk.load_state()
        if (log_position := read_log_position(disk.etcd_directory)) is None:
            raise ConfigurationError(
                f"{disk.etcd_directory} holds no readable log; choose another replica or restore "
                "a backup of the data directory first"
            )
        # The clock orders this override after one that a restored backup does not know of.
        known_generation = max(disk.state.generation, superseded_generation)
        generation = max(known_generation + 1, time.time_ns() // 1_000_000)
        state = GuardState(
            generation=generation,
            source_order=source_order,
            history_id=disk.state.history_id,
            log_index=log_position[1],
            version_count=version_count,
            barrier_position=(0, 1),  # After a learner's empty record, and before any barrier.
            member_names=frozenset({directory.config.name}),
            voter_count=1,
        )
        disk.write_state(disk.claim_files(state))
        OverrideRecord(directory.config, generation).create_file()
