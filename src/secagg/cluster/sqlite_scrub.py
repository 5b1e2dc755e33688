"""A single replica's check of its store. A damaged index hides records without any error."""

import asyncio
import logging

from secagg.cluster.data_replacement import (
    commit_replacement,
    finish_replacement,
    stage_replacement,
)
from secagg.cluster.offline_store import copy_store, list_store_paths
from secagg.configuration import NodeDirectory
from secagg.errors import SecaggError
from secagg.storage.sqlite_repair import is_database_damaged

logger = logging.getLogger(__name__)

SCRUB_INTERVAL_SECONDS = 600.0


async def wait_for_store_damage(node: NodeDirectory) -> None:
    while True:
        await asyncio.sleep(SCRUB_INTERVAL_SECONDS)
        if await asyncio.to_thread(is_database_damaged, node.sqlite_path):
            return


def repair_damaged_store(node: NodeDirectory) -> None:
    """The caller must lock `node`, and no process may have the store open."""
    if not is_database_damaged(node.sqlite_path):
        return
    try:
        with stage_replacement(node) as staged:
            copy_store(node, staged)
            archive_path = commit_replacement(node, [path.name for path in list_store_paths(node)])
    except (SecaggError, OSError) as error:
        finish_replacement(node)  # Raises rather than serve from a half-replaced store.
        logger.error("cannot rebuild the damaged store %s: %s", node.sqlite_path, error)
    else:
        logger.warning("rebuilt the damaged store; the previous one is in %s", archive_path)
