# LOSS-66: the empty successor of a single replica published a second history

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** The operator followed the steps that `replace` and `status` printed. Sites that had seen no version published versions 1 and 2 again.
- **Cause:** An empty SQLite store starts from the genesis, and the successor's new key verifies no receipt.
- **Fix:** `replace` writes `requires-restore` and prints the `restore` command. With that file and no store, the replica waits.
- **Test:** `test_successor_of_a_single_replica_waits_for_a_restore`. The original case passes.
- **Cost:** An operator without a backup must delete that file, which the reason names.
