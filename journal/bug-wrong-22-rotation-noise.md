# WRONG-22: rotation changed untouched values without a narrow survivor

- **Found by:** an independent test of the sites, run by a model.
- **How it showed:** After the slow site restarted, a tenth of a rotated tensor's untouched values changed.
- **Cause:** Undoing the rotation spread the noise, and only a narrow survivor or a slow download caused a
  dead zone.
- **Fix:** Rotation was removed with the split upload.
- **Test:** `test_untouched_values_keep_their_bytes_when_the_narrow_site_drops` in
  `tests/protocol/test_invariants.py`.
- **Cost:** None beyond that removal.
