"""The wait that precedes the loss of a replica, in tests that need a quorum afterwards.

The ledger removes a replica whose start is slow or whose acknowledgements are late. Until that one
votes again, the others cannot continue without any of the remaining members (HANG-110).
"""

import asyncio
import time

from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import request_first

_TIMEOUT_SECONDS = 120


def wait_for_all_votes(path):
    """Wait until every replica follows the leader and votes, in etcd and in the ledger."""

    async def confirm_votes():
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        async with ClusterClient(path, timeout_seconds=_TIMEOUT_SECONDS) as client:
            while names := [
                node.name
                for node in (await client.get_status()).nodes
                if node.is_replica and (node.is_removed or not node.is_connected)
            ]:
                assert time.monotonic() < deadline, f"timed out waiting for the votes of {names}"
                await asyncio.sleep(0.05)
            for endpoint in client.directory.config.endpoints:
                await request_first([endpoint], client.confirm_vote, _TIMEOUT_SECONDS)

    asyncio.run(confirm_votes())
