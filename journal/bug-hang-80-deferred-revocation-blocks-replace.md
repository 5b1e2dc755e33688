# HANG-80: a lost replica could not be replaced while a revocation was deferred

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** One replica's revocation was recorded with `--offline`, and another was lost. `sync` asked for a successor, and `replace`
  asked for `sync`. A successor from `replace --offline` never joined.
- **Cause:** `replace` assumed that it would send the earlier revocation. The new directory held that revocation, so it refused a required voter.
- **Fix:** `replace` of a replica that does not run passes, and its directory omits the unsent revocations of the voters if the quorum needs them.
- **Test:** `test_lost_replica_is_replaced_while_a_revocation_is_deferred`. The original case passes.
- **Cost:** The successor accepts the revoked key until `sync` sends the revocation, as the other replicas do.
- **Further cases:** A later test replaced the key of `operator`, or restarted the third replica. The revoked voter then confirmed no vote, so
  nothing was omitted. Every new node directory now omits the other replicas' unsent revocations, whatever the cluster answers, and learns them
  from the cluster. The same test covers the first case, and both of the original cases pass.
