"""Backups and recoveries of one job, while every other job is paused."""

import re
import shlex

import numpy as np
import pytest
from safetensors.numpy import load_file

from secagg.administration.recovery.sources import read_disk_states
from secagg.configuration import get_job_directory
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.storage.blobs import BlobStore
from secagg.storage.ledger.directory import open_node_ledger
from tests.integration import blocking_evaluator, test_jobs
from tests.integration.base_case import MEAN_OF_ALL
from tests.integration.test_corrupt_state import recover
from tests.support.commands import read_json_output, run_command
from tests.support.ledger_files import read_head
from tests.support.replica_group import wait_until


class JobDeployment:
    """A single replica with two jobs, of which only `job` trains."""

    def __init__(self, deployment, job):
        self.deployment, self.job, self.path = deployment, job, deployment.path
        [self.node] = deployment.cluster.nodes.values()
        test_jobs.create_job(deployment)

    def run_job_command(self, group, name, *arguments):
        return run_command(group, name, self.path, *arguments, "--job", self.job, "--timeout", 90)

    def read_job_output(self, group, name):
        return read_json_output(group, name, self.path, "--job", self.job, "--timeout", 90)

    def train_until(self, version):
        if not self.deployment.processes:
            test_jobs.start_sites(self.deployment)
        test_jobs.resume_job(self.deployment, self.job, version)
        test_jobs.wait_for_version(self.deployment, self.job, version)

    def stop_processes(self):
        self.deployment.stop_sites(*self.deployment.site_ids)
        test_jobs.stop_cluster(self.deployment)

    def restart_cluster(self, output):
        """Follow the steps that `recover` or `restore` has printed."""
        sites = map(self.deployment.get_site_directory, self.deployment.site_ids)
        commands = re.findall(r"secagg accept-loss DIRECTORY (.*?--digest \w+)", output)
        [options] = [item for item in commands if ("--job" in item) == (self.job != DEFAULT_JOB)]
        for path in (self.path, *(site.path for site in sites)):
            run_command("accept-loss", path, *shlex.split(options))
        self.deployment.cluster.start_all_nodes()
        run_command("authority", "sync", self.path, "--timeout", 90)

    def assert_round_count(self, version, round_count):
        self.run_job_command("model", "get", "--version", version, "--output", self.path / "model")
        initial = test_jobs.INITIAL_WEIGHTS[self.job]
        expected = initial + round_count * np.resize(MEAN_OF_ALL, initial.shape)
        np.testing.assert_allclose(load_file(self.path / "model")["weight"], expected, atol=1e-3)


def list_accepted_jobs(node):
    states = read_disk_states(open_node_ledger(node), read_head(node))
    return [job for job, item in states.items() if item.retry.accepts_unknown_results]


@pytest.fixture(params=[DEFAULT_JOB, test_jobs.JOB])
def federation(request, create_deployment):
    return JobDeployment(create_deployment(), request.param)


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_discard_keeps_the_revert_and_the_tag_and_can_be_undone(federation, tmp_path, command):
    node, job = federation.node, federation.job
    federation.train_until(2)
    federation.run_job_command("model", "tag", "production", 1)
    federation.run_job_command("model", "revert", "--to", 1, "--accept-disclosure")
    federation.train_until(4)
    federation.run_job_command("model", "tag", "production", 4)
    expected_versions = federation.read_job_output("model", "list")
    run_command("backup", federation.path, tmp_path / "backup", "--timeout", 90)
    federation.stop_processes()

    arguments = (
        ("coordinator", "recover") if command == "recover" else ("restore", tmp_path / "backup")
    )
    options = ("--version", f"{job}=2", "--yes", "--accept-disclosure")
    output = run_command(*arguments, node.path, *options).stdout
    assert list_accepted_jobs(node) == [job]
    run_command(*arguments, node.path, *options)
    assert list_accepted_jobs(node) == [job]
    federation.restart_cluster(" ".join(output.split()))

    assert federation.read_job_output("model", "tags") == {"production": 1}
    federation.train_until(3)
    federation.assert_round_count(3, round_count=2)

    federation.stop_processes()
    forks_path = node.ledger_directory / "forks"
    result = run_command(
        "coordinator", "recover", node.path, "--from", forks_path, "--yes", expected_exit_code=1
    )
    [branch_name] = re.findall(r"--branch (\w+)", " ".join(result.stderr.split()))
    federation.restart_cluster(recover(node, "--branch", branch_name, "--accept-disclosure"))

    assert federation.read_job_output("model", "list") == expected_versions
    federation.train_until(5)
    federation.assert_round_count(5, round_count=4)
    assert federation.read_job_output("model", "verify")["model_count"] == 6


def test_open_evaluation_runs_again_after_a_recovery(federation, tmp_path, monkeypatch):
    deployment, job = federation.deployment, federation.job
    (blocking_path := tmp_path / "blocked").touch()
    monkeypatch.setenv(blocking_evaluator.PATH_VARIABLE, str(blocking_path))
    prefix = "" if job == DEFAULT_JOB else f"{job}="

    def start_sites():
        for site_id in deployment.site_ids:
            deployment.start_site_process(
                site_id,
                f"--job={test_jobs.JOB}={test_jobs.TRAINERS}:train",
                f"--evaluator={prefix}{blocking_evaluator.__name__}:evaluate",
            )
        wait_until(
            lambda: test_jobs.get_status(deployment, job).connected_site_count == 4, "sites connect"
        )

    def list_evaluations():
        return read_json_output("evaluations", federation.path, "--job", job, "--timeout", 90)

    federation.run_job_command(
        "settings", "set", "evaluate_every=1", "evaluation_accepts_disclosure=true"
    )
    start_sites()
    federation.train_until(1)
    wait_until(lambda: len(list(tmp_path.glob("*.started"))) == 4, "the evaluators run")
    deployment.cluster.stop_nodes(*deployment.cluster.nodes)
    deployment.stop_sites(*deployment.site_ids)
    blocking_path.unlink()
    recover(federation.node)
    deployment.cluster.start_all_nodes()
    start_sites()

    run_command("authority", "sync", federation.path, "--timeout", 90)

    [evaluation] = wait_until(list_evaluations, "the evaluation has ended")
    assert not evaluation.get("failure") and evaluation["models"][0]["version"] == 1


def test_discarded_job_keeps_only_the_files_of_its_versions(create_deployment):
    federation = JobDeployment(create_deployment(), test_jobs.JOB)
    node, job = federation.node, federation.job
    federation.train_until(1)
    expected_versions = federation.read_job_output("model", "list")
    federation.stop_processes()
    store = BlobStore(node.get_job_directory(job) / "blobs")
    masked_sum = store.write_blob(2, b"masked sum")
    (staged_run := get_job_directory(node.staging_directory, job) / "2").mkdir(parents=True)
    recover(node, "--version", f"{job}=none")

    federation.deployment.cluster.start_all_nodes()

    wait_until(lambda: not (store.has_blob(masked_sum) or staged_run.exists()), "both are deleted")
    run_command("authority", "sync", federation.path, "--timeout", 90)
    federation.stop_processes()
    federation.restart_cluster(recover(node, "--from", node.ledger_directory / "forks"))
    assert federation.read_job_output("model", "list") == expected_versions
    federation.train_until(2)
    federation.assert_round_count(2, round_count=2)
