# LOSS-27: one unreadable file stopped `backup --full`

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** The command ended with EIO, without a path, and repaired nothing.

**Cause.** Only a missing file or a wrong digest counted as damage.

**Fix.** An unreadable file is corrected from its parity or downloaded, and replaced once that is verified.

**Test.** The end of
`tests/integration/test_operations.py::test_damaged_or_foreign_backup_is_refused_and_can_be_repaired`.

**Cost.** None.
