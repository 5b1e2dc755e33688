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
