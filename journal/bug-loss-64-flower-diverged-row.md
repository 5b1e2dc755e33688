# LOSS-64: One diverged row of a Flower app's state kept the site out

- **Found by:** an independent test of the sites and adapters, run by a model. The fix of PROM-57 caused it.
- **Symptom:** An app trained one of four private rows a round, and one diverged. From the next call that read it, every call failed, also after a restart.
- **Cause:** The calls between succeeded, and the first of them deleted the earlier state.
- **Fix:** The file retains the values that NaN replaced. While calls fail, each third one gets them. Its first success is discarded;
  if the next call fails without them and the following one succeeds, they stay. All other state keeps its newest values.
- **Not chosen:** Retaining the whole earlier state. Beside a cache with missing values, two unrelated failures would then undo any number of rounds.
- **Cost:** Such an array is stored twice, and the file is written twice a call. A divergence costs four calls, and an unrelated outage up to one more.
  A repair also fills the missing values that replaced numbers in a cache; `flower-state.undone.bin` has the state before it.
- **Open:** A row that diverges in the call that creates or resizes its array has no earlier value. Zero would also overwrite the missing values of every cache.
- **Test:** `tests/adapters/test_flower_app.py`: `test_diverged_row_that_a_later_call_reads_gets_its_last_value`,
  `test_outage_replaces_no_missing_value`, and an expected failure beside them.
