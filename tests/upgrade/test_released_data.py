"""Directories that earlier releases wrote open without a manual step, verify and train on."""

import asyncio
import contextlib
import shutil
import sqlite3

import msgspec
import pytest

from secagg import Client
from secagg.administration.provisioning.enrollment import Invitation
from secagg.administration.queries.watermark import accept_lost_versions
from secagg.administration.recovery.restore import restore_backup
from secagg.cluster.migration.files import get_sqlite_path
from secagg.configuration import read_config
from secagg.identity.certificates import compute_fingerprint
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import get_attempt_key
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.wire import encode, pack_indexes
from tests.integration import test_jobs
from tests.integration.base_case import ALL_SITES, assert_version
from tests.support.commands import read_error_output, read_json_output, run_command


@pytest.mark.parametrize("format_version", [1, 2, 3, 4])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_federation_verifies_and_trains_on(extract_federation, replica_count, format_version):
    with extract_federation(replica_count, format_version) as deployment:
        path = deployment.path
        assert deployment.get_status().head_version == 40
        assert read_json_output("model", "verify", path)["model_count"] == 41
        records = deployment.list_attempts()
        aborted = [None] * (format_version >= 3)
        assert [item.version for item in records] == [*range(1, 31), *aborted, *range(31, 41), None]
        assert records[-1].abort_reason is AbortReason.UPGRADED

        deployment.start_training()
        assert_version(deployment, 41, ALL_SITES)
        run_command("settings", "set", path, "max_versions=42", "min_organizations=2")
        assert_version(deployment, 42, ALL_SITES)

        assert read_json_output("model", "verify", path)["model_count"] == 43
        assert read_json_output("backup", path, path / "backup")["head_version"] == 42
        run_command("restore", path / "backup", "--dry-run")


@pytest.mark.parametrize("format_version", [2, 3, 4])
def test_commands_and_credentials_are_retained(extract_federation, format_version):
    with extract_federation(1, format_version) as deployment:
        path = deployment.path
        assert deployment.get_status().head_version == 40
        after_revert = read_json_output("model", "list", path)[21]
        assert after_revert["base_version"] == 18
        assert after_revert["config"] == {"learning_rate": 0.5, "epochs": 2}
        assert "learning_rate" in run_command("audit", path).stdout
        run_command("status", path / "operators" / "alice")
        assert "revoked" in read_error_output("pause", path / "operators" / "bob")


@pytest.mark.parametrize("format_version", [1, 2, 3, 4])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_backup_restores_verifies_and_trains_on(extract_federation, replica_count, format_version):
    """The other replicas still have their released stores, with later versions."""
    deployment = extract_federation(replica_count, format_version)
    path, node = deployment.path, list(deployment.cluster.nodes.values())[-1]
    shutil.rmtree(node.blob_directory)
    run_command("restore", path / "backup", "--dry-run")

    head = asyncio.run(restore_backup(path / "backup", node, accepts_disclosure=True)).head

    for directory in (
        deployment.federation.operator_directory,
        *map(deployment.get_site_directory, ALL_SITES),
    ):
        asyncio.run(accept_lost_versions(directory, 36, head.digest))
    with deployment:
        assert deployment.get_status().head_version == 36
        assert ("learning_rate" in run_command("audit", path).stdout) == (format_version >= 2)
        run_command("authority", "sync", path)
        deployment.change_settings(max_versions=37)
        deployment.start_training()
        assert_version(deployment, 37, ALL_SITES)
        assert read_json_output("model", "verify", path)["model_count"] == 38


@pytest.mark.parametrize("replica_count", [1, 3])
def test_jobs_tags_and_tasks_are_retained(extract_federation, replica_count):
    with extract_federation(replica_count, 4) as deployment:
        path = deployment.path
        assert test_jobs.list_head_versions(deployment) == {"default": 40, "second": 2}
        records = deployment.call_client(lambda client: client.select_job("second").list_attempts())
        assert [item.abort_reason for item in records] == [None, None, AbortReason.UPGRADED]
        assert Client(path).get_version(tag="production").version == 20
        for job, expected_version in (("default", 20), ("second", 2)):
            [evaluation] = read_json_output("evaluations", path, "--job", job)
            [model] = evaluation["models"]
            assert (model["version"], model["metrics"]["error"]) == (expected_version, 0.3)
        tasks = read_json_output("task", "list", path)
        [task_id] = [item["task_id"] for item in tasks if item["name"] == "statistics"]
        assert str(4 * 2**55 + 10) in run_command("task", "get", path, task_id).stdout

        test_jobs.start_sites(deployment)
        test_jobs.train_jobs(deployment, {"second": 3})

        assert read_json_output("model", "verify", path, "--job", "second")["model_count"] == 4


@pytest.mark.parametrize("format_version", [1, 2])
def test_open_attempt_is_aborted_and_its_survivor_set_counts_as_revealed(
    extract_federation, format_version
):
    [node] = extract_federation(1, format_version).cluster.nodes.values()

    with contextlib.closing(sqlite3.connect(get_sqlite_path(node))) as connection:
        [(value,)] = connection.execute("SELECT value FROM records WHERE key = 'secagg/state'")

    upgrade = upgrade_state(value)

    state = upgrade.state
    assert (state.attempt, state.attempt_count) == (None, 41)
    assert state.revealed_sets == (pack_indexes(range(4)),)
    assert upgrade.records == {get_attempt_key(41): encode(state.last_attempt)}
    repeated = upgrade_state(encode(state))
    assert (repeated.state, repeated.records) == (state, {})


def test_invitation_keeps_its_fingerprint(extract_federation):
    path = extract_federation(1).federation.invitation_path
    invitation = read_config(path, Invitation)
    fields = msgspec.to_builtins(invitation, builtin_types=[bytes])
    released_fields = {name: fields[name] for name in msgspec.json.decode(path.read_bytes())}

    expected = compute_fingerprint(b"\x01" + msgspec.msgpack.encode(released_fields))
    assert invitation.fingerprint == expected
