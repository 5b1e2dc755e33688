"""The store of a replicated cluster, on the JSON gateway of the local etcd member."""

import base64
import re
import ssl
import zlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from secagg.storage.etcd_gateway import EtcdError, EtcdGateway, Reply
from secagg.storage.store import (
    ChecksumError,
    Record,
    Store,
    create_conflict_error,
    validate_transaction,
)

KEY_PREFIX = b"data/"
"""Separates the application's keys from the supervisors' keys."""

MAX_PAGE_BYTES = 2 << 20
"""The target size of a reply. The gateway of etcd 3.4.16 refuses replies above 4 MiB."""
FIRST_PAGE_SIZE = 16
MAX_PAGE_SIZE = 1024
_KEY_PAGE_SIZE = 8192
_RESOURCE_EXHAUSTED = 8
_VALUE_FORMAT = b"\x01"
_VALUE_HEADER_BYTES = 5
_MAX_CORRECTED_BYTES = 16 << 10
"""The search takes quadratic time, and other damage matches with a probability of 2^-32 per bit."""


class CorruptRecordError(ChecksumError):
    """A value does not match its checksum. etcd's database file has no checksums of its own."""

    def __init__(
        self,
        encoded_key: bytes,
        unverified_value: bytes = b"",
        header: bytes = b"",
        revision: int = 0,
    ) -> None:
        super().__init__(
            f"the stored value of key={encoded_key!r} does not match its checksum",
            encoded_key.removeprefix(KEY_PREFIX).decode(errors="replace"),
            unverified_value,
        )
        self.encoded_key, self.header, self.revision = encoded_key, header, revision


def _encode_key(key: str) -> bytes:
    return KEY_PREFIX + key.encode()


def _compute_value_header(encoded_key: bytes, value: bytes) -> bytes:
    return _VALUE_FORMAT + zlib.crc32(value, zlib.crc32(encoded_key)).to_bytes(4)


def _encode_put(key: str, value: bytes) -> dict[str, Any]:
    header = _compute_value_header(_encode_key(key), value)
    return {"request_put": {"key": _encode_key(key), "value": header + value}}


def decode_records(reply: Reply) -> list[Record]:
    records = []
    for pair in reply.get("kvs", ()):
        key, stored_value = base64.b64decode(pair["key"]), base64.b64decode(pair.get("value", ""))
        value = stored_value[_VALUE_HEADER_BYTES:]
        if stored_value[:_VALUE_HEADER_BYTES] != _compute_value_header(key, value):
            revision = int(pair.get("mod_revision", 0))
            raise CorruptRecordError(key, value, stored_value[:_VALUE_HEADER_BYTES], revision)
        records.append(
            Record(key.removeprefix(KEY_PREFIX).decode(), value, int(pair["mod_revision"]))
        )
    return records


async def read_mod_revisions(gateway: EtcdGateway) -> dict[bytes, int]:
    """Return the revision of every key. etcd exits if its database lacks one that it indexed."""
    revisions: dict[bytes, int] = {}
    start = b"\0"
    while True:
        request = {"key": start, "range_end": b"\0", "limit": _KEY_PAGE_SIZE, "keys_only": True}
        reply = await gateway.call_method("kv/range", {**request, "serializable": True})
        keys = [base64.b64decode(pair.get("key", "")) for pair in reply.get("kvs", ())]
        for key, pair in zip(keys, reply.get("kvs", ()), strict=True):
            revisions[key] = int(pair.get("mod_revision", 0))
        if not reply.get("more") or keys[-1] < start:
            return revisions
        start = keys[-1] + b"\0"


async def correct_keys(gateway: EtcdGateway, key: str) -> None:
    """Undo damage to a stored `key`, or to any `KEY_PREFIX`, which the value's checksum identifies.

    etcd indexes such a revision under another key, and returns the previous one for the original.
    There must be no concurrent writer.
    """
    revisions = await read_mod_revisions(gateway)
    for stored_key in sorted(filter(None, revisions), key=revisions.__getitem__):
        candidates = {stored_key[len(KEY_PREFIX) :].decode(errors="replace"), key}
        for candidate in candidates:
            encoded_key = _encode_key(candidate)
            if encoded_key == stored_key or len(encoded_key) != len(stored_key):
                continue
            reply = await gateway.call_method("kv/range", {"key": stored_key, "serializable": True})
            stored_value = base64.b64decode(reply.get("kvs", [{}])[0].get("value", ""))
            value = stored_value[_VALUE_HEADER_BYTES:]
            if stored_value[:_VALUE_HEADER_BYTES] != _compute_value_header(encoded_key, value):
                continue
            operations = [{"request_delete_range": {"key": stored_key}}]
            if revisions[stored_key] > revisions.get(encoded_key, 0):
                operations.append(_encode_put(candidate, value))
            await gateway.call_method("kv/txn", {"success": operations})


