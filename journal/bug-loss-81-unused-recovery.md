# LOSS-81: an unused recovery discarded later versions at a cold start

**Found by** an independent test of the operator's tools.

**Symptom.** `recover` ran on a stopped replica at version 2. The other two returned and published version 8. After a power loss the recovered replica started first, and the cluster served version 2.
The prompt of `restore` also did not name the replicas that had not answered.

**Cause.** A recovery entry outranked every entry without its ID, and only a serving majority rejected it.

**Fix and cost.** See [recovery-review.md](recovery-review.md). Both commands share one prompt.

**Tests.** `tests/cluster/test_recovery_review.py`, `test_cold_start_ignores_a_recovery_that_has_not_seen_a_write`, `test_restore_discards_no_version_of_a_replica_that_did_not_answer`, and the model.
