"""Writes the archives beside this file. Run it from a checkout of the release, which is commit
6529021 for format version 1, e3df128 for version 2, 3f62261 for version 3 and 77a4df36 for
version 4:

    PYTHONPATH=. python PATH/write_fixtures.py

Each archive is a federation that was killed while the committee revealed shares for version 41.
It also holds a backup of version 36. Its keys protect nothing. From format version 2 on, it has a
trainer configuration, a revert, named operators, a revocation and renewed certificates. From
format version 3 on, one attempt on version 30 aborted after the committee began to open its sum.
From format version 4 on, it has a tag, a sum, an evaluation, and the job `second`, which is at
version 2 with a scheduled evaluation and was killed in the same phase.
"""

import importlib
import itertools
import tarfile
import tempfile
from datetime import timedelta
from pathlib import Path
from unittest import mock

import numpy as np

from secagg.cli.main import app
from secagg.identity import issuance
from secagg.protocol.wire import FORMAT_VERSION
from tests.integration.deployment import Deployment
from tests.integration.steps import Gate
from tests.support.commands import run_command
from tests.support.replica_group import wait_until

LIFETIME = timedelta(days=100 * 365)
FIRST_PORT_BY_REPLICA_COUNT = {1: 7210 + 100 * FORMAT_VERSION, 3: 7220 + 100 * FORMAT_VERSION}
"""etcd stores its peers' ports. `allocate_ports` never returns one below 10,000."""
PORT_MODULE = (
    "secagg.transport.loopback_ports" if FORMAT_VERSION >= 3 else "secagg.administration.ports"
)
NODE_MODULE = f"secagg.administration{'.authority' * (FORMAT_VERSION >= 4)}.nodes"
MODEL = {
    "weight": np.zeros(64, np.float32),
    "half": np.linspace(-1, 1, 6).astype(np.float16),
    "counter": np.arange(3, dtype=np.int64),
}


def run_in_process(*arguments):
    """For commands that issue certificates, which must get the patched `LIFETIME`."""
    assert not app(list(map(str, arguments)), standalone_mode=False)


def store_records_of_format_2(deployment):
    path = deployment.path
    deployment.wait_for_version(20)
    run_command("config", "set", path, "learning_rate=0.5", "epochs=2")
    run_command(
        "model", "revert", path, "--to", 18, *["--accept-disclosure"] * (FORMAT_VERSION >= 4)
    )
    for name in ("alice", "bob"):
        run_in_process("authority", "add-operator", path, name)
    run_command("authority", "revoke", path, "--operator", "bob")
    run_in_process("authority", "renew", path, "--all")


class VectorGate(Gate):
    """Holds the site before it reveals the shares that open the vector."""

    def __init__(self):
        super().__init__("reveal")

    async def before_send(self, message):
        if getattr(message, "opens_vector", False):
            await super().before_send(message)


def restart_sites(deployment, create_gate):
    deployment.stop_sites(*deployment.site_ids)
    deployment.wait_for_connected_sites(0)
    gates = [create_gate() for _ in deployment.site_ids]
    for site_id, gate in zip(deployment.site_ids, gates, strict=True):
        deployment.start_site_thread(site_id, observer=gate)
    deployment.wait_for_connected_sites(len(gates))
    return gates


def store_records_of_format_3(deployment):
    deployment.change_settings(max_versions=30)
    deployment.wait_for_version(30)
    gates = restart_sites(deployment, VectorGate)
    deployment.change_settings(max_versions=31, round_seconds=10)
    deployment.wait_for_abort()
    assert all(gate.has_reached_step.is_set() for gate in gates)
    for gate in gates:
        gate.open()
    deployment.change_settings(round_seconds=120)


