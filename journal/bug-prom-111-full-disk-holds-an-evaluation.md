# PROM-111: One site with a full disk held a scheduled evaluation for its whole timeout

- **Found by:** An independent check of the promises, run by a model.
- **How it showed:** The evaluation waited 123 s for a site that rounds left out at once.
- **Cause:** The task waited for the job's own verification of the version, which repeats after each disk error.
- **Fix:** The task verifies the version itself, so the error reaches it and the site withdraws.
- **Cost:** None.
- **Test:** `test_site_with_a_full_disk_does_not_hold_an_evaluation`.
