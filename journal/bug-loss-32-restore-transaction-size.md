# LOSS-32: a backup with large manifests could not be restored

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** `restore` ended with a ValueError about the transaction's size.

**Cause.** It wrote 128 records in each transaction, whatever their size. The store accepts 1 MiB.

**Fix.** It divides them by size as well.

**Test.** `tests/administration/test_restore.py::test_large_manifests_are_written_within_the_transaction_limit`.

**Cost.** None.
