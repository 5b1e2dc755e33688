"""Reads and changes the ledger files of a replica. A change needs a stopped replica."""

from pathlib import Path

from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.wire import decode, encode
from secagg.storage.ledger.chain import select_head, trace_chain
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import create_successor
from secagg.storage.ledger.index import RecordIndex, read_records
from tests.support.corruption import flip_bit


def read_head(node):
    """A running replica may delete its head during the read, so the read repeats."""
    ledger = open_node_ledger(node)
    while True:
        header = select_head(ledger.read_headers().values())
        if header and (entry := ledger.read_entry(header.id)):
            return entry
        assert header or ledger.list_ids(), f"{ledger.path} is empty"


def read_stored_state(node):
    return decode(read_head(node).state, ClusterState)


def _build_index(node):
    head = read_head(node).header
    return RecordIndex(trace_chain(head, open_node_ledger(node).read_headers()).headers)


def read_all_records(node):
    locations = _build_index(node).list_locations()
    return dict(read_records(locations, open_node_ledger(node).read_entry))


def read_record(node, key):
    return read_all_records(node).get(key)


def find_entry_paths(node, key_prefix):
    """Return every copy of the entry with the first key that starts with `key_prefix`."""
    [(key, entry_id)] = _build_index(node).list_locations(key_prefix, limit=1)
    assert key.startswith(key_prefix)
    return open_node_ledger(node).list_paths(entry_id)


def write_records(node, records, state=None):
    """Append a released entry to the ledger of a single replica."""
    head, ledger = read_head(node), open_node_ledger(node)
    entry = create_successor(head, encode(state) if state else head.state, records)
    ledger.write_entries([entry])
    ledger.write_released(entry.id)


def zero_first_sector(path):
    with path.open("r+b") as file:
        file.write(bytes(min(512, path.stat().st_size)))


DAMAGES = {
    "bits": lambda path: flip_bit(path, path.stat().st_size - 20),
    "sector": zero_first_sector,
    "name": lambda path: path.rename(path.with_name("1" + path.name[1:-1] + "g")),
    "deletion": Path.unlink,
}


def destroy_files(paths, damage="bits"):
    """Damage those of `paths` that exist, which must be at least one."""
    existing_paths = [path for path in paths if path.exists()]
    assert existing_paths
    for path in existing_paths:
        DAMAGES[damage](path)
