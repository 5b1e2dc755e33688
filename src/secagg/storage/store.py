"""The interface of the store that orders commits: small records with compare-and-swap."""

from dataclasses import dataclass
from typing import Protocol

from secagg.errors import SecaggError

MAX_VALUE_BYTES = 1 << 20
"""The limit on a value, below etcd's request limit of 1.5 MiB."""


@dataclass(frozen=True, slots=True)
class Record:
    value: bytes
    revision: int
    """The store revision of the transaction that last wrote the key. Always positive."""


class ConflictError(SecaggError):
    """The key has another revision than `expected_revision`."""

    def __init__(self, key: str, expected_revision: int) -> None:
        super().__init__(f"key={key!r} does not have expected_revision={expected_revision}")


class StoreDamageError(SecaggError):
    """The local etcd member's data is wrong. The remedy is to discard it and to join again."""


class OversizedValueError(ValueError):
    """The value was not sent, so the store is unchanged."""


class Store(Protocol):
    """Every method raises `UnavailableError` if the store does not answer."""

    async def get(self, key: str) -> Record | None:
        """Read linearizably, which needs a quorum."""

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int:
        """Write `value` and return its revision. `expected_revision=0` means an absent key.

        The caller must read again after either error. After `UnavailableError` the outcome is
        unknown, and the transaction may still be applied later. `ConflictError` may be caused by
        an earlier copy of this same transaction, which an implementation may send twice.
        """

    async def close(self) -> None: ...


def validate_value(value: bytes) -> None:
    """Raise for a value that etcd might refuse, so that all stores agree."""
    if len(value) > MAX_VALUE_BYTES:
        raise OversizedValueError(
            f"value has byte_count={len(value)}, expected at most {MAX_VALUE_BYTES}"
        )


class MemoryStore:
    """Implements `Store` for a single replica, whose core is the only writer."""

    def __init__(self) -> None:
        self._records: dict[str, Record] = {}

    async def get(self, key: str) -> Record | None:
        return self._records.get(key)

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int:
        validate_value(value)
        if (record.revision if (record := self._records.get(key)) else 0) != expected_revision:
            raise ConflictError(key, expected_revision)
        self._records[key] = Record(value, expected_revision + 1)
        return expected_revision + 1

    async def close(self) -> None:
        pass
