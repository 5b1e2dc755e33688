# Tests that changed with the probes' schedule and the failover's leases

| Test | Change or replacement |
| --- | --- |
| `test_probes.py`: the three tests of idle probes | `test_probe_schedule.py`, with a limit of 0.15 instead of 0.5 GB a day. A silent idle peer is found by its links: `test_idle_cluster_finds_a_fault_and_its_end`. |
| `test_idle_cluster_sends_few_probe_bytes_and_degrades_no_node` | Counted at least 500 pings, which no longer exist. Its limit of six downloads now covers all requests. |
| `test_kernel_reports_the_round_trip_of_an_open_connection` | Two tests of the pings. `test_regions.py` requires that replicas find their distance. |
| `test_nearest_replica_precedes_the_other_followers` | A distance now outlasts its link. |
| `test_late_report_of_a_completed_move_starts_no_failover` | Two cases expect 8.5 instead of 17 s after a move from a suspended link. One counts its 6 s from the end of the newest session. |
| `test_departure_follows_from_the_last_frames` | An abandoned handshake is `ABANDONED`, not `LOST`. |
| `test_leader_deadlines.py`, four cases | A setup phase of an 8 s round lasts at least 1.6 instead of 0.96 s, which cut off live sites. |
| `test_trainer_deadline.py` | The old cases state a measured queue of 0, which gives the old assumption. The expected failure passes, and also checks the second round. |
| `test_degraded_link_adds_at_most_20_seconds` (expected failure) | `test_degraded_replica_adds_at_most_20_seconds_with_every_seed`: the same faults and one more, with five seeds instead of three. |
| `added_time.py` | A killed site closes or resets as the seed says, in a run and its baseline alike. With independent draws, 1 of 40 throttled runs measured 21.8 s. |
| `test_severe_overload_causes_no_verdict`, `test_short_rounds.py`, `test_fault_breaks_no_promise` | The same seeds, without expected failures. |
| Mocks in `test_mirroring.py`, `test_probes.py`, `test_run_ingest.py`, `test_slow_copies.py` | New attributes or arguments; no assertion changed. |
