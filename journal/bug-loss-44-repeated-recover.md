# LOSS-44: a repeated `recover` passed beside a more recent disk

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** `recover` ran at version 3 while the replica with version 8 was down. The operator started that one and repeated the
command, which passed. `recover` at version 8 was refused instead, and the cluster restarted at version 3.

**Cause.** Disks were ordered by generation first, and the first command had raised it. `restore` compared only the first disk in that order.

**Fix.** An override records the order of its source, and keeps that order until it has a second member. A restored backup has none, so it is
compared by its version. Because `recover` can now pass beside a higher generation, it asks the peers for theirs and exceeds it.

**Test.** `test_override_that_nobody_joined_is_only_as_recent_as_its_source`.

**Cost.** `recover` asks the peers twice, which takes 3 s longer if one is silent.
