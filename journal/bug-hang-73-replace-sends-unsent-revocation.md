# HANG-73: `replace` ended the quorum when an earlier revocation was unsent

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** replica-1 was replaced without a route to the cluster, and kept voting. The replacement of replica-2 then
  succeeded, sent both revocations and left one voter.
- **Cause:** `check_running_majority` excluded only the names on the command line, but a command sends every recorded revocation.
- **Fix:** It also excludes each voter whose recorded revocation no status has contained.
- **Test:** `test_replica_with_an_unsent_revocation_is_no_remaining_voter`, on real processes.
- **Later:** [HANG-79](bug-hang-79-sync-ends-quorum.md) checks the other commands too, and tells a successor by its certificate.
