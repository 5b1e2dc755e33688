"""Two jobs on real nodes and site processes, driven only by the commands."""

import re
import shutil

import numpy as np
from safetensors.numpy import load_file, save_file

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import verify_policy
from secagg.protocol.rounds.state import get_version_key
from tests.integration.base_case import MEAN_OF_ALL, SITE_D
from tests.integration.test_corrupt_state import recover, wait_for_whole_ledgers
from tests.integration.test_status_records import copy_directory
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.ledger_files import destroy_files, find_entry_paths
from tests.support.monitoring import fetch_page
from tests.support.replica_group import wait_until

JOB = "second"
INITIAL_WEIGHTS = {DEFAULT_JOB: np.zeros(2, np.float32), JOB: np.full(1000, 10, np.float32)}
TRAINERS = "tests.integration.site_process"


def create_job(deployment, job=JOB, **options):
    save_file({"weight": INITIAL_WEIGHTS[JOB]}, path := deployment.path / "second.safetensors")
    settings = ("round_seconds=120", "back_to_back=true", "max_versions=1", "paused=true")
    arguments = [f"--set={item}" for item in settings]
    command = (
        "job",
        "create",
        deployment.path,
        job,
        "--model",
        path,
        "--accept-disclosure",
        *arguments,
    )
    return run_command(*command, **options)


def get_status(deployment, job):
    return deployment.call_client(lambda client: client.select_job(job).get_status())


def start_sites(deployment):
    for site_id in deployment.site_ids:
        deployment.start_site_process(site_id, f"--job={JOB}={TRAINERS}:train")


def resume_job(deployment, job, max_versions):
    wait_until(lambda: get_status(deployment, job).connected_site_count == 4, "sites connect")
    settings = (f"max_versions={max_versions}", "paused=false")
    run_command("settings", "set", deployment.path, "--job", job, *settings, "--timeout", 90)


def wait_for_version(deployment, job, version):
    wait_until(lambda: get_status(deployment, job).head_version >= version, f"{job} has {version}")


def assert_model(deployment, job, version):
    """Every version must have counted all four sites."""
    wait_for_version(deployment, job, version)
    path = deployment.path / "model.safetensors"
    deployment.call_client(lambda client: client.select_job(job).download_model(path, version))
    initial = INITIAL_WEIGHTS[job]
    expected = initial + version * np.resize(MEAN_OF_ALL, initial.shape)
    np.testing.assert_allclose(load_file(path)["weight"], expected, atol=1e-4 * version)


def list_head_versions(deployment):
    rows = read_json_output("job", "list", deployment.path, "--timeout", 90)
    return {row["name"]: row["head_version"] for row in rows}


def train_jobs(deployment, versions):
    for job, version in versions.items():
        resume_job(deployment, job, version)
    for job, version in versions.items():
        assert_model(deployment, job, version)


def stop_cluster(deployment):
    wait_for_whole_ledgers(deployment)
    deployment.cluster.stop_nodes(*deployment.cluster.nodes)


def test_both_jobs_survive_a_leader_kill_a_recovery_and_a_restore(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=3)
    cluster, path = deployment.cluster, deployment.path
    first, *other_names = cluster.nodes
    create_job(deployment)
    start_sites(deployment)
    train_jobs(deployment, {DEFAULT_JOB: 1, JOB: 1})
    deployment.wait_for_all_votes()
    for job in INITIAL_WEIGHTS:
        resume_job(deployment, job, 8)
    cluster.kill_nodes(leader_name := deployment.get_status().leader)
    for job in INITIAL_WEIGHTS:
        assert_model(deployment, job, 8)
    cluster.start_nodes(leader_name)
    run_command("backup", path, tmp_path / "backup")

    stop_cluster(deployment)
    for name in other_names:
        cluster.wipe_node(name)
    output = recover(cluster.nodes[first], "--from", tmp_path / "backup")
    assert "is at version 8, version 8 of job second" in output
    cluster.start_all_nodes()
    train_jobs(deployment, {JOB: 10, DEFAULT_JOB: 9})

    output = run_command("backup", path, tmp_path / "backup").stdout
    assert "versions 0 to 9, versions 0 to 10 of job second" in " ".join(output.split())
    stop_cluster(deployment)
    for name in cluster.nodes:
        cluster.wipe_node(name)
    run_command("restore", tmp_path / "backup", cluster.nodes[first].path, "--yes")
    cluster.start_all_nodes()
    train_jobs(deployment, {DEFAULT_JOB: 10, JOB: 11})
    for job in INITIAL_WEIGHTS:
        run_command("model", "verify", path, "--job", job)


