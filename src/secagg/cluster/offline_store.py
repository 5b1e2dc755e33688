"""A private copy of a stopped replica's store, which a command edits before it takes effect."""

import asyncio
import contextlib
import logging
import shutil
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from msgspec.structs import replace

from secagg.cluster.data_replacement import commit_replacement, stage_replacement
from secagg.cluster.etcd_database import get_database_path, read_applied_index
from secagg.cluster.etcd_database_repair import (
    repair_derived_fields,
    restore_element_counts,
    search_mod_revisions,
)
from secagg.cluster.etcd_process import (
    MIN_ELECTION_MILLISECONDS,
    build_etcd_command,
    create_local_gateway_context,
    get_local_gateway_url,
    get_peer_url,
    runs_etcd_member,
    start_etcd,
)
from secagg.cluster.etcd_wal import (
    can_extend_log,
    commit_whole_log,
    delete_obsolete_segments,
    has_log,
    has_snapshot,
    read_log_position,
    read_unapplied_requests,
)
from secagg.cluster.guarded_disk import GuardedDisk, accept_local_state
from secagg.cluster.local_store import open_local_store
from secagg.cluster.maintenance import Maintenance
from secagg.cluster.membership import delete_removal_claim, format_join_flags, update_own_peer_url
from secagg.cluster.override import read_disk_order
from secagg.cluster.receipts import invalidate_receipts, write_successor_tag
from secagg.cluster.witness import count_versions
from secagg.concurrency import retry_until_available, run_until_first_returns
from secagg.configuration import NodeDirectory, encode_config
from secagg.errors import UnavailableError
from secagg.protocol.rounds.state import STATE_KEY
from secagg.storage.etcd_gateway import EtcdGateway
from secagg.storage.etcd_store import KEY_PREFIX, correct_keys, read_mod_revisions
from secagg.storage.files import TEMPORARY_SUFFIX
from secagg.storage.sqlite_repair import repair_database
from secagg.storage.store import ChecksumError, Store
from secagg.transport.loopback_ports import LOOPBACK_HOST, allocate_loopback_address

logger = logging.getLogger(__name__)

_START_TIMEOUT_SECONDS = 120.0


def list_store_paths(node: NodeDirectory) -> list[Path]:
    """Return the existing entries of the data directory that hold the store."""
    if runs_etcd_member(node.config):
        return [path] if (path := GuardedDisk(node).path).exists() else []
    return sorted(node.data_directory.glob(f"{node.sqlite_path.name}*"))


def copy_store(node: NodeDirectory, staged: NodeDirectory, *, is_recovery: bool = False) -> None:
    """The copy of an SQLite store is rebuilt if its table or index is damaged."""
    ignore = shutil.ignore_patterns(
        f"*{TEMPORARY_SUFFIX}", "etcd.discarded", "etcd.log*", "lost+found"
    )
    for path in list_store_paths(node):
        if path.is_dir():
            shutil.copytree(path, staged.data_directory / path.name, ignore=ignore)
        else:
            shutil.copy2(path, staged.data_directory)
    repair_database(staged.sqlite_path, is_recovery=is_recovery)


@contextlib.asynccontextmanager
async def open_staged_store(
    node: NodeDirectory, staged: NodeDirectory, peer_generation: int = 0
) -> AsyncIterator[Store]:
    """Open the store of `staged`, or create it. Afterwards it overrides the other replicas.

    etcd runs as a cluster of one, on other ports and without trust in the nodes' CA. A running
    peer could otherwise count it as a voter, or learn from it that it was removed.
    """
    ports = allocate_loopback_address(node.config.name).ports
    config = replace(node.config, listen_host=LOOPBACK_HOST, listen_ports=ports)
    staged.config_path.write_bytes(encode_config(config))
    for path in (node.key_path, node.certificate_path, node.node_ca_path):
        (staged.path / path.name).symlink_to(path.absolute())
    source_order = read_disk_order(staged)
    async with contextlib.AsyncExitStack() as stack:
        gateway = await _start_member(node, staged, stack) if runs_etcd_member(config) else None
        store = open_local_store(staged)
        stack.push_async_callback(store.close)
        if (
            gateway
            and await count_versions(gateway) < GuardedDisk(staged).read_state().version_count
        ):
            source_order = None  # The database is behind its checkpoint, so it ranks as a backup.
        yield store
        version_count = await count_versions(gateway) if gateway else 0
    if runs_etcd_member(config):
        generation = max(GuardedDisk(node).read_state().generation, peer_generation)
        accept_local_state(staged, generation, version_count, source_order)
    else:
        invalidate_receipts(staged)
        if node.successor_marker_path.exists():
            write_successor_tag(staged)


