# HANG-63: after a partition, every etcd restarted with an outdated election timeout

**Found by.** A model's search for the cause of one failure of the fault matrix: in `long_outage_5-partition-majority-keys`, no leader
existed for 113 s after the partition had healed. The logs of that run are lost.

**How it showed.** Three of five replicas were cut off, and every fsync took 7 s. The disks recovered, and then the partition healed. A leader
was elected in 1.3 s. A second later all five members stopped, and started with an election timeout of 28 s. In a second run, that kept a replica from serving for 32 s.

**Cause.** A member chose the long timeout during the partition, waited until it could restart, and then did so without measuring again.
It returned to 500 ms only as the follower of a stable leader, so an election had to complete first.

**Fix.** The probes continue until the restart is possible, and the same faults then restarted no member (1 run). A fast disk also shortens the timeout while no leader exists.

**Tests.** `test_timeout_stays_short_if_the_disk_recovers_before_a_restart_is_possible`, and the case `recovered_without_a_leader`.

**Cost.** None.

**The failure of the matrix is not proven to be this bug.** The case passed 8 of 8 runs before the fix. A second cause gives the same symptom,
and lies in the simulator. With three or six cases on three cores of a loaded machine, its partition proxy took up to 58 s to find the process that
owns a new connection. etcd gives up sooner and connects again, so the queue grew, and none of 21 such runs connected within 122 s of its first
boot. Reading `/proc` without releasing the GIL did not help, and neither did a scan on the proxy's own thread (3 runs each). The proxy is unchanged.
[PROM-59](bug-prom-59-starved-partition-proxies.md) later found that the matrix starved its proxies of CPU time.
