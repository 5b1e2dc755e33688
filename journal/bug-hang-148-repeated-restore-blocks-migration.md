# HANG-148: a repeated `restore` beside stores of 0.3.0 left the other replicas waiting

**Found by** an independent test of a0f5b8ca, of which it was a regression.

**Cause.** The first run moves its store away, so the second records no acceptance of unread versions. The peers read only the newest recovery entry.

**Fix.** `restore` and `recover` keep the command log, so the peers search the whole chain for the latest acceptance (`find_discard_time`). Its time still excludes a store that has run since.

**Cost.** A migrating replica reads the chain once for each unused recovery that it meets.

**Test.** `test_repeated_restore_keeps_the_acceptance_of_the_first`.
