import asyncio

import pytest
from msgspec.structs import replace

from secagg.administration.authority.membership import (
    Decision,
    approve_requests,
    change_policy,
    renew_certificates,
    revoke_sites,
)
from secagg.administration.authority.record import Authority, lock_authority
from secagg.administration.control.synchronization import commit_decision
from secagg.administration.roster import RosterRow
from secagg.errors import ConfigurationError, UnavailableError
from secagg.identity.certificates import generate_key, load_identity_key
from secagg.identity.issuance import CertificateRequest
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, serve_replicas


@pytest.fixture
def federation(tmp_path):
    return create_small_federation(tmp_path, 6, settings={"sample_size": 5})


@pytest.fixture
def authority(federation):
    return Authority.load(federation.authority_path)


def create_request(name, role="site"):
    return CertificateRequest(role, name, generate_key(role).public_key())


def test_approval_appends_site_with_known_spelling_and_is_idempotent(authority):
    old, request = authority.read_state(), create_request("new")
    rows = [RosterRow("new", "SITE-1")]

    state = approve_requests(authority, old, [request], rows, {}).state

    assert state.roster.sites[:6] == old.roster.sites
    assert (state.roster.serial, state.roster.sites[6].organization) == (1, "site-1")
    assert (state.policy.serial, state.policy.max_colluding_sites, state.policy.sample_size) == (
        1,
        2,
        5,
    )
    repeated = approve_requests(authority, state, [request], rows, {}).state
    # The repetition issues a certificate again, which ends later once the second has changed.
    assert repeated.site_expiries["new"] >= state.site_expiries["new"]
    assert repeated == replace(
        state, site_expiries=state.site_expiries | {"new": repeated.site_expiries["new"]}
    )


@pytest.mark.parametrize(
    ("requests", "expected_message"),
    [
        ([("stranger",)], "neither invited nor enrolled"),
        ([("site1",)], "the most similar ID is 'site-1'"),
        ([("site-1",)], "already enrolled with another key"),
        ([("SITE-1",)], "only by case"),
        ([("new",), ("new",)], "different keys"),
        ([("new", "operator")], "requests the operator role"),
        ([("replica-1", "node")], "already enrolled with another key"),
        ([("replica-9", "node")], "node 'replica-9' is unknown"),
    ],
)
def test_invalid_request_is_refused(authority, requests, expected_message):
    rows = [RosterRow("new", "X"), RosterRow("SITE-1", "X")]
    requests = [create_request(*arguments) for arguments in requests]
    with pytest.raises(ConfigurationError, match=expected_message):
        approve_requests(authority, authority.read_state(), requests, rows, {})


def test_revoked_key_stays_revoked_and_new_key_keeps_the_index(federation, authority):
    old_key = load_identity_key(federation.get_site_directory("site-2")).public_key()
    state = revoke_sites(authority, authority.read_state(), ["site-2"], {}).state

    for name, message in [("site-2", "is revoked"), ("alias", "uses the key of site-2")]:
        with pytest.raises(ConfigurationError, match=message):
            request = CertificateRequest("site", name, old_key)
            approve_requests(
                authority, state, [request], [RosterRow(name, "X")], {}, replace_key=True
            )
    with pytest.raises(ConfigurationError, match="is revoked"):
        renew_certificates(authority, state, ["site-2"], [])
    request = create_request("site-2")
    entry = approve_requests(
        authority, state, [request], [], {}, replace_key=True
    ).state.roster.sites[1]
    assert (entry.identity_key, entry.is_revoked) == (request.public_key.public_bytes_raw(), False)


def test_revocation_below_sample_size_needs_policy_change_or_override(authority):
    state, site_ids = authority.read_state(), ["site-1", "site-2"]
    with pytest.raises(ConfigurationError, match=r"would stop training: .* set sample_size=4"):
        revoke_sites(authority, state, site_ids, {})
    policy = revoke_sites(authority, state, site_ids, {"sample_size": 4}).state.policy
    assert (policy.sample_size, policy.min_survivors) == (4, 3)
    assert (
        "Training waits" in revoke_sites(authority, state, site_ids, {}, allow_stall=True).notes[0]
    )


def test_explicit_policy_value_outlives_later_change(authority):
    state = change_policy(authority, authority.read_state(), {"min_survivors": 5}).state
    state = change_policy(authority, state, {"sample_size": None}).state
    assert (state.policy.serial, state.policy.sample_size, state.policy.min_survivors) == (2, 6, 5)
    assert change_policy(authority, state, {"min_survivors": None}).state.policy.min_survivors == 4


def commit_change(federation, replicas, decide, **options):
    async def serve_and_commit():
        async with serve_replicas(replicas):
            return await commit_decision(federation, decide, 2 if replicas else 0.1, **options)

    return asyncio.run(serve_and_commit())


def revoke_site(site_id):
    return lambda authority, state: revoke_sites(authority, state, [site_id], {}, allow_stall=True)


def test_unreachable_cluster_changes_nothing(federation, authority):
    expected = authority.read_state()
    with pytest.raises(UnavailableError, match="Nothing was changed"):
        commit_change(federation, [], revoke_site("site-1"))
    assert authority.read_state() == expected


def test_change_that_fails_halfway_is_sent_by_next_command(federation, authority):
    replica = MockReplica(federation.node_directories[0])
    replica.accepts_commands = False
    with pytest.raises(UnavailableError, match="signed and recorded"):
        commit_change(federation, [replica], revoke_site("site-1"))
    replica.accepts_commands = True

    commit_change(federation, [replica], lambda authority, state: Decision(state))

    assert replica.signed_roster == authority.read_state().signed_roster
    assert authority.read_state().roster.sites[0].is_revoked


def test_authority_restored_from_backup_keeps_later_revocation(federation, authority):
    replica, backup = MockReplica(federation.node_directories[0]), authority.read_state()
    commit_change(federation, [replica], revoke_site("site-1"))
    authority.write_state(backup)

    state = commit_change(federation, [replica], revoke_site("site-2")).state

    assert [entry.is_revoked for entry in state.roster.sites[:3]] == [True, True, False]
    assert (state.roster.serial, replica.signed_roster) == (2, state.signed_roster)


@pytest.mark.parametrize(
    ("site_ids", "expected_message"),
    [(["site-2"], "same serial number"), (["site-2", "site-4"], "undoes a change")],
)
def test_offline_change_of_outdated_authority_is_not_sent(
    federation, authority, site_ids, expected_message
):
    replica, backup = MockReplica(federation.node_directories[0]), authority.read_state()
    commit_change(federation, [replica], revoke_site("site-1"))
    authority.write_state(backup)
    for site_id in site_ids:
        commit_change(federation, [], revoke_site(site_id), is_offline=True)
    with pytest.raises(ConfigurationError, match=expected_message):
        commit_change(federation, [replica], revoke_site("site-3"))


def test_concurrent_command_is_refused(federation):
    with lock_authority(federation), pytest.raises(ConfigurationError, match="another command"):
        commit_change(federation, [], revoke_site("site-1"), is_offline=True)
