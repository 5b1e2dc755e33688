"""The highest version that commands have reported for a client directory."""

import fcntl
from dataclasses import dataclass
from pathlib import Path

from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError
from secagg.protocol import wire
from secagg.storage.files import write_durably


class _Record(wire.Document, frozen=True):
    highest_version: int = 0
    pinned_version: int | None = None
    pinned_digest: bytes | None = None
    """The digest of the newest manifest seen. A status report has a version but no digest."""


@dataclass(frozen=True)
class Watermark:
    directory: ClientDirectory

    @property
    def path(self) -> Path:
        return self.directory.data_directory / "reported-version.bin"

    def _read_record(self) -> _Record:
        try:
            return wire.decode(self.path.read_bytes(), _Record)
        except FileNotFoundError:
            return _Record()
        except ProtocolError as error:
            raise ProtocolError(f"{self.path} is corrupt ({error}); delete it") from None

    def read_version(self) -> int:
        return self._read_record().highest_version

    def read_pinned_version(self) -> int | None:
        return self._read_record().pinned_version

    def verify_manifest(self, version: int, digest: bytes) -> None:
        record = self._read_record()
        if version == record.pinned_version and digest != record.pinned_digest:
            raise ProtocolError(
                f"version {version} differs from the one recorded in {self.path}; "
                "the version chain is forked, so contact the operator"
            )

    def advance(self, version: int, digest: bytes | None = None) -> None:
        self.path.parent.mkdir(mode=0o700, exist_ok=True)
        with self.path.with_suffix(".lock").open("a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            old = self._read_record()
            pin: tuple[int | None, bytes | None] = (old.pinned_version, old.pinned_digest)
            if digest and (old.pinned_version is None or version > old.pinned_version):
                pin = (version, digest)
            record = _Record(max(version, old.highest_version), *pin)
            if record != old:
                write_durably(self.path, wire.encode(record))
