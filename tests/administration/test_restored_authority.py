"""An authority directory from a backup loses no revocation, key, renewal or policy."""

import asyncio
import contextlib
import time
from datetime import timedelta
from unittest.mock import AsyncMock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from secagg.administration.authority.credentials import revoke_keys
from secagg.administration.authority.membership import (
    Decision,
    approve_requests,
    change_policy,
    renew_certificates,
    revoke_sites,
)
from secagg.administration.authority.nodes import add_aggregator, recreate_node
from secagg.administration.authority.operators import adopt_operator_revocation, create_operator
from secagg.administration.authority.record import Authority, write_authority_state
from secagg.administration.control.synchronization import (
    commit_decision,
    is_synchronized,
    synchronize_cluster,
)
from secagg.administration.provisioning.enrollment import create_node_request, install_certificate
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import MissingFileError
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError, ProtocolError
from secagg.identity.certificates import (
    compute_key_digest,
    create_subject,
    generate_key,
    load_certificate,
)
from secagg.identity.issuance import (
    CertificateAuthority,
    CertificateRequest,
    decode_request,
    encode_request,
    read_node_address,
)
from secagg.identity.renewal import sign_renewal
from secagg.identity.revocations import RevocationSet, store_revocations
from secagg.protocol.credentials import (
    Revocation,
    sign_renewals,
    sign_revocation,
    verify_renewals,
    verify_revocation,
)
from secagg.protocol.incarnation import INCARNATION_SIZE
from secagg.protocol.membership import sign_document
from tests.support.commands import run_command
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, run_operation, serve_replicas


class Scenario:
    def __init__(self, path):
        self.path = path
        self.federation = create_small_federation(path / "f", 7, settings={"sample_size": 4})
        add_aggregator(self.federation.path, "node")
        self.authority = Authority.load(self.federation.authority_path)
        self.authority_key = self.federation.operator_directory.config.authority_key
        self.replica = MockReplica(self.federation.get_node_directory("replica-1"))
        self.create_backup()

    def create_backup(self):
        self._backup = (self.authority.path / "state.bin").read_bytes()

    def restore_backup(self):
        self.synchronize_cluster()
        (self.authority.path / "state.bin").write_bytes(self._backup)

    def _run_with_replica(self, coroutine):
        async def serve_and_run():
            async with serve_replicas([self.replica]):
                return await coroutine

        return asyncio.run(serve_and_run()).state

    def run_refused_command(self, *arguments):
        async def serve_and_run():
            async with serve_replicas([self.replica]):
                return await asyncio.to_thread(run_command, *arguments, expected_exit_code=1)

        return asyncio.run(serve_and_run())

    def synchronize_cluster(self):
        return self._run_with_replica(synchronize_cluster(self.federation, 60))

    def commit_change(self, function, *arguments, is_offline=False):
        def decide(authority, state):
            result = function(authority, state, *arguments)
            return result if isinstance(result, Decision) else Decision(result)

        return self._run_with_replica(
            commit_decision(self.federation, decide, 60, is_offline=is_offline)
        )

    def replace_node(self, output_name):
        node = recreate_node(self.federation.path, "node", self.path / output_name)
        return load_certificate(node.certificate_path)

    def renew_node(self):
        decision = renew_certificates(self.authority, self.authority.read_state(), [], ["node"])
        self.authority.write_state(decision.state)
        return decision.certificates[0]

    def is_refused(self, certificate):
        """On the ports other than etcd's, by a node that has the cluster's revocations."""
        revocations = RevocationSet(self.replica.node)
        for entry in self.replica.signed_revocations:
            revocations.apply_entry(entry)
        return revocations.describe_refusal(certificate.public_bytes(Encoding.DER)) is not None

    def is_revoked(self, certificate):
        """By both key and serial number, in the cluster."""
        return any(
            item.key_digest == compute_key_digest(certificate.public_key())
            and f"{certificate.serial_number:x}" in item.serial_numbers
            for entry in self.replica.signed_revocations
            for item in [verify_revocation(self.authority_key, entry)]
        )


@pytest.fixture
def scenario(tmp_path):
    return Scenario(tmp_path)


def test_keys_that_were_issued_after_the_backup_can_be_revoked(scenario):
    certificates = [
        scenario.replace_node("successor"),
        scenario.renew_node(),
        scenario.renew_node(),
    ]
    for directory in (
        create_operator(scenario.federation, "alice"),
        add_aggregator(scenario.federation.path, "later"),
    ):
        certificates.append(load_certificate(directory.certificate_path))
    scenario.restore_backup()
    scenario.synchronize_cluster()
    assert not any(map(scenario.is_revoked, certificates))

    scenario.commit_change(revoke_keys, ["alice"], ["node", "later"])

    assert all(map(scenario.is_revoked, certificates))


