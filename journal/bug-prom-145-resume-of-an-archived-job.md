# PROM-145: `restore` and `recover` print `resume` for an archived job

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The printed steps included a command that the cluster refuses with `is archived`.
- **Cause:** The steps listed every job that has a version.
- **Fix:** The report names the archived jobs, whose `resume` is left out.
- **Test:** `test_restore_prints_no_resume_for_an_archived_job`.
