# Tests that changed for several jobs

No test was deleted, and no limit, timing or workload was changed. These tests follow new constructors or shapes, with the same assertions.

| Tests | Change |
| --- | --- |
| `tests/site/`: `test_connection_delays`, `test_link` | `Connection` is shared, and `JobConnection` has a job's status. The link estimate is a separate `LinkState`. |
| `test_check_waits_while_a_proxy_cannot_reach_the_node` | The check reads the endpoints from the directory's configuration. |
| `tests/coordinator/`: `test_follower`, `test_link_heartbeats`, `test_sessions`, `test_compaction_rules`, `test_run_ingest`, `test_worker_link` | `ReplicaLinks` and `ProcessServices` hold what `Follower` and `NodeServices` shared. |
| `test_driver`, `test_state_size` | A driver commits through `StateStore`. |
| `test_restore_beside_a_running_peer_keeps_later_versions` | `Survey.states` maps each replica to its jobs. |
| `tests/deterministic/`: `world`, `checker`, `schedules`, `injected_bugs` | The hooks follow the moved code. `SiteMonitor` and `FaultInjector` are public, and the share checker keys by site and run. |