def test_adopted_aggregator_keeps_the_address_that_a_renewal_certifies(scenario):
    node = add_aggregator(scenario.federation.path, "later", host="127.0.0.2:9000")
    scenario.restore_backup()

    scenario.synchronize_cluster()

    address = scenario.authority.read_state().nodes["later"].config.address
    assert address.endpoint == node.config.address.endpoint


@pytest.mark.parametrize("command", ["revoke", "revoke_offline", "replace"])
def test_revocation_before_the_first_sync_covers_the_successor(scenario, command):
    successor = scenario.replace_node("successor")
    scenario.restore_backup()

    if command == "replace":
        newest = scenario.replace_node("newest")
    else:
        scenario.commit_change(revoke_keys, [], ["node"], is_offline=command == "revoke_offline")
    scenario.synchronize_cluster()

    assert scenario.is_revoked(successor)
    assert command != "replace" or not scenario.is_revoked(newest)


def test_new_certificate_of_a_revoked_node_key_is_revoked_by_serial_number(scenario):
    successor = scenario.replace_node("successor")
    scenario.restore_backup()
    certificate = scenario.renew_node()

    state = scenario.synchronize_cluster()

    assert scenario.is_revoked(certificate)
    assert successor in state.certificates


@pytest.mark.parametrize("field_name", ["signed_roster", "signed_renewals"])
def test_sync_resends_an_installed_document_whose_file_is_lost(scenario, monkeypatch, field_name):
    expected = getattr(scenario.synchronize_cluster(), field_name)
    scenario.replica.commands.clear()
    error = MissingFileError("no replica has it")
    monkeypatch.setattr(ClusterClient, f"get_{field_name}", AsyncMock(side_effect=error))

    scenario.synchronize_cluster()

    assert [getattr(command, field_name) for command in scenario.replica.commands] == [expected]


@pytest.mark.parametrize("offline_site_ids", [[], ["site-3"]])
def test_sync_withdraws_no_renewal(scenario, offline_site_ids):
    authority, site = scenario.authority, scenario.federation.get_site_directory("site-1")
    request = CertificateRequest(
        "site", "site-1", load_certificate(site.certificate_path).public_key()
    )
    earlier = authority.client_ca.issue_certificate(request, lifetime=timedelta(days=15))
    renewals = {"site/site-1": sign_renewal(authority.signing_key, earlier)}
    signed_renewals = sign_renewals(authority.signing_key, renewals)
    authority.write_state(replace(authority.read_state(), signed_renewals=signed_renewals))
    scenario.create_backup()
    expected = scenario.commit_change(renew_certificates, ["site-1", "site-2"], []).renewals
    scenario.restore_backup()
    state = scenario.commit_change(renew_certificates, offline_site_ids, [], is_offline=True)

    scenario.synchronize_cluster()

    installed = verify_renewals(scenario.authority_key, scenario.replica.signed_renewals)
    assert installed == state.renewals | expected


def test_only_a_missing_renewal_counts_as_unsynchronized(scenario):
    create_operator(scenario.federation, "alice")
    status = run_operation(
        scenario.federation, [scenario.replica], lambda client: client.get_status()
    )
    assert is_synchronized(scenario.authority.read_state(), status)
    scenario.renew_node()
    assert not is_synchronized(scenario.authority.read_state(), status)


def test_two_offline_changes_do_not_overwrite_a_later_policy(scenario):
    expected = scenario.commit_change(change_policy, {"min_survivors": 4}).signed_policy
    scenario.restore_backup()
    for count in (100, 200):
        scenario.commit_change(change_policy, {"max_sample_count": count}, is_offline=True)
    with pytest.raises(ConfigurationError, match="recorded policy undoes a change"):
        scenario.synchronize_cluster()
    assert scenario.replica.signed_policy == expected


def test_offline_changes_of_a_current_authority_are_sent(scenario):
    scenario.commit_change(change_policy, {"min_survivors": 4})
    for count in (100, 200):
        state = scenario.commit_change(change_policy, {"max_sample_count": count}, is_offline=True)
    scenario.synchronize_cluster()
    assert scenario.replica.signed_policy == state.signed_policy


def test_later_roster_does_not_silently_undo_an_offline_revocation(scenario):
    for site_id in ("site-1", "site-2"):
        scenario.commit_change(revoke_sites, [site_id], {})
    scenario.restore_backup()
    scenario.commit_change(revoke_sites, ["site-3"], {}, is_offline=True)
    with pytest.raises(ConfigurationError, match="cluster's roster undoes a change"):
        scenario.synchronize_cluster()


