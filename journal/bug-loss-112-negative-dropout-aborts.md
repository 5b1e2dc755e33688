# LOSS-112: a dropout's negative value aborted the attempt

- **Found by:** An independent test of the fix of WRONG-67, on real processes.
- **Symptom:** In a large tensor's first round, one site returned a negative value and died during its upload. The attempt aborted with `missed_floor`, and the retry lacked a site that had left after `upload committed`.
- **Cause:** The decoder required the 1% accuracy for the survivors' signs, although the plan had no bits for it.
- **Fix:** A tensor that was not planned as nonnegative gets that accuracy if its bits suffice, and otherwise the absolute floor. Its signs never cause an abort.
- **Cost:** That part of [WRONG-67](bug-wrong-67-dropout-sign-and-saturated-step.md) is open again. The published `error_bound` holds.
- **Test:** `test_negative_value_of_a_dropout_causes_no_abort_in_a_large_tensors_first_round`.
