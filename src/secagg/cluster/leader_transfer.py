"""Moves etcd's leadership to the replica that commits.

Otherwise each commit first crosses the path to etcd's leader, which may be distant, or may be the
slow replica that the coordinator's leadership has just left. Raft transfers its leadership only to
a member with the whole log, so a failed transfer costs time and nothing else.
"""

import asyncio
import contextlib
import logging
import math
import ssl
from collections.abc import Callable, Mapping
from typing import Any

from secagg.cluster.election import ElectingGateway
from secagg.concurrency import get_monotonic_time
from secagg.configuration import NodeConfig
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import Reply

logger = logging.getLogger(__name__)

_MIN_COMMIT_SECONDS = 0.05
"""A transfer delays the commits for a few round trips, which faster commits would not repay."""
_MIN_COMMIT_COUNT = 3
_CHECK_INTERVAL_SECONDS = 5.0
_TRANSFER_INTERVAL_SECONDS = 60.0
_TRANSFER_TIMEOUT_SECONDS = 3.0


class CommittingGateway(ElectingGateway):
    """Takes etcd's leadership after consecutive transactions that succeeded, but slowly."""

    def __init__(
        self, config: NodeConfig, ssl_context: ssl.SSLContext, is_node_suspected: Callable[[], bool]
    ) -> None:
        """While `is_node_suspected`, this replica's own disk or link may be what delays commits."""
        super().__init__(config, ssl_context)
        self._is_node_suspected = is_node_suspected
        self._slow_commit_count = 0
        self._next_check_at = -math.inf
        self._transfer: asyncio.Task[None] | None = None

    async def call_with_resend(self, method: str, request: Mapping[str, Any]) -> Reply:
        started_at = get_monotonic_time()
        reply = await super().call_with_resend(method, request)
        if reply.get("succeeded"):
            now = get_monotonic_time()
            is_slow = now - started_at >= _MIN_COMMIT_SECONDS and not self._is_node_suspected()
            self._slow_commit_count = self._slow_commit_count + 1 if is_slow else 0
            if now >= self._next_check_at and self._slow_commit_count >= _MIN_COMMIT_COUNT:
                self._next_check_at = now + _CHECK_INTERVAL_SECONDS
                self._transfer = asyncio.create_task(self._take_leadership())
        return reply

    async def close(self) -> None:
        if self._transfer is not None:
            self._transfer.cancel()
        await super().close()

    async def _take_leadership(self) -> None:
        with contextlib.suppress(UnavailableError):
            if (own := await self.get_status()).leader in (0, own.member_id):
                return
            self._next_check_at = get_monotonic_time() + _TRANSFER_INTERVAL_SECONDS
            statuses = await self._collect_statuses(self._peer_urls, _TRANSFER_TIMEOUT_SECONDS)
            for name, status in statuses.items():
                if status.leader == status.member_id == own.leader:
                    await self._get_gateway(name).call_method(
                        "maintenance/transfer-leadership",
                        {"targetID": str(own.member_id)},
                        _TRANSFER_TIMEOUT_SECONDS,
                    )
                    logger.info("the member of this replica now leads etcd, instead of %s", name)
