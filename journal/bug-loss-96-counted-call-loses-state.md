# LOSS-96: A counted call's state was undone

- **Found by:** an independent test of rounds, run by a model.
- **Symptom:** A site uploaded, was an outlier in a retry, and was counted in a later retry. Its next call had no state.
- **Cause:** Each `outlier` withdrawal undid the call for good, although the site kept the sent update.
- **Fix:** The update carries its call's verdicts. A rejection moves the state back to the pending directory, and the
  next upload commits it again. The process is replaced only once no retry can use the update. See [the
  design](state-commit.md).
- **Test:** `tests/site/test_call_outcomes.py`: `test_last_verdict_decides`; `tests/site/test_reports.py`:
  `test_state_is_committed_before_each_upload_and_retained_with_a_sent_update`.
- **Cost:** The commit precedes the upload: a few fsyncs for a trainer that saves.
- **The case:** The original script passed with the fix, but lost its trigger when idle sites stopped counting toward the
  medians. In an adapted copy, two sites that train on one record lower the median instead. It fails on 0.4.0, and passes now.
