# LOSS-82: the first of two recoveries displaced the second

**Found by** an independent test of the operator's tools.

**Symptom.** `recover` ran on two replicas. The second recovery served and published three versions. Its partner then lost its disk and started beside the first, which took effect.

**Cause.** A recovery entry was exempt from the rule that all replicas must answer unless a majority has a ledger.

**Fix.** An empty or copied disk counts only if the command has read it in that state. [recovery-review.md](recovery-review.md) has the options and the cost.

**Tests.** `test_first_of_two_recoveries_forms_no_cluster_with_an_emptied_disk`, `test_abandoned_recovery_beside_an_empty_disk_does_not_take_effect`, and the model.
