"""A model file gets the permissions that `open(path, "wb")` would leave."""

import asyncio
import os
import stat
import struct
import subprocess
import sys

import numpy as np
import pytest

import secagg
from secagg.administration.queries.watermark import Watermark
from secagg.configuration import ClientDirectory
from secagg.identity.revocations import store_site_keys
from secagg.site.rounds.guard import open_guard
from secagg.storage.output_files import open_replacement
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, run_operation


def save_model(path):
    secagg.save_model({"weight": np.zeros(2)}, path)


def download_model(path):
    federation = create_small_federation(path.with_name("federation"))
    replica = MockReplica(federation.node_directories[0])
    replica.publish_version(b"model")
    run_operation(federation, [replica], lambda client: client.download_model(path))


@pytest.mark.parametrize("write_model", [save_model, download_model])
@pytest.mark.parametrize(
    ("umask", "previous_mode", "expected_mode"),
    [(0o077, None, 0o600), (0o022, None, 0o644), (0o022, 0o600, 0o600), (0o077, 0o640, 0o640)],
)
def test_mode_follows_the_umask_or_the_replaced_file(
    tmp_path, write_model, umask, previous_mode, expected_mode
):
    path = tmp_path / "model"
    if previous_mode is not None:
        path.touch()
        path.chmod(previous_mode)
    previous_umask = os.umask(umask)
    try:
        write_model(path)
    finally:
        os.umask(previous_umask)

    assert stat.S_IMODE(path.stat().st_mode) == expected_mode and path.read_bytes()


def test_temporary_file_is_no_more_readable_than_the_replaced_one(tmp_path):
    (path := tmp_path / "model").touch(0o600)

    with open_replacement(path) as file:
        assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == 0o600


def test_replacement_inherits_no_access_control_list(tmp_path):
    (path := tmp_path / "model").touch(0o640)
    entries = [(0x01, 6, -1), (0x02, 4, 65534), (0x04, 4, -1), (0x10, 4, -1), (0x20, 0, -1)]
    default_list = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *item) for item in entries)
    try:
        os.setxattr(tmp_path, "system.posix_acl_default", default_list)
    except OSError:
        pytest.skip("the file system has no access control lists")

    save_model(path)

    assert "system.posix_acl_access" not in os.listxattr(path)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write into another user's directory")
def test_revocations_that_root_stores_belong_to_the_directorys_owner(tmp_path):
    os.chown(tmp_path, 65534, 65534)

    store_site_keys(tmp_path / "revocations", [bytes(32)])

    assert (tmp_path / "revocations").stat().st_uid == 65534


def encode_list(entries):
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *item) for item in entries)


def set_list(path, name, entries):
    try:
        os.setxattr(path, f"system.posix_acl_{name}", encode_list(entries))
    except OSError:
        pytest.skip("the file system has no access control lists")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to any group")
@pytest.mark.parametrize("named_users", [[], [(0x02, 4, 60002)]])
def test_group_that_cannot_be_kept_is_named_in_the_list(tmp_path, monkeypatch, named_users):
    (path := tmp_path / "model").touch()
    os.chown(path, -1, 60001)
    owner, mask, others = (0x01, 6, -1), (0x10, 4, -1), (0x20, 0, -1)
    set_list(path, "access", [owner, *named_users, (0x04, 4, -1), mask, others])
    if not named_users:
        os.removexattr(path, "system.posix_acl_access")
    monkeypatch.setattr("os.chown", lambda *arguments: None)

    save_model(path)

    expected_entries = [owner, *named_users, (0x04, 0, -1), (0x08, 4, 60001), mask, others]
    assert os.getxattr(path, "system.posix_acl_access") == encode_list(expected_entries)


@pytest.mark.parametrize(
    ("sharing", "expected_mode"), [("list", 0o660), ("setgid", 0o660), ("none", 0o600)]
)
def test_records_that_every_reader_needs_follow_a_shared_directory(
    tmp_path, sharing, expected_mode
):
    tmp_path.chmod(0o2770 if sharing == "setgid" else 0o770)
    if sharing == "list":
        entries = [(0x01, 7, -1), (0x02, 7, 60002), (0x04, 0, -1), (0x10, 7, -1), (0x20, 0, -1)]
        set_list(tmp_path, "default", entries)
    watermark = Watermark(ClientDirectory(tmp_path), "second")
    previous_umask = os.umask(0o002)
    try:
        watermark.record_version(1)
        with open_guard(watermark.directory.data_directory, "second") as guard:
            asyncio.run(guard.reset_version(1, bytes(32)))
    finally:
        os.umask(previous_umask)

    paths = [watermark.path, watermark.path.with_name("guard.bin")]
    assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [expected_mode] * 2


def test_next_write_deletes_only_the_temporary_files_of_killed_writers(tmp_path):
    script = (
        "import os, pathlib, sys; from secagg.storage.output_files import open_replacement\n"
        "with open_replacement(pathlib.Path(sys.argv[1])) as file:\n"
        "    file.write(b'partial'); file.flush(); os._exit(0)"
    )
    subprocess.run([sys.executable, "-c", script, path := tmp_path / "model"], check=True)
    assert len(list(tmp_path.iterdir())) == 1

    with open_replacement(path) as file:
        file.write(b"concurrent")
        file.flush()
        save_model(path)

    assert list(tmp_path.iterdir()) == [path] and path.read_bytes() == b"concurrent"
