"""The commit of `recover` and `restore`: one ledger entry that outranks every known one."""

import secrets
from collections.abc import Sequence

from msgspec.structs import replace

from secagg.cluster.migration.files import replace_released_store
from secagg.cluster.rebuild_rules import RANDOM_ID_BYTES, RecoveryPlan, create_recovery_id
from secagg.cluster.receipts import invalidate_receipts, is_single_replica, write_successor_tag
from secagg.cluster.recovery_token import RecoveryToken
from secagg.configuration import NodeDirectory
from secagg.storage.files import sync_directory
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import Entry


def commit_recovery_entry(
    node: NodeDirectory, plan: RecoveryPlan, content: Entry, new_chain: Sequence[Entry] = ()
) -> Entry:
    """Store `content` at a new position. The node must be locked, and must hold its chain.

    `content` needs a record, which makes it a part of the chain, so that no replica deletes it.
    A node with an unconverted store passes the chain as `new_chain`, which replaces that store.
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
        replace_released_store(node, [*new_chain, entry])
    else:
        ledger.write_entries([entry])
        ledger.write_released(entry.id)
    sync_directory(node.path)
    if is_single_replica(node):
        invalidate_receipts(node)
        if node.successor_marker_path.exists():
            write_successor_tag(node)
    else:
        RecoveryToken(node.config).create_file(entry.id)
    return entry
