# WRONG-14: after `recover`, `status` showed old attempts

**Found by.** An independent test of recovery, run by a model.

**Symptom.** With 1,000 earlier attempts, `status` named no failing site any longer.

**Cause.** A record expires 1,000 numbers later, so those before the jump remain, and clients read only the first 1,000.

**Fix.** The client reads to the end and keeps the newest 1,000, which also corrects clusters that were recovered by
0.2.0.

**Test.** `tests/integration/test_status_records.py::test_status_shows_the_attempts_after_a_recovery`.

**Cost.** Each recovery still leaves up to 1,000 records, and `status` reads one more page for them.
