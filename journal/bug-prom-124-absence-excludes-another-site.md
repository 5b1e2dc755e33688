# PROM-124: One absence excluded another site permanently

- **Found by:** An independent test of the fix of WRONG-48, on real processes.
- **Symptom:** Nine sites had constant norms from 0.001 to 20. After one failed call at the seventh, no version counted the ninth.
- **Cause:** The absence lowered the limit for one round. The trimmed median then omitted the excluded site, and so reproduced that limit.
- **Fix:** That mechanism is removed; see [outlier-medians.md](outlier-medians.md).
- **Cost:** WRONG-48 is open as before that fix.
- **Test:** `test_one_absence_excludes_no_site_from_later_versions`.
