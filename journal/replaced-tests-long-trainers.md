# Tests changed with the early plan

| Test | Change |
| --- | --- |
| `test_trainer_beyond_the_report_deadline_has_timed_out` | That exclusion was the regression. `test_site_is_awaited_beyond_the_report_deadline_while_its_upload_fits` counts the same site, and `test_trainer_has_timed_out_once_its_own_upload_no_longer_fits` keeps the timeout. |
| `test_site_that_cannot_finish_does_not_hold_the_barrier[download]` | A download of 330 s can finish now, and is a case of the first test above. This one takes 600 s. |
| `test_first_attempt_ends_within_round_seconds` | It no longer permits a timed-out trainer on a fast link. |
| `test_evaluate_deadline`, three cases | `site check` no longer warns of the report deadline. The same inputs expect the site's own budget. |
| The deterministic checker: "a plan was committed before both sums were opened" | For an early plan it applies from the upload phase on. New: no upload precedes its report, no mismatch opens a vector, and no deferral opens a sum. |
| The scenario checker | It excuses one deferral in the first round. |
| `MemoryCluster`'s invariants | Report tables may be appended during the report phase, and the uploaders are final from the bound set on. |
| `_run_transient_faults` | It counts versions from the current head, which is 0 in all earlier schedules. |
| `test_table_prefetch.py`, `test_packed_shares.py`, `test_vectors.py`, `test_report_table_is_read_from_any_intact_copy` | A list of report tables replaces the single one. |

`test_idle_site_fetches_a_model_only_if_its_link_is_slow` is unchanged. With seeds 0 to 9, its world left out a live trainer twice under the report deadline, and never now.
