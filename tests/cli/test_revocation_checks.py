"""Revocations on running nodes, after a restore and without a spare replica."""

import contextlib
import shutil
import time
from pathlib import Path
from unittest import mock

import psutil
import pytest

from secagg.administration.authority.operators import create_operator
from secagg.administration.authority.record import read_authority_state
from secagg.administration.directories import FederationDirectory
from secagg.cli.authority import check_node_revocation
from secagg.cli.session import run_with_client
from secagg.cluster.etcd_binary import require_etcd
from secagg.identity.certificates import generate_key
from secagg.identity.issuance import encode_request
from secagg.identity.revocations import RevocationSet
from secagg.protocol.credentials import verify_revocation
from tests.cli.steps import INIT, wait_for_status
from tests.support.commands import read_error_output, run_command
from tests.support.replica_group import wait_until
from tests.support.votes import wait_for_all_votes

FEDERATION = FederationDirectory(Path("federation"))


def test_revocation_covers_keys_that_both_backups_lack(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    [node] = FEDERATION.node_directories
    process = start_command("coordinator", "run", node.path)
    run_command("authority", "add-operator", "federation", "alice")
    run_command("aggregator", "add", "federation", "extra")
    run_command("authority", "sync", "federation", "--timeout", 60)
    run_command("backup", "federation", "backup")
    shutil.copytree(FEDERATION.authority_path, "authority-backup")
    run_command(
        "authority", "add-operator", "federation", "alice", "--replace-key", "--output", "alice"
    )
    run_command("coordinator", "replace", "federation", "extra", "--output", "extra")
    process.terminate()
    process.wait(60)
    shutil.rmtree(node.data_directory)
    shutil.copytree("authority-backup", FEDERATION.authority_path, dirs_exist_ok=True)
    run_command("restore", "backup", node.path, "--yes")
    start_command("coordinator", "run", node.path)
    aggregator = start_command("coordinator", "run", "extra")
    run_command("authority", "sync", "federation", "--timeout", 60)
    run_command("pause", "alice")

    def wait_for_node_count(count):
        wait_for_status(
            lambda report: sum(item["state"] != "unreachable" for item in report["nodes"]) == count
        )

    wait_for_node_count(2)
    run_command("authority", "revoke", "federation", "--operator", "alice")
    run_command("coordinator", "replace", "federation", "extra", "--output", "newest")

    assert "revoked this key of operator alice" in read_error_output("resume", "alice")
    wait_for_node_count(1)
    aggregator.terminate()
    aggregator.wait(60)
    start_command("coordinator", "run", "newest")
    wait_for_node_count(2)


def test_restored_authority_gets_a_key_after_a_clock_was_ahead(start_command, monkeypatch):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    start_command("coordinator", "run", FEDERATION.node_directories[0].path)
    for name in ("authority", "operator"):
        shutil.copytree(FEDERATION.path / name, f"backup/{name}")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: int((time.time() + 36_000) * 1e9))
        create_operator(FEDERATION, "operator", replace_key=True)
    run_command("authority", "sync", "federation", "--timeout", 60)
    FEDERATION.operator_directory.path.rename("previous")
    shutil.copytree("backup", FEDERATION.path, dirs_exist_ok=True)

    run_command(
        "authority", "add-operator", "federation", "operator", "--replace-key", "--timeout", 60
    )

    run_command("authority", "sync", "federation", "--timeout", 60)
    assert "revoked this key of operator operator" in read_error_output("pause", "previous")


def find_etcd_process(supervisor):
    children = psutil.Process(supervisor.pid).children(recursive=True)
    return next(child for child in children if child.name() == "etcd")


@pytest.mark.parametrize("has_leader", [False, True])
def test_revocation_needs_a_majority_of_other_voters(start_command, monkeypatch, has_leader):
    """The etcd member of replica-1 cannot start again, but its other processes keep running."""
    run_command(*INIT, "--sites", 3, "--set", "worker_count=1")
    first, *others = FEDERATION.node_directories
    executable = Path("etcd").absolute()
    condition = f'[ -e {executable}.broken ] && [ "$1" != --version ]'
    executable.write_text(f'#!/bin/sh\n{condition} && exit 1\nexec {require_etcd()} "$@"\n')
    executable.chmod(0o755)
    processes = [start_command("coordinator", "run", node.path) for node in others]
    with monkeypatch.context() as patch:
        patch.setenv("SECAGG_ETCD", str(executable))
        supervisor = start_command("coordinator", "run", first.path)
    wait_for_status(lambda report: all(node["head_version"] == 0 for node in report["nodes"]))
    wait_for_all_votes(FEDERATION.path)
    Path("etcd.broken").touch()
    find_etcd_process(supervisor).kill()
    if has_leader:
        wait_for_status(lambda report: report["leader"] != "replica-1")
        wait_for_status(lambda report: report["nodes"][0]["state"] != "unreachable")
    else:
        processes[1].kill()
        wait_until(
            lambda: run_command("status", "federation", expected_exit_code=None).returncode,
            "no replica leads",
        )
    Path("request.csr").write_bytes(encode_request("node", "replica-2", generate_key("node")))

    for command in (
        ("coordinator", "replace", "federation", "replica-2", "--allow-loss", "--output", "new"),
        ("authority", "revoke", "federation", "--node", "replica-2"),
        ("authority", "approve", "federation", "request.csr", "--replace-key"),
    ):
        assert "and no successor could join" in read_error_output(*command, "--timeout", 10)

    assert not read_authority_state(FEDERATION.authority_path).revocations


