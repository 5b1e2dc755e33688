"""The highest entry that a replica's cores have acknowledged, in the supervisor's memory.

A core records each entry before it acknowledges it. The record outlasts the core, and no fault of
the disk can change it, so the supervisor can tell whether the disk has lost such an entry.
"""

import os
import struct

from secagg.storage.ledger.entry import EntryId

DESCRIPTOR_VARIABLE = "SECAGG_ACKNOWLEDGED_DESCRIPTOR"
"""The environment variable with the number of the descriptor that a core inherits."""

_RECORD = struct.Struct(">QQ32s")


class AcknowledgedEntry:
    """A memory file with one entry ID. A kill cannot tear its single write."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor

    def read_id(self) -> EntryId | None:
        data = os.pread(self.descriptor, _RECORD.size, 0)
        return EntryId(*_RECORD.unpack(data)) if data else None

    def record_id(self, entry_id: EntryId) -> None:
        """The ID never decreases, although a core that restarts on an older disk may store less."""
        if (current_id := self.read_id()) is None or entry_id > current_id:
            data = _RECORD.pack(entry_id.generation, entry_id.offset, entry_id.digest)
            os.pwrite(self.descriptor, data, 0)

    def clear_id(self) -> None:
        os.ftruncate(self.descriptor, 0)


def open_inherited_entry() -> AcknowledgedEntry | None:
    """Return None unless this process is a child of the supervisor of a replicated cluster."""
    descriptor = os.environ.get(DESCRIPTOR_VARIABLE)
    return AcknowledgedEntry(int(descriptor)) if descriptor else None
