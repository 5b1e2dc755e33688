# What many sums reveal

docs/threat-model.md summarizes these experiments. They ask how soon public survivor sets and exact sums give one site's count or update.

**In a small federation, one dropout is enough.** Sums over 4 and then 3 sites give the fourth site's count exactly. The table has the median cosine between
a dropout's weighted update and its estimate, for the forecaster with 5 to 8 sites. The regression uses 100 rounds with 10% dropouts.

| Trainer | Two consecutive rounds | Two sums on one model | Regression |
| --- | --- | --- | --- |
| Full batch | 0.90 to 1.00 | 1 | 0.98 |
| Adam, fixed order | 0.52 to 0.76 | 1 | 0.80 to 0.89 |
| Adam, reshuffled (the default) | 0.28 to 0.36 | 0.27 to 0.32 | 0.48 to 0.55 |

For the largest site, the regression reaches at least 0.87 with every trainer.

**In a large one, it takes longer.** These are medians for all sites / for the largest tenth, in a simulation of samples of 600 from 2,400 sites with
Gaussian updates. The update rows assume known counts, and apply to metrics too. 2,400 rounds of 600 s take 17 days.

| Rounds | 120 | 1,200 | 2,400 | 5,000 |
| --- | --- | --- | --- | --- |
| Error of a site's count | 224% / 74% | 153% / 39% | 0 / 0 | 0 / 0 |
| Cosine of a constant update | 0.10 / 0.57 | 0.71 / 1.00 | 1 / 1 | 1 / 1 |
| Of one that drifts over 1,000 rounds | 0.10 / 0.56 | 0.20 / 0.90 | 0.21 / 0.91 | 0.21 / 0.91 |
| Of a constant one under threefold noise | 0.04 / 0.18 | 0.09 / 0.50 | 0.12 / 0.62 | 0.14 / 0.74 |

Better estimators may need fewer rounds. The count histogram adds an exact equation for each bin in every attempt, so a count's bin probably leaks sooner; that was not measured.
A site whose count is confidential should report a rounded one.

**One dropout after its report.** The coordinator can estimate that site's count from the histogram and the exact total. In simulations the median error
was 8% to 22% at 7 sites and 7% to 67% at 30, from similar to diverse peers.

**A value that one site changes.** Updates are multiples of a unit in the last place, which is how the coordinator can solve that site's count from it.

## Figures and assumptions behind the threat model of 0.4.0

A tensor's only trainer also discloses `sample_count * max(abs(update))`, even if it then drops out: within 8% to the
coordinator at 600 sites, and within a factor of 2 to sampled sites.

**The coordinator sees a metric that few sites report,** although it publishes one only if three do. A secret factor
hides the count of the only site that reports or omits it. But one colluding site knows that factor, and a mean of
values with few digits, such as an accuracy or a float32, can give that count as a denominator.

**A sum of few discrete updates can be decomposed.** If sites change a value by only a few units in the last place, as
is common in bfloat16, each combination gives a different mean. With three or four sites and known weights, the
coordinator can recover most such updates. From the published values, one site recovered 3% to 13% of the others' larger
changes. In a small federation, use float32.

**Repeated models.** Samples vary enough if 256 sums isolate two organizations with a probability of at most 2^-40,
which samples of 600 meet from about 775 sites. `protocol/differencing.py` derives the bound. It excludes exact
isolation, not estimation, and assumes an honest leader, that every site is connected and runs the job, and that
dropouts are independent of the sample. The joint draw checks it for each draw, with approximate probabilities that
ignore later substitutes.
