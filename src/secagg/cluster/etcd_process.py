"""The command line, the environment and the log of an etcd member."""

import asyncio
import contextlib
import logging
import logging.handlers
import os
import ssl
import sys
from collections import deque
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from secagg.cluster.etcd_binary import require_etcd
from secagg.cluster.processes import start_process
from secagg.configuration import NodeAddress, NodeConfig, NodeDirectory, format_url
from secagg.identity.tls import create_peer_client_context
from secagg.logs import warn_once
from secagg.transport.listeners import resolve_listen_host, resolve_local_host

logger = logging.getLogger(__name__)

HEARTBEAT_MILLISECONDS = 500
ELECTION_MILLISECONDS = 5 * HEARTBEAT_MILLISECONDS
"""The least that etcd accepts. It is only a fallback for `election.py`."""
QUOTA_BYTES = 8 << 30
STOP_TIMEOUT_SECONDS = 0.5
"""Enough for a leadership transfer. SIGKILL may follow, because the directory is discarded."""
MAX_LOG_BYTES = 2 << 20

NO_SPACE_FAILURE = "no space left"
_ENVIRONMENT_FAILURES = ("address already in use", "cannot assign requested", NO_SPACE_FAILURE)
_LAST_LINE_COUNT = 100
"""A stack trace may follow the line with the cause."""


def runs_etcd_member(config: NodeConfig) -> bool:
    return len(config.replicas) > 1 and config.is_replica


def get_peer_url(address: NodeAddress) -> str:
    return format_url(address.host, address.ports.etcd_peer)


def get_client_url(address: NodeAddress) -> str:
    return format_url(address.host, address.ports.etcd_client)


def get_local_gateway_url(config: NodeConfig) -> str:
    return format_url(resolve_local_host(config.listen_host), config.listen_ports.etcd_client)


def create_local_gateway_context(directory: NodeDirectory) -> ssl.SSLContext:
    """Verify only the CA: behind NAT, the listen address is not in the node's certificate."""
    context = create_peer_client_context(directory)
    context.check_hostname = False
    return context


def build_etcd_command(
    directory: NodeDirectory,
    etcd_directory: Path,
    start_flags: Sequence[str],
) -> list[str]:
    config = directory.config
    listen_host = resolve_listen_host(config.listen_host)  # etcd binds only to IP addresses.
    tls_flags = [
        f"--{prefix}{flag}"
        for prefix in ("", "peer-")
        for flag in (
            f"cert-file={directory.certificate_path}",
            f"key-file={directory.key_path}",
            f"trusted-ca-file={directory.node_ca_path}",
            "client-cert-auth",
        )
    ]
    return [
        str(require_etcd()),
        f"--name={config.name}",
        f"--data-dir={etcd_directory}",
        f"--listen-client-urls={format_url(listen_host, config.listen_ports.etcd_client)}",
        f"--listen-peer-urls={format_url(listen_host, config.listen_ports.etcd_peer)}",
        f"--advertise-client-urls={get_client_url(config.address)}",
        f"--initial-advertise-peer-urls={get_peer_url(config.address)}",
        *tls_flags,
        # Behind NAT or a proxy, a peer's source address is not in its certificate.
        "--experimental-peer-skip-client-san-verification",
        f"--heartbeat-interval={HEARTBEAT_MILLISECONDS}",
        f"--election-timeout={ELECTION_MILLISECONDS}",
        "--pre-vote",
        # No etcd starts on a used directory, and the ledger makes each commit durable.
        "--unsafe-no-fsync",
        # The check refuses to add a member while any other is down.
        "--strict-reconfig-check=false",
        f"--quota-backend-bytes={QUOTA_BYTES}",
        "--backend-batch-interval=5s",  # The default wakes an idle member ten times a second.
        "--snapshot-count=250",
        "--max-snapshots=2",
        "--max-wals=2",
        "--logger=zap",
        "--log-level=warn",
        "--log-outputs=stderr",
        *start_flags,
    ]


class _LogFileHandler(logging.handlers.RotatingFileHandler):
    def handleError(self, record: logging.LogRecord) -> None:  # noqa: N802 - overrides logging
        """The default prints a traceback to standard error, whatever the log format."""
        warn_once(logger, f"cannot write etcd's output to {self.baseFilename}: {sys.exception()}")


class EtcdProcess:
    def __init__(self, process: asyncio.subprocess.Process, log_path: Path) -> None:
        self._process = process
        self._last_lines: deque[str] = deque(maxlen=_LAST_LINE_COUNT)
        self.log_task = asyncio.create_task(self._copy_output(log_path))

    async def _copy_output(self, log_path: Path) -> None:
        handler = _LogFileHandler(log_path, maxBytes=MAX_LOG_BYTES, backupCount=1, delay=True)
        # Closing repeats a write that has failed.
        with contextlib.suppress(OSError), contextlib.closing(handler):
            while self._process.stdout and (output := await self._process.stdout.read(1 << 16)):
                text = output.decode(errors="replace").rstrip()
                self._last_lines.extend(text.splitlines())
                await asyncio.to_thread(handler.handle, logging.makeLogRecord({"msg": text}))

    async def wait_for_exit(self) -> int:
        exit_code = await self._process.wait()
        await asyncio.wait([self.log_task])
        return exit_code

    def find_environment_failure(self) -> str | None:
        """Return the cause of the exit, if it is a well-known one."""
        output = "\n".join(self._last_lines)
        return next((failure for failure in _ENVIRONMENT_FAILURES if failure in output), None)


@contextlib.asynccontextmanager
async def start_etcd(command: Sequence[str], log_path: Path) -> AsyncIterator[EtcdProcess]:
    # Nothing else is inherited: ETCD_* would change flags, and HTTPS_PROXY would reroute peers.
    # etcd keeps 5,000 log entries in memory; GOGC limits the garbage on top of them to a quarter.
    # With more threads, Go's scheduler spins on each of them after every heartbeat.
    environment = {"PATH": os.environ.get("PATH", os.defpath), "GOGC": "25", "GOMAXPROCS": "1"}
    async with start_process(
        command,
        STOP_TIMEOUT_SECONDS,
        env=environment,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    ) as process:
        yield EtcdProcess(process, log_path)
