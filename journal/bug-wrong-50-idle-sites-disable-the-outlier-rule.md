# WRONG-50: Idle sites switched the outlier rule off, or set its limits

- **Found by:** Independent tests of the average and of rounds, run by models.
- **How it showed:** With 4 idle sites of 8, a site with changes of 1e6 beside 1e-3 was counted, and the largest weight went from 0.47 to 571,000.
  With 3 idle sites of 6 that reported a count of 1, every site with 50,000 records was an outlier.
- **Cause:** The medians included sites that had trained nothing. A median norm of 0 fell back to the limit of the sample count, and a median count of 1 gave a limit of 7,000.
- **Fix:** An idle site, whose floating-point tensors are unchanged, puts its count into a second histogram. The norms' medians omit that many zeros. The count's limit is the greater of those
  with and without the idle sites, so that idle sites with many old records do not become outliers beside small active ones.

  | Option | Why not |
  | --- | --- |
  | No new histogram: assume that the idle sites have the smallest counts | Four idle sites of nine with absurd counts would set the limit, and with one active site there would be none. |
  | Treat idle sites as absent, which lowers the rank | With 400 of 600 idle, the second smallest size would set the limit, and two sites with one record would exclude everybody. |
  | A second histogram for every size | 424 more counters instead of 97, only for idle sites that advance a counter 7,000 times less than the others. |

- **What cannot be separated:** One site that diverges while all others are idle has nothing to be compared with. That attempt aborts under the default `min_changed_sites`.
  A site that only decays its weights sends what a healthy site with a small update sends.
- **Cost:** The size report grows from 912 to 1,009 counters, which is 33 more field elements at 600 sites. The coordinator learns the anonymous histogram of the idle sites' counts. The wire format changes.
- **Test:** `test_idle_sites_neither_hide_an_outlier_nor_make_one` and `test_idle_site_is_an_outlier_only_beside_all_counts`.
- **Found in the first fix,** by an independent test: with one active site, the public limit gave its count within 41%. Limits now follow from the active sites only if there are `min_changed_sites` of them;
  with fewer, the count has no limit. And idle sites that advanced a counter by 1 still excluded sites that advanced one by 50,000, so the integer medians now omit the smallest values instead of zeros.
