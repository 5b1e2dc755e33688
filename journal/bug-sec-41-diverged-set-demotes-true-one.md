# SEC-41 and HANG-66: The history took a diverged model for a repetition

- **Found by:** an independent test of the retry rule, run by a model.
- **Symptom:** After a wrong learning rate and a revert, the rule replayed the survivor sets of the diverged versions. It left out a live site,
  which gave that site's update to 3.1e-5, or stopped training for a sum on a model 1,269 steps away.
- **Cause:** The leader took two averages of nearly the same survivors on one base as equivalent, whatever their values. The false set then
  counted as certain, and demoted the true one that the sites reported.
- **Fix:** The inference is deleted. The history holds only sums on the base's digest, and [the sites compare values](retry-design.md#which-bases-are-equal).
  All three cases pass.
- **Test:** `test_diverged_versions_do_not_constrain_the_rounds_after_a_revert`.
- **Cost:** After a revert beyond the sites' last 256 bases, or to a version from before 0.3.0, only the first round counts the earlier sums. The
  inference covered the later rounds too; that gap is now part of SEC-11. Comparing at the leader would close it, but needs old models rebuilt from deltas.
