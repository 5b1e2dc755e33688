"""The roster and the list of renewals always fit into one command."""

import asyncio

import pytest

from secagg.administration.authority import membership, renewals
from secagg.administration.authority.membership import (
    approve_requests,
    renew_certificates,
    revoke_sites,
)
from secagg.administration.authority.record import Authority
from secagg.administration.control.synchronization import _adopt_renewals
from secagg.administration.roster import RosterRow
from secagg.errors import ConfigurationError
from tests.administration.test_membership import create_request
from tests.support.federations import create_small_federation

SITE_IDS = [f"site-{number}" for number in range(1, 7)]


@pytest.fixture
def authority(tmp_path):
    federation = create_small_federation(tmp_path, 6, settings={"sample_size": 4})
    return Authority.load(federation.authority_path)


@pytest.fixture
def limit_renewals(authority, monkeypatch):
    """Return a function that leaves room for the renewals of four sites."""
    state = renew_certificates(authority, authority.read_state(), SITE_IDS[:4], ()).state
    size = len(state.signed_renewals) + 100
    return lambda: monkeypatch.setattr(renewals, "MAX_DOCUMENT_BYTES", size)


def list_renewed_sites(state):
    return [name.removeprefix("site/") for name in state.renewals if name.startswith("site/")]


def test_renewal_beyond_one_command_is_refused(authority, limit_renewals):
    limit_renewals()

    with pytest.raises(ConfigurationError, match=r"deliver 4 of these 6 .* Nothing was renewed"):
        renew_certificates(authority, authority.read_state(), SITE_IDS, ())


def test_later_renewals_displace_the_earliest_sites_and_no_other_key(authority, limit_renewals):
    limit_renewals()
    first = renew_certificates(authority, authority.read_state(), SITE_IDS[:4], ()).state

    second = renew_certificates(authority, first, ["site-1", "site-5", "site-6"], ()).state

    assert list_renewed_sites(second) == ["site-4", "site-1", "site-5", "site-6"]
    assert first.renewals.keys() - second.renewals.keys() == {"site/site-2", "site/site-3"}
    key = first.operator_config.authority_key
    merged = renewals.merge_renewals(key, first.roster, second.renewals, first.renewals)
    assert renewals.trim_renewals(merged) == second.renewals


def test_oversized_list_of_an_earlier_release_is_trimmed(authority, limit_renewals):
    state = renew_certificates(authority, authority.read_state(), SITE_IDS, ()).state
    limit_renewals()

    state = asyncio.run(_adopt_renewals(None, None, state, lambda: authority))

    assert list_renewed_sites(state) == SITE_IDS[2:]


def test_full_roster_refuses_a_site_but_no_revocation(authority, monkeypatch, tmp_path):
    state = authority.read_state()
    monkeypatch.setattr(membership, "MAX_DOCUMENT_BYTES", len(state.signed_roster) - 1)

    with pytest.raises(ConfigurationError, match="the roster would have"):
        approve_requests(authority, state, [create_request("new")], [RosterRow("new", "X")], {})
    with pytest.raises(ConfigurationError, match="the roster would have"):
        create_small_federation(tmp_path / "other", 7)
    assert revoke_sites(authority, state, ["site-1"], {}).state.roster.sites[0].is_revoked
