"""Compaction, defragmentation and recovery from the NOSPACE alarm."""

import logging

from secagg.storage.etcd_gateway import EtcdError, EtcdGateway

logger = logging.getLogger(__name__)

MAINTENANCE_INTERVAL_SECONDS = 5.0
MIN_COMPACTION_REVISIONS = 64
MIN_RECLAIMED_BYTES = 256 << 20
DEFRAGMENTATION_TIMEOUT_SECONDS = 600.0
_OUT_OF_RANGE = 11  # The gRPC code of "required revision has been compacted".


class Maintenance:
    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway
        self._previous_revision = 0
        self._compacted_revision = 0

    async def run_step(self) -> None:
        """Call this every `MAINTENANCE_INTERVAL_SECONDS` on every member.

        The leader compacts up to the revision of the previous step, so a paginated read has at
        least one interval. Defragmentation blocks the member, so the leader omits it.
        """
        status = await self._gateway.get_status()
        revision, self._previous_revision = self._previous_revision, status.revision
        if status.leader == status.member_id:
            if revision - self._compacted_revision >= MIN_COMPACTION_REVISIONS:
                await self._compact_history(revision)
        elif status.db_size > 2 * status.db_size_in_use + MIN_RECLAIMED_BYTES:
            await self._defragment_database()

    async def disarm_space_alarm(self) -> None:
        """The alarm outlasts a restart and refuses the barrier, which verifies a member."""
        status = await self._gateway.get_status()
        if any("NOSPACE" in error for error in status.errors):
            await self._recover_space(status.member_id, status.revision)

    async def _compact_history(self, revision: int) -> None:
        try:
            await self._gateway.call_method(
                "kv/compaction", {"revision": revision, "physical": True}
            )
        except EtcdError as error:
            if error.grpc_code != _OUT_OF_RANGE:
                raise
        self._compacted_revision = revision

    async def _defragment_database(self) -> None:
        await self._gateway.call_method(
            "maintenance/defragment", {}, DEFRAGMENTATION_TIMEOUT_SECONDS
        )

    async def _recover_space(self, member_id: int, revision: int) -> None:
        """A member that is still over its quota raises the alarm again and then recovers too."""
        logger.warning("etcd exceeded its quota; compacting and defragmenting %x", member_id)
        await self._compact_history(revision)
        await self._defragment_database()
        reply = await self._gateway.call_method("maintenance/alarm", {"action": "GET"})
        for alarm in reply.get("alarms", ()):
            if alarm.get("alarm") == "NOSPACE":
                await self._gateway.call_method(
                    "maintenance/alarm", {**alarm, "action": "DEACTIVATE"}
                )
