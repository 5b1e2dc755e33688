# LOSS-90: the scrub omitted the newest entry, the start entry and `released`

**Found by.** An independent test of the replicated core.

**How it showed.** In a paused cluster, one bit of the newest entry flipped on each replica in turn. Nothing repaired it, and the next restart waited.

**Cause.** The scrub covered only the chain and the other jobs' states.

**Fix.** It also covers the released entry, a later stored one with its states, the start entry and both copies of `released`. The last two
tell a rebuild that the disk has a whole chain, so they are rewritten only while no entry is damaged. The model check has a
counterexample without that order (`MARK_WHOLE_CHAIN`). The supervisor rewrites a damaged `rejected-recoveries`.

**Cost.** The newest entry gets a second copy within 5 s.

**Test.** `test_scrub_repairs_every_file_that_a_restart_needs`.
