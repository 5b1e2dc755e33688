# LOSS-69: `recover` failed on a rejoined replica whose log was damaged near its start

- **Found by:** An independent test of the core, run by a model.
- **Symptom:** etcd panicked with `removed all voters`, although its database was intact.
- **Cause:** The member is a learner in the snapshot that it joined from, and the padding of LOSS-48 replaced its promotion with an empty entry.
- **Fix:** If etcd does not start on a log that ends before the database, the override uses the original database alone, as in LOSS-65.
  Such a log has no entry that the database lacks.
- **Test:** `test_override_keeps_a_database_whose_log_lost_the_promotion_of_its_member`, on etcd 3.4.23 and 3.5.30. The original case passes.
- **Cost:** Two more starts of etcd on such a disk. etcd 3.6 is untested.
