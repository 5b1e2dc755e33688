# HANG-81: a common jump beside large sites stops training (open)

- **Found by:** an independent test of the outlier rule, run by a model. The fix of WRONG-39 caused it.
- **How it showed:** Eight healthy sites had norms of 1 (five sites), 62, 307 and 500. A 20-fold learning rate aborted with `possible_outlier`. Every retry listed the largest site and aborted with `retry_rule`.
- **Cause:** Such sizes show an upper cluster in one run and none in the next. That run was held to 7,000 typical norms from before the jump.
- **Test:** `test_common_jump_beside_large_sites_excludes_no_site` in `tests/protocol/test_outliers.py`.
