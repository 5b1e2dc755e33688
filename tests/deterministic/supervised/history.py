"""The ledger's invariants across generations and recoveries.

A rebuild may drop a committed entry that nobody has seen, so the entries form a tree. An entry is
released once a process has read its state, or once its successor is committed. The released entries
must form one path, which only a recovery may leave. `Checker` sees exactly that path.
"""

from dataclasses import dataclass, field

from blake3 import blake3

from secagg.cluster.rebuild_rules import is_recovery_entry
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.wire import decode
from secagg.simulation.records import history as events
from tests.deterministic.checker import Checker, require

_SITE_EVENT_TYPES = (events.SharesRevealed, events.UploadStarted, events.UploadReceived)


@dataclass(eq=False)
class _Node:
    """A state with its chain. Start entries and changes of members repeat their predecessor's."""

    entry: object
    parent: "_Node | None"
    """None for the genesis and for a recovery."""
    manifests: tuple
    is_released: bool = False
    holders: set = field(default_factory=set)
    """The replicas that have fsynced it."""


class RecoverableChecker(Checker):
    """A recovery may discard versions. Their readers are then exempt from P5 once."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.discarded_digests = set()
        """Of the versions outside the present history, which a replica may serve meanwhile."""
        self.incomplete_manifests = set()
        """Of the versions of which a file was only on a majority that has been lost."""

    def check_read(self, reader, manifest_digest):
        if manifest_digest in self._versions_by_digest:
            super().check_read(reader, manifest_digest)
        else:
            is_known = manifest_digest in self.discarded_digests
            require(is_known, f"P1: {reader} read an uncommitted version")

    def _has_files(self, replicas, encoded_manifest):
        manifest = decode(encoded_manifest, Manifest)
        return all(
            any(self._get_path(replica, blob).exists() for replica in replicas)
            for blob in (manifest.delta, manifest.evidence)
        )

    def has_versions(self, replica, last_version):
        manifests = set(self.manifests[1 : last_version + 1]) - self.incomplete_manifests
        return all(self._has_files([replica], item) for item in manifests)

    def record_lost_majority(self, survivors):
        manifests = self.manifests[1:]
        self.incomplete_manifests = {m for m in manifests if not self._has_files(survivors, m)}

    def check_retention(self):
        """This is the last check, so it may drop manifests."""
        self.manifests = [item for item in self.manifests if item not in self.incomplete_manifests]
        super().check_retention()

    def adopt_recovery(self, state, manifests):
        """Check the history so far, and start another. No recovery undoes what sites sent."""
        self.check_history()
        self._versions_by_reader.clear()
        self.discarded_digests.update(self._versions_by_digest)
        self.state, self.manifests = state, list(manifests)
        self._versions_by_digest = {blake3(item).digest(): i for i, item in enumerate(manifests)}
        self._values = self._read_values(decode(state.head, Manifest).model)
        self.history = events.History(
            event for event in self.history.events if isinstance(event, _SITE_EVENT_TYPES)
        )
        for item in manifests:
            self.record_event(events.ManifestSeen(blake3(item).digest(), decode(item, Manifest)))
        self.check_read("the store", blake3(state.head).digest())


class HistoryChecker:
    def __init__(self, replicas, checker, genesis):
        self._replicas, self._checker = replicas, checker
        self._nodes, self._nodes_by_state, self._nodes_by_id = {}, {}, {}
        self._manifests_by_head = {}
        self._tails = {}
        """The newest committed entry of each generation, by the digest of its start entry."""
        self._descriptors_by_attempt = {}
        self.released = self._add_node(genesis, None)
        self.released.is_released = True
        self._tails[genesis.generation_digest] = self.tail = genesis
        """The entry that was committed last, in any generation."""
        self.generation_count = self.recovery_count = 0
        """Of those that have released an entry."""
        self.min_recovered_version = None
        """While this is None, no recovery may take effect."""
        checker.check_commit(genesis.state, genesis.records)

    def _add_node(self, entry, parent):
        key = (entry.state, entry.header.chain_tip)
        if key not in self._nodes:
            head = decode(entry.state, ClusterState).head
            manifests = parent.manifests if parent else self._manifests_by_head.get(head, ())
            if head not in manifests[-1:]:
                manifests = self._manifests_by_head[head] = (*manifests, head)
            self._nodes[key] = _Node(entry, parent, manifests)
            self._nodes_by_state.setdefault(entry.state, self._nodes[key])
        self._nodes_by_id[entry.id] = self._nodes[key]
        return self._nodes[key]

    def record_commit(self, entry):
        """The predecessor is released now, or a rebuild could keep `entry` and lose that one."""
        tail = self._tails.get(entry.generation_digest)
        require(tail is not None, "ledger: etcd runs in a generation without a start entry")
        require(entry.offset == tail.offset + 1, "P1: a ledger entry is skipped or replaced")
        require(entry.previous == tail.header.chain_tip, "P1: the ledger's chain is forked")
        require(2 * len(entry.voters) > len(self._replicas), "ledger: a minority of voters")
        require({*entry.voters} <= {*tail.members}, "ledger: a new member votes at once")
        if not tail.header.is_start:
            self._release_node(self._nodes_by_id[tail.id], f"the successor of {tail.id}")
        self.generation_count += tail.offset == 1 and tail.generation > 0
        self._add_node(entry, self._nodes_by_id[tail.id])
        self._tails[entry.generation_digest] = self.tail = entry

    def record_write(self, replica, entry, *, is_durable):
        """Call this before and after each write of a ledger file."""
        if entry.id not in self._nodes_by_id and entry.state:
            self._add_uncommitted_entry(replica, entry)
        if is_durable and entry.state and not entry.header.is_start:
            self._nodes_by_id[entry.id].holders.add(replica)

    def _add_uncommitted_entry(self, replica, entry):
        if entry.header.is_start:
            is_repeated = (entry.state, entry.previous) in self._nodes
            require(is_repeated, f"ledger: the start entry on {replica} repeats no entry")
        elif len(self._replicas) == 1 and not is_recovery_entry(entry.header):
            return self._record_single_commit(entry)
        else:
            is_recovery = is_recovery_entry(entry.header)
            require(is_recovery, f"ledger: {replica} holds an uncommitted entry")
            head = decode(entry.state, ClusterState).head
            require(head in self._manifests_by_head, "P1: a recovery has an uncommitted version")
        self._add_node(entry, None)
        self._tails[entry.generation_digest] = entry

    def _record_single_commit(self, entry):
        """A single replica commits by writing, and a power loss may undo its last write."""
        earlier = [
            node.entry
            for node in self._nodes.values()
            if (node.entry.generation, node.entry.offset + 1) == (entry.generation, entry.offset)
            and node.entry.recovery_ids == entry.recovery_ids
        ]
        require(earlier, "P1: a ledger entry is skipped or replaced")
        self._tails[entry.generation_digest] = earlier[-1]
        self.record_commit(entry)

    def check_state(self, reader, encoded_state):
        node = self._nodes_by_state.get(encoded_state)
        require(node is not None, f"ledger: {reader} read an uncommitted state")
        if node.parent is None:  # A recovery takes effect only with its first successor.
            self._checker.discarded_digests.add(blake3(node.manifests[-1]).digest())
        else:
            self._release_node(node, f"the state that {reader} read")

    def _release_node(self, node, description):
        if node.is_released or node.parent is None:
            return
        has_majority = 2 * len(node.holders) > len(self._replicas)
        require(has_majority, f"ledger: no majority has stored {description}")
        path = [node]
        while path[-1].parent is not None and not path[-1].is_released:
            path.append(path[-1].parent)
        if not (root := path.pop()).is_released:
            self._adopt_recovery(root)
        require(root is self.released, f"P1: {description} omits a released entry")
        for self.released in reversed(path):
            self.released.is_released = True
            self._checker.check_commit(self.released.entry.state, self.released.entry.records)
            self._check_attempt_number(self._checker.state.attempt)

    def _adopt_recovery(self, node):
        version, min_version = len(node.manifests) - 1, self.min_recovered_version
        require(min_version is not None, "P1: a rejected or outdated recovery took effect")
        require(version >= min_version, f"P1: a recovery has {version=}, expected {min_version}")
        self._checker.adopt_recovery(decode(node.entry.state, ClusterState), node.manifests)
        node.is_released, self.released = True, node
        self.recovery_count += 1

    def _check_attempt_number(self, attempt):
        """Sites refuse a number that they have seen, also in a discarded history."""
        if attempt is not None:
            run = attempt.run.descriptor
            is_unique = self._descriptors_by_attempt.setdefault(attempt.number, run) == run
            require(is_unique, f"P1: two attempts have the number {attempt.number}")

    def list_released_chain(self):
        chain_id, entries = self.released.entry.header.chain_tip, []
        while chain_id in self._nodes_by_id:
            entries.append(self._nodes_by_id[chain_id].entry)
            chain_id = entries[-1].previous
        return entries

    def check_retention(self):
        """A file also counts if an injected fault destroyed it afterward."""
        for entry in self.list_released_chain():
            copy_count = sum(
                replica.disk.is_durable(replica.directory.ledger_directory / str(entry.id))
                or str(entry.id) in replica.disk.destroyed_names
                for replica in self._replicas
            )
            require(2 * copy_count > len(self._replicas), "P1: a released ledger entry disappeared")
