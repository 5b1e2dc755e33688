# HANG-67: After a restore, the last site to return stayed `result_changed`

- **Found by:** an independent test of the retry rule, run by a model.
- **Symptom:** All five sites had trained again, but every attempt aborted for the one that returned last. `status` asked for missing sites.
- **Cause:** Changed results were accepted for one attempt. The other four replaced their fingerprints in it, and never counted as changed again.
- **Fix:** The acceptance stays in the state until the next vector is opened on that base. The case passes. If only changed sites are left out,
  the abort says so.
- **Test:** `test_changed_result_of_a_late_site_is_accepted_with_the_others` and `test_refusal_names_no_missing_site_if_a_result_has_changed`.
- **Cost:** One field in the state.
