# LOSS-76: `recover` ignores a running peer that has lost its log files (open)

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `recover` ignores a running peer that has lost all of its `.wal` files, and that peer then deletes its newer database. Run `recover` on that peer instead.
- **Cause:** `GuardedDisk.has_unranked_log` and `discard_log` both require a log file.
- **Tried:** Nothing yet. Both could accept a database with an applied index. That changes the ranking of disks, and there was no time to test it.
- **Test:** `test_recover_refuses_beside_a_later_database_without_a_log`, which is expected to fail.
