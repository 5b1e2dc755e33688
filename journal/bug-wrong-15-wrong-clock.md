# WRONG-15: one start with a wrong clock misdated all later records

**Found by.** An independent test of the platform, run by a model.

**Symptom.** Every later manifest and command was dated 30 days ahead.

**Cause.** They were dated by the cluster clock, which serves deadlines and never goes back.

**Fix.** They are dated by the leader's wall clock, read each time.

**Test.** `tests/integration/test_status_records.py::test_time_that_a_wrong_clock_has_stored_dates_no_record`.

**Cost.** These times need not increase across leaders. Attempt records and the `time` of a status keep the cluster
clock, so only their differences are reliable.

Since LOSS-54, `GET /v1/audit` has its list in `records`. A copy of the original case reads it there, with the same trigger and check.
