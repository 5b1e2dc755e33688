import pytest
from msgspec.structs import replace

from secagg.administration.monitoring.participation import find_site_indexes
from secagg.errors import ConfigurationError
from tests.protocol.membership_fixtures import Membership

ORGANIZATIONS = ("South Foods", "North", "South Foods", "Southern Mills")


@pytest.fixture(scope="module")
def roster():
    roster = Membership(4, 3).roster
    pairs = zip(roster.sites, ORGANIZATIONS, strict=True)
    return replace(roster, sites=tuple(replace(site, organization=name) for site, name in pairs))


@pytest.mark.parametrize(("name", "expected"), [("south  foods", [0, 2]), ("Site-3", [3])])
def test_name_matches_in_any_case_and_spacing(roster, name, expected):
    assert find_site_indexes(roster, name) == expected


@pytest.mark.parametrize(
    ("name", "expected_ending"),
    [
        ("south", "did you mean 'South Foods' or 'Southern Mills'?"),
        ("Nroth", "did you mean 'North'?"),
        ("xyz", "of the roster"),
    ],
)
def test_unknown_name_gets_suggestions(roster, name, expected_ending):
    with pytest.raises(ConfigurationError) as raised:
        find_site_indexes(roster, name)

    assert str(raised.value).endswith(expected_ending)
