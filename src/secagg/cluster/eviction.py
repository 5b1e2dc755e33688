"""Removes the etcd members of revoked replicas.

etcd checks its revocation list only on incoming connections. Its peers would keep connecting to a
revoked member, which would therefore still vote and receive every record.
"""

import logging

from secagg.cluster import membership
from secagg.cluster.reports import ReportExchange
from secagg.configuration import NodeDirectory
from secagg.identity.revocations import load_revocations
from secagg.protocol.credentials import Revocation
from secagg.storage.etcd_gateway import EtcdGateway

logger = logging.getLogger(__name__)

EVICTION_POLL_SECONDS = 0.5


class Eviction:
    def __init__(
        self, directory: NodeDirectory, gateway: EtcdGateway, exchange: ReportExchange
    ) -> None:
        self._config = directory.config
        self._revocations = load_revocations(directory)
        self._gateway = gateway
        self._exchange = exchange
        self._settled: set[Revocation] = set()
        """The revocations after which the name has had no member, or that of its successor."""

    async def remove_revoked_members(self) -> None:
        replica_names = {replica.name for replica in self._config.replicas}
        pending = [
            item
            for item in self._revocations.entries.values()
            if item.role == "node" and item.name in replica_names and item not in self._settled
        ]
        if not pending:
            return
        members = await membership.list_members(self._gateway)
        member_ids = {membership.get_replica_name(item, self._config): item.id for item in members}
        # Only an unrevoked key gets a report through. The reports come second, so a successor
        # whose member is listed is among them.
        reports = await self._exchange.collect_reports()
        for revocation in pending:
            successor = reports.get(revocation.name)
            if successor is None and revocation.name in member_ids:
                logger.warning("removing the etcd member of the revoked %s", revocation.name)
                await membership.remove_member(self._gateway, member_ids.pop(revocation.name))
            if successor is None or successor.start:  # A successor replaces the member by itself.
                self._settled.add(revocation)
