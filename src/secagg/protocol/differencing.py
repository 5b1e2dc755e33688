"""Whether a federation's random samples keep repeated sums on one model from isolating a site.

A revert, a replacement or a restore can make sites train again from a model that they have
already trained from. Two sums then differ by exactly the updates of the sites that are in only one
of them. Nothing compares models to detect that. Instead, such a command needs either samples
that are random enough, or the authority's signed acceptance.

Let n of C sites be sampled, let L survive if sampled, and let the two largest of G organizations
have s sites. If k sums isolate two organizations, one set lies in the span of the earlier sets and
those sites, so k + s of its coordinates determine the rest. Each of those matches with a
probability of at most q = max(n/C, 1 - n/C), and the fixed sample size costs a factor of C + 1:

    P <= k * comb(G, 2) * (C + 1) * q^(L - k - s)

The commands require P <= 2^-40 for k = `COVERED_SUM_COUNT` and L = 2C/3. With samples of 600 from
2,400 sites and 15% dropouts, the bound covers 1,791 sums.

The sums may be of several jobs. A joint draw gives each site its own q, given the other jobs'
samples. The product then omits the k + s smallest factors, and `joint_draw` keeps it low enough.
"""

import math
from collections import Counter
from collections.abc import Collection

from secagg.errors import ConfigurationError
from secagg.protocol.membership import Roster

COVERED_SUM_COUNT = 256
"""The number of sums over constant inputs that the bound must cover."""
MAX_LOG2_ISOLATION_PROBABILITY = -40


def compute_log2_isolation_bound(probabilities: Collection[float], roster: Roster) -> float:
    """Bound the probability that a combination of the covered sums holds only two organizations.

    `probabilities` has one item for each site that can be drawn: its probability given all earlier
    samples. They add up to the sample size. The bound assumes an honest leader, and that a third
    of the sites drop out, independently of the sample. The module's docstring derives it.
    """
    site_counts = Counter(site.organization for site in roster.sites if not site.is_revoked)
    free_count = COVERED_SUM_COUNT + sum(count for _, count in site_counts.most_common(2))
    bits = sorted((-math.log2(max(value, 1 - value)) for value in probabilities), reverse=True)
    determined_bits = max(2 / 3 * sum(bits) - sum(bits[:free_count]), 0.0)
    pair_count = max(math.comb(len(site_counts), 2), 1)
    log2_case_count = math.log2(COVERED_SUM_COUNT * pair_count * (len(bits) + 1))
    return min(log2_case_count - determined_bits, 0.0)


def are_samples_random_enough(probabilities: Collection[float], roster: Roster) -> bool:
    return compute_log2_isolation_bound(probabilities, roster) <= MAX_LOG2_ISOLATION_PROBABILITY


def _count_enrolled_sites(roster: Roster) -> int:
    return sum(not site.is_revoked for site in roster.sites)


def are_uniform_samples_random_enough(
    sample_size: int, roster: Roster, active_site_count: int | None = None
) -> bool:
    site_count = _count_enrolled_sites(roster)
    if active_site_count is not None:
        site_count = min(site_count, active_site_count)
    probabilities = [min(sample_size / max(site_count, 1), 1.0)] * site_count
    return are_samples_random_enough(probabilities, roster)


def require_disclosure_acceptance(
    operation: str,
    sample_size: int,
    roster: Roster,
    *,
    is_accepted: bool,
    active_site_count: int | None = None,
) -> None:
    """Refuse `operation`, such as "a revert", if it may disclose updates without `is_accepted`.

    Without `active_site_count`, every enrolled site is assumed to run the job.
    """
    if is_accepted or are_uniform_samples_random_enough(sample_size, roster, active_site_count):
        return
    sites = f"{_count_enrolled_sites(roster)} enrolled sites"
    if active_site_count is not None:
        sites = f"the {active_site_count} sites that have recently run the job, of {sites},"
    raise ConfigurationError(
        f"{operation} can disclose a site's update: if sites train again from a model that they "
        "have already trained from, the two sums differ by the updates of the sites that miss one "
        f"of them. Samples of sample_size={sample_size} from {sites} do not "
        "vary enough to prevent that (samples of 600 need about 775 sites). Nothing was changed. "
        "If the members accept this, repeat the command with --accept-disclosure"
    )
