# LOSS-56: `recover` passed beside a more recent disk with a corrupt `guard.json`

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** One replica lagged at version 3, one lost its disk, and the third had version 8 and a flipped bit in `guard.json`. `recover`
  on the first succeeded and lost five versions. After an earlier override, `recover` on the third refused and named the first.
- **Cause:** A peer without a guard state reported an unusable disk, which was not compared. Its own disk ranked as generation 0.
- **Fix:** Such a peer reports that it has a log, and `recover` and `restore` refuse beside it. Its generation is unknown, so `recover` on
  it compares the store's newest version with the peers, as `restore` does for a backup. The admission rule does not use the new field.
- **Test:** `test_recover_prefers_a_later_disk_whose_guard_state_is_corrupt`. Both of the original cases continue at version 8.
- **Cost:** This fix caused LOSS-61 and LOSS-62, whose fix replaces the comparison of `recover`.
