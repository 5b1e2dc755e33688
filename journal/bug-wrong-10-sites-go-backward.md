# WRONG-10: Sites that saw a lost version went backward

- **Found by:** an independent test of recovery, run by a model.
- **Symptom:** After a restore, 8 of 12 sites that had logged version 4 followed a new chain without `accept-loss`.
- **Cause:** A site logged every announced head, but stored only those that it needed.
- **Fix:** Every site verifies and stores every head, and logs it only then. An idle site waits for a random part of its
  heartbeat interval first. Storing the number unverified would save the requests, but would let a node lock sites out.
- **Test:** `tests/site/test_lost_data.py`: `test_idle_site_pins_each_head`.
- **Cost:** Two small requests and one certificate check for each idle site and version. After a loss, every site that was
  online needs `accept-loss`.
