import pytest

from secagg.simulation.records.isolation import can_isolate_sites

ALL = frozenset(range(12))


@pytest.mark.parametrize(
    ("site_sets", "expected"),
    [
        pytest.param([ALL], False, id="one_sum"),
        pytest.param([ALL, ALL], False, id="equal_sets"),
        pytest.param([ALL, ALL - {0}], True, id="one_site_differs"),
        pytest.param([ALL - {1}, ALL - {0}], True, id="two_sites_differ"),
        pytest.param([ALL, ALL - {0, 1, 2}], False, id="three_sites_differ"),
        pytest.param(
            [ALL, ALL - {0, 1, 2}, ALL - {3, 4, 5}, frozenset(range(7, 12))], True, id="combination"
        ),
        pytest.param(
            [ALL, ALL - {0, 1, 2}, ALL - {3, 4, 5}, frozenset(range(9, 12))], False, id="triples"
        ),
    ],
)
def test_isolation(site_sets, expected):
    assert can_isolate_sites(site_sets) is expected
