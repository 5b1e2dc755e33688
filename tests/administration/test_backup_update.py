"""Backups of a mock cluster that serves the migrated history of release 0.1.0."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from secagg.administration.authority.record import Authority
from secagg.administration.backups.directory import Backup
from secagg.administration.backups.history import list_manifests, read_history
from secagg.administration.backups.update import _BackupRun, update_backup
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.failover import ArchiveOutageError, MissingFileError
from secagg.administration.queries.watermark import Watermark
from secagg.cluster.rebuild_rules import create_recovery_id
from secagg.errors import ConfigurationError, ProtocolError, UnavailableError
from secagg.protocol.archive import GROUP_SIZE
from secagg.protocol.rounds.state import get_audit_key, get_version_key
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import BlobRef, create_blob_ref
from secagg.storage.blobs import BlobStore
from secagg.storage.files import write_state_file
from secagg.storage.history import read_intact_blob
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import create_successor
from tests.support.commands import run_command
from tests.support.corruption import flip_bit
from tests.support.ledger_files import read_all_records, read_head, read_stored_state, write_records
from tests.upgrade.released import HEAD_VERSION, extract_migrated_replica


class MockClient:
    """Serves the files of a stopped single replica."""

    def __init__(self, path, format_version=1):
        self.node = extract_migrated_replica(path, format_version)
        self.directory = FederationDirectory(path).operator_directory
        self.watermark = Watermark(self.directory)
        self.ledger = open_node_ledger(self.node)
        self.blobs = BlobStore(self.node.blob_directory)
        self.items = list_manifests(read_all_records(self.node))
        self.has_roster = self.has_quorum = True
        self.requested_ids = []

    async def get_status(self):
        return SimpleNamespace(leader=self.node.config.name)

    async def get_head(self, known=()):
        return self.items[-1]

    async def has_ancestor(self, head, version, digest):
        return version < len(self.items) and self.items[version].digest == digest

    async def get_released_entry(self, min_version):
        return self.ledger.read_entry(self.ledger.read_released()), self.has_quorum

    async def list_entries(self, start, stop):
        self.requested_ids.append(start)
        if (entry := self.ledger.read_entry(start)) is None:
            raise MissingFileError("no replica has the entry")
        return [entry]

    async def get_signed_roster(self, digest):
        if not self.has_roster:
            raise MissingFileError("no replica has the roster")
        return read_intact_blob(self.blobs, BlobRef(0, digest, 0))

    get_signed_renewals = get_signed_roster

    async def iterate_evidence(self, items, *, retry_missing=True):
        for item in items:
            yield item, read_intact_blob(self.blobs, item.manifest.evidence)

    async def download_blob(self, version, kind, blob, file):
        file.write(read_intact_blob(self.blobs, blob))


@pytest.fixture
def client(tmp_path):
    return MockClient(tmp_path)


@pytest.fixture
def backup(tmp_path):
    return Backup(tmp_path / "new-backup")


def run_backup(client, backup, **options):
    return asyncio.run(update_backup(client, backup.path, **options))


def read_backup_records(backup):
    return read_history(backup, backup.read_index()).records


def test_each_run_copies_only_the_new_entries(client, backup):
    run_backup(client, backup)
    write_records(client.node, {"secagg/first": b"1"})
    expected_id = read_head(client.node).id
    for _ in range(2):
        write_records(client.node, {})
        client.requested_ids.clear()

        assert run_backup(client, backup).downloaded_blob_count == 0

        assert client.requested_ids == [expected_id] * bool(expected_id)
        expected_id = None
    assert read_backup_records(backup) == read_all_records(client.node)
    headers = backup.ledger.read_headers().values()
    assert [item.id for item in headers if not item.has_records] == [backup.ledger.read_released()]
    assert all(path.exists() for item in headers for path in backup.ledger.list_paths(item.id))


def test_entry_that_the_cluster_has_lost_is_needed_only_if_the_backup_lacks_it(client, backup):
    def lose_new_entry(key):
        write_records(client.node, {key: b"value"})
        entry_id = read_head(client.node).id
        write_records(client.node, {})
        return entry_id

    stored_id = lose_new_entry("secagg/stored")
    run_backup(client, backup)
    client.ledger.delete_entries([stored_id])
    run_backup(client, backup, is_full=True)
    expected_index = backup.read_index()
    client.ledger.delete_entries([lost_id := lose_new_entry("secagg/lost")])

    with pytest.raises(UnavailableError, match=str(lost_id)):
        run_backup(client, backup)

    assert backup.read_index() == expected_index and "secagg/stored" in read_backup_records(backup)
    run_command("restore", backup.path, "--dry-run")


def test_lagging_replica_removes_no_command_from_the_backup(client, backup):
    earlier_id = client.ledger.read_released()
    write_records(client.node, {"secagg/later": b"value"})
    run_backup(client, backup)
    client.ledger.write_released(earlier_id)
    client.get_status = AsyncMock(side_effect=UnavailableError("no leader"))
    client.has_quorum = False

    assert not run_backup(client, backup).has_current_settings

    assert "secagg/later" in read_backup_records(backup)


@pytest.mark.parametrize("is_recovered", [False, True])
def test_backup_keeps_a_command_that_the_cluster_has_lost(client, backup, is_recovered):
    write_records(client.node, {get_audit_key(10**6): b"command"})
    run_backup(client, backup)
    expected_records = read_backup_records(backup)
    client.ledger.delete_entries([read_head(client.node).id])
    head = read_head(client.node)
    recovery_ids = (create_recovery_id(9, b"id"),) * is_recovered
    entry = replace(create_successor(head, head.state), generation=9, recovery_ids=recovery_ids)
    client.ledger.write_entries([entry])
    client.ledger.write_released(entry.id)

    with pytest.raises(ConfigurationError, match=r"1 command.* that the cluster lacks"):
        run_backup(client, backup)

    assert read_backup_records(backup) == expected_records
    write_records(client.node, {get_audit_key(10**6): b"command"})  # As `restore` keeps it.
    run_backup(client, backup)
    assert read_backup_records(backup) == read_all_records(client.node)


def test_backup_continues_after_a_recovery_that_took_no_effect(client, backup):
    head = read_head(client.node)
    recovery = replace(
        create_successor(head, head.state),
        generation=9,
        offset=1,
        recovery_ids=(create_recovery_id(9, b"id"),),
    )
    client.ledger.write_entries([recovery])
    client.ledger.write_released(recovery.id)
    client.get_status = AsyncMock(side_effect=UnavailableError("no leader"))
    run_backup(client, backup)
    client.ledger.move_to_forks([recovery.id])
    write_records(client.node, {"secagg/later": b"value"})

    run_backup(client, backup)

    assert "secagg/later" in read_backup_records(backup)
    assert backup.ledger.forks.list_ids() == [recovery.id]


@pytest.mark.parametrize("has_index", [True, False])
def test_backup_with_a_version_that_the_cluster_lacks_is_kept(client, backup, has_index):
    run_backup(client, backup)
    client.items.pop()
    for path in (backup.index_path, backup.checked_index_path) if not has_index else ():
        path.write_bytes(b"#")

    with pytest.raises(ConfigurationError, match="Keep this backup"):
        run_backup(client, backup, is_full=True)


def test_entry_with_another_manifest_is_refused(client, backup):
    write_records(client.node, {get_version_key(7): client.items[8].data})

    with pytest.raises(ProtocolError, match="version"):
        run_backup(client, backup)

    assert not backup.has_index()


def test_certificates_of_a_lost_roster_are_copied_and_verified_later(client, backup):
    client.has_roster = False
    for _ in range(2):
        assert HEAD_VERSION in run_backup(client, backup).incomplete_versions
    assert all(backup.read_blob(item.manifest.evidence) for item in client.items[1:])

    client.has_roster = True

    assert run_backup(client, backup).incomplete_versions == []


def test_pending_base_is_copied_without_a_leader(client, backup):
    head = client.items[-1]
    model = client.blobs.write_blob(0, read_intact_blob(client.blobs, head.manifest.model))
    signing_key = Authority.load(client.directory.path.parent / "authority").signing_key
    expected = sign_base(signing_key, head.digest, model, None)
    write_records(client.node, {}, replace(read_stored_state(client.node), signed_base=expected))
    client.get_status = AsyncMock(side_effect=UnavailableError("no leader"))

    run_backup(client, backup)

    assert backup.read_index().signed_base == expected and backup.read_blob(model)


@pytest.mark.parametrize("damage", [lambda path: path.unlink(), lambda path: flip_bit(path, 0)])
@pytest.mark.parametrize(
    "pattern", ["backup.json", "backup.bin", "*-parity/*", "ledger/0*", "ledger/copies/0*"]
)
def test_dry_run_names_a_damaged_copy_and_a_full_run_repairs_it(client, backup, pattern, damage):
    run_backup(client, backup)
    damage(path := min(backup.path.glob(pattern)))

    result = run_command("restore", backup.path, "--dry-run", expected_exit_code=1)

    assert str(path) in result.stderr and f"can restore version {HEAD_VERSION}" in result.stderr
    run_backup(client, backup, is_full=True)
    run_command("restore", backup.path, "--dry-run")


@pytest.mark.parametrize("earlier_run_count", [0, 1])
def test_dry_run_accepts_a_run_that_was_killed_between_its_index_files(
    client, backup, monkeypatch, earlier_run_count
):
    def write_and_exit(*arguments):
        write_state_file(*arguments)
        raise InterruptedError

    for _ in range(earlier_run_count):
        run_backup(client, backup)
    # The second run is killed one step earlier.
    for replacement in (write_and_exit, Mock(side_effect=InterruptedError)):
        monkeypatch.setattr("secagg.administration.backups.directory.write_state_file", replacement)
        with pytest.raises(InterruptedError):
            run_backup(client, backup)

        run_command("restore", backup.path, "--dry-run")


def test_roster_that_the_backup_and_the_cluster_lacked_is_copied_later(client, backup):
    run_backup(client, backup)
    [roster] = backup.read_index().rosters
    for path in backup.path.rglob(f"*{roster.digest.hex()}"):
        path.unlink()
    client.has_roster, client.get_status = False, AsyncMock(side_effect=UnavailableError(""))
    assert HEAD_VERSION in run_backup(client, backup).incomplete_versions

    client.has_roster = True

    assert run_backup(client, backup).incomplete_versions == []
    assert backup.read_index().rosters == (roster,)


@pytest.mark.parametrize(
    ("failing_groups", "expected_groups", "expected_failure_count"),
    [({0}, {1, 2, 3, 4, 5}, 1), ({0, 1, 3, 4}, {2, 5}, 4), (set(range(6)), set(), 3)],
)
def test_unreadable_archived_file_omits_only_its_group(
    client, backup, failing_groups, expected_groups, expected_failure_count
):
    """Each failure takes a whole timeout, so an outage of all groups ends the requests."""
    failed_versions, copied_groups = [], set()

    async def download_blob(version, kind, blob, file):
        if version // GROUP_SIZE in failing_groups:
            failed_versions.append(version)
            raise ArchiveOutageError("no bucket supplies the file")
        file.write(bytes([version]))

    async def copy_blobs():
        run = _BackupRun(client, backup, None, False)
        run._archived_groups = ((0, 6),)
        for version in range(1, 6 * GROUP_SIZE, GROUP_SIZE // 2):
            if await run._copy_blob(version, "delta", create_blob_ref(1, bytes([version]))):
                copied_groups.add(version // GROUP_SIZE)

    client.download_blob = download_blob
    backup.blobs.directory.mkdir(parents=True)
    asyncio.run(copy_blobs())

    assert (copied_groups, len(failed_versions)) == (expected_groups, expected_failure_count)
