# PROM-42: The staging probe wrote no data

- **Found by:** A model developer's reading of the code and fault runs.
- **Symptom:** In a unit test, the probe passed on a directory in which files could be created but not written. Only a site's failed or stalled
  upload could then show the fault.
- **Cause:** The probe of [PROM-26](bug-prom-26-stalled-staging-disk.md) created an empty file.
- **Fix:** It writes one byte, without an fsync, as an upload does.
- **Test:** `test_probe_fails_if_files_can_be_created_but_not_written`. It was not shown on real processes.
- **Cost:** One system call in each probe interval.
