import asyncio
import json
import os
import threading

import pytest

from secagg.site.rounds.audit import AuditLog
from tests.protocol.membership_fixtures import get_membership

CONTEXT = get_membership(4, 3).create_context()


def record_events(audit_log, *events):
    for event in events:
        asyncio.run(audit_log.record_event(event, CONTEXT))


def list_events(path):
    return [json.loads(line)["event"] for line in path.read_bytes().splitlines()]


@pytest.mark.parametrize("intact_events", [[], ["keys", "upload"]], ids=["first", "later"])
@pytest.mark.parametrize(
    "torn_tail",
    [b'{"format_ver', bytes(300), bytes(300) + b'"}\n', b'{"a' + bytes(300), bytes(3 * 2**20)],
    ids=["truncated", "all_lost", "start_lost", "end_lost", "long"],
)
def test_torn_line_is_removed(tmp_path, intact_events, torn_tail):
    path = tmp_path / "audit.jsonl"
    record_events(AuditLog(path), *intact_events)
    with path.open("ab") as file:
        file.write(torn_tail)

    record_events(AuditLog(path), "confirm", "reveal")

    assert list_events(path) == [*intact_events, "confirm", "reveal"]


def test_line_torn_by_a_failed_write_is_removed_without_a_restart(tmp_path):
    path = tmp_path / "audit.jsonl"
    audit_log = AuditLog(path)
    record_events(audit_log, "keys")
    path.write_bytes(path.read_bytes() + b'{"format_ver')

    record_events(audit_log, "upload")

    assert list_events(path) == ["keys", "upload"]


def test_record_costs_one_fsync_in_a_thread_and_a_new_file_two(tmp_path, monkeypatch):
    path, synced_contents = tmp_path / "audit.jsonl", []

    def record_fsync(descriptor):
        assert threading.current_thread() is not threading.main_thread()
        is_directory = os.fstat(descriptor).st_ino == tmp_path.stat().st_ino
        synced_contents.append("directory" if is_directory else list_events(path))

    monkeypatch.setattr("os.fsync", record_fsync)
    audit_log = AuditLog(path)

    record_events(audit_log, "keys", "upload")
    path.rename(tmp_path / "rotated.jsonl")
    record_events(audit_log, "confirm")

    assert synced_contents == ["directory", ["keys"], ["keys", "upload"], "directory", ["confirm"]]
