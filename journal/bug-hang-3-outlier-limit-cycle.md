# HANG-3: a site near the limit left and entered alternate attempts

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** Attempts alternated
  between too large and too small.
- **Cause:** Each abort derived steps and limits from its own survivors, and those limits selected the other
  set.
- **Fix:** The limits of a site that withdrew an already sent update do not rise on that base. Holding every
  site's limits down was rejected: it would leave healthy sites out after a common jump.
- **Test:** `test_site_that_withdraws_a_sent_update_is_not_admitted_again_on_that_base` in
  `tests/protocol/test_outliers.py`.
- **Cost:** The state record stores limits instead of sums.
