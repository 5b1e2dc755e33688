"""The step of a replica's start that converts the store of an earlier release."""

import logging

from secagg.cluster.etcd_process import runs_etcd_member
from secagg.cluster.migration import files
from secagg.cluster.migration.replicated import ReplicatedMigration
from secagg.cluster.migration.single_replica import migrate_single_replica
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.concurrency import run_in_thread_to_completion, wait_until_cancelled
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError

logger = logging.getLogger(__name__)


async def migrate_replica(node: NodeDirectory, status: StatusWriter) -> None:
    """Return once `node` has no store of an earlier release. The caller must lock `node`."""
    if runs_etcd_member(node.config):
        files.finish_migration(node)
        if files.has_released_store(node):
            await ReplicatedMigration(node, status).run()
    elif node.config.is_replica:
        try:
            await run_in_thread_to_completion(lambda: migrate_single_replica(node))
        except ConfigurationError as error:
            logger.error("not serving: %s", error)
            status.set_status(SupervisorState.WAITING, str(error))
            await wait_until_cancelled()
