"""Removes the etcd member of a revoked replica.

etcd checks its revocation list only on incoming connections. Its peers would keep connecting to a
revoked member, which would therefore still vote and receive every record.

Each revocation causes at most one removal, because the successor has the same name. A key in etcd
marks it as settled.
"""

import logging
from collections.abc import Awaitable, Callable, Mapping

from secagg.cluster.admission import Report
from secagg.cluster.membership import list_members
from secagg.configuration import NodeDirectory
from secagg.identity.revocations import load_revocations
from secagg.protocol.credentials import Revocation
from secagg.storage.etcd_gateway import EtcdGateway

logger = logging.getLogger(__name__)

EVICTION_POLL_SECONDS = 1.0


class Eviction:
    def __init__(
        self,
        directory: NodeDirectory,
        gateway: EtcdGateway,
        collect_reports: Callable[[], Awaitable[Mapping[str, Report]]],
    ) -> None:
        """Only a replica with an unrevoked key appears among the reports."""
        self._name = directory.config.name
        self._replica_names = [replica.name for replica in directory.config.replicas]
        self._revocations = load_revocations(directory)
        self._gateway, self._collect_reports = gateway, collect_reports
        self._settled: set[Revocation] = set()

    async def run_step(self) -> None:
        for revocation in list(self._revocations.entries.values()):
            is_replica = revocation.role == "node" and revocation.name in self._replica_names
            if not is_replica or revocation in self._settled:
                continue
            key = f"cluster/evictions/{revocation.key_digest.hex()}".encode()
            if "kvs" in await self._gateway.call_with_resend("kv/range", {"key": key}):
                self._settled.add(revocation)
            elif await self._remove_member(revocation.name):
                await self._gateway.call_with_resend("kv/put", {"key": key})

    async def _remove_member(self, name: str) -> bool:
        """Return whether the revoked replica has no member any more."""
        members = await list_members(self._gateway)
        # The reports come second, so a successor whose member is listed is among them.
        reports = await self._collect_reports()
        if name in reports:
            return reports[name].is_running  # A successor replaces the member by itself.
        member = next((member for member in members if member.name == name), None)
        if member is None:
            return True
        # One at a time: removing two of five voters would shrink the quorum to two.
        if (
            self._name != min(reports)
            or sum(not member.is_learner for member in members) < len(self._replica_names)
            or any(report.is_rejoining for report in reports.values())
        ):
            return False
        logger.warning("removing the etcd member of the revoked replica %s", name)
        await self._gateway.call_method("cluster/member/remove", {"ID": str(member.id)})
        return True
