"""The authority reads back whatever it stores, and confirms only what it has done."""

import contextlib
import random
from datetime import timedelta

import pytest
from msgspec.structs import replace

from secagg.administration.authority import keys as authority_keys
from secagg.administration.authority.credentials import require_running_majority
from secagg.administration.authority.membership import approve_requests, change_policy
from secagg.administration.authority.nodes import add_aggregator
from secagg.administration.authority.operators import create_operator
from secagg.administration.authority.record import Authority, lock_authority, read_authority_state
from secagg.administration.authority.trainer_config import change_trainer_config, parse_config_value
from secagg.administration.provisioning.enrollment import install_certificate
from secagg.administration.roster import RosterRow
from secagg.administration.settings import SETTING_KEYS, parse_settings, select_policy_values
from secagg.configuration import Genesis
from secagg.errors import ConfigurationError, ProtocolError
from secagg.identity import issuance
from secagg.identity.certificates import generate_key, load_identity_key
from secagg.identity.issuance import CertificateRequest
from secagg.identity.renewal import install_renewal, sign_renewal
from secagg.protocol import wire
from secagg.protocol.operations import NodeStatus
from secagg.protocol.vector.update import MAX_SAMPLE_COUNT
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.federations import create_small_federation
from tests.upgrade.released import extract_archive

ACCEPTED_VALUES = {
    "round_seconds": ["8", "8.5", "86400"],
    "back_to_back": ["yes", "0"],
    "max_versions": ["1", "1000000000", "unlimited"],
    "tolerance": ["1e-9", "0.1", "auto"],
    "min_changed_sites": ["1", "3"],
    "server_learning_rate": ["2", "0.01", "1"],
    "server_momentum": ["0.4", "0"],
    "admitted_sample_count": ["1", str(MAX_SAMPLE_COUNT), "auto"],
    "admitted_update_norm": ["1e-30", "1e30", "auto"],
    "metrics": ["", "loss", "[a, b/c]"],
    "paused": ["true", "off"],
    "sample_size": ["3", "4", "auto"],
    "min_survivors": ["3", "4", "auto"],
    "max_colluding_sites": ["0", "auto"],
    "min_organizations": ["1", "4"],
    "threat_model": ["malicious", "semi_honest"],
    "max_sample_count": ["1", str(MAX_SAMPLE_COUNT), "unlimited"],
    "max_update_norm": ["1e-30", "1000", "1e30", "unlimited"],
    "evaluate_every": ["1", "10", "never"],
    "evaluation_accepts_disclosure": ["true", "false"],
    "evaluation_is_exact": ["true", "false"],
    "trainer_version": ["1.10", "2", "V1.0", "true", "é", "any"],
    "dp_clip_norm": ["1e-30", "1e30"],
    "dp_noise_multiplier": ["0.1", "100"],
    "dp_max_epsilon": ["0.5", "10000"],
    "dp_delta": ["1e-15", "0.01", "auto"],
    "dp_weight_cap": ["1", str(MAX_SAMPLE_COUNT), "off"],
    "dp_evaluation_clip_norms": ["wape=2e4/1e5, by_weekday[7x2]=3", "off"],
    "worker_count": ["1", "auto"],
}
PRIVACY_VALUES = {"dp_clip_norm": "1", "dp_noise_multiplier": "20", "dp_max_epsilon": "1000"}
"""A privacy key is valid only beside these."""


@pytest.fixture
def federation(tmp_path):
    return create_small_federation(tmp_path / "federation")


@pytest.fixture
def authority(federation):
    return Authority.load(federation.authority_path)


@pytest.mark.parametrize("key", SETTING_KEYS)
def test_every_accepted_setting_is_read_back(tmp_path, authority, key):
    for index, text in enumerate(ACCEPTED_VALUES[key]):
        texts = (PRIVACY_VALUES if key.startswith("dp_") else {}) | {key: text}
        values = parse_settings(texts)
        created = create_small_federation(tmp_path / str(index), settings=texts)
        [node] = created.node_directories
        settings = wire.decode(node.genesis_path.read_bytes(), Genesis).settings
        records = (settings, read_authority_state(created.authority_path).policy, node.config)
        [stored_value] = (getattr(item, key) for item in records if hasattr(item, key))
        assert stored_value == values[key] or text == "auto"
        if select_policy_values(values):
            authority.write_state(change_policy(authority, authority.read_state(), values).state)
            assert getattr(authority.read_state().policy, key) == stored_value


@pytest.mark.parametrize("text", ["true", "-1", str(2**64 - 1), "1.0", "1e-320", "é", '"1"', ""])
def test_every_kind_of_trainer_value_is_read_back(authority, text):
    config = {"key": parse_config_value("key", text)}
    authority.write_state(change_trainer_config(authority, authority.read_state(), config).state)
    assert repr(authority.read_state().policy.trainer_config) == repr(config)


def test_released_state_with_an_update_norm_is_read(authority):
    state = change_policy(authority, authority.read_state(), {"max_update_norm": 1e3}).state
    (authority.path / "state.bin").write_bytes(wire.encode(state, 2))
    assert authority.read_state().policy_values["max_update_norm"] == 1e3


def test_undecodable_state_is_not_written(authority):
    expected = authority.read_state()
    with pytest.raises(ProtocolError):
        authority.write_state(replace(expected, policy_values={"key": [1]}))
    assert authority.read_state() == expected


