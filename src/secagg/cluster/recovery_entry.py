"""The commit of `recover` and `restore`: one ledger entry that outranks every known one."""

import contextlib
import secrets
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from secagg.cluster.migration.files import (
    get_etcd_directory,
    get_sqlite_path,
    replace_released_store,
)
from secagg.cluster.rebuild_rules import RANDOM_ID_BYTES, RecoveryPlan, create_recovery_id
from secagg.cluster.receipts import (
    invalidate_receipts,
    is_single_replica,
    list_acceptance_paths,
    write_successor_tag,
)
from secagg.cluster.recovery_token import RecoveryToken
from secagg.configuration import NodeDirectory
from secagg.storage.files import sync_directory, write_durably
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import Entry


def commit_recovery_entry(
    node: NodeDirectory, plan: RecoveryPlan, content: Entry, new_chain: Sequence[Entry] = ()
) -> Entry:
    """Store `content` at a new position. The node must be locked, and must hold its chain.

    `content` needs a record, which makes it a part of the chain, so that no replica deletes it.
    A node with an unconverted store passes the chain as `new_chain`, which replaces that store.
    A failure removes the entry again, or else the error says that it may have taken effect.
    """
    ledger = open_node_ledger(node)
    # The file of a damaged entry may have a higher number than any intact one.
    known_ids = filter(None, [*ledger.list_ids(), ledger.read_released()])
    generation = max([plan.generation, *(item.generation + 1 for item in known_ids)])
    recovery_id = create_recovery_id(generation, secrets.token_bytes(RANDOM_ID_BYTES))
    names = tuple(sorted(replica.name for replica in node.config.replicas))
    entry = replace(
        content,
        recovery_ids=(*plan.known_ids, recovery_id),
        generation=generation,
        offset=1,
        members=names,
        voters=names,
        review=plan.review,
    )
    if new_chain:
        try:
            replace_released_store(node, [*new_chain, entry])
            _accept_entry(node, entry)
        except OSError as error:
            if get_sqlite_path(node).exists() or get_etcd_directory(node).exists():
                raise  # `finish_migration` deletes the new ledger.
            raise _describe_effect(error) from error
        return entry
    previous_files = _read_files([*ledger.list_released_paths(), *list_acceptance_paths(node)])
    try:
        ledger.write_entries([entry])
        ledger.write_released(entry.id)
        _accept_entry(node, entry)
    except BaseException:
        try:
            _restore_files(previous_files)
            ledger.delete_entries([entry.id])
            ledger.sync_directories()
        except OSError as error:
            raise _describe_effect(error) from error
        raise
    return entry


def _accept_entry(node: NodeDirectory, entry: Entry) -> None:
    sync_directory(node.path)
    if is_single_replica(node):
        invalidate_receipts(node)
        if node.successor_marker_path.exists():
            write_successor_tag(node)
    else:
        RecoveryToken(node.config).create_file(entry.id)


def _read_files(paths: Iterable[Path]) -> dict[Path, bytes | None]:
    """An absent file has the value None, and an unreadable one is omitted."""
    contents: dict[Path, bytes | None] = {}
    for path in paths:
        with contextlib.suppress(OSError):
            contents[path] = path.read_bytes() if path.exists() else None
    return contents


def _restore_files(previous_files: Mapping[Path, bytes | None]) -> None:
    """Undo the last write first, so that a kill leaves a state that the commit passes through."""
    for path, data in reversed(_read_files(previous_files).items()):
        if data == (previous_data := previous_files[path]):
            continue
        if previous_data is None:
            path.unlink()
            sync_directory(path.parent)
        else:
            write_durably(path, previous_data)


def _describe_effect(error: OSError) -> OSError:
    return type(error)(
        f"{error}. The recovery entry may be stored, and then takes effect at the next start. "
        "Repair the disk and repeat the command. To withdraw it afterwards, follow "
        '"Undo a recovery" in docs/operating/recover.md'
    )
