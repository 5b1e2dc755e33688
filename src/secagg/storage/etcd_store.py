"""The store of a replicated cluster, on the JSON gateway of the local etcd member."""

import base64
import ssl
from collections.abc import Mapping, Sequence
from typing import Any

from secagg.storage.etcd_gateway import EtcdError, EtcdGateway, Reply
from secagg.storage.store import Record, create_conflict_error, validate_transaction

KEY_PREFIX = b"data/"
"""Separates the application's keys from the supervisors' keys."""

MAX_PAGE_BYTES = 2 << 20
"""The target size of a reply. The gateway of etcd 3.4.16 refuses replies above 4 MiB."""
FIRST_PAGE_SIZE = 16
MAX_PAGE_SIZE = 1024
_RESOURCE_EXHAUSTED = 8


def _encode_key(key: str) -> bytes:
    return KEY_PREFIX + key.encode()


def _decode_records(reply: Reply) -> list[Record]:
    return [
        Record(
            base64.b64decode(pair["key"]).removeprefix(KEY_PREFIX).decode(),
            base64.b64decode(pair.get("value", "")),
            int(pair["mod_revision"]),
        )
        for pair in reply.get("kvs", ())
    ]


class EtcdStore:
    """Implements `Store`."""

    def __init__(self, endpoint_url: str, ssl_context: ssl.SSLContext) -> None:
        self._gateway = EtcdGateway(endpoint_url, ssl_context)

    async def get(self, key: str, *, linearizable: bool = True) -> Record | None:
        records = _decode_records(await self._read_range({"key": _encode_key(key)}, linearizable))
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
            page = _decode_records(reply)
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
                *({"request_put": {"key": _encode_key(key), "value": puts[key]}} for key in puts),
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

    async def close(self) -> None:
        await self._gateway.close()
