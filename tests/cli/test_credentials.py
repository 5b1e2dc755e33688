"""Revocation, the command log and renewal, on running nodes and sites."""

import contextlib
import shutil
import socket
from datetime import timedelta
from pathlib import Path

from secagg.administration.authority.record import Authority
from secagg.administration.authority.trainer_config import change_trainer_config
from secagg.administration.directories import FederationDirectory
from secagg.administration.provisioning.enrollment import install_certificate
from secagg.configuration import ClientDirectory, NodeDirectory
from secagg.identity.certificates import generate_key, get_expiry, load_certificate, parse_subject
from secagg.identity.issuance import CertificateRequest, encode_request
from secagg.identity.renewal import is_expiring
from secagg.identity.revocations import RevocationSet
from secagg.identity.tls import create_peer_client_context
from tests.cli.steps import (
    INIT,
    publish_next_version,
    start_sites,
    wait_for_status,
    wait_for_version,
)
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.monitoring import fetch_page
from tests.support.replica_group import wait_until
from tests.support.votes import wait_for_all_votes

FEDERATION = FederationDirectory(Path("federation"))
NODE_PORT_NAMES = ("peer", "core", "supervisor", "etcd_client", "etcd_peer")


def list_admitting_ports(client, server):
    """Return the ports of `server` that answer the certificate of `client` with other than 403."""
    context, names = create_peer_client_context(client), []
    for name in NODE_PORT_NAMES:
        address = ("127.0.0.1", getattr(server.config.listen_ports, name))
        with (
            contextlib.suppress(OSError),
            socket.create_connection(address, timeout=20) as plain_socket,
            context.wrap_socket(plain_socket, server_hostname=address[0]) as connection,
        ):
            connection.sendall(b"GET /version HTTP/1.1\r\nHost: node\r\n\r\n")
            if (reply := connection.recv(4096)) and not reply.startswith(b"HTTP/1.1 403"):
                names.append(name)
    return tuple(names)


def test_revoked_operator_and_node_stay_refused_after_failover_and_restart(start_command):
    run_command(*INIT, "--sites", 3, "--set", "worker_count=1")
    nodes = {node.config.name: node for node in FEDERATION.node_directories}
    processes = {name: start_command("coordinator", "run", nodes[name].path) for name in nodes}
    start_sites(start_command, Path("federation/sites").iterdir())
    wait_for_version(1)
    run_command("authority", "add-operator", "federation", "alice")
    run_command("settings", "set", "federation/operators/alice", "round_seconds=70")
    run_command("authority", "revoke", "federation", "--operator", "alice")
    assert "revoked this key of operator alice" in read_error_output(
        "pause", "federation/operators/alice"
    )

    old_name = wait_for_status(lambda report: True)["leader"]
    old_node = NodeDirectory(
        shutil.copytree(nodes[old_name].path, Path("copy"), ignore=shutil.ignore_patterns("data"))
    )
    survivor, other = (node for name, node in nodes.items() if name != old_name)
    wait_until(
        lambda: list_admitting_ports(old_node, survivor) == NODE_PORT_NAMES, "it is admitted"
    )
    run_command("authority", "renew", "federation", "--node", old_name, "--offline")
    wait_for_all_votes(FEDERATION.path)
    run_command("authority", "revoke", "federation", "--node", old_name, "--timeout", 60)
    assert processes[old_name].wait(60) == 1

    def is_only_old_node_refused():
        return (
            list_admitting_ports(other, survivor) == NODE_PORT_NAMES
            and list_admitting_ports(old_node, survivor) == ()
            and list_admitting_ports(other, survivor) == NODE_PORT_NAMES
        )

    wait_until(is_only_old_node_refused, "every port refuses the revoked node")
    site = FEDERATION.get_site_directory("site-1")
    wait_until(lambda: RevocationSet(site).list_serial_numbers(), "the site has the revocation")

    run_command("coordinator", "replace", "federation", old_name, "--output", "replacement")
    start_command("coordinator", "run", "replacement")
    processes[survivor.config.name].kill()
    processes[survivor.config.name].wait()
    start_command("coordinator", "run", survivor.path)
    wait_for_status(lambda report: all(node["head_version"] == 1 for node in report["nodes"]))
    wait_until(is_only_old_node_refused, "the restarted node refuses the revoked node")
    assert "revoked" in read_error_output("pause", "federation/operators/alice")
    assert len(publish_next_version(2)["survivors"]) == 3

    registration, *records = read_json_output("audit", "federation/sites/site-2")
    assert registration["values"] == {"certificate_count": 5}  # 3 replicas and 2 operators.
    assert (records[0]["operator"], records[0]["values"]) == ("alice", {"round_seconds": 70})
    assert records[1]["values"] == {"revoked": [f"operator alice {records[0]['key_fingerprint']}"]}
    assert (records[-1]["operator"], records[-1]["values"]) == ("operator", {"max_versions": 2})


