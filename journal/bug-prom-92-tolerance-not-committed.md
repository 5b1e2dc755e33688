# PROM-92: a successor missed the floor that its predecessor had accepted

- **Found by:** An independent test of the round's arithmetic, on real processes.
- **Symptom:** A site with a slow downlink died during its upload, and the leader died in the publish phase. The successor aborted with `missed_floor`, after the vector was opened.
- **Cause:** Slow downlinks select the tolerance, and the leader knew them only from volatile reports.
- **Fix:** From the plan on, each phase's commit keeps `Run.has_slow_downloads`, and the opening of the vector makes it final. Committing it only then would have left the same abort after a failover in an earlier phase.
- **Cost:** A link that is proven slow at the plan and recovers during the uploads still makes that version's delta coarse.
- **Test:** `test_successor_keeps_the_tolerance_of_a_slow_site_that_has_left`.
