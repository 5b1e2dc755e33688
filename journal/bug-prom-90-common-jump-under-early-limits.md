# PROM-90: under an early plan, a common jump made every site an outlier

- **Found by:** An independent test of the round's arithmetic, on real processes.
- **Symptom:** After 20,000-fold growth, each site logged that it was an outlier, discarded its result and trained again.
- **Cause:** The previous round's limits were sent like final ones.
- **Fix:** They are provisional. A site that exceeds them withholds its upload and keeps its result. If the size sum shows no outlier, the leader waives them and the site uploads; otherwise it repeats them as final.
- **Privacy:** A site still evaluates one list in a run, because the final one must be equal or empty. A coordinator could always omit the limits.
- **Rejected:** Sending the measured limits as a second list would also resolve a round with both an outlier and a site between the two limits, which still aborts. It would give a lying coordinator two thresholds an attempt.
  Lower provisional limits would hold more sites back, and a held site on a slow link misses the round.
- **Cost:** One optional field in `LimitsRequest`.
- **Tests:** `test_no_site_withdraws_from_a_common_jump`, `test_site_beyond_only_the_previous_limits_uploads_after_the_size_sum`, `test_provisional_limits_withhold_the_upload_until_they_are_final`,
  `test_result_beyond_provisional_limits_is_kept_and_not_called_an_outlier`.

## What remains

An outlier beside a site between the two rounds' limits costs the attempt. There are then three classes of sites, and one list of limits makes two.

- **The limit rose.** Both sites withhold their uploads, and the anonymous histogram does not say which is which. Waiving the limits counts the outlier, and repeating them leaves out a healthy site.
  Any message that separates them gives the coordinator a second comparison of a named site's size.
- **The limit fell.** The site in between has uploaded, and its node has added that upload to a partial sum, from which nothing can be removed.

So the choice is between the abort, a wrong survivor set, and more disclosure. `test_outlier_beside_a_site_beyond_only_the_previous_limits_costs_no_attempt` is the expected failure.
