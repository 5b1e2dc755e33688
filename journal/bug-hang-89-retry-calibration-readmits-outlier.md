# HANG-89: A retry's calibration readmitted an outlier

- **Found by:** An independent test of the sites, run by a model. It is a regression of SEC-48's fix.
- **Symptom:** After a replacement, with a roster larger than the sample, every attempt aborted with `possible_outlier`.
- **Cause:** The retry calibrated so that new sites compare the base, and that calibration replaced the limit that the abort had lowered.
- **Fix:** Such a calibration adopts neither sizes nor scales. It can therefore follow a scale abort too, which closes that part of SEC-11. The case passes.
- **Test:** Both cases of `test_retry_with_another_sample_compares_the_replacement`.
- **Cost:** On such a base, the retry after a scale abort has a calibration.
