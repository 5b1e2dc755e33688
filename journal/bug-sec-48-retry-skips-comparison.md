# SEC-48: A retry with another sample did not compare the base

- **Found by:** A lead from an independent check of the clients' records, by a model. It was reproduced in the deterministic
  simulator with fixed samples and an injected abort, not on real processes.
- **Symptom:** After a replacement, the first attempt sampled sites without a record of the earlier sum, and aborted. The retry
  sampled the earlier sum's sites, and opened a set that differed from it by one site.
- **Cause:** Sites compare a base during a calibration. The retry had the first attempt's scales, so it did not calibrate.
- **Fix:** A retry on a signed, repeated or restored base calibrates again if the roster is larger than the sample.
- **Test:** `test_retry_with_another_sample_compares_the_replacement`.
- **Cost:** Each such retry has a calibration, so it can take up to twice `round_seconds`, and reveals another noisy total.
- **Later:** The retry after an `update_scale_changed` abort did not calibrate, which would have discarded the corrected scales.
  It does since [HANG-89](bug-hang-89-retry-calibration-readmits-outlier.md).
