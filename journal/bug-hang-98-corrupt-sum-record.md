# HANG-98: a corrupt record of a known sum stops `recover --version`

- **Found by:** A model's reading of the leader's retries, then reproduced on a single replica's real processes with a revert to that sum's base.
- **Symptom:** With one corrupt copy, the restart repaired the record. With both, `recover --version` failed, and its message recommended `recover`.
  The leader also opened no attempt on that base.
- **Cause:** `_rewrite_state` required every record in `secagg/revealed/DIGEST/`.
- **Fix:** It skips a corrupt record and leaves it in the store. The leader reads the range again before the first attempt.
- **Unchanged on purpose:** The leader's wait. Without the survivor set it cannot apply the retry rule, so the authority must decide, as for lost evidence.
  The log names the record, `status` names `secagg retry allow`, and that command ended the wait in the same run.
- **Cost:** None.
- **Test:** `test_return_to_an_earlier_version_leaves_a_corrupt_sum_record_to_the_leader`.
