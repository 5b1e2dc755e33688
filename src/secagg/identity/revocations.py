"""The revocations that one directory has learned: a signed file for each, in `revocations/`.

A file's name begins with the digest of the key, which stays refused if the content is unreadable.
The signed roster revokes sites. A restore brings back an earlier roster, so a node also keeps an
empty file for each revoked site key in `revocations/sites/`, named after the key.
"""

import asyncio
import contextlib
import logging
import re
import weakref
from collections.abc import Callable, Iterable, Set
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from secagg.configuration import ClientDirectory, NodeDirectory
from secagg.errors import ConfigurationError, ProtocolError
from secagg.identity.certificates import (
    PUBLIC_FILE_MODE,
    Role,
    compute_key_digest,
    create_subject,
    load_certificate,
)
from secagg.identity.issuance import get_issue_time_ns
from secagg.logs import warn_once
from secagg.protocol.credentials import Revocation, verify_revocation
from secagg.protocol.membership import read_unverified_payload
from secagg.protocol.wire import compute_digest, decode
from secagg.storage.files import sync_directory, write_durably
from secagg.storage.ownership import adopt_parent_owner

logger = logging.getLogger(__name__)

Disconnect = Callable[[Any], None]
_FILE_NAME_PATTERN = re.compile(r"([0-9a-f]{64})-[0-9a-f]{16}\.bin")
_SITE_FILE_NAME_PATTERN = re.compile(r"[0-9a-f]{64}")
_SITE_DIRECTORY_NAME = "sites"
_UNSENT_DIRECTORY_NAME = "unsent"
_UNNAMED_REFUSAL = "the authority has revoked this key"


class RevocationSet:
    """The revoked keys that one node or client directory knows, in memory and on its disk.

    A server passes each connection to `admit_connection`, so that a later revocation also ends it.
    The set only grows, even if a restore returns the cluster to an earlier state.
    """

    def __init__(self, directory: ClientDirectory | NodeDirectory) -> None:
        self._directory = directory
        self.entries: dict[bytes, Revocation] = {}
        """By their signed encoding."""
        self.unstored_entries: set[bytes] = set()
        """Those that apply, but have no readable file under `_get_file_name` yet."""
        self._site_keys: set[bytes] = set()
        self.unstored_site_keys: set[bytes] = set()
        self._refusal_by_key: dict[bytes, str] = {}
        self._latest_entry_by_subject: dict[x509.Name, bytes] = {}
        self._file_names: set[str] = set()
        self._connections: weakref.WeakKeyDictionary[Any, tuple[bytes, Disconnect]] = (
            weakref.WeakKeyDictionary()
        )
        errors = self.reload_files() + self._load_site_keys()
        if errors and isinstance(directory, NodeDirectory):
            raise ConfigurationError(
                f"{errors[0]}. A node does not run without its revocations; replace "
                f"{directory.revocation_directory} with a copy of another node's"
            )

    def reload_files(self) -> list[str]:
        """Adopt what other processes have stored. Return the errors that may hide a revoked key."""
        paths, errors = _list_directory(self._directory.revocation_directory)
        for path in paths:
            if path.match("[!.]*.bin") and path.name not in self._file_names:
                try:
                    self._load_file(path)
                except (OSError, ProtocolError) as error:
                    warn_once(logger, message := f"cannot read the revocation {path}: {error}")
                    if match := _FILE_NAME_PATTERN.fullmatch(path.name):
                        self._refuse_keys([bytes.fromhex(match[1])], _UNNAMED_REFUSAL)
                    else:
                        errors.append(message)
        return errors

    def _load_site_keys(self) -> list[str]:
        directory = self._directory.revocation_directory / _SITE_DIRECTORY_NAME
        paths, errors = _list_directory(directory)
        names = (path.name for path in paths if _SITE_FILE_NAME_PATTERN.fullmatch(path.name))
        self._refuse_site_keys({bytes.fromhex(name) for name in names})
        return errors

    def _refuse_site_keys(self, keys: Set[bytes]) -> None:
        self._site_keys |= keys
        digests = (compute_key_digest(Ed25519PublicKey.from_public_bytes(key)) for key in keys)
        self._refuse_keys(digests, _UNNAMED_REFUSAL)

    async def add_site_keys(self, keys: Set[bytes]) -> None:
        """Like `add_entries`, for the `revoked_keys` of a verified roster."""
        if new_keys := keys - self._site_keys:
            self._refuse_site_keys(new_keys)
            self.unstored_site_keys |= new_keys
        await self._store_items(store_site_keys, self.unstored_site_keys)

    async def _store_items(
        self, store: Callable[[Path, Iterable[bytes]], None], unstored_items: set[bytes]
    ) -> None:
        if items := set(unstored_items):
            path = self._directory.revocation_directory
            try:
                await asyncio.to_thread(store, path, items)
                unstored_items -= items
            except OSError as error:
                warn_once(logger, f"cannot store revocations in {path}: {error.strerror}")

    def _load_file(self, path: Path) -> None:
        entry = path.read_bytes()
        self.apply_entry(entry)
        self._file_names.add(path.name)
        if path.name == (name := _get_file_name(entry)):
            self.unstored_entries.discard(entry)
        else:  # Release 0.2.0 named the file after its content alone.
            with contextlib.suppress(OSError):  # Another process may have renamed it.
                path.rename(path.with_name(name))

    async def add_entries(self, signed_revocations: Iterable[bytes]) -> None:
        """They apply at once, even if they cannot be stored. Raises for an invalid signature.

        Each call also repeats the write of `unstored_entries`.
        """
        for entry in signed_revocations:
            self.apply_entry(entry)
        await self._store_items(store_revocations, self.unstored_entries)

    def apply_entry(self, signed_revocation: bytes) -> None:
        """Refuse its key from now on, without a write. Raises for an invalid signature."""
        if signed_revocation not in self.entries:
            revocation = verify_revocation(self._directory.config.authority_key, signed_revocation)
            self.entries[signed_revocation] = revocation
            self.unstored_entries.add(signed_revocation)
            subject = create_subject(revocation.role, revocation.name)
            latest = self._latest_entry_by_subject.setdefault(subject, signed_revocation)
            if revocation.issued_before_ns > self.entries[latest].issued_before_ns:
                self._latest_entry_by_subject[subject] = signed_revocation
            self._refuse_keys([revocation.key_digest], revocation.describe_refusal())

    def _refuse_keys(self, key_digests: Iterable[bytes], refusal: str) -> None:
        self._refusal_by_key |= dict.fromkeys(key_digests, refusal)
        for connection, (certificate, disconnect) in list(self._connections.items()):
            if self.describe_refusal(certificate):
                del self._connections[connection]
                disconnect(connection)

    def get_min_issue_time_ns(self, role: Role, name: str) -> int:
        """Return the greatest `issued_before_ns` of this holder's revocations, or 0."""
        latest = self._latest_entry_by_subject.get(create_subject(role, name))
        return self.entries[latest].issued_before_ns if latest else 0

    def find_revocation_by_time(self, certificate_der: bytes) -> bytes | None:
        """Return the holder's latest signed revocation, if the certificate was issued before it."""
        return self._find_later_entry(x509.load_der_x509_certificate(certificate_der))

    def _find_later_entry(self, certificate: x509.Certificate) -> bytes | None:
        latest = self._latest_entry_by_subject.get(certificate.subject)
        if latest and get_issue_time_ns(certificate) < self.entries[latest].issued_before_ns:
            return latest
        return None

    def describe_refusal(self, certificate_der: bytes) -> str | None:
        """Return None unless the certificate's key is revoked."""
        if not self._refusal_by_key:
            return None
        return self._describe_revocation(x509.load_der_x509_certificate(certificate_der))

    def describe_own_revocation(self) -> str | None:
        with contextlib.suppress(ConfigurationError):  # The file may be in the middle of a copy.
            if self._refusal_by_key:
                return self._describe_revocation(load_certificate(self._directory.certificate_path))
        return None

    def _describe_revocation(self, certificate: x509.Certificate) -> str | None:
        if entry := self._find_later_entry(certificate):
            return self.entries[entry].describe_refusal()
        return self._refusal_by_key.get(compute_key_digest(certificate.public_key()))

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


