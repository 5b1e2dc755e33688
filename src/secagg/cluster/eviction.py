"""Removes the etcd member of a revoked replica.

etcd checks its revocation list only on incoming connections. Its peers would keep connecting to a
revoked member, which would therefore still vote and receive every record.

Each revocation causes at most one removal, because the successor has the same name. A key in etcd
marks it as settled.
"""

import logging
from collections.abc import Awaitable, Callable, Mapping

from secagg.cluster.admission import Report
from secagg.cluster.membership import Member, list_members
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
        # A revoked replica's own report would pass for that of its successor.
        if self._revocations.describe_own_revocation():
            return
        if not (pending := await self._list_pending_revocations()):
            return
        members = await list_members(self._gateway)
        # The reports come second, so a successor whose member is listed is among them.
        reports = await self._collect_reports()
        names = {revocation.name for revocation in pending} - reports.keys()
        ids_by_name = {member.name: member.id for member in members if member.name in names}
        if ids_by_name and self._may_remove_member(members, reports):
            name = min(ids_by_name)  # Two replicas that miss each other's reports choose alike.
            logger.warning("removing the etcd member of the revoked replica %s", name)
            request = {"ID": str(ids_by_name.pop(name))}
            await self._gateway.call_method("cluster/member/remove", request)
        for revocation in pending:
            successor = reports.get(revocation.name)  # It replaces the member by itself.
            if successor.is_running if successor else revocation.name not in ids_by_name:
                await self._gateway.call_with_resend("kv/put", {"key": _get_key(revocation)})

    async def _list_pending_revocations(self) -> list[Revocation]:
        pending = []
        for revocation in list(self._revocations.entries.values()):
            is_replica = revocation.role == "node" and revocation.name in self._replica_names
            if not is_replica or revocation in self._settled:
                continue
            request = {"key": _get_key(revocation)}
            if "kvs" in await self._gateway.call_with_resend("kv/range", request):
                self._settled.add(revocation)
            else:
                pending.append(revocation)
        return pending

    def _may_remove_member(self, members: list[Member], reports: Mapping[str, Report]) -> bool:
        """One at a time: removing two of five voters would shrink the quorum to two."""
        return (
            self._name == min(reports)
            and sum(not member.is_learner for member in members) >= len(self._replica_names)
            and not any(report.is_rejoining for report in reports.values())
        )


def _get_key(revocation: Revocation) -> bytes:
    return f"cluster/evictions/{revocation.key_digest.hex()}".encode()
