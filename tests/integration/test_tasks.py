"""`secagg sum` on real nodes and site processes, against the plaintext sum."""

import json
import subprocess

import numpy as np
import pytest

from tests.integration.task_functions import create_histogram, create_statistics
from tests.integration.test_corrupt_state import recover
from tests.integration.test_jobs import stop_cluster
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command
from tests.support.replica_group import wait_until

TASK_OPTION = "--task=statistics=tests.integration.task_functions:get_statistics"


def start_sites(deployment):
    for site_id in deployment.site_ids:
        deployment.start_site_process(site_id, TASK_OPTION)
    deployment.wait_for_connected_sites(len(deployment.site_ids))


def list_sum_arguments(deployment, *options):
    return ["sum", str(deployment.path), "--task=statistics", "--timeout=90", *options]


def assert_plaintext_sum(result, expected_site_ids):
    assert sorted(result["site_ids"]) == sorted(expected_site_ids)
    inputs = [create_statistics(site_id) for site_id in expected_site_ids]
    assert result["sums"]["count"] == sum(item["count"] for item in inputs)
    np.testing.assert_allclose(result["sums"]["sales"], sum(item["sales"] for item in inputs), 1e-9)


def test_sum_survives_a_leader_kill_a_recovery_and_a_restore(create_deployment, tmp_path):
    deployment = create_deployment(6, replica_count=3)
    cluster, path, site_ids = deployment.cluster, deployment.path, deployment.site_ids
    start_sites(deployment)
    output = tmp_path / "sums.json"
    arguments = list_sum_arguments(deployment, f"--output={output}", "--config=seconds=3")

    deployment.wait_for_all_votes()
    with subprocess.Popen([*COMMAND, *arguments]) as command:
        status = deployment.wait_for_status(lambda status: status.open_tasks, "the task is open")
        cluster.kill_nodes(status.leader)
        deployment.stop_sites(site_ids[0])
        assert command.wait(120) == 0

    groups = [item["site_ids"] for item in read_json_output("task", "groups", path)]
    [other_group] = [group for group in groups if site_ids[0] not in group]
    assert_plaintext_sum(result := json.loads(output.read_text()), other_group)
    [record] = [item for item in read_json_output("audit", path) if item["command"] == "RunTask"]
    assert record["values"]["task_id"] == result["task_id"]

    def assert_stored_result():
        site_path = deployment.get_site_directory(site_ids[0]).path
        assert read_json_output("task", "get", site_path, "statistics", "--timeout=90") == result

    cluster.start_nodes(status.leader)
    run_command("backup", path, tmp_path / "backup")
    first, *other_names = cluster.nodes
    stop_cluster(deployment)
    for name in other_names:
        cluster.wipe_node(name)
    recover(cluster.nodes[first], "--from", tmp_path / "backup")
    cluster.start_all_nodes()
    assert_stored_result()

    stop_cluster(deployment)
    for name in cluster.nodes:
        cluster.wipe_node(name)
    run_command("restore", tmp_path / "backup", cluster.nodes[first].path, "--yes")
    cluster.start_all_nodes()
    assert_stored_result()
    deployment.wait_for_connected_sites(5)
    assert "secagg authority sync" in read_error_output(*list_sum_arguments(deployment))
    run_command("authority", "sync", path)
    assert_plaintext_sum(read_json_output(*list_sum_arguments(deployment)), other_group)


def test_stored_uploads_survive_the_loss_of_their_site_and_of_the_leader(create_deployment):
    deployment = create_deployment(6, replica_count=3)
    path, (slow_id, *other_ids) = deployment.path, deployment.site_ids
    option = "--task=histogram=tests.integration.task_functions:get_histogram"
    deployment.start_site_process(slow_id, option, "--max-mbps=4")
    for site_id in other_ids:
        deployment.start_site_process(site_id, option)
    deployment.wait_for_connected_sites(6)
    privacy = (
        f"--dp-clip-norm=histogram[{len(create_histogram(slow_id))}]=1e5",
        "--dp-noise-multiplier=0.1",
        "--dp-max-epsilon=1000",
    )
    arguments = [*COMMAND, "sum", path, "--task=histogram", "--timeout=90", "--json", *privacy]

    def list_stored_sites():
        logs = {site_id: (path / f"{site_id}.log").read_text() for site_id in other_ids}
        return [site_id for site_id, text in logs.items() if "upload stored" in text]

    deployment.wait_for_all_votes()
    with subprocess.Popen(arguments, stdout=subprocess.PIPE) as command:
        wait_until(list_stored_sites, "a site's upload is stored")
        deployment.stop_sites(list_stored_sites()[0])
        deployment.cluster.kill_nodes(deployment.get_status().leader)
        result = json.loads(command.communicate(timeout=120)[0])

    assert result["site_ids"] == list(deployment.site_ids)
    expected = sum(map(create_histogram, deployment.site_ids))
    noise = np.array(result["sums"]["histogram"]) - expected
    assert noise.std() == pytest.approx(result["noise_deviations"]["histogram"], rel=0.02)
    assert read_json_output("privacy", "report", path)["attempt_count"] == 1


