# SEC-40: The second round after a recovery missed a sum that a revert had made

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** One dropout in the second round after a recovery, or after a nearly equal replacement, gave that site's update to 2.7e-5.
- **Cause:** Sites matched a repeated version by its number, and the earlier sum on that model was recorded under the head of a revert.
- **Fix:** That of SEC-37: [sites compare values](retry-design.md#which-bases-are-equal). Both variants of the case pass.
- **Test:** `test_repeated_version_counts_a_sum_that_a_revert_made_under_another_head`.
- **Cost:** That of SEC-37.
