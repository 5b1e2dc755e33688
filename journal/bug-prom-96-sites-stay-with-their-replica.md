# PROM-96: Sites stay with a slow replica, and a recovered one stays idle

- **Found by:** An independent test at full size, run by a model.
- **How it shows:** A round took 591 s, and a live site was cut off.
- **Cause:** Sites are not spread by the replicas' capacity, unless one is slow enough to count as degraded.
- **Fix:** [Weights that the leader publishes](placement-weights.md).
- **Test:** `tests/deterministic/test_placement.py`.

## A slow site without a prefetch, beside a second job

`test_two_jobs_cut_off_no_slow_site` began to fail for seed 0 with back-to-back rounds, because other changes moved the simulation's random draws.
Over seeds 0 to 31, 0.4.0 fails for 2 and 26, and this release for 0 and 9. Seed 26 also cuts off a slow site there, and seed 2 aborts. So such faults are as frequent as before, and the test's two seeds had avoided them.

An attempt opens 18 s after the start, and samples a slow site that holds no model yet. It needs 37 s until its report and 21 s for its upload, of a window of 54 s.
Awaiting an upload that is under way until the extended deadline was tried, but that adds only 3 s, and the site was still cut off. The opening would have to wait for the prefetch.
Later changes moved the draws again, so seed 0 passes without a fix of this fault. Seed 2 was added.

## A leader that still copies old versions

Fixed: [slow-leader.md](slow-leader.md) has the cause and the figures. The test is `test_returning_replica_downloads_the_base_model_before_old_versions`.

## What remains, and its expected failures

| Clause | Test | Evidence |
| --- | --- | --- |
| Repeated prefixes | `test_follower_that_is_throttled_during_the_uploads_makes_no_site_repeat_bytes` | |
| Refused mirrors | `test_admitted_uploads_leave_space_for_a_narrow_mirror` | [Four jobs on separate machines](bad-day.md#four-jobs-again) |
| Oscillating weights | `test_weights_converge_if_the_demand_barely_fits` | Under a constant demand of 240 MB/s, nodes of 110 and 125 MB/s changed a weight between 0.5 and 1 every 18 s. Neither value fits. |
| An idle replica | `test_recovered_node_is_not_slow_after_half_a_round` | From the lowest weight, it counts as slow for over 600 s. |
| A full link without a signal | `test_sites_keep_their_rates_on_the_full_link_of_a_single_node` | Eight sites measured 0.35 of their uplinks, for three seeds. |
| A slow site that returns | `test_site_that_returns_without_its_model_is_counted_or_holds_no_round` | |
