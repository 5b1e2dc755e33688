import contextlib
import fcntl
import os
import tarfile
import tempfile
from pathlib import Path

import pytest

from secagg.administration.directories import FederationDirectory
from secagg.simulation.nodes.local_cluster import LocalCluster
from tests.integration.base_case import ALL_SITES
from tests.integration.deployment import Deployment


class ReleasedDeployment(Deployment):
    """A federation that `write_fixtures.py` stored. Entering it starts the nodes."""

    def __init__(self, path, replica_count):
        archive_path = Path(__file__).with_name(f"format-1-replicas-{replica_count}.tar.xz")
        with tarfile.open(archive_path) as archive:
            archive.extractall(path, filter="tar")
        self.path, self.federation = path, FederationDirectory(path)
        self.site_ids = list(ALL_SITES)
        self.cluster = LocalCluster(path)
        self.threads, self.processes = {}, {}


@pytest.fixture
def extract_federation(tmp_path, monkeypatch):
    """Return a factory of stopped federations. Their ports are fixed, so tests take turns."""
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    with contextlib.ExitStack() as stack:

        def extract(replica_count):
            name = f"secagg-fixture-ports-{replica_count}-{os.getuid()}"
            lock_file = stack.enter_context(Path(tempfile.gettempdir(), name).open("a"))
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            deployment = ReleasedDeployment(tmp_path / "federation", replica_count)
            stack.callback(deployment.cluster.close)
            return deployment

        yield extract