def test_restore_keeps_the_command_log_and_undoes_no_revocation(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    [node] = FEDERATION.node_directories
    process = start_command("coordinator", "run", node.path)
    run_command(
        "authority", "add-operator", "federation", "alice", "--output", "alice", "--offline"
    )
    run_command("pause", "alice", "--timeout", 60)
    run_command("backup", "federation", "backup")
    shutil.copytree(FEDERATION.operator_directory.path, "stolen")
    run_command("authority", "add-operator", "federation", "operator", "--replace-key")
    assert "revoked this key of operator operator" in read_error_output("resume", "stolen")
    records = read_json_output("audit", "federation")
    process.terminate()
    process.wait(60)

    run_command("restore", "backup", node.path, "--yes")
    start_command("coordinator", "run", node.path)

    assert read_json_output("audit", "federation", "--timeout", 60) == records
    [first_record, later_record] = records  # Only the replaced store has the later one.
    assert (first_record["operator"], first_record["values"]) == ("alice", {"paused": True})
    assert later_record["command"] == "ChangeCredentials"
    assert "revoked" in read_error_output("resume", "stolen")
    run_command("authority", "sync", "federation")
    run_command("resume", "federation")
    assert "paused=false" in run_command("audit", "federation").stdout.splitlines()[-1]


def test_restore_admits_no_revoked_site_and_stops_no_later_one(start_command):
    run_command(*INIT, "--sites", 4, "--replicas", 1, "--set", "sample_size=3")
    [node] = FEDERATION.node_directories
    process = start_command("coordinator", "run", node.path)
    run_command("backup", "federation", "backup", "--timeout", 60)
    run_command("authority", "revoke", "federation", "site-1")
    run_command("authority", "add", "federation", "later")
    process.terminate()
    process.wait(60)

    run_command("restore", "backup", node.path, "--yes")
    start_command("coordinator", "run", node.path)

    wait_for_status(lambda report: True)
    assert "revoked" in read_error_output("model", "list", "federation/sites/site-1")
    assert "lacks the revocation of site-1" in read_error_output("resume", "federation")
    with (log_path := Path("site.log")).open("w") as log_file:
        arguments = ("site", "run", "federation/sites/later", "--trainer", "trainer:train")
        start_command(*arguments, stderr=log_file)
    wait_until(lambda: "secagg authority sync" in log_path.read_text(), "the site names the cause")
    run_command("authority", "sync", "federation")
    run_command("resume", "federation")
    wait_for_status(lambda report: report["connected_site_count"] == 1)


def shorten_certificate(directory, ca, host=None):
    certificate = load_certificate(directory.certificate_path)
    request = CertificateRequest(*parse_subject(certificate.subject), certificate.public_key())
    install_certificate(directory, ca.issue_certificate(request, host, timedelta(days=15)))


def test_one_command_renews_running_sites_and_nodes(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    run_command("authority", "add-operator", "federation", "alice", "--output", "alice")
    authority = Authority.load(FEDERATION.authority_path)
    node = NodeDirectory(Path("federation/coordinators/replica-1").rename("node"))
    sites = [ClientDirectory(path) for path in Path("federation/sites").rename("sites").iterdir()]
    operator = ClientDirectory(Path("alice"))
    shorten_certificate(node, authority.node_ca, "127.0.0.1")
    for directory in (*sites, operator):
        shorten_certificate(directory, authority.client_ca)
    start_command("coordinator", "run", node.path)
    log_path = Path("sites.log")
    with log_path.open("a") as log_file:
        for site in sites:
            start_command("site", "run", site.path, "--trainer", "trainer:train", stderr=log_file)
    wait_for_status(lambda report: "certificates of 3 site(s) end" in str(report["warnings"]))
    wait_for_status(lambda report: "certificate of replica-1 ends" in str(report["warnings"]))
    assert log_path.read_text().count("this site's certificate ends on") == 3
    assert "secagg_expiring_site_certificates 3" in fetch_page(node, "/metrics")[1]

    run_command("authority", "renew", "federation", "--all", "--timeout", 60)

    for directory in (node, *sites):
        wait_until(lambda d=directory: not is_expiring(get_expiry(d)), "it is renewed")
    wait_for_status(lambda report: "certificate" not in str(report["warnings"]))
    assert "certificate" not in str(read_json_output("status", "alice")["warnings"])
    assert not is_expiring(get_expiry(operator))
    assert len(publish_next_version(2)["survivors"]) == 3


def test_repeated_command_sends_what_an_interrupted_one_recorded(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    start_command("coordinator", "run", FEDERATION.node_directories[0].path)
    run_command("config", "set", "federation", "learning_rate=10", "--timeout", 60)
    authority = Authority.load(FEDERATION.authority_path)
    decision = change_trainer_config(authority, authority.read_state(), {}, ["learning_rate"])
    authority.write_state(decision.state)

    run_command(*(command := ("config", "unset", "federation", "learning_rate")))

    assert read_json_output("config", "show", "federation") == {}
    assert "is not set" in read_error_output(*command)

    run_command("aggregator", "add", "federation", "node", "--offline")
    command = ("coordinator", "replace", "federation", "node", "--output", "new", "--timeout", 60)
    run_command(*command, "--offline")

    run_command(*command)

    assert "node node" in str(read_json_output("audit", "federation")[-1]["values"]["revoked"])
    assert "already exists" in read_error_output(*command)


def test_no_command_revokes_one_of_two_running_replicas(start_command):
    run_command(*INIT, "--sites", 3, "--set", "worker_count=1")
    nodes = FEDERATION.node_directories
    processes = [start_command("coordinator", "run", node.path) for node in nodes]

    def list_running_flags(report):
        return [node["state"] in ("leader", "following") for node in report["nodes"]]

    wait_for_status(lambda report: all(list_running_flags(report)))
    wait_for_all_votes(FEDERATION.path)
    processes[2].terminate()
    processes[2].wait(60)
    wait_for_status(lambda report: list_running_flags(report) == [True, True, False])
    Path("new.csr").write_bytes(encode_request("node", "replica-2", generate_key("node")))

    for command in (
        ("authority", "revoke", "federation", "--node", "replica-2"),
        ("coordinator", "replace", "federation", "replica-2", "--output", "successor"),
        ("authority", "approve", "federation", "new.csr", "--replace-key"),
    ):
        assert "1 of 3 replicas running" in read_error_output(*command, "--timeout", 60)

    assert "revoked" not in run_command("authority", "keys", "federation").stdout


def test_backup_keeps_revocations_and_keys_that_a_restored_authority_lacks(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    [node], state_path = FEDERATION.node_directories, FEDERATION.authority_path / "state.bin"
    initial_state = state_path.read_bytes()
    process = start_command("coordinator", "run", node.path)
    for name in ("alice", "bob"):
        run_command("authority", "add-operator", "federation", name, "--output", name, "--offline")
    run_command("authority", "revoke", "federation", "--operator", "alice", "--timeout", 60)
    assert "only an operator" in read_error_output("backup", "federation/sites/site-1", "backup")
    run_command("backup", "federation", "backup")
    process.terminate()
    process.wait(60)
    shutil.rmtree(node.path)
    state_path.write_bytes(initial_state)

    run_command("coordinator", "replace", "federation", "replica-1", "--offline")
    run_command("restore", "backup", node.path, "--yes")
    start_command("coordinator", "run", node.path)
    run_command("authority", "sync", "federation", "--timeout", 60)

    run_command("authority", "revoke", "federation", "--operator", "bob")
    for name in ("alice", "bob"):
        assert f"revoked this key of operator {name}" in read_error_output("resume", name)
