"""The interface of the consensus store: small records with compare-and-swap transactions."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from secagg.errors import SecaggError, UnavailableError

MAX_OPERATION_COUNT = 128
"""etcd's default limit on the comparisons, and on the writes, of one transaction."""

MAX_TRANSACTION_BYTES = 1 << 20
"""Limit on the keys and values of one transaction, below etcd's request limit of 1.5 MiB."""


@dataclass(frozen=True, slots=True)
class Record:
    key: str
    value: bytes
    revision: int
    """The store revision of the transaction that last wrote `key`. Always positive."""


class ConflictError(SecaggError):
    """A key of `expected_revisions` has another revision."""


class ChecksumError(UnavailableError):
    """The record of `key` is corrupt. In a range, it is the first such record."""

    def __init__(self, message: str, key: str, unverified_value: bytes = b"") -> None:
        super().__init__(message)
        self.key, self.unverified_value = key, unverified_value


class Store(Protocol):
    """Every method raises `UnavailableError` if the store does not answer.

    A read with `linearizable=False` needs no quorum and may return stale records.
    """

    async def get(self, key: str, *, linearizable: bool = True) -> Record | None: ...

    async def list_range(
        self, start: str, end: str, *, limit: int, linearizable: bool = True
    ) -> list[Record]:
        """Return the first `limit` records with `start <= key < end`, all from one revision."""

    async def commit(
        self,
        expected_revisions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deletes: Sequence[str] = (),
    ) -> int:
        """Apply `puts` and `deletes` atomically and return the new revision of the put keys.

        Each key of `expected_revisions` must have that revision; 0 means that it is absent.
        The caller must read again after either error. After `UnavailableError` the outcome is
        unknown, and the transaction may still be applied later. `ConflictError` may be caused by
        an earlier copy of this same transaction, which an implementation may send twice.
        """

    async def close(self) -> None: ...


async def list_intact_records(
    store: Store, start: str, end: str, *, limit: int
) -> tuple[list[Record], list[str]]:
    """Return the first `limit` intact records of the range, and the corrupt keys that were skipped.

    The records may be from several revisions.
    """
    records: list[Record] = []
    corrupt_keys: list[str] = []
    while len(records) < limit:
        try:
            records += await store.list_range(start, end, limit=limit - len(records))
            break
        except ChecksumError as error:
            if not start <= error.key < end:  # The key itself is corrupt, so it gives no position.
                raise
            records += await store.list_range(start, error.key, limit=limit - len(records))
            corrupt_keys.append(error.key)
            start = error.key + "\0"
    return records, corrupt_keys


def validate_transaction(
    expected_revisions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str]
) -> None:
    """Raise `ValueError` for a transaction that etcd would refuse, so that all stores agree."""
    operation_count = max(len(expected_revisions), len(puts) + len(deletes))
    if operation_count > MAX_OPERATION_COUNT:
        raise ValueError(
            f"transaction has operation_count={operation_count}, "
            f"expected at most {MAX_OPERATION_COUNT}"
        )
    byte_count = sum(len(key.encode()) for key in (*expected_revisions, *puts, *deletes))
    byte_count += sum(len(value) for value in puts.values())
    if byte_count > MAX_TRANSACTION_BYTES:
        raise ValueError(
            f"transaction has byte_count={byte_count}, expected at most {MAX_TRANSACTION_BYTES}"
        )
    if overlapping_keys := sorted(puts.keys() & set(deletes)):
        raise ValueError(f"transaction both puts and deletes keys={overlapping_keys}")


def create_conflict_error(expected_revisions: Mapping[str, int]) -> ConflictError:
    return ConflictError(f"comparison failed for expected_revisions={dict(expected_revisions)}")
