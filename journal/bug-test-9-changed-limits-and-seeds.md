# TEST-9: Limits and seeds were changed after failures (partly open)

Found by a review of the tests' history.

| Test | Restored | Result |
| --- | --- | --- |
| The download peak without a prefetch | The limit of 3 Gbps, with whole models | Expected failure, at 6.6 |
| A degraded replica adds at most 20 s | Seed 20 of the throttled leader, which added 26 s | Passes, as do seeds 0 to 27 |
| The first attempt with random training times | Its 8 seeds pass only without a deferral | A seed that defers is an expected failure of PROM-89 |
| Eight failed publications | 20 seeds instead of 2 | Passes |
| `test_each_of_many_retries_has_a_permitted_set` | 20 seeds, 40 sites, a new set in each of 8 retries | Expected failure, after 4 or 5 retries |
| Fault schedules under an early plan | `timed_early_plan` leaves the decision to the leader, beside the kinds that force it | Passes |

## Why two stay open

- **The peak.** The sites that have never trained need 32 GB. At 3 Gbps that takes 85 s, but their wait is bounded at 48 s, so that a long trainer among them keeps its first round.
  Both cannot hold, and counting a live site comes first. See [download-pacing.md](download-pacing.md).
- **The retries.** Each new set differs from the opened ones by up to a quarter of the sample, so that a large site is likely to be covered (SEC-9). That uses up the sites that all sets share.
  With a difference of only 3 sites, all 20 seeds have a set in all 8 retries. That would buy availability with privacy, so it was not kept. The round still publishes once an opened set's sites are back.

## The independent check

- K85's expected failure had one seed instead of three. It has three again.
- `test_schedules_keep_every_promise` had been allowed a further version after its faults, and then passed with rebuilds disabled during them. It has its original form again.
- K89's test is an expected failure for any seed that defers. That stays, because the world's generator also draws the training times, so the seeds that defer change with any
  message. A deferral fails the test unless another trainer was longer than the slow site's and than 24 s.