def _list_directory(path: Path) -> tuple[list[Path], list[str]]:
    """Return the entries and the errors."""
    try:
        return sorted(path.iterdir()), []
    except FileNotFoundError:
        return [], []
    except OSError as error:
        return [], [f"cannot list {path}: {error.strerror}"]


def _create_directory(path: Path) -> None:
    path.mkdir(exist_ok=True)
    adopt_parent_owner(path)
    sync_directory(path.parent)


def store_site_keys(path: Path, keys: Iterable[bytes]) -> None:
    if names := [key.hex() for key in keys]:
        _create_directory(path)
        _create_directory(site_directory := path / _SITE_DIRECTORY_NAME)
        for name in names:
            (site_directory / name).touch(PUBLIC_FILE_MODE)
        sync_directory(site_directory)


def _get_file_name(signed_revocation: bytes) -> str:
    key_digest = decode(read_unverified_payload(signed_revocation), Revocation).key_digest
    return f"{key_digest.hex()}-{compute_digest(signed_revocation)[:8].hex()}.bin"


def store_revocations(path: Path, signed_revocations: Iterable[bytes]) -> None:
    for entry in signed_revocations:
        _create_directory(path)
        write_durably(path / _get_file_name(entry), entry, PUBLIC_FILE_MODE)


def store_unsent_revocations(path: Path, signed_revocations: Iterable[bytes]) -> None:
    """Only a restore or a recovery applies these, because it needs no earlier voter."""
    for entry in signed_revocations:
        _create_directory(path)
        store_revocations(path / _UNSENT_DIRECTORY_NAME, [entry])


def read_unsent_revocations(directory: NodeDirectory) -> list[bytes]:
    paths = sorted((directory.revocation_directory / _UNSENT_DIRECTORY_NAME).glob("[!.]*.bin"))
    entries = []
    for path in paths:
        try:
            entries.append(path.read_bytes())
            verify_revocation(directory.config.authority_key, entries[-1])
        except (OSError, ProtocolError) as error:
            raise ConfigurationError(
                f"cannot read the revocation {path}: {error}. Delete it, and run "
                "`secagg authority sync` as soon as the cluster runs"
            ) from None
    return entries


_sets_by_path: weakref.WeakValueDictionary[Path, RevocationSet] = weakref.WeakValueDictionary()


def load_revocations(directory: ClientDirectory | NodeDirectory) -> RevocationSet:
    """All TLS contexts of one directory in a process share the result."""
    path = directory.path.absolute()
    if (revocations := _sets_by_path.get(path)) is None:
        revocations = _sets_by_path[path] = RevocationSet(directory)
    else:
        revocations.reload_files()
    return revocations