async def override_with_own_log(node: NodeDirectory) -> None:
    """Make the member a cluster of one with unchanged records. The caller must lock `node`."""
    with stage_replacement(node) as staged:
        await asyncio.to_thread(copy_store, node, staged)
        async with open_staged_store(node, staged) as store:
            await store.get(STATE_KEY)  # Raises rather than give every replica a corrupt state.
        # Not on a thread: a cancellation would delete the staged files during their commit.
        commit_replacement(node, [path.name for path in list_store_paths(node)])


async def _start_member(
    node: NodeDirectory, staged: NodeDirectory, stack: contextlib.AsyncExitStack
) -> EtcdGateway:
    """Run etcd until `stack` closes, with a repaired database if it exits on the existing one."""
    try:
        return await _start_with_database(node, staged, stack)
    except UnavailableError:
        source, target = GuardedDisk(node).etcd_directory, GuardedDisk(staged).etcd_directory
        # `restore` opens a new store, which has no guard state.
        if not (GuardedDisk(staged).read_state().peer_url and _has_intact_log_end(node)):
            raise
        for repair in (repair_derived_fields, _delete_applied_state):
            shutil.rmtree(target)
            await asyncio.to_thread(shutil.copytree, source, target)
            if not await asyncio.to_thread(repair, target):
                continue
            with contextlib.suppress(UnavailableError):
                async with contextlib.AsyncExitStack() as repair_stack:
                    gateway = await repair_stack.enter_async_context(_run_etcd(node, staged))
                    await _verify_repair(node, gateway)
                    stack.push_async_exit(repair_stack.pop_all())
                    logger.warning("repaired the copy of %s", get_database_path(source))
                    return gateway
        raise


def _has_intact_log_end(node: NodeDirectory) -> bool:
    """Return whether the log reaches the database and the checkpoint, so it has every write."""
    disk = GuardedDisk(node)
    min_index = max(1, read_applied_index(disk.etcd_directory), disk.read_state().log_index)
    return (read_log_position(disk.etcd_directory) or (0, 0))[1] >= min_index


def _delete_applied_state(etcd_directory: Path) -> bool:
    """Make etcd replay its log from index 1. Return False if the log lacks an entry."""
    if read_unapplied_requests(etcd_directory, 0) is None:
        return False
    shutil.rmtree(get_database_path(etcd_directory).parent, ignore_errors=True)
    return True


async def _verify_repair(node: NodeDirectory, gateway: EtcdGateway) -> None:
    """Raise `UnavailableError` if the damaged database has a later write than the repaired one.

    A log that an earlier override has padded does not reproduce its database.
    """
    disk = GuardedDisk(node)
    expected = await asyncio.to_thread(search_mod_revisions, disk.etcd_directory)
    actual = await read_mod_revisions(gateway)
    actual.setdefault(KEY_PREFIX + STATE_KEY.encode(), 0)  # Any other key may have been deleted.
    if (
        not expected
        or any(revision < expected.get(key, 0) for key, revision in actual.items())
        or (await gateway.get_status(_START_TIMEOUT_SECONDS)).revision < max(expected.values())
        or await count_versions(gateway) < disk.read_state().version_count
    ):
        raise UnavailableError(f"the repaired database lacks writes of {disk.etcd_directory}")


