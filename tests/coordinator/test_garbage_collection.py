import pytest

from secagg.coordinator.garbage_collection import is_collection_due


@pytest.mark.parametrize(
    ("idle_seconds", "cost_seconds", "growth_ratio", "expected"),
    [
        pytest.param(4, 0.01, 1.0, True, id="cheap"),
        pytest.param(60, 0.4, 1.1, False, id="expensive_without_growth"),
        pytest.param(21, 0.4, 1.3, True, id="expensive_with_growth"),
        pytest.param(5, 0.4, 3.0, False, id="growth_just_after_a_collection"),
        pytest.param(140, 0.4, 1.0, True, id="expensive_and_amortized"),
    ],
)
def test_collection_depends_on_cost_and_growth(idle_seconds, cost_seconds, growth_ratio, expected):
    assert is_collection_due(idle_seconds, cost_seconds, growth_ratio) is expected
