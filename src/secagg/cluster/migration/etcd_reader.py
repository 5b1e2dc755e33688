"""Reads a released store's records from a running etcd member.

An application key has the prefix `data/`. Its value starts with the byte 1 and the CRC-32 of the
stored key and the rest of the value.
"""

import base64
import zlib
from typing import Any

from secagg.cluster.migration.export import StoreCopy
from secagg.storage.etcd_gateway import EtcdError, EtcdGateway

_KEY_PREFIX = b"data/"
_KEY_RANGE_END = b"data0"
_HEADER_BYTES = 5
_PAGE_SIZE = 256
_RESOURCE_EXHAUSTED = 8
"""The gRPC code of a reply above the gateway's size limit."""


async def read_etcd_copy(gateway: EtcdGateway) -> tuple[int, StoreCopy]:
    """Return the cluster's revision, and this member's records at that revision.

    The first page is a linearizable read, so the member has applied every committed write.
    """
    copy = StoreCopy()
    request: dict[str, Any] = {"key": _KEY_PREFIX, "range_end": _KEY_RANGE_END, "limit": _PAGE_SIZE}
    while True:
        try:
            reply = await gateway.call_with_resend("kv/range", request)
        except EtcdError as error:
            if error.grpc_code != _RESOURCE_EXHAUSTED or request["limit"] == 1:
                raise
            request["limit"] //= 4
            continue
        revision: int = request.setdefault("revision", int(reply["header"]["revision"]))
        start_key = request["key"]
        for pair in reply.get("kvs", ()):
            stored_key = base64.b64decode(pair.get("key", ""))
            stored_value = base64.b64decode(pair.get("value", ""))
            key = stored_key.removeprefix(_KEY_PREFIX).decode(errors="replace")
            value = stored_value[_HEADER_BYTES:]
            checksum = zlib.crc32(value, zlib.crc32(stored_key))
            if stored_value[:_HEADER_BYTES] == b"\x01" + checksum.to_bytes(4):
                copy.records[key] = (int(pair["mod_revision"]), value)
                request["key"] = stored_key + b"\0"
            else:
                copy.corrupt_keys.add(key)
        if not reply.get("more") or request["key"] == start_key:
            copy.is_complete = not reply.get("more")
            return revision, copy
        request["serializable"] = True
