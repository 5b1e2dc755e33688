# LOSS-64: One diverged row of a Flower app's state kept the site out

- **Found by:** an independent test of the sites and adapters, run by a model. The fix of PROM-57 caused it.
- **Symptom:** An app trained one of four private rows a round, and one diverged. From the next call that read it, every call failed, also after a restart.
- **Cause:** The calls between succeeded, and the first of them deleted the earlier state.
- **Tried (7076613):** The file retained the values that NaN replaced, and restored them if calls twice failed without them and succeeded with them.
  An intermittent outage then [overwrote deliberate missing values](bug-wrong-46-repairs-of-nan.md), so it was withdrawn. It also missed rows that the
  round number selects, and arrays that grow.
- **Not tried:** Repeating a failed call at once with the earlier values. That runs the app's side effects twice, and a short outage still passes it.
- **Open:** The adapter sees the same state and the same failures for a diverged row, and for a missing value beside an outage.
- **Test:** `test_site_recovers_from_a_diverged_row_that_a_later_call_reads`, an expected failure.

**Closed** by [generations of the saved state](trainer-restarts.md): the earlier values are retained, and `secagg site state restore` returns to them. The test passes.