@pytest.mark.parametrize(("values", "expected_count"), [({}, 5), ({"min_survivors": 6}, 6)])
def test_adopted_policy_keeps_derived_keys_derived(scenario, values, expected_count):
    scenario.commit_change(change_policy, {"sample_size": 6, **values})
    scenario.restore_backup()
    scenario.synchronize_cluster()

    state = scenario.commit_change(change_policy, {"sample_size": 7})

    assert state.policy.min_survivors == expected_count


def test_sync_after_a_recovery_skips_the_serials_that_sites_may_have_seen(scenario):
    previous = scenario.authority.read_state()
    scenario.replica.recover_state(b"first")

    state = scenario.synchronize_cluster()

    assert state.roster == replace(previous.roster, serial=INCARNATION_SIZE)
    assert state.policy == replace(previous.policy, serial=INCARNATION_SIZE)
    assert scenario.replica.signed_policy == state.signed_policy
    scenario.replica.commands.clear()
    scenario.synchronize_cluster()
    assert scenario.replica.commands == []


def test_lost_list_of_renewals_is_replaced(scenario, monkeypatch):
    scenario.replica.signed_renewals = b"lost"
    error = MissingFileError("no replica has it")
    monkeypatch.setattr(ClusterClient, "get_signed_renewals", AsyncMock(side_effect=error))
    assert scenario.synchronize_cluster().signed_renewals == scenario.replica.signed_renewals


def test_renew_refuses_a_clock_that_is_ahead_of_the_cluster(scenario):
    """The mock replica reports time=0."""
    expected = scenario.synchronize_cluster().signed_renewals
    result = scenario.run_refused_command("authority", "renew", scenario.federation.path, "--all")
    assert "hours ahead of the cluster's" in result.stderr
    assert scenario.authority.read_state().signed_renewals == expected


def issue_unrecorded_key(scenario):
    """Return the certificate of a successor that both the authority and the cluster have lost."""
    signed_renewals = scenario.synchronize_cluster().signed_renewals
    successor = scenario.replace_node("successor")
    scenario.restore_backup()
    scenario.replica.signed_renewals = signed_renewals
    return successor


@pytest.mark.parametrize("has_recorded_key", [False, True])
@pytest.mark.parametrize("command", ["replace", "revoke"])
def test_revocation_covers_a_key_that_both_backups_lack(scenario, command, has_recorded_key):
    successor = issue_unrecorded_key(scenario)
    if has_recorded_key:
        scenario.replica.signed_revocations = ()
    scenario.synchronize_cluster()
    assert not scenario.is_refused(successor)

    if command == "replace":
        newest = scenario.replace_node("newest")
    else:
        scenario.commit_change(revoke_keys, [], ["node"])
    scenario.synchronize_cluster()

    assert scenario.is_refused(successor)
    assert command != "replace" or not scenario.is_refused(newest)


@pytest.mark.parametrize("is_renewed_offline", [False, True])
def test_later_backup_does_not_renew_a_key_that_was_revoked_by_time(scenario, is_renewed_offline):
    signed_renewals = scenario.synchronize_cluster().signed_renewals
    certificate = scenario.replace_node("successor")
    later_backup = (state_path := scenario.authority.path / "state.bin").read_bytes()
    scenario.restore_backup()
    scenario.replica.signed_renewals = signed_renewals
    scenario.commit_change(revoke_keys, [], ["node"])
    state_path.write_bytes(later_backup)
    if is_renewed_offline:
        certificate = scenario.renew_node()

    assert scenario.synchronize_cluster().nodes["node"].certificate is None
    assert scenario.is_revoked(certificate)


def test_revocation_on_a_clock_that_was_ahead_covers_no_later_key(scenario, monkeypatch):
    create_operator(scenario.federation, "alice")
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: int((time.time() + 1e8) * 1e9))
        scenario.commit_change(revoke_keys, ["alice"], ["node"])

    def approve_node(authority, state):
        return approve_requests(authority, state, [request], [], {}, replace_key=True)

    create_operator(scenario.federation, "alice")
    successor = scenario.replace_node("successor")
    (node := NodeDirectory(scenario.path / "successor")).key_path.unlink()
    request = decode_request(create_node_request(node))
    assert not any(map(scenario.is_refused, scenario.synchronize_cluster().certificates))
    scenario.commit_change(approve_node)
    scenario.renew_node()
    state = scenario.synchronize_cluster()

    assert state.nodes["node"].certificate and "alice" in state.operators
    assert not any(map(scenario.is_refused, state.certificates))
    assert scenario.is_refused(successor)


