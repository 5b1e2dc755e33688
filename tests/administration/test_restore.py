"""Restores of a damaged backup without parity files, and onto unusual data directories."""

import asyncio
import itertools
import json
import os
import shutil
import subprocess
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.administration.authority.operators import create_operator
from secagg.administration.authority.record import read_authority_state
from secagg.administration.backups.directory import Backup
from secagg.administration.backups.verification import verify_backup
from secagg.administration.directories import FederationDirectory
from secagg.administration.recovery import recover as recovery
from secagg.administration.recovery import restore
from secagg.administration.recovery.sources import Survey
from secagg.cluster.migration.files import finish_migration, has_released_store
from secagg.cluster.rebuild_rules import LedgerSummary
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.rounds.state import get_version_key
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob, read_model
from secagg.storage.ledger.directory import LedgerDirectory
from secagg.storage.parity import get_parity_path, write_parity
from tests.support.commands import COMMAND, read_error_output, run_command
from tests.support.corruption import flip_bit
from tests.support.directories import hash_files
from tests.support.ledger_files import read_all_records, read_stored_state
from tests.upgrade.released import BACKUP_VERSION, HEAD_VERSION, extract_archive, lock_ports


@pytest.fixture
def node(tmp_path):
    return extract_archive(tmp_path, 1).node_directories[0]


@pytest.fixture
def backup(node, tmp_path):
    return Backup(tmp_path / "backup")


@pytest.fixture
def items(backup):
    return backup.read_manifest_files(backup.read_index())


def get_part_path(backup, item, part):
    if part == "manifest":
        return backup.manifests.get_path(0, item.digest)
    blob = backup.read_index().rosters[0] if part == "roster" else getattr(item.manifest, part)
    return backup.blobs.get_path(blob.attempt, blob.digest)


def run_restore(backup, node, version=None):
    return asyncio.run(
        restore.restore_backup(backup.path, node, version=version, accepts_disclosure=True)
    )


@pytest.mark.parametrize("part", ["manifest", "evidence", "roster", "model"])
def test_flipped_bit_in_a_small_file_costs_nothing(backup, node, items, part):
    flip_bit(path := get_part_path(backup, items[-1], part), 20)

    report = run_restore(backup, node)

    assert report.head == items[-1]
    assert report.backup_damage == [f"1 file(s) are corrupt, but correctable: {path}."]
    blobs = (*items[-1].manifest.blobs, *backup.read_index().rosters)
    assert all(read_intact_blob(BlobStore(node.blob_directory), blob) for blob in blobs)


def test_lost_files_cost_only_the_versions_that_need_them(backup, node, items):
    shutil.rmtree(node.blob_directory)
    for version, part in [(1, "evidence"), (2, "delta"), (2, "model"), (3, "model"), (16, "model")]:
        get_part_path(backup, items[version], part).unlink()

    report = run_restore(backup, node)

    assert report.head == items[-1]
    assert report.backup_damage[1:] == [
        "The backup lacks the model of version(s) 2 to 3.",
        "The backup lacks the survivor certificate or the roster of version(s) 1.",
    ]
    store, manifests = BlobStore(node.blob_directory), [item.manifest for item in items]
    unreadable = [n for n in range(len(items)) if read_model(store, manifests[: n + 1]) is None]
    assert unreadable == [2, 3]


@pytest.mark.parametrize(
    ("version", "part"),
    [(BACKUP_VERSION, "manifest"), (BACKUP_VERSION, "evidence"), (9, "manifest")],
)
def test_refusal_names_the_newest_version_that_can_be_restored(backup, node, items, version, part):
    shutil.rmtree(node.blob_directory)
    get_part_path(backup, items[version], part).unlink()

    with pytest.raises(ProtocolError, match=f"pass --version {version - 1}$"):
        run_restore(backup, node)

    assert run_restore(backup, node, version - 1).head == items[version - 1]


@pytest.mark.parametrize("version", [2, BACKUP_VERSION])
@pytest.mark.parametrize("part", ["delta", "evidence", "roster", "model"])
def test_restore_keeps_a_node_file_that_the_backup_lacks(backup, node, items, version, part):
    path = get_part_path(backup, items[version], part)
    expected_content = path.read_bytes()
    path.unlink()

    report = run_restore(backup, node)

    assert report.backup_damage == [f"1 file(s) are missing or corrupt: {path}."]
    restored_path = node.blob_directory / path.relative_to(backup.blobs.directory)
    assert restored_path.read_bytes() == expected_content


