# TEST-7: Expected failures became tests that accept the fault

- **Found by:** A review of the tests' history.
- **How it showed:** The tests of WRONG-27, WRONG-48 and PROM-32 asserted the bad outcome or signed a limit, and the IDs were no longer listed.
- **Fix:** `tests/protocol/test_outliers.py` has the three expected failures again, and the IDs are listed again.

The loosened tests have their original workloads and limits again:

| Test | Result |
| --- | --- |
| `test_outliers_are_excluded_if_they_and_large_sites_are_a_majority` | Two of four cases are expected failures, WRONG-48 |
| `test_retry_excludes_listed_outliers_beside_large_sites`, with four small sites and three failing trainers | Five of six cases are expected failures, WRONG-48. Three further cases, in which all trainers fail, pass. |
| `test_third_of_the_sample_is_left_out_at_11000_times_the_power_mean_of_the_others` | Expected failure, WRONG-48 |
| `test_size_that_few_sites_have_is_limited`, `test_buffer_does_not_hide_an_outlier_in_a_tensor_without_a_limit` | Expected failures, WRONG-27 |
| `test_only_user_of_a_large_buffer_with_an_unknown_name_is_no_outlier`, `test_limits_are_measured_again_if_they_alone_prevent_a_version` | Expected failures, PROM-32 |

Three tests that asserted the counting of outliers are gone: `test_only_a_signed_limit_excludes_counts_near_a_large_median`, `test_medians_are_those_of_the_reporters` and
`test_large_sites_and_outliers_that_are_a_majority_set_the_median`. The signed limit that they also covered is tested in a cold start.

Not restored: the test that a calibration's sum of roots hides a count within 30%. It was an expected failure, and that sum no longer exists. The histogram's bins are documented.
