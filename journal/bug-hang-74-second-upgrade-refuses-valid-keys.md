# HANG-74: After a return to 0.2.0, the next upgrade refused valid keys

- **Found by:** An independent test of backups and upgrades, run by a model.
- **Symptom:** A replica was replaced under this release, and again after a return to 0.2.0. After the next upgrade the
  others refused it, and the cluster did not start.
- **Cause:** The fix of SEC-33 gave each certificate with a random serial number the time of issue 0. This release's files
  stay in `revocations/` during a return, so they covered certificates that 0.2.0 issued later.
- **Fix:** Such a certificate's time of issue is `notBefore` plus 25 hours, the backdating of both earlier releases.
- **Test:** `test_revocation_covers_a_random_serial_number_only_if_it_was_issued_earlier`.
- **Cost:** Certificates of earlier releases now depend on the authority's clock too: an unrecorded key from a clock that was
  ahead escapes a revocation until that time. 0.2.0 cannot issue above a revocation from a clock that was ahead.
