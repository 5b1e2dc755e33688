"""The supervisor of the only replica, whose core needs neither etcd nor a generation."""

import asyncio
import logging
from typing import NoReturn

from secagg.cluster.processes import ChildGroup
from secagg.cluster.receipts import HeadReceipts
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.concurrency import run_until_first_returns
from secagg.configuration import NodeDirectory
from secagg.storage.ledger.chain import select_head, trace_chain
from secagg.storage.ledger.directory import open_node_ledger

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 2.0
_ERROR_EXIT_CODE = 1


def find_ledger_damage(directory: NodeDirectory) -> str | None:
    """Return why the core cannot continue from the ledger, or None."""
    ledger = open_node_ledger(directory)
    try:
        released_id = ledger.read_released()
        headers = ledger.read_headers()
    except OSError as error:
        return f"cannot read {ledger.path}: {error.strerror}"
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
    receipts = HeadReceipts(directory)

    async def run_children() -> None:
        status.set_status(SupervisorState.SERVING)
        await children.run()

    async def wait_for_ledger_damage() -> None:
        """A running core repairs one copy from the other. It exits if it cannot start."""
        while True:
            await children.wait_for_exit(_ERROR_EXIT_CODE)
            if await asyncio.to_thread(find_ledger_damage, directory):
                return

    logged_reason = ""
    while True:
        reason = await receipts.find_rollback()
        if (reason := reason or await asyncio.to_thread(find_ledger_damage, directory)) is None:
            await run_until_first_returns(
                run_children(), receipts.wait_for_rollback(), wait_for_ledger_damage()
            )
            continue
        if reason != logged_reason:
            logged_reason = reason
            logger.error("not serving: %s", reason)
        status.set_status(SupervisorState.WAITING, reason)
        await asyncio.sleep(_RETRY_SECONDS)
