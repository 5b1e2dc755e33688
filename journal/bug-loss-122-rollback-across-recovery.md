# LOSS-122: several replicas ignored their marks after a rollback to before a recovery

**Found by** an independent test of 4c12207b. Three replicas served version 2 after they had published version 5.

**Cause.** The entry IDs of two histories are not comparable, so a mark with other recovery IDs was ignored.

**Fix.** A disk counts as a copy if the mark's recovery IDs strictly include those of each of its entries (`_precedes_recovery`). Every later `recover` or `restore` adds a random ID,
so neither they nor an undo or a return to 0.4.0 meet the condition. A rule in `list_rolled_back_names` was rejected: it would compare with the cluster's head,
and would also read `data/disk-evidence`, which a downgrade keeps.

A return to 0.3.0 and a second upgrade give a ledger without recovery IDs, beside the old mark. So the migration of an etcd store deletes the mark.

**Limit.** A snapshot from before the migration looks like such a return, and the marks do not reveal it (LOSS-94).

**Tests.** `test_mark_reveals_only_a_disk_from_before_its_recovery` and `test_migration_deletes_the_mark_from_before_a_downgrade`.

A further independent test returned `data` to snapshots from between `recover` and the restart. The head is then the recovery entry, for which `plan_rebuild` ignored all evidence of a rollback.
It now waits if a majority of the disks lack entries that they have acknowledged under that recovery's own IDs, empty ones included. A summary has both the stored record and a mark of a later recovery.
At first that mark replaced the record, which hid its evidence against two peers, as one more independent test showed. A repeated `recover` ends the wait, because that has a new ID. The model has no marks. `test_used_recovery_does_not_take_effect_again_after_a_rollback` shows it.
