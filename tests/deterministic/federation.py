"""The directories of a simulated federation, as `secagg init` writes them."""

import functools
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from secagg.administration.directories import FederationDirectory
from secagg.administration.provisioning.federation import create_federation, create_numbered_rows
from secagg.configuration import Genesis
from secagg.protocol.wire import decode
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import create_start_entry
from secagg.storage.ledger.genesis import create_genesis_entry
from tests.deterministic.environment import provision_deterministically

_MEMORY_DIRECTORY = "/dev/shm"


@dataclass(frozen=True, kw_only=True)
class Layout:
    replica_count: int = 3
    worker_count: int = 1
    site_count: int = 4
    sample_size: int = 4
    min_survivors: int = 3
    parameter_count: int = 4
    round_seconds: float = 60.0
    back_to_back: bool = True


def create_memory_directory():
    """tmpfs lists a directory in the same order every time, and never reuses an inode number."""
    return tempfile.TemporaryDirectory(prefix="secagg-", dir=_MEMORY_DIRECTORY)


@functools.cache
def _provision_files(layout):
    settings = ("sample_size", "min_survivors", "round_seconds", "back_to_back")
    with create_memory_directory() as directory, provision_deterministically(0):
        federation = create_federation(
            Path(directory, "federation"),
            {"weight": np.zeros(layout.parameter_count, np.float32)},
            create_numbered_rows(layout.site_count),
            replica_count=layout.replica_count,
            settings={key: getattr(layout, key) for key in settings},
            hosts=[f"10.0.0.{number}" for number in range(1, layout.replica_count + 1)],
        )
        return federation.site_ids, {
            path.relative_to(federation.path): path.read_bytes()
            for path in sorted(federation.path.rglob("*"))
            if path.is_file()
        }


def start_first_generation(nodes):
    """Return the entries that the replicas hold after their first rebuild."""
    names = [node.config.name for node in nodes]
    genesis = create_genesis_entry(decode(nodes[0].genesis_path.read_bytes(), Genesis), names)
    entries = [genesis, create_start_entry(genesis, 1, names, b"")] if names[1:] else [genesis]
    for node in nodes:
        open_node_ledger(node).write_entries(entries)
    return entries


def write_federation(layout, directory):
    """Return the federation in `directory`, and its site IDs in roster order."""
    site_ids, files = _provision_files(layout)
    for parent in dict.fromkeys(path.parent for path in files):
        (directory / parent).mkdir(parents=True, exist_ok=True)
    for path, data in files.items():
        (directory / path).write_bytes(data)
    return FederationDirectory(directory), site_ids
