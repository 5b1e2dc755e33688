"""A replica whose etcd cannot be a member of the cluster waits, and names both versions."""

import pytest

from secagg.cluster.etcd_binary import find_version_conflict, parse_version, read_etcd_version
from tests.support.replica_group import create_replicas, start_replicas, wait_until


def write_mock_etcd(path, version):
    """Like an etcd that is too old for its cluster, it exits at once."""
    path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\nexit 1\n")
    path.chmod(0o755)
    return str(path)


@pytest.mark.parametrize(
    ("version", "cluster_version", "has_conflict"),
    [
        pytest.param("3.4.23", (3, 4), False, id="same"),
        pytest.param("3.6.1", (3, 5), False, id="upgrade"),
        pytest.param("3.6.1", (3, 0), False, id="undecided"),
        pytest.param("3.6.1", (3, 4), True, id="skipped_minor_version"),
        pytest.param("3.5.9", (3, 6), True, id="downgrade"),
    ],
)
def test_version_conflict(version, cluster_version, has_conflict):
    conflict = find_version_conflict(parse_version(version), cluster_version)

    assert (conflict is not None) == has_conflict


def test_replica_with_another_etcd_waits_and_keeps_its_ledger(tmp_path):
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        replica = replicas[0]
        replica.write_value("key", b"1")
        major, minor, _ = read_etcd_version()
        for peer in replicas[1:]:
            wait_until(
                lambda p=peer: p.call_gateway(lambda g: g.get_cluster_version()) == (major, minor),
                "the members have agreed on a version",
            )
        replica.kill()
        version = "3.6.0" if minor == 4 else "3.4.23"

        replica.start(environment={"SECAGG_ETCD": write_mock_etcd(tmp_path / "etcd", version)})

        replica.wait_for_reason(f"has etcd {version}, but the cluster runs etcd {major}.{minor}")
        replica.kill()
        start_replicas(replica)
        assert replica.read_value("key") == b"1"
