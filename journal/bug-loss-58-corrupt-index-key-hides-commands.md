# LOSS-58: one bit in SQLite's index hid all later commands

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A bit flipped in the indexed key of a single replica's second command. `audit` and `backup` gave 1 of 9 commands and
  exited with 0, and `restore` dropped the others.
- **Cause:** A range scan ends at the first index entry above its bound, so no checksum failed. Nothing compared the index with the table.
- **Fix:** The supervisor runs `PRAGMA integrity_check` at its start and every 10 minutes. On damage it stops its children and swaps in
  a copy that is rebuilt as in LOSS-55. `restore` reads the command log from such a copy too. `REINDEX` in place was rejected: if the
  table's key is the damaged one, it discards the only intact copy.
- **Test:** `tests/integration/test_damaged_stores.py`, the first two tests. Both of the original cases pass.
- **Cost:** A check took 0.15 s of CPU for 100,000 cached records (86 MB), and commits wait for it. Damage under a running replica
  can hide records until the next check; the next `backup` after it copies them.
