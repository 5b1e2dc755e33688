# LOSS-19: a copy from before the first boot formed a second cluster

**Found by.** An independent test of storage, run by a model.

**How it showed.** The copy and a replica that had never run served version 0.

**Cause.** A first boot needed only a majority of new disks, which cannot tell that state from this one.

**Fix.** A first boot needs the answer of every supervisor.

**Test.** `test_copy_from_before_the_first_boot_forms_no_second_cluster` and
`test_first_boot_needs_all_replicas_and_admits_a_replaced_one`.

**Cost.** A new cluster no longer starts with a replica missing.
