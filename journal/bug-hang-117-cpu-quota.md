# HANG-117: under a CPU quota, the replicas declared each other lost (partly fixed)

**Found by.** An independent test of the limits.

**How it showed.** With 0.3 cores of 32 for each replica, 140 s had 5 elections and 3 versions.

**Cause.** The thread pools had one thread for each core of the host. They used up the quota, which starved etcd.

**Fix.** The compute pool, the unmasking and the admission of transfers count the cores that the quota allows. The same run then had no election.

**Open.** The election of 44 s between saturated replicas was not reproduced, so it has no test. The deterministic kind `severe_overload`, which a review had seen fail, passes for seeds 0 to 11.

**Test.** `test_compute_pool_has_one_thread_for_each_usable_core`.
