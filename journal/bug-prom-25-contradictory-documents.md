# PROM-25: The documents contradict each other or the promises

- **Found by:** A review of the documents, run by a model, which listed 27 contradictions.
- **Symptom:** For example, P7 promises to name a faulty site, but a failed checksum names none.
- **Cause:** Limits were documented on other pages than the promises that they break.
- **Fix:** Partial. Text that misdescribed right behavior was corrected: short outages, the sample's cap, control connections,
  status and exit codes, calibrations, phases, repeated training and actions at sites. No change of the product was tried for these:
  a dishonest coordinator can isolate an update; P3 covers a run, not a round; two sums give that of a subgroup; `error_bound` exceeds the
  statistical floor; P7 omits failed checksums and factors below 10,000.
- **Command log:** A restore lost the records after its backup, even if the replica's store had them. It now reads them from a
  private copy of that store, which costs one more start of etcd, and continues without them if the store is unreadable. Records
  that were only on lost or other disks are lost with those disks, like versions. `test_restore_keeps_the_command_log_and_undoes_no_revocation`
  shows it; it was also run with three replicas, and with zeroed, truncated and overwritten stores.
- **Test:** `tests/test_documented_promises.py`, expected to fail.
