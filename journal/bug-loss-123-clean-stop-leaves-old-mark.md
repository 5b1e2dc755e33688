# LOSS-123: several replicas did not update their marks at a clean stop

**Found by** an independent test of 4c12207b. In 3 of 6 runs, a rollback of `data` lost the last command before a SIGTERM unnoticed.

**Cause.** Only the periodic task wrote the mark of one of several replicas.

**Fix.** `ReplicaMember` writes the acknowledged entry from its memory when it ends. It never lowers the mark of the same history, and takes no lock that a hung `data` could hold.

**Test.** `test_clean_stop_writes_the_mark`.
