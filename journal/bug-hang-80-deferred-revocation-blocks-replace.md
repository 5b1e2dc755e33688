# HANG-80: a lost replica could not be replaced while a revocation was deferred

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** One replica's revocation was recorded with `--offline`, and another was lost. `sync` asked for a successor, and `replace`
  asked for `sync`. A successor from `replace --offline` never joined.
- **Cause:** `replace` assumed that it would send the earlier revocation. The new directory held that revocation, so it refused a required voter.
- **Fix:** `replace` of a replica that does not run passes, and its directory omits the unsent revocations of the voters if the quorum needs them.
- **Test:** `test_lost_replica_is_replaced_while_a_revocation_is_deferred`. The tester's case passes.
- **Cost:** The successor accepts the revoked key until `sync` sends the revocation, as the other replicas do.
- **Not changed:** `replace --offline` stores every recorded revocation. It cannot know the voters, and a `restore` there must keep them all.
