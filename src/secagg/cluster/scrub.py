"""Detection of values that were corrupted in the local member's database file."""

import asyncio
import contextlib
import logging
from collections.abc import Collection

from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway
from secagg.storage.etcd_store import CorruptRecordError, decode_records
from secagg.storage.store import Store

logger = logging.getLogger(__name__)

BATCH_SIZE = 512
BATCH_INTERVAL_SECONDS = 0.2
RETRY_INTERVAL_SECONDS = 5.0
PASS_INTERVAL_SECONDS = 600.0
_END_KEY = chr(0x10FFFF)


async def wait_for_corruption(store: Store, gateways: Collection[EtcdGateway]) -> str:
    """Read all local records periodically. Describe the first corrupt one that a peer has intact.

    A record that is invalid on every member is only logged, because rejoining cannot repair it.
    """
    start = ""
    while True:
        try:
            records = await store.list_range(start, _END_KEY, limit=BATCH_SIZE, linearizable=False)
        except CorruptRecordError as error:
            if await _has_intact_copy(error.encoded_key, gateways):
                return str(error)
            logger.error("%s, and no reachable replica has an intact copy", error)
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        except UnavailableError:
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        else:
            start = records[-1].key + "\0" if len(records) == BATCH_SIZE else ""
            await asyncio.sleep(BATCH_INTERVAL_SECONDS if start else PASS_INTERVAL_SECONDS)


async def _has_intact_copy(encoded_key: bytes, gateways: Collection[EtcdGateway]) -> bool:
    for gateway in gateways:
        with contextlib.suppress(UnavailableError):
            decode_records(await gateway.call_method("kv/range", {"key": encoded_key}, 5.0))
            return True
    return False
