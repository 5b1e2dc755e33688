# HANG-55: Restart after revert stops training

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** After a revert in a small federation, a site that restarts between aborted attempts can withdraw as
  `result_changed`, and training stops with all sites live.
- **Cause:** The site stores its result's fingerprint when an upload starts, even if no sum with that result is opened.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
