"""The supervisor of the only replica, whose core needs neither etcd nor a generation."""

import asyncio
import logging
from typing import NoReturn

from secagg.cluster.corrupt_directories import CORRUPTION_ERRORS
from secagg.cluster.high_water_mark import HighWaterMark
from secagg.cluster.processes import ChildGroup
from secagg.cluster.receipts import POLL_SECONDS, HeadReceipts
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.concurrency import (
    repeat_forever,
    run_in_thread_to_completion,
    run_until_first_returns,
)
from secagg.configuration import NodeDirectory
from secagg.storage.ledger.chain import select_head, trace_chain
from secagg.storage.ledger.directory import open_node_ledger

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 2.0
_ERROR_EXIT_CODE = 1
_CORRUPTION_REMEDY = (
    "Stop this replica, and repair the file system, as with `e2fsck`. If that fails, run "
    "`secagg restore`"
)


def find_ledger_damage(directory: NodeDirectory) -> str | None:
    """Return why the core cannot continue from the ledger, or None."""
    ledger = open_node_ledger(directory)
    try:
        released_id = ledger.read_released()
        headers = ledger.read_headers()
    except OSError as error:
        cause = f"cannot read {ledger.path}: {error.strerror}"
        return f"{cause}. {_CORRUPTION_REMEDY}" if error.errno in CORRUPTION_ERRORS else cause
    if (head := select_head(headers.values())) is None or released_id is None:
        finding = "holds no complete ledger"  # An interrupted `restore` leaves no `released`.
    elif released_id > head.id:
        finding = f"has no intact copy of the entry {released_id}"
    elif gaps := trace_chain(head, headers).gaps:
        finding = f"has no intact copy of the entry {gaps[0].missing}"
    else:
        return None
    return (
        f"{ledger.path} {finding}. Stop this replica, and run `secagg coordinator recover`, with "
        "`--from BACKUP` if you have a backup, or `secagg restore`"
    )


async def run_single_replica(
    directory: NodeDirectory, status: StatusWriter, children: ChildGroup
) -> NoReturn:
    receipts, mark = HeadReceipts(directory), HighWaterMark(directory)

    async def run_children() -> None:
        status.set_status(SupervisorState.SERVING)
        try:
            await run_until_first_returns(children.run(), repeat_forever(store_mark, POLL_SECONDS))
        finally:
            mark.store_released_id()

    async def store_mark() -> None:
        await run_in_thread_to_completion(mark.store_released_id)

    async def wait_for_ledger_damage() -> None:
        """A running core repairs one copy from the other. It exits if it cannot start."""
        while True:
            await children.wait_for_exit(_ERROR_EXIT_CODE)
            if await asyncio.to_thread(find_ledger_damage, directory):
                return

    logged_reason = ""
    while True:
        reason = await receipts.find_rollback()
        reason = reason or await asyncio.to_thread(find_ledger_damage, directory)
        if (reason := reason or await asyncio.to_thread(mark.find_rollback)) is None:
            await run_until_first_returns(
                run_children(), receipts.wait_for_rollback(), wait_for_ledger_damage()
            )
            continue
        if reason != logged_reason:
            logged_reason = reason
            logger.error("not serving: %s", reason)
        status.set_status(SupervisorState.WAITING, reason)
        await asyncio.sleep(_RETRY_SECONDS)
