# WRONG-45: `status --json` paired a version with the next version's digest

- **Found by:** An independent test of the coordinator's core, run by a model.
- **Symptom:** With rounds of a second, 13 of 90 reports had a `head_digest` that was not that of `head_version`, which looks like a fork.
- **Cause:** The two fields came from two requests.
- **Fix:** Both come from one manifest.
- **Test:** `test_head_digest_belongs_to_the_head_version_after_a_publication`. The original case has no such report in 50.
- **Cost:** None.
