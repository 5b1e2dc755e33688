# WRONG-66: in a private task, one NaN zeroes the site's other values

- **Found by:** a review of private tasks, and then an independent test of the arithmetic, both by models.
- **How it showed:** Three evaluators returned `days=200` and a NaN under a name that the request did not list. The result was 21 ± 20 instead of 600.
- **Cause:** The function's process validated the whole result, and a private task hides any failure as zeros.
- **Fix:** A private call carries the signed names. The process ignores all other names, and validates each signed one by itself. An invalid value gives zeros for
  that name only, and the site's log names it.
- **A consequence that needed a second change:** A diverged candidate with a NaN loss would then have added 0 beside the baseline's true loss, and looked best.
  So a metric that is missing or invalid for one model is now zeros for all models of that site. That also corrects missing names, which had this fault before.
- **Cost:** A private result is encoded twice.
- **Tests:** `test_invalid_value_of_a_private_call_omits_no_other_name` in `tests/site/test_functions.py`, and the test of missing arrays in `tests/protocol/test_task_privacy.py`.
