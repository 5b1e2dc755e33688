"""Directories that earlier releases wrote open without a manual step, verify and train on."""

import asyncio
from unittest import mock

import msgspec
import pytest

from secagg.administration.enrollment import Invitation
from secagg.administration.restore import restore_backup
from secagg.configuration import read_config
from secagg.identity.certificates import compute_fingerprint
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import STATE_KEY, get_attempt_key
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.wire import encode, pack_indexes
from secagg.storage.sqlite_store import SqliteStore
from tests.integration.base_case import ALL_SITES, assert_version
from tests.support.commands import read_error_output, read_json_output, run_command


@pytest.mark.parametrize("replica_count", [1, 3])
def test_federation_of_format_3_verifies(extract_federation, replica_count):
    with extract_federation(replica_count, format_version=3) as deployment:
        assert deployment.get_status().head_version == 40
        assert read_json_output("model", "verify", deployment.path)["model_count"] == 41
        aborted = deployment.list_attempts()[30]
        assert (aborted.base_version, aborted.abort_reason) == (30, AbortReason.DEADLINE_PASSED)
        run_command("restore", deployment.path / "backup", "--dry-run")


@pytest.mark.parametrize("format_version", [1, 2])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_federation_verifies_and_trains_on(extract_federation, replica_count, format_version):
    with extract_federation(replica_count, format_version) as deployment:
        path = deployment.path
        assert deployment.get_status().head_version == 40
        assert read_json_output("model", "verify", path)["model_count"] == 41
        records = deployment.list_attempts()
        assert [record.version for record in records] == [*range(1, 41), None]
        assert records[-1].abort_reason is AbortReason.UPGRADED

        deployment.start_training()
        assert_version(deployment, 41, ALL_SITES)
        run_command("settings", "set", path, "max_versions=42", "min_organizations=2")
        assert_version(deployment, 42, ALL_SITES)

        assert read_json_output("model", "verify", path)["model_count"] == 43
        assert read_json_output("backup", path, path / "backup")["head_version"] == 42
        run_command("restore", path / "backup", "--dry-run")


def test_records_of_format_2_are_retained(extract_federation):
    with extract_federation(1, format_version=2) as deployment:
        path = deployment.path
        assert deployment.get_status().head_version == 40
        after_revert = read_json_output("model", "list", path)[21]
        assert after_revert["base_version"] == 18
        assert after_revert["config"] == {"learning_rate": 0.5, "epochs": 2}
        assert "learning_rate" in run_command("audit", path).stdout
        run_command("status", path / "operators" / "alice")
        assert "revoked" in read_error_output("pause", path / "operators" / "bob")


@pytest.mark.parametrize("format_version", [1, 2])
def test_backup_restores_although_the_command_ends_right_after_its_commit(
    extract_federation, format_version
):
    deployment = extract_federation(1, format_version)
    [node] = deployment.cluster.nodes.values()

    with mock.patch("secagg.cluster.data_replacement.finish_replacement"):
        head = asyncio.run(restore_backup(deployment.path / "backup", node)).head

    run_command("accept-loss", deployment.path, "--version", 36, "--digest", head.digest.hex())
    with deployment:
        assert deployment.get_status().head_version == 36
        assert read_json_output("model", "verify", deployment.path)["model_count"] == 37


@pytest.mark.parametrize("format_version", [1, 2])
def test_open_attempt_is_aborted_and_its_survivor_set_counts_as_revealed(
    extract_federation, format_version
):
    [node] = extract_federation(1, format_version).cluster.nodes.values()

    async def read_state_record():
        store = SqliteStore(node.sqlite_path)
        try:
            return (await store.get(STATE_KEY)).value
        finally:
            await store.close()

    upgrade = upgrade_state(asyncio.run(read_state_record()))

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
