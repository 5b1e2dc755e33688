# LOSS-115: a restore took effect over stores of an earlier release that it had not read

**Found by** a review of the known issues.

**Symptom.** `restore` ran on one replica while the others were stopped. They served on with 0.3.0. After their upgrade, they gave up their stores for the restored history.

**Cause.** A migrating replica accepted any unused recovery entry. The review of a recovery compares ledgers, and such a store has none.

**Fix.** A replica with an etcd log gives it up only if the recovery records that its operator accepted the loss of an unknown number of versions, and the log has not been written since.
Otherwise it waits, and names the step that keeps the stores and the one that discards them. `guard.json` could not decide instead: its count of versions is a lower bound, omits commands, and is absent before 0.3.0.

**Cost.** A restore on a replica without such a store needs a manual step on each of the others. The comparison uses two machines' clocks: a clock that is ahead costs that step, and one that is behind by more than the time served hides the writes.
The store is still kept in `before-ledger-*` then.

**Test.** `test_restore_discards_no_store_that_its_operator_has_not_given_up`.
