# PROM-37: A node that corrupted only some uploads was never judged degraded

- **Found by:** A model developer's reading of the code and fault runs.
- **Symptom:** In a unit test, a node that corrupted every second upload stayed healthy. Its sites would send those uploads again in every round.
- **Cause:** Each intact upload cleared the node's record of corrupt ones.
- **Fix:** A node is also faulty if, within twice `round_seconds`, it found corrupt uploads of at least three sites and a tenth of its sites.
  The fraction keeps a few sites that send wrong bytes from degrading a large node.
- **Test:** `tests/coordinator/ingest/test_corruption_history.py`. Intermittent corruption was not injected on real processes.
- **Cost:** Three such sites on a node with at most 30 degrade it for two rounds. A majority of the replicas always remains.
