"""Divides the noise budget among the narrow uploads, shortly before they end.

The plan gives every narrow site the same share, and the round would wait for the one whose link was
slowest this time. Instead, all of them keep sending bit planes. Sites beyond the planned slice use
less than their share, so the late ones may stop before it. The leader commits each site's limit as
soon as the noise at those limits is within the plan's.

The limits hold whatever happens afterward. A site cannot retract a slice, and stops before the
planned one only at its limit. So a limit beyond the planned slice is never more than the site has
reported, and a site of which the leader knows nothing is counted at the planned slice.
"""

import bisect
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import replace

from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.view import RunView
from secagg.protocol.vector.bit_planes import BitPlanes
from secagg.protocol.vector.noise import Noise, compute_noise, compute_truncation_noise
from secagg.protocol.wire import list_positions

_LEAD_HEARTBEATS = 2.5
"""A report's age plus the time until the site has its limit. It sends slices meanwhile."""


def plan_slice_limits(
    run: RunView, planes: BitPlanes, presence: Presence, awaited_positions: Collection[int]
) -> bytes | None:
    """Return the limits by position, or None if the uploads are not yet that far."""
    upload_format, planned_count = run.upload_format, planes.planned_slice_count
    lead_seconds = _LEAD_HEARTBEATS * run.attempt.settings.heartbeat_seconds
    limits = {}
    for position in filter(upload_format.is_narrow, list_positions(run.uploaders)):
        report = presence.get_report(run.context.sample[position])
        offset = report.upload_offset if report.run == run.state.digest else 0
        offsets = upload_format.list_slice_offsets(position)
        # The site completes a slice that it has begun.
        begun_count = bisect.bisect_left(offsets, offset, hi=planes.slice_count)
        expected_count = planned_count
        if position in awaited_positions:
            expected_offset = offset + lead_seconds * report.upload_rate
            expected_count = bisect.bisect_left(offsets, expected_offset, hi=planned_count)
        limits[position] = max(begun_count, expected_count)
    planned_limits = dict.fromkeys(limits, planned_count)
    budget = list(map(compute_noise, _list_site_counts(run, planes, planned_limits)))
    noises = list(map(compute_truncation_noise, _list_site_counts(run, planes, limits)))
    errors, max_errors = _select_largest_errors(noises), _select_largest_errors(budget)
    if errors.total > max_errors.total or errors.bound > max_errors.bound:
        return None
    return bytes(limits.get(position, 0) for position in range(run.context.size))


def _list_site_counts(
    run: RunView, planes: BitPlanes, limits: Mapping[int, int]
) -> list[Counter[int]]:
    """Return the sites by dropped bits, for each block phase and each set that may be the worst."""
    counters = [0] * planes.counter_count
    for position, limit in limits.items():
        for index in planes.list_counter_indexes(run.upload_format.get_phase(position), limit):
            counters[index] += 1
    results = []
    for counts in planes.list_site_counts(counters):
        counts[0] += int(run.uploaders.sum()) - len(limits)
        results.append(counts)
        # The dither is wider if only the sites that drop the most bits survive.
        for min_bits in sorted(counts)[1:]:
            subset = Counter({bits: count for bits, count in counts.items() if bits >= min_bits})
            if subset.total() >= run.context.policy.min_survivors:
                results.append(subset)
    return results


def _select_largest_errors(noises: list[Noise]) -> Noise:
    """The decoder does the same for the blocks of a tensor."""
    return replace(
        max(noises, key=lambda item: item.expected),
        bound=max(item.bound for item in noises),
        dead_zone=max(item.dead_zone for item in noises),
    )
