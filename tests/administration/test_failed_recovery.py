"""A `recover` or `restore` that fails or is declined leaves the replica as it was."""

import asyncio
import errno
import itertools
import os

import pytest

from secagg.administration.recovery.recover import recover_from_disk
from secagg.administration.recovery.restore import restore_backup
from secagg.cluster.data_replacement import finish_replacement
from secagg.cluster.migration.files import has_released_store
from secagg.cluster.receipts import list_acceptance_paths
from secagg.cluster.single_replica import find_ledger_damage
from secagg.storage.ledger.directory import LedgerDirectory, open_node_ledger
from tests.support.directories import copy_directory, hash_files
from tests.support.ledger_files import read_head, read_stored_state
from tests.upgrade.released import HEAD_VERSION, extract_archive, extract_migrated_replica

KEPT_VERSION = 1


class DeclinedError(Exception):
    pass


def run_recovery(command, node, confirm=lambda findings: None):
    options = {"version": KEPT_VERSION, "accepts_disclosure": True}
    if command == "recover":
        return asyncio.run(recover_from_disk(node, confirm=confirm, **options))
    backup_path = node.path.parents[1] / "backup"
    return asyncio.run(restore_backup(backup_path, node, confirm_plan=confirm, **options))


def inject_fsync_failure(monkeypatch, failing_index):
    """Return the list that receives the error once it has been raised."""
    call_indexes, errors = itertools.count(), []

    def sync_file(descriptor):
        if next(call_indexes) == failing_index:
            errors.append(OSError(errno.ENOSPC, os.strerror(errno.ENOSPC)))
            raise errors[0]

    monkeypatch.setattr(os, "fsync", sync_file)
    return errors


def read_commit_files(node):
    contents = [path.exists() and path.read_bytes() for path in list_acceptance_paths(node)]
    return read_head(node).id, open_node_ledger(node).read_released(), contents


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_command_takes_effect_only_if_it_succeeds(tmp_path, monkeypatch, command):
    node = extract_migrated_replica(tmp_path / "federation")
    node.successor_marker_path.touch()
    copy_directory(node.data_directory, original_path := tmp_path / "original")
    expected_files, failure_count = read_commit_files(node), 0

    for failing_index in itertools.count():
        with monkeypatch.context() as patch:
            errors = inject_fsync_failure(patch, failing_index)
            try:
                run_recovery(command, node)
                has_failed = False
            except OSError:
                has_failed = True
        finish_replacement(node)  # The first step of the replica's next start.
        assert find_ledger_damage(node) is None
        if has_failed:
            assert read_commit_files(node) == expected_files
        else:
            assert read_stored_state(node).head_manifest.version == KEPT_VERSION
        failure_count += has_failed
        if not errors:
            break
        copy_directory(original_path, node.data_directory)

    assert failure_count > 10


def test_error_names_an_entry_that_cannot_be_removed(tmp_path, monkeypatch):
    node = extract_migrated_replica(tmp_path / "federation")

    def raise_error(*arguments):
        raise OSError(errno.EROFS, os.strerror(errno.EROFS))

    for name in ("write_released", "delete_entries"):
        monkeypatch.setattr(LedgerDirectory, name, raise_error)

    with pytest.raises(OSError, match="takes effect at the next start"):
        run_recovery("recover", node)


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_store_of_an_earlier_release_is_converted_only_after_the_prompt(tmp_path, command):
    node = extract_archive(tmp_path, 1).node_directories[0]

    def hash_store():
        files = hash_files(node.path)
        return {name: item for name, item in files.items() if not name.startswith("data/blobs/")}

    def decline_findings(findings):
        raise DeclinedError

    expected_files = hash_store()
    with pytest.raises(DeclinedError):
        run_recovery(command, node, decline_findings)
    assert hash_store() == expected_files

    report = run_recovery(command, node)

    assert report.head.manifest.version == KEPT_VERSION and not has_released_store(node)
    report = asyncio.run(recover_from_disk(node, source_paths=[report.replaced_path]))
    assert report.head.manifest.version == HEAD_VERSION
