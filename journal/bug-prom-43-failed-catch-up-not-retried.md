# PROM-43: A catch-up delta that failed once was never computed again

- **Found by:** A model developer's reading of the code and fault runs.
- **Symptom:** In a unit test, a worker refused a catch-up delta for good after one unavailable read. Every later site with that version would
  download more, which a slow link may not manage within the round.
- **Cause:** Every failure was cached until the version was replaced, so that requests could not repeat the work.
- **Fix:** An unavailable peer or a disk error is cached for one liveness timeout. Other failures, such as a version without a delta, still stand.
- **Test:** `test_catch_up_is_computed_again_after_a_transient_failure`. It was not shown on real processes.
- **Cost:** On a full disk, a worker can repeat each requested computation once in each liveness timeout, one at a time.
