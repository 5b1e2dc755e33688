"""A federation whose nodes are real processes, and whose sites are processes or threads."""

import asyncio
import contextlib
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace
from safetensors.numpy import load_file

from secagg.administration.control.synchronization import synchronize_cluster
from secagg.administration.directories import FederationDirectory
from secagg.administration.provisioning.federation import create_federation, create_numbered_rows
from secagg.administration.queries.client import ClusterClient
from secagg.protocol.operations import ChangeSettings
from secagg.protocol.wire import unpack_indexes
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.site.agent import SiteAgent
from secagg.site.rounds.round_log import RoundLog
from secagg.site.training import TrainerRunner
from secagg.storage.blobs import BlobStore
from secagg.storage.history import list_history_blobs
from tests.integration import base_case
from tests.support.commands import COMMAND
from tests.support.replica_group import wait_until
from tests.support.votes import wait_for_all_votes

REPOSITORY_PATH = Path(__file__).parents[2]
DEFAULT_SETTINGS = {"round_seconds": 120, "back_to_back": True, "max_versions": 1, "paused": True}


class SiteThread:
    """A site with its own event loop and sockets. `error` is the exception that ended it."""

    def __init__(self, coroutine):
        self.error = None
        self._loop = uvloop.new_event_loop()
        self._task = self._loop.create_task(coroutine)
        self._thread = threading.Thread(target=self._run, daemon=True)
        self._thread.start()

    def _run(self):
        try:
            self._loop.run_until_complete(self._task)
        except asyncio.CancelledError:
            pass
        except Exception as error:
            self.error = error
        finally:
            self._loop.close()

    def stop(self):
        with contextlib.suppress(RuntimeError):  # The loop is closed if the site has ended.
            self._loop.call_soon_threadsafe(self._task.cancel)
        self._thread.join(60)
        assert not self._thread.is_alive()


class Deployment:
    """Training is paused until `start_training`, so that the first sample holds every site."""

    def __init__(self, path, site_count=4, *, model=None, replica_count=1, **settings):
        self.path = path
        self.federation = create_federation(
            path,
            {"weight": np.zeros(2, np.float32)} if model is None else model,
            create_numbered_rows(site_count),
            replica_count=replica_count,
            settings=DEFAULT_SETTINGS | settings,
        )
        self.site_ids = list(self.federation.site_ids)
        self.cluster = LocalCluster(path)
        self.threads, self.processes = {}, {}

    def __enter__(self):
        self.cluster.start_all_nodes()
        return self

    def __exit__(self, *exception_info):
        print(self.cluster.read_logs())  # pytest shows this after a failure.
        errors = [thread.error for thread in self.threads.values() if thread.error]
        with contextlib.closing(self.cluster):
            self.stop_sites(*self.threads, *self.processes)
        assert errors == []
        for path in self.path.glob("*.log"):
            assert "Traceback" not in path.read_text(), path.read_text()

    def get_site_directory(self, site_id):
        return self.federation.get_site_directory(site_id)

    def start_site_thread(self, site_id, trainer=base_case.train, observer=None):
        directory = self.get_site_directory(site_id)
        log = RoundLog(TrainerRunner(trainer).produce_update)
        coroutine = SiteAgent(directory, log.produce_update, observer=observer or log).run()
        self.threads[site_id] = SiteThread(coroutine)
        return self.threads[site_id]

    def start_site_process(self, site_id, *arguments, trainer="train", fault=""):
        path = self.get_site_directory(site_id).path
        reference = f"tests.integration.site_process:{trainer}"
        command = [*COMMAND, "site", "run", path, "--trainer", reference, *map(str, arguments)]
        if fault:
            command = [sys.executable, "-m", "tests.integration.site_process", path, fault]
        return self.start_site_command(site_id, command)

    def start_site_command(self, site_id, command, working_directory=REPOSITORY_PATH):
        with (self.path / f"{site_id}.log").open("a") as log_file:
            self.processes[site_id] = subprocess.Popen(
                command,
                cwd=working_directory,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        return self.processes[site_id]

    def stop_sites(self, *site_ids):
        for site_id in site_ids:
            if process := self.processes.pop(site_id, None):
                process.kill()
                process.wait()
            if thread := self.threads.pop(site_id, None):
                thread.stop()

    def start_training(self, trainer=base_case.train, absent_site_ids=()):
        """Start the remaining sites as threads, wait until all are connected, and resume."""
        site_ids = [site_id for site_id in self.site_ids if site_id not in absent_site_ids]
        for site_id in site_ids:
            if site_id not in self.threads and site_id not in self.processes:
                self.start_site_thread(site_id, trainer)
        self.wait_for_connected_sites(len(site_ids))
        self.change_settings(paused=False)

    def call_client(self, operation):
        async def run_operation():
            async with ClusterClient(self.path, timeout_seconds=90) as client:
                return await operation(client)

        time.sleep(0.05)  # Each call makes TLS handshakes, so polling must not be continuous.
        return asyncio.run(run_operation())

    def get_status(self):
        return self.call_client(lambda client: client.get_status())

    def list_versions(self, start=0):
        return self.call_client(lambda client: client.list_versions(start))

    def list_attempts(self):
        return self.call_client(lambda client: client.list_attempts())

    def list_exclusions(self, record):
        return {
            self.site_ids[index]: reason
            for reason, packed_indexes in record.exclusions.items()
            for index in unpack_indexes(packed_indexes)
        }

    def change_settings(self, **changes):
        """Like `secagg resume`, `paused=False` first confirms a recovery."""
        status = self.get_status()
        if (
            changes.get("paused") is False
            and status.recovery_nonce
            and not status.signed_incarnation
        ):
            asyncio.run(synchronize_cluster(FederationDirectory(self.path), 90))
        command = ChangeSettings(replace(status.settings, **changes))
        self.call_client(lambda client: client.send_command(command))

    def read_model(self, version):
        path = self.path / "model.safetensors"
        self.call_client(lambda client: client.download_model(path, version))
        return load_file(path)

    def wait_for_status(self, predicate, description):
        return wait_until(lambda: predicate(status := self.get_status()) and status, description)

    def wait_for_connected_sites(self, site_count):
        self.wait_for_status(
            lambda status: status.connected_site_count == site_count,
            f"{site_count} sites are connected",
        )

    def wait_for_all_votes(self):
        wait_for_all_votes(self.path)

    def wait_for_version(self, version):
        wait_until(
            lambda: self.call_client(lambda client: client.get_manifest()).version >= version,
            f"version {version} is published",
        )
        return self.list_versions(version)[0]

    def wait_until_complete(self, name):
        """Wait until the replica's disk has the files of every version."""
        manifests = [item.manifest for item in self.list_versions()]
        blobs = list_history_blobs(manifests, len(self.cluster.nodes[name].config.replicas))
        store = BlobStore(self.cluster.nodes[name].blob_directory)
        wait_until(lambda: all(map(store.has_blob, blobs)), f"{name} has every version")

    def wait_for_abort(self):
        def find_aborted_attempt():
            return next((record for record in self.list_attempts() if record.abort_reason), None)

        return wait_until(find_aborted_attempt, "an attempt aborts")
