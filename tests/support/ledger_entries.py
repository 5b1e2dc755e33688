"""Small ledger histories whose states are arbitrary bytes."""

from secagg.storage.ledger.entry import Entry, create_successor

NAMES = ("a", "b", "c")


def create_first_entry(names=NAMES):
    return Entry(
        generation=0, offset=1, members=names, voters=names, state=b"first", records={"k/0": b"0"}
    )


def extend_history(entry, count, label=b""):
    """Return `count` successors of `entry`. Those at even offsets have a record."""
    entries = []
    for _ in range(count):
        offset = entry.offset + 1
        records = (
            {} if offset % 2 else {f"k/{entry.generation}/{offset:04}": label + b"%d" % offset}
        )
        entry = create_successor(entry, b"state %d" % offset + label, records)
        entries.append(entry)
    return entries


def collect_headers(entries):
    return {entry.id: entry.header for entry in entries}
