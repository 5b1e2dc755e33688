# LOSS-1: a rolling replacement lost versions under `healthy`

**Found by.** An independent test of recovery and storage, run by a model.

**Symptom.** `status` had no warning while a successor was still copying, so the documented procedure retired the last
copies.

**Cause.** Unknown counted as complete: up to 12 pending versions, an absent or stale `repair.bin`, and a storage report
that failed or took over 1 s.

**Fix.** The file is gone; the report comes from the running core. After each start every version is pending until its
files and the rosters were found. A running replica without a report is `storage_unknown`, also in the metrics.
`coordinator replace` first asks the other replicas, and refuses unless each version is confirmed by one of them. If no
replica answers at all, as before a restore, it proceeds with a note: it deletes no file.

**Test.** `tests/coordinator/test_repair.py`, `tests/administration/test_remaining_copies.py`,
`tests/integration/test_lost_files.py`.

**Cost.** `status` can warn for a moment after a start, and waits up to 5 s for a slow replica. `replace` waits for
`--timeout` once more if the cluster is down.
