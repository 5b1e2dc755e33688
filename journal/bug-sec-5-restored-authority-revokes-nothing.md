# SEC-5: A restored authority confirmed a revocation and revoked nothing

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** `Revoked replica-3.` was printed while its successor kept running, and a later operator could not be
  revoked.
- **Cause:** Only the authority's own state recorded the keys of nodes and operators.
- **Fix:** See [keys-in-the-cluster.md](keys-in-the-cluster.md). `Revoked` is printed only for a key that the command
  revoked, and the command fails for a connected node without a recorded key.
- **Test:** `tests/administration/test_restored_authority.py`.
- **Cost:** `add-operator`, `aggregator add` and a node's approval contact the cluster for up to 5 s, and add a record
  to the command log.