def _find_original_value(error: CorruptRecordError) -> bytes | None:
    """Return None unless one flipped bit explains `error`."""
    data = bytearray(error.header + error.unverified_value)
    if len(data) > _MAX_CORRECTED_BYTES:
        return None
    for bit_index in range(8 * len(data)):
        data[bit_index // 8] ^= 1 << bit_index % 8
        value = bytes(data[_VALUE_HEADER_BYTES:])
        if data.startswith(_compute_value_header(error.encoded_key, value)):
            return value
        data[bit_index // 8] ^= 1 << bit_index % 8
    return None


def search_logged_values(log_segment: bytes, key: str) -> Iterator[bytes]:
    """Yield the unverified value of each put of `key` in a segment of etcd's log."""
    # In a `PutRequest`, the tag of field 2 and the value's length as a varint follow the key.
    pattern = re.escape(_encode_key(key)) + rb"\x12([\x80-\xff]{,2}[\x00-\x7f])"
    for match in re.finditer(pattern, log_segment):
        length = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(match[1]))
        yield log_segment[match.end() + _VALUE_HEADER_BYTES : match.end() + length]


def _find_original_key(error: CorruptRecordError) -> str | None:
    """Return None unless one flipped bit after `KEY_PREFIX` explains `error`."""
    for bit_index in range(8 * len(KEY_PREFIX), 8 * len(error.encoded_key)):
        key = bytearray(error.encoded_key)
        key[bit_index // 8] ^= 1 << bit_index % 8
        if key.isascii() and error.header == _compute_value_header(
            bytes(key), error.unverified_value
        ):
            return key.removeprefix(KEY_PREFIX).decode()
    return None


async def correct_value_bits(store: Store, key_prefixes: tuple[str, ...] = ()) -> list[str]:
    """Rewrite each etcd record that has one flipped bit, and return the other corrupt keys.

    A bit in a key is corrected only if the original key starts with one of `key_prefixes`.
    There must be no concurrent writer.
    """
    start = ""
    corrupt_keys: list[str] = []
    while True:
        try:
            if not (page := await store.list_range(start, chr(0x10FFFF), limit=MAX_PAGE_SIZE)):
                return corrupt_keys
            key = page[-1].key
        except CorruptRecordError as error:
            if isinstance(store, EtcdStore) and await store.correct_key_bit(error, key_prefixes):
                continue
            key = error.key
            if (value := _find_original_value(error)) is None:
                corrupt_keys.append(key)
            else:
                await store.commit({}, {key: value})
            if key < start:  # The key itself is corrupt, so it gives no position.
                return corrupt_keys
        start = key + "\0"


class EtcdStore:
    """Implements `Store`."""

    def __init__(self, endpoint_url: str, ssl_context: ssl.SSLContext) -> None:
        self._gateway = EtcdGateway(endpoint_url, ssl_context)

    async def get(self, key: str, *, linearizable: bool = True) -> Record | None:
        records = decode_records(await self._read_range({"key": _encode_key(key)}, linearizable))
        return records[0] if records else None

    async def list_range(
        self, start: str, end: str, *, limit: int, linearizable: bool = True
    ) -> list[Record]:
        records: list[Record] = []
        request: dict[str, Any] = {"key": _encode_key(start), "range_end": _encode_key(end)}
        page_size = FIRST_PAGE_SIZE
        while len(records) < limit and start < end:
            request["limit"] = min(page_size, limit - len(records))
            try:
                reply = await self._read_range(request, linearizable and not records)
            except EtcdError as error:
                if error.grpc_code != _RESOURCE_EXHAUSTED or request["limit"] == 1:
                    raise
                page_size = max(1, request["limit"] // 4)
                continue
            page = decode_records(reply)
            records += page
            if not reply.get("more"):
                break
            request["key"] = _encode_key(page[-1].key) + b"\0"
            request.setdefault("revision", reply["header"]["revision"])
            largest_size = max(len(record.key) + len(record.value) for record in page)
            page_size = max(1, min(MAX_PAGE_SIZE, MAX_PAGE_BYTES // (largest_size + 1)))
        return records

    async def _read_range(self, request: Mapping[str, Any], linearizable: bool) -> Reply:
        if linearizable:
            return await self._gateway.call_with_resend("kv/range", request)
        return await self._gateway.call_method("kv/range", {**request, "serializable": True})

    async def commit(
        self,
        expected_revisions: Mapping[str, int],
        puts: Mapping[str, bytes],
        deletes: Sequence[str] = (),
    ) -> int:
        """See `Store.commit`. A transaction that puts a compared key is re-sent after a leader
        change: at most one copy can succeed, and a later copy then fails its comparison, so a
        `ConflictError` does not prove that the transaction was not applied."""
        validate_transaction(expected_revisions, puts, deletes)
        request = {
            "compare": [
                {"key": _encode_key(key), "target": "MOD", "mod_revision": revision}
                for key, revision in expected_revisions.items()
            ],
            "success": [
                *(_encode_put(key, value) for key, value in puts.items()),
                *({"request_delete_range": {"key": _encode_key(key)}} for key in deletes),
            ],
        }
        if expected_revisions.keys() & puts.keys():
            reply = await self._gateway.call_with_resend("kv/txn", request)
        else:
            reply = await self._gateway.call_method("kv/txn", request)
        if not reply.get("succeeded"):
            raise create_conflict_error(expected_revisions)
        return int(reply["header"]["revision"])

    async def correct_key_bit(self, error: CorruptRecordError, prefixes: tuple[str, ...]) -> bool:
        """Move the record of `error` to its original key, and return whether it was moved.

        That key must start with one of `prefixes`, and be absent or have the same value.
        """
        if (key := _find_original_key(error)) is None or not key.startswith(prefixes):
            return False
        try:
            if (record := await self.get(key)) and record.value != error.unverified_value:
                return False
        except CorruptRecordError:
            return False
        deletion = {"request_delete_range": {"key": error.encoded_key}}
        request = {
            # The comparison fails if etcd's index lacks the corrupt key.
            "compare": [
                {"key": error.encoded_key, "target": "MOD", "result": "GREATER", "mod_revision": 0}
            ],
            "success": [_encode_put(key, error.unverified_value), deletion],
        }
        return bool((await self._gateway.call_method("kv/txn", request)).get("succeeded"))

    async def close(self) -> None:
        await self._gateway.close()
