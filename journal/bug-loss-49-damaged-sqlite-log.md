# LOSS-49: A damaged SQLite log rolled a single replica back

- **Found by:** A lead from an independent test of the operator's tools, run by a model.
- **Symptom:** A single replica was stopped at version 3, and its `store.sqlite-wal` was damaged. It started at version 0,
  without an error.
- **Cause:** Its processes end by a signal, so SQLite moved the log into the database only after 1,000 pages. SQLite treats a
  damaged frame as the end of the log, and the records' own checksums never see it.
- **Fix:** Each commit checkpoints and truncates the log before it returns. A checkpoint at a clean stop would not cover a
  kill; a rollback journal would make reads wait for each fsync.
- **Test:** `test_damaged_sqlite_log_loses_no_version`, on real processes.
- **Cost:** A single replica's commit of 5 kB took 16 ms instead of 4 ms, in one run of 200 on a busy machine. Clusters with
  etcd are unaffected.
