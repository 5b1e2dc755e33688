# HANG-93: a node without space for one model kept its sites

- **Found by:** An independent test of the coordinator's core, run by a model.
- **Symptom:** With 35 MB free and a model of 40 MB, the node's live sites missed every deadline, which could stop training. It was never degraded.
- **Cause:** The disk probe writes one byte. Each rebuild of the model failed after its requests had got `BUSY`, and only one later request
  got the error. A site leaves its node only after consecutive errors.
- **Fix:** The probe reports a failure if one model does not fit. Staged uploads count as free space, since they may take 70% of it.
  A rebuild's disk error is repeated for 30 s, for a node that must keep serving because it is part of the last majority.
- **Tests:** `tests/deterministic/test_nearly_full_disk.py`, `test_disk_error_of_a_slow_rebuild_reaches_later_requests_until_it_expires`.
  The replica's original case passes. In the aggregator's, the node is degraded and training continues, but the script exits with 1: it
  ignores its first report, and the run now ends before a second.
- **Cost:** After a disk error in a rebuild, a worker rebuilds nothing for 30 s.
