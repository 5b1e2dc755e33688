# PROM-1: healthy samples aborted with `possible_outlier`

- **Found by:** an independent test of scale, run by a model.
- **How it showed:** 10 of 35 attempts aborted.
- **Cause:** In a large sample only the limit bounded the largest site, and the limit was 26% below the
  refused size.
- **Fix:** Blinded flags tell whether any site exceeds each of nine fractions of the limit. That limit is part
  of the encoding, which all survivors share, so a coordinator cannot aim the flags at one site.
- **Test:** `test_varying_share_of_large_sites_is_no_possible_outlier` in `tests/protocol/test_outliers.py`.
- **Cost:** 576 trailer bytes. The coordinator learns the largest size within 1.4 times near the limit, and
  within 16 to 256 times far below it.
