"""Checks the record of a run: the versions with the simulator's checker, and each bug's cost."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from benchmarks.site_bugs.trainer import BUGS, COUNTED, Arrays, compute_model_digest, compute_result
from secagg.administration.queries.client import Version
from secagg.simulation.records.checker import Limits, check_history
from secagg.simulation.records.history import History, UploadStarted
from secagg.simulation.records.oracle import PlaintextUpdate, measure_accuracy

CLONE = "clone"
"""A copy of the site's directory runs too. Unlike `BUGS`, this needs a second process."""
OUTCOMES = {name: bug.outcomes for name, bug in BUGS.items()} | {CLONE: ("duplicate_identity",)}


@dataclass
class Attempt:
    number: int
    base_version: int
    abort_reason: str | None
    exclusions: dict[str, str]
    """Site IDs to reasons."""


@dataclass
class Injection:
    bug: str
    site_id: str
    version: int
    """The base version on which the bug occurred."""
    recovered_version: int
    """The first later version that holds an update of the healthy site."""
    status_text: str
    """The output of `secagg status` after that version."""


@dataclass
class Record:
    limits: Limits
    models: list[Arrays] = field(default_factory=list)
    versions: list[Version] = field(default_factory=list)
    base_digests: dict[str, list[tuple[int, str]]] = field(default_factory=dict)
    """For each site, the version and the digest of the model in each call of its trainer."""
    attempts: list[Attempt] = field(default_factory=list)
    injections: list[Injection] = field(default_factory=list)
    restart_count: int = 0


def list_violations(record: Record) -> list[str]:
    violations = [*_check_bases(record), *_check_duplicates(record)]
    violations += check_history(_create_history(record), record.limits)
    for injection in record.injections:
        violations += _check_injection(record, injection)
    return violations


def _check_bases(record: Record) -> Iterator[str]:
    digests = list(map(compute_model_digest, record.models))
    for site_id, calls in record.base_digests.items():
        for version, digest in calls:
            if version < len(digests) and digest != digests[version]:
                yield f"{site_id} trained on other values than those of version {version}"


def _check_duplicates(record: Record) -> Iterator[str]:
    """A restart must not pass for a clone."""
    cloned = {
        (attempt.number, injection.site_id)
        for injection in record.injections
        if injection.bug == CLONE
        for attempt in list_attempts(record, injection)
    }
    for attempt in record.attempts:
        for site_id, reason in attempt.exclusions.items():
            if reason in OUTCOMES[CLONE] and (attempt.number, site_id) not in cloned:
                yield f"attempt {attempt.number} names {site_id}, which has no clone, as {reason}"


def _create_history(record: Record) -> History:
    """No bug may change a survivor's update, so the expected values ignore the bugs.

    The runs are not observed. A base version stands for its runs, and a call for its upload.
    """
    history, site_ids = History(), list(record.base_digests)
    for index, calls in enumerate(record.base_digests.values()):
        for base_version, _ in calls:
            history.append_event(UploadStarted(b"%d" % base_version, index))
    for base_version, listed in enumerate(record.versions[1:]):
        base, model = record.models[base_version : base_version + 2]
        survivors = map(site_ids.index, listed.survivor_ids)
        run = b"%d" % base_version
        history.append_version(listed.manifest, listed.manifest_digest, run, survivors)
        results = [compute_result(base, site_id, base_version) for site_id in listed.survivor_ids]
        updates = [PlaintextUpdate(base, result.model, result.sample_count) for result in results]
        history.append_event(measure_accuracy(base_version + 1, base, model, updates))
    return history


def list_attempts(record: Record, injection: Injection) -> list[Attempt]:
    return [
        attempt
        for attempt in record.attempts
        if injection.version <= attempt.base_version < injection.recovered_version
    ]


def _check_injection(record: Record, injection: Injection) -> Iterator[str]:
    site_id, outcomes = injection.site_id, OUTCOMES[injection.bug]
    prefix = f"{injection.bug} at {site_id} on version {injection.version}"
    attempts = list_attempts(record, injection)
    if len(aborts := [item.abort_reason for item in attempts if item.abort_reason]) > 1:
        yield f"{prefix} cost {len(aborts)} attempts: {aborts}"
    reasons = {item.exclusions[site_id] for item in attempts if site_id in item.exclusions}
    reasons.discard("retry_rule")  # After an abort, the leader may leave out a healthy site.
    named_reasons = reasons.intersection(outcomes)
    if not named_reasons and (reasons or COUNTED not in outcomes):
        yield f"{prefix} has reasons={sorted(reasons)}, expected one of {outcomes}"
    lines = [line for line in injection.status_text.splitlines() if site_id in line.split()]
    for reason in named_reasons:
        if not any(reason in line for line in lines):
            yield f"{prefix}: status does not name the site with reason={reason}"
