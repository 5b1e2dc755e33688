# Independent review of format 4

A model that wrote none of the protocol read `protocol/`, `site/` and the leader's driver and publication against the sixteen
amendments and the issue. It is no security audit. Each defect below has a test that failed before its fix.

## Defects, fixed

| Kind | Trigger | Fix |
| --- | --- | --- |
| Missed floor, published | A narrow float64 tensor with a subnormal step. The decoder exempted the smallest step from its check, although dropped bits add noise there. One error was 24 floors. | Such a tensor is not narrowed, and the exemption needs full width. |
| Stall | A retry must repeat an opened set whose own median is lower than that of the first attempt's reporters. Its sites were outliers in every retry. | Retries keep at least the opened attempt's limits. |
| Stall | The 8 extra bits after a missed floor made the uploads too long for the links, and stayed for the whole round. | Late uploads remove them, and do not count as their sites' failures. |
| Stall | A site with an unchanged result missed the reveal request, trained again, and withdrew with `result_changed`. | It decides on the report request, which says whether a vector holds its result. |
| Stall | The result that replaced an unchanged one counted as sent. If it was an outlier, the site never trained again in that round. | The mark is cleared. |
| An attempt lost in most rounds | Tensors that few sites train; see below. | Repeated misses widen later rounds. |
| Usability | The abort message sent the operator to the site's log for the size, which was not there. | The site logs two digits, rounded upward. |
| Red test | A failing `fsync` during training stops the attempt before any upload, so the test of acknowledgements timed out. | The disks fail during slow uploads, and a second test covers the reports. |

### Rarely trained tensors

The authors thought that this needs weight decay. It does not: a head with five trainers is dominated by the one with the largest count.
With 200 sites, counts of 2,000 to 1,000,000, 20 slow links, 20 heads that each site trains with probability 0.025, and 10% dropouts after
the plan, **15 of 20 first attempts missed the floor, and 0 of 20 with 8 more bits.** Such a model's rounds took nearly twice as long.

| Option | Verdict |
| --- | --- |
| A count of changing sites for each tensor in the bound report | Not built. It misses the case with decay, changes the wire, and tells which tensors a lone dropout trained. |
| A sum of roots for each tensor | Not built. It is a power sum again, with that disclosure. |
| Remembered bits for each tensor | Not built. It uploads the least, but each tensor must first miss by itself. |
| **Every miss but one in 32 attempts adds 8 bits** | Chosen. It is history, but only for a margin: a wrong value costs bits or an attempt, never accuracy. A single accident costs later rounds nothing. |

In the state machine's test, twelve such rounds take 14 attempts instead of 24. A model that always needs the bits loses about two attempts in 32, which is calculated.
The trunk pays the 8 bits too: 80 s at 2 Mbps and 20M parameters, against a whole attempt.

## What was tried without a find

- **Numerics.** About 31,000 random sums through the production reports, planner, encoder and decoder, against an exact or float64 mean: four floating-point and six integer types,
  empty tensors, subnormal to 1e250, counts to 2^48, 3 to 40 sites, narrow sites, dropouts, tolerances of 1e-9 to 0.1 and retry margins. 19 failed, all from the first defect. After the fix, those and 3,000 more passed. None overflowed or missed a floor without a dropout.
  Their tensors fit one block, and almost none of them missed a floor, so the existing tests carry those two cases.
- **Masks, nonces and shares,** by reading. Each share key has one kind, sender and recipient, and each bundle is created once. A self-mask share opens only under its sender's bound set and plan,
  so a site that was shown another set keeps its neighbors masked. A narrow site's dropped bits leave the others' low bits masked.
- **Refusals.** Line coverage of the mock coordinator's tests showed seven refusals of a run's requests that none reached. Each has one now. Those for a site outside the committee, a second
  process and a certificate of the wrong length remain in other tests or untested.
- **The specification** agreed with the code in every width, order and formula that I compared. It lacked the rule for training again. I wrote no second implementation.

## Amendments

| | Verdict |
| --- | --- |
| 1 to 3 | Met. `init`, `model replace`, a new policy and the scheduler refuse oversized reports, at 4 MiB from a site and 16 MiB to it. |
| 4 to 8 | Met |
| 9 | Met. The reserve uses the sample's links. A trainer that starts after the report deadline is not capped, which is right: it would be averaged untrained. |
| 10 | Met, with a failover test for each phase |
| 11 | Met as the issue overrides it, after the first fix |
| 12, 13 | Met. A site reads every changed tensor under any plan. |
| 14 | Met for an honest coordinator. The abort follows the uploads, so the bound sum and the trailer of a lone trainer do open. |
| 15, 16 | Met |

## The issue

| Point | Verdict |
| --- | --- |
| Calibrations, power sums, cluster fits, wide retries, names, sketches and the search are deleted | Met |
| The listed bugs | Met, except WRONG-27, WRONG-48 with a majority, and PROM-32. Their proofs hold, but 0.3.0's history did exclude some such outliers. |
| Small positive values | Met for tensors that the whole bound set returns as nonnegative |
| One changing site, `status`, withdrawals, signed limits, `tolerance`, unchanged segments | Met, after the fix of the log |
| `--accept-disclosure` | Met for a revert and a replacement. **A restore did not refuse yet** when I read it. |
| SEC-54 | Partly. By reasoning, a float32 metric still gives the count of a site that trains again in an equal set. |
| Schedules, failovers, the mock coordinator, the specification, one page on outliers, the README's leakage | Met |
| 400 s and 21 bits at full size | Not run by me |

## Departures from the design

| Departure | Verdict |
| --- | --- |
| Only the bound set masks | Sound. The set must be admissible, and binds the self-mask shares. |
| Signed sets are not stored | Sound. The keys are in memory too, and the stored run number prevents a second process from joining. |
| The limits are skipped without outliers | Sound. The test is exact at bin edges, and a liar could send infinite limits anyway. |
| A retry chooses its set after training | Sound, and before the size sum. It caused the stall from a lower median. |
| Trailers are not tracked | As designed, and a loss: two attempts can give one site's exact count and metrics. |
| `fault_isolation` | It helps with bad shares. A site that keeps corrupting its vector still stops a small federation (PROM-25), so P7 is not met there. |
| Fractional widths | Sound. The plan takes the worst block, and the decoder each block's own noise. |
| A lower rank with few reporters | Sound. It changes nothing under the default `min_survivors`. |
| A liar keeps an outlier in the bound set | No new power: without limits, the outlier's whole update dominates the sum. |

The threat model omitted one attack, which 0.3.0 also allows: a coordinator gives all trainers but one no time, and the sum is that site's update. Refusing
unchanged results would not prevent it, because one step is as good as none. It is now a stated limit.
