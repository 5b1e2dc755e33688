"""Merges the copies of a released store's records, verifies them, and builds the ledger's chain."""

import logging
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from secagg.configuration import Genesis, NodeDirectory
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.chain import verify_link
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import get_roster_key, get_version_key
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.wire import compute_digest, decode, encode
from secagg.storage.ledger.entry import Entry, create_import_entries
from secagg.storage.ledger.genesis import create_genesis_entry

logger = logging.getLogger(__name__)

RELEASED_STATE_KEY = "secagg/state"
_VERSION_PREFIX = get_version_key(0).rstrip("0")
_REPLACEABLE_PREFIXES = ("secagg/attempts/", "secagg/aggregators/")
"""The attempt log is only diagnostic, and an aggregator registers again when it links."""


class DamagedStoreError(ConfigurationError):
    """The released store cannot be converted without a loss."""

    def __init__(self, finding: str) -> None:
        super().__init__(
            f"cannot convert the store of the previous release, because {finding}. Nothing was "
            "changed. Repair it with `secagg coordinator recover` of the previous release and "
            "upgrade again, or run `secagg restore`"
        )


@dataclass
class StoreCopy:
    """What one etcd member or one SQLite table returned."""

    records: dict[str, tuple[int, bytes]] = field(default_factory=dict)
    """The revision and the value of each key whose checksum matches."""
    corrupt_keys: set[str] = field(default_factory=set)
    """The keys of the other records. The damage may be in the key itself."""
    is_complete: bool = True
    """False if the read ended at an error, so that unknown records are absent."""


def merge_copies(copies: Sequence[StoreCopy]) -> dict[str, bytes]:
    """Return the newest intact value of each key, or raise `DamagedStoreError`."""
    newest: dict[str, tuple[int, bytes]] = {}
    for copy in copies:
        for key, record in copy.records.items():
            newest[key] = max(record, newest.get(key, record))
    lost_keys = [copy.corrupt_keys - newest.keys() for copy in copies if copy.is_complete]
    if not lost_keys:
        raise DamagedStoreError("no copy of its records can be read to the end")
    required_keys = min(
        (
            sorted(key for key in keys if not key.startswith(_REPLACEABLE_PREFIXES))
            for keys in lost_keys
        ),
        key=len,
    )
    if required_keys:
        raise DamagedStoreError(f"the records of keys={required_keys[:10]} are corrupt")
    for key in sorted(set[str]().union(*lost_keys)):
        if key.startswith(_REPLACEABLE_PREFIXES):
            logger.warning("the record of key=%r is corrupt, and is not converted", key)
    return {key: value for key, (_, value) in newest.items()}


def create_entries(records: Mapping[str, bytes], replica_names: Iterable[str]) -> list[Entry]:
    """Return a chain with `records` unchanged, and then a head with the upgraded state.

    The result depends only on the arguments. Raise `DamagedStoreError` unless every version exists.
    """
    records = dict(records)
    if (encoded_state := records.pop(RELEASED_STATE_KEY, None)) is None:
        raise DamagedStoreError(f"it has no record of key={RELEASED_STATE_KEY!r}")
    try:
        upgrade = upgrade_state(encoded_state)
        _verify_versions(records, upgrade.state.head)
    except ProtocolError as error:
        raise DamagedStoreError(f"a record is invalid: {error}") from None
    if (roster_key := get_roster_key(upgrade.state.roster.digest)) not in records:
        raise DamagedStoreError(f"it has no record of key={roster_key!r}")
    records.update(upgrade.records)
    entries = list(create_import_entries(sorted(records.items())))
    members = tuple(sorted(replica_names))
    head = Entry(
        generation=0,
        offset=entries[-1].offset + 1,
        members=members,
        voters=members,
        previous=entries[-1].id,
        state=encode(upgrade.state),
        # A record puts this entry into the chain, which is where a backup finds each job's state.
        records={get_version_key(upgrade.state.head_manifest.version): upgrade.state.head},
    )
    return [*entries, head]


def create_initial_entries(node: NodeDirectory) -> list[Entry]:
    """Return the chain of a federation that a previous release created, but never started."""
    genesis = decode(node.genesis_path.read_bytes(), Genesis)
    return [create_genesis_entry(genesis, (replica.name for replica in node.config.replicas))]


def count_versions(records: Mapping[str, bytes]) -> int:
    return sum(key.startswith(_VERSION_PREFIX) for key in records)


def _verify_versions(records: Mapping[str, bytes], head: bytes) -> None:
    head_version = decode(head, Manifest).version
    previous_digest = b""
    for version in range(head_version + 1):
        if (data := records.get(get_version_key(version))) is None:
            raise DamagedStoreError(f"it lacks the record of version {version}")
        if version:
            verify_link(version - 1, previous_digest, decode(data, Manifest))
        previous_digest = compute_digest(data)
    if previous_digest != compute_digest(head) or count_versions(records) != head_version + 1:
        raise DamagedStoreError(f"its state names version {head_version}, which is not its newest")
