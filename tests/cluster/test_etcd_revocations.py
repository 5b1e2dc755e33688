"""etcd refuses every connection if it cannot parse its revocation list."""

import asyncio

from secagg.cluster import etcd_revocations
from secagg.cluster.etcd_revocations import EtcdRevocationList
from tests.support.replica_group import assert_all_are_voters, start_replicas


def test_list_is_rewritten_after_any_inverted_byte_and_only_then(replicas, tmp_path, monkeypatch):
    path, written_lists = tmp_path / "revoked.crl", []

    def write_list(path, data):
        written_lists.append(data)
        path.write_bytes(data)

    def prepare_flags():
        asyncio.run(EtcdRevocationList(replicas[0].directory, path).prepare_flags())

    monkeypatch.setattr(etcd_revocations, "write_durably", write_list)
    prepare_flags()
    prepare_flags()
    [expected] = written_lists

    for offset in range(len(expected)):
        damaged = bytearray(expected)
        damaged[offset] ^= 0xFF
        path.write_bytes(damaged)
        prepare_flags()
        assert path.read_bytes() == expected, offset


def test_replica_with_a_corrupt_issuer_in_its_list_rejoins(replicas):
    damaged, survivor, _ = replicas
    start_replicas(*replicas)
    damaged.kill()
    survivor.write_value("key", b"1")
    path = damaged.directory.data_directory / "consensus" / "revoked.crl"
    data = path.read_bytes()
    assert b"replica" in data
    path.write_bytes(data.replace(b"replica", b"\x8deplica"))
    damaged.start()

    assert_all_are_voters(replicas, {"key": b"1"})
