# Tests replaced with the measured sizes: vector, outliers, encoding

All paths are in `tests/protocol/`. Throughout, history arguments (`scales`, `calibrate`, previous magnitudes) are gone, the floor uses only this version's M, and explicit `dropped_bits`
became `narrow_positions` under the production planner. Every test of `test_outliers.py` now allows one attempt instead of up to four. Tests that were only renamed are not listed.

| Deleted or changed | Replacement |
| --- | --- |
| outliers: `count_limit_lies_between…`, `large_site_among_small_ones…`, `large_site_is_within_the_limit_of_a_calibration`, `several_large_sites…consecutive_runs` | `limit_lies_between_healthy_skew_and_an_outlier`, `large_sites_among_small_ones_are_counted`. Limits have no noise, so trials are not repeated. |
| `outlier_in_the_sum_is_found…`, `alliance_counts_raise_no_alarm`, `one_tiny_update_leaves_room…`, `largest_sizes_do_not_overflow` | `outlier_of_any_size_is_left_out`, `alliance_counts_need_no_wait…`, `one_tiny_update_excludes_no_other_site`, `largest_sizes_have_no_limit` |
| `size_that_few_sites_have_is_limited` | `absurd_size_that_few_sites_have_is_left_out`. **Looser:** such a size now has the count's limit. |
| `sizes_above_the_limit_do_not_raise_it…`, `two_buggy_sites…of_five` (WRONG-29) | `minority_of_outliers_does_not_raise_the_limit`. Its cases in which all sites exceed the old limit are a common jump, now counted. |
| `site_that_withdraws_a_sent_update…`, `retry_keeps_its_power_sums…`, `trailer_sums_sizes…apart` | Mechanism deleted; integer and float sizes: `limit_lies_between…` |
| `many_tensors_do_not_sharpen…` | The same for the bound sum, in `test_count_privacy.py` |
| `only_site_that_trains_a_head_on_unscaled_targets…` | **Changed outcome:** the case with 100,000 times the norm signs `admitted_update_norm`. |
| `third_of_the_sample_is_left_out_beside_diverse_counts` | **Looser:** 11,000 times the reporters' median, not the healthy sites' power mean |
| `buffer_does_not_hide…without_a_limit` (WRONG-27, xfail) | `…that_no_other_site_changes` for `arr_1`, and for larger changes of the other two. **At 1e5 those two are counted:** `change_that_a_buffers_only_user_could_make_is_counted_and_reported`. The counter beside them is 1e12, not 1e6. |
| `only_user_of_a_large_buffer…` (PROM-32, xfail) | `signed_limit_admits_the_only_user_of_a_large_buffer`. **By default it is still left out.** |
| xfails of WRONG-38, 39, 48 (half), HANG-46, 81, PROM-67, SEC-54, SEC-25 (float) | The same tests without the mark |
| count_privacy: `only_a_calibration_sums_the_powers…`, `calibration_hides_the_count…` (SEC-46) | `size_sum_holds_nothing_but_the_bins…`, `sums_hide_the_count_of_the_only_small_site`. **Weaker than the second:** the bin gives that count within 19%, not 30%. |
| encoding: `100_fold_jump…`, `larger_jump_aborts…`, `step_below_resolution…`, `tensor_resumes…`; progress: `one_round_with_a_high_total_count…`, `tensor_may_fall_by_any_factor…` | `sum_at_its_bound_is_published_at_any_scale`, `cold_start_and_any_jump_or_fall_cost_no_attempt`, `pareto_counts…` |
| `sum_that_may_wrap…`; invariants: `sum_near_its_range…` | `values_that_cancel_are_published`, `sum_beyond_the_plan_is_refused…`, `sum_at_its_bound…` |
| `every_modulus_meets_its_floor`, and `modulus_bits` elsewhere | `signed_tolerance_is_the_floor_on_any_link`, `tenfold_tolerance_saves…`, a signed `tolerance` |
| `first_change_below_every_ulp…`, `tensor_that_changes_by_ulps…` | `tensor_that_changes_by_a_few_ulps_is_published`, without any abort |
| `flipped_bit_never_changes_published_version` | A flip may also pass in the unused or lowest bits of a high word; the version must still be identical. |
| `float_mean_meets_floor`, `boolean_tensor…` | They sign `min_changed_sites = 1`, as few of their sites change a value. |
| `large_constant…`, `narrow_uploads_publish_when_a_third…`, `identical_sparse_updates…`, `delta_steps_of_narrow_uploads…` | Larger or negative tensors, so that the planner narrows them |
| progress: `large_tensors_are_wide_only…` | `retry_plans_eight_more_bits…`, `floor_is_relative_to_the_survivors_in_a_retry_too` |
| precision: all three | `equal_sites_meet_the_floor_when_a_third_drops`, `largest_site_of_a_small_sample_may_vanish…`, `slow_class_of_the_alliance_uploads_under_21_bits` |
| `word_vectors.json` | Regenerated for format 4 by the second implementation; the delta's vectors are unchanged. |

## Independent check

Compared with the diff by a model that wrote none of it. The four looser outcomes of the outlier rule and the 19% bin follow from the design that the issue orders, and stand.
The replacement for the flipped bit still requires an identical version. The other replacements are as strict or stricter, with one gap:
`one_round_with_a_high_total_count…` and the tests of falls showed that a fall costs later rounds no attempt, and nothing showed that for falls from dropouts.
`test_attempts.py::TestFloorMargin` now does, after a fix. `sum_at_its_bound…` missed subnormal steps of narrow sites; `subnormal_updates_of_slow_sites_meet_the_floor` covers them.
