import asyncio
import json
import os

from secagg.site.audit import AuditLog
from tests.protocol.membership_fixtures import get_membership

CONTEXT = get_membership(4, 3).create_context()


def test_record_after_truncated_line_is_readable(tmp_path):
    path = tmp_path / "audit.jsonl"
    AuditLog(path).record("keys", CONTEXT)
    os.truncate(path, 20)

    AuditLog(path).record("upload", CONTEXT)
    AuditLog(path).record("confirm", CONTEXT)

    _, *lines = path.read_text().splitlines()
    assert [json.loads(line)["event"] for line in lines] == ["upload", "confirm"]


def test_sync_covers_the_file_and_its_directory_entry(tmp_path, monkeypatch):
    path, synced_inodes = tmp_path / "audit.jsonl", []
    monkeypatch.setattr("os.fsync", lambda file: synced_inodes.append(os.fstat(file).st_ino))
    audit_log = AuditLog(path)
    audit_log.record("upload", CONTEXT)

    asyncio.run(audit_log.sync_records())

    assert synced_inodes == [path.stat().st_ino, tmp_path.stat().st_ino]
