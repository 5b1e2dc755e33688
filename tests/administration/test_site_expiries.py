"""The warning about sites' certificates, from the authority's record."""

from datetime import timedelta

from msgspec.structs import replace

from secagg.administration.authority.membership import renew_certificates, revoke_sites
from secagg.administration.authority.record import Authority
from secagg.administration.monitoring.site_expiries import merge_expiry_problems
from secagg.identity import renewal
from secagg.identity.issuance import CERTIFICATE_LIFETIME
from tests.support.federations import create_small_federation


def test_warning_follows_renewals_and_revocations(tmp_path):
    authority = Authority.load(create_small_federation(tmp_path, 4).authority_path)
    state = authority.read_state()
    assert merge_expiry_problems([], state) == []
    state = replace(state, site_expiries=dict.fromkeys(state.site_expiries, 1000))
    renewed = renew_certificates(authority, state, ["site-1"], []).state
    renewed = revoke_sites(authority, renewed, ["site-2"], {}, allow_stall=True).state
    restored = replace(renewed, site_expiries=state.site_expiries)

    for item in (renewed, restored):
        [problem] = merge_expiry_problems([], item)
        assert problem.site_ids == ("site-3", "site-4")
        assert "install the new file by hand" in problem.remedy
    uninstalled = renewal.list_expiry_problems([(1000, "site-1")])
    assert merge_expiry_problems(uninstalled, renewed) == [problem, *uninstalled]


def test_record_without_dates_assumes_the_earliest_expiry(tmp_path, monkeypatch):
    state = Authority.load(create_small_federation(tmp_path, 4).authority_path).read_state()
    state = replace(state, site_expiries={})
    assert merge_expiry_problems([], state) == []
    monkeypatch.setattr(renewal, "EXPIRY_WARNING_PERIOD", CERTIFICATE_LIFETIME + timedelta(hours=1))

    [problem] = merge_expiry_problems([], state)

    assert "4 may end later" in problem.cause
