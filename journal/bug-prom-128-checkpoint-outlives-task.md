# PROM-128: A task's checkpoint stayed on the disks after its end

- **Found by:** An independent test of the fix of LOSS-95, which caused it.
- **How it showed:** A replica that was stopped during a task kept the masked sum and the encrypted shares for an hour. 11 of 39 failover trials left files.
- **Cause:** A process deleted only the blobs that it had seen in an earlier state. The fallback was the age limit of candidate models.
- **Fix:** Each checkpoint blob starts with its task's ID. Every 30 s a node deletes those of tasks that have a record.
- **Rejected on reading the code:** A shorter age limit, or deleting whatever the state does not name. A blob is stored before its commit, and a node's state can lag, so both can delete a copy that the leader has counted.
- **Test:** `test_replica_that_missed_the_end_of_a_task_deletes_its_checkpoint`.
- **Cost:** One directory listing every 30 s instead of 300 s, and one more copy of each blob in the leader's memory while it is encoded. A task that a recovery has discarded has no record, so the hour still applies to it.
- **A second test** showed that a quarantined copy, and what a killed writer leaves, escaped the sweep. It now lists every file of that directory.
