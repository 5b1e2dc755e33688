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
"""

import math
from collections import Counter

from secagg.errors import ConfigurationError
from secagg.protocol.membership import Roster

COVERED_SUM_COUNT = 256
"""The number of sums over constant inputs that the bound must cover."""
MAX_LOG2_ISOLATION_PROBABILITY = -40


def compute_log2_isolation_bound(sample_size: int, roster: Roster) -> float:
    """Bound the probability that a combination of the covered sums holds only two organizations.

    It assumes an honest leader, that every enrolled site is connected, and that a third of the
    sites drop out, independently of the sample. The module's docstring derives it.
    """
    site_counts = Counter(site.organization for site in roster.sites if not site.is_revoked)
    site_count = site_counts.total()
    if site_count <= sample_size:
        return 0.0
    isolated_count = sum(count for _, count in site_counts.most_common(2))
    determined_count = max(2 * site_count // 3 - COVERED_SUM_COUNT - isolated_count, 0)
    pair_count = max(math.comb(len(site_counts), 2), 1)
    match_probability = max(sample_size, site_count - sample_size) / site_count
    log2_case_count = math.log2(COVERED_SUM_COUNT * pair_count * (site_count + 1))
    return min(log2_case_count + determined_count * math.log2(match_probability), 0.0)


def require_disclosure_acceptance(
    operation: str, sample_size: int, roster: Roster, *, is_accepted: bool
) -> None:
    """Refuse `operation`, such as "a revert", if it may disclose updates without `is_accepted`."""
    bound = compute_log2_isolation_bound(sample_size, roster)
    if is_accepted or bound <= MAX_LOG2_ISOLATION_PROBABILITY:
        return
    site_count = sum(not site.is_revoked for site in roster.sites)
    raise ConfigurationError(
        f"{operation} can disclose a site's update: if sites train again from a model that they "
        "have already trained from, the two sums differ by the updates of the sites that miss one "
        f"of them. Samples of sample_size={sample_size} from {site_count} enrolled sites do not "
        "vary enough to prevent that (samples of 600 need about 775 sites). Nothing was changed. "
        "If the members accept this, repeat the command with --accept-disclosure"
    )
