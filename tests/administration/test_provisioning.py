import socket
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace

from secagg.administration.authority.nodes import add_aggregator, recreate_node
from secagg.administration.authority.ports import allocate_ports, parse_address
from secagg.administration.provisioning import federation as provisioning
from secagg.administration.provisioning.launcher import validate_node
from secagg.administration.roster import RosterRow
from secagg.configuration import Genesis, NodeDirectory, encode_config
from secagg.errors import ConfigurationError
from secagg.identity.certificates import load_identity_key
from secagg.protocol import wire
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_policy, verify_roster
from secagg.protocol.vector.model import Model
from secagg.storage.blobs import BlobStore
from tests.support.federations import create_small_federation

HOSTS = ["a.example.org", "192.0.2.7:9000", "[2001:db8::1]"]


def list_private_keys(path):
    return [
        file for file in path.rglob("*") if file.is_file() and b"PRIVATE KEY" in file.read_bytes()
    ]


def test_every_replica_holds_genesis_model_and_roster(tmp_path):
    model = {
        "transposed": np.arange(6, dtype=np.float32).reshape(2, 3).T,
        "half": np.array([1.5], ml_dtypes.bfloat16),
        "scalar": np.array(7),
    }
    federation = create_small_federation(
        tmp_path, model=model, hosts=HOSTS, settings={"round_seconds": "30", "worker_count": 2}
    )

    assert len(federation.node_directories) == 3
    for node in federation.node_directories:
        genesis, blobs = (
            wire.decode(node.genesis_path.read_bytes(), Genesis),
            BlobStore(node.blob_directory),
        )
        arrays = Model(
            blobs.read_blob(0, wire.decode(genesis.manifest, Manifest).model.digest)
        ).copy_arrays()
        for name, expected in model.items():
            np.testing.assert_array_equal(arrays[name], expected, strict=True)
        policy = verify_policy(node.config.authority_key, genesis.signed_policy)
        assert policy == federation.policy
        assert policy.genesis_digest == wire.compute_digest(genesis.manifest)
        assert (
            blobs.read_blob(0, wire.compute_digest(genesis.signed_roster)) == genesis.signed_roster
        )
        assert (genesis.settings.round_seconds, node.config.worker_count) == (30, 2)
    roster = verify_roster(node.config.authority_key, genesis.signed_roster)
    assert [entry.identity_key for entry in roster.sites] == [
        load_identity_key(federation.get_site_directory(site_id)).public_key().public_bytes_raw()
        for site_id in federation.site_ids
    ]
    assert [
        (node.config.listen_host, node.config.listen_ports.site)
        for node in federation.node_directories
    ] == [("::", 8443), ("0.0.0.0", 9000), ("::", 8443)]


def test_loopback_hosts_listen_on_distinct_addresses(tmp_path):
    hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    nodes = create_small_federation(tmp_path, hosts=hosts).node_directories
    assert [node.config.listen_host for node in nodes] == hosts
    assert [node.config.monitoring.host for node in nodes] == hosts


def test_each_private_key_exists_once_with_mode_0600(tmp_path):
    create_small_federation(tmp_path)
    paths = list_private_keys(tmp_path)
    assert len(paths) == len({path.read_bytes() for path in paths}) == 3 + 1 + 1 + 4
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}


def test_enrollment_by_request_generates_no_site_or_node_key(tmp_path):
    create_small_federation(tmp_path, hosts=HOSTS, enroll_by_request=True)
    add_aggregator(tmp_path, host="d.example.org", enroll_by_request=True)
    assert {path.parent.name for path in list_private_keys(tmp_path)} == {"authority", "operator"}


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"model": {"w": np.array([np.nan], ml_dtypes.bfloat16)}}, "'w' .* contains NaN"),
        ({"model": {"w": np.array([np.inf])}}, r"'w' .* or infinity.* exclude=\['w'\]"),
        ({"model": {"w": np.zeros(0)}}, "0 parameters"),
        ({"model": {"w": np.zeros(1, np.complex64)}}, "dtype complex64"),
        ({"site_count": 2}, "exceeds the 2 sites"),
        ({"replica_count": 2}, "replicas=2 is invalid"),
        ({"settings": {"min_survivors": 5}}, "min_survivors=5 .* sample_size=4"),
        ({"settings": {"sample_size": 5}}, "sample_size=5 exceeds the 4 sites"),
        (
            {"settings": {"max_colluding_sites": 2}},
            "nearest feasible value is max_colluding_sites=1",
        ),
        (
            {"rows": [RosterRow(*pair) for pair in ("aX", "bx", "cY")]},
            "exceeds the 2 organizations",
        ),
        ({"hosts": ["a", "b", "a:8445"]}, "both use port 8445"),
        ({"hosts": ["a"], "replica_count": 3}, "1 hosts were given"),
    ],
)
def test_invalid_input_is_refused_and_leaves_nothing(tmp_path, options, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        create_small_federation(tmp_path / "federation", **options)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "host", ["https://a.org", "a b", "a:0", "a:65535", "0.0.0.0", "1.2.3", "", "::"]
)
def test_invalid_host_is_refused(host):
    with pytest.raises(ConfigurationError, match=r"host=.* is invalid"):
        parse_address("node", host)


