"""The store of a replicated cluster, on the JSON gateway of the local etcd member."""

import base64
import zlib

from secagg.storage.etcd_gateway import EtcdGateway
from secagg.storage.store import ConflictError, Record, StoreDamageError, validate_value

KEY_PREFIX = b"data/"
"""Separates the application's keys from the supervisors' keys."""

_CHECKSUM_BYTES = 4


def _compute_checksum(encoded_key: bytes, value: bytes) -> bytes:
    """etcd's database file has no checksums of its own."""
    return zlib.crc32(value, zlib.crc32(encoded_key)).to_bytes(_CHECKSUM_BYTES)


class EtcdStore:
    """Implements `Store`."""

    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway

    async def get(self, key: str) -> Record | None:
        encoded_key = KEY_PREFIX + key.encode()
        reply = await self._gateway.call_with_resend("kv/range", {"key": encoded_key})
        if not (pairs := reply.get("kvs")):
            return None
        stored_value = base64.b64decode(pairs[0].get("value", ""))
        value = stored_value[_CHECKSUM_BYTES:]
        if stored_value[:_CHECKSUM_BYTES] != _compute_checksum(encoded_key, value):
            raise StoreDamageError(f"etcd's value of key={key!r} does not match its checksum")
        return Record(value, int(pairs[0]["mod_revision"]))

    async def compare_and_swap(self, key: str, expected_revision: int, value: bytes) -> int:
        """The transaction is sent again after a leader change. At most one copy can succeed."""
        validate_value(value)
        encoded_key = KEY_PREFIX + key.encode()
        stored_value = _compute_checksum(encoded_key, value) + value
        request = {
            "compare": [{"key": encoded_key, "target": "MOD", "mod_revision": expected_revision}],
            "success": [{"request_put": {"key": encoded_key, "value": stored_value}}],
        }
        reply = await self._gateway.call_with_resend("kv/txn", request)
        if not reply.get("succeeded"):
            raise ConflictError(key, expected_revision)
        return int(reply["header"]["revision"])

    async def close(self) -> None:
        await self._gateway.close()
