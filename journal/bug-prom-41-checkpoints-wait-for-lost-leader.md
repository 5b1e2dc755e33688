# PROM-41: After a takeover, checkpoints waited for the lost leader

- **Found by:** A model developer's reading of the code and fault runs.
- **Symptom:** The fault matrix's case `minority_5x8s-partition-leader-shares` failed.
- **Cause:** A new leader lists a silent replica for twice as long as the processes keep their links to it. Its list overrode what each process
  knew, so checkpoints went to the lost leader and waited for the hedging timeout.
- **Fix:** Each process records the replicas to which its own link has failed. It asks them last for blobs and records, and gives them no mirror
  and no part of the unmasking.
- **Test:** `tests/deterministic/test_replica_order.py`; two of its three seeds fail without the fix. The matrix's case passes.
- **Cost:** None.
