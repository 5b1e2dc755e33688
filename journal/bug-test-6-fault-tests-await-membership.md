# TEST-6: no fault test showed the wait of a running majority

**Found by.** A review of the changed tests.

**Cause.** Tests that stalled in HANG-110 had been changed to wait for full membership before their fault.

**Fix.** They test other promises, and stay. `test_running_majority_continues_without_a_member` injects the omitted faults, and is
expected to fail until HANG-110 is fixed. The liveness check injects its second fault after a fixed time, whatever the members are.

## The original triggers

| Test | Now |
| --- | --- |
| Five tests of `test_restart.py` that kill a replica after a start or a join | They inject the fault at once again. Four keep the waiting variant too, so that their assertions always run. |
| `test_replica_without_its_disk_forms_no_quorum_with_a_stale_one` | It kills as soon as all replicas are connected. If the joiner has no vote yet, it restarts the member and checks the rest. |
| `test_minority_fault_aborts_nothing[kill-3]` | The simulator still waits. `test_follower_fails_one_attempt_after_the_leader` runs its schedule without the wait, in virtual time. It passes with a restart of 0.5 s, and is a strict expected failure with a slow one. |

On real processes, the fault races with the joiner's first vote, so a strict mark would fail at random. Those tests read the survivors' heads after the fault, and report HANG-110 only if a survivor has no vote.

Not changed: the waits of `test_override.py` and `test_eviction.py` follow a first boot, whose members are complete, or precede no fault that needs the joiner. They let every core start, because one that has not would be a further faulty replica.
The abandoned recovery's test no longer fixes an order of starts. A repeated read after BUSY is what the protocol asks of a client.

**Other restored coverage.** Three liveness scenarios that had been replaced pass again unchanged. `test_three_replicas_return_to_the_discarded_versions` runs `recover --from forks` on a cluster. The rebuild's model
has disk nonces and file copies, and finds the counterexample if a nonce is not replaced or a copy counts as a witness.
