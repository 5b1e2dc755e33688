"""The highest version that a client directory has seen, through commands or as a running site."""

import contextlib
import fcntl
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError
from secagg.protocol import wire
from secagg.protocol.incarnation import RecoveryMark
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.site.models.model_cache import list_model_files
from secagg.site.rounds.guard import open_guard, read_guard_state
from secagg.storage.files import (
    CorruptFileError,
    create_directory,
    read_state_file,
    sync_directory,
    write_state_file,
)
from secagg.storage.ownership import preserve_owner


class _Record(wire.Document, frozen=True):
    highest_version: int = 0
    """May exceed the pinned version, because a status report has no digest."""
    pin: tuple[int, bytes] | None = None
    """The version and the digest of the newest manifest seen."""
    recovery: RecoveryMark = RecoveryMark()
    """Of the last history in which a majority of the replicas was seen. A recovery concerns all
    jobs, so only the record of the default job has it."""
    tags_changed_at: int = 0
    """The highest `TagList.changed_at` seen."""


@dataclass(frozen=True)
class Watermark:
    """What one client directory has seen of one job's chain, so that no later read goes back (P5).

    It combines the commands' own file with the guard of a site that runs in the directory. A *pin*
    is a version with its manifest digest, which every later chain must contain. Only `accept-loss`
    lowers either.
    """

    directory: ClientDirectory
    job: str = DEFAULT_JOB

    @property
    def path(self) -> Path:
        return self.directory.get_job_directory(self.job) / "reported-version.bin"

    def _read_record(self) -> _Record:
        try:
            return wire.decode(read_state_file(self.path), _Record)
        except FileNotFoundError:
            return _Record()
        except (CorruptFileError, ProtocolError) as error:
            raise ProtocolError(f"{self.path} is corrupt ({error}); delete it") from None

    def read_version(self) -> int:
        return max([self._read_record().highest_version, *(pin[0] for pin in self.list_pins())])

    def list_pins(self) -> list[tuple[int, bytes]]:
        """Return versions and manifest digests that every later chain must contain."""
        pins = [pin] if (pin := self._read_record().pin) else []
        site_state = read_guard_state(self.directory.data_directory, self.job)
        if site_state.version_digest:
            pins.append((site_state.version, site_state.version_digest))
        return pins

    @contextlib.contextmanager
    def _lock_record(self) -> Iterator[None]:
        create_directory(self.path.parent)
        with (
            preserve_owner(self.directory.data_directory),
            self.path.with_suffix(".lock").open("a") as lock_file,
        ):
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            yield

    def record_version(self, version: int, digest: bytes | None = None) -> None:
        with self._lock_record():
            old = self._read_record()
            pin = old.pin
            if digest and (pin is None or version > pin[0]):
                pin = (version, digest)
            record = replace(old, highest_version=max(version, old.highest_version), pin=pin)
            if record != old:
                write_state_file(self.path, wire.encode(record))

    def read_tag_change(self) -> int:
        return self._read_record().tags_changed_at

    def record_tag_change(self, changed_at: int) -> None:
        if changed_at > self.read_tag_change():
            with self._lock_record():
                if changed_at > (record := self._read_record()).tags_changed_at:
                    record = replace(record, tags_changed_at=changed_at)
                    write_state_file(self.path, wire.encode(record))

    def record_recovery(self, mark: RecoveryMark) -> None:
        """A majority of the replicas must follow `mark`."""
        shared = Watermark(self.directory)
        if mark.nonce != shared._read_record().recovery.nonce:
            with shared._lock_record():
                record = replace(shared._read_record(), recovery=mark)
                write_state_file(shared.path, wire.encode(record))

    def may_be_discarded(self, mark: RecoveryMark, version: int, digest: bytes) -> bool:
        """Whether this head precedes a recorded recovery, and is not known to have survived it."""
        is_kept = version == 0 or (version, digest) in self.list_pins()
        return not is_kept and Watermark(self.directory)._read_record().recovery.supersedes(mark)

    def reset_version(self, version: int, digest: bytes) -> None:
        with self._lock_record():
            record = _Record(version, (version, digest), self._read_record().recovery)
            write_state_file(self.path, wire.encode(record))


async def accept_lost_versions(
    directory: ClientDirectory, version: int, digest: bytes, job: str = DEFAULT_JOB
) -> int:
    """Make a stopped site, or an operator directory, follow the chain through this manifest.

    Returns the highest version that it had seen. A site keeps its record of attempts, policies
    and rosters, and its model, which may be the last copy of a lost version. After each step the
    directory is pinned to the old chain or to the new one, so an interrupted call can be repeated.
    """
    watermark, job_directory = Watermark(directory, job), directory.get_job_directory(job)
    with (
        preserve_owner(directory.data_directory),
        open_guard(directory.data_directory, job) as guard,
    ):
        previous_version = watermark.read_version()
        kept_directory = job_directory / "lost-versions"
        for file in list_model_files(job_directory / "model"):
            if file.version > version or guard.state.version_digest != digest:
                create_directory(kept_directory)
                file.path.rename(kept_directory / file.path.name)
                sync_directory(kept_directory)
        await guard.reset_version(version, digest)
        watermark.reset_version(version, digest)
    return previous_version