def test_one_jobs_versions_are_discarded_only_on_request(create_deployment, tmp_path):
    deployment = create_deployment()
    cluster, path = deployment.cluster, deployment.path
    [node] = cluster.nodes.values()
    run_command("backup", path, tmp_path / "early")
    create_job(deployment)
    start_sites(deployment)
    train_jobs(deployment, {DEFAULT_JOB: 1, JOB: 3})
    series = 'secagg_job_head_version{job_name="second"} 3.0'
    wait_until(lambda: series in fetch_page(node, "/metrics")[1], "the metrics name the job")
    deployment.stop_sites(*deployment.site_ids)
    stop_cluster(deployment)

    def read_refusal(*arguments):
        return " ".join(read_error_output(*arguments).split())

    assert "the job second, unlike" in read_refusal(
        "restore", tmp_path / "early", node.path, "--accept-disclosure"
    )
    destroy_files(find_entry_paths(node, get_version_key(2, JOB)))
    command = ("coordinator", "recover", node.path, "--yes")
    assert "pass --version second=1" in read_refusal(*command)
    assert "--accept-disclosure" in read_refusal(*command, "--version", "second=1")
    assert "has no job='third'" in read_refusal(*command, "--version", "third=1")
    output = recover(node, "--version", "second=1", "--accept-disclosure")
    [options] = re.findall(r"--job second --version 1 --digest \w+", output)
    run_command("accept-loss", path, *options.split())
    cluster.start_all_nodes()
    assert list_head_versions(deployment) == {DEFAULT_JOB: 1, JOB: 1}
    run_command("backup", path, tmp_path / "late")

    stop_cluster(deployment)
    shutil.copytree(tmp_path / "late", tmp_path / "whole")
    shutil.rmtree(tmp_path / "late/jobs" / JOB)
    shutil.rmtree(node.get_job_directory(JOB))
    assert "--version second=none" in read_refusal("restore", tmp_path / "late", "--dry-run")
    assert "second=none" in read_refusal(*command)
    run_command("restore", tmp_path / "late", node.path, "--yes", "--version", "second=none")
    cluster.start_all_nodes()
    assert list_head_versions(deployment) == {DEFAULT_JOB: 1}
    saved_path = read_json_output("backup", path, tmp_path / "whole")["saved_path"]
    assert read_json_output("backup", path, tmp_path / "whole", "--full")["saved_path"] is None
    assert "of job second" not in run_command("restore", tmp_path / "whole", "--dry-run").stdout
    assert "of job second" in run_command("restore", saved_path, "--dry-run").stdout
    run_command("backup", path, tmp_path / "new")
    assert "choose another name" in create_job(deployment, expected_exit_code=1).stderr
    create_job(deployment, "third")
    assert list_head_versions(deployment) == {DEFAULT_JOB: 1, "third": 0}


def test_incarnation_that_only_a_further_job_has_used_is_passed(create_deployment, tmp_path):
    deployment = create_deployment()
    cluster, path = deployment.cluster, deployment.path
    [node] = cluster.nodes.values()
    create_job(deployment)
    stop_cluster(deployment)
    directories = {"disk": node.data_directory, "authority": path / "authority"}
    for name, directory in directories.items():
        copy_directory(directory, tmp_path / name)

    def recover_and_start(trainer):
        recover(node)
        cluster.start_all_nodes()
        run_command("authority", "sync", path, "--timeout", 90)
        for site_id in deployment.site_ids:
            deployment.start_site_process(site_id, f"--job={JOB}={TRAINERS}:{trainer}")

    recover_and_start("block")
    resume_job(deployment, JOB, 1)
    wait_until(lambda: "is blocked" in (path / f"{SITE_D}.log").read_text(), "the trainer blocks")
    deployment.stop_sites(*deployment.site_ids)
    stop_cluster(deployment)
    for name, directory in directories.items():
        copy_directory(tmp_path / name, directory)
    recover_and_start("train")
    wait_until(lambda: get_status(deployment, JOB).reported_incarnation, "a site reports")
    assert not deployment.get_status().reported_incarnation

    run_command("authority", "sync", path)

    train_jobs(deployment, {JOB: 1})


