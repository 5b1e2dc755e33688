"""Graph and committee sizes, derived from the privacy policy.

Every site derives the parameters itself, so the computation uses exact integers only: floating
point could round differently on two machines. docs/protocol/parameters.md has the definition, and
contributing/site-checks.md the proof.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import repeat
from typing import Literal, get_args

from secagg.errors import ConfigurationError

ThreatModel = Literal["malicious", "semi_honest"]

MIN_SAMPLE_SIZE = 3
MAX_STORED_SAMPLE_SIZE = 8000
"""The state record of a larger sample may not fit into one store transaction."""
MAX_SAMPLE_SIZE = 65_535
# A sample up to this size uses the complete graph and is its own committee. It is also the
# minimum committee size of a larger sample.
SMALL_SAMPLE_SIZE = 32
# Up to this size, the "malicious" parameters hold for every seed, so the colluding sites may be
# chosen after the descriptor.
MAX_UNCONDITIONAL_SAMPLE_SIZE = 600

_LIVENESS_BITS = 20
_MALICIOUS_PRIVACY_BITS = 104
_SEMI_HONEST_PRIVACY_BITS = 40


@dataclass(frozen=True)
class Parameters:
    sample_size: int
    min_survivors: int
    max_colluding_sites: int
    half_degree: int
    """Neighbors on each side of the ring, and the length of a window."""
    min_window_survivors: int
    """Survivors required in every window; 0 disables the window check."""
    committee_size: int
    threshold: int
    """Shares that restore a secret, and signatures that certify a survivor set."""

    @property
    def is_complete_graph(self) -> bool:
        return self.degree == self.sample_size - 1

    @property
    def degree(self) -> int:
        return min(2 * self.half_degree, self.sample_size - 1)


def get_max_feasible_colluders(sample_size: int, min_survivors: int) -> int:
    """Return the largest feasible `max_colluding_sites`; raise ConfigurationError if none is."""
    _validate_range("sample_size", sample_size, MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE, "")
    _validate_range(
        "min_survivors",
        min_survivors,
        max(MIN_SAMPLE_SIZE, sample_size // 2 + 1),
        sample_size,
        f" (at least {MIN_SAMPLE_SIZE} and a majority of sample_size={sample_size})",
    )
    return min(min_survivors - 2, 2 * min_survivors - sample_size - 1)


@lru_cache(maxsize=256)
def compute_parameters(
    sample_size: int, min_survivors: int, max_colluding_sites: int, threat_model: ThreatModel
) -> Parameters:
    """Return the smallest graph and committee that meet the privacy and liveness bounds."""
    if threat_model not in get_args(ThreatModel):
        raise ConfigurationError(
            f"threat_model={threat_model!r} is unknown: expected one of {get_args(ThreatModel)}"
        )
    _validate_range(
        "max_colluding_sites",
        max_colluding_sites,
        0,
        get_max_feasible_colluders(sample_size, min_survivors),
        f" (at most min_survivors - 2 and below 2 * min_survivors - sample_size, "
        f"with sample_size={sample_size} and min_survivors={min_survivors})",
    )
    counts = (sample_size, min_survivors, max_colluding_sites)
    complete_graph = (sample_size // 2, 0)
    if sample_size <= SMALL_SAMPLE_SIZE:
        return Parameters(*counts, *complete_graph, sample_size, min_survivors)
    find_ring = _find_malicious_ring if threat_model == "malicious" else _find_semi_honest_ring
    ring = find_ring(*counts) or complete_graph
    return Parameters(*counts, *ring, *_find_committee(*counts, threat_model))


def _validate_range(name: str, value: int, minimum: int, maximum: int, reason: str) -> None:
    if not minimum <= value <= maximum:
        raise ConfigurationError(
            f"{name}={value} is infeasible: expected {minimum} to {maximum}{reason}; "
            f"the nearest feasible value is {name}={min(max(value, minimum), maximum)}"
        )


def _iterate_tail_bounds(population: int, marked: int, inverse_probability: int) -> Iterator[int]:
    """Yield the least x with P(X > x) <= 1 / inverse_probability, for 1 to `population` draws.

    X is hypergeometric: the number of marked elements drawn without replacement. One more draw
    raises x by 0 or 1, so each step costs a constant number of exact integer operations.
    """
    bound = 0
    # Number of subsets of size `draws`: all, those with X == bound, and those with X > bound.
    total_count, equal_count, tail_count = 1, 1, 0
    for draws in range(population):
        crossing_count = equal_count * (marked - bound)
        total_count = total_count * (population - draws) // (draws + 1)
        tail_count = (tail_count * (population - draws) + crossing_count) // (draws + 1)
        if tail_count * inverse_probability > total_count:
            bound += 1
            equal_count = crossing_count // bound
            tail_count -= equal_count
        else:
            unmarked_drawn = draws - bound
            equal_count *= population - marked - unmarked_drawn
            equal_count //= unmarked_drawn + 1
        yield bound


def _find_malicious_ring(
    sample_size: int, min_survivors: int, max_colluding_sites: int
) -> tuple[int, int] | None:
    """Return (half_degree, min_window_survivors), or None if no sparse ring meets the bounds."""
    dropout_bounds = _iterate_tail_bounds(
        sample_size, sample_size - min_survivors, sample_size << _LIVENESS_BITS
    )
    colluder_bounds: Iterator[int] = repeat(max_colluding_sites)
    if sample_size > MAX_UNCONDITIONAL_SAMPLE_SIZE:
        # A failure needs both windows of a pair above the bound; there are < sample_size^2 / 2.
        colluder_bounds = _iterate_tail_bounds(
            sample_size, max_colluding_sites, sample_size << (_MALICIOUS_PRIVACY_BITS // 2)
        )
    for half_degree in range(1, sample_size // 2):
        min_window_survivors = min(next(colluder_bounds), max_colluding_sites // 2) + 1
        if half_degree - next(dropout_bounds) >= min_window_survivors:
            return half_degree, min_window_survivors
    return None


def _find_semi_honest_ring(
    sample_size: int, min_survivors: int, max_colluding_sites: int
) -> tuple[int, int] | None:
    """Like `_find_malicious_ring`, for dropouts independent of the ring: no window check."""
    dropped_or_colluding = sample_size - min_survivors + max_colluding_sites
    # Number of subsets of size 2 * half_degree: all, and those without an honest survivor.
    total_count, failing_count = 1, 1
    for half_degree in range(1, sample_size // 2):
        for draws in (2 * half_degree - 2, 2 * half_degree - 1):
            total_count = total_count * (sample_size - draws) // (draws + 1)
            failing_count = failing_count * (dropped_or_colluding - draws) // (draws + 1)
        window_pair_count = sample_size * (sample_size - 2 * half_degree + 1) // 2
        if failing_count * window_pair_count * (2 << _SEMI_HONEST_PRIVACY_BITS) <= total_count:
            return half_degree, 0
    return None


def _find_committee(
    sample_size: int, min_survivors: int, max_colluding_sites: int, threat_model: ThreatModel
) -> tuple[int, int]:
    """Return (committee_size, threshold). Feasibility guarantees that the whole sample fits."""
    is_malicious = threat_model == "malicious"
    dropout_bounds = _iterate_tail_bounds(
        sample_size, sample_size - min_survivors, 1 << _LIVENESS_BITS
    )
    colluder_bounds: Iterator[int] = repeat(max_colluding_sites)
    if sample_size > MAX_UNCONDITIONAL_SAMPLE_SIZE or not is_malicious:
        # The ring and the committee each get half of the privacy failure probability.
        privacy_bits = _MALICIOUS_PRIVACY_BITS if is_malicious else _SEMI_HONEST_PRIVACY_BITS
        colluder_bounds = _iterate_tail_bounds(sample_size, max_colluding_sites, 2 << privacy_bits)
    for size in range(1, sample_size + 1):
        threshold = (size + next(colluder_bounds)) // 2 + 1
        if size - next(dropout_bounds) >= threshold and size >= SMALL_SAMPLE_SIZE:
            break
    return size, threshold
