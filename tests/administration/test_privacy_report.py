"""The privacy settings, the accounting and the planner."""

import math

import pytest
from hypothesis import given
from hypothesis import strategies as st
from scipy import stats

from secagg.administration.authority.policy import derive_policy
from secagg.administration.privacy.accounting import compute_epsilon, compute_max_rho
from secagg.administration.privacy.report import count_remaining_rounds, sum_spending
from secagg.errors import ConfigurationError
from secagg.protocol.membership import Roster, RosterEntry
from secagg.protocol.privacy.spending import SpendingRecord
from secagg.protocol.wire import pack_indexes
from tests.support.commands import read_error_output, read_json_output

VALUES = {"dp_clip_norm": 1.0, "dp_noise_multiplier": 4.0, "dp_max_epsilon": 8.0}


def compute_gaussian_delta(rho, epsilon):
    """The exact curve of the Gaussian mechanism (Balle and Wang, arXiv 1805.06530)."""
    mu = math.sqrt(2 * rho)
    below = math.exp(epsilon + stats.norm.logcdf(-mu / 2 - epsilon / mu))
    return stats.norm.cdf(mu / 2 - epsilon / mu) - below


@pytest.mark.parametrize("epsilon", [0.1, 1.0, 8.0, 100.0])
@pytest.mark.parametrize("delta", [1e-5, 1e-9])
def test_budget_is_valid_and_close_to_the_exact_curve(epsilon, delta):
    rho = compute_max_rho(epsilon, delta)

    assert 0.9999 * epsilon < compute_epsilon(rho, delta) <= epsilon
    assert compute_gaussian_delta(rho, epsilon) <= delta
    assert compute_gaussian_delta(1.3 * rho, epsilon) > delta


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"dp_max_epsilon": None}, "also needs dp_max_epsilon"),
        ({"max_update_norm": 5.0}, "excludes max_update_norm"),
        ({"dp_noise_multiplier": 0.2}, "already costs epsilon="),
    ],
)
def test_impossible_settings_are_refused(changes, message):
    with pytest.raises(ConfigurationError, match=message):
        derive_policy("", 0, b"", list("abcd"), VALUES | changes)


def test_organization_pays_the_square_of_its_sites_in_each_attempt():
    entries = (RosterEntry(str(index), name, b"") for index, name in enumerate("aaab"))
    records = [
        SpendingRecord(job="default", attempt=1, rho=0.5, sites=pack_indexes([0, 1, 2, 3])),
        SpendingRecord(job="other", attempt=1, rho=2.0, sites=pack_indexes([0, 3])),
    ]

    site_rhos, organization_rhos = sum_spending(records, Roster("", 0, tuple(entries)))

    assert site_rhos == [2.5, 0.5, 0.5, 2.5]
    assert organization_rhos == {"a": 9 * 0.5 + 2.0, "b": 2.5}


@given(st.lists(st.integers(0, 9), min_size=1, max_size=8), st.integers(1, 8))
def test_remaining_rounds_equal_those_of_a_greedy_schedule(counts, sample_size):
    remaining, expected = sorted(counts, reverse=True), 0
    while len(remaining) >= sample_size and remaining[sample_size - 1]:
        remaining[:sample_size] = [count - 1 for count in remaining[:sample_size]]
        remaining.sort(reverse=True)
        expected += 1

    assert count_remaining_rounds(counts, sample_size) == expected


def test_planner_gives_the_rounds_of_the_main_job():
    command = ("privacy", "plan", "--sites", 2400)

    plan = read_json_output(*command, *(f"{key}={value}" for key, value in VALUES.items()))

    assert plan["uploads_per_site"] == int(compute_max_rho(8.0, 1e-6) * 32)
    assert plan["rounds"] == 4 * plan["uploads_per_site"]
    assert plan["noise_deviation"] == pytest.approx(4 / math.sqrt(370 * 600), rel=0.012)
    assert "a plan needs the settings" in read_error_output(*command, "sample_size=5")
