# LOSS-50: A backup never copied a dropped roster again

- **Found by:** A lead from an independent test of the operator's tools, run by a model.
- **Symptom:** If both the backup and the reachable replicas lacked a roster during one run, that run succeeded, and no later
  run copied the roster.
- **Cause:** The roster left the index, and only the certificates of new versions request one.
- **Fix:** The run lists that roster's versions in `unverified_versions`, so it exits with 1 and each later run asks again.
- **Test:** `test_roster_that_the_backup_and_the_cluster_lacked_is_copied_later`, on a mock cluster.
- **Cost:** Such a run reads every stored certificate.
