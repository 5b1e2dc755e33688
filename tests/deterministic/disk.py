"""A machine's disk: real files in memory, with simulated latency, durability and corruption."""

import errno
import fcntl
import os
import shutil
import stat
from pathlib import Path

HEALTHY_FSYNC_SECONDS = 0.002
_OPERATIONS_PER_FSYNC = 9
_MAX_DIRTY_SECONDS = 30.0


class Disk:
    def __init__(self, scheduler, directory):
        self._scheduler, self.directory = scheduler, directory
        self.fsync_seconds, self.stalled_until, self.full_until = HEALTHY_FSYNC_SECONDS, 0.0, 0.0
        self._bytes_per_second = self._operations_per_second = None
        self._queued_bytes, self._free_at = 0, 0.0
        self.destroyed_names = set()
        """Durable files that an injected fault has deleted or corrupted."""
        self.loops_by_locked_descriptor = {}
        self.lock_directory = directory
        """It contains every file that this machine's processes lock."""
        self._synced_sizes, self._synced_entries = {}, {}
        directory.mkdir(parents=True, exist_ok=True)
        self.sync_all_files()

    def sync_all_files(self):
        for path in (self.directory, *self.directory.rglob("*")):
            self._record_sync(path)

    def set_limits(self, bytes_per_second, operations_per_second=100):
        """A throttled disk serves its writes in order. `bytes_per_second=None` ends the limits."""
        self._bytes_per_second = bytes_per_second
        self._operations_per_second = operations_per_second
        self._free_at = self._scheduler.now

    def count_device_bytes(self):
        """Only a throttled disk has a counter."""
        if self._bytes_per_second is None:
            return None
        pending_seconds = max(0.0, self._free_at - self._scheduler.now)
        return self._queued_bytes - pending_seconds * self._bytes_per_second

    def _enqueue_bytes(self, size):
        self._queued_bytes += size
        self._free_at = max(self._free_at, self._scheduler.now) + size / self._bytes_per_second

    def charge_buffered_write(self, loop, size):
        """Write-back starts at once. The writer blocks only while too many bytes are dirty."""
        if self._bytes_per_second is not None:
            self._enqueue_bytes(size)
            loop.block_thread(0.0, not_before=self._free_at - _MAX_DIRTY_SECONDS)

    def charge_write(self, loop, seconds=0.0):
        if self.full_until > self._scheduler.now:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        loop.block_thread(seconds, not_before=self.stalled_until)

    def sync_descriptor(self, loop, descriptor):
        self.charge_write(loop, self.fsync_seconds)
        if self._bytes_per_second is not None:
            self._enqueue_bytes(self.get_write_size(descriptor))
            loop.block_thread(_OPERATIONS_PER_FSYNC / self._operations_per_second, self._free_at)
        self._record_sync(descriptor)

    def get_write_size(self, descriptor):
        """Each synced file is written whole."""
        return os.fstat(descriptor).st_size

    def _record_sync(self, path_or_descriptor):
        status = os.stat(path_or_descriptor)
        if stat.S_ISDIR(status.st_mode):
            self._synced_entries[status.st_ino] = set(os.listdir(path_or_descriptor))
        else:
            self._synced_sizes[status.st_ino] = status.st_size

    def _has_durable_name(self, path):
        return path.name in self._synced_entries.get(path.parent.stat().st_ino, ())

    def is_durable(self, path):
        """Whether `path` would outlast a power loss whole."""
        if not path.exists():
            return False
        status = path.stat()
        return (
            self._synced_sizes.get(status.st_ino) == status.st_size
            and self._has_durable_name(path)
            and self._has_durable_name(path.parent)
        )

    def list_files(self):
        """Omit temporary files, whose names are random."""
        paths = (path for path in self.directory.rglob("[!.]*") if path.is_file())
        return sorted(path for path in paths if path.stat().st_size)

    def release_locks(self, loop):
        """A dead process keeps its descriptors until the simulation ends, but not its locks."""
        for descriptor, holder in list(self.loops_by_locked_descriptor.items()):
            if holder is loop:
                del self.loops_by_locked_descriptor[descriptor]
                path = Path(f"/proc/self/fd/{descriptor}")
                if path.exists() and path.readlink().is_relative_to(self.lock_directory):
                    fcntl.flock(descriptor, fcntl.LOCK_UN)

    def lose_unsynced_writes(self):
        """Each unsynced name may vanish, and each unsynced tail may be cut short or zeroed."""
        generator = self._scheduler.generator
        for path in self.list_files():
            status = path.stat()
            synced_size = min(self._synced_sizes.get(status.st_ino, 0), status.st_size)
            is_named = self._has_durable_name(path) and (
                path.parent == self.directory or self._has_durable_name(path.parent)
            )
            if not is_named and generator.random() < 0.5:
                path.unlink()
            elif synced_size < status.st_size:
                # A new inode, because truncating a dead process's mapping would raise SIGBUS.
                data = path.read_bytes()[: generator.randint(synced_size, status.st_size)]
                path.unlink()
                path.write_bytes(data.ljust(generator.choice([0, status.st_size]), b"\0"))
        self.sync_all_files()

    def flip_bit(self, path):
        """The change is visible through existing mappings, as a fault of memory would be."""
        generator = self._scheduler.generator
        self.destroyed_names.add(path.name)
        with path.open("r+b") as file:
            offset = generator.randrange(path.stat().st_size)
            file.seek(offset)
            value = file.read(1)[0] ^ 1 << generator.randrange(8)
            file.seek(offset)
            file.write(bytes([value]))

    def erase_files(self):
        self.destroyed_names.update(path.name for path in self.list_files())
        shutil.rmtree(self.directory)
        self.directory.mkdir()
        self._record_sync(self.directory)
