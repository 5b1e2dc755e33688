# SEC-57: Too few held uploads left an avoidable difference of one or two sites

- **Found by:** An independent test of the retry rule, run by a model.
- **Symptom:** With 6 sites, a leader failover aborted a replacement's round in 2 of 5 runs. The new leader had found a safer set than the one
  that its predecessor would have published.
- **Cause:** Nodes held only the uploads of the covering sites. A small sample cannot spare those of several possible sets, and the best remaining set may lack another site.
- **Fix:** With several possible sets and at most 10 participants, nodes hold every upload, so the exhaustive search sees every set.
  Of 150 random histories each at 6 to 9 sites, 14 to 25 had an avoidable small difference, and now none. At 12, 16 and 30 sites none had one.
  Doing so for a single set too changed the aborts in SEC-52's test, and is not needed.
- **Test:** `test_deferred_sites_leave_no_avoidable_small_difference`.
- **Cost:** Nodes hold about two more uploads at most on average, which widens PROM-78. In a larger sample, a failover can still cost an attempt if the retry is safer.
