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
