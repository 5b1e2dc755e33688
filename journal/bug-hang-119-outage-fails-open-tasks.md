# HANG-119: A stalled leader, or a restart of all nodes, failed open tasks

- **Found by:** Independent checks of the promises, run by models.
- **How it showed:** After a stall of over 10 s, every site had `timed out`. After a restart of all nodes, four tasks failed with live sites `not_connected`.
- **Cause:** The task's timeouts ran during the leader's own stall. A new leader waited two liveness timeouts, which is less than the sites' backoff after an outage.
- **Fix:** The task's clock advances by at most 2 s between two readings. A task from an earlier term does not fail for absent sites during its first 60 s, or its timeout if that is shorter.
  A new task still fails at once.
- **Cost:** An inherited task that really lacks sites fails up to 60 s later.
- **Test:** `test_task_survives_a_stall_of_the_only_replica` and `test_task_survives_a_restart_of_all_nodes`.
