"""The federations that `write_fixtures.py` stored."""

import contextlib
import fcntl
import os
import tarfile
import tempfile
from pathlib import Path

import msgspec

from secagg.administration.backups.directory import Backup
from secagg.administration.backups.history import read_history
from secagg.administration.directories import FederationDirectory
from secagg.cluster.migration.single_replica import migrate_single_replica
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.storage.files import read_state_file, write_state_file
from tests.integration.base_case import ALL_SITES
from tests.integration.deployment import Deployment

HEAD_VERSION, BACKUP_VERSION = 40, 36


@contextlib.contextmanager
def lock_ports(replica_count, format_version=1):
    """An archive's ports are fixed. Hold this lock to listen on them, or to ask their peers."""
    name = f"secagg-fixture-ports-{format_version}-{replica_count}-{os.getuid()}"
    with Path(tempfile.gettempdir(), name).open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield


def extract_archive(path, replica_count, format_version=1):
    name = f"format-{format_version}-replicas-{replica_count}.tar.xz"
    with tarfile.open(Path(__file__).with_name(name)) as archive:
        # Debian 12 has Python 3.11.2, whose `extractall` lacks the parameter `filter`.
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)
        archive.extractall(path)
    for record_path in path.glob("coordinators/*/data/disk-evidence"):
        _adopt_extracted_files(record_path)
    return FederationDirectory(path)


def _adopt_extracted_files(record_path):
    """An upgrade keeps the disk, so record the new anchor file as format version 4 did."""
    record = msgspec.msgpack.decode(read_state_file(record_path))
    status = record_path.with_name("anchor").stat()
    record["anchor_identity"] = (status.st_ino, status.st_ctime_ns)
    write_state_file(record_path, msgspec.msgpack.encode(record))


def read_backup_manifests(federation):
    backup = Backup(federation.path / "backup")
    return [item.manifest for item in read_history(backup, backup.read_index()).manifests]


def extract_migrated_replica(path, format_version=1):
    """Return the only replica of a federation, with its store converted to a ledger."""
    [node] = extract_archive(path, 1, format_version).node_directories
    migrate_single_replica(node)
    return node


class ReleasedDeployment(Deployment):
    """Entering it starts the nodes."""

    def __init__(self, path, replica_count, format_version):
        self.path, self.federation = path, extract_archive(path, replica_count, format_version)
        self.site_ids = list(ALL_SITES)
        self.cluster = LocalCluster(path)
        self.threads, self.processes = {}, {}
