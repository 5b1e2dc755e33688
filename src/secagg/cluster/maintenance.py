"""Compaction of etcd's history. The database reuses its pages, so it needs no defragmentation."""

from secagg.storage.etcd_gateway import EtcdError, EtcdGateway

COMPACTION_INTERVAL_SECONDS = 5.0
MIN_COMPACTION_REVISIONS = 64
_OUT_OF_RANGE = 11  # The gRPC code of "required revision has been compacted".


class Compaction:
    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway
        self._compacted_revision = 0

    async def run_step(self) -> None:
        """Call this on every member. Only the leader compacts."""
        status = await self._gateway.get_status()
        is_due = status.revision - self._compacted_revision >= MIN_COMPACTION_REVISIONS
        if status.leader != status.member_id or not is_due:
            return
        try:
            await self._gateway.call_method("kv/compaction", {"revision": status.revision})
        except EtcdError as error:
            if error.grpc_code != _OUT_OF_RANGE:
                raise
        self._compacted_revision = status.revision