def test_flipped_bit_in_the_state_is_reported(authority):
    data = (path := authority.path / "state.bin").read_bytes()
    for bit in random.Random(0).sample(range(8 * len(data)), 200):
        damaged = bytearray(data)
        damaged[bit // 8] ^= 1 << bit % 8
        path.write_bytes(damaged)
        with pytest.raises(ConfigurationError, match="from its backup"):
            authority.read_state()


@pytest.mark.parametrize("format_version", [1, 2, 3, 4])
def test_state_of_an_earlier_release_is_kept_for_a_return_to_it(tmp_path, format_version):
    path = extract_archive(tmp_path, 1, format_version).authority_path
    expected = (path / "state.bin").read_bytes()
    authority = Authority.load(path)
    for _ in range(2):
        authority.write_state(authority.read_state())
    assert (path / f"state.bin.format-{format_version}").read_bytes() == expected


@pytest.mark.parametrize("site_id", ["site-1", "site-2", "new"])
def test_replaced_site_key_never_returns(federation, authority, site_id):
    old_key = load_identity_key(federation.get_site_directory("site-1")).public_key()
    state = authority.read_state()
    for _ in range(2):
        request = CertificateRequest("site", "site-1", generate_key("site").public_key())
        state = approve_requests(authority, state, [request], [], {}, replace_key=True).state
    request, rows = CertificateRequest("site", site_id, old_key), [RosterRow("new", "X")]
    with pytest.raises(ConfigurationError, match=f"this key of {site_id} is revoked"):
        approve_requests(authority, state, [request], rows, {}, replace_key=True)


@pytest.mark.parametrize(
    ("name", "replace_key", "expected_message"),
    [("Alice", True, "only by case"), ("Alice", False, "only by case"), ("alce", True, "'alice'")],
)
def test_misspelled_operator_is_refused(federation, authority, name, replace_key, expected_message):
    create_operator(federation, "alice")
    with pytest.raises(ConfigurationError, match=expected_message):
        create_operator(federation, name, replace_key=replace_key)
    assert list(authority.read_state().operators) == ["operator", "alice"]


def test_revoked_is_printed_only_for_a_key_that_the_command_revokes(federation):
    add_aggregator(federation.path, "enrolled")
    add_aggregator(federation.path, "keyless", enroll_by_request=True)
    command = ("authority", "revoke", federation.path, "--offline", "--node")
    assert "has no key to revoke" in read_error_output(*command, "keyless")
    assert "Revoked enrolled" in run_command(*command, "enrolled").stdout
    assert "Revoked" not in run_command(*command, "enrolled").stdout


def test_added_site_keeps_its_invited_organization(tmp_path):
    rows = [RosterRow(f"s{index}", name) for index, name in enumerate(["A", "A", "B", "C"])]
    create_small_federation(tmp_path, rows=rows, enroll_by_request=True)
    command = ("authority", "add", tmp_path, "--offline")
    run_command(*command, "s1")
    assert "--organization" in read_error_output(*command, "S0")
    assert read_json_output("authority", "list", tmp_path)[0] == {
        "site_id": "s1",
        "state": "enrolled",
        "organization": "A",
    }


def test_directory_of_a_killed_add_operator_does_not_stop_a_renewal(federation):
    create_operator(federation, "alice").config_path.unlink()  # It is the last file to arrive.
    run_command("authority", "renew", federation.path, "--all", "--offline")
    assert (federation.path / "certificates/operators/alice.pem").exists()


@pytest.mark.parametrize("name", [".killed.tmp", "signing-key.pem"])
def test_unencrypted_key_of_a_killed_passphrase_command_is_deleted(federation, monkeypatch, name):
    path, passphrase = federation.authority_path, "a long passphrase"
    keys = authority_keys.read_keys(path)
    authority_keys.write_keys(path, keys, passphrase)
    (path / name).write_bytes(keys["signing-key.pem"])
    monkeypatch.setenv("SECAGG_PASSPHRASE", passphrase)
    with lock_authority(federation):
        assert not any(b"PRIVATE KEY" in file.read_bytes() for file in path.iterdir())


@pytest.mark.parametrize(("lead_hours", "is_valid"), [(48, False), (24.9, True)])
def test_renewal_from_a_clock_that_is_ahead_is_not_installed(
    federation, authority, monkeypatch, lead_hours, is_valid
):
    """Even a valid one would be refused by a peer whose clock is minutes behind."""
    site = federation.get_site_directory("site-1")
    expected = site.certificate_path.read_bytes()
    monkeypatch.setattr(issuance, "BACKDATING", issuance.BACKDATING - timedelta(hours=lead_hours))
    request = CertificateRequest("site", "site-1", load_identity_key(site).public_key())
    certificate = authority.client_ca.issue_certificate(request, lifetime=timedelta(days=732))

    assert not install_renewal(site, sign_renewal(authority.signing_key, certificate))
    if not is_valid:
        with pytest.raises(ConfigurationError, match="is not valid before"):
            install_certificate(site, certificate)
    assert site.certificate_path.read_bytes() == expected


@pytest.mark.parametrize(
    ("replica_names", "running_names", "revoked_names", "is_refused"),
    [
        ("abc", "abc", "a", False),
        ("abc", "ab", "c", False),
        ("abc", "ab", "a", True),
        ("abc", "abc", "ab", True),
        ("abcde", "abcd", "a", False),
        ("abcde", "abc", "a", True),
    ],
)
def test_revocation_must_leave_a_running_majority(
    replica_names, running_names, revoked_names, is_refused
):
    nodes = [
        NodeStatus(name=name, is_replica=True, is_connected=name in running_names, site_count=0)
        for name in replica_names
    ]
    with pytest.raises(ConfigurationError) if is_refused else contextlib.nullcontext():
        require_running_majority(nodes, list(revoked_names))
