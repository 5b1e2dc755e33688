# PROM-32: the only site that fed a batch normalization was an outlier

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** A healthy site was excluded from every version, and 3 sites published nothing. The fix of
  WRONG-4 caused it.
- **Cause:** A tensor's least limit came from its values or from the weights. A statistic has the scale of its
  inputs, and the excluded site could never raise its values.
- **Fix:** Statistics have no limit of their own; the whole norm still covers them. The sizes alone cannot
  distinguish a mean that one site moves from 0 to 500 from destroyed weights, so names and shapes identify
  statistics. A higher least limit for all tensors would have undone WRONG-4.
- **Test:** `test_only_site_that_feeds_a_batch_normalization_is_no_outlier` in `tests/protocol/test_outliers.py`.
- **Cost:** A large buffer again hides a bug that is confined to a statistic, or to a small vector without a
  parameter's name.
- **Open:** A large buffer with an unknown name can still exclude its only user. A bug in frozen weights sends the same
  result (WRONG-27), and a model file does not mark buffers.
  `test_only_user_of_a_large_buffer_with_an_unknown_name_is_no_outlier` is an expected failure.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
- **Still open:** `test_only_site_that_trains_a_large_head_needs_no_signed_limit` is the expected failure.

## Why both remaining cases stay

**The only trainer of a head (K69).** It changes 64 zeros by 100,000 times the others' change, and must be counted. In `test_statistic_does_not_hide_an_outlier_in_a_constant_parameter`,
a bug changes 64 zeros by 10,000 times the others' change, and must be left out. A history does not help, because both pass through the same first round.

| What could separate them | Result |
| --- | --- |
| The tensor's name, as in 0.3.0 | Nothing for `arr_1`, and a bug in a tensor named `head` is counted. |
| A base of zeros | Both have one. |
| Norms times sample counts | The test's site has 20 records and would pass, but not one with the usual 2,000. A diverged small site would pass too, and here it moves the tensor by 110 beside values of 0.08. |

**Half of the sites at 5,000 times the norm (K46).** Take norms (0.9, 0.9, 4500, 4500) and (0.3, 0.3, 4500, 4500). The first is at 5,000 times and should be counted; the second is at 15,000 times and must not be.
Their size sums are equal, because both small norms lie in the bin from 0.25 to 1, and the large sites know nothing more. The bound sum would cover only two sites. So any rule decides both alike.

| Option | Why not |
| --- | --- |
| No limits in the retry, as in 0.3.0 | Two diverged sites of four destroy the model. |
| Four times the limit in a retry if exactly half exceed it | Counts up to 40,000 times the median: a wrong version instead of a wait that names its remedy. |
| Bins of ratio 2, or bins shifted by 2 in the retry | Separates them, but discloses one more bit of every site's norms. |

The expected failure is `test_limits_are_measured_again_if_they_alone_prevent_a_version`.
