# WRONG-33: A dry run missed damage to redundant files

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `restore --dry-run` printed "Verified" although a copy of the index or the parity files were destroyed.
- **Cause:** It read a redundant file only if the primary one was damaged.
- **Fix:** It compares both copies of the index, and recomputes each parity file. The index has `has_redundancy`, because a
  backup that lost all of these files otherwise looks like one of 0.2.0.
- **Test:** `test_dry_run_names_a_lost_index_copy_or_parity_file`. Repeated with a backup of a real cluster.
- **Cost:** A dry run reads about 3% more.