def test_sync_does_not_overwrite_a_policy_that_an_earlier_restore_lacked(scenario):
    replica, first_policy = scenario.replica, scenario.replica.signed_policy
    expected = scenario.commit_change(change_policy, {"min_survivors": 4}).signed_policy
    scenario.restore_backup()
    first_roster, replica.signed_policy = replica.signed_roster, first_policy
    replica.recover_state(b"first")
    scenario.synchronize_cluster()
    replica.signed_roster, replica.signed_policy = first_roster, expected
    replica.recover_state(b"second")

    with pytest.raises(ConfigurationError, match="which an earlier restore lacked"):
        scenario.synchronize_cluster()

    assert replica.signed_policy == expected
    scenario.commit_change(change_policy, {"min_survivors": 4}, is_offline=True)
    assert scenario.synchronize_cluster().policy.min_survivors == 4


def replace_key(authority, state, key):
    requests = [CertificateRequest("site", "site-1", key)]
    return approve_requests(authority, state, requests, [], {}, replace_key=True).state


def replace_key_without_record(authority, state):
    state = replace_key(authority, state, generate_key("site").public_key())
    roster = replace(state.roster, replaced_keys=())
    signed_roster = sign_document(authority.signing_key, roster)
    return replace(state, signed_roster=signed_roster, earlier_site_keys=None)


@pytest.mark.parametrize(("was_sent", "is_offline"), [(True, False), (True, True), (False, False)])
def test_site_key_that_an_earlier_release_replaced_is_refused(scenario, was_sent, is_offline):
    site = scenario.federation.get_site_directory("site-1")

    expected = scenario.commit_change(
        replace_key_without_record, is_offline=not was_sent
    ).signed_roster
    if not was_sent:
        scenario.synchronize_cluster()
    old_key = load_certificate(site.certificate_path).public_key()

    with pytest.raises(
        ConfigurationError, match="replaced earlier" if is_offline else "is revoked"
    ):
        scenario.commit_change(replace_key, old_key, is_offline=is_offline)
        scenario.synchronize_cluster()

    assert scenario.replica.signed_roster == expected


def test_request_file_of_an_earlier_release_replaces_no_site_key(scenario):
    key = generate_key("site")
    builder = x509.CertificateSigningRequestBuilder().subject_name(create_subject("site", "site-1"))
    legacy_request = builder.sign(key, None).public_bytes(serialization.Encoding.PEM)

    with pytest.raises(ConfigurationError, match="predates release"):
        approve_node_request(scenario, legacy_request, replace_key=True)

    assert approve_node_request(scenario, encode_request("site", "site-1", key), replace_key=True)


def approve_node_request(scenario, data, **options):
    authority = scenario.authority
    requests = [decode_request(data)]
    decision = approve_requests(authority, authority.read_state(), requests, [], {}, **options)
    authority.write_state(decision.state)
    return decision.certificates[0]


@pytest.mark.parametrize("is_request_recreated", [False, True])
def test_request_of_a_key_that_was_revoked_by_time_is_refused(scenario, is_request_recreated):
    path = scenario.federation.path
    node = add_aggregator(path, "later", enroll_by_request=True)
    scenario.create_backup()
    signed_renewals = scenario.synchronize_cluster().signed_renewals
    old_request = create_node_request(node)
    install_certificate(node, approve_node_request(scenario, old_request))
    scenario.restore_backup()
    scenario.replica.signed_renewals = signed_renewals
    successor = recreate_node(path, "later", scenario.path / "new", enroll_by_request=True)
    if is_request_recreated:
        store_revocations(
            node.revocation_directory, scenario.authority.read_state().signed_revocations
        )
        old_request = create_node_request(node)

    with pytest.raises(ConfigurationError, match="predates the latest revocation"):
        approve_node_request(scenario, old_request, replace_key=True)

    certificate = approve_node_request(scenario, create_node_request(successor))
    scenario.synchronize_cluster()
    assert not scenario.is_refused(certificate)


def test_request_without_a_time_is_approved_repeatedly_for_an_unrevoked_name(scenario):
    """Its first approval revokes the previous key. Releases 0.1.0 and 0.2.0 state no time."""
    request = encode_request("node", "node", generate_key("node"))
    approve_node_request(scenario, request, replace_key=True)
    certificate = approve_node_request(scenario, request)
    scenario.synchronize_cluster()
    assert not scenario.is_refused(certificate)


def test_node_with_a_corrupt_certificate_can_request_another(scenario):
    previous = scenario.replace_node("successor")
    node = NodeDirectory(scenario.path / "successor")
    node.certificate_path.write_bytes(b"corrupt")
    certificate = approve_node_request(scenario, create_node_request(node))
    assert certificate.public_key() == previous.public_key()


