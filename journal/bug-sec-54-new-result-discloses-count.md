# SEC-54: a new result in an equal set gives the site's count (open)

- **Found by:** a model's attempt to fix [HANG-99](bug-hang-99-diverged-call-stops-small-sample.md), which has the numbers.
- **How it shows:** An attempt opens only its trailer. One site restarts, trains to another result, and is counted in the retry with the same survivors.
  The control of HANG-99 showed that sequence on real processes. The count was solved from two such trailers in process only.
- **Cause:** `result_changed` protects only opened vectors, and the weighted magnitudes are exact multiples of the count, as in SEC-25.
- **Why it is open:** No fix was built, for lack of time. Refusing the new result would stop a small federation after any such restart. Private noise
  in the magnitudes of a site that sends a second result is the option to try.
- **Test:** `test_new_result_of_one_site_in_an_equal_set_does_not_give_its_count` in `tests/protocol/test_count_privacy.py` is an expected failure.