async def _start_with_database(
    node: NodeDirectory, staged: NodeDirectory, stack: contextlib.AsyncExitStack
) -> EtcdGateway:
    """Run etcd until `stack` closes, with a new log if it cannot use the existing one."""
    etcd_directory = GuardedDisk(staged).etcd_directory
    applied_index = read_applied_index(etcd_directory)
    truncated_requests = _read_truncated_requests(node, staged, applied_index)
    requests: list[bytes] | None = None
    if not applied_index or can_extend_log(etcd_directory):
        if applied_index:
            requests = read_unapplied_requests(etcd_directory, applied_index)
        try:
            return await stack.enter_async_context(_run_etcd(node, staged, truncated_requests))
        except UnavailableError:
            if requests is None:
                raise
        # etcd exits at a damaged earlier segment or snapshot, or if lost entries promoted this
        # member. That run may have edited the database.
        source_path = get_database_path(GuardedDisk(node).etcd_directory)
        shutil.copy2(source_path, get_database_path(etcd_directory))
    await _replace_unusable_log(node, staged)
    return await stack.enter_async_context(_run_etcd(node, staged, requests or truncated_requests))


def _read_truncated_requests(
    node: NodeDirectory, staged: NodeDirectory, applied_index: int
) -> list[bytes]:
    """Return the intact unapplied entries of `node` if the log of `staged` ends before them."""
    source = GuardedDisk(node).etcd_directory
    _, staged_index = read_log_position(GuardedDisk(staged).etcd_directory) or (0, 0)
    if not applied_index or staged_index > applied_index or not read_log_position(source):
        return []
    return read_unapplied_requests(source, applied_index) or []


async def _replace_unusable_log(node: NodeDirectory, staged: NodeDirectory) -> None:
    """Give a database without a usable log that of a new cluster of one, which is then padded."""
    etcd_directory = GuardedDisk(staged).etcd_directory
    database_path = get_database_path(etcd_directory).rename(staged.path / "database")
    shutil.rmtree(etcd_directory)
    async with _run_etcd(node, staged):
        pass
    database_path.replace(get_database_path(etcd_directory))


@contextlib.asynccontextmanager
async def _run_etcd(
    node: NodeDirectory, staged: NodeDirectory, requests: Sequence[bytes] = ()
) -> AsyncIterator[EtcdGateway]:
    disk, config = GuardedDisk(staged), staged.config
    disk.path.mkdir(exist_ok=True)
    if page_count := await asyncio.to_thread(restore_element_counts, disk.etcd_directory):
        logger.warning("restored the element count of %d page(s) of etcd's database", page_count)
    flags = format_join_flags({config.name: get_peer_url(config.address)}, "new")
    applied_index, is_log_padded = read_applied_index(disk.etcd_directory), False
    if has_log(disk.etcd_directory):
        is_log_padded = commit_whole_log(disk.etcd_directory, applied_index, requests)
        delete_obsolete_segments(disk.etcd_directory)
        # After a snapshot, peers copy the database, which a truncated log would not reproduce.
        flags = ["--force-new-cluster", "--snapshot-count=1"]
    flags.append(f"--peer-trusted-ca-file={node.client_ca_path}")
    command = build_etcd_command(staged, disk.etcd_directory, flags, MIN_ELECTION_MILLISECONDS)
    log_path = disk.path / "etcd.log"

    async def probe_store() -> None:
        with contextlib.suppress(ChecksumError):  # etcd has answered, and a retry repairs nothing.
            await store.get(STATE_KEY)

    async def require_snapshot() -> None:
        if not await asyncio.to_thread(has_snapshot, disk.etcd_directory, applied_index):
            raise UnavailableError(f"etcd has no snapshot at applied_index={applied_index} yet")

    async def wait_for_store() -> int | None:
        await retry_until_available(probe_store, 0.05)
        if is_log_padded:
            await retry_until_available(require_snapshot, 0.05)
        return None

    async with start_etcd(command, log_path) as process, contextlib.AsyncExitStack() as stack:
        store = open_local_store(staged)
        stack.push_async_callback(store.close)
        exit_code: int | None = -1
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_START_TIMEOUT_SECONDS):
                exit_code = await run_until_first_returns(wait_for_store(), process.wait_for_exit())
        if exit_code is not None:
            output = log_path.read_text() if log_path.exists() else ""
            raise UnavailableError(f"etcd did not start; its output ends with: {output[-1500:]}")
        gateway = EtcdGateway(get_local_gateway_url(config), create_local_gateway_context(staged))
        stack.push_async_callback(gateway.close)
        await Maintenance(gateway).disarm_space_alarm()
        await update_own_peer_url(gateway, config)
        await delete_removal_claim(gateway)
        await correct_keys(gateway, STATE_KEY)
        yield gateway
