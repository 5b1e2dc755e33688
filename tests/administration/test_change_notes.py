"""The notes with which the authority's commands name a change's side effects."""

import pytest

from secagg.administration.authority.groups import form_groups
from secagg.administration.authority.membership import approve_requests, change_policy, revoke_sites
from secagg.administration.authority.record import Authority
from secagg.administration.authority.trainer_config import change_trainer_config
from secagg.administration.roster import RosterRow
from secagg.administration.settings import parse_settings
from secagg.errors import ConfigurationError
from secagg.identity.certificates import generate_key
from secagg.identity.issuance import CertificateRequest
from tests.support.federations import create_small_federation


@pytest.fixture
def authority(tmp_path):
    return Authority.load(create_small_federation(tmp_path, 6).authority_path)


def test_approval_names_a_derived_change_and_a_site_without_a_group(authority):
    state = form_groups(authority, authority.read_state()).state
    request = CertificateRequest("site", "new", generate_key("site").public_key())
    row = RosterRow("new", state.roster.sites[0].organization)

    decision = approve_requests(authority, state, [request], [row], {"min_survivors": 5})

    notes = " ".join(decision.notes)
    assert "max_colluding_sites changes from 1 to 2, so a task needs at least 4 sites" in notes
    assert "Tasks now omit 1 site(s) without a usable fixed group: new." in notes


def test_revocation_names_the_rest_of_the_group(authority):
    state = form_groups(authority, authority.read_state()).state

    decision = revoke_sites(authority, state, ["site-1"], {"sample_size": 5})

    assert "fixed group: site-2, site-3." in " ".join(decision.notes)


@pytest.mark.parametrize(("learning_rate", "has_note"), [(2, False), (3, True)])
def test_diverging_server_step_has_a_note(authority, learning_rate, has_note):
    values = {"server_learning_rate": learning_rate, "server_momentum": 0.4}

    notes = change_policy(authority, authority.read_state(), values).notes

    assert any("diverge" in note for note in notes) == has_note


def test_decimal_comma_has_a_note(authority):
    values = {"learning_rate": "0,01", "layers": "8,8,4"}

    [note] = change_trainer_config(authority, authority.read_state(), values).notes

    assert note.startswith("learning_rate=0,01 is a string")


def test_derived_cap_is_refused_with_its_source():
    with pytest.raises(ConfigurationError, match="it equals max_colluding_sites"):
        parse_settings({"max_sites_per_organization": 2})
