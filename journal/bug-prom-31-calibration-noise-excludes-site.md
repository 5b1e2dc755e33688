# PROM-31: a calibration could leave a healthy large site out of the first version

- **Found by:** An independent check of the replaced tests, run by a model.
- **Symptom:** One site has 12 million records and the others 2,000. After a calibration, its limit was below its count in 2.1% of
  4,000 trials among 7 sites, 1.1% among 8, 0.4% among 9 and 0.15% among 10.
- **Cause:** A calibration has no limit, so the large site added its full noise of half a bit, and its root dominated the sum.
- **Fix:** The [power sums](decision-power-sums.md) separate that root from the others, so its noise no longer moves its own limit. The
  noise is bounded by 0.36 bits, which cannot move 7,750 to 6,000. Its distribution keeps the deviation: 0.28 bits instead of 0.29.
- **Test:** `test_large_site_is_within_the_limit_of_a_calibration` in `tests/protocol/test_outliers.py`.
- **Cost:** That of WRONG-29.
