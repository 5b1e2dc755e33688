# PROM-139: An aggregator mirrors within its own region (partly fixed)

- **Found by:** An independent test of the core, run by a model. [PROM-133](bug-prom-133-mirrors-stay-in-their-region.md) had left the aggregators out.
- **How it showed:** Of three regions, the one with the first replica and an aggregator lost power during slow uploads. The aggregator's four sites started again and were cut off, in two of two runs.
- **Cause:** An aggregator mirrored to the next name. For the last aggregator that is the first replica, which may share its region. For the others it is an aggregator, which may too.
- **Fix:** If the distant replicas are a majority, an aggregator skips the replicas of its own region. Only the last aggregator's target changes, so no node gets more than one additional sender. The finder's script then counted all twelve sites.
- **What remains:** No node measures its distance to an aggregator, so two consecutive names can share a region. Adding the aggregators in alternating regions avoids that.
- **Rejected, by calculation:** Mirroring every aggregator's uploads to a distant replica. With nine aggregators, each of three replicas would receive four nodes' mirrors instead of one's.
  Replicas already refuse mirrors for space ([bad-day.md](bad-day.md)), and a refused mirror would then fail the loss of one aggregator, which is covered today.
- **Not built:** Each aggregator could report its nearest replica, and the leader publish those names. The deterministic simulation of the rounds has no aggregators with which to test that.
- **Test:** `test_mirrors_of_an_aggregator_leave_its_region`. Its case with two aggregators is expected to fail.
