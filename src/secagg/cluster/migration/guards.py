"""What the released `guard.json` files say about the etcd directories. Nothing here starts etcd."""

import contextlib
from collections import Counter
from collections.abc import Collection, Mapping

import msgspec

from secagg.cluster.migration.export import DamagedStoreError
from secagg.cluster.migration.files import get_guard_path
from secagg.configuration import NodeDirectory
from secagg.storage.files import CorruptFileError, read_state_file


class Guard(msgspec.Struct, frozen=True, kw_only=True):
    """The fields of `guard.json` that the migration needs. The defaults stand for a lost file."""

    is_new: bool = False
    """Whether the replica has never served."""
    generation: int = 0
    """Each `recover` and `restore` raised it, and thereby superseded all lower ones."""
    rejected_generations: frozenset[int] = frozenset()
    """The generations that met a serving majority, and never took effect."""
    history_id: str = ""
    """Differs between two clusters that were started from the same configuration."""
    revision: int = 0
    """A revision of etcd that this disk has reached."""
    peer_revisions: dict[str, int] = {}
    """The same for each peer."""
    version_count: int = 0
    """A lower bound of the published versions. Formats 1 and 2 did not record it."""
    member_names: frozenset[str] = frozenset()
    """etcd's members around the write at `barrier_position`. Formats 1 and 2 recorded none."""
    barrier_position: tuple[int, int] = (0, 0)


def read_guard(node: NodeDirectory) -> Guard:
    with contextlib.suppress(
        FileNotFoundError, CorruptFileError, msgspec.DecodeError, UnicodeDecodeError
    ):
        return msgspec.json.decode(read_state_file(get_guard_path(node)), type=Guard)
    return Guard()


def select_current_guards(guards: Mapping[str, Guard], replica_count: int) -> dict[str, Guard]:
    """Return the replicas whose etcd directories belong to the current cluster."""
    rejected = {number for guard in guards.values() for number in guard.rejected_generations}
    generations = {guard.generation for guard in guards.values()} - rejected
    generation = max(generations, default=0)
    current = {name: guard for name, guard in guards.items() if guard.generation == generation}
    counts = Counter(guard.history_id for guard in current.values() if guard.history_id)
    if len(counts) <= 1:
        return current
    [(history_id, count)] = counts.most_common(1)
    if count <= replica_count // 2:
        raise DamagedStoreError(f"the replicas hold unrelated histories {sorted(counts)}")
    return {name: guard for name, guard in current.items() if guard.history_id == history_id}


def select_member_names(guards: Mapping[str, Guard], replica_names: Collection[str]) -> set[str]:
    """Return the replicas without which the released cluster would not have restarted either.

    The most recent record omits a replica only if the others hold all that it acknowledged. A
    quorum recorded its return before it voted again, so an intact disk would name it.
    """
    current = select_current_guards(guards, len(replica_names)).values()
    position = max((guard.barrier_position for guard in current), default=None)
    newest = (guard for guard in current if guard.barrier_position == position)
    names = {name for guard in newest for name in guard.member_names or replica_names}
    names.intersection_update(replica_names)
    return names if 2 * len(names) > len(replica_names) else set(replica_names)


def verify_progress(
    guards: Mapping[str, Guard], replica_count: int, revision: int, version_count: int
) -> None:
    """Raise `DamagedStoreError` if a guard proves that an export lacks a write.

    That happens if a disk was rolled back, and then voted for a member with an old log.
    """
    current = select_current_guards(guards, replica_count)
    for name, guard in sorted(guards.items()):
        min_revision = max([guard.revision, *guard.peer_revisions.values()])
        if name in current and revision < min_revision:
            raise DamagedStoreError(
                f"etcd is at revision={revision}, but {name} has recorded revision={min_revision}"
            )
        # Only a majority can have decided that the other generation's versions are discarded.
        if len(current) <= replica_count // 2 and version_count < guard.version_count:
            raise DamagedStoreError(
                f"a `recover` or `restore` to {version_count} version(s) has not reached a "
                f"majority of the replicas, and {name} has {guard.version_count}"
            )