def test_recovery_ends_an_open_task_with_its_cause(create_deployment):
    deployment = create_deployment(4)
    start_sites(deployment)
    arguments = list_sum_arguments(deployment, "--config=seconds=1000")

    with subprocess.Popen([*COMMAND, *arguments], stderr=subprocess.PIPE, text=True) as command:
        deployment.wait_for_status(lambda status: status.open_tasks, "the task is open")
        stop_cluster(deployment)
        recover(next(iter(deployment.cluster.nodes.values())))
        deployment.cluster.start_all_nodes()
        assert "`secagg coordinator recover` or" in command.communicate(timeout=120)[1]

    [record] = read_json_output("task", "list", deployment.path)
    assert record["site_count"] == 0


def test_small_federation_is_told_what_to_do_about_a_faulty_site(create_deployment, tmp_path):
    deployment = create_deployment(4)
    path, (faulty_id, *other_ids) = deployment.path, deployment.site_ids
    start_sites(deployment)
    output = tmp_path / "sums.npz"

    run_command(*list_sum_arguments(deployment, f"--output={output}"))
    with np.load(output) as arrays:
        sums = {name: array.tolist() for name, array in arrays.items()}
    assert_plaintext_sum({"sums": sums, "site_ids": deployment.site_ids}, deployment.site_ids)

    error = read_error_output(*list_sum_arguments(deployment, f"--config=failing_site={faulty_id}"))
    assert f"whose function failed or returned an invalid value: {faulty_id}" in error
    assert "--accept-disclosure" in error
    options = ("--accept-disclosure", f"--config=reshaping_site={faulty_id}")
    result = read_json_output(*list_sum_arguments(deployment, *options))
    assert_plaintext_sum(result, other_ids)
    assert result["excluded_site_ids"] == {"other_layout": [faulty_id]}
    log = (path / f"{faulty_id}.log").read_text()
    assert "'sales' holds NaN or infinity" in log
    assert "'sales' has shape (4,), expected (3,)" in log
    assert "--task unknown=MODULE:FUNCTION" in read_error_output("sum", path, "--task=unknown")
    site_counts = [item["site_count"] for item in read_json_output("task", "list", path)]
    assert site_counts == [4, 0, 3, 0]

    run_command("authority", "revoke", path, faulty_id, "--set=sample_size=3")
    assert "secagg authority regroup" in read_error_output(*list_sum_arguments(deployment))
    assert "--accept-disclosure" in read_error_output("authority", "regroup", path)
    run_command("authority", "regroup", path, "--accept-disclosure")
    assert_plaintext_sum(read_json_output(*list_sum_arguments(deployment)), other_ids)


def test_only_an_operator_cancels_an_open_task(create_deployment):
    deployment = create_deployment(4)
    path, site_path = deployment.path, deployment.get_site_directory("site-1").path
    start_sites(deployment)
    arguments = list_sum_arguments(deployment, "--config=seconds=1000")

    with subprocess.Popen([*COMMAND, *arguments], stderr=subprocess.PIPE, text=True) as command:
        deployment.wait_for_status(lambda status: status.open_tasks, "the task is open")
        assert "Open tasks: statistics (" in read_error_output("task", "cancel", path, "other")
        assert "only an operator" in read_error_output("task", "cancel", site_path, "statistics")
        assert "without a result" in run_command("task", "cancel", path, "statistics").stdout
        assert "the operator operator cancelled it" in command.communicate(timeout=120)[1]

    result = read_json_output(*list_sum_arguments(deployment))
    assert_plaintext_sum(result, deployment.site_ids)
