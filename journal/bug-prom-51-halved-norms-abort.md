# PROM-51: a halved learning rate aborted an attempt beside large sites

- **Found by:** an independent test of the outlier rule, run by a model. The fix of PROM-50 caused it.
- **How it showed:** 5 of 15 healthy sites had 1,500 times the others' norms. Each halving of all norms cost one attempt, `possible_outlier`.
- **Cause:** No flag lay between a 16th and a 256th of the raised limit, so the bound of the largest norm was up to 16 times too high.
- **Fix:** Flags in steps of 1.42 down to a 256th.
- **Test:** `test_halved_norms_beside_large_sites_cost_no_attempt` in `tests/protocol/test_outliers.py`. The finder's case passes.
- **Cost:** 720 bytes in each upload, which changes the one in `vectors.json`. The coordinator learns the largest size, but not its site, within 42% over that range.
