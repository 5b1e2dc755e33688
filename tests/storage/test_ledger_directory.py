"""Entry files under damage."""

import errno
import os
from pathlib import Path

import pytest

from secagg.storage.ledger.directory import MEDIUM_ERRORS, LedgerDirectory, LedgerUnion
from tests.support.corruption import corrupt_directory, flip_bit
from tests.support.ledger_entries import collect_headers, create_first_entry, extend_history

ENTRIES = [create_first_entry(), *extend_history(create_first_entry(), 3)]
DAMAGES = {
    "bit": lambda path: flip_bit(path, 20),
    "version_bit": lambda path: flip_bit(path, 0),
    "truncated": lambda path: os.truncate(path, 10),
    "empty": lambda path: os.truncate(path, 0),
    "zeroed": lambda path: path.write_bytes(bytes(path.stat().st_size)),
    "deleted": Path.unlink,
}


def create_directory(path, **options):
    directory = LedgerDirectory(path, **options)
    directory.write_entries(ENTRIES)
    return directory


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_entry_is_absent_until_it_is_written_again(tmp_path, damage):
    directory, entry = create_directory(tmp_path), ENTRIES[1]

    DAMAGES[damage](directory.list_paths(entry.id)[0])

    assert directory.read_entry(entry.id) is directory.scrub_entry(entry.id) is None
    assert directory.read_headers() == collect_headers(item for item in ENTRIES if item != entry)
    directory.write_entries([entry])
    assert directory.read_headers() == collect_headers(ENTRIES)


@pytest.mark.parametrize("copy_index", [0, 1])
@pytest.mark.parametrize("damage", DAMAGES)
def test_either_copy_suffices_and_repairs_the_other(tmp_path, damage, copy_index):
    directory, entry = create_directory(tmp_path, has_two_copies=True), ENTRIES[1]
    directory.write_released(entry.id)
    path = directory.list_paths(entry.id)[copy_index]

    DAMAGES[damage](path)
    DAMAGES[damage](path.with_name("released"))

    assert LedgerDirectory(tmp_path).read_headers() == collect_headers(ENTRIES)
    assert directory.read_released() == entry.id
    assert directory.list_absent([entry.id]) == [entry.id] * (damage == "deleted")
    assert directory.scrub_entry(entry.id) == entry
    assert path.read_bytes() == entry.encoded


def test_entry_under_another_position_is_absent(tmp_path):
    directory = create_directory(tmp_path)
    path = directory.list_paths(ENTRIES[0].id)[0]

    path.rename(path.with_name("1" + path.name[1:]))

    assert directory.read_headers() == collect_headers(ENTRIES[1:])


def test_only_an_error_of_the_medium_counts_as_absence(tmp_path, monkeypatch):
    directory = create_directory(tmp_path)

    def fail_to_open(*arguments, **options):
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(Path, "open", fail_to_open)
    error_number = errno.EIO
    assert directory.read_headers() == {}
    for error_number in (errno.EACCES, errno.EMFILE):
        with pytest.raises(OSError, match=os.strerror(error_number)):
            directory.read_headers()


def test_reading_a_missing_directory_creates_nothing(tmp_path):
    directory = LedgerDirectory(tmp_path / "ledger", has_two_copies=True)

    assert (directory.read_headers(), directory.read_released()) == ({}, None)
    assert not directory.path.exists()


def test_union_has_each_entry_of_which_any_disk_has_an_intact_copy(tmp_path):
    directories = [create_directory(tmp_path / name) for name in "ab"]
    for index, entry in enumerate(ENTRIES):
        flip_bit(directories[index % 2].list_paths(entry.id)[0], 20)

    union = LedgerUnion(directories)

    assert union.headers == collect_headers(ENTRIES)
    assert [union.read_entry(entry.id) for entry in ENTRIES] == ENTRIES


def test_forked_entry_leaves_the_ledger_but_is_kept(tmp_path):
    directory = create_directory(tmp_path, has_two_copies=True)

    directory.move_to_forks([ENTRIES[3].id])

    assert directory.read_headers() == collect_headers(ENTRIES[:3])
    assert directory.forks.read_entry(ENTRIES[3].id) == ENTRIES[3]


@pytest.mark.parametrize("error_number", sorted(MEDIUM_ERRORS))
@pytest.mark.parametrize("copy_index", [0, 1])
def test_corrupt_directory_loses_no_entry_and_no_copy(
    tmp_path, monkeypatch, copy_index, error_number
):
    directory = LedgerDirectory(tmp_path, has_two_copies=True)
    directory.write_entries(ENTRIES[:-1])
    entry_ids = [entry.id for entry in ENTRIES]
    corrupt_directory(
        monkeypatch, directory.list_paths(entry_ids[0])[copy_index].parent, error_number
    )

    directory.delete_temporary_files()
    directory.write_entries(ENTRIES[-1:])
    directory.write_released(entry_ids[-1])

    assert directory.read_headers() == collect_headers(ENTRIES)
    assert directory.read_released() == entry_ids[-1]
    assert directory.list_absent(entry_ids) == entry_ids[:-1]
    assert list(map(directory.scrub_entry, entry_ids)) == list(ENTRIES)
    assert directory.list_absent(entry_ids) == []
    directory.delete_entries(entry_ids[:1])
    assert directory.list_ids() == entry_ids[1:]


def test_ledger_without_a_readable_directory_is_not_empty(tmp_path, monkeypatch):
    directory = create_directory(tmp_path)
    corrupt_directory(monkeypatch, tmp_path, errno.EBADMSG)

    with pytest.raises(OSError, match="Bad message"):
        directory.list_ids()
