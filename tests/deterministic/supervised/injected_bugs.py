"""Bugs in the supervisor. Each function applies one with pytest's `monkeypatch`."""

from msgspec.structs import replace

from secagg.cluster import membership, rebuild_rules
from secagg.cluster.disk_evidence import Confirmations
from secagg.cluster.restart_causes import RestartCauses
from secagg.concurrency import wait_until_cancelled
from secagg.coordinator.ledger import writer
from secagg.storage.ledger.acknowledged_entry import AcknowledgedEntry


def ignore_absent_members(monkeypatch):
    monkeypatch.setattr(rebuild_rules, "is_group_covered", lambda *_: True)


def verify_any_disk(monkeypatch):
    monkeypatch.setattr(Confirmations, "is_stored", lambda *_: True)


def verify_no_disk(monkeypatch):
    monkeypatch.setattr(Confirmations, "is_stored", lambda *_: False)


def acknowledge_without_record(monkeypatch):
    monkeypatch.setattr(AcknowledgedEntry, "record_id", lambda *_: None)


def remove_member_in_one_entry(monkeypatch):
    create_successor = writer.create_successor

    def create_entry(*arguments, members=None, **options):
        entry = create_successor(*arguments, members=members, **options)
        return replace(entry, members=tuple(members)) if members else entry

    monkeypatch.setattr(writer, "create_successor", create_entry)


def ignore_rolled_back_disks(monkeypatch):
    monkeypatch.setattr(rebuild_rules, "list_rolled_back_names", lambda *_: [])


def ignore_empty_disks(monkeypatch):
    monkeypatch.setattr(rebuild_rules, "list_empty_names", lambda *_: [])


def keep_member_id(monkeypatch):
    async def list_peer_urls(gateway, config, address):
        return {item.name: item.peer_urls[0] for item in await membership.list_members(gateway)}

    monkeypatch.setattr(membership, "replace_member", list_peer_urls)


def omit_revocation_restart(monkeypatch):
    monkeypatch.setattr(RestartCauses, "_wait_for_revocation", lambda _: wait_until_cancelled())
