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

## What remains

- **A smaller divergence.** The built attempt, a revert after the next call's rejection, caused LOSS-113. [provisional-state.md](provisional-state.md) has the other options.
- **Tasks read a provisional state.** A second built attempt gave a task's snapshot the last state that was not provisional. It hid a diverged state of 1e12. But after three healthy late calls, the task read no state at all
  instead of the third. A site that is always late would be evaluated with untrained local layers for ever, which is a wrong answer without any bug at the site. It was discarded.
  Before the next version, the site has no scale that separates the two: an update of 1e9 on a base of 0.01 is healthy in `test_first_call_without_a_verdict_is_compared_with_the_next_base`.
