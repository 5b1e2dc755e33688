"""A later change cannot silently remove the randomness that let a further job be created."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from secagg.administration.authority.membership import approve_requests, change_policy, revoke_sites
from secagg.administration.authority.record import Authority, JobRecord
from secagg.administration.control.disclosure import require_job_acceptance
from secagg.administration.roster import RosterRow
from secagg.errors import ConfigurationError
from secagg.identity.issuance import CertificateRequest
from tests.support.federations import create_small_federation

SITE_COUNT = 800


@pytest.fixture(scope="module")
def authority(tmp_path_factory):
    path = tmp_path_factory.mktemp("disclosure") / "federation"
    return Authority.load(create_small_federation(path, SITE_COUNT).authority_path)


def read_state_with_jobs(authority):
    state = authority.read_state()
    return replace(state, jobs={"second": JobRecord(state.signed_policy, state.policy_values)})


def test_sampling_every_site_needs_acceptance_only_with_several_jobs(authority):
    state, changes = read_state_with_jobs(authority), {"sample_size": SITE_COUNT}

    with pytest.raises(ConfigurationError, match=r"sample_size=800.*--accept-disclosure"):
        change_policy(authority, state, changes)
    accepted = change_policy(authority, state, changes, accepts_disclosure=True).state
    single_job = change_policy(authority, authority.read_state(), changes).state

    assert accepted.policy.sample_size == single_job.policy.sample_size == SITE_COUNT
    assert change_policy(authority, accepted, {"sample_size": 799}).state.policy.sample_size == 799


@pytest.mark.parametrize(("revoked_count", "has_warning"), [(1, False), (100, True)])
def test_revocation_that_ends_the_randomness_warns(authority, revoked_count, has_warning):
    state = read_state_with_jobs(authority)
    site_ids = [entry.site_id for entry in state.roster.sites[:revoked_count]]

    notes = revoke_sites(authority, state, site_ids, {}).notes

    assert any("can disclose" in note for note in notes) == has_warning


def test_enrollment_that_raises_the_sample_needs_acceptance(authority):
    request = CertificateRequest("site", "new", Ed25519PrivateKey.generate().public_key())
    arguments = (authority, read_state_with_jobs(authority), [request], [RosterRow("new", "New")])
    changes = {"sample_size": SITE_COUNT + 1}

    with pytest.raises(ConfigurationError, match=r"sample_size=801.*--accept-disclosure"):
        approve_requests(*arguments, changes)

    assert approve_requests(*arguments, {}).state.policy.sample_size == 600
    accepted = approve_requests(*arguments, changes, accepts_disclosure=True)
    assert accepted.state.policy.sample_size == SITE_COUNT + 1


def test_revocation_warns_about_the_sample_of_a_further_job(authority):
    state = change_policy(authority, authority.read_state(), {"sample_size": 400}).state
    state = replace(state, jobs=read_state_with_jobs(authority).jobs)
    site_ids = [entry.site_id for entry in state.roster.sites[:100]]

    assert any(
        "can disclose" in note for note in revoke_sites(authority, state, site_ids, {}).notes
    )


@pytest.mark.parametrize(
    ("head_version", "survivor_count", "connected_count", "eligible_count", "is_refused"),
    [
        pytest.param(20, 600, 600, 600, True, id="one_sample_runs_the_job"),
        pytest.param(20, 600, 800, 600, True, id="other_sites_are_ineligible"),
        pytest.param(20, 800, 0, 0, False, id="outage"),
        pytest.param(1, 540, 800, 800, False, id="short_history"),
        pytest.param(0, 0, 0, 0, False, id="not_started"),
    ],
)
def test_command_counts_only_the_sites_that_run_the_job(
    authority, head_version, survivor_count, connected_count, eligible_count, is_refused
):
    roster = authority.read_state().roster
    site_ids = [entry.site_id for entry in roster.sites[:survivor_count]]
    client = mock.AsyncMock()
    client.get_status.return_value = SimpleNamespace(
        head_version=head_version,
        connected_site_count=connected_count,
        eligible_site_count=eligible_count,
    )
    client.list_versions.return_value = [
        SimpleNamespace(survivor_ids=ids) for ids in (site_ids[:540], site_ids[-540:])
    ]
    refusal = pytest.raises(ConfigurationError, match="the 600 sites that have recently run")

    with refusal if is_refused else contextlib.nullcontext():
        asyncio.run(require_job_acceptance(client, "a revert", 600, roster, is_accepted=False))
    asyncio.run(require_job_acceptance(client, "a revert", 600, roster, is_accepted=True))
