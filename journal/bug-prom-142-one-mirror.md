# PROM-142: One mirror does not survive two losses (open)

- **Found by:** An independent test of the replication, together with [PROM-141](bug-prom-141-mutual-mirrors.md), which has the runs.
- **Cause:** An upload has one mirror, but five replicas must survive two losses.
- **What remains:** Two losses still cost the slow sites of a replica whose mirror node is the other one. No placement of one mirror avoids that, since any two replicas may fail.
  A second mirror would, and was not built: it doubles the mirrors' traffic and staging space, which four jobs already exhaust ([bad-day.md](bad-day.md)), and the plan and the sum patches assume one `mirrored_size` for each upload.
- **Test:** The expected failure in `tests/deterministic/test_five_replica_mirrors.py`.
