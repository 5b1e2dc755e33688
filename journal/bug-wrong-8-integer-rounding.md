# WRONG-8: integers were rounded to the wrong value

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** 3% of the values were wrong, for means up to 0.08 from a tie.
- **Cause:** The check of the floor allowed noise of 0.5 before the rounding.
- **Fix:** It allows the stated 1e-5 M or 2^-12. Steps are planned for a quarter of that.
- **Test:** `test_integers_that_resume_with_small_changes_are_the_rounded_mean` in
  `tests/protocol/test_invariants.py`.
- **Cost:** One retry when a large integer tensor resumes with much smaller changes.
