# HANG-1: retries after a change of scale aborted indefinitely

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** Up to 31
  aborts in a row.
- **Cause:** An abort forgot the published magnitudes, and planned steps that allowed only a 3-fold fall. In a
  new sample, one of many heads nearly always fell further.
- **Fix:** The published magnitudes stay part of the floor, a retry centers its steps, and the third attempt
  makes every tensor wide; see [wide-tensors.md](wide-tensors.md).
- **Test:** `test_version_follows_within_three_attempts` and
  `test_retry_publishes_if_only_narrow_sites_survive_again` in `tests/protocol/test_progress.py`.
- **Cost:** A third attempt has 64 bits a value, so slow sites may miss it. A magnitude that differs between
  samples by more than the wide range can still need a fourth.
