# HANG-117: under a CPU quota, the replicas declared each other lost

**Found by.** An independent test of the limits.

**How it showed.** With 0.3 cores of 32 for each replica, 140 s had 5 elections and 3 versions.

**Cause.** The thread pools had one thread for each core of the host. They used up the quota, which starved etcd.

**Fix.** The compute pool, the unmasking and the admission of transfers count the cores that the quota allows. The same run then had no election.

The deterministic kind `severe_overload`, which a review had seen fail, passes for seeds 0 to 11.

**Test.** `test_compute_pool_has_one_thread_for_each_usable_core`.

## The election of 44 s

**Reproduction.** In the supervised simulation, the leader is cut off while one survivor's fsync is slow and the other's CPU is 30 times slower, as on the machines that showed it. etcd is not the cause: it runs without fsync,
and a delay of 3 s injected into a real member's fsync calls left a failover at 0.9 s. The table gives the seconds until the first claim is released, and the number of claims that were released.

| Seconds of an fsync | Seconds | Claims before | Claims after |
| --- | --- | --- | --- |
| 2 | 7.7 | 1 | 1 |
| 4 | 11.7 | 4, and a lasting leader only after 38 s | 1 |
| 10 | 23.7 | A new one every 20 s, and no leader at all | 1 |
| 20 | 43.7 | The same | 1 |

**Causes.** A rival gave an unheard claimant one heartbeat timeout, but that claim waited for the same disk as the rival's `complete_tail`. The rival then claimed at the instant at which the claim was released.
And a leader stepped down after 15 s without a release, although its successor needed the same disk.

**Fix.** A rival waits two more ticks once the suspected claim is complete. While a majority of the voters has received the entry and answers, the release timeout is 60 s.
A first attempt waited only if `complete_tail` had taken more than a tick, and missed a rival that began just before the disk finished.

**Cost.** Two ticks if a claimant dies before anyone has heard it. A leader whose majority needs a hung disk steps down after 60 s instead of 15.

**Limits.** Two fsyncs on the slower survivor are what P1 requires. The logs of the original run were not at hand, so these causes fit it but are not proven to be its own.

**Test.** `test_claim_that_waits_for_a_slow_disk_is_not_superseded`.
