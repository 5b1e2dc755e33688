"""A recovery command that refuses or is killed takes full effect or none."""

import asyncio
import shutil
import time

import pytest
from msgspec.structs import replace

from secagg.administration.authority.record import lock_authority, read_authority_state
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.client import EncodedManifest
from secagg.administration.queries.watermark import Watermark
from secagg.administration.recovery import recover as recovery
from secagg.administration.recovery.restore import restore_backup
from secagg.administration.recovery.state import create_state
from secagg.cluster.single_replica import find_ledger_damage
from secagg.errors import ConfigurationError
from secagg.protocol import differencing
from secagg.protocol.credentials import Revocation, sign_revocation
from secagg.protocol.operations import AuditRecord
from secagg.protocol.rounds.state import get_audit_key, get_version_key
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import create_blob_ref, decode, encode, pack_indexes
from secagg.site.rounds.guard import read_guard_state
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob
from tests.protocol.membership_fixtures import derive_signing_key
from tests.support.commands import read_error_output, run_command
from tests.support.directories import copy_directory, hash_files
from tests.support.killed_programs import kill_at_each_step
from tests.support.ledger_files import read_all_records, read_stored_state, write_records
from tests.upgrade.released import (
    BACKUP_VERSION,
    HEAD_VERSION,
    extract_archive,
    extract_migrated_replica,
    lock_ports,
    read_backup_manifests,
)

DAY_SECONDS = 86_400


@pytest.fixture
def node(tmp_path):
    return extract_migrated_replica(tmp_path / "federation")


@pytest.fixture
def manifests(node):
    return read_backup_manifests(FederationDirectory(node.path.parents[1]))


@pytest.fixture
def peer_port_lock():
    """`recover` and `restore` would refuse beside another test's copy of the federation."""
    with lock_ports(3):
        yield


@pytest.mark.parametrize(("command", "replica_count"), [("recover", 3), ("restore", 1)])
def test_killed_recovery_has_full_effect_or_none(tmp_path, command, replica_count, request):
    if replica_count == 1:
        node = extract_migrated_replica(tmp_path / "federation")
    else:
        request.getfixturevalue("peer_port_lock")
        node = extract_archive(tmp_path / "federation", 3).node_directories[0]
        asyncio.run(restore_backup(tmp_path / "federation/backup", node, accepts_disclosure=True))
    original_path = tmp_path / "original"
    copy_directory(node.data_directory, original_path)
    original_files = hash_files(original_path)
    del original_files["ledger/released"], original_files["ledger/copies/released"]
    original_content = (read_stored_state(node), read_all_records(node))
    arguments = ("coordinator", "recover") if command == "recover" else ("restore",)
    arguments += (tmp_path / "federation/backup",) * (command == "restore")
    version, outcomes = 0 if command == "restore" else 7, []

    def assert_full_effect():
        state, blobs = read_stored_state(node), BlobStore(node.blob_directory)
        assert (state.head_manifest.version, state.settings.paused) == (version, True)
        assert state.awaits_incarnation and state.first_prunable_attempt > HEAD_VERSION + 1
        assert len(state.revealed_sets) == 1  # The next version was a sum on this base.
        assert all(read_intact_blob(blobs, blob) for blob in state.head_manifest.blobs)
        assert max(read_all_records(node)) == get_version_key(version)

    for _ in kill_at_each_step(
        *arguments, node.path, "--version", version, "--yes", "--accept-disclosure"
    ):
        assert find_ledger_damage(node) is None
        assert original_files.items() <= hash_files(node.data_directory).items()
        outcomes.append((read_stored_state(node), read_all_records(node)) != original_content)
        if outcomes[-1]:
            assert_full_effect()
        copy_directory(original_path, node.data_directory)

    assert_full_effect()
    assert outcomes == sorted(outcomes) and set(outcomes) == {False, True}


@pytest.mark.parametrize("cause", ["version", "files"])
def test_refused_recover_changes_nothing(node, cause):
    version = HEAD_VERSION + 1 if cause == "version" else None
    if cause == "files":
        shutil.rmtree(node.blob_directory / str(HEAD_VERSION))
    files = hash_files(node.path)

    with pytest.raises(ConfigurationError, match=cause):
        asyncio.run(recovery.recover_from_disk(node, version))

    assert hash_files(node.path) == files


def test_recover_refuses_a_ledger_with_a_changed_manifest(node, manifests):
    write_records(node, {get_version_key(5): encode(replace(manifests[5], survivor_count=3))})
    files = hash_files(node.path)

    error = read_error_output("coordinator", "recover", node.path, "--yes")

    assert "no source has an intact record of version 5" in error
    assert hash_files(node.path) == files


def test_recover_ignores_the_time_that_a_wrong_clock_has_stored(node):
    future = time.time() + 30 * DAY_SECONDS
    write_records(node, {}, replace(read_stored_state(node), updated_at=future, slot_at=future))

    run_command("coordinator", "recover", node.path, "--yes")

    state = read_stored_state(node)
    assert state.updated_at <= time.time() and state.slot_at is None


