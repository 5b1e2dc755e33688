# PROM-66: a failed disk broke `/metrics`, the cause in `/readyz`, and `status`

- **Found by:** An independent test of the coordinator's core, run by a model.
- **Symptom:** With EIO on a node's directory, `/metrics` returned 500 and `/readyz` said that the supervisor was starting. `status` on the
  federation's directory printed no report.
- **Cause:** Each request read the certificate, the free space and the supervisor's own state from that disk.
- **Fix:** The state comes from memory, and a gauge whose source is unreadable is omitted. `status` shows such a node's supervisor as `unknown`, with the error.
- **Tests:** `tests/coordinator/test_monitoring_disk.py`, `test_unreadable_node_directory_is_reported_as_unknown`. The original case passes.
- **Cost:** None.
