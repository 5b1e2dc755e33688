"""The highest version that a client directory has seen, through commands or as a running site."""

import fcntl
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError, SecaggError
from secagg.protocol import wire
from secagg.protocol.incarnation import RecoveryMark
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.reads import ReadPosition
from secagg.site.models.model_cache import list_model_files
from secagg.site.rounds.guard import open_guard, read_guard_state
from secagg.storage.files import (
    CorruptFileError,
    create_directory,
    get_inherited_mode,
    read_state_file,
    sync_directory,
    write_state_file,
)
from secagg.storage.ownership import preserve_owner


class WatermarkError(SecaggError):
    """The directory cannot store what it has seen."""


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
    tags_nonce: bytes | None = None
    """The recovery nonce of that list's history. None if an earlier release recorded the list."""

    def is_tag_history_replaced(self, position: ReadPosition) -> bool:
        """Two restores of one backup use the same sequence numbers, so those cannot decide."""
        is_recovered = position.recovery.nonce not in (b"", self.tags_nonce)
        return position.is_confirmed and is_recovered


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

    def _update_record(self, update: Callable[[_Record], _Record]) -> None:
        if update(record := self._read_record()) == record:
            return
        try:
            with preserve_owner(self.directory.data_directory):
                create_directory(self.path.parent, get_inherited_mode(self.path.parent, 0o700))
                with self.path.with_suffix(".lock").open("a") as lock_file:
                    fcntl.flock(lock_file, fcntl.LOCK_EX)
                    data = wire.encode(update(self._read_record()))
                    write_state_file(self.path, data, get_inherited_mode(self.path, 0o600))
        except OSError as error:
            raise WatermarkError(
                f"cannot write {self.path}: {error.strerror}. {self.directory.data_directory} "
                "must be writable, because it keeps later reads from going back"
            ) from None

    def record_version(self, version: int, digest: bytes | None = None) -> None:
        def update_record(record: _Record) -> _Record:
            pin = record.pin
            if digest and (pin is None or version > pin[0]):
                pin = (version, digest)
            return replace(record, highest_version=max(version, record.highest_version), pin=pin)

        self._update_record(update_record)

    def precedes_recorded_tags(self, position: ReadPosition) -> bool:
        record = self._read_record()
        is_lower = position.sequence_number < record.tags_changed_at
        return is_lower and not record.is_tag_history_replaced(position)

    def record_tag_change(self, changed_at: int, position: ReadPosition) -> None:
        def update_record(record: _Record) -> _Record:
            if changed_at > record.tags_changed_at or record.is_tag_history_replaced(position):
                nonce = position.recovery.nonce
                return replace(record, tags_changed_at=changed_at, tags_nonce=nonce)
            return record

        self._update_record(update_record)

    def record_recovery(self, mark: RecoveryMark) -> None:
        """A majority of the replicas must follow `mark`."""
        Watermark(self.directory)._update_record(
            lambda old: old if old.recovery.nonce == mark.nonce else replace(old, recovery=mark)
        )

    def is_superseded(self, mark: RecoveryMark) -> bool:
        """Whether a recorded recovery has ended the history of `mark`."""
        return Watermark(self.directory)._read_record().recovery.supersedes(mark)

    def may_be_discarded(self, mark: RecoveryMark, version: int, digest: bytes) -> bool:
        """Whether this head precedes a recorded recovery, and is not known to have survived it."""
        is_kept = version == 0 or (version, digest) in self.list_pins()
        return not is_kept and self.is_superseded(mark)

    def reset_version(self, version: int, digest: bytes) -> None:
        self._update_record(lambda old: _Record(version, (version, digest), old.recovery))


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
