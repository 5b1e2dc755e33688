# LOSS-29: the documented `cp -r` destroyed intact files

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** A backup's corrupt file replaced the only intact copy. A running replica also quarantined a file that `cp`
was still writing.

**Cause.** `cp` rewrites every file in place, unverified. `cp -n` would leave corrupt files, and still expose partial
ones.

**Fix.** `secagg coordinator copy-files` writes verified files atomically, and only where the replica's own are missing
or damaged. Every message names it.

**Test.** `tests/administration/test_restore.py::test_copy_supplies_missing_files_and_destroys_none`.

**Cost.** One more command. It reads the replica's files once.
