"""A replica under a DNS outage, and an override by another user than the service's."""

import os

import pytest

from secagg.administration.recovery.recover import check_replica
from secagg.errors import ConfigurationError
from tests.support.replica_group import create_replicas, start_replicas, wait_until

SERVICE_USER_ID = 65534
DNS_OUTAGE_PREAMBLE = """
import os, socket
getaddrinfo = socket.getaddrinfo
def resolve_mock_name(host, *arguments, **options):
    if host == "localhost":
        if os.path.exists({path!r}):
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        host = "127.0.0.1"
    return getaddrinfo(host, *arguments, **options)
socket.getaddrinfo = resolve_mock_name
"""


def test_etcd_restarts_while_listen_host_does_not_resolve(tmp_path):
    with create_replicas(tmp_path) as replicas:
        replica, outage_path = replicas[0], tmp_path / "outage"
        replica.update_config(listen_host="localhost")
        start_replicas(*replicas, preamble=DNS_OUTAGE_PREAMBLE.format(path=str(outage_path)))
        outage_path.touch()
        process = replica.find_process("etcd")

        process.kill()

        wait_until(
            lambda: replica.is_serving() and replica.find_process("etcd") not in (process, None),
            "etcd restarts",
        )
        replica.write_value("key", b"1")


def test_root_cannot_replace_the_data_of_another_user(tmp_path, monkeypatch):
    with create_replicas(tmp_path) as (replica, *_):
        if os.geteuid() == 0:
            os.chown(replica.path, SERVICE_USER_ID, -1)
        monkeypatch.setattr(os, "geteuid", lambda: 0)
        expected_paths = set(replica.path.rglob("*"))

        with pytest.raises(ConfigurationError, match=f"uid={replica.path.stat().st_uid}"):
            check_replica(replica.directory)

        assert set(replica.path.rglob("*")) == expected_paths