def test_replication_without_etcd_names_the_remedy(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv("SECAGG_ETCD", raising=False)
    with pytest.raises(ConfigurationError, match="install it"):
        create_small_federation(tmp_path, replica_count=3)


def test_interruption_leaves_nothing(tmp_path, monkeypatch):
    def interrupt_creation(directory):
        raise KeyboardInterrupt

    monkeypatch.setattr(provisioning, "prepare_first_boot", interrupt_creation)
    with pytest.raises(KeyboardInterrupt):
        create_small_federation(tmp_path / "parent" / "federation")
    assert list(tmp_path.iterdir()) == []


def test_non_empty_directory_is_refused_and_unchanged(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(ConfigurationError, match="not an empty directory"):
        create_small_federation(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["file"]


def test_concurrent_allocations_are_disjoint():
    with ThreadPoolExecutor(8) as pool:
        ports = [port for group in pool.map(allocate_ports, [6] * 16) for port in group]
    assert len(set(ports)) == 96


@pytest.mark.parametrize(
    ("ephemeral_range", "expected_ports"),
    [
        ("32768\t60999\n", {*range(10_000, 32_768), *range(61_000, 65_536)}),
        ("16384\t65535\n", set(range(10_000, 16_384))),
        ("1024\t60999\n", set(range(61_000, 65_536))),
        ("1024\t65535\n", set(range(10_000, 65_536))),
        (None, set(range(10_000, 49_152))),
    ],
    ids=["default", "low_start", "only_above", "no_safe_port", "no_proc_file"],
)
def test_allocation_avoids_the_ephemeral_range(
    monkeypatch, tmp_path, ephemeral_range, expected_ports
):
    range_path = tmp_path / "ip_local_port_range"
    if ephemeral_range:
        range_path.write_text(ephemeral_range)
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    monkeypatch.setattr("secagg.transport.loopback_ports._EPHEMERAL_RANGE_PATH", range_path)
    monkeypatch.setattr("secagg.transport.loopback_ports._is_port_free", lambda port: True)

    assert set(allocate_ports(len(expected_ports))) == expected_ports


def test_allocation_skips_bound_port(monkeypatch, tmp_path):
    [port] = allocate_ports(1)
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    monkeypatch.setattr("secagg.transport.loopback_ports._LOOPBACK_PORTS", range(port, port + 1))
    assert allocate_ports(1) == [port]
    with (
        socket.create_server(("127.0.0.1", port)),
        pytest.raises(ConfigurationError, match="ports are free"),
    ):
        allocate_ports(1)


def test_aggregators_get_distinct_names_and_no_vote(tmp_path):
    create_small_federation(tmp_path)
    nodes = [add_aggregator(tmp_path) for _ in range(2)]
    assert [(node.config.name, node.config.is_replica) for node in nodes] == [
        ("aggregator-1", False),
        ("aggregator-2", False),
    ]
    for name in ("Replica-1", "../node"):
        with pytest.raises(ConfigurationError, match="is invalid"):
            add_aggregator(tmp_path, name)


def test_replacement_replica_is_not_marked_for_first_boot(tmp_path):
    original = create_small_federation(tmp_path / "federation", hosts=HOSTS).node_directories[1]
    replacement = recreate_node(tmp_path / "federation", "replica-2", tmp_path / "replacement")
    assert replacement.config == original.config
    assert not replacement.data_directory.exists()


def test_aggregator_refuses_a_site_port_that_its_certificate_lacks(tmp_path):
    federation = create_small_federation(tmp_path)
    node = add_aggregator(federation.path, host="four.example.org:9000")
    config, ports = node.config, replace(node.config.address.ports, site=9100)
    node.config_path.write_bytes(encode_config(replace(config, listen_ports=ports)))
    validate_node(NodeDirectory(node.path))

    address = replace(config.address, ports=ports)
    node.config_path.write_bytes(encode_config(replace(config, address=address)))

    with pytest.raises(ConfigurationError, match="site=9100, expected 9000"):
        validate_node(NodeDirectory(node.path))
