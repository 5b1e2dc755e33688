"""The revocations in the directory of a replica that is replaced without a route to the cluster."""

from pathlib import Path

from secagg.configuration import NodeDirectory
from secagg.identity.revocations import RevocationSet
from tests.cli.test_revocation_checks import FEDERATION, list_sent_revocations, start_replicas
from tests.support.commands import run_command
from tests.support.votes import wait_for_all_votes


def test_offline_successor_joins_while_a_revocation_is_deferred(start_command):
    processes = start_replicas(start_command)
    run_command("authority", "revoke", "federation", "--node", "replica-1", "--offline")
    processes[1].terminate()
    processes[1].wait(60)
    command = ("coordinator", "replace", "federation", "--allow-loss", "--offline")

    run_command(*command, "replica-2", "--output", "new")

    start_command("coordinator", "run", "new")
    wait_for_all_votes(FEDERATION.path)
    run_command("authority", "sync", "federation", "--timeout", 60)
    assert sorted(list_sent_revocations()) == ["replica-1", "replica-2"]
    run_command(*command, "replica-1", "--output", "later")
    entries = RevocationSet(NodeDirectory(Path("later"))).entries.values()
    assert {entry.name for entry in entries} == {"replica-1", "replica-2"}


def test_restore_on_a_successor_applies_the_unsent_revocations(start_command):
    processes = start_replicas(start_command)
    run_command("backup", "federation", "backup")
    for process in processes:
        process.terminate()
        process.wait(60)
    run_command("authority", "revoke", "federation", "--node", "replica-1", "--offline")
    run_command("coordinator", "replace", "federation", "replica-2", "--offline", "--output", "new")

    run_command("restore", "backup", "new", "--yes")

    entries = RevocationSet(NodeDirectory(Path("new"))).entries.values()
    assert {entry.name for entry in entries} == {"replica-1", "replica-2"}
