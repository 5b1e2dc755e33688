# SEC-46: healthy skew discloses power sums of counts in main runs (open)

- **Found by:** a model's review of the changed tests. The first fix of WRONG-38 had shrunk a test's large site from 12 million records to 200,000.
- **How it shows:** With 12 million, the main run after a calibration has power sums of counts. Among 10 similar sites, they lower the error of
  an [estimate](decision-power-sums.md) of the count of a site that missed the calibration from 12% to 5%. That was not measured again for skewed counts.
- **Cause:** Every run after a skewed one has them.
- **Why it is open:** Without them, a minority's counts passed their limit (WRONG-38), which is worse. Omitting them from the first main run alone would only delay the disclosure by a round.
  The [counts with equal sums](bug-wrong-38-growing-counts.md) show that the sum of roots and the plain sum cannot replace them.
- **Test:** `test_only_a_calibration_sums_the_powers_of_healthy_counts` in `tests/protocol/test_count_privacy.py` has both workloads. The original one is an expected failure.
