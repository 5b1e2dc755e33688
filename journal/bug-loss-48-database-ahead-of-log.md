# LOSS-48: `recover` on a truncated log gave the other replicas fewer records

**Found by.** A model's search for further effects of LOSS-46, on real supervisors and etcd members.

**How it showed.** The chosen disk's log ended at a zeroed sector, three writes before its intact database. After the override, that replica
had the three records and the two that joined it did not. With 40 writes in between, the override failed with a timeout.

**Cause.** etcd ignores new entries up to the index that its database has applied, and never answers their requests. And until its first
snapshot, after 250 entries, a leader sends its log to a learner instead of its database.

**First fix.** The staged etcd takes a snapshot at once, so that every learner copies the database. It also writes a filler key until etcd answers,
before any write that matters. Deleting the database instead would lose the records that only it holds.

**Test.** `test_override_gives_every_replica_a_database_that_is_ahead_of_its_log`.

**What it missed.** etcd 3.5.30 raises its commit index to the database's under `--force-new-cluster`, and panics because that is beyond the
log; 3.5.16 does not. With any release, the filler took 7 s for 100 entries and gave up after 120 s. etcd also exited if the lost part had the
records of all remaining snapshots, or if the damage was in an earlier segment.

**Fix.** The override reads the applied index from the bbolt file, and appends empty entries up to it, with a record for each snapshot file
in that range. It waits for etcd's next snapshot, so that no learner replays them. It deletes the copy's segments that a snapshot covers.
The filler is gone. A search of the file's bytes for the index was rejected, because a trainer configuration can contain the key's name.

**Tests.** `test_override_starts_etcd_on_a_log_that_reaches_its_database` checks the condition on which 3.5.30 panics, and fails without the fix
on any release. So do both cases of `test_override_keeps_the_writes_of_several_snapshots_after_the_damage`. They and the first test pass on
Debian's 3.4.23, 3.5.16 and 3.5.30.

**Cost.** The code depends on bbolt's file format. Damage in an earlier segment is still refused until the last segment has a snapshot, at most
250 entries after it began.
