# PROM-96: Sites stay with a slow replica, and a recovered one stays idle

- **Found by:** An independent test at full size, run by a model.
- **How it shows:** A round took 591 s, and a live site was cut off.
- **Cause:** Sites are not spread by the replicas' capacity, unless one is slow enough to count as degraded.
- **Fix:** Nodes redirect transfers by measured capacity; see [placement-redirects.md](placement-redirects.md). The other clauses of PROM-96 stay open.
- **Test:** `tests/deterministic/test_placement.py`.

## A slow site without a prefetch, beside a second job

`test_two_jobs_cut_off_no_slow_site` began to fail for seed 0 with back-to-back rounds, because other changes moved the simulation's random draws.
Over seeds 0 to 31, 0.4.0 fails for 2 and 26, and this release for 0 and 9. Seed 26 also cuts off a slow site there, and seed 2 aborts. So such faults are as frequent as before, and the test's two seeds had avoided them.

An attempt opens 18 s after the start, and samples a slow site that holds no model yet. It needs 37 s until its report and 21 s for its upload, of a window of 54 s.
Awaiting an upload that is under way until the extended deadline was tried, but that adds only 3 s, and the site was still cut off. The opening would have to wait for the prefetch.
Later changes moved the draws again, so seed 0 passes without a fix of this fault. Seed 2 was added.

## A leader that still copies old versions

Fixed: [slow-leader.md](slow-leader.md) has the cause and the figures. The test is `test_returning_replica_downloads_the_base_model_before_old_versions`.
