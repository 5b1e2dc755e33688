import pytest
from msgspec.structs import astuple, replace

from secagg.coordinator.leader import site_software
from secagg.coordinator.leader.site_software import MAX_VERSION_COUNT, group_site_software
from tests.protocol.membership_fixtures import Membership

ROSTER = Membership(30, 25).roster
SITE_IDS = [site.site_id for site in ROSTER.sites]


@pytest.mark.parametrize(
    ("version", "is_behind"),
    [
        ("0.10.0", False),
        ("0.10.0+local.1", False),
        ("1.0", False),
        ("0.9.12", True),
        ("0.9.0rc1", True),
        ("..", True),
        ("main", True),
    ],
)
def test_site_is_behind_if_its_release_number_is_lower(version, is_behind):
    [group] = group_site_software({4: version}, ROSTER, "0.10.0")

    assert astuple(group) == (version, 1, is_behind, (SITE_IDS[4],) * is_behind)


def test_sites_are_counted_by_version_without_the_revoked():
    sites = (replace(ROSTER.sites[0], is_revoked=True), *ROSTER.sites[1:])
    versions = dict(enumerate(["0.1.5", "", "0.2.0", "0.3.0", "0.2.0", "0.3.0", "0.3.0"]))

    groups = group_site_software(versions, replace(ROSTER, sites=sites), "0.3.0")

    assert list(map(astuple, groups)) == [
        ("0.3.0", 3, False, ()),
        ("0.2.0", 2, True, (SITE_IDS[2], SITE_IDS[4])),
        (None, 1, True, (SITE_IDS[1],)),
    ]


def test_site_that_a_restored_roster_lacks_is_omitted():
    assert group_site_software({len(ROSTER.sites): "0.3.0"}, ROSTER, "0.3.0") == ()


def test_report_is_bounded_and_keeps_the_most_common_version(monkeypatch):
    monkeypatch.setattr(site_software, "MAX_SITE_ID_COUNT", 2)
    versions = {index: f"9.{index}" if index < 27 else "0.1" for index in range(30)}

    groups = group_site_software(versions, ROSTER, "0.3.0")

    assert len(groups) == MAX_VERSION_COUNT
    assert astuple(groups[-1]) == ("0.1", 3, True, tuple(SITE_IDS[27:29]))
