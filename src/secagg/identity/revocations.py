"""The revocations that one directory has learned: a signed file for each, in `revocations/`."""

import asyncio
import contextlib
import logging
import weakref
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from cryptography import x509

from secagg.configuration import ClientDirectory, NodeDirectory
from secagg.errors import ConfigurationError, ProtocolError
from secagg.identity.certificates import PUBLIC_FILE_MODE, compute_key_digest, load_certificate
from secagg.logs import warn_once
from secagg.protocol.credentials import Revocation, verify_revocation
from secagg.protocol.wire import compute_digest
from secagg.storage.files import sync_directory, write_durably

logger = logging.getLogger(__name__)

Disconnect = Callable[[Any], None]


class RevocationSet:
    def __init__(self, directory: ClientDirectory | NodeDirectory) -> None:
        self._directory = directory
        self.entries: dict[bytes, Revocation] = {}
        """By their signed encoding."""
        self._revocation_by_key: dict[bytes, Revocation] = {}
        self._file_names: set[str] = set()
        self._connections: weakref.WeakKeyDictionary[Any, tuple[bytes, Disconnect]] = (
            weakref.WeakKeyDictionary()
        )
        self.reload_files()

    def reload_files(self) -> None:
        """Adopt what other processes have stored."""
        for path in sorted(self._directory.revocation_directory.glob("*.bin")):
            if path.name not in self._file_names:
                try:
                    self._add_entry(path.read_bytes())
                    self._file_names.add(path.name)
                except (OSError, ProtocolError) as error:
                    warn_once(logger, f"ignoring the revocation {path}: {error}")

    async def add_entries(self, signed_revocations: Iterable[bytes]) -> None:
        """They apply at once, even if they cannot be stored. Raises for an invalid signature."""
        new_entries = [entry for entry in signed_revocations if entry not in self.entries]
        for entry in new_entries:
            self._add_entry(entry)
        if new_entries:
            path = self._directory.revocation_directory
            try:
                await asyncio.to_thread(store_revocations, path, new_entries)
            except OSError as error:
                logger.error("cannot store revocations in %s: %s", path, error.strerror)

    def _add_entry(self, signed_revocation: bytes) -> None:
        revocation = verify_revocation(self._directory.config.authority_key, signed_revocation)
        self.entries[signed_revocation] = revocation
        self._revocation_by_key[revocation.key_digest] = revocation
        for connection, (certificate, disconnect) in list(self._connections.items()):
            if self.describe_refusal(certificate):
                del self._connections[connection]
                disconnect(connection)

    def describe_refusal(self, certificate_der: bytes) -> str | None:
        """Return None unless the certificate's key is revoked."""
        if not self._revocation_by_key:
            return None
        return self._describe_revocation(x509.load_der_x509_certificate(certificate_der))

    def describe_own_revocation(self) -> str | None:
        with contextlib.suppress(ConfigurationError):  # The file may be in the middle of a copy.
            if self._revocation_by_key:
                return self._describe_revocation(load_certificate(self._directory.certificate_path))
        return None

    def _describe_revocation(self, certificate: x509.Certificate) -> str | None:
        revocation = self._revocation_by_key.get(compute_key_digest(certificate.public_key()))
        return revocation.describe_refusal() if revocation else None

    def admit_connection(
        self, connection: object, certificate_der: bytes, disconnect: Disconnect
    ) -> str | None:
        """Return the refusal, or None. A later revocation calls `disconnect(connection)`."""
        if connection in self._connections:
            return None
        if (refusal := self.describe_refusal(certificate_der)) is None:
            self._connections[connection] = (certificate_der, disconnect)
        return refusal

    def list_serial_numbers(self) -> list[int]:
        """Return those of the revoked nodes' certificates, in ascending order."""
        nodes = (entry for entry in self.entries.values() if entry.role == "node")
        return sorted({int(number, 16) for entry in nodes for number in entry.serial_numbers})


def store_revocations(path: Path, signed_revocations: Iterable[bytes]) -> None:
    for entry in signed_revocations:
        if not path.exists():
            path.mkdir(exist_ok=True)
            sync_directory(path.parent)
        write_durably(path / f"{compute_digest(entry)[:16].hex()}.bin", entry, PUBLIC_FILE_MODE)


_sets_by_path: weakref.WeakValueDictionary[Path, RevocationSet] = weakref.WeakValueDictionary()


def load_revocations(directory: ClientDirectory | NodeDirectory) -> RevocationSet:
    """All TLS contexts of one directory in a process share the result."""
    path = directory.path.absolute()
    if (revocations := _sets_by_path.get(path)) is None:
        revocations = _sets_by_path[path] = RevocationSet(directory)
    else:
        revocations.reload_files()
    return revocations
