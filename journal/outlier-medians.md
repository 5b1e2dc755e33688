# Outliers that a median of whole norms missed

Two independent tests showed outliers that [measured sizes](size-report.md) count: beside large sites (WRONG-48), and beside a buffer (WRONG-27).
The fixes had to keep healthy sites, add no round trip, and disclose no single site's values.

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
