# HANG-126: A site with a late first call was never counted if values changed by over 2,500

- **Found by:** an independent test of the fix of WRONG-71, run by a model.
- **Symptom:** All sites changed each value by 10,000. One site filled a cache in its late first call, lost its state and
  its process, and was in none of 37 versions.
- **Cause:** Without an upload, the reference of an unchecked call was a change of 1 in each value.
- **Fix:** Such a call's state is [provisional](provisional-state.md), and is compared with the next base. An outdated
  upload no longer fails more than one call.
- **Test:** `tests/site/test_call_outcomes.py`: `test_first_call_without_a_verdict_is_compared_with_the_next_base`,
  `test_repeated_size_is_left_to_an_attempt`.
- **Cost:** Tasks read a provisional state until the next call. Two small durable writes for a site's first upload.
