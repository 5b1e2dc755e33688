# Tests of the coordinator that measured sizes replaced

Paths are under `tests/deterministic/` unless they start with `tests/`.

## Harness

| Change | Reason |
| --- | --- |
| `checker.py`: the floor uses only this version's M, not the larger of two | Stricter. |
| `checker.py`: the retry check compares the sets of one round, not of all equivalent models | Nothing compares models; a repeated base needs signed acceptance. |
| `workload.py`: changes are negative | A nonnegative tensor gets more bits, and is never narrow. `test_wide_attempts.py` uses the old sign. |
| `schedules.py`: `faulty_site` and `changed_scale` allow no abort | Stricter. |
| `test_schedules.py::test_faults_reach_every_phase` has one diverging site | Only a run with an outlier has the phase `limits`. |
| `tests/support/fault_scripts.py`: `wait_for_upload_phase` is `wait_for_training`; likewise two waits in `test_base_changes.py` and `test_retries.py` | The faults hit while sites train, as before. That is now the phase `report`. |
| `tests/faults/test_failing_disks.py::test_nothing_is_acknowledged_*` fails the disks during slow uploads; `test_no_sum_opens_*` fails them during training | If fsync fails during training, the report table is not stored and no upload starts. |
| `injected_bugs.py`: `defer_no_upload` is `exclude_no_reporter` | The same bug in the new mechanism. |
| `injected_bugs.py`: `ignore_min_survivors` expects the check of the size sum | That check fails first. `publish_too_few_survivors` reaches the check of P4. |

## Deleted

| Test | Replacement in `test_retries.py`, unless named |
| --- | --- |
| The rule across reverts and replacements: `test_rule_follows_*` (4), `test_revert_to_a_repeated_version_*`, `test_nearly_equal_replacement_*`, `test_survivors_on_an_unrecognized_*`, `test_small_federation_waits_for_a_dropout_after_reset_rows`, `test_edit_without_records_*`, `test_history_does_not_permit_*`, `test_retry_with_another_sample_*`, `test_reported_sum_outlasts_*`; in `test_base_changes.py` both `*_counts_as_revealed` | `test_repeated_base_is_refused_unless_the_authority_accepts_the_disclosure`. **With acceptance, these sums are no longer protected.** |
| Its liveness: `test_rule_ends_after_*`, `test_history_of_a_frozen_model_*`, `test_diverged_versions_do_not_constrain_*`, `test_extension_of_the_head_*`, `test_waiver_during_the_lookup_*` | `test_dropout_after_an_accepted_base_costs_no_attempt_and_no_other_site`, `test_all_sites_count_after_a_return_*` |
| The survivor search and trailer sets: `test_sample_holds_a_set_*`, `test_leader_avoids_an_equal_set_*`, `test_retry_covers_a_failing_site_*` | `test_retry_repeats_the_opened_set_or_differs_by_three_sites`, `test_retry_leaves_out_sites_before_the_size_sum`; combinations of sums are in `tests/protocol` |
| Held uploads: `test_held_upload_counts_*`, `test_held_uploads_do_not_block_*`, `test_dropout_after_an_early_release_*` | `test_upload_after_a_replacement_outlasts_its_site_and_its_node`, `test_small_staging_area_counts_every_upload` |
| `test_result_that_no_opened_vector_holds_may_change_after_a_revert` | `test_result_that_no_opened_vector_holds_may_change` |
| `test_leader_learns_a_forgotten_sum_from_the_sites[False]`, an expected failure without any record | None. The other case now lets the members open the vector, because they record no trailer. |
| `test_common_jumps.py::test_identical_aborts_double_the_interval_of_calibrations` | `test_federation_waits_for_an_outlier_in_every_attempt_and_then_resumes` |
| `test_known_outliers.py::test_recovery_keeps_the_limits` | No limit is stored. The `diverging_third` schedules exclude outliers from a cold start. |
| `tests/coordinator/ingest/test_state.py::test_uploads_that_are_not_addable_*` | `test_uploads_are_verified_once_while_the_sum_is_invalid` |

## Changed outcomes

The first six follow from limits that have no memory, from the report deadline, and from the end of held uploads. They are losses.

| Test | Before | Now |
| --- | --- | --- |
| `test_outlier_retries.py::test_outliers_are_excluded_if_they_and_large_sites_are_a_majority` | Sites at 40 times the new median were left out; at 6 times, an expected failure | `test_large_sites_and_outliers_that_are_a_majority_set_the_median`: both count, unless `max_update_norm` is signed; at 10,000 times they are left out |
| `test_outlier_retries.py::test_retry_excludes_listed_outliers_beside_large_sites`, two cases of 4 small, 2 large and 3 huge counts | The huge counts were left out | They count unless `max_sample_count` is signed: `test_only_a_signed_limit_excludes_counts_near_a_large_median`. The retry test has 5 small sites instead. |
| `test_outlier_retries.py::fail_one_attempt` | Three small sites fail, which aborted | All sites fail. Without only those three, the large sites are the median and a version holds them: `test_medians_are_those_of_the_reporters` |
| `test_known_outliers.py::test_limits_are_measured_again_*` | Half of the sites at 5,000 times the norm counted in a retry | They count at once at 2,000 times; at 5,000 times the federation waits until `admitted_update_norm` is signed |
| `test_calibration_deadline.py`, now `test_first_attempt.py` | Expected failure; the slow site could be left out | Passes; trainers that ignore the report deadline can be left out too. No attempt may abort, as before: after the report deadline, only reporters that can still upload count toward `min_survivors`. |
| `tests/faults/test_retry_rule.py::test_retry_leaves_out_*` | A dropout before its upload cost a retry no attempt | One before its report costs none; one after the plan costs one |
| `tests/faults/test_retry_rule.py::test_status_names_*` | No violation | The simulator's new check reports the exposure that `retry allow` accepted; no other violation is allowed |
| `test_mirrors.py::test_round_is_delayed_*_without_a_mirror` | Delayed, and the site was lost | Delayed; the shorter upload can be repeated in time |
| `test_wide_attempts.py` | A retry was wide | A nonnegative model is wide |
| `test_promise_limits.py::test_round_reveals_one_kind_*` (still an expected failure) | A scale abort caused the retry | A missed floor causes it |
| `test_common_jumps.py`, `test_outlier_retries.py` | One or two aborts after a jump | None |

These expected failures are ordinary tests: HANG-83, HANG-99, PROM-48, PROM-73, PROM-83, TEST-5, and PROM-54 at 1.3 Mbps; it remains at 1.2 Mbps.
The unnamed site of PROM-25 passes for the first site, and stays an expected failure for the last.

## Independent check

Compared with the diff by a model that wrote none of it. The five losses are real, and stand: the issue orders limits from the same attempt's medians, and a report deadline.
The mirror test is a control, and still shows the delay. The deleted tests of repeated models follow the issue.

`wait_for_training` broke `tests/faults/test_failing_disks.py::test_nothing_is_acknowledged_without_a_writable_majority`: with a failing `fsync` no upload started, and both cases timed out.
Its disks now fail during the uploads, and no upload at all may be acknowledged. `test_no_sum_opens_until_a_majority_has_stored_the_reports` keeps the fault during training.
The reviewer wrote these two, so nobody else has checked them.
