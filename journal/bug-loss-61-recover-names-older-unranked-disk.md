# LOSS-61: `recover` sent the operator to an older disk with a corrupt `guard.json`

- **Found by:** An independent test of the operator's tools, run by a model. A regression from the fix of LOSS-56.
- **Symptom:** `recover` refused an intact disk at version 6 and named a damaged one at version 3. There it passed, and three versions were lost.
- **Cause:** The refusal took "unknown" for "more recent". It relied on a second refusal, but nothing said to start the first replica again.
- **Fix:** If either disk is damaged, and their generations are not known to differ, `recover` compares versions, and then log positions.
  Its own version comes from its store. A peer's upper bound is the highest version key in the bytes of its log and database.
  Every refusal beside a disk prints the own version and says to start this replica first, so the next `recover` compares with it.
- **Rejected:** A better message alone leaves two refusals in the ordinary case. Log positions alone do not order generations.
  The search is a separate request, because a slow report would make a peer count as unreachable.
- **Test:** `tests/integration/test_recovery_choice.py` and `tests/cluster/test_disk_bounds.py`.
- **Cost:** Each running peer reads its etcd files once for each `recover`. The key of a discarded version, or a failed search, causes a needless
  refusal. A disk without `guard.json` has no known generation, so between two forks the higher version wins.