def start_replicas(start_command):
    run_command(*INIT, "--sites", 3, "--set", "worker_count=1")
    nodes = FEDERATION.node_directories
    processes = [start_command("coordinator", "run", node.path) for node in nodes]
    wait_for_status(
        lambda report: all(node["state"] in ("leader", "following") for node in report["nodes"])
    )
    wait_for_all_votes(FEDERATION.path)
    return processes


def list_sent_revocations():
    status = run_with_client(FEDERATION.path, 60, lambda client: client.get_status())
    authority_key = FEDERATION.operator_directory.config.authority_key
    return [verify_revocation(authority_key, entry).name for entry in status.signed_revocations]


def test_unsent_revocations_are_sent_only_while_a_majority_remains(start_command):
    processes = start_replicas(start_command)
    for name in ("replica-1", "replica-2"):
        run_command("coordinator", "replace", "federation", name, "--output", name, "--offline")

    output = read_error_output("authority", "sync", "federation", "--timeout", 60)

    assert "except the revocation of replica-2" in output
    assert list_sent_revocations() == ["replica-1"]
    processes[0].terminate()
    processes[0].wait(60)
    start_command("coordinator", "run", "replica-1")
    wait_for_all_votes(FEDERATION.path)
    run_command("authority", "sync", "federation", "--timeout", 60)
    assert list_sent_revocations() == ["replica-1", "replica-2"]


def test_deferred_revocation_delays_no_other_change(start_command):
    processes = start_replicas(start_command)
    run_command("authority", "revoke", "federation", "--node", "replica-1", "--offline")
    processes[2].terminate()
    processes[2].wait(60)
    assert list_sent_revocations() == []
    run_command("authority", "add-operator", "federation", "alice", "--offline")

    result = run_command("authority", "revoke", "federation", "--operator", "alice")

    assert "still lacks the revocation of replica-1" in result.stdout + result.stderr
    assert list_sent_revocations() == ["alice"]
    # The quorum may end before the reply is sent.
    run_command("authority", "sync", "federation", "--allow-stall", expected_exit_code=None)
    wait_until(
        lambda: any(len(RevocationSet(node).entries) == 2 for node in FEDERATION.node_directories),
        "a replica has stored both revocations",
    )


@pytest.mark.parametrize("has_new_operator_key", [False, True])
def test_lost_replica_is_replaced_while_a_revocation_is_deferred(
    start_command, has_new_operator_key
):
    processes = start_replicas(start_command)
    observer = create_operator(FEDERATION, "observer")  # It holds no unsent revocation.
    run_command("authority", "revoke", "federation", "--node", "replica-1", "--offline")
    processes[1].terminate()
    processes[1].wait(60)
    assert list_sent_revocations() == []
    expected_names = ["replica-1", "replica-2"]
    if has_new_operator_key:
        run_command("authority", "add-operator", "federation", "operator", "--replace-key")
        expected_names.insert(0, "operator")
    command = ("coordinator", "replace", "federation", "--allow-loss", "--timeout", 10)

    run_command(*command, "replica-2", "--output", "new")

    start_command("coordinator", "run", "new")
    wait_for_all_votes(observer.path if has_new_operator_key else FEDERATION.path)
    run_command("authority", "sync", "federation", "--timeout", 60)
    assert sorted(list_sent_revocations()) == expected_names


def test_revocation_is_sent_if_the_successor_is_a_required_voter(start_command):
    processes = start_replicas(start_command)
    run_command("coordinator", "replace", "federation", "replica-1", "--output", "new", "--offline")
    processes[0].terminate()
    processes[0].wait(60)
    start_command("coordinator", "run", "new")
    wait_for_all_votes(FEDERATION.path)
    processes[2].terminate()
    processes[2].wait(60)

    run_command("authority", "sync", "federation", "--timeout", 60)

    assert list_sent_revocations() == ["replica-1"]


def test_replica_with_an_unsent_revocation_is_no_remaining_voter(start_command):
    start_replicas(start_command)
    command = ("coordinator", "replace", "federation", "--allow-loss", "--timeout", 10)
    run_command(*command, "replica-1", "--output", "first", "--offline")

    output = read_error_output(*command, "replica-2", "--output", "second")

    assert "earlier revocation of replica-1" in output
    assert len(read_authority_state(FEDERATION.authority_path).revocations) == 1


def test_no_revocation_follows_the_majority_check_of_another_command(start_command):
    start_replicas(start_command)
    with contextlib.ExitStack() as stack:
        context = mock.Mock(with_resource=stack.enter_context)
        check_node_revocation(context, FEDERATION.path, ["replica-1"], 60)

        for command in (
            ("authority", "revoke", "federation", "--node", "replica-2"),
            (
                "coordinator",
                "replace",
                "federation",
                "replica-2",
                "--allow-loss",
                "--output",
                "new",
            ),
        ):
            assert "another command is revoking a node" in read_error_output(*command)

    run_command("authority", "revoke", "federation", "--node", "replica-2", "--timeout", 60)
    assert list_sent_revocations() == ["replica-2"]
