# LOSS-54: One corrupt command record kept the later commands out of every backup

- **Found by:** An independent test of backups, run by a model.
- **Symptom:** A bit flipped in a single replica's record of a command. `backup` exited with 0, but held 1 of 5 commands, and
  `restore` dropped the three intact later ones.
- **Cause:** One corrupt record failed its whole page. `backup` took that error for a missing quorum, and `restore` for an
  unreadable store.
- **Fix:** The leader and `restore` read the log with `list_intact_records`, which skips corrupt records. `audit` names them
  and exits with 1. So does `backup`, for those that it lacks, and for any other failure to read the log while a leader answers.
- **Test:** `test_corrupt_command_record_costs_no_other_command`, on real processes, and `test_unreadable_command_log_is_reported`.
- **Cost:** Each `backup` reads the whole log, one request for 100 commands, so that it gets a record that has healed.
  `/v1/audit` answers with an `AuditPage`. Damage to SQLite's own pages can still end the read; `backup` then exits with 1.