def test_recover_to_an_earlier_version_keeps_credentials_and_the_discarded_sum(node):
    with lock_authority(FederationDirectory(node.path.parents[1])) as authority:
        revocation = sign_revocation(authority.signing_key, Revocation("operator", "a", bytes(32)))
    credentials = {"signed_revocations": (revocation,), "renewals": create_blob_ref(0, b"x")}
    write_records(node, {}, replace(read_stored_state(node), **credentials))

    asyncio.run(recovery.recover_from_disk(node, 7, accepts_disclosure=True))

    state = read_stored_state(node)
    assert {name: getattr(state, name) for name in credentials} == credentials
    assert state.revealed_sets == (pack_indexes(range(4)),)  # The survivors of version 8.


@pytest.mark.parametrize(
    ("command", "version"), [("recover", 7), ("restore", 7), ("restore", BACKUP_VERSION)]
)
def test_discarding_versions_needs_an_acceptance_that_is_logged(tmp_path, node, command, version):
    backup_path = tmp_path / "federation/backup"
    arguments = ("coordinator", command) if command == "recover" else (command, backup_path)
    arguments += (node.path, "--version", version, "--yes")
    files = hash_files(node.path)

    assert "with --accept-disclosure" in " ".join(read_error_output(*arguments).split())
    assert hash_files(node.path) == files

    run_command(*arguments, "--accept-disclosure")
    value = read_all_records(node)[get_audit_key(read_stored_state(node).sequence_number)]
    record = decode(value, AuditRecord)
    assert (record.operator, record.command, record.values) == (
        node.config.name,
        "DiscardVersions",
        {"version": version, "newest_version": HEAD_VERSION, "accepts_disclosure": True},
    )


def test_federation_with_varied_samples_discards_versions_without_an_acceptance(node, monkeypatch):
    monkeypatch.setattr(differencing, "compute_log2_isolation_bound", lambda *arguments: -41)

    assert asyncio.run(recovery.recover_from_disk(node, 7)).head.manifest.version == 7


@pytest.mark.parametrize(("base_version", "expected_count"), [(7, 1), (2, 0)])
def test_lost_successor_is_a_sum_only_on_its_own_base(
    node, manifests, base_version, expected_count
):
    base = sign_base(
        derive_signing_key("authority"), bytes(32), manifests[base_version].model, base_version
    )
    manifests = [*manifests[:8], replace(manifests[8], signed_base=base)]
    items = [EncodedManifest(encode(item)) for item in manifests]
    blobs, state = BlobStore(node.blob_directory), read_stored_state(node)

    state = create_state(
        items, 7, lambda blob: read_intact_blob(blobs, blob), (b"", state.roster), state.settings
    )

    assert len(state.revealed_sets) == expected_count


def test_killed_accept_loss_keeps_a_pin_and_can_be_repeated(tmp_path):
    site = extract_archive(tmp_path / "federation", 1).get_site_directory("site-1")
    watermark, guard_state = Watermark(site), read_guard_state(site.data_directory)
    watermark.record_version(guard_state.version, guard_state.version_digest)
    models = hash_files(site.data_directory / "model")
    copy_directory(site.data_directory, tmp_path / "original")
    arguments = ("accept-loss", site.path, "--version", 3, "--digest", "ab" * 32)

    for _ in kill_at_each_step(*arguments):
        assert len(watermark.list_pins()) == 2
        run_command(*arguments)
        assert watermark.list_pins() == [(3, b"\xab" * 32)] * 2
        assert hash_files(site.data_directory / "lost-versions") == models != {}
        copy_directory(tmp_path / "original", site.data_directory)


def test_killed_replace_can_be_repeated(tmp_path):
    federation = extract_archive(tmp_path / "federation", 1)
    [node] = federation.node_directories
    name, expected_names = node.config.name, {path.name for path in node.path.iterdir()} - {"data"}
    expected_names |= {"revocations", node.successor_marker_path.name}
    arguments = ("coordinator", "replace", federation.path, name, "--offline")
    files = hash_files(tmp_path)
    assert "already exists" in read_error_output(*arguments)
    assert files.items() <= hash_files(tmp_path).items()
    shutil.rmtree(node.path)
    copy_directory(federation.path, tmp_path / "original")

    for _ in kill_at_each_step(*arguments):
        if node.config_path.exists():
            assert expected_names <= {path.name for path in node.path.iterdir()}
        result = run_command(*arguments, expected_exit_code=None)
        assert result.returncode == 0 or "now complete" in result.stderr, result.stderr
        assert {path.name for path in node.path.iterdir()} == expected_names
        record = read_authority_state(federation.authority_path).nodes[name]
        assert record.certificate == node.certificate_path.read_bytes()
        # Each replacement adds a revocation, which would add a step to the next run.
        copy_directory(tmp_path / "original", federation.path)
