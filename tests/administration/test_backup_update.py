"""Backups of a mock cluster that serves the history of release 0.1.0."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from secagg.administration.authority import Authority
from secagg.administration.backup import Backup
from secagg.administration.backup_update import update_backup
from secagg.administration.failover import MissingFileError
from secagg.errors import UnavailableError
from secagg.protocol.operations import AuditPage
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import BlobRef
from tests.support.commands import run_command
from tests.upgrade.released import BACKUP_VERSION, extract_archive


class MockClient:
    def __init__(self, path):
        self.directory = extract_archive(path, 1).operator_directory
        self.source = Backup(path / "backup")
        index = self.source.read_index()
        self.items, self.has_roster = self.source.read_manifests(index), True
        self.status = SimpleNamespace(
            roster_digest=index.rosters[-1].digest,
            renewals_digest=None,
            signed_policy=index.signed_policy,
            settings=index.settings,
            signed_base=None,
            nodes=(),
        )

    async def get_status(self):
        return self.status

    async def get_head(self, known=()):
        return self.items[-1]

    async def list_manifests(self, start=0, known=()):
        return self.items[start:]

    async def get_audit_log(self):
        return AuditPage()

    async def get_signed_roster(self, digest):
        if not self.has_roster:
            raise MissingFileError("no replica has the roster")
        return self.source.read_blob(BlobRef(0, digest, 0))

    async def iterate_evidence(self, items, *, retry_missing=True):
        for item in items:
            yield item, self.source.read_blob(item.manifest.evidence)

    async def download_blob(self, version, kind, blob, file):
        file.write(self.source.read_blob(blob))


@pytest.fixture
def client(tmp_path):
    return MockClient(tmp_path)


@pytest.fixture
def backup(tmp_path):
    return Backup(tmp_path / "new-backup")


def test_certificates_of_a_lost_roster_are_copied_and_verified_later(client, backup):
    client.has_roster = False
    for _ in range(2):
        assert BACKUP_VERSION in asyncio.run(update_backup(client, backup.path)).incomplete_versions
    assert all(backup.read_blob(item.manifest.evidence) for item in client.items[1:])

    client.has_roster = True

    assert asyncio.run(update_backup(client, backup.path)).incomplete_versions == []


def test_base_is_kept_if_its_version_is_published_during_the_backup(client, backup, monkeypatch):
    head = client.items[-1]
    model = client.source.blobs.write_blob(0, client.source.read_blob(head.manifest.model))
    signing_key = Authority.load(client.directory.path.parent / "authority").signing_key
    client.status.signed_base = expected = sign_base(signing_key, head.digest, model, None)

    async def list_manifests_and_publish():
        client.status = SimpleNamespace(**vars(client.status) | {"signed_base": None})
        return client.items

    monkeypatch.setattr(client, "list_manifests", list_manifests_and_publish)

    asyncio.run(update_backup(client, backup.path))

    assert backup.read_index().signed_base == expected


@pytest.mark.parametrize("pattern", ["backup.json", "backup.bin", "*-parity/*"])
def test_dry_run_names_a_lost_index_copy_or_parity_file(client, backup, pattern):
    asyncio.run(update_backup(client, backup.path))
    (path := min(backup.path.glob(pattern))).unlink()

    result = run_command("restore", backup.path, "--dry-run", expected_exit_code=1)

    assert str(path) in result.stderr
    asyncio.run(update_backup(client, backup.path, is_full=True))
    run_command("restore", backup.path, "--dry-run")


def test_roster_that_the_backup_and_the_cluster_lacked_is_copied_later(client, backup):
    asyncio.run(update_backup(client, backup.path))
    [roster] = backup.read_index().rosters
    for path in backup.path.rglob(f"*{roster.digest.hex()}"):
        path.unlink()
    client.has_roster, client.get_status = False, AsyncMock(side_effect=UnavailableError(""))
    assert BACKUP_VERSION in asyncio.run(update_backup(client, backup.path)).incomplete_versions

    client.has_roster = True

    assert asyncio.run(update_backup(client, backup.path)).incomplete_versions == []
    assert backup.read_index().rosters == (roster,)


@pytest.mark.parametrize("has_leader", [True, False])
def test_unreadable_command_log_is_reported(client, backup, has_leader):
    client.get_audit_log = AsyncMock(side_effect=UnavailableError("mock outage"))
    if not has_leader:
        client.get_status = AsyncMock(side_effect=[client.status, UnavailableError("no leader")])

    report = asyncio.run(update_backup(client, backup.path))

    assert report.has_current_settings == has_leader
    assert report.audit_log_error == ("mock outage" if has_leader else None)
