"""Checks of the promises P1 to P7 over a recorded history. Each violation is one line of text.

The simulator, the deterministic tests, the demo and the benchmarks all call `check_history`.
A check applies to the events that a runner has recorded, so a runner may omit any type of event.
Only `benchmarks/promise_check` has checks of its own, so that it stays independent.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from secagg.protocol.operations import AbortReason
from secagg.simulation.records import history as events
from secagg.simulation.records.causes import RecordedCauses
from secagg.simulation.records.history import History
from secagg.simulation.records.isolation import can_isolate_sites
from secagg.simulation.records.outlier_checks import check_outliers
from secagg.simulation.records.site_durations import DurationIndex, Interval
from secagg.simulation.workload.scenario import Scenario

ACCURACY_FLOOR, SLOW_LINK_ACCURACY_FLOOR = 1e-5, 1e-4
_SLOW_ROUND_FRACTION = 1 / 8
"""A link counts as slow from a third of the upload window, and may be measured at half its rate."""
_MIN_CHANGED_SITES = 3
RECOVERY_SECONDS = 10.0
"""Time after the end of a fault in which its replicas may not be able to vote yet."""


@dataclass(frozen=True)
class Limits:
    replica_count: int
    min_survivors: int
    max_attempt_seconds: float = math.inf
    accuracy_floor: float = ACCURACY_FLOOR

    @property
    def majority_size(self) -> int:
        return self.replica_count // 2 + 1


def select_accuracy_floor(scenario: Scenario, round_seconds: float) -> float:
    """Only a link that is slow for a download and an upload at 32 bits may cost accuracy."""
    if tolerance := scenario.merge_settings().get("tolerance"):
        return float(tolerance)
    megabits = 32e-6 * scenario.model.parameters
    for link in scenario.links:
        seconds = megabits / link.down_mbps + megabits / link.up_mbps
        if seconds / min(link.rate_range or [1.0]) > _SLOW_ROUND_FRACTION * round_seconds:
            return SLOW_LINK_ACCURACY_FLOOR
    return ACCURACY_FLOOR


def check_history(history: History, limits: Limits) -> list[str]:
    causes = RecordedCauses(
        history,
        _list_outage_attempts(history, limits),
        DurationIndex(history, _list_fault_intervals(history, 1, RECOVERY_SECONDS)),
        limits.min_survivors,
    )
    checks = (
        ("P1", _check_chain(history)),
        ("P1", _check_durability(history, limits)),
        ("P2", _check_averages(history, limits)),
        ("P3", _check_shares(history)),
        ("P3", _check_retries(history)),
        ("P3", _check_changed_sites(history)),
        ("P4", _check_outcomes(history, limits)),
        ("P5", _check_read_order(history)),
        ("P6", _check_fault_tolerance(history, causes)),
        ("P7", check_outliers(history, causes.excused_attempts)),
        ("run", (event.message for event in history.list_events(events.RunFailed))),
    )
    return list(dict.fromkeys(f"{name}: {text}" for name, texts in checks for text in texts))


def _check_chain(history: History) -> Iterator[str]:
    digests: dict[int, set[bytes]] = defaultdict(set)
    for read in history.list_events(events.VersionRead):
        digests[read.version].add(read.manifest_digest)
    for seen in history.list_events(events.ManifestSeen):
        digests[seen.manifest.version].add(seen.manifest_digest)
    published = [record.version for record in history.list_records() if record.version]
    highest_version = max([0, *digests, *published])
    for chain in history.list_events(events.ChainListed):
        for version, digest in enumerate(chain.manifest_digests):
            digests[version].add(digest)
        if len(chain.manifest_digests) <= highest_version:
            yield f"version {highest_version} was published and later disappeared"
    for version in range(1, highest_version + 1):
        if version not in digests and version not in published:
            yield f"version gap: version {version} is missing below version {highest_version}"
        if len(digests.get(version, ())) > 1 or published.count(version) > 1:
            yield f"version {version} changed after it was published"
    for version, manifest in history.get_manifests().items():
        if version - 1 in digests and manifest.previous_digest not in digests[version - 1]:
            yield f"version {version} does not link to version {version - 1}"
    for lost in history.list_events(events.BlobLost):
        yield f"no replica holds blob {lost.digest.hex()} of version {lost.version}"


def _check_durability(history: History, limits: Limits) -> Iterator[str]:
    holders: dict[tuple[int, bytes], set[str]] = defaultdict(set)
    observed_attempts = set()
    for event in history.events:
        if isinstance(event, events.PublicationObserved):
            observed_attempts.add(event.attempt)
        elif isinstance(event, events.BlobsListed) and event.attempt not in observed_attempts:
            for digest in event.digests:
                holders[event.attempt, digest].add(event.replica)
    for version, manifest in history.get_manifests().items():
        for blob in manifest.blobs:
            replicas = holders[blob.attempt, blob.digest]
            if blob.attempt in observed_attempts and len(replicas) < limits.majority_size:
                yield (
                    f"version {version} was published when blob {blob.digest.hex()} was on "
                    f"replicas={sorted(replicas)}, expected at least {limits.majority_size}"
                )


def _check_averages(history: History, limits: Limits) -> Iterator[str]:
    manifests = history.get_manifests()
    uploads = {(event.run, event.site) for event in history.list_events(events.UploadStarted)}
    for audit in history.list_events(events.VersionAudited):
        if absent := [site for site in audit.survivors if (audit.run, site) not in uploads]:
            yield f"version {audit.version} lists sites={absent}, which never uploaded"
        if len(set(audit.survivors)) != manifests[audit.version].survivor_count:
            yield (
                f"version {audit.version} counts {manifests[audit.version].survivor_count} sites, "
                f"but lists {len(set(audit.survivors))} distinct survivors"
            )
    for accuracy in history.list_events(events.AccuracyMeasured):
        error_bound = manifests[accuracy.version].error_bound
        if not accuracy.max_abs_error <= error_bound:
            yield (
                f"version {accuracy.version} differs from the average of its survivors by "
                f"{accuracy.max_abs_error:.3g}, expected at most error_bound={error_bound:.3g}"
            )
        if accuracy.drifted_count:
            yield f"version {accuracy.version} changes {accuracy.drifted_count} untouched values"
        if accuracy.has_wrong_sign:
            yield f"version {accuracy.version} has a sign that no survivor returned in that tensor"
    yield from _check_accuracy_floor(history, limits.accuracy_floor)
    for record in history.list_records():
        if record.abort_reason is AbortReason.CHECKSUM_MISMATCH:
            yield f"attempt {record.attempt} summed honest uploads to a wrong checksum"


def _check_accuracy_floor(history: History, default_floor: float) -> Iterator[str]:
    for accuracy in history.list_events(events.AccuracyMeasured):
        floor = accuracy.accuracy_floor or default_floor
        if not accuracy.max_relative_error <= floor:
            yield (
                f"version {accuracy.version} has max_relative_error="
                f"{accuracy.max_relative_error:.3g}, expected at most {floor}"
            )


def _check_shares(history: History) -> Iterator[str]:
    self_mask_bits: dict[bytes, int] = defaultdict(int)
    mask_key_bits: dict[bytes, int] = defaultdict(int)
    for reveal in history.list_events(events.SharesRevealed):
        survivors = int.from_bytes(reveal.survivors, "little")
        self_mask_bits[reveal.run] |= survivors
        mask_key_bits[reveal.run] |= int.from_bytes(reveal.participants, "little") & ~survivors
    for run, bits in self_mask_bits.items():
        if exposed := bits & mask_key_bits[run]:
            positions = [index for index in range(exposed.bit_length()) if exposed >> index & 1]
            yield f"both share kinds of positions={positions} were revealed in run {run.hex()}"
    digests: dict[tuple[bytes, int], bytes] = {}
    for upload in history.list_events(events.UploadReceived):
        first_digest = digests.setdefault((upload.run, upload.site), upload.upload_digest)
        if first_digest != upload.upload_digest:
            yield f"site {upload.site} sent two vectors under the masks of run {upload.run.hex()}"


def _list_opened_vectors(history: History) -> dict[tuple[int, bytes], set[frozenset[int]]]:
    """Return the survivor sets whose vector a member helped to open, by base version and model."""
    runs = {item.run for item in history.list_events(events.SharesRevealed) if item.opens_vector}
    site_sets: dict[tuple[int, bytes], set[frozenset[int]]] = defaultdict(set)
    for proposal in history.list_events(events.SurvivorsProposed):
        if proposal.run in runs:
            site_sets[proposal.base_version, proposal.base_model_digest].add(proposal.survivors)
    return site_sets


def _check_retries(history: History) -> Iterator[str]:
    for (base_version, _), site_sets in _list_opened_vectors(history).items():
        if can_isolate_sites(list(site_sets)):
            yield f"the sums that were opened for version {base_version + 1} isolate a site or two"


def _check_changed_sites(history: History) -> Iterator[str]:
    for accuracy in history.list_events(events.AccuracyMeasured):
        if 0 < (count := accuracy.changed_site_count) < _MIN_CHANGED_SITES:
            yield f"version {accuracy.version} holds the updates of only {count} site(s)"


def _check_outcomes(history: History, limits: Limits) -> Iterator[str]:
    audits = {audit.attempt: audit for audit in history.list_events(events.VersionAudited)}
    for audit in audits.values():
        if len(audit.survivors) < limits.min_survivors:
            yield (
                f"version {audit.version} has survivor_count={len(audit.survivors)}, "
                f"expected at least min_survivors={limits.min_survivors}"
            )
    fault_intervals = _list_fault_intervals(history, 1, RECOVERY_SECONDS)
    for event in history.list_events(events.AttemptEnded):
        record = event.record
        if record.version is None and record.attempt in audits:
            yield f"attempt {record.attempt} aborted, but its version was published"
        seconds = record.ended_at - record.opened_at
        is_disturbed = _overlaps_any((record.opened_at, record.ended_at), fault_intervals)
        is_late = seconds > limits.max_attempt_seconds and (record.version or not is_disturbed)
        if is_late or (record.version and event.deadline and record.ended_at >= event.deadline):
            yield f"attempt {record.attempt} ended after {seconds:.1f} s, past its deadline"
    read_times = history.get_first_read_times()
    outages = _list_fault_intervals(history, limits.majority_size, 0.0, counts_degraded=False)
    for start, stop in outages:
        for version, manifest in history.get_manifests().items():
            if start < manifest.published_at and read_times.get(version, math.inf) < stop:
                yield f"version {version} was published without a majority of replicas"


def _check_read_order(history: History) -> Iterator[str]:
    highest_versions: dict[int | str, int] = {}
    for read in history.list_events(events.VersionRead):
        highest = highest_versions.get(read.site, 0)
        if read.version < highest:
            yield f"site {read.site} read version {read.version} after version {highest}"
        highest_versions[read.site] = max(highest, read.version)


def _check_fault_tolerance(history: History, causes: RecordedCauses) -> Iterator[str]:
    audits = {audit.run: audit for audit in history.list_events(events.VersionAudited)}
    survivor_sets = {run: set(audit.survivors) for run, audit in audits.items()}
    for upload in history.list_events(events.UploadCommitted):
        if upload.run in audits and upload.site not in survivor_sets[upload.run]:
            version = audits[upload.run].version
            yield f"version {version} lost the committed upload of site {upload.site}"
    fault_intervals = _list_fault_intervals(history, 1, 0.0)
    for record in history.list_records():
        is_disturbed = _overlaps_any((record.opened_at, record.ended_at), fault_intervals)
        if record.abort_reason and record.attempt not in causes.excused_attempts:
            prefix = f"attempt {record.attempt} aborted with {record.abort_reason}"
            if is_disturbed:
                yield f"{prefix} although only a minority of replicas had failed"
            elif record.attempt in causes.plans:
                yield f"{prefix} although no replica had failed"
    for audit in audits.values():
        if sites := causes.list_cut_off_sites(audit):
            yield f"version {audit.version} omits the live sites={sites}"


def _list_outage_attempts(history: History, limits: Limits) -> set[int]:
    outages = _list_fault_intervals(history, limits.majority_size, RECOVERY_SECONDS)
    return {
        record.attempt
        for record in history.list_records()
        if _overlaps_any((record.opened_at, record.ended_at), outages)
    }


def _list_fault_intervals(
    history: History,
    min_replica_count: int,
    recovery_seconds: float,
    *,
    counts_degraded: bool = True,
) -> list[Interval]:
    """Return the maximal intervals in which at least `min_replica_count` replicas were faulty."""
    end_times = {event.fault_index: event.time for event in history.list_events(events.FaultEnded)}
    faults = [
        (fault.time, end_times.get(fault.fault_index, math.inf) + recovery_seconds, fault.replicas)
        for fault in history.list_events(events.FaultInjected)
        if counts_degraded or not fault.is_degradation
    ]
    times = sorted({moment for start, stop, _ in faults for moment in (start, stop)})
    intervals: list[Interval] = []
    for moment, next_moment in itertools.pairwise(times):
        faulty = {name for start, stop, names in faults if start <= moment < stop for name in names}
        if len(faulty) >= min_replica_count:
            is_continuation = bool(intervals) and intervals[-1][1] == moment
            intervals.append((intervals.pop()[0] if is_continuation else moment, next_moment))
    return intervals


def _overlaps_any(interval: Interval, others: list[Interval]) -> bool:
    return any(start <= interval[1] and interval[0] <= stop for start, stop in others)
