# PROM-91: one straggler made two of three rounds miss the floor

- **Found by:** An independent test of the round's arithmetic, on real processes.
- **Symptom:** A site that dominated a tensor was cut off in every round, and 6 of 8 rounds aborted with `missed_floor`.
- **Cause:** Any late upload cleared the extra bits, although this one was late at every width.
- **Fix:** The margin ends only if a late upload lacks fewer bytes than the margin added to it, or if too few uploads arrive. The bits of all tensors go before those of the concentrated ones, and a retry's own bits clear nothing.
  The first miss now marks the concentrated tensors, instead of the second (K74). The case misses once in 8 rounds.
- **Cost:** After a single miss, the tensors that the dropouts reduced far more than the rest keep up to 8 more bits.
- **What remains:** The first miss. No sum shows before it that one site dominates a tensor, and guarding every tensor against that costs 8 bits on every link.
- **Tests:** `test_straggler_that_trains_a_head_alone_costs_one_attempt`, `test_late_upload_removes_the_extra_bits_only_if_they_are_its_cause`, `test_first_miss_marks_only_its_tensor`.
