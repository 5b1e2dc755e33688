# HANG-136: every retry sampled an opened set that could not be repeated

- **Found by:** an independent test of the privacy fixes, run by a model. It is a regression from the fix of HANG-125.
- **How it showed:** With samples of 4 of 6 sites, one survivor of an opened vector restarted with another result. 8 of 8 retries sampled the opened set and aborted.
- **Cause:** The scheduler forced the opened set unless a draw had three new sites, which is stricter than the rule. It also ignored that a member had withdrawn.
- **Fix:** `RetrySampleCheck` counts a site that failed in the last attempt as unusable. The scheduler keeps a draw whose usable sites the rule permits. Otherwise it
  takes the opened set if all of it is usable, and else prefers the sites that were in no opened set, if the rule's counts can then be met. The last resort is the
  opened set, because its member may have recovered. This also covers a lost guard, a failing trainer and an absent member.
- **Rejected:** A list of unrepeatable sites in the state. It would need a rule for forgetting a trainer that recovers; with only the last attempt, retries alternate.
- **Cost:** None. The first retry may still fail, because only a withdrawal shows a changed result.
- **Test:** `test_retry_samples_spare_sites_if_the_opened_set_cannot_repeat` in `tests/deterministic/test_retries.py`.
