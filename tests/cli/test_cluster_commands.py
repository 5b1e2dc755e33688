"""Every command against real nodes and real sites, all started through the command line."""

import json
import shutil
import signal
from datetime import timedelta
from pathlib import Path

import numpy as np
import psutil
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

from secagg.administration.authority.record import Authority
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.client import ClusterClient
from secagg.cli.session import run_with_client
from secagg.cluster.status import read_supervisor_status
from secagg.identity.certificates import encode_certificate, load_certificate
from secagg.identity.issuance import CertificateRequest
from secagg.protocol.operations import ChangeSettings
from tests.cli.steps import (
    INIT,
    publish_next_version,
    start_sites,
    wait_for_status,
    wait_for_version,
)
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.replica_group import has_exited, wait_until


def read_weight(directory, version):
    run_command("model", "get", directory, "--version", version, "--output", "output.safetensors")
    return load_file("output.safetensors")["weight"]


def test_operator_changes_settings_and_roster_while_training(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    start_command("cluster", "up", "federation")
    wait_for_status(lambda report: True)
    run_command("pause", "federation")
    start_sites(start_command, Path("federation/sites").iterdir())
    report = wait_for_status(lambda report: report["connected_site_count"] == 3)
    assert (report["head_version"], report["attempt"]) == (0, None)
    assert "operator" in read_error_output("resume", "federation/sites/site-1")
    run_command("resume", "federation")
    assert sorted(wait_for_version(1)["survivors"]) == ["site-1", "site-2", "site-3"]
    np.testing.assert_allclose(read_weight("federation/sites/site-1", 1), [0.4, 2.2], atol=1e-4)

    run_command("authority", "add", "federation", "site-4", "--set", "sample_size=4")
    [added_site] = start_sites(start_command, ["federation/sites/site-4"])
    wait_for_status(lambda report: report["connected_site_count"] == 4)
    assert len(publish_next_version(2)["survivors"]) == 4
    np.testing.assert_allclose(read_weight("federation/operator", 2), [3.0, 6.0], atol=1e-4)

    added_site.kill()
    publish_next_version(3)
    [excluded] = wait_for_status(lambda report: report["excluded_sites"])["excluded_sites"]
    assert (excluded["site_id"], excluded["count"]) == ("site-4", 1)
    assert "site-4" in run_command("status", "federation").stdout

    assert "sample_size=3" in read_error_output("authority", "revoke", "federation", "site-2")
    run_command("authority", "revoke", "federation", "site-2", "--set", "sample_size=3")
    run_command("authority", "renew", "federation", "--all")
    run_command("retry", "allow", "federation")
    start_sites(start_command, ["federation/sites/site-4"])
    assert sorted(publish_next_version(4)["survivors"]) == ["site-1", "site-3", "site-4"]
    assert "revoked this key" in read_error_output("model", "list", "federation/sites/site-2")
    values = read_json_output("settings", "show", "federation")
    assert (values["sample_size"], values["max_versions"], values["round_seconds"]) == (3, 4, 60)
    report = read_json_output("model", "verify", "federation/sites/site-3")
    assert (report["certificate_count"], report["model_count"]) == (4, 5)


def wait_for_healthy_replicas():
    """Step 4 of docs/operating/replace-replica.md. A replica shows the head before it votes."""
    return wait_for_status(
        lambda report: (
            not report["warnings"]
            and all(node["state"] in ("leader", "following") for node in report["nodes"])
        )
    )


def test_enrollment_by_request_and_replacement_of_a_replica(start_command):
    Path("roster.csv").write_text("Site ID;Organization\ns1;A\ns2;B\ns3;C\n")
    run_command(*INIT, "--roster", "roster.csv", "--enroll")
    Path("requests").mkdir()
    names = ["replica-1", "replica-2", "replica-3"]

    def enroll_node(name):
        shutil.move(f"federation/coordinators/{name}", name)
        run_command("coordinator", "request", name, "--output", "node.csr")
        run_command("authority", "approve", "federation", "node.csr")
        run_command("coordinator", "install", name, f"federation/certificates/nodes/{name}.pem")
        return start_command("coordinator", "run", name)

    nodes = [enroll_node(name) for name in names]
    assert wait_for_status(lambda report: report["waiting_reason"])["enrolled_site_count"] == 0
    for site_id in ("s1", "s2", "s3"):
        options = (
            "--invitation",
            "federation/invitation.json",
            "--output",
            f"requests/{site_id}.csr",
        )
        fingerprint = run_command("site", "request", site_id, *options).stdout.split()[-1]
    assert (
        fingerprint
        in run_command("authority", "approve", "federation", "requests", "--dry-run").stdout
    )
    assert {site["state"] for site in read_json_output("authority", "list", "federation")} == {
        "invited"
    }
    run_command("authority", "approve", "federation", "requests")
    for site_id in ("s1", "s2", "s3"):
        run_command("site", "install", site_id, f"federation/certificates/sites/{site_id}.pem")
    start_sites(start_command, ["s1", "s2", "s3"])
    wait_for_version(1)

    wait_for_healthy_replicas()
    nodes[0].terminate()
    assert nodes[0].wait(60) == 0
    shutil.rmtree("replica-1")
    run_command("coordinator", "replace", "federation", "replica-1", "--enroll")
    enroll_node("replica-1")
    wait_for_status(lambda report: report["nodes"][0]["head_version"] == 1)
    wait_for_healthy_replicas()
    nodes[1].kill()
    publish_next_version(2)
    wait_for_status(lambda report: report["nodes"][0]["head_version"] == 2)
    nodes[2].kill()

    assert (
        read_json_output("status", "s1", "--timeout", 2, expected_exit_code=None)["head_version"]
        == 2
    )
    np.testing.assert_allclose(read_weight("s1", 2), [0.8, 4.4], atol=1e-4)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_cluster_up_outlives_one_node_and_leaves_no_process(start_command, signal_number):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    run_command("aggregator", "add", "federation")
    with Path("cluster.log").open("w") as log_file:
        cluster = start_command(
            "cluster", "up", "federation", "--log-format", "json", stderr=log_file
        )
    wait_for_status(
        lambda report: [node["state"] for node in report["nodes"]] == ["leader", "following"]
    )
    descendants = psutil.Process(cluster.pid).children(recursive=True)
    aggregator = FederationDirectory(Path("federation")).get_node_directory("aggregator-1")

    psutil.Process(read_supervisor_status(aggregator).pid).kill()
    wait_for_status(lambda report: report["nodes"][1]["state"] == "unreachable")
    cluster.send_signal(signal_number)

    assert cluster.wait(60) == (-signal.SIGKILL if signal_number == signal.SIGKILL else 0)
    wait_until(lambda: all(map(has_exited, descendants)), "every process has exited")
    records = map(json.loads, Path("cluster.log").read_text().splitlines())
    assert {"cluster", "replica-1", "aggregator-1"} <= {record["source"] for record in records}


def test_recover_restarts_cluster_from_the_last_disk(start_command):
    run_command(*INIT, "--sites", 3)
    cluster = start_command("cluster", "up", "federation")
    run_command("pause", "federation", "--timeout", 120)
    wait_for_status(lambda report: all(node["head_version"] == 0 for node in report["nodes"]))
    cluster.terminate()
    cluster.wait(60)
    survivor, *lost_nodes = FederationDirectory(Path("federation")).node_directories
    for node in lost_nodes:
        shutil.rmtree(node.data_directory)

    assert "will be lost" in read_error_output("coordinator", "recover", survivor.path)
    run_command("coordinator", "recover", survivor.path, "--yes")
    start_command("cluster", "up", "federation")

    report = wait_for_status(
        lambda report: all(node["head_version"] == 0 for node in report["nodes"])
    )
    assert report["settings"]["paused"]


def test_status_warns_while_roster_cannot_fill_sample(start_command):
    run_command(*INIT, "--sites", 4, "--replicas", 1)
    run_command("authority", "revoke", "federation", "site-4", "--allow-stall", "--offline")
    cluster = start_command("cluster", "up", "federation")
    wait_for_status(lambda report: report["enrolled_site_count"] == 4)
    run_command("authority", "sync", "federation")
    (warning,) = wait_for_status(lambda report: report["enrolled_site_count"] == 3)["warnings"]
    assert "sample_size=4 exceeds the 3 sites" in warning
    cluster.terminate()
    cluster.wait()


def test_running_site_reloads_renewed_certificate(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    path = Path("federation/sites/site-1/certificate.pem")
    expired = Authority.load(Path("federation/authority")).client_ca.issue_certificate(
        CertificateRequest("site", "site-1", load_certificate(path).public_key()),
        lifetime=timedelta(hours=-1),
    )
    path.write_bytes(encode_certificate(expired))
    start_command("coordinator", "run", "federation/coordinators/replica-1")
    wait_for_status(lambda report: True)
    with (log_path := Path("site.log")).open("w") as log_file:
        arguments = ("site", "run", "federation/sites/site-1", "--trainer", "trainer:train")
        start_command(*arguments, stderr=log_file)
    wait_until(lambda: "no node is reachable" in log_path.read_text(), "the site runs")
    run_command("authority", "renew", "federation", "--site", "site-1")
    wait_until(lambda: "reloaded certificate" in log_path.read_text(), "the site reloads it")
    wait_for_status(lambda report: report["connected_site_count"] == 1)


def test_settings_change_from_stale_status_keeps_other_keys(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    cluster = start_command("cluster", "up", "federation")
    wait_for_status(lambda report: True)
    stale_settings = run_with_client(Path("federation"), 60, ClusterClient.get_status).settings
    run_command("pause", "federation")
    command = ChangeSettings(replace(stale_settings, round_seconds=24), ("round_seconds",))
    run_with_client(Path("federation"), 60, lambda client: client.send_command(command))
    settings = read_json_output("settings", "show", "federation")
    assert (settings["paused"], settings["round_seconds"]) == (True, 24)
    cluster.terminate()
    cluster.wait()
