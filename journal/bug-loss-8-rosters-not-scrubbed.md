# LOSS-8: the scrub omitted rosters

**Found by.** An independent test of storage, run by a model.

**Symptom.** An earlier roster decayed on every replica, after which `model verify` and `backup` failed.

**Cause.** The scrub read only the files that manifests name.

**Fix.** Repair and scrub also cover every roster, the renewals and a pending base, and `status` names those that cannot
be repaired.

**Test.** `tests/coordinator/test_repair.py::test_scrub_covers_the_files_that_no_manifest_names`.

**Cost.** None.
