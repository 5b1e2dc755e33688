# SEC-54: a new result in an equal set gives the site's count (open)

- **Found by:** a model's attempt to fix [HANG-99](bug-hang-99-diverged-call-stops-small-sample.md), which has the numbers.
- **How it shows:** An attempt opens only its trailer. One site restarts, trains to another result, and is counted in the retry with the same survivors.
  The control of HANG-99 showed that sequence on real processes. The count was solved from two such trailers in process only.
- **Cause:** `result_changed` protects only opened vectors, and the weighted magnitudes are exact multiples of the count, as in SEC-25.
- **Tried:** Each site adds private noise of up to 2^-10 to each weighted magnitude. The common divisor then gave the count in 0 of 30 federations instead of 30.
  But the change of those magnitudes, divided by the change of the plain sum of norms, still gave it with a median error of 5% for Gaussian updates.
- **Why it is open:** That noise removes only the exactness, and changes the trailer of every main run. It was not tested further, for lack of time.
  Refusing the new result would stop a small federation after any such restart.
- **Test:** `test_new_result_of_one_site_in_an_equal_set_does_not_give_its_count` in `tests/protocol/test_count_privacy.py` is an expected failure.
