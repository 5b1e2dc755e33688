# WRONG-35: `sync` overwrote a restored policy

- **Found by:** A lead from a test of the operator's tools, run by a model, and reproduced by the developer, also a model.
- **Symptom:** The operator restored an old backup of the cluster and of the authority, ran `sync`, and then restored a later
  backup of the cluster. The next `sync` silently undid that backup's `min_survivors`.
- **Cause:** The first `sync` raised the policy's serial number above the later backup's, so the older content counted as its
  successor.
- **Fix:** The authority records the serial numbers that it skipped, and refuses to replace a different policy that has one
  of them, as it does for a roster.
- **Test:** `test_sync_does_not_overwrite_a_policy_that_an_earlier_restore_lacked`. Repeated on real processes.
- **Cost:** The operator must restore the authority again, or set the cluster's values with `--offline`.
