"""Checks the record of a run: each version against exact arithmetic, and the cost of each bug."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from fractions import Fraction

import numpy as np

from benchmarks.site_bugs.trainer import BUGS, COUNTED, Arrays, compute_model_digest, compute_result

CLONE = "clone"
"""A copy of the site's directory runs too. Unlike `BUGS`, this needs a second process."""
OUTCOMES = {name: bug.outcomes for name, bug in BUGS.items()} | {CLONE: ("duplicate_identity",)}
ACCURACY = Fraction(1, 100_000)

_to_fractions = np.frompyfunc(lambda value: Fraction(float(value)), 1, 1)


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
    models: list[Arrays] = field(default_factory=list)
    survivors: list[list[str]] = field(default_factory=list)
    base_digests: dict[str, list[tuple[int, str]]] = field(default_factory=dict)
    """For each site, the version and the digest of the model in each call of its trainer."""
    attempts: list[Attempt] = field(default_factory=list)
    injections: list[Injection] = field(default_factory=list)
    restart_count: int = 0


def list_violations(record: Record) -> list[str]:
    violations = [*_check_bases(record), *_check_duplicates(record)]
    for version in range(1, len(record.models)):
        violations += _check_version(record, version)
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


def _check_version(record: Record, version: int) -> Iterator[str]:
    """No bug may change a survivor's update, so the expected value ignores the bugs."""
    base, model = record.models[version - 1 : version + 1]
    results = [compute_result(base, site_id, version - 1) for site_id in record.survivors[version]]
    weights = np.array([result.sample_count for result in results], object)
    for name, values in model.items():
        base_values = _to_fractions(base[name].ravel())
        updates = _to_fractions([result.model[name].ravel() for result in results]) - base_values
        magnitude = weights @ abs(updates).max(axis=1) / weights.sum()
        errors = abs(
            _to_fractions(values.ravel()) - base_values - weights @ updates / weights.sum()
        )
        if any(errors > ACCURACY * magnitude + _to_fractions(np.spacing(abs(values.ravel())))):
            yield f"version {version}: tensor {name} has error={float(errors.max()):.3g}"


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
