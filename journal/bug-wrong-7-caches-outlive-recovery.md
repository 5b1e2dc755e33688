# WRONG-7: an aggregator served a discarded version

**Found by.** An independent test of scale, run by a model.

**Symptom.** After `recover --version`, a running aggregator returned the discarded manifest under the reused number.

**Cause.** Its cache of recent pages was keyed by the version number.

**Fix.** The key is the head's digest. The catch-up cache in memory is cleared when `first_prunable_attempt` changes,
which each recovery raises. Record reads carry that value, and a replica whose store predates it refuses them. Checked
and left: catch-up files, rebuilt models and views are keyed by digest; `compaction.bin` names its chain; the cursors of
repair and pruning end with a replica's core, which a rejoin restarts; the scrub may start anywhere.

**Test.** The three tests on a recovery in `tests/coordinator/test_catalog.py`.

**Cost.** None.

**Replaced.** A process now exits when the recovery nonce changes, so the catch-up cache has no key, and record reads carry the nonce; see
`incarnations.md`. `test_running_aggregator_follows_each_restore_of_one_backup` replaces the test of the catch-up cache.