def test_restore_keeps_node_files_that_the_index_omits(backup, node, items):
    index = replace(backup.read_index(), whole_versions=frozenset({5}), omitted_deltas={5})
    backup.write_index(index)
    store, manifests = BlobStore(node.blob_directory), [item.manifest for item in items]
    for blob in (manifests[2].model, manifests[2].delta, manifests[5].delta):
        backup.blobs.delete_blob(blob)
    store.delete_blob(manifests[2].delta)

    run_restore(backup, node)

    assert all(read_model(store, manifests[: version + 1]) for version in range(len(items)))
    assert read_intact_blob(store, manifests[5].delta)


def test_genesis_supplies_a_lost_first_roster(backup, node, items):
    shutil.rmtree(node.blob_directory)
    get_part_path(backup, items[0], "roster").write_bytes(b"")

    assert run_restore(backup, node).head == items[-1]
    assert read_intact_blob(BlobStore(node.blob_directory), backup.read_index().rosters[0])


def test_version_is_restorable_without_any_copy_of_its_roster(backup, items):
    """Without a fallback, the first roster stands for a later one, which no genesis holds."""
    get_part_path(backup, items[0], "roster").write_bytes(b"")

    verified = verify_backup(backup, backup.read_index(), BACKUP_VERSION)

    assert verified.history.manifests == items
    assert verified.damage[-1].endswith(f"the roster of version(s) 1 to {BACKUP_VERSION}.")
    assert all(item.manifest.evidence in verified.blobs for item in items[1:])


def test_restore_keeps_the_certificates_that_were_issued_after_the_backup(backup, node):
    federation, store = FederationDirectory(node.path.parents[1]), BlobStore(node.blob_directory)
    for name in ("alice", "bob"):
        create_operator(federation, name)
        blob = store.write_blob(0, read_authority_state(federation.authority_path).signed_renewals)

    run_restore(backup, node)

    assert read_intact_blob(store, blob)


def corrupt_on_eviction(monkeypatch, path):
    """Simulate a flipped bit on the disk, which the page cache hides."""
    cached_inodes = {path.stat().st_ino}

    def expose_damage(descriptor, offset, size, advice):
        assert (offset, size, advice) == (0, 0, os.POSIX_FADV_DONTNEED)
        if os.fstat(descriptor).st_ino in cached_inodes:
            cached_inodes.clear()
            flip_bit(path, 20)

    monkeypatch.setattr(os, "posix_fadvise", expose_damage)


@pytest.mark.parametrize("part", ["manifest", "model"])
def test_verification_bypasses_the_page_cache(backup, items, monkeypatch, part):
    corrupt_on_eviction(monkeypatch, path := get_part_path(backup, items[0], part))

    damage = verify_backup(backup, backup.read_index(), BACKUP_VERSION).damage

    assert damage == [f"1 file(s) are corrupt, but correctable: {path}."]


def test_parity_comparison_bypasses_the_page_cache(backup, items, monkeypatch):
    data = backup.read_blob(blob := items[0].manifest.model)
    write_parity(backup.blobs, blob, data)
    corrupt_on_eviction(monkeypatch, path := get_parity_path(backup.blobs, blob))
    corrupt_inode, expected_content = path.stat().st_ino, path.read_bytes()

    write_parity(backup.blobs, blob, data)

    assert path.stat().st_ino != corrupt_inode and path.read_bytes() == expected_content


def test_copy_supplies_missing_files_and_destroys_none(backup, node, items):
    store = BlobStore(node.blob_directory)
    intact, missing, corrupt, lost = (item.manifest.evidence for item in items[1:5])
    for blob in (intact, lost):
        backup.blobs.get_path(blob.attempt, blob.digest).write_bytes(b"damaged")
    for blob in (missing, lost):
        store.delete_blob(blob)
    flip_bit(store.get_path(corrupt.attempt, corrupt.digest), 0)

    result = run_command("coordinator", "copy-files", backup.path, node.path, expected_exit_code=1)

    assert "Copied 2 file(s)" in result.stdout and lost.digest.hex() in result.stderr
    assert all(read_intact_blob(store, blob) for blob in (intact, missing, corrupt))
    assert not store.get_path(lost.attempt, lost.digest).exists()


def test_copy_from_a_replica_omits_masked_sums_and_shares(node, items, tmp_path):
    source = BlobStore(tmp_path / "source/data/blobs")
    shutil.move(node.blob_directory, source.directory)
    manifest = items[-1].manifest
    transient_blobs = [source.write_blob(manifest.model.attempt + n, bytes(500)) for n in (0, 99)]

    run_command("coordinator", "copy-files", tmp_path / "source", node.path)

    target = BlobStore(node.blob_directory)
    assert all(map(target.has_blob, (*manifest.blobs, *items[0].manifest.blobs)))
    assert not any(map(target.has_blob, transient_blobs))


