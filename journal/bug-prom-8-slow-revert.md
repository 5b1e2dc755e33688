# PROM-8: `model revert` failed if a copy took over 30 s

**Found by.** An independent test of recovery, run by a model.

**Symptom.** The command timed out, and each retry began the copy again.

**Cause.** The copy ran inside the request, which a fixed timeout cancelled.

**Fix.** The copy is a task that outlives the request. The leader answers BUSY meanwhile, and the client repeats the
command until the copy ends or fails.

**Test.** `tests/coordinator/test_slow_copies.py::test_copy_of_a_base_outlives_the_requests_that_wait_for_it`.

**Cost.** `--timeout` does not bound a copy that makes progress.
