"""Each check fails when the production code has the bug that it guards against."""

import re

import pytest

from tests.deterministic import faults
from tests.deterministic import injected_bugs as bugs
from tests.deterministic.checker import ViolationError
from tests.deterministic.schedules import run_schedule

MAX_SEED_COUNT = 200
CRASHES = {"node_faults": [faults.crash]}
LOST_DISKS = {"node_faults": [faults.replace_disk, faults.crash]}
PAUSES = {"node_faults": [faults.pause]}
REPEATED_UPLOADS = {"node_faults": [faults.kill_workers_during_election]}
SLOW_LEADER = {"fault": faults.slow_down_link, "is_leader": True}
SLOW_FOLLOWER = {"fault": faults.slow_down_link, "is_leader": False}


@pytest.mark.parametrize(
    ("inject_bug", "kind", "options", "expected_pattern"),
    [
        (bugs.skip_version, "minority", {}, "P1: version gap"),
        (bugs.publish_unstored_model, "minority", {}, "P1: version .* was published when"),
        (bugs.ignore_store_revision, "minority", PAUSES, "P1: a ledger entry is skipped or"),
        (bugs.release_without_majority, "minority", {}, "ledger: .* (unreleased|no majority)"),
        (bugs.replicate_before_commit, "rival_leader", {}, "ledger: .* an uncommitted entry"),
        (bugs.broadcast_unreleased_tail, "minority", CRASHES, "ledger: .* an unreleased state"),
        (bugs.omit_entry_directory_fsync, "minority", {}, "ledger: .* (unreleased|no majority)"),
        (bugs.acknowledge_without_chain, "minority", LOST_DISKS, "ledger: .* (unreleased|no maj)"),
        (bugs.delete_entries_with_records, "minority", {}, "ledger: |P1: a released ledger"),
        (bugs.accept_duplicate_upload, "minority", REPEATED_UPLOADS, "P2: an upload is counted"),
        (bugs.ignore_sample_counts, "minority", {}, "P2: .*(differs|max_relative)"),
        (bugs.reveal_mask_key_of_survivor, "minority", {}, "P3: both share kinds"),
        (bugs.open_sum_without_one_site, "minority", {}, "small sums: .* opened a second bound"),
        (bugs.shrink_sum_set_on_failover, "minority", CRASHES, "small sums: the committed set"),
        (bugs.discard_plan_on_failover, "minority", CRASHES, "small sums: a committed plan"),
        (bugs.ignore_early_limits, "early_plan", {}, "P6: a minority fault aborted"),
        (bugs.skip_early_plan_check, "early_plan", {"late_scale": 100}, "P2: .* wrong checksum"),
        (bugs.ignore_min_survivors, "too_few_trainers", {}, "small sums: the size sum holds only"),
        (bugs.publish_too_few_survivors, "too_few_trainers", {}, "P4: .* survivor_count"),
        (bugs.refuse_valid_statement, "mixed", {}, "refusal"),
        (bugs.adopt_older_state, "minority", PAUSES, "P5"),
        (bugs.omit_directory_fsync, "minority", {}, "P6: the state names a blob"),
        (bugs.drop_checkpoints_on_failover, "minority", CRASHES, "P6: a committed upload was lost"),
        (bugs.abort_on_failover, "minority", CRASHES, "P6: a minority fault aborted"),
        (bugs.ignore_slow_replicas, "degraded", SLOW_LEADER, "P6: a minority fault aborted"),
        (bugs.ignore_slow_replicas, "degraded", SLOW_FOLLOWER, "P6: .* left out the healthy"),
        (bugs.ignore_slow_cpus, "slow_cpu", {}, "P6|liveness"),
        (bugs.ignore_completed_work, "overload", {}, "overload"),
        (bugs.keep_clock_offsets_forever, "drift", {}, "P6: a minority fault aborted"),
        (bugs.accept_outliers, "faulty_site", {}, "P2: .*(differs|max_relative)|liveness"),
        (bugs.accept_outliers, "diverging_third", {}, "P7: attempt 1 names the outliers"),
        (bugs.ignore_missed_floor, "dominant_dropout", {}, "P2: .*(differs|max_relative)"),
        (bugs.check_trailer_after_vector, "dominant_dropout", {}, "privacy: the vector was opened"),
        (bugs.ignore_changed_site_count, "idle_sites", {}, "P3: .* holds the updates of only"),
        (bugs.omit_exclusions, "faulty_site", {}, "P7: no record names"),
        (bugs.ignore_retry_rule, "revealed_abort", {}, "P3: .* isolate a site"),
        (bugs.exclude_no_reporter, "revealed_abort", {}, "liveness"),
        (bugs.disable_failover, "minority", CRASHES, "liveness"),
    ],
    ids=lambda value: getattr(value, "__name__", value if isinstance(value, str) else ""),
)
def test_schedules_find_injected_bug(inject_bug, kind, options, expected_pattern):
    def is_found(seed):
        with pytest.MonkeyPatch.context() as monkeypatch:
            inject_bug(monkeypatch)
            try:
                run_schedule(kind, seed, **options)
            except ViolationError as error:
                return any(re.match(expected_pattern, line) for line in str(error).splitlines())
        return False

    seed = next(filter(is_found, range(MAX_SEED_COUNT)), None)

    assert seed is not None, f"no schedule reported {expected_pattern!r}"
    run_schedule(kind, seed, **options)  # The same schedule passes without the bug.
