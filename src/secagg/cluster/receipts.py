"""How a single replica learns from its sites that its disk was rolled back.

It authenticates each head that it announces, and a site keeps that receipt. The key is outside the
data directory, so a receipt for a version that the ledger lacks proves a loss, and no site can
forge one. `recover` and `restore` accept the loss by changing the key's salt.
"""

import asyncio
import contextlib
import hmac
import os
from pathlib import Path

from secagg.configuration import NodeDirectory
from secagg.errors import UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.storage.files import write_durably
from secagg.storage.ledger.directory import open_node_ledger

POLL_SECONDS = 0.5
_VERSION_BYTES = 8
_TAG_BYTES = 16
_SUCCESSOR_TAG_SUFFIXES = ("successor", "successor-copy")


def is_single_replica(directory: NodeDirectory) -> bool:
    return directory.config.is_replica and len(directory.config.replicas) == 1


def _get_path(directory: NodeDirectory, suffix: str) -> Path:
    """The files keep the names that they had beside the SQLite store of earlier releases."""
    return directory.sqlite_path.with_name(f"{directory.sqlite_path.name}.{suffix}")


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


def list_acceptance_paths(directory: NodeDirectory) -> list[Path]:
    """Return the files of `invalidate_receipts` and `write_successor_tag`."""
    return [_get_path(directory, suffix) for suffix in ("salt", *_SUCCESSOR_TAG_SUFFIXES)]


def invalidate_receipts(directory: NodeDirectory) -> None:
    write_durably(_get_path(directory, "salt"), os.urandom(16))


def invalidate_job_receipts(directory: NodeDirectory) -> None:
    """A store of a release without jobs may follow a downgrade, which has given up every job."""
    write_durably(_get_path(directory, "job-salt"), os.urandom(16))


def create_history_tag(directory: NodeDirectory) -> str:
    """Return a value that changes whenever any job's receipts become invalid."""
    salts = b" ".join(_read_file(_get_path(directory, suffix)) for suffix in ("salt", "job-salt"))
    return hmac.digest(directory.key_path.read_bytes(), b"history" + salts, "sha256").hex()


def _compute_successor_tag(directory: NodeDirectory) -> bytes:
    return hmac.digest(directory.key_path.read_bytes(), b"successor", "sha256")


def write_successor_tag(directory: NodeDirectory) -> None:
    """Record that `recover` or `restore` has accepted this ledger under this key."""
    for suffix in _SUCCESSOR_TAG_SUFFIXES:
        write_durably(_get_path(directory, suffix), _compute_successor_tag(directory))


def _has_successor_tag(directory: NodeDirectory) -> bool:
    """Either copy suffices. A failed read is no evidence of earlier data, and returns True."""
    try:
        tags = (_read_file(_get_path(directory, suffix)) for suffix in _SUCCESSOR_TAG_SUFFIXES)
        return _compute_successor_tag(directory) in tags
    except OSError:
        return True


def _read_head_version(directory: NodeDirectory, job: str) -> int:
    """Return -1 without a ledger. A running core deletes no entry that has published a version."""
    ledger = open_node_ledger(directory)
    entries = filter(None, map(ledger.read_entry, reversed(ledger.list_ids())))
    state = next((entry.states[job] for entry in entries if job in entry.states), None)
    return upgrade_state(state).state.head_manifest.version if state else -1


class HeadReceipts:
    """Of one job. Those of the default job also check the stored receipts of the others."""

    def __init__(self, directory: NodeDirectory, job: str = DEFAULT_JOB) -> None:
        self._directory, self._job = directory, job
        suffix = "" if job == DEFAULT_JOB else f".{job}"
        self._path = _get_path(directory, f"receipt{suffix}")
        self._other_jobs: dict[str, HeadReceipts] = {}
        salt = _read_file(_get_path(directory, "salt")) + suffix.encode()
        if job != DEFAULT_JOB:
            salt += _read_file(_get_path(directory, "job-salt"))
        self._key = hmac.digest(directory.key_path.read_bytes(), b"head receipt" + salt, "sha256")
        self._stored_version = 0

    def create_receipt(self, version: int) -> bytes:
        encoded = version.to_bytes(_VERSION_BYTES)
        return encoded + hmac.digest(self._key, encoded, "sha256")[:_TAG_BYTES]

    def _decode_version(self, receipt: bytes) -> int:
        """Return 0 for an invalid receipt."""
        version = int.from_bytes(receipt[:_VERSION_BYTES])
        return version if hmac.compare_digest(receipt, self.create_receipt(version)) else 0

    def store_receipt(self, receipt: bytes, head_version: int) -> None:
        """Leave a later receipt for the supervisor, because a worker's `head_version` may lag."""
        if (version := self._decode_version(receipt)) > max(head_version, self._stored_version):
            with contextlib.suppress(OSError):  # The site sends it again.
                write_durably(self._path, receipt)
                self._stored_version = version

    async def find_rollback(self) -> str | None:
        """Return why the replica must not serve, if the ledger lacks the receipt's version."""
        marker_path = self._directory.successor_marker_path
        with contextlib.suppress(OSError, UnavailableError):
            if marker_path.exists() and not (
                self._directory.ledger_directory.exists() and _has_successor_tag(self._directory)
            ):
                return (  # Its new key verifies no receipt.
                    "this successor of the only replica may lack versions. Stop it. If the "
                    "previous `data` directory is here or can be moved here, run `secagg "
                    "coordinator recover`, which keeps its versions. If it is lost or older than "
                    "the backup, run `secagg restore`. To serve without either, delete "
                    f"{marker_path}"
                )
            for path in self._path.parent.glob(f"{self._path.name}.*"):
                if (job := path.suffix[1:]) not in self._other_jobs:
                    self._other_jobs[job] = HeadReceipts(self._directory, job)
            for receipts in (self, *self._other_jobs.values()):
                if reason := await receipts._find_lost_version():
                    return reason
        return None

    async def _find_lost_version(self) -> str | None:
        version = self._decode_version(_read_file(self._path))
        if version <= self._stored_version:
            return None
        if await asyncio.to_thread(_read_head_version, self._directory, self._job) < version:
            return (
                f"a site has shown that this replica published version {version}"
                f"{format_job_suffix(self._job)}, which its disk lacks. Stop it, and put back the "
                "current disk, or accept the loss with `secagg coordinator recover` or "
                "`secagg restore`"
            )
        self._stored_version = version
        return None

    async def wait_for_rollback(self) -> str:
        while not (reason := await self.find_rollback()):
            await asyncio.sleep(POLL_SECONDS)
        return reason
