"""A model file gets the permissions that `open(path, "wb")` would leave."""

import os
import stat
import struct

import numpy as np
import pytest

import secagg
from secagg.identity.revocations import store_site_keys
from secagg.storage.files import open_replacement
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
