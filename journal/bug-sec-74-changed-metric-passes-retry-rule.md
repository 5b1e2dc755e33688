# SEC-74: a changed metric passed the retry rule

- **Found by:** an independent test of the privacy fixes, run by a model.
- **How it showed:** After an opened vector, one site restarted and returned the same update with another loss. The two sums gave that site's change exactly.
- **Cause:** The fingerprint covered the count, the norms and the first 4,096 values. It also missed a later change that keeps the norms, as sign updates do.
- **Fix:** A site stores its finite metrics with the fingerprint, and sends those whenever it repeats that update. The fingerprint has a second half over all trained
  values. A stored fingerprint of 0.4.0 is compared with the first half.
- **Rejected, by reasoning:** Hashing the metrics. A site learns only from the plan which are summed, so a metric such as the training time would make a deterministic
  trainer withdraw. Worse, three changed metrics would count as three changed results, and the next retry would accept one site's changed update among them.
- **Cost:** One BLAKE3 pass over the trained model before each report, in a worker thread: 20 ms of CPU for 25 million float32 values. `guard.bin` holds the site's own metrics, and grows by up to about 75 kB.
  Earlier rounds whose metrics exceed 64 KiB together count as unknown results.
- **Not covered:** The round that an upgrade from 0.4.0 interrupts. If three updates have changed and only one of these sites' metrics, the sums show that change.
- **Tests:** `test_repeated_update_keeps_the_metrics_of_its_first_report` in `tests/deterministic/test_retries.py`, and `tests/site/test_repeated_results.py`.
- **A regression,** found by an independent test: the stored metrics also replaced corrected ones in a retry before which no vector had opened, so a version had the loss 750.5 instead of 2.
  They now apply only where a changed update would be refused (`test_repeated_update_has_its_new_metrics_if_no_vector_was_opened`).
