"""The ledger's write order, checked from the store's commits and the replicas' disks."""

from tests.deterministic.checker import require


class LedgerChecker:
    def __init__(self, replicas, initial_entries):
        """`initial_entries` are on every disk. The last of them starts the generation."""
        self.tail = initial_entries[-1]
        self._replicas = replicas
        self._entries = list(initial_entries)
        self._replicated_count = len(initial_entries)
        """A majority of disks has held each of the first entries, with its chain."""
        self._indexes_by_state = {self.tail.state: len(initial_entries) - 1}
        self._names = {str(entry.id) for entry in initial_entries}

    @property
    def is_tail_replicated(self):
        return self._is_replicated(len(self._entries) - 1)

    def _has_file(self, replica, entry):
        """A file also counts if an injected fault destroyed it afterward."""
        path = replica.directory.ledger_directory / str(entry.id)
        return replica.disk.is_durable(path) or path.name in replica.disk.destroyed_names

    def _has_entry(self, replica, index):
        """A later entry replaces one without records."""
        chain = [entry for entry in self._entries[: index + 1] if entry.records]
        return all(self._has_file(replica, entry) for entry in chain) and any(
            self._has_file(replica, entry) for entry in self._entries[index:]
        )

    def _count_copies(self, index):
        names = set(self._entries[index].members) & set(self._entries[index - 1].members)
        return sum(self._has_entry(item, index) for item in self._replicas if item.name in names)

    def _is_replicated(self, index):
        if index >= self._replicated_count and 2 * self._count_copies(index) > len(self._replicas):
            self._replicated_count = index + 1
        return index < self._replicated_count

    def check_commit(self, entry):
        self.check_files()
        require(entry.offset == self.tail.offset + 1, "P1: a ledger entry is skipped or replaced")
        require(self.is_tail_replicated, "ledger: an entry follows one that no majority has stored")
        chain_tip = next(item.id for item in reversed(self._entries) if item.records)
        require(entry.previous == chain_tip, "P1: the ledger's chain is forked")
        require(2 * len(entry.members) > len(self._replicas), "ledger: a minority of members")
        changed_names = set(entry.members) ^ set(self.tail.members)
        require(len(changed_names) <= 1, "ledger: an entry changes several members")
        self._indexes_by_state.setdefault(entry.state, len(self._entries))
        self._entries.append(entry)
        self._names.add(str(entry.id))
        self.tail = entry

    def check_files(self):
        for replica in self._replicas:
            for path in replica.directory.ledger_directory.glob("[0-9]*"):
                require(path.name in self._names, f"ledger: {replica} holds an uncommitted entry")

    def check_state(self, reader, encoded_state):
        index = self._indexes_by_state.get(encoded_state)
        require(index is not None, f"ledger: {reader} read an uncommitted state")
        require(self._is_replicated(index), f"ledger: {reader} read an unreleased state")

    def check_retention(self):
        self.check_files()
        self._is_replicated(len(self._entries) - 1)
        copy_count = sum(
            self._has_entry(replica, self._replicated_count - 1) for replica in self._replicas
        )
        require(2 * copy_count > len(self._replicas), "P1: a released ledger entry disappeared")
