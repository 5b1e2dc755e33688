"""Runs the nodes of a federation directory as child processes."""

import asyncio
import logging
import signal
import sys
from pathlib import Path

from secagg.administration.directories import FederationDirectory
from secagg.cluster.etcd_binary import require_etcd
from secagg.cluster.etcd_process import runs_etcd_member
from secagg.cluster.processes import start_process
from secagg.concurrency import run_until_first_returns
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError, SecaggError
from secagg.identity.certificates import get_expiry, load_certificate
from secagg.identity.issuance import read_node_address
from secagg.identity.renewal import has_expired
from secagg.identity.server_tls import ServerCredentials
from secagg.identity.tls import create_peer_client_context

logger = logging.getLogger(__name__)

NODE_STOP_TIMEOUT_SECONDS = 15.0


def validate_node(directory: NodeDirectory) -> None:
    """Report once what would otherwise make the node's processes restart forever."""
    create_peer_client_context(directory)
    ServerCredentials(directory, directory.client_ca_path)
    if has_expired(expiry := get_expiry(directory)):
        raise ConfigurationError(
            f"{directory.certificate_path} expired on {expiry:%Y-%m-%d}; renew it with "
            f"`secagg authority renew DIRECTORY --node {directory.config.name}`, and install the "
            "new file with `secagg coordinator install`"
        )
    if runs_etcd_member(directory.config):
        require_etcd()
    if not directory.config.is_replica:
        _validate_aggregator_port(directory)


def _validate_aggregator_port(directory: NodeDirectory) -> None:
    """Sites would ignore the aggregator, while its peers find it healthy."""
    _, certified_port = read_node_address(load_certificate(directory.certificate_path))
    if certified_port not in (None, port := directory.config.address.ports.site):
        raise ConfigurationError(
            f"{directory.config_path} has address.ports.site={port}, expected {certified_port}, "
            "because sites use only the port in an aggregator's certificate; undo the edit, or "
            "revoke this aggregator and create one with `secagg aggregator add --host HOST:PORT`"
        )


async def run_local_nodes(path: Path) -> None:
    """Run until SIGINT or SIGTERM. A node that exits stays down, and the others keep running."""
    nodes = FederationDirectory(path).node_directories
    if not nodes:
        raise ConfigurationError(
            f"{path / 'coordinators'} holds no node; pass the directory that `secagg init` "
            "created, or start a node that was moved with `secagg coordinator run`"
        )
    for node in nodes:
        validate_node(node)
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)

    async def run_nodes() -> None:
        async with asyncio.TaskGroup() as group:
            for node in nodes:
                group.create_task(_run_node(node))
        raise SecaggError("every node has exited; their errors are above")

    async def wait_for_stop() -> None:
        await stop_requested.wait()
        logger.info("stopping %d node(s)", len(nodes))

    await run_until_first_returns(wait_for_stop(), run_nodes())


async def _run_node(node: NodeDirectory) -> None:
    command = [
        sys.executable,
        "-P",
        "-m",
        "secagg",
        "coordinator",
        "run",
        str(node.path.absolute()),
    ]
    # In its own session a node gets no SIGINT from the terminal, only this process's SIGTERM.
    # Nothing restarts a node, so a paused one is not killed.
    async with start_process(
        command, NODE_STOP_TIMEOUT_SECONDS, kills_if_stopped=False, start_new_session=True
    ) as process:
        address = node.config.address
        logger.info(
            "started %s (pid %d) on %s:%d",
            address.name,
            process.pid,
            address.host,
            address.ports.site,
        )
        exit_code = await process.wait()
    logger.error(
        "%s exited with exit_code=%d; restart it with `secagg coordinator run %s`",
        node.config.name,
        exit_code,
        node.path,
    )
