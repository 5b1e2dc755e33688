# Two disk tests whose preconditions raced with the product

Both failed once in CI under load. No assertion, timeout or workload changed.

| Test | Why it was wrong | Replacement |
| --- | --- | --- |
| `test_revocation_restart_on_a_truncated_ledger_waits_for_the_failed_peer` | The running child repaired the truncated entry ("repaired 1 damaged ledger entries") before the rebuild read the disk. The disk was then intact, and the rebuild correctly started from that entry. | The child is suspended before the truncation, so the damage remains. |
| `test_replica_without_its_disk_forms_no_quorum_with_a_stale_one` | It killed the leader within a second of the stale replica's join, before the leader had added that replica to the ledger's members again. A removed replica cannot stand in for a member (`docs/consensus.md`), so the others correctly waited. | It also waits until every disk's head names all replicas as voters. |

`secagg status` shows such a replica as connected before it votes. That interval is still not visible to an operator.
