# Outliers that a median of whole norms missed

Two independent tests showed outliers that [measured sizes](size-report.md) count: beside large sites (WRONG-48), and beside a buffer (WRONG-27).
The fixes had to keep healthy sites, add no round trip, and disclose no single site's values.
**Both were built in e136b408 and then removed,** with that commit's flag for WRONG-67. The next two sections describe them as built, and the last one says why they went.

## The median omits a minority beyond the previous limit

Nine sites have norms of 0.001 (four), 2 (two) and 12 (three). Both the nine and the first six are within the limit of their own median. Only the history says which set is meant.

| Option | Result |
| --- | --- |
| A lower rank, such as a third | Needs no history, but four tiny sites of ten exclude the other six, which a test forbids. |
| Keep the previous limit unless most sites exceed it | A modest common jump excludes a healthy large minority, as in 0.3.0. |
| **The median of the sites within the previous limit** | Follows a common jump, and differs from the plain median only for sites beyond the previous limit. |

- At most a third of the sample is omitted, and no site within the previous limit is newly excluded. A property test checks both.
- Absent sites count as the smallest. Otherwise three failing trainers make a large site the median.
- The bin that holds the previous limit counts as beyond it, unless that makes more than a third.
- After a common jump, the sites still within the previous limit may be mostly nearly idle ones. Their median is then far below the one that set that limit, so the rule does not apply below a 16th of it.

**What cannot be told apart.** If three nearly idle sites begin to train at 12,000 times the four smallest, every byte equals that of the bug, and they are now left out until `admitted_update_norm` is signed.
Without the two sites in between, they were left out before too. So "within 2,500 times the median" now refers to the median without such a minority; no rule can keep the old wording and exclude these outliers.

## A count of diverged vectors

| Option | Result |
| --- | --- |
| A histogram for each tensor | 163 counters a tensor. It excludes the only site that feeds a batch normalization, whose variance changes 4e8 times more than the others'. |
| Counters of regular and diverged sites for each tensor | Finds more, but says which tensor an outlier broke, and limits that come and go by tensor abort early plans. |
| The second largest change, or the product of all | The first is hidden by a second buffer, and the second varies by 2^100 over 100 tensors. |
| **Two counts for each site** | Built. 20 more counters. |

A site states how many small vectors it changes irregularly, and in how many it has diverged. If it diverges in more than the median site is irregular in, then each of half of the sites updates one of those vectors regularly,
by at most a 2,500th as much. The only user of a statistic passes, because the others leave it unchanged or let it decay, and both are irregular.
A diverged vector must also exceed 10,000 times the site's own weight update, so the site would fail the whole norm but for another small vector.

- **What cannot be told apart:** a healthy site whose input moves a running mean by 1e5 while the others' move it by 1e-3. It is left out, as it already was without the large buffer.
- **Price of the guarantee:** each frozen small vector hides one diverged vector, and nine irregular ones switch this size off.
- **Disclosure:** two anonymous histograms of counts from 0 to 8, without tensors or values.
- **Wrong guess:** a regular change was at most the vector's scale at first. A variance that grew by slightly more then hid the bug in the third round, so the factor is 4.

## Why all three parts were removed

An independent test on real processes found five regressions against 11bf437a. Each harms healthy sites, whereas WRONG-27 and WRONG-48 need a site with a bug and have `max_update_norm` as a remedy.

| Part | Counterexample |
| --- | --- |
| Trimmed median | [HANG-147](bug-hang-147-common-jump-stops-three-sites.md): a common jump stops three sites. [PROM-124](bug-prom-124-absence-excludes-another-site.md): one absence excludes another site permanently. |
| Count of diverged vectors | [LOSS-119](bug-loss-119-bias-direction-loses-upload.md): a bias's direction aborts an early plan. [PROM-125](bug-prom-125-only-user-of-a-column.md): a column's only user is excluded. A shrinking scalar also switched the fix off. |
| Partly nonnegative flag | [PROM-126](bug-prom-126-nonnegative-embedding-triples-uploads.md): one small site triples all uploads. |

A seeded sweep compared simpler forms with 11bf437a's rule, through the production reports and limits. It had 300 healthy federations of 3 to 40 sites and 8 rounds each, with log-normal norms (sigma 1 to 3),
counts of 2,000 to 1,000,000, common factors of 0.1 to 100, and 10% absent sites. A third had batch normalizations with a column that one site starts to feed, and a third sparse embeddings.
11bf437a's rule excludes a site in 45 of the 2,400 rounds and aborts one. No variant aborted another.

| Rule | Rounds with a further exclusion | Federations |
| --- | --- | --- |
| e136b408 | 20 | 12 |
| The trimmed median alone | 20 | 12 |
| That, trimming by the previous round's untrimmed limit, so that no exclusion sustains itself | 16 | 12 |
| The count alone | 0 | 0 |
| The count without its test of growth, which caused LOSS-119 | 11 | 11 |
| **Neither** | 0 | 0 |

- **The trimmed median** has no safe form. WRONG-48's results and history equal those of three nearly idle sites that begin to train, so every rule that excludes the first excludes the second.
- **The count** passed the sweep, but not the two counterexamples. Without the test of growth, a decaying unused statistic counts as regular. A test for each value would admit PROM-125's site,
  but not one whose column the others feed with a small deviation, which is WRONG-27's input. Its limit would still move between rounds, which aborts early plans.
- **The flag** cannot tell a variance with one negative dropout from a sparse embedding with one small site, because the plan precedes the dropouts. It needed two exceptions within an hour (a site that returns zeros, PROM-121).
  Widening only if no link is slow was not built: it would still triple the uploads of a healthy federation in every round. The sweep does not measure widths.
- **Disclosure:** a review found three that the threat model omitted. The count's histogram gave the direction of a scalar bias, the flag gave a named dropout's sign, and a repeated limit bounded the smallest site's size. All went with the parts.
- **Wrong guess:** a property test of one round ("no site within the previous limit is newly excluded") seemed to prove the trimmed median safe. It said nothing about a limit that feeds its own next value.

`tests/protocol/test_healthy_workloads.py` holds the counterexamples. A further attempt must pass it.
