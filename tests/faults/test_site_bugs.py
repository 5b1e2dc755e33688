"""A short form of benchmarks/site_bugs, and violations injected into its record."""

import copy

import numpy as np

from benchmarks.site_bugs.check import OUTCOMES, list_attempts, list_violations
from benchmarks.site_bugs.run import record_run


def find_injection(record, bug):
    return next(item for item in record.injections if item.bug == bug)


def change_one_value(record):
    record.models[-1]["weight"][0] += np.float32(1e-6)


def discard_update_beside_constant_row(record):
    record.models[-1]["transitions"] = record.models[-2]["transitions"]


def omit_survivor(record):
    record.versions[3].survivor_ids.pop()


def change_base(record):
    record.base_digests["site-01"].append((2, "0" * 64))


def abort_twice(record):
    attempt = list_attempts(record, find_injection(record, "nan"))[0]
    attempt.abort_reason = "scale"
    record.attempts.append(attempt)


def misname_reason(record):
    injection = find_injection(record, "hang")
    for attempt in list_attempts(record, injection):
        attempt.exclusions[injection.site_id] = "missed_deadline"


def exclude_healthy_site(record):
    injection = find_injection(record, "held_gil")
    list_attempts(record, injection)[0].exclusions[injection.site_id] = "disconnected"


def name_site_without_clone(record):
    record.attempts[0].exclusions["site-01"] = "duplicate_identity"


def omit_from_status(record):
    find_injection(record, "nan").status_text = "Version: 1"


EXPECTED_VIOLATIONS = {
    change_one_value: "has max_relative_error",
    discard_update_beside_constant_row: "has max_relative_error",
    omit_survivor: "version 3 has max_relative_error",
    change_base: "trained on other values",
    abort_twice: "attempts",
    misname_reason: "expected one of ('training_timed_out',)",
    exclude_healthy_site: "has reasons=['disconnected']",
    name_site_without_clone: "which has no clone",
    omit_from_status: "status does not name",
}


def test_each_bug_costs_at_most_one_attempt(tmp_path):
    record = record_run(tmp_path / "federation", seed=1, bugs=list(OUTCOMES), replica_count=1)

    assert list_violations(record) == []
    assert len(record.injections) == len(OUTCOMES) and record.restart_count > 0
    for inject_violation, expected_text in EXPECTED_VIOLATIONS.items():
        inject_violation(changed_record := copy.deepcopy(record))
        assert any(expected_text in item for item in list_violations(changed_record)), expected_text
