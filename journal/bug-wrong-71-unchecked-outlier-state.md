# WRONG-71: A diverged state survived if the site missed the limits

- **Found by:** an independent test of rounds, run by a model.
- **Symptom:** A site that was restarted or paused between its report and the limits continued from a state of 1e12. So
  did one whose update of 1e300 could not be encoded.
- **Cause:** The state was final when the call returned, and only an `outlier` withdrawal undid it.
- **Fix:** The state is committed before the upload. An unencodable update is rejected like an outlier. A call that gets
  no verdict is compared with the site's last upload. See [the design](state-commit.md). A second test showed that a
  first call after the upgrade had no such reference; its state is now [provisional](provisional-state.md).
- **Test:** `tests/site/test_call_outcomes.py`: `test_call_without_a_verdict_is_compared_with_the_last_upload`;
  `tests/site/test_reports.py`: `test_unencodable_update_fails_its_call_and_is_trained_again`.
- **Cost:** A healthy call that is not counted, and is over 2,500 times as large as the site's last upload, loses its
  state. One case is open; see [LOSS-113](bug-loss-113-outliers-revert-healthy-states.md).
