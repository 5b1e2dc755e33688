# LOSS-65: `recover` failed on a log whose first sector was zeroed

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** etcd panicked with `cannot use none as id`, although its database was intact. An older disk then lost two versions.
- **Cause:** A segment's first records hold the member's ID and the running checksum. Such a disk also reported no log, so `recover` on an older one did not refuse.
- **Fix:** The override starts an empty cluster of one, gives it the database, and pads its log as in LOSS-48. The disk ranks by its versions, as one
  without `guard.json` does.
- **Test:** `test_override_keeps_a_database_without_a_usable_log`, and the `log_header` cases of `test_refusals_lead_to_the_newest_version`, on etcd
  3.4.23 and 3.5.30. The original case passes.
- **Cost:** One more start of etcd. The database keeps the earlier members, which 3.4 and 3.5 do not read; 3.6 is untested. A peer whose log files
  are all deleted is not compared.