def store_records_of_format_4(deployment):
    from tests.integration import test_jobs

    path, functions = deployment.path, "tests.integration.task_functions"
    deployment.stop_sites(*deployment.site_ids)
    test_jobs.create_job(deployment)
    for site_id in deployment.site_ids:
        deployment.start_site_process(
            site_id,
            f"--job=second={test_jobs.TRAINERS}:train",
            f"--task=statistics={functions}:get_statistics",
            f"--evaluator={functions}:evaluate",
        )
    run_command("settings", "set", path, "--job", "second", "evaluate_every=2")
    test_jobs.train_jobs(deployment, {"second": 2})
    wait_until(lambda: "error" in run_command("evaluations", path, "--job", "second").stdout, "")
    run_command("model", "tag", path, "production", 20)
    run_command("sum", path, "--task", "statistics")
    run_command("evaluate", path, "--version", "production")


def open_attempts_of_both_jobs(deployment):
    from secagg.site.agent import SiteAgent
    from secagg.site.job_agent import SiteJob
    from secagg.site.training import TrainerRunner
    from tests.integration import base_case, test_jobs
    from tests.integration.deployment import SiteThread

    deployment.stop_sites(*deployment.site_ids)
    deployment.wait_for_connected_sites(0)
    gates = []
    for site_id in deployment.site_ids:
        agent = SiteAgent(deployment.get_site_directory(site_id), None)
        for job in ("default", "second"):
            gates.append(Gate("reveal"))
            agent.add_job(SiteJob(job, TrainerRunner(base_case.train).produce_update, gates[-1]))
        deployment.threads[site_id] = SiteThread(agent.run())
    test_jobs.resume_job(deployment, "second", 3)
    return gates


@mock.patch.object(issuance, "CA_LIFETIME", LIFETIME)
@mock.patch.object(
    issuance.CertificateAuthority.issue_certificate, "__defaults__", (None, LIFETIME)
)
def write_federation(path, replica_count):
    numbers = itertools.count(FIRST_PORT_BY_REPLICA_COUNT[replica_count])

    def allocate_ports(port_count):
        return list(itertools.islice(numbers, port_count))

    with (
        mock.patch.object(importlib.import_module(PORT_MODULE), "allocate_ports", allocate_ports),
        mock.patch.object(importlib.import_module(NODE_MODULE), "allocate_ports", allocate_ports),
    ):
        deployment = Deployment(path, model=MODEL, replica_count=replica_count, max_versions=36)
    with deployment:
        if FORMAT_VERSION == 1:
            deployment.start_training()
        else:
            deployment.change_settings(max_versions=20)
            deployment.start_training()
            store_records_of_format_2(deployment)
            if FORMAT_VERSION >= 3:
                store_records_of_format_3(deployment)
            if FORMAT_VERSION >= 4:
                deployment.change_settings(max_versions=31)
                deployment.wait_for_version(31)
                store_records_of_format_4(deployment)
            deployment.change_settings(max_versions=36)
        deployment.wait_for_version(36)
        run_command("backup", path, path / "backup")
        deployment.change_settings(max_versions=40)
        deployment.wait_for_version(40)
        if FORMAT_VERSION >= 4:
            gates = open_attempts_of_both_jobs(deployment)
        else:
            gates = restart_sites(deployment, lambda: Gate("reveal"))
        deployment.change_settings(max_versions=41)
        wait_until(lambda: all(gate.has_reached_step.is_set() for gate in gates), "phase reveal")
        for name in deployment.cluster.nodes:
            deployment.wait_until_complete(name)
        deployment.cluster.kill_nodes(*deployment.cluster.nodes)


def select_member(member):
    member.uname = member.gname = ""
    return None if member.name.endswith((".log", ".tmp", "supervisor.json")) else member


if __name__ == "__main__":
    for replica_count in FIRST_PORT_BY_REPLICA_COUNT:
        with tempfile.TemporaryDirectory() as directory:
            write_federation(Path(directory) / "federation", replica_count)
            name = f"format-{FORMAT_VERSION}-replicas-{replica_count}.tar.xz"
            with tarfile.open(Path(__file__).with_name(name), "w:xz") as archive:
                archive.add(Path(directory) / "federation", ".", filter=select_member)
