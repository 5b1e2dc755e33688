import re
from fractions import Fraction
from math import comb

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from secagg.errors import ConfigurationError
from secagg.protocol.parameters import compute_parameters, get_max_feasible_colluders

LIVENESS_FAILURE = Fraction(1, 2**20)


def compute_tail(population, marked, draws, minimum):
    """Return P(X >= minimum) for hypergeometric X, directly from the definition."""
    count = sum(
        comb(marked, x) * comb(population - marked, draws - x) for x in range(minimum, draws + 1)
    )
    return Fraction(count, comb(population, draws))


def is_ring_private(n, m, c, threat_model, h, r):
    if threat_model == "semi_honest":
        pair_count = n * (n - 2 * h + 1) // 2
        return pair_count * compute_tail(n, n - m + c, 2 * h, 2 * h) <= Fraction(1, 2**41)
    if 2 * r > c:
        return True
    return n > 600 and n * n * compute_tail(n, c, h, r) ** 2 / 2 <= Fraction(1, 2**105)


def is_committee_private(n, c, threat_model, size, t):
    overlap = 2 * t - size
    if overlap <= 0 or (threat_model == "malicious" and n <= 600):
        return overlap > c
    privacy_bits = 105 if threat_model == "malicious" else 41
    return compute_tail(n, c, size, overlap) <= Fraction(1, 2**privacy_bits)


def compute_reference_parameters(n, m, c, threat_model):
    """Search upward for (h, r, L, t). The least private r and t never fall as h and L grow."""
    ring, r = (n // 2, 0), 0
    for h in range(1, n // 2):
        while threat_model == "malicious" and not is_ring_private(n, m, c, threat_model, h, r):
            r += 1
        is_live = n * (1 - compute_tail(n, m, h, r)) <= LIVENESS_FAILURE
        if is_live and is_ring_private(n, m, c, threat_model, h, r):
            ring = (h, r)
            break
    t = 1
    for size in range(32, n + 1):
        while not is_committee_private(n, c, threat_model, size, t):
            t += 1
        if 1 - compute_tail(n, m, size, t) <= LIVENESS_FAILURE:
            return (*ring, size, t)
    raise AssertionError(f"no committee for n={n}, m={m}, c={c}")


@st.composite
def draw_feasible_policy(draw, min_sample_size, max_sample_size):
    n = draw(st.integers(min_sample_size, max_sample_size))
    m = draw(st.integers(n // 2 + 1, n))
    return n, m, draw(st.integers(0, get_max_feasible_colluders(n, m)))


@pytest.mark.parametrize(
    ("policy", "expected", "expected_semi_honest_degree"),
    [
        ((100, 67, 5), (40, 3, 70, 38), 28),
        ((600, 400, 30), (108, 16, 255, 143), 40),
        ((600, 450, 30), (90, 16, 151, 91), 32),
        ((6000, 4000, 300), (186, 33, 647, 377), 48),
        ((65535, 43690, 3276), (206, 36, 745, 435), 54),
    ],
)
def test_parameters_match_documented_table(policy, expected, expected_semi_honest_degree):
    result = compute_parameters(*policy, "malicious")

    actual = (result.degree, result.min_window_survivors, result.committee_size, result.threshold)
    assert actual == expected
    assert compute_parameters(*policy, "semi_honest").degree == expected_semi_honest_degree


@pytest.mark.parametrize("threat_model", ["malicious", "semi_honest"])
@settings(derandomize=True, deadline=None, max_examples=60)
@given(policy=draw_feasible_policy(33, 150))
@example(policy=(600, 590, 100))
@example(policy=(601, 590, 100))
@example(policy=(700, 700, 0))
@example(policy=(3000, 2500, 150))
def test_parameters_match_fraction_reference(policy, threat_model):
    result = compute_parameters(*policy, threat_model)

    actual = (
        result.half_degree,
        result.min_window_survivors,
        result.committee_size,
        result.threshold,
    )
    assert actual == compute_reference_parameters(*policy, threat_model)


def test_every_feasible_small_policy_is_private_for_any_seed():
    for n in range(3, 60):
        for m in range(max(3, n // 2 + 1), n + 1):
            for c in range(get_max_feasible_colluders(n, m) + 1):
                result = compute_parameters(n, m, c, "malicious")

                assert result.is_complete_graph or 2 * result.min_window_survivors > c, result
                assert 2 * result.threshold - result.committee_size > c, result
                assert result.threshold <= min(m, result.committee_size), result
                assert min(n, 32) <= result.committee_size <= n, result


@pytest.mark.parametrize(("n", "m", "c"), [(3, 3, 1), (4, 3, 0), (32, 22, 1), (32, 32, 0)])
def test_small_sample_uses_complete_graph_and_full_committee(n, m, c):
    result = compute_parameters(n, m, c, "malicious")

    assert result.is_complete_graph
    assert (result.degree, result.committee_size, result.threshold) == (n - 1, n, m)


def test_policy_without_sparse_solution_uses_complete_graph():
    result = compute_parameters(40, 39, 37, "malicious")

    assert result.is_complete_graph
    assert (result.degree, result.committee_size, result.threshold) == (39, 40, 39)


@pytest.mark.parametrize(
    ("policy", "name", "value", "nearest_value"),
    [
        ((2, 2, 0), "sample_size", 2, 3),
        ((65536, 50000, 0), "sample_size", 65536, 65535),
        ((3, 2, 0), "min_survivors", 2, 3),
        ((100, 50, 0), "min_survivors", 50, 51),
        ((100, 101, 0), "min_survivors", 101, 100),
        ((100, 67, -1), "max_colluding_sites", -1, 0),
        ((100, 67, 34), "max_colluding_sites", 34, 33),
        ((10, 10, 9), "max_colluding_sites", 9, 8),
    ],
)
def test_infeasible_policy_names_nearest_feasible_value(policy, name, value, nearest_value):
    expected_message = f"^{name}={value} is infeasible.* {name}={nearest_value}$"

    with pytest.raises(ConfigurationError, match=expected_message):
        compute_parameters(*policy, "malicious")


def test_unknown_threat_model_is_rejected():
    with pytest.raises(ConfigurationError, match=re.escape("threat_model='honest'")):
        compute_parameters(100, 67, 5, "honest")
