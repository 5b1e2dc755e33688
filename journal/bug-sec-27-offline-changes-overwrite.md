# SEC-27: Two `--offline` changes of a restored authority overwrote the roster and the policy

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** `sync` brought back a stolen key and an earlier `min_organizations`.
- **Cause:** A fork was detected only at equal serial numbers.
- **Fix:** The state records the digest of each document that it descends from, and the cluster's must be among them. A
  later roster of the cluster is adopted only if it keeps the recorded revocations.
- **Test:** `tests/administration/test_restored_authority.py`.
- **Cost:** If the cluster's policy has the higher serial number, it replaces an offline change, with a note: a policy
  does not name its ancestors.
