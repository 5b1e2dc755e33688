# LOSS-48: `recover` on a truncated log gave the other replicas fewer records

**Found by.** A model's search for further effects of LOSS-46, on real supervisors and etcd members.

**How it showed.** The chosen disk's log ended at a zeroed sector, three writes before its intact database. After the override, that replica
had the three records and the two that joined it did not. With 40 writes in between, the override failed with a timeout.

**Cause.** etcd ignores new entries up to the index that its database has applied, and never answers their requests. And until its first
snapshot, after 250 entries, a leader sends its log to a learner instead of its database.

**Fix.** The staged etcd takes a snapshot at once, so that every learner copies the database. It also writes a filler key until etcd answers,
before any write that matters. Deleting the database instead would lose the records that only it holds.

**Test.** `test_override_gives_every_replica_a_database_that_is_ahead_of_its_log`.

**Cost.** One write for each override. A log that ends early adds about 7 s for each 100 missing entries. After 120 s the command
refuses and changes nothing.

**Remainder.** etcd 3.5.30 exits on such a disk, because its commit index is then beyond the log. The command refuses with etcd's output and
changes nothing, and the test is an expected failure from 3.5 on. Padding the log would need the database's index, for which no reader was built.