def test_only_a_signed_later_revocation_of_the_operator_is_adopted(scenario):
    federation = scenario.federation
    revocation = Revocation("operator", "operator", bytes(32), issued_before_ns=1)
    entry = sign_revocation(scenario.authority.signing_key, revocation)
    foreign_entry = sign_revocation(generate_key("site"), revocation)

    with pytest.raises(ProtocolError, match="signature"):
        adopt_operator_revocation(federation, "operator", foreign_entry)
    assert not adopt_operator_revocation(federation, "alice", entry)
    assert adopt_operator_revocation(federation, "operator", entry)
    assert not adopt_operator_revocation(federation, "operator", entry)
    assert scenario.authority.read_state().signed_revocations == (entry,)


@contextlib.contextmanager
def emulate_legacy_issuance(scenario, age_days):
    """Like 0.1.0, certify no port, use random serial numbers, and register or revoke no key."""
    issue_certificate = CertificateAuthority.issue_certificate

    def issue_without_port(*arguments, **options):
        return issue_certificate(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        module = "secagg.identity.issuance"
        patch.setattr(CertificateAuthority, "issue_certificate", issue_without_port)
        patch.setattr(f"{module}._create_serial_number", lambda _: x509.random_serial_number())
        patch.setattr(f"{module}.BACKDATING", timedelta(days=age_days, hours=25))
        yield
    state = replace(scenario.authority.read_state(), signed_renewals=None, signed_revocations=())
    write_authority_state(scenario.authority.path, state)


def test_legacy_aggregator_is_adopted_and_renewed_without_a_guessed_port(scenario):
    with emulate_legacy_issuance(scenario, age_days=1):
        node = add_aggregator(scenario.federation.path, "later", host="127.0.0.2:9000")
    scenario.restore_backup()

    state = scenario.synchronize_cluster()

    assert load_certificate(node.certificate_path) in state.certificates
    for _ in range(2):
        state = scenario.commit_change(renew_certificates, [], ["later"])
        renewed = x509.load_pem_x509_certificate(state.nodes["later"].certificate)
        assert read_node_address(renewed) == ("127.0.0.2", None)


def test_renewal_adds_no_port_to_a_legacy_aggregator(scenario):
    with emulate_legacy_issuance(scenario, age_days=1):
        add_aggregator(scenario.federation.path, "later", host="127.0.0.2:9000")

    state = scenario.commit_change(renew_certificates, [], ["later"])

    renewed = x509.load_pem_x509_certificate(state.nodes["later"].certificate)
    assert read_node_address(renewed) == ("127.0.0.2", None)


def test_restored_record_of_a_replaced_legacy_key_does_not_revoke_its_successor(scenario):
    with emulate_legacy_issuance(scenario, age_days=2):
        predecessor = scenario.replace_node("predecessor")
    scenario.create_backup()
    with emulate_legacy_issuance(scenario, age_days=1):
        successor = scenario.replace_node("successor")
    create_operator(scenario.federation, "alice")
    scenario.restore_backup()

    assert successor in scenario.synchronize_cluster().certificates
    assert scenario.is_revoked(predecessor) and not scenario.is_refused(successor)


@pytest.mark.parametrize("has_synchronized", [False, True])
def test_offline_renewal_of_a_replaced_legacy_key_does_not_revoke_its_successor(
    scenario, has_synchronized
):
    state_path = scenario.authority.path / "state.bin"
    with emulate_legacy_issuance(scenario, age_days=2):
        predecessor = scenario.replace_node("predecessor")
    earlier_copy = state_path.read_bytes()
    with emulate_legacy_issuance(scenario, age_days=1):
        successor = scenario.replace_node("successor")
    if has_synchronized:
        scenario.synchronize_cluster()
    current_copy = state_path.read_bytes()
    state_path.write_bytes(earlier_copy)
    scenario.commit_change(renew_certificates, [], ["node"], is_offline=True)
    scenario.synchronize_cluster()
    state_path.write_bytes(current_copy)

    assert successor in scenario.synchronize_cluster().certificates
    assert scenario.is_revoked(predecessor) and not scenario.is_refused(successor)


def test_successor_of_an_adopted_aggregator_keeps_its_ports(scenario):
    original = add_aggregator(scenario.federation.path, "later", host="127.0.0.9:8445")
    scenario.restore_backup()
    scenario.synchronize_cluster()

    successor = recreate_node(scenario.federation.path, "later", scenario.path / "new")

    assert successor.config.address == original.config.address