def test_blocked_trainer_and_revoked_site_concern_the_right_jobs(create_deployment):
    deployment = create_deployment(site_count=5, sample_size=4, max_versions=2)
    path = deployment.path
    save_file({"other": np.ones(7, np.float32)}, model_path := path / "unrelated.safetensors")
    assert "--accept-disclosure" in read_error_output(
        "job", "create", path, JOB, "--model", model_path
    )
    create_job(deployment)
    assert "already exists" in create_job(deployment, expected_exit_code=1).stderr
    assert "expected one of default, second" in read_error_output("pause", path, "--job", "third")

    result = run_command("authority", "revoke", path, deployment.site_ids.pop(), "--allow-stall")
    assert "Job second: Training waits" in result.stdout + result.stderr
    assert "job second is stalled, because sample_size=5" in " ".join(
        item["cause"] for item in read_json_output("status", path)["problems"]
    )
    run_command("settings", "set", path, "--job", JOB, "sample_size=4")
    assert get_status(deployment, JOB).roster_digest == deployment.get_status().roster_digest
    for site_id in deployment.site_ids:
        trainer = "block" if site_id == SITE_D else "train"
        deployment.start_site_process(site_id, f"--job={JOB}={TRAINERS}:{trainer}")
    resume_job(deployment, JOB, 1)
    wait_until(lambda: "is blocked" in (path / f"{SITE_D}.log").read_text(), "the trainer blocks")

    train_jobs(deployment, {DEFAULT_JOB: 2})

    run_command("job", "archive", path, JOB)
    assert [row["state"] for row in read_json_output("job", "list", path)][1] == "archived"
    assert "is archived" in read_error_output("resume", path, "--job", JOB)


def test_restore_prints_no_resume_for_an_archived_job(create_deployment, tmp_path):
    deployment = create_deployment()
    [(name, node)] = deployment.cluster.nodes.items()
    create_job(deployment)
    run_command("job", "archive", deployment.path, JOB)
    run_command("backup", deployment.path, tmp_path / "backup")
    deployment.cluster.stop_nodes(name)
    deployment.cluster.wipe_node(name)

    output = run_command("restore", tmp_path / "backup", node.path, "--yes").stdout

    assert f"accept-loss DIRECTORY --job {JOB}" in output
    assert f"resume DIRECTORY --job {JOB}" not in output


def test_sync_keeps_a_jobs_policy_that_an_earlier_restore_lacked(create_deployment, tmp_path):
    deployment = create_deployment()
    cluster, path = deployment.cluster, deployment.path
    [(name, node)] = cluster.nodes.items()
    create_job(deployment)
    run_command("backup", path, tmp_path / "early")
    copy_directory(path / "authority", tmp_path / "authority")
    run_command("settings", "set", path, "--job", JOB, "max_update_norm=777")
    run_command("backup", path, tmp_path / "late")
    copy_directory(tmp_path / "authority", path / "authority")

    def restore_and_synchronize(backup_name):
        cluster.stop_nodes(name)
        cluster.wipe_node(name)
        run_command("restore", tmp_path / backup_name, node.path, "--yes")
        cluster.start_all_nodes()
        return run_command("authority", "sync", path, "--timeout", 90).stdout

    def read_policy():
        key = node.config.authority_key
        return verify_policy(key, get_status(deployment, JOB).signed_policy, JOB)

    restore_and_synchronize("early")
    assert "Job second waits" in restore_and_synchronize("late")
    assert read_policy().max_update_norm == 777

    run_command("settings", "set", path, "--job", JOB, "min_changed_sites=3")
    assert "Job second" not in run_command("authority", "sync", path).stdout
    assert read_policy().max_update_norm == 777
    start_sites(deployment)
    train_jobs(deployment, {JOB: 1})


def test_backup_without_its_index_keeps_a_jobs_lost_version(create_deployment, tmp_path):
    deployment = create_deployment()
    cluster, path = deployment.cluster, deployment.path
    [(name, node)] = cluster.nodes.items()
    create_job(deployment)
    start_sites(deployment)
    train_jobs(deployment, {JOB: 1})
    run_command("pause", path)  # The newest entry is then of the default job.
    run_command("backup", path, backup := tmp_path / "backup")
    deployment.stop_sites(*deployment.site_ids)
    cluster.stop_nodes(name)
    recover(node, "--version", "second=0", "--accept-disclosure")
    shutil.rmtree(path / "operator/data/jobs")
    cluster.start_all_nodes()
    for file_name in ("backup.json", "backup.bin"):
        (backup / file_name).unlink()

    error = read_error_output("backup", path, backup, "--full", "--timeout", 90)

    assert "holds version 1 of job second" in " ".join(error.split())


def test_restored_authority_signs_no_policy_from_its_old_roster(create_deployment, tmp_path):
    deployment = create_deployment(site_count=5, sample_size=4)
    path = deployment.path
    create_job(deployment)
    copy_directory(path / "authority", tmp_path / "authority")
    run_command("authority", "revoke", path, deployment.site_ids[-1], "--allow-stall")
    copy_directory(tmp_path / "authority", path / "authority")
    command = ("settings", "set", path, "--job", JOB, "sample_size=4")

    assert "authority sync" in read_error_output(*command)
    assert "authority sync" in create_job(deployment, "third", expected_exit_code=1).stderr
    run_command("authority", "sync", path)
    run_command(*command)
