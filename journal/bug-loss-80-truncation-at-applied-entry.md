# LOSS-80: one bit in an applied log entry made `recover` drop an unflushed version

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** Every replica was killed within about 100 ms of a publication, and one bit flipped in an earlier log entry. `recover` exited with 0
  one version behind, although the entry of that version was intact.
- **Cause:** `recover` truncates its copy of the log at the first invalid record, which also removed the intact entries that the database lacked.
- **Fix:** If the copy ends at or before the applied index, the unapplied entries are read from the original log and appended to it.
- **Test:** `test_log_bit_costs_no_other_command[recover-0-False]`. The original case passes.
- **Cost:** An override can scan the log a few more times.
- **Open:** A zeroed sector in the last segment, and probably a damaged frame header, hides the entries after it, so only the database's writes are kept.
  An independent test, run by a model, lost a version that way with the peers stopped. No fix was tried, for lack of time; a search for
  later frames with a valid checksum chain could resume the scan. `test_log_bit_costs_no_other_command[recover-0-True]` is expected to fail.