def test_staging_directory_stays_in_place(backup, node):
    node.staging_directory.mkdir(exist_ok=True)
    inode = node.staging_directory.stat().st_ino

    run_restore(backup, node)

    assert node.staging_directory.stat().st_ino == inode


def test_blob_directory_stays_in_place(backup, node):
    """It may be a mount point, and it holds the files of the discarded versions."""
    files, inode = hash_files(node.blob_directory), node.blob_directory.stat().st_ino

    run_restore(backup, node)

    assert node.blob_directory.stat().st_ino == inode
    assert files.items() <= hash_files(node.blob_directory).items()


def test_copy_completes_a_restore_of_the_previous_release(backup, node):
    """That restore was killed between its renames, and a new `data/blobs` would block the last."""
    (staged_path := node.data_directory / "replacement/data").mkdir(parents=True)
    (node.data_directory / "replaced-1/blobs").mkdir(parents=True)
    files = hash_files(node.blob_directory.rename(staged_path / "blobs"))
    plan = {"archive_name": "replaced-1", "replaced_names": ["blobs"]}
    (staged_path.parent / "plan.json").write_text(json.dumps(plan))

    run_command("coordinator", "copy-files", backup.path, node.path)

    assert hash_files(node.blob_directory) == files and not staged_path.exists()


def test_interactive_restore_keeps_the_later_versions_of_its_own_disk(backup, node):
    arguments = ("restore", backup.path, node.path, "--accept-disclosure")

    result = subprocess.run(
        [*COMMAND, *arguments], input="y\n", capture_output=True, text=True, timeout=180
    )

    assert result.returncode == 1 and "4 version(s) after" in result.stderr
    assert asyncio.run(recovery.recover_from_disk(node)).head.manifest.version == HEAD_VERSION
    assert f"is at version {BACKUP_VERSION}" in run_command(*arguments, "--yes").stdout


@pytest.mark.parametrize("later_name", ["replica-1", "replica-2"])
def test_restore_beside_a_running_peer_keeps_later_versions(tmp_path, monkeypatch, later_name):
    node = extract_archive(tmp_path, 3).node_directories[0]
    states = {later_name: {"default": mock.Mock(head_manifest=mock.Mock(version=HEAD_VERSION))}}
    survey = Survey(LedgerSummary(), {"replica-2": LedgerSummary()}, states, ["replica-3"])
    monkeypatch.setattr(restore, "survey_replicas", mock.AsyncMock(return_value=survey))

    with pytest.raises(ConfigurationError, match=f"{later_name} has 4 .* every replica is stopped"):
        run_restore(Backup(tmp_path / "backup"), node)


def test_store_that_only_a_majority_can_convert_needs_confirmation(tmp_path):
    node = extract_archive(tmp_path, 3).node_directories[0]
    arguments = ("restore", tmp_path / "backup", node.path, "--accept-disclosure")

    with lock_ports(3):
        assert "has a store of the previous release" in read_error_output(*arguments)
        assert has_released_store(node)
        run_command(*arguments, "--yes")

    assert read_stored_state(node).head_manifest.version == BACKUP_VERSION
    assert not has_released_store(node)


def test_interrupted_restore_leaves_the_unconverted_store_or_the_whole_backup(
    tmp_path, monkeypatch
):
    """Each run fails at a later write of a ledger, or at a later rename of a directory."""
    node = extract_archive(tmp_path, 3).node_directories[0]
    expected_files = hash_files(etcd_directory := node.data_directory / "consensus/etcd")
    monkeypatch.setattr(
        restore, "survey_replicas", mock.AsyncMock(return_value=Survey(LedgerSummary()))
    )

    def inject_failure(function, call_indexes, failing_index):
        def call_function(*arguments, **options):
            if next(call_indexes) == failing_index:
                raise InterruptedError
            return function(*arguments, **options)

        return call_function

    for failing_index in range(20):
        call_indexes = itertools.count()
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            for owner, name in [(LedgerDirectory, "write_entries"), (type(tmp_path), "rename")]:
                function = inject_failure(getattr(owner, name), call_indexes, failing_index)
                patch.setattr(owner, name, function)
            run_restore(Backup(tmp_path / "backup"), node)
        finish_migration(node)  # The first step of the replica's next start.
        if not has_released_store(node):
            break
        assert hash_files(etcd_directory) == expected_files

    assert read_stored_state(node).head_manifest.version == BACKUP_VERSION
    assert set(map(get_version_key, range(BACKUP_VERSION + 1))) <= read_all_records(node).keys()
