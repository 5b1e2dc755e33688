"""The top process of a node: it runs the etcd member and the coordinator's processes."""

import asyncio
import logging
import signal
import socket
from collections.abc import Callable, Coroutine, Mapping, Sequence
from typing import Any, NoReturn

from secagg.cluster.data_replacement import finish_replacement, lock_node_directory
from secagg.cluster.etcd_binary import require_etcd
from secagg.cluster.etcd_process import runs_etcd_member
from secagg.cluster.member import ReplicaMember
from secagg.cluster.migration.startup import migrate_replica
from secagg.cluster.processes import ChildGroup
from secagg.cluster.receipts import is_single_replica
from secagg.cluster.single_replica import run_single_replica
from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.concurrency import run_until_first_returns, sleep_aligned, wait_until_cancelled
from secagg.configuration import NodeConfig, NodeDirectory
from secagg.errors import ConfigurationError
from secagg.identity.revocations import RevocationSet, load_revocations
from secagg.transport.listeners import resolve_listen_host

logger = logging.getLogger(__name__)

_STATUS_DELAY_SECONDS = 3.0
"""A join or a rebuild starts the children sooner."""
_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_REVOCATION_POLL_SECONDS = 0.5


def _reserve_site_port(config: NodeConfig) -> socket.socket:
    """Workers bind with SO_REUSEPORT, so a second node could silently share their connections."""
    address = f"{resolve_listen_host(config.listen_host)}:{config.listen_ports.site}"
    reservation = socket.socket(socket.AF_UNIX)
    try:
        reservation.bind(f"\0secagg/{address}")
    except OSError:
        reservation.close()
        raise ConfigurationError(
            f"another node already listens on {address}; stop it, or give this node other ports"
        ) from None
    return reservation


async def _follow_revocations(revocations: RevocationSet) -> NoReturn:
    """Adopt the revocations that the children store. Raises once this node's own is among them."""
    while not (refusal := revocations.describe_own_revocation()):
        await sleep_aligned(_REVOCATION_POLL_SECONDS)
        revocations.reload_files()
        await revocations.add_entries(())
    raise ConfigurationError(f"{refusal}; create a new directory with `secagg coordinator replace`")


async def run_supervisor(
    directory: NodeDirectory,
    child_commands: Mapping[str, Sequence[str]],
    status: StatusWriter | None = None,
    child_descriptors: Sequence[int] = (),
    serve_status: Callable[[], Coroutine[Any, Any, NoReturn]] = wait_until_cancelled,
) -> None:
    """Run the node until SIGINT or SIGTERM. Must be called on the main thread.

    On a replica of a replicated cluster, `child_commands` restart with each generation, whose start
    entry they get in their environment. They keep running if etcd merely loses its quorum.
    `serve_status` runs while they do not.
    """
    has_member = runs_etcd_member(directory.config)
    if has_member:
        require_etcd()
    status = status or StatusWriter(directory)
    revocations = load_revocations(directory)
    children = ChildGroup(child_commands, revocations.apply_entry, child_descriptors)
    stop_requested = asyncio.Event()

    async def wait_for_stop() -> None:
        await stop_requested.wait()

    async def run_role() -> None:
        await migrate_replica(directory, status)
        if has_member:
            await ReplicaMember(directory, status, children).run_forever()
        elif is_single_replica(directory):
            await run_single_replica(directory, status, children)
        else:
            status.set_status(SupervisorState.SERVING)
            await children.run()

    loop = asyncio.get_running_loop()
    with lock_node_directory(directory), _reserve_site_port(directory.config):
        finish_replacement(directory)
        for signal_number in _STOP_SIGNALS:
            loop.add_signal_handler(signal_number, stop_requested.set)
        try:
            status.set_status(SupervisorState.STARTING)
            await run_until_first_returns(
                wait_for_stop(),
                _follow_revocations(revocations),
                children.run_while_stopped(serve_status, _STATUS_DELAY_SECONDS),
                run_role(),
            )
        finally:
            status.set_status(SupervisorState.STOPPED)
            for signal_number in _STOP_SIGNALS:
                loop.remove_signal_handler(signal_number)
