import os
import resource

import pytest

from secagg.coordinator.ingest.staging import StagedRun, Staging, append_to_file
from secagg.transport.errors import ErrorCode, RequestError


def read_file(files, slot):
    return bytes(files.read_into(slot, 0, memoryview(bytearray(100))))


@pytest.mark.parametrize(
    ("offset", "data", "expected_content"),
    [
        pytest.param(3, b"def", b"abcdef", id="resumed"),
        pytest.param(0, b"ab", b"abc", id="stale_connection"),
        pytest.param(1, b"XXde", b"abcde", id="overlapping_mirror"),
    ],
)
def test_write_only_extends_the_prefix(tmp_path, offset, data, expected_content):
    files = StagedRun(tmp_path / "3")
    assert files.create_file(7) == 0
    files.append_bytes(7, 0, b"abc")

    assert files.append_bytes(7, offset, data) == len(expected_content)
    assert read_file(files, 7) == expected_content
    assert files.create_file(7) == len(expected_content)


@pytest.mark.parametrize(("slot", "offset"), [(7, 1), (8, 0)], ids=["gap", "no_file"])
def test_write_that_continues_no_prefix_is_refused(tmp_path, slot, offset):
    files = StagedRun(tmp_path / "3")
    files.create_file(7)

    with pytest.raises(RequestError) as refusal:
        files.append_bytes(slot, offset, b"abc")

    assert refusal.value.code is ErrorCode.WRONG_OFFSET
    assert files.list_sizes() == {7: 0}


@pytest.mark.parametrize("is_deleted", [False, True], ids=["truncated", "deleted"])
def test_open_file_that_lost_its_prefix_refuses_the_next_write(tmp_path, is_deleted):
    files = StagedRun(tmp_path / "3")
    files.create_file(7)

    with files.open_file(7, 0) as file:
        append_to_file(file, 0, b"abc")
        files.delete_file(7) if is_deleted else file.truncate(0)
        files.create_file(7)
        with pytest.raises(RequestError) as refusal:
            append_to_file(file, 3, b"def")

    assert refusal.value.code is ErrorCode.WRONG_OFFSET
    assert files.list_sizes() == {7: 0}


@pytest.mark.parametrize("has_directory", [False, True])
def test_upload_that_races_the_deletion_of_its_run_is_closed(tmp_path, monkeypatch, has_directory):
    staging, create_directory = Staging(tmp_path), os.mkdir
    if has_directory:
        (tmp_path / "3").mkdir()

    def create_and_delete_directory(*arguments):
        try:
            create_directory(*arguments)
        finally:
            staging.delete_runs_before(4)

    monkeypatch.setattr(os, "mkdir", create_and_delete_directory)

    with pytest.raises(RequestError) as refusal:
        StagedRun(tmp_path / "3").create_file(0)
    assert refusal.value.code is ErrorCode.UPLOAD_CLOSED


def test_foreign_entries_are_ignored_and_kept(tmp_path):
    names = ["lost+found", ".snapshot", "²", "4"]
    for name in (*names, "3"):
        StagedRun(tmp_path / name).create_file(1)
    for name in (".nfs0001", "notes.part", "2.done"):
        (tmp_path / "4" / name).touch()

    Staging(tmp_path).delete_runs_before(4)

    assert sorted(path.name for path in tmp_path.iterdir()) == sorted(names)
    assert StagedRun(tmp_path / "4").list_sizes() == {1: 0}


def test_failed_deletions_are_logged_and_do_not_stop_the_others(tmp_path, caplog):
    (tmp_path / "1").touch()
    (tmp_path / "2" / "7.part").mkdir(parents=True)

    StagedRun(tmp_path / "2").delete_file(7)
    StagedRun(tmp_path / "2").delete_file(8)
    Staging(tmp_path).delete_runs_before(3)

    assert [record.args[0] for record in caplog.records] == [tmp_path / "2/7.part", tmp_path / "1"]
    assert not (tmp_path / "2").exists()


def test_probe_fails_if_files_can_be_created_but_not_written(tmp_path):
    staging, limits = Staging(tmp_path), resource.getrlimit(resource.RLIMIT_FSIZE)

    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        with pytest.raises(OSError, match="File too large"):
            staging.probe_directory()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    staging.probe_directory()

    assert list(tmp_path.iterdir()) == []
