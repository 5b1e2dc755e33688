# SEC-44: `recover` without `--version` missed a lost sum on a replacement

- **Found by:** an independent test of the retry rule, run by a model.
- **Symptom:** A recovery lost a replacement with appended rows and its version. One dropout then gave that site's update to 2.7e-5.
- **Cause:** The state kept its scales, so no calibration ran, and the sites had no sketch of the base when they reported.
- **Fix:** Every recovery requires a calibration. The case passes.
- **Test:** `test_recover_requires_a_calibration`.
- **Cost:** One calibration.
