# HANG-52: a replica stopped while a revocation restarted another

**Found by.** `test_replica_replacement`, in one of three runs of the whole suite.

**How it showed.** No leader for 90 s after the second of three replacements.

**Cause.** Each etcd member restarts after a revocation. It first predicted that it would be admitted again, and then gave up its
admission. A peer that failed in between left no running quorum and an absent member, so it waited.

**Fix.** The member applies a write just before the stop. If its log then has that entry, it starts again without admission, as
after a pause. The return to a short election timeout had the same race, and uses the same path.
[disk-guard-rule.md](disk-guard-rule.md#planned-restarts) has the options.

**Tests.** `test_revocation_restart_completes_although_a_peer_fails_during_it`,
`test_revocation_restart_on_a_truncated_log_needs_admission` and the unchanged `test_replica_replacement`.

**Cost.** One write for each restart. Without a quorum, open connections of a revoked key last until the quorum returns (SEC-36).

**With the ledger.** The fault returned, because etcd no longer restarts on its directory. Two supervisors that have verified their
disks now rebuild without the third ([rebuild.md](rebuild.md#the-guards-guarantees)). The first test above passes again, and
`test_peer_fails_for_good_during_a_revocation_restart` runs it in the deterministic simulation.
