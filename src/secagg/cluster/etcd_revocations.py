"""The certificate revocation list (CRL) of an etcd member.

etcd compares the serial number of each incoming connection's certificate with the file, and
verifies neither the file's signature nor its dates. So a node builds its own from the revocations
that the authority signed. etcd reads the file at each handshake, but never checks an open
connection again, so only a restart disconnects a revoked key.
"""

import asyncio
import contextlib
from datetime import UTC, datetime
from pathlib import Path
from typing import NoReturn

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.concurrency import sleep_aligned
from secagg.configuration import NodeDirectory
from secagg.identity.certificates import create_subject
from secagg.identity.revocations import load_revocations
from secagg.storage.files import write_durably

POLL_SECONDS = 0.5
_FILE_CHECK_POLL_COUNT = 8
"""Between checks of a file that this process has no reason to rewrite."""
_ISSUED_AT = datetime(2020, 1, 1, tzinfo=UTC)
_EXPIRES_AT = datetime(9999, 1, 1, tzinfo=UTC)


class EtcdRevocationList:
    def __init__(self, directory: NodeDirectory, path: Path) -> None:
        self._config, self._path = directory.config, path
        self._revocations = load_revocations(directory)
        self._serial_numbers: list[int] = []

    async def prepare_flags(self) -> list[str]:
        """Write the current list, even an empty one, and return the flags that name it."""
        self._serial_numbers = self._revocations.list_serial_numbers()
        await asyncio.to_thread(self._update_file, self._serial_numbers)
        return [f"--client-crl-file={self._path}", f"--peer-crl-file={self._path}"]

    async def update_file_forever(self) -> NoReturn:
        """Raise `OSError` if the file is out of date and cannot be written."""
        stored_numbers = self._serial_numbers
        while True:
            for _ in range(_FILE_CHECK_POLL_COUNT):
                await sleep_aligned(POLL_SECONDS)
                if self._revocations.list_serial_numbers() != stored_numbers:
                    break
            stored_numbers = self._revocations.list_serial_numbers()
            await asyncio.to_thread(self._update_file, stored_numbers)

    def _update_file(self, serial_numbers: list[int]) -> None:
        """An unchanged list needs no write, so it does not fail on a full disk.

        The bytes are compared, because etcd refuses damaged files that this library still parses.
        """
        encoded_list = self._encode_list(serial_numbers)
        with contextlib.suppress(OSError):
            if self._path.read_bytes() == encoded_list:
                return
        write_durably(self._path, encoded_list)

    def _encode_list(self, serial_numbers: list[int]) -> bytes:
        """Equal lists have equal bytes, because the dates and the Ed25519 key are constants."""
        entries = [
            x509.RevokedCertificateBuilder(number, _ISSUED_AT).build() for number in serial_numbers
        ]
        builder = x509.CertificateRevocationListBuilder(
            create_subject("node", self._config.name), _ISSUED_AT, _EXPIRES_AT, [], entries
        )
        signed_list = builder.sign(Ed25519PrivateKey.from_private_bytes(bytes(32)), None)
        return signed_list.public_bytes(serialization.Encoding.DER)

    async def wait_for_change(self) -> set[str]:
        """Return the names of the nodes that have been revoked since `prepare_flags`."""
        while self._revocations.list_serial_numbers() == self._serial_numbers:
            await sleep_aligned(POLL_SECONDS)
        return {
            entry.name
            for entry in self._revocations.entries.values()
            if any(int(number, 16) not in self._serial_numbers for number in entry.serial_numbers)
        }
