# PROM-45: Two trailers could differ by fewer than `min_organizations` organizations

- **Found by:** a test run by a model, which saw a difference of 4 organizations under `min_organizations = 5`.
- **Cause:** The fix of HANG-11 required only 2 organizations after a trailer, in every federation. Release 0.2.0 promised `min_organizations`.
- **Fix:** The requirement falls only as far as the known set's organizations force it to: those with one site cannot all lose it and leave
  `min_organizations` among the survivors. There the old promise and progress exclude each other, as in HANG-11.
- **Test:** `test_trailers_differ_by_every_organization_that_can_lose_a_site`.
- **Cost:** As in 0.2.0, a federation that can spare fewer than `min_organizations` sites waits for an absent survivor, or for `retry allow`.
